# An export failed while another group was down

Found by a model-run test of the operator's tools. `qcx export --to` of an idle source group failed while a dedicated group was stopped.

**Cause.** To make the group commit a block, the export read every shard of its genesis, and needed all answers.

**Fix.** One answer suffices. The stored history still proves the end of the range.

**Cost.** The export waits one timeout for the unavailable group.

**Test.** `export_of_an_idle_group_needs_no_dedicated_group`.
