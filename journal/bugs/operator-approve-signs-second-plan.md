# One key approved two surviving heights

A model-run test of the operator's tools found it. Two copies of a plan had the same keys and different tips, and both got four approvals.

Only the key rotation was recorded. A node now records the plan's anchors beside its new key before it releases a vote, and never signs
others with that key. Another height needs [a new plan](review-abandoned-plan-splits-committee.md), and so new keys.

Test: `refused_steps_sign_no_second_version_and_replace_no_key`.
