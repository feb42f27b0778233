# Slow recoveries, a deadlock and three checks

This entry describes commit `62981b7`, which was reverted. [The refused changes](refused-changes.md) says what was reapplied.

Each run of 100,000 fresh seeds had found another rare failure. So we traced not only [the failing seeds](simulator-findings.md#two-open-seeds),
but also those whose liveness check took over 1 s. Recovery times are simulated.

## View timeouts

| cause | change |
| --- | --- |
| After a stall, a leader waited 250 ms for watermarks that its peers did not raise, because their requests or timeouts differed. The wait could fail the view, and counted as the next stall. Seven of the nine traced seeds had it. | Every replica raises its watermark after a failed view. |
| With one node down, one early timeout left the other two waiting for a QC that could not form. | That view ends at once. |
| A wait of over 400 ms for the peers' timeouts counted as an outage, although their timeouts could be 700 ms. So the early replica kept its short timeout and failed the next view too, as in seed 13097320. | One limit of 500 ms replaces both, and only twice that is an outage. |

The three changes were measured only together:

| code | seeds | over 1 s | slowest that passed |
| --- | --- | --- | --- |
| before | 30,000 from 20000000 | 12 | 1,234 ms |
| after, without any rule for outages | the same | 2 | 1,207 ms |
| after | 15,000 from 21000000 | 0 | |

In both remaining seeds, a restarted replica asked the node that had just died for blocks, and waited about 400 ms for the reply.
One of the earlier seeds was slow because of the SDK's backoff after `DiskFull`, which was [limited later](replica-states.md).

Without any rule for outages, the first view after each outage had the longest timeout. Beside an operator that withholds its votes,
the slowest of 24 scripted recoveries then rose from 660 to 801 ms, so the rule stayed. A limit of 400 ms was not tried,
because a view takes about 450 ms at a round trip of 300 ms. The lower limit has a cost: a group whose proposals always need over 500 ms
to reach a vote cannot commit, where 700 ms used to be enough. [A later fix](bugs/ordering-view-timeout-cap-halts-slow-network.md) removed that cost.

## Three logs with different gaps

Seed 20019029 failed in both sweeps from 20000000, and its three live replicas never voted again. A block that a replica commits during catch-up is not in its write-ahead log.
All four were killed while their histories were about 40 blocks behind. One survivor's log lacked block 45, another's some later blocks, and the third's the last ones.
Together they held the whole chain, but a replica committed and served its logged blocks only if they reached the highest QC.

A replica now commits and serves the certified blocks before its first gap. It also serves a committed block for which it lacks requests,
so that its peers can complete it; no test reaches that case. Writing every fetched block to the log would double the writes of a catch-up, and was not built.
`replicas_rebuild_the_chain_from_logs_with_different_gaps` fails without the change.

## Adversary seeds that did not finish

Seeds 9400025 and 9400052 are only long: their 40 strategies passed in 78 and 106 s. In seed 9400007, shard time steps back by an hour, and a denial
rightly waits that long for an expiry, while `frame-leader` keeps signing requests. Pausing the nodes meanwhile [weakened the check](bugs/k18-unfinished-adversary-seeds.md).

A profile of that seed also showed a fault of the product. Two thirds of the time went to the checker's copies of the write-ahead log, which never shrank.
A pooled request retained its record and all later ones until it expired. A replica now writes such a request again after 4,096 records.
The seed's `frame-leader` run then took 76 CPU-seconds instead of 192. Few seeds write that many records, so 3,000 seeds also ran with a limit of 4, and passed.

## Checks

**Fair order.** A second, independent analysis confirmed that the checker was wrong in seed 13086425. One honest log had committed
a timestamp for A that was 13 s after all of B's, so the invariant's premise was false. The checker had forgotten that timestamp at the restart.
It now keeps committed timestamps. That also makes it stricter, because a restart no longer excuses overtaking a request whose entry had committed.

**Signing.** After `qcx recover`, an operator cannot know a lock that only the two lost disks held, so the check cannot require it. But the check had also dropped
such a vote's obligation entirely. It now requires exactly the survivors' highest lock, even from an operator whose own lock was lower.

**Shard lag.** `qcx-lab` accepted an expiry that was up to 1 s late, because a receipt does not name a lagging shard's block. The clients' record cannot give that block exactly,
since other senders' skipped events add work that no client sees. But an event's block follows every header that was received before the event was sent.
The check now uses that bound too, so in a busy shard the tolerance is about the event's own latency. The simulator's `Matching` check was exact already.

## Runs

| code | runs without a violation | recoveries over 1 s |
| --- | --- | --- |
| `4e5fa8a` | 15,000 plain seeds, and 40 seeds of each adversary | 1,247 ms under `drain-relay-quota`, seed 22000085 |
| with the bounded write-ahead log | 20,000 plain seeds from 24000000 | none |
| `5d00657` | 20,000 plain seeds from 26000000, 4,000 Twins seeds, 2,000 shard moves, and 20 seeds of each adversary | 1,050 ms under `withhold-proposal`, seed 27000214 |
