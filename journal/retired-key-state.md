# State that outlived a key, and messages that outlived their sender

## A retired key

The protocol tolerates one faulty seat, so many decisions take two seats' word. A replaced operator's
clock sample stayed in use. With one later faulty operator, shard time reached 2^64 - 1 in the simulator,
and the group stopped for good. A search of every per-operator array found more of the kind:

| state | effect with one later faulty operator | now |
| --- | --- | --- |
| clock samples of the log clock and the expiry limit | a permanent stop | reset |
| checkpoint offers | a false checkpoint is installed | cleared with the epoch |
| a proposal that was already checked | the retired key's segments enter a later epoch | checked again |
| the second holder of a fetch | the relay quota is bypassed | fetches restart |
| reputation, quotas, chain source costs | a wrong timeout; the successor inherits penalties | reset |
| the committed watermark and complaint | one honest log advances the horizon, which breaks fair order | retirement segment |

Each ordering component has a `reset_seat`, and the router calls them together. A reset alone was not enough.
A heartbeat can announce its own sender's retirement, and further frames can follow before the link closes.
So the stage stops processing that heartbeat, the link drops those frames, and the bulk lane, which has
a queue, carries no clock samples.

The watermark is replicated state. Clearing it in the merge at an epoch's first block is the shorter code,
but it changes the order that stored histories replay to. A watermark may already decrease, so an empty segment
with watermark 0 has the same effect under the existing merge. Voters require it, or a segment of the successor.
It costs a view timeout if the leader has not learned the change yet.

A retired key's committed timestamps of requests that are still pending do keep counting. Two honest replicas
hold each such request, so it is sequenced a few blocks later. To use them, a second operator must be faulty
while the change takes effect, which is two faults for every replica that has not learned the change.

## Incomplete compact proposals

One with 8 million digests was expanded from its start in every poll. A size limit alone would leave 8,192
lookups in each poll for as long as the proposal's view is in the future, which its sender chooses. So the
expansion also resumes at each log's first missing segment: 4 lookups in a poll without progress.
`validation.rs` has the limits of all ordering messages in one exhaustive `match`.

## The expiry limit

The limit was checked when a fetched request entered the pool, and again when it entered the log. A peer that
lowered its clock in between left the request unlogged, and counted as backlog for 120 s. A further pool
state would have corrected that. Removing the second check is less code, and gives that peer nothing,
because it could as well lower its clock a moment later.
