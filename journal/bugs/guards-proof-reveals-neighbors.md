# A proof's hashes revealed its neighbors

**Found** by a model-run test of the guards. A key without an account found the account of 5 of 5 public orders, and the stop price of 3 of 3 brackets, in about a second each.

**Cause.** A leaf's hash had no secret input, and the next leaf's proof contains it. The state root could be guessed in the same way, and the leaves' order showed the accounts' order of registration.

**Fix.** From rules version 6, each leaf is paired with a salt that only the operators can derive, the state root has the same secret, and the accounts are shuffled. [The design](../leaf-salts.md) has the argument, the cost and the rejected options.

**Test.** `proof_privacy.rs` of `qcx-replica`. All six tests failed before.
