# Record checks after the redesigns

These runs used a release build of `1edbbfca`. They shared a 32-vCPU machine with each other and with a full CI run, at a load average of up to 104.
[The review](review-of-recovery-and-formats.md#the-checkers-on-real-processes) lists what the two record checkers accept.

| check | result |
| --- | --- |
| `qcx-lab simulate --disaster`, 1,000 new seeds | No failure. |
| `qcx-lab simulate --adversary all`, 300 new seeds | No failure. |
| Random disaster recoveries on real processes, with transfers and further faults, 10 seeds | No violation. One seed ended at a refusal before any recovery, so nine are evidence, with 36 recoveries. |
| All interfaces under load and faults, 10 seeds of 120 s | **One seed passed.** Nine missed the bound of 2 s, with 1 to 247 of about 68,000 calls. |

## What failed

**The bound of 2 s.** Load may explain the worst seed, in which 221 SDK calls were late and two SDK repetitions did not return their outcome. It does not explain all of them. In three seeds, the only late calls
were WebSocket calls, and the one example that was read from each was a change of a `client:` target without `pair`, still unanswered when its connection closed. Such a request waits for the timeout if its target is unknown,
which is [a cost of the design](order-ids-per-shard.md). In a fourth, the only late call was an order that got `not_executed` 2.45 s after full disks had space again. The other records were not read.

**A false `unknown_order`, once in one seed's 1,733.** A FIX client sent a fill-or-kill order and a replace of it to one gateway, got no final answer, and retransmitted both to another gateway.
The order executed at sequence 9,679 and was rejected. The carrier of the replace's `unknown_order` followed 35 ms later, at 9,697, and the answer said that the account has no such order.
The replace would have been rejected anyway, and the answer had the target's true OrderID and OrdStatus. But nothing yet shows that an open target is safe. A guess, not tested: a gateway chooses
the carrier from a read of the feed, and another gateway's attempt of the target executes between that read and the carrier.
