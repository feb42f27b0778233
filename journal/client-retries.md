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

## The limits of retries

The SDK signs a request again only if refusals leave it with fewer than two nodes, it
was skipped or expired, or the client had fewer than three connections. A retry includes the request's
successors that have used half of their lifetime. Retries back off
exponentially with jitter, and later chained events stay queued until one succeeds. Requests that
were refused, except by an account's rate limit, also share a budget for each client and group: 50 retries per second, and
two more for each that succeeds. An account's waiting requests are merged under one signature.
Cancellations need no budget. `Overloaded` also halves the account's window of requests in flight, which
then grows by half in each round trip.

While the nodes answer `Unavailable` or `DiskFull`, the backoff stops at 100 ms for each 1,000 requests in flight.
Without a connection, the SDK signs nothing, and new events stay queued. It sends its backlog once, when the third connection opens, or after 400 ms
with fewer connections. After its first resubmission, a client keeps its latest 1,024 records, and takes a resubmitted number's outcome from them.
It asks two nodes for the outcome of any other single resubmission, so a silent node
delays nothing. For the next 100 ms, and while other lookups are pending, it asks the second node after 20 to 40 ms.
With more than 128 pending lookups it asks one, and avoids a node that has timed out.

An event's retries stop
together with those of an earlier event of its chain, if that one's timeout ends up to 2 s (and a third of the timeout)
sooner. After an outage, the rest of the backlog thus has time to execute. If a whole chain times out repeatedly, the queued events with under 1 s left
are not sent, except the newest.
