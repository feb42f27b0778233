# The documented halt failed on a venue with one shard

**Found** by a model-run test of the venue's controls. `qcx submit halt.json --receipt halt/` exited with 1 and halted nothing, because the path of a single event's receipt was always taken as a file.

A path that is a directory or ends with `/` now is a directory for any number of events. The test is `proposal_of_one_event_accepts_a_receipt_directory`.
