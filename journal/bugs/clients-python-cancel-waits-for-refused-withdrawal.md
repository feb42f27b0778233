# Python's cancellations wait behind a refused withdrawal (open)

Found by a model-run test of the clients. On full disks, `cancel_order` after `withdraw_funds` waited for that call's timeout of 10 s, and was then often not sent.

**Cause.** Python keeps one call order for trading calls and withdrawals, which have separate pipelines. A cancellation overtakes only the refused events of its own pipeline.

**Failed attempt (`3cc4a9c`, reverted).** A cancellation also overtook while the other pipeline was refused, and one that was queued before the refusal left the chain at that moment. It then took 0.01 to 0.03 s.
But each refusal rebuilt the account's queue on the client's only thread. A model-run test of the change throttled one account with 100,000 or more queued calls, and another account's order then took 10 to 25 s instead of 0.1 to 0.5 s.
That needs only a rate limit, whereas this bug needs full disks or an overload. Rebuilding only for a refused withdrawal would keep that cost for many withdrawals; the queue needs an index of its cancellations.

**Test.** `qcx-client`, `scripted`: `known_issue_cancellation_waits_for_a_refused_event_of_the_other_authorizer`.
