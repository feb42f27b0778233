# An unchained resubmission releases a later call too early

**Found by** a model-run test of the Rust SDK. An order expired behind refused ones, and was resubmitted with `without_chaining`.
The cancel-all that had followed it then executed before the refused orders.

**Cause.** The first version of the cancel-all still waited in the shard for the expired number, which the resubmission used.

**Fix.** While its chain has pending events, the SDK remembers a failed number for a request's longest lifetime, and chains any
resubmission of it. A resubmission by another client within that time can still release the request.

**Test.** `unchained_resubmission_of_an_expired_event_does_not_release_its_former_successor` in `qcx-client/tests/scripted/call_order.rs`.
