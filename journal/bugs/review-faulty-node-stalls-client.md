# A faulty node keeps a client hashing invalid proofs

**Found by** a model-run review with a faulty operator. Thousands of invalid proofs for an old header, followed by its
certificate, blocked a gateway for seconds.

**Cause.** Every buffered message was verified when its header was certified or stalled, also after an invalid one.

**Fix.** After an invalid proof, the client verifies no more leaves of that connection. Closing it was rejected, because each
new connection costs the client its logins. A stalled header's leaves are verified once each.

**Test.** `only_the_first_invalid_proof_of_a_connection_is_verified` in `qcx-client/tests/scripted/byzantine.rs`.
