# When the client retries, and what it may conclude

## Problem

The client must obtain an outcome through refusals, lost results and one lying replica, without
adding load to an overloaded venue and without ever reporting a false "not executed".

## Retry policy

| option | result |
| --- | --- |
| Resend the same bytes on a timer | Rejected by reasoning. TCP has already delivered them, a released request's tombstone ignores them, and load shedding hashes `expires_at`, so they are refused again. They are resent only to a node that has reconnected. |
| Sign again on a short timer | Rejected by reasoning. Each version is verified, ordered and stored, so a slow venue would get slower. |
| Sign again only on evidence: refusals, a skip, expiry, an outage | Chosen. A venue that stalls for 8 s receives 3 versions of a request. |

The first version had a flaw that a test found. Queued events were held only during the backoff,
so each retry released one more request, and all of them were retried the next time. The load grew
quadratically. Chained events now wait until a retry has a result: 100 events refused for 10 s cost
at most 20 signatures.

## Conclusions that looked safe and were not

- **A certified `Skipped(Unauthorized)` means that my event failed.** Anyone can send the same event
  under a foreign key, and a liar can forward that certificate while the real request executes. The
  record now carries the request's digest. Even with it, an earlier version may have executed before
  the key was revoked, so after a retry the client reads the number's status instead.
- **Two empty lookups prove absence.** One can come from a liar and one from an honest replica that
  lags. Three operators always include an honest signer of any certificate.
- **Two equal results verify a read, whatever their heights.** A liar could understate the height,
  and the next read could then return older state. Answers must be identical; on disagreement,
  `min_time` moves ahead by a factor of four until the replicas answer at the same block.

## Finding withheld results

With one connection down and a liar that withholds, a header stays at two signatures. Polling every
feed after each reconnect would cost three lookups for each of up to 30,000 × 64 feeds. Instead, a
header that has two valid signatures for 400 ms names exactly the leaves to look up. All feeds are
searched only after a period with fewer than three connections, and one feed per ping interval is
polled as a last resort.

## Timers

A timer per event would leave millions of stale heap entries at 1,000,000 events/s. The core scans
what is in flight every 20 ms instead, which is only a few milliseconds of traffic when healthy.
Deadlines therefore fire up to 20 ms late, but `expires_at` is exact.
