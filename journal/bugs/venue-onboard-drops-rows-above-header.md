# Rows above a second header were dropped

Found by a model-run test of the venue's controls. Two concatenated files onboarded only the accounts of the second.

**Cause.** The header is the row with the most known columns, and everything above it counted as a title.

**Fix.** A row above the header is refused if it has as many values as a data row needs, under any separator.

**Test.** `errors_name_the_file_line_value_and_cause` in `qcx-workload/tests/reader.rs`.
