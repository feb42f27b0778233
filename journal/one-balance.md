# One balance: accounts enter shards by proof, and orders fund themselves

## Problem

A model-run evaluation of release 0.3.0 as a retail broker needed 4 approved registrations, 4 key grants and 4 transfers to buy five coins, and a key that could also withdraw.
During transfers, 50 of 221 sums of the balances were short. Shards share no transaction, and that stays so.

## Options

| option | result |
| --- | --- |
| Register every account in every shard | 64 times the memory, and a key change is 64 events. |
| An entry only registers; keys then change per shard | No versions are needed. But a shard that the custodians register later never gets the keys, which was one of the findings. |
| Each entry replaces all keys of the shard | It deletes local keys of released versions, and widens a key that was limited to shard 0. It also undoes a revocation that was made while shard 0 was down. |
| **Grants are a separate kind of key, with versions** | Chosen. Keys of released versions keep their exact meaning. |

At first, any `set_key` in shard 0 changed the grant. An existing test showed the flaw: `api-key add --shard 0 --scopes withdraw` gave that scope in every shard. It now can only remove scopes from a grant.

## Safety argument

Shard 0 executes `authorize_entry(S)` at sequence number *n*. It adds S to the account's permanent set of entered shards, and certifies the owner and each grant with the sequence number at which it was last granted, its version.
S keeps the *n* of the last proof that it applied, *e*. It applies a proof only if *n* > *e*. It then removes the grants that the proof lacks, and installs those whose version exceeds *e*. An older grant that S still has loses the scopes that shard 0 has removed since.

- **Revocation against a concurrent entry.** Let shard 0 revoke K at *r*. Every proof with K has *n* < *r*, and its destination is in the set from before *r*. The client reads the set after *r*, and makes a
  new entry, *n'* > *r*, in each member. Whether the old proof came first or not, K is then absent and *e* > *n*. A rejection with `already_entered` is as good, because it shows *e* ≥ *n'*.
  After *r*, K cannot authorize an entry. A member without such an answer is reported as pending.
- **Replayed proofs.** A proof binds the account, the destination and the venue, and applies at most once. A key that the shard lacks is authorized only for an entry that succeeds, so a stale proof cannot even use an event number.
- **A revocation in one shard** needs no shard 0, and no later entry undoes it, because the grant's version is at most *e*.
  At first, narrowing a grant raised its version, and a review showed that this restored a key that one shard had revoked. Only a new grant raises it now.
- **Owner changes.** `set_owner_key` goes to every shard and registers the account there, as before, so an old proof meets another owner. Replacing a key by itself, to remove all API keys, would pass that check.
  A shard therefore also remembers the `proposed_at` of its last replacement, and a proof must name the same one. Comparing by order failed on paper: each shard limits the time to its own clock. A proof also carries
  the registry's latest proposal time, so an entered shard rejects the same outdated replacements as shard 0.
- **Accounts of released versions.** Their keys are local. They appear in no proof, and one with only the trade scope still cannot transfer. A shard with another owner rejects every entry, and the SDK checks the owner before a debit.
  A hostile grant could send funds to that other owner, but it can equally lose them in trades.
- **Blocking the owner.** Withdrawals have their own numbers so that a trading key cannot raise their floor. A grant now uses that space, but not its low zone. The floor of the clock zone cannot pass the current time, so automatic numbers always work.
- **Shard moves.** The state is part of the account, and moves with it. The proof's group is checked like a transfer's.
- **Disaster recovery.** It retires the signers, so a proof from the lost part enters no shard, and sequence numbers only grow, so new proofs exceed every *e*. If shard 0 loses the record of an entry that S kept, the revocation still
  reaches S, because it also sends `revoke_key` to every shard that has the account. If shard 0 loses a revocation, the grant is back there, like any lost event, but not in a shard that had applied it.

One gap remains during an upgrade. A shard that replaces an owner key by itself under rules version 4 keeps no record of it, so it would accept a proof that shard 0 had issued under version 5 before that replacement. Rules version 6 [closes it](owner-replacements.md).

## Totals

| option | result |
| --- | --- |
| Count each account's sent and received amounts | One read, and exact. But shards activate rules separately, and a transfer across the activation would be counted on one side forever. |
| Derive them from the gateway's feeds | Exact, but the SDKs and the command line would need a second mechanism. |
| **List the last 128 debits and credits** | Chosen. It also gives the numbers with which anyone of the account can complete a transfer. |

A debit without a listed credit is looked up in the destination's permanent set. At first, a credit whose debit was newer than the read of its source made the client read that source again, which [need not end](bugs/funds-totals-miss-transfers.md). It is now subtracted.

## Funding

The first two designs derived each debit's ID from its order. [Guards](#guards) have replaced those IDs.

A number that is a hash of the client order ID would let the gateway use the SDK's debit unchanged. But a shard keeps 524,288 ranges of numbers, and beyond that a growing share of random numbers falls below the floor. The gateway therefore
supplies tagged debits to the SDK's sequence, through `FundedOrder`. For the same reason, the reservation of a client's own transfer ID stays in the gateway, whose cache holds the tags. The checks, the entry, the credit and the refund are the SDK's.

Reserving each move's ID in shard 0 would make every funded order depend on that shard. An ID per order, destination and source suffices: the plan is a function of the snapshot, which counts what is in transit.
The SDK's first debit number omitted the destination, so the second of two orders with one number in different shards got the first one's debit, and was rejected. The destination is in the low digits of the number: in the high bits, one shard's debits would all fall below the floor.

Two concurrent orders both saw the same funds on paper, so each client keeps a claim for each unanswered funded order, and counts it in the destination and in the sources.
Orders first took their turns as their reads ended. In a burst of 300, funds moved for about 25 arbitrary orders, which expired behind the unfunded first one. So each order reserves a position in its shard when it is submitted.

### Rounds

The first design made one plan per order, executed it, and sent the order whatever had happened. A model-run test found five faults in it:

| fault | cause |
| --- | --- |
| A repetition got a final `insufficient_escrow` although the source could pay. | One debit ID per source. Its funds had been spent by another order. |
| An order that had executed but was not answered counted twice. | Nothing told whether a read included it. |
| Only 14 to 29 orders of a burst of 300 were funded in 10 s. | Each order read every shard and made its own move, in turn. |
| A stalled shard without funds cost each order a third of the timeout. | The same, and every shard was awaited. |
| An order whose ID conflicted in another shard moved funds. | The check for an outcome ignored that conflict. |

| option | result |
| --- | --- |
| The shard skips an unfunded order and reports its shortfall. | No reads and no pricing in the client. But a skip breaks the order's stream, and all later calls must be signed again. |
| The credit and the order travel in one request. | Nobody can spend between them. But anyone completes an interrupted move, so a second debit is still needed. |
| Each waiting order makes its own move from a shared read. | A burst exceeds the 128 debits that a shard lists, and totals would miss the rest. |
| **Read, then either release orders or move, and repeat** | Chosen. It costs one more read after a move. |

The first order of a shard's queue now funds all waiting orders of its asset. An order is released only by a read that shows its escrow, or shows that the account cannot pay. That one rule replaces the gateway's second attempt,
and also covers a source that was drained between the read and the debit. A debit ID has an index. A funding starts at index 0 and credits whatever that ID has debited, so concurrent repetitions still meet in one debit.
It reaches the next index only if a later read still shows the shortfall and the order has no outcome.

The double count went with the same check: after the read, a round asks for the outcome of every claim, and starts again if any has one. With indexes, a repetition on the same client would have counted as a second order and caused a
second debit, so claims are counted by order ID. A gateway used to send an order whose funding had timed out, if the call had microseconds left. Such a call now expires.

A model-run test then found that every market buy of a burst was priced at the best asks, so the last ones ran out of funds. A round now prices them, each behind the lots of the unanswered ones before it.

The same test sent ten orders to two gateways at once. 8 of 20 accounts had an order rejected, and 9 moved too much. Each gateway batches other orders under another debit ID, and both count the same credit.
The surplus came with the batches; the rejection needs only two clients, in either design. No client can end it alone. The shard must skip a funded order that lacks escrow instead of rejecting it, which is the first option above. [Guards](#guards) do that.

Taking the first shards that answer would avoid the 500 ms, but two gateways would then choose different sources, and move the funds twice.

### Guards

Five wrong answers had one cause: the client sent an unconditional order on the strength of a read that was outdated or partial at its execution.

| case | wrong result |
| --- | --- |
| Two clients count on the same funds. | A final `insufficient_escrow`, in 8 of 20 accounts |
| Two gateways batch overlapping orders under different debit IDs. | A surplus move, in 9 of 20 accounts |
| An earlier order claims funds and does not spend them, such as an `ioc` order without a fill. | The next order is rejected. |
| An earlier cancellation, still in flight, releases the missing part. | The same |
| The only source is stalled. | The same, after a third of the timeout |

| option | result |
| --- | --- |
| Send the order first, and let the shard skip it with its shortfall. | It would delete the client's pricing, and save two reads when nothing is lacking. But a skipped order has been opened. Every sealed order that needs a move would be readable for a whole transfer before it executes. |
| The shard prices a market buy, and skips it if its escrow would end the matching. | Exact, but an operator with quotes can then force the skip by cancelling them, and read the order. It also needs a metered walk of the book for an event that uses no sequence number. |
| The shard keeps an unfunded order until a credit arrives. | No second sending, but the order is open meanwhile, and it needs a new kind of waiting request. |
| A new `Condition`. | That enum is closed and released. An earlier node would find the payload malformed where a later one skips one event. |
| **Fund first, as before, and send the read's conclusion with each order and debit.** | Chosen. One client causes no skip of a payable order, and nobody else can lower an account's available escrow. |

**An order's guard** has the funds that the client saw in other shards. The shard skips the order if it lacks escrow and those funds could cover the shortfall, and otherwise rejects it.
A rejection thus has a proof: the shard's own balance at the order's position in call order, plus a read of every other shard. The shard computes the requirement itself, so a fee
that rises after the read causes a skip too. A market buy has none, so its guard carries the client's price.

The first draft had only a minimum escrow, and sent an unpayable order without a guard. It then had to wait for all earlier claims to end, and two skipped orders could wait for each other's successors.
With the other funds in the guard, the shard decides and nobody waits. One rule remains: an order that cannot be paid ends the claims of later calls, which may be queued behind it.

**A debit's guard** is a compare-and-swap: no debit with the same destination and asset has followed the read. A plan counts what is in transit, so an earlier debit is either in the read or
fails the guard. That holds for a repetition on another gateway, for a delayed attempt, and for two different orders alike. It deleted the derived debit numbers and IDs, their eight indexes,
the gateway's own debit path, and the numbers above 2^63 that a trading key could push below the floor. Comparing the source's balance instead would fail with every trade there.

The guard is checked after the wait for a predecessor. As one of the ordinary skip causes, it would let a request that overtakes its predecessor be skipped at once, which an operator can arrange.

**Call order.** The gateway's events already depend on their predecessors, so it only funds the returned calls again. The SDK's do not. It sends guarded orders in requests of their own, each
dependent on the previous one, with no successor in flight, and holds a skipped order again at its old position. One funded order per round trip would have been simpler, but a burst of 300 would take 6 s at 20 ms.
If an earlier version of the request can still execute, the SDK ignores the skip, and the next version decides.

**A stalled source** gives no proof, so the order is not sent. That also holds if the stalled shard has nothing, because the custodians can register an account in any shard.

**A market buy** was priced on the account's own asks, with which it never trades, and so ran out of funds behind them. The client now subtracts its open orders from the depth.
Two clients' market buys still move the price for each other, like any other trader's, and the margin of 1% is all that covers it. With ten buys of one lot on each of two gateways, all 400 filled at 0.1% and 0.5% between
the levels. At 3% and 20%, and spread over 0.4 s instead of 0.1 s, 18 of 400 were cancelled. A bound on the account's base balance in the guard would detect those, but whoever fills a resting bid of the account could then force a skip.

**Results,** from model-run scripts on real processes at a load average of about 150, with funds that often did not pay for all orders:

| run | before | after |
| --- | --- | --- |
| Ten orders on two gateways at once, 20 accounts | 8 with a rejection, 9 with a surplus | 0 and 0 |
| Overlapping WebSocket bursts on two gateways, 32 accounts, with paused nodes or a killed gateway | not run | No payable order was rejected. One account moved 100 of 10,000 for an order that then lost the last funds to another. |
| Funded orders and replaces from three Python clients, 36 accounts, with paused nodes | not run | No payable order was rejected, no call passed another, and no surplus moved. |

**Cost.** In the SDKs, a call that follows a funded order waits one more round trip, for its receipt. A batch of market buys also reads the account's open orders. Neither was timed.

### Rounds without a lock

One lock per account and asset kept a client's orders in different shards from taking each other's moves. It also made them [serial, even behind a stalled shard](bugs/funds-funding-lock-spans-shards.md).

| option | result |
| --- | --- |
| Release a covered order without the lock, and bound the wait | Orders that need a move stay serial. |
| No coordination | Two shards that compete for the last funds can move them back and forth until the timeout. |
| Also subtract the planned debits from their sources | A read may or may not include them, so they would count twice. A debit that comes too late is only rejected. |
| **A plan is one synchronous step that claims its orders' escrow in the destination** | Chosen. |

A claim now starts with the plan, not with the order's release. An order that cannot be paid ends the claims of later calls and plans again, so an order only ever waits for earlier ones.
If it lacks only funds in transit, or funds that earlier orders of other shards claim, it reads again instead of being sent and skipped. A round no longer asks other shards whether their claimants have executed.

Funding needs no exact total. A credit that is newer than the read of its source counts twice, which can only cause a rejected debit or a skip, never a rejected order.

## Completion after a gateway's start

A crash between a debit and its credit left the funds in transit until the next funded order. A list of pending moves in the gateway's store would be lost with its disk, so the gateway asks the shards.
Reading all of them would take 640,000 reads for 10,000 accounts in 64 shards, and one stalled shard would block every completion. The gateway reads only the shards in which it found the account at its start,
for 16 accounts at a time, and nothing for an account in one shard. It does not poll, because a read commits a block.

An ordinary order executes no new code. A snapshot has two more bytes for each account.

**Tests.** `entries::` and `guards::` in the engine, against the reference matcher; `one_balance::` in the SDK; `auto_fund.test.js` and `funds.test.js`.
