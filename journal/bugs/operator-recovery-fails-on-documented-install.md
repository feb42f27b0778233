# No user could run a recovery on the documented installation

A model-run test of the operator's tools found it. The node's user could not write the new keys to `/etc/qcx`. Root could, but the node then
could not read them.

The installation now gives the directory to the node's user. The service still cannot write there, because of `ProtectSystem=strict`. Every step
refuses a caller that does not own the signing key, before it changes anything. Changing owners afterwards was rejected, because root
would then walk a tree that the service can modify.

Cost: an existing installation needs `chown -R qcx /etc/qcx`. The test that found the bug keeps the former owners, and so ends at the refusal.

Test: `recovery_by_a_user_that_does_not_own_the_key_is_refused`.
