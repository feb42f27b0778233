# An amount of 10^20 failed a Parquet export (K20)

**Found** as a known limit. An amount has up to 39 digits, and `DECIMAL(38,18)` has 38.

**Fix.** The group's export starts again, with that column as exact decimal text. Every other export keeps its schema. `DECIMAL(39,18)` was rejected, because DuckDB would read it as
floating point and round silently; so was a null, which makes a sum wrong.

**Cost.** One more pass for each such column. A query that combines such a file with others must cast the column.

**Test.** `a_balance_of_39_digits_is_exact_in_csv_and_parquet`.
