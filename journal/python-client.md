Superseded by [the binding to the Rust client](python-binding.md), except for the receipt verifier.

# A Python client that shares no code with the SDK

## Problem

Traders want Python, and the protocol page claimed to be sufficient for a client. Bindings to the Rust
SDK would have tested nothing about that claim, and would need a Rust compiler or a wheel per platform.
The client was therefore written from `docs/protocol.md`, without reading the Rust sources or the
vector generator's logic. `docs/matching.md` and `docs/cli.md` supplied the behaviour that its tests expect.

## Ed25519 library

CPU time for a 200-byte message, mean of 2,000 calls, one run at a load average near 100.

| library | sign | verify | `zip215_signature` vector |
| --- | --- | --- | --- |
| `cryptography` 51 (OpenSSL) | 51 µs | 155 µs | rejects |
| PyNaCl 1.6 (libsodium) | 37 µs | 93 µs | rejects |
| `py-ed25519-zebra-bindings` 1.3 | 63 µs | 72 µs | accepts |

With either common library, one lying operator can produce a receipt that is final for the SDK and
invalid in Python. Zebra verifies, at the price of a less widely used dependency. `cryptography` signs,
because it is needed anyway to parse the node's certificate. PyNaCl would save 14 µs per request, not
worth a fourth dependency.

## What the page lacked

All vectors passed, and orders filled on real nodes, on the first run. One assumption failed: that a
key with only the `trade` scope can look up the outcome of its own event. Nodes refuse that, so the client
reports such a duplicate as unknown. Other gaps showed while writing, and are now on the page:

- the formats of the key and topology files, and the order of `open_orders`;
- a record must also be matched by its authorizer, or a deposit resolves an order with the same number;
- `header.group` must be checked, or a liar replays a busier group's certificate, and its height as
  `min_height` blocks every later read.

## Choices that were not measured against an alternative

- **Types are generated from the page's schema** and checked in, so that type checkers see them. CI
  fails when the two differ. The codec builds one closure per type from the annotations.
- **Calls of one event-loop iteration share a request.** Client CPU per event is 2.3 to 2.7 ms alone,
  230 to 248 µs with 16 in flight, and 88 to 99 µs with 1,024. In a profile of single calls the four socket
  writes took 1.5 ms of wall time on the oversubscribed machine, and the three verifications 0.3 ms. With
  1,024 in flight, the codec took half of the time. A native codec could thus about double the rate.
- **No certified expiry.** A timeout is always unknown, which is never wrong, and the same retry resolves it.
- **Feeds poll once a second** instead of tracking headers that stay at two signatures. One mechanism
  covers every way to lose the newest update, for four small lookups a second per idle feed.
- **A pong only clamps the clock offset** to the interval between its ping and its arrival. Taking each
  sample at arrival would set all four clocks back by the length of any stall of the caller's event loop.
