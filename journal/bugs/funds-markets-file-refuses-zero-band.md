# A markets file could not switch a pair's band off

**Found** by a model-run test of price protection. `band_percent` 0, documented as no band, was refused with "must be positive".

**Cause.** The column used the parser of tick and lot sizes. It is the only decimal column in which 0 has a meaning.

**Fix.** It uses that parser without the last check.

**Test.** `band_percent_covers_its_documented_range`.
