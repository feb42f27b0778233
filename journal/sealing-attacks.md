# Attacks on the sealing design

The design for [sealed orders](../docs/sealing.md) was written before streams, request parts, grants and the present request format. It was attacked on paper against that code,
by someone who did not build the replica's side. The verdict rule and the release of shares survived. Several things around them did not.

## What had to change

| attack | why it worked | change |
| --- | --- | --- |
| **The other group decrypts.** The request format had reserved "one table entry, whose shard names the group". | A shard belongs to two groups: the one that it leaves and the one that it moves to. An operator could give the wrong one a request, which would open it and execute nothing. The client then repeats it. | The signed header has the group. |
| **Repairing a tag.** Operator b gives a client a false subkey for seat a. The request's tag a is then wrong, so nobody decrypts it. But b knows the true subkey and replaces the tag. | No tag covers another tag, and none can. The peers release their shares, b decrypts with its false key, and the honest replicas get random bytes. | Four *key checks* in the signed bytes, whenever the subkeys are unconfirmed. See below. |
| **Padding again.** After it has decrypted a request, an operator knows all four partial keys. It changes the length of the padding, and computes new tags. | The first code signed the commitment, which covered the content without its padding. Each copy had a new digest and a valid signature, so an order that the SDK had reported as skipped could execute. | The signed bytes fix the size. |
| **The size shows the kind.** A cancellation is 10 bytes shorter than a replacement, and a gateway's tag names its target. | Padding to the next size class only moves the boundary. | The padded size is a function of the number of events and of whether they have tags. |
| **One client's overload reveals another's cancellations.** A gateway's accounts share one SDK client, and an operator can own one of them. | The plan showed the class of all of a client's requests after two refusals. | The period is per account, counts only refusals for load or disk space, and starts only if the request was lost. |
| **A penalty for a wrong tag** hits an honest client. | A lying operator can cause one. | A wrong tag costs only the ordinary tokens. |
| **A mask index means two requests.** | A replica may lack the body of an expired request, and then cannot know whether it was sealed. | All replicas index the same list. |

## False subkeys

A client that reaches only two honest operators has two of its subkeys from one source each.

| option | result |
| --- | --- |
| Wait for three honest answers | It breaks the promise for an order that reaches two honest replicas. |
| A sealed `no_operation` as a trial, as planned | It needs an event number, a shard in which the key is authorized, and a timeout of 3 s for each false pair. |
| Make a valid signature a condition for shares | It would also stop every altered copy, with no tag over the body. But shares would wait for verification, one message delay before execution needs it. |
| One check over the two unconfirmed subkeys | Only two replicas can test it. If one of those is Byzantine, it chooses the verdict. Every check must be visible to three. |
| **One check for each seat, in the signed bytes** (chosen) | 64 bytes, only in that rare case. A wrong check is treated like a wrong tag, so the argument for the verdict is unchanged. |

## Mechanisms that were removed

- **Hourly subkeys.** They lie beside the signing key, which can fetch those of any hour. They would have made sealing depend on the clock.
- **Hashes of the outgoing master keys in a committee change.** A peer's pair key with the retired key, `a·b·G1`, verifies with one pairing, and two of them give the seat's three master keys.
- **A file for the sealing key.** It derives from the signing key's seed, so backups, rotations and recoveries have no new step.
- **The event count as a power of two,** with a refund after execution. The size shows the count anyway.

## A wrong guess

The attack proposed that an order vote should also release the shares of uncommitted ancestors. That leaks: two honest replicas can order-vote different descendants of a block, neither of which commits it.

## What remains

These were tried, and are limits that [the manual](../docs/sealing.md#what-stays-visible) lists.

- **An order that waits for its predecessor is open.** An operator can sequence B before A by a false timestamp, if their honest timestamps overlap. But each honest log that has B has A before it,
  and two honest voters hold both before B opens. So the operator's answer can precede A only if the third honest replica still lacks A by then.
  The adversary `split-chains` does this to 2,000 chained orders a second. Over six sets of delays, it read 2,688 of 18,000 orders a block early, and won no race. The first races had missed it, because their orders were not chained.
  So the requirement that no operator can trigger an exception is met for the race, and not for the reading. [Links in the merge](chained-sealed-orders.md) have since closed it.
  With many accounts, an operator can also overload the venue until A is shed and B is not. A sender below the shedding threshold loses nothing.
- **The same overload** makes the SDK show the class of the shed account's requests.
- **A funded order** is preceded by a transfer, whose asset, amount and destination are visible when it executes. Sealing the transfer would not help.
- **The last change of an upgrade.** If an operator completes it and gives it only to clients, two honest nodes still announce the earlier epoch, and the clients go on sending unsealed orders. They neither stall nor lose anything that they had.

Deferred verification, fences, resubmissions and grants gave nothing. An altered signature breaks the tags. A fence and a carrier are sealed like any trading event. A repeated number is a new request with a new salt,
and the first version that opens executes.
