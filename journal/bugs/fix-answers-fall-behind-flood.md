# A FIX session's answers fell behind a flood of refusals

Found by a model-run test of FIX, after [an earlier fix](fix-unknown-cancels-block-connection.md). After 6,000 cancellations of unknown orders per second for 20 s,
a valid cancellation took 29 s in a release build and 42 s in a debug build.

**Cause.** The gateway sent only about 1,500 answers per second, so the connection reached its 32,768 unanswered requests and was not read.

1. An answer that does not come from the feed waits for a commit of the store. Each took one of the 64 entries of the output queue, so a commit released at most 128.
2. After every read of the feed, the gateway polled all 16,384 waiting refusals under the account's lock. Each request of the flood needs such a read, and a commit needs that lock.

**Fix.** The messages that are ready share an entry, up to 16 KiB. From 2,048 waiting refusals on, only the timer polls them, every 250 ms.

The table has the valid cancellation's delay, with one value per run, from debug builds on a machine with five to eight runnable threads per core.

| change | 6,000/s for 20 s | 20,000/s for 20 s |
| --- | --- | --- |
| Shared entries alone | 0.6 s, but up to 10 s in a run of 40 s | 51 s and 62 s |
| Both | 0.3, 0.3 and 0.5 s, and up to 2.5 s in a run of 40 s | 17 s |
| Both, and no poll of a refusal whose record is outstanding | not run | 11 s |

The last change was dropped, because it delays the outcome of another attempt that has executed.

**Still open.** A client that sends faster than the gateway can answer waits behind its own requests. In later runs on a busy machine, the valid cancellation took 1.7, 2.8 and 4.3 s
after 20,000/s for 20 s, and 8 to 11 s after a burst of 200,000. The test "known issue: a burst of unknown cancellations delays no valid one" sends that burst.

**Cost.** Behind 2,048 refusals, another one takes up to 250 ms longer for its read and again for its record. A slow reader's output queue holds up to 2 MiB of small messages.

**Tests.** "a slow disk delays no cancellation behind a flood of FIX refusals" and "a read is not followed by a pass over the refusals" in `fix_backlog.test.js`.
