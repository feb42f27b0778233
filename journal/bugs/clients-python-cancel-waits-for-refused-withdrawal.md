# Python's cancellations waited behind a refused withdrawal

Found by a model-run test of the clients. On full disks, `cancel_order` after `withdraw_funds` waited for that call's timeout of 10 s, and was then often not sent.

**Cause.** Python keeps one call order for trading calls and withdrawals, which have separate pipelines. A cancellation overtook only the refused events of its own pipeline.

**Fix.** It also overtakes while the other pipeline is refused. A cancellation that was queued before the refusal arrived leaves the chain at that moment.
As before, it stays behind every earlier event that names its target, and later calls wait for it.

**Cost.** In Python, each refusal reads the account's queued trading calls once.

**Test.** `qcx-client`, `scripted`: `cancellation_overtakes_a_refused_event_of_the_other_authorizer`.
