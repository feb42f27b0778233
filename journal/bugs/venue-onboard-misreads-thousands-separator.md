# `100,000` was read as 100

Found by a model-run test of the venue's controls. The amount was unquoted, and an empty column followed it.

**Cause.** The second half moved into the ignored column, and the surplus field was blank.

**Fix.** An amount of up to three digits is refused if a group of three digits follows in an ignored column or in a row
with surplus fields. Counting fields would miss a row that omits its last column. `100.000` is now ambiguous too unless
the file is comma-separated or has shown its decimal mark.

**Cost.** Such a file must write `100.0`.

**Test.** `errors_name_the_file_line_value_and_cause` in `qcx-workload/tests/reader.rs`.
