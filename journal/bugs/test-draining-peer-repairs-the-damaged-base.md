# A draining peer repaired the checkpoint that a test had damaged

**Found by** CI. Two tests of `cli/retention.rs` waited 60 s for `is_audit_base_missing`. On a fast, quiet machine, two of four runs failed. On a slower one, none had.

**Cause.** The tests damaged the retained checkpoint of two running nodes, and restarted them in turn. A stopping node drains for 300 ms. If the first node started within that time, the second still offered the intact file from its cache. With the third peer's offer, that made two signers, and the first node repaired its copy. The product was right, and the tests' premise, that only one peer has the file, did not hold.

**Fix.** Both nodes stop before the files are damaged. No assertion or timeout changed. Twelve of twelve runs passed on the fast machine.
