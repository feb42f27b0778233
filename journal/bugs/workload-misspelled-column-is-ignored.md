# A misspelled optional column was ignored

**Found** by a model-run test of the connectors. `band_percent` with a trailing no-break space, or `band %`, gave the default band of 10% instead of 2%.

**Cause.** Extra columns are accepted, and an absent optional column has a default.

**Fix.** Header names lose all surrounding Unicode white space. An extra column is refused if it has the first word of an absent optional column, or differs
from that name in at most a quarter of its letters. Refusing all extra columns would also catch synonyms, but would break files with notes.

**Cost.** An unrelated column such as `bandwidth` needs another name, or an empty `band_percent` beside it. A synonym such as `collar` is still ignored.

**Test.** `misspelled_optional_column_is_read_or_refused`.
