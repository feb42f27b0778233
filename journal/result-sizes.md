# The size of a batch's results

## Problem

History and the peer protocol assumed that a batch is small, and nothing enforced it. [One account could make 387 MB from 0.8 MB](bugs/engine-large-batch-stops-all-nodes.md), and three could stop the venue.

## What can be bounded

A constant bound would need cancellations, sweeps, expiries and delistings that resume in a later block: one `cancel_all` reports 50 bytes for each resting order. We chose a proportional bound instead:
results are linear in the block's events, the waiting events and the resting orders, plus about 1 MB for each account and shard. Everything that stores or sends a batch must then accept any size.

## Options for management events

| option | result |
| --- | --- |
| Shrink the outcome of `authorize_entry` to a hash | The outcome is the proof, which released clients read. It leaves the leaves with 65 recipients. |
| Charge after execution, as for sweeps | Needed for a steady rate, but the first batch is already committed. Kept in addition. |
| Charge at admission | It cannot see a sealed request, and one faulty operator bypasses it. It is the only protection that needs no activation, so it applies before version 6. |
| Reject the excess | A rejection is an outcome, which would then depend on block boundaries. |
| **Skip the excess of a batch** (chosen) | A skip decides nothing, and the quota needs no snapshot field. |

The skip reuses `too_many_waiting`: released clients retry that cause, and report an unknown one as final. An exhausted quota stays exhausted for the batch and advances no stream, so no later event of the same signer overtakes a skipped one.

With one quota per account, a stolen key could keep the owner's revocation from executing. One quota per key would allow 65 times the bound. The owner therefore has one, and the API keys share another.

64 tokens make the largest result 48 bytes per token, like that of an ordinary order. A separate, smaller bucket for entries would bound more tightly, but would let a stolen key block the entries that revoke it with a few requests.

## Options for a batch above the frame limit

| option | result |
| --- | --- |
| Skip the block | It may have receipts. |
| Fragment frames in the transport | A faulty peer could then make a node allocate any amount. |
| Fetch byte ranges after two peers have confirmed the size | It fails when one peer has the only copy. Records differ between peers in their signatures, so a transfer cannot change its source. |
| **Send the certificate and the block first, and then groups of leaves** (chosen) | A record already stores each group with its path to the certified root. Every piece is verified on arrival, any peer can send the next one, and memory grows only with true leaves. |

A replica that catches up and a follower compute the leaves themselves, so they get only the first part.
