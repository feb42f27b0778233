# A repeated `--good-till 10m` order was "Not executed"

Found by a model-run test of the clients. The first run had filled.

**Cause.** Each run added the duration to its own clock, so the two events differed.

**Fix.** The comparison takes the expiry of a relative `--good-till` from the executed order. Two different durations
under one ID are therefore not told apart; the printed outcome has the expiry in effect.

**Test.** `repetition_does_not_depend_on_the_clock` in `cli/repetitions.rs`.
