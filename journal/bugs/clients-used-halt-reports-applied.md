# A used halt was reported as applied

**Found** by a model-run test of the clients. Submitting a halt file a second time printed "Applied 2 of 2 events" while the venue traded.

**Cause.** The summary of several events counted original outcomes as new ones.

**Fix.** It counts them separately: "Applied 0 of 2 events", and that 2 had executed before. The JSON has `resubmission_count`. The exit code stays 0, as for a single event, because an interrupted
submission is completed by repeating it until it succeeds.

**Test.** `summary_separates_earlier_executions`.
