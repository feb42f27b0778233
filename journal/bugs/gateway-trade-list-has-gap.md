# The trade list had a gap between two listings

Found by a model-run test of the gateway. With a limit of 2,000, it joined the last 1,000 trades to those of the
previous listing, and omitted 200 between them.

**Cause.** Each listing keeps 1,000 trades, and the lists were concatenated.

**Fix.** A pair's list ends after 1,000 trades, as documented.

**Test.** "trades continue without a gap across a change of the tick size" in `streams.test.js`.
