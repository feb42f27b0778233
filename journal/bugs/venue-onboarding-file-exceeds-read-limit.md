# `qcx approve` could not read a legal onboarding

**Found** by a model-run test of the venue's controls. 50,000 rows under 32 custodians gave a file of 290 MB, above the limit of 256 MiB.

**Cause.** Every event repeats the custodians' keys and holds their approvals.

**Fix.** Proposals have their own limit of 3 GiB, computed from 100,000 events with 64 keys and 64 approvals each. Storing the keys once would have changed the format and still left the approvals.

**Cost.** The largest file needs several GB of memory. That size was not run.

**Test.** `proposal_may_exceed_the_size_limit_of_other_files`.
