# A header of the lost chain could halt an honest node

A model-run design review found it by reading, and a test of the execution stage reproduced it. It was not tried on real processes.

A replica halts if two current keys have signed a header that differs from its own. After a recovery, the operator that took no part still has its key, so a
faulty operator could add its own signature to one of that operator's lost headers.

A header of another block is now ignored if its epoch is two seats old, as every lost epoch is. That only removes a halt: such a header never counted toward a certificate.
A different result of the same block still halts the replica, and so does another block in a recent epoch.

Test: `lost_header_with_the_signature_of_a_remaining_key_is_no_divergence`.
