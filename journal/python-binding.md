# The Python package binds the Rust client

## Problem

The [pure-Python client](python-client.md) repeated the SDK's connection, retry and feed logic. An outside
check found five faults in it that the Rust code did not have. Each now has a test, which fails with the
released package as follows.

| test | the released package |
| --- | --- |
| 10 orders that alternate between two groups | closed 8 connections to honest nodes |
| A proxy drops a request and resets the connections | did not resend within 2.95 s |
| 256 withdrawals with 128-byte addresses | timed out after 60 s |
| Retired signers or a forked change, with `committee.toml` | accepted both receipts, and read from retired nodes |
| A key file with mode 644 | loaded it |

## Options

None of the alternatives was built, so there are no numbers for them.

| option | verdict |
| --- | --- |
| Repair the Python logic | Every later change to the client would still be written twice. |
| Bind `ClientCore`, and keep the sockets in Python | Keeps a second driver, and verifies signatures on the event loop. |
| An async runtime bridge, or PyO3's coroutines | Each completion takes the GIL on a Rust thread and schedules its own callback. Such a thread can also call Python during interpreter exit. |
| Poll the SDK's futures on the event loop's thread | Chosen. |

The SDK's futures need no runtime. Their waker appends a token to a list, and writes one byte to a socket
if the list was empty. No Rust thread calls Python. A burst of 2,560 orders caused 2, 4 and 3 wakeups in
three runs, and Python decoded 3, 3 and 2 receipts. Throughput and latency were not measured, because the
machine was shared. A feed is polled only by its consumer, so a cancelled wait loses no update, and a
local book is never ahead of the update that was delivered.

Values cross in their wire encoding. A PyO3 class per type would be a hand-kept copy of the protocol,
whereas `wire.py` is generated and the independent verifier needs it anyway. The price is that the Python
codec stays on each event's path. Conversions between names, decimals, ticks and lots also stay in Python.

## Wrong guesses

- I expected that dropping a future would be enough for cancellation. The SDK retries a dropped event
  until its timeout, so an order could have executed long after its task was cancelled.
  `Client::expire_dropped_events` now moves those deadlines to the present, in one scan per loop iteration.
- That was still not enough. In the test, the cancelled order executed after a reconnection, because the
  SDK retransmitted the signed request that it shared with a live order. Such a request is now signed again.

## Retired signers

`qcx verify` prints a warning for a receipt whose signers are retired. A function that returns an update
has no place for a warning that a payment script would notice, so `verify_receipt` raises by default.

## Freqtrade

Freqtrade 2026.9 with CCXT 4.6.1 has bought and sold with limit orders on a local venue, with its funds in another shard than the pair. That was one manual run.
