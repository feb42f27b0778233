# A repeated mass cancel skipped a relisted pair

Found by a model-run test of [an earlier fix](fix-mass-cancel-skips-new-pair.md). After a tick change, the repetition reported success and an order stayed open.

**Cause.** The pair's part had executed on the old listing, and its rejection counted as done.

**Fix.** If such a pair has an open order, the report is a rejection that names it.

**Test.** `refusals.test.js`.
