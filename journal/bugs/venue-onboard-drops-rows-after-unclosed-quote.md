# An unclosed quote dropped rows of a CSV file

Found by a model-run test of the venue's controls. An onboarding of four accounts reported success and created two.

**Cause.** The reader noticed only a quote that stayed open to the end of the file. A quote in a later row closed it,
and the rows between became part of an ignored value.

**Fix.** A value with a line break is refused if it has as many separators as a row. Refusing every line break would
also refuse a spreadsheet's notes of several lines. All four CSV inputs use this reader.

**Test.** `errors_name_the_file_line_value_and_cause` in `qcx-workload/tests/reader.rs`.
