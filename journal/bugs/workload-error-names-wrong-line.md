# An error in a file with CR line endings named the wrong line

**Found** by a check of the CSV reader with files as people save them.

**Cause.** The parser counts only LF. For CR the reader used the number of records, which omits blank lines.

**Fix.** Line endings become LF before parsing, which replaces the reader's guess of the file's line ending. A row above the header is counted in the same way.

**Test.** `errors_name_the_file_line_value_and_cause`, now also with CR.
