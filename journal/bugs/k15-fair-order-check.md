# The fair order check forgot a committed timestamp

**Found** by the simulator: seed 13086425 failed `FairOrder`.

**Cause.** The check was wrong. One honest log had committed a timestamp for A that was 13 s after all of B's, so the promise did not apply. The check dropped that timestamp when the replica restarted.

**Fix.** It keeps committed timestamps, as [first written](../slow-recoveries.md#checks). That is also stricter: a restart no longer excuses overtaking a request whose entry had committed.

**Test.** `restart_withdraws_only_uncommitted_timestamps` has three overtakes that must be accepted and three that must be reported.
