# An abandoned plan could split the committee

A model-run design review found it. Two operators approved a plan, deleted their signing records as the manual said, and approved another.
The third completed the first plan privately, and a gateway followed that committee.

A signature cannot be withdrawn, and nobody sees whether a third one exists. So `abandon` now completes the first plan's key rotation,
without its anchors, and the next plan follows it in a later epoch. An operator that has not joined can sign too, so a silent participant blocks
nothing. If the first anchors were certified privately, they have an earlier epoch and retired signers, like the rest of a lost chain.
Operators that approved different plans use [a round](byzantine-rotation-blocks-replacement.md).

The first design put the anchors into those rounds. It fails in plain use: the nodes of one group approve, those of another find an unbacked
credit, and the plan can then be neither applied nor replaced.

Each machine had its own signing record. Now only the node of group 0 signs rotations.

Cost: an abandoned plan uses three or four epochs.

Test: `plan_with_a_withheld_approval_cannot_split_the_committee`.
