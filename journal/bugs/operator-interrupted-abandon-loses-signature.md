# An interrupted `abandon` lost its signature

A model-run test of the fixed procedures found it. The third signer's command was killed after it had replaced its key and before it had written the plan. That key could not sign again.

`abandon` now writes the plan first.

Test: `abandon_saves_its_signature_before_it_replaces_keys`.
