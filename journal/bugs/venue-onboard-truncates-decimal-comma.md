# An unquoted `2,75` was read as 2

Found by a model-run test of the fixes. The row's last column was empty.

**Cause.** The [check for a split amount](venue-onboard-misreads-thousands-separator.md) covered only groups of three
digits.

**Fix.** In a row with surplus fields, any integer amount before a field of digits is refused.

**Cost.** A row with a surplus numeric field after an integer amount must be corrected.

**Test.** `errors_name_the_file_line_value_and_cause` in `qcx-workload/tests/reader.rs`.
