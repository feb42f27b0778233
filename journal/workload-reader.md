# Workload reader

A minute at 1,000,000 events/s is 60,000,000 rows, held beside a running cluster. `Row` is therefore a flat
56-byte struct (3.4 GB for that minute), and becomes an `Event` only when it is sent.

The reader is one thread over the `csv` crate. Release build, alternating `place` and `cancel` rows, on a
32-core machine with a load average near 70:

| rows | file | three runs |
| --- | --- | --- |
| 1,000,000 | 53 MB | 0.40, 0.38, 0.39 s |
| 10,000,000 | 557 MB | 6.2, 6.2, 5.6 s |

That is several times faster than the peak replays the rows, so no parallel reader was built.

Generated variants of the three files (191 in all) found two problems. Exponent notation was refused,
although programs write a lot size of 0.00001 as `1e-05`; negative exponents are now read exactly. Positive
ones stay errors, because a spreadsheet has usually dropped digits by then. A stray period in `USD.` silently
created a second asset; names must now end with a letter or digit.
