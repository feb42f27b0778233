# Baseline

The tag `baseline` is commit `f8a9b0a`, the first with the whole main job and its README. The Nasdaq replay,
the 256-process run and the installation check ran on its ancestors, not on this commit itself.

`qcx-lab bench --profile peak`, alternating with the later version of
[the 0.1.0 measurements](performance-of-0.1.0.md), which also describes the machines. No wrong answer in any run.

| machine | version | p50, ms | p99, ms | refused |
| --- | --- | --- | --- | --- |
| Zen 3, 60 s | baseline | 619, 546, 568 | infinite (1,430, 1,247, 1,109 with retries) | 12%, 9%, 7% |
| Zen 3, 60 s | `019c682` | 25, 31, 29 | 56, 69, 64 | none |
| Zen 5, **10 s** | baseline | 54, 46, 47 | 102, 95, 93 | none |
| Zen 5, 60 s | `fb19a65` | 31, 32, 23 | 93, 99, 69 | none |

On Zen 5 the p99 did not improve beyond noise, although the baseline's short runs reach no checkpoint.
Part of the difference is the generator's: its send interval went from 250 µs to 1 ms. That wait counts
towards the latency.
