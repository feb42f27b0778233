# A repetition that stated the default time in force got 409

Found by a model's reading of the code.

**Cause.** The fingerprint distinguishes an omitted value from the default.

**Fix.** The history holds fingerprints of both forms, so a repetition is compared in both.

**Test.** `request_checks.test.js`.
