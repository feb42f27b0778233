# A superseded `subscribe` got no answer

Found by a model-run test of the gateway. It needed only a second call for the same channel before the first answer.

**Cause.** The subscription's task held the responder, and the second call aborted the task.

**Fix.** Dropping that responder sends `not_executed`.

**Test.** "a superseded subscription is answered" in `streams.test.js`.
