# A node test failed on a slow `/metrics` request

Found by CI on a busy machine. One request took over 2 s in a test that does not concern its latency.

**Cause.** Probably the report's list of threads, which in these tests covers all clusters of the process. This was not
measured.

**Fix.** The suite's reads of reports repeat a timed-out request within the usual 60 s. No assertion changed, and
`/health` and `/ready` keep their 2 s.

**Test.** `two_lost_disks_halt_the_group_until_one_is_recovered`.
