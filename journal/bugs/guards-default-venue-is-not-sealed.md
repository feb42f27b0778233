# A new venue let each operator read and race every order

**Found by** a model-run test of the guards. With default settings, an operator read each order on arrival, and won 6,992 of 10,000 races.

**Cause.** 0.4.0 made sealing an option, because [it raises the p99 near saturation](../sealing-cost.md). The brief asks for a fair order even when an operator cheats, so that default broke a promise to save time.

**Fix.** `qcx genesis`, `qcx cluster up`, the demos and `qcx-lab` seal unless they get `--unsealed`. The constant that selected the default is gone. An existing venue is unchanged, and keeps its upgrade step.
The switch waited until a sealed venue [recovered from a stall](limits-sealed-venue-stays-down-after-a-stall.md).

**Cost.** [Measured before the switch](../time-budget-of-the-worst-traffic.md#after-the-changes): 2 to 7% more CPU time, twice the bytes from clients, and 1.7 to 3.4 times the p99 of `retail` on a machine that is nearly saturated. `crash` had refusals there.
Waiting for a cheaper sealing was the other option. [One attempt](../sealing-off-the-commit-path.md) shortened the commit by a third, and what remains needs a new log format.

**Tests.** `test_new_venue_is_sealed_by_default` was the expected failure of this bug, and the command line's set-up test checks `qcx genesis`. All suites on real processes now run sealed.
