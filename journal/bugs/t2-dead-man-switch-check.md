# The check of the clients' record missed a dead-man switch that never fired

**Found** by a model's review of the checks.

**Cause.** The check verified that each removal was due, but not that each due removal happened. A receipt bounds its event's time only from both sides, so the exact deadline is unknown.

**Fix.** The check keeps both bounds. An order that was open when the switch was armed, or was placed before the lower bound, must be gone by the upper one.
Every odd seed of the simulator runs it. The workloads of `qcx-lab` still arm no switch, so on real processes only the tests of the SDKs and the command line see one fire.

**Test.** `detects_dead_man_switch_that_never_fires`.
