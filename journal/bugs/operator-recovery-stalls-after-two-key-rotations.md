# A recovered group could not reach its tip

A model-run test of the operator's tools found it. One backup followed two key rotations, and three preceded them. Every step succeeded, and the
group never traded.

A replica ignores the QCs of a committee that is two seats old, and a checkpoint needs two signers. Both rules protect against leaked keys, so
they stay. `approve` now requires three participants within one seat of the tip's epoch, or two with a common checkpoint. Otherwise it
asks the others to restore the holder's backup, which is the cost.

The first remedy, a copy of the holder's directory, failed in the test: a node refuses another operator's directory, because it holds that operator's votes.

Test: `tip_that_the_other_replicas_cannot_reach_must_be_copied_to_them`, which also follows the remedy.
