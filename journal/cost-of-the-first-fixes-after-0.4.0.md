# Cost and checks of the first bug fixes after 0.4.0

*Old* is 0.4.0 (`9cab8a09`), and *new* is `00231c9c`. Later commits were not measured. Every run is listed.

## Cost at full size

Release builds alternated on one otherwise idle virtual machine with 32 vCPUs of an AMD EPYC without AVX-512 IFMA. Each version used its own generator and default settings, without a warm-up.
Both versions got the same seed in a round. Latencies are in ms, and *CPU* is the four nodes' µs per event. **No run had a violation**, and every event was certified in the end.

    qcx-lab bench --profile peak --seconds 20 --seed 91001      # to 91003
    qcx-lab bench --profile retail --seconds 10 --seed 92001    # to 92003

| `peak` | version | p50 | p99 | longest wait | refused | CPU | MiB per operator | overtakes beyond 2 ms | steal % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 13.7 | 29.5 | 42 | 0 | 52.1 | 1,457 | 34 | 11.5 |
| 1 | new | 8.9 | 16.8 | 30 | 0 | 56.0 | 1,491 | 0 | 2.1 |
| 2 | old | 7.4 | 13.6 | 24 | 0 | 56.5 | 1,463 | 0 | 0.1 |
| 2 | new | 9.0 | 15.8 | 26 | 0 | 58.3 | 1,464 | 0 | 1.1 |
| 3 | old | 10.0 | 21.9 | 34 | 0 | 56.0 | 1,459 | 17 | 3.6 |
| 3 | new | 6.8 | 13.7 | 24 | 0 | 53.8 | 1,487 | 0 | 0.1 |

`peak` shows no cost. The latency follows the steal time. Each version had only one quiet run, with a p99 of 13.6 and 13.7 ms, and both have a median CPU time of 56 µs.

| `retail` | version | p50 | longest wait | refused % | CPU | MiB per operator | overtakes beyond 2 ms (largest gap) | steal % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 1,753 | 10,077 | 25.9 | 140 | 2,236 | 0 | 5.7 |
| 1 | new | 979 | 7,811 | 19.0 | 138 | 2,170 | 11 (22) | 0.2 |
| 2 | old | 753 | 6,342 | 10.3 | 131 | 2,263 | 888 (72) | 0.0 |
| 2 | new | 1,472 | 8,003 | 20.5 | 143 | 2,176 | 592 (16) | 0.8 |
| 3 | old | 1,301 | 6,857 | 15.7 | 140 | 2,206 | 254 (7) | 0.4 |
| 3 | new | 1,758 | 9,314 | 23.1 | 147 | 2,223 | 5,537 (36) | 0.7 |

`retail` overloads this machine in both versions, so every p99 is infinite. **The new version may cost something here.** Its three quiet runs refused 19 to 23%, and the old version's two refused 10 and 16%.
Their median CPU time is 143 against 135 µs. The runs are few, the new ones had slightly more steal in rounds 2 and 3, and the cause was not investigated.

## Nasdaq replay

    qcx-lab bench --workload nasdaq-aapl-2012-06-21 --ordered --fills fills.csv

**Both versions gave exactly the venue's 3,932 fills**, byte for byte, from 88,577 rows and without a violation. Each ran once, beside the simulations below.
The new one took 724 s in the dev profile and the old one 637 s, which is no comparison of speed.

The six timed runs above also started this replay, but a timeout of 50 s ended each, without a result. An ordered replay waits for nearly every row's receipt.

## Recovery at the limits

The bug round's three scripts ran side by side on 10 cores each, on another machine of the same kind, with release builds that alternated. Each calibrates its own rate, so the versions got different loads.
Steal was 0% wherever a script reports it. The controls were not run. **The old version seldom fails on this host, so the verdicts alone are weak evidence.**

`late_third_signature_causes_lookup_storm.py` kills one node and offers 1.5 times the capacity. Rates are per node.

| round | version | verdict | offered events/s | executed in the worst window (share of the capacity) | most lookups/s | lookups' largest share of the CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | old | OK | 290,244 | 248,258 (128%) | 13,751 | 22% |
| 1 | new | OK | 444,808 | 207,844 (70%) | 4,863 | 14% |
| 2 | old | **BUG** | 384,665 | 163,794 (64%) | 23,821 | 25% |
| 2 | new | OK | 426,753 | 211,619 (74%) | 2,556 | 12% |
| 3 | old | OK | 405,148 | 213,907 (79%) | 18,198 | 32% |
| 3 | new | OK | 433,685 | 274,109 (95%) | 1,400 | 8% |

The lookups fell in every round, although the new version was offered more. Its worst window still had only 70 and 74% of the capacity in two runs, against the target of 90%. These rates include duplicates.

`overload_delays_light_account.py` offers twice the capacity of sealed `crash`. Its verdict was OK in all six runs.

| version | offered events/s | orders over 2 s, of 52 | median wait, s | longest wait, s |
| --- | --- | --- | --- | --- |
| old | 274,789, 248,447, 265,118 | 0, 2, 0 | 0.5, 0.9, 0.5 | 1.6, 2.4, 0.9 |
| new | 259,609, 279,915, 254,247 | 0, 0, 0 | 0.6, 0.6, 0.5 | 1.0, 1.2, 0.9 |

`doctor_calls_restart_safe_while_a_peer_lags.py` ran as a copy with `MIN_RATE = 0`, so that a low calibration would not end it. It offers 60% of the capacity.

| version | capacity, events/s | verdicts |
| --- | --- | --- |
| old | 92,914, 95,818, 95,882 | OK, OK, **BUG** |
| new | 77,763, 98,194, 91,864 | OK (below the script's minimum rate, so it does not count), OK, OK |

In the failing run, the restart was called safe while the peer was 2.5 s behind, and 12 of 32 orders then took over 2 s, up to 3.3 s. An OK does not tell whether the peer caught up or the advice was withheld.

## Simulator

The question was whether the changed merge, suspension, clock start, start time of an added group and recovery checks violate anything on new seeds. That takes about 31,000 seeds, so one machine with 32 vCPUs ran them.
The build had the dev profile, with assertions, and the product code of `00231c9c`.

| `qcx-lab simulate` | seeds | count | failed |
| --- | --- | --- | --- |
| plain | 5000000..5010000 | 10,000 | 0 |
| `--twins` | 5100000..5110000 | 10,000 | **1** |
| `--move-shard` | 5200000..5210000 | 10,000 | 0 |
| `--disaster` | 5300000..5301000 | 1,000 | 0 |
| `--adversary all` | 5400000..5400300 | 300 | 0 |
| `--twins` on 0.4.0 | 5100000..5110000 | 10,000 | 0 |

No seed violated safety. Of the new version's passing seeds, 14 needed over 1 s to recover, and the slowest 1.26 s (seed 5207773).

### The failing seed

`qcx-lab simulate --twins --seed 5109271` failed with `Liveness: no receipt within 2s`. [Its cause](bugs/late-verdicts-prevent-a-needed-vote.md) is also in 0.4.0, where the seed draws another run.
The sweeps were not repeated after that fix.

## Not run

- Any run with AVX-512, a run of 60 s, `--sealed`, a fault, or the profiles `crash`, `listing` and `timers` at full size
- Three quiet runs of `peak` per version, which a latency target requires
- The other three scripts of the limits: the sealed stall, the paused node and the hung disk
- The other kinds of seeds on 0.4.0, and the release's 100,000 plain seeds
