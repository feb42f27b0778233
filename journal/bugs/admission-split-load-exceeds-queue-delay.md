Superseded by [the overload controller](../overload-controller.md), which ignores no part of the backlog.

# Load that clients split between the nodes got four times the queue delay

**Found** by a model-run review of [an earlier fix](admission-relayed-load-refuses-light-traders.md), and reproduced with the queue model in `delay_limit.rs`.

**Cause.** The delay limit ignored all relayed events. If each client sends to one node, every node ignored three quarters of the backlog.

**Fix.** It ignores only the share of the peer that introduces the most events. At most one operator is faulty, and the others shed load by the same rule.

| ignored share | queue delay at twice the capacity, for 1 to 3,000 senders |
| --- | --- |
| none, as when clients send to all nodes | 0.20 to 0.41 s |
| a quarter, with the fix | 0.27 to 0.55 s |
| three quarters, before it | 0.89 to 1.72 s |

**Failed attempt.** With nothing ignored, `inflate-blocks` again had about 3,000 requests refused at each node.

**Cost.** A faulty operator could spread its requests over the honest logs, so that more of them count. We let it answer each peer's fetches in turn. In 16 simulated runs, the refusals were equal with and without the fix.
A step of the one-way delay to 230 ms, which already caused refusals, causes about a quarter more.

**Test.** `relayed_share_covers_only_the_heaviest_peer`.
