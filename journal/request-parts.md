# One request for several shards

A market maker's events of one millisecond go to many shards. They were one request per shard, and up to 16 shared
a signature through a Merkle root. That saved verification, but each request still had its own copy of the
signature, a path of up to 129 bytes, a digest, four log entries and two attestations.

| option | result |
| --- | --- |
| A shared signature with Merkle paths (until `a3de85b`) | About 140,000 requests/s for 61,000 signatures/s at peak. |
| One request with a part per shard (chosen) | One request per signature. A request with one part has the same bytes as before. |

We expected to save 3.5 of 23 cores. In one pair of Zen 5 runs it was about 1, because the event loops spent the
rest on more iterations. [peak-latency.md](peak-latency.md#third-pass) has the alternating runs, in which it
raised the p50 by 2 to 3 ms until a defect in execution was fixed.

## Costs

- A node admits or refuses all parts together, so a cancel could be refused with an order for another shard.
  Always separating them would nearly double a market maker's signatures. The SDK separates them for 5 s after
  a refusal, and always for unchained cancels.
- Parts must be in one group. The Merkle paths also worked across groups, so an account that trades in several
  groups now needs a signature for each.
- A waiting part is copied out of its request. Otherwise one request could be held, and written to a checkpoint,
  once per shard.
