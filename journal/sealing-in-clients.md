# Sealing in the SDK

Every interface reaches the nodes through `ClientCore`, so sealing was added there alone. [The attacks on the design](sealing-attacks.md) decided the format. This file has the client's decisions.

## When an order is sealed

| option | result |
| --- | --- |
| A flag in the genesis, or a rules version | Each can disagree with the keys. The engine never sees a seal, so it needs no rules. |
| What the nodes say | One Byzantine node would ask for plaintext. |
| **All four operators have a sealing key** (chosen) | One fact, which the committee changes prove. A change cannot remove a key. |

The key had to enter `Operator` without changing a released encoding, because cluster IDs and receipts hash it. postcard has no optional trailing field inside an array. The sealing key therefore extends the
length-prefixed bytes of the TLS key. Keys that operators announce at run time were rejected: a Byzantine one could give two peers different keys, and they would derive different master keys.

An existing venue learns its fourth change one machine at a time. A client that sealed as soon as it knew the change would stall on the other machines' groups, possibly for minutes.
So it sends unsealed orders to a group while two of that group's connected nodes announce an earlier epoch. One of them is honest, and the venue did not seal before.

A tester passed `--seal` before rules version 5 was active, and that irreversible change cut off every client of 0.3.0. No read returns a shard's rules version, but a node's `Welcome` says whether it still serves
protocol 1, which is the actual condition. `qcx committee propose` now checks it.

Checking a sealing key takes four pairings. `apply_change` runs for every receipt, so it relies on the signers, who check it, as does each node at its start.

## Subkeys

Subkeys are kept for each key and *set of nodes*, not for each key alone. The first plan had one entry for a key. Then one machine's new epoch would have been used for a group whose nodes refuse it.

They are requested with the login, so a key that has read or subscribed pays nothing. Otherwise its first order waits one round trip. After a committee change, a key goes on sealing for the previous
epoch while it fetches the new subkeys, so no order waits and idle keys cost nothing.

With only two honest answers and a false one, two sets of subkeys are possible. An exhaustive test shows that there are never more.

| option | result |
| --- | --- |
| Try one set, and the other after a timeout | A void request has no answer, so the order would take 3 s. |
| Ask the nodes to refuse wrong tags | It puts hashing on the frontend, and one node cannot check its own tag. |
| **Send a version under each set** (chosen) | At most one opens. It needs no timer and no memory of what worked. |
| Seal as soon as any two operators agree | It saves the wait for the third answer, but the nearest operator could void every first order. The SDK waits 400 ms for a connected operator instead. |

## Padding

A request of n plain events has a plaintext of 32 + 32·n bytes, which fits a conditional replacement with `after`. An event with a tag counts as 288 bytes, because a gateway's cancellation has its target's ID twice.
Powers of two would have hidden the count in part, at up to twice the bytes. They would also have needed a refund in admission.

The salt is a keyed hash under a secret of the signing key, because the core has no source of randomness. Its input is the expiry, the local time, a counter and the client's seed.

## Cost

Each request of one event grows from about 135 to 280 bytes, and `peak` sends 275 bytes per event instead of 147. In alternating runs on a loaded machine, the generator's CPU time per event was 11.8 and 13.9 µs sealed against 12.9 and 12.1 on `peak`,
and 38.3 against 37.1 on `retail`. [The cost of sealing](sealing-cost.md) has the measurements of a quiet one.

## The racer

`Eavesdropper` does not use the replica's rule for opening a block. It combines each share with those at the same position, with recent ones of any block, and with zero, and tests each guess against every request that it holds.
Wins alone are a weak test, because a leak one message delay early rarely wins. The tests therefore also require that the shares that opened an order are those of the block that executed it.

| races won, round trip 2 ms | sealed | unsealed |
| --- | --- | --- |
| simulator, 100,000 orders | 0 | 100,000 |
| real processes, 10,000 orders, load average 120 on 32 cores | 0 | 6,992 |
