# A FIX refusal covers one attempt

**Problem.** An ExecutionReport names a ClOrdID and no attempt. Release 0.3.0 therefore made each FIX refusal final, with a record in the venue.
A gateway without the `trade` scope cannot write that record, so an order that it had rejected executed on another gateway. Records also needed the home shard,
and starved on full disks. Now a refusal writes nothing, and a later attempt can execute. The report must then never be read as the answer to another attempt.

**Design.** The gateway sends a refusal only for a message without PossDupFlag or PossResend, and only on that message's connection. Otherwise it sends a
BusinessMessageReject, which says nothing about the order.

| case | why a report would be wrong | options that lost |
| --- | --- | --- |
| A retransmission | Its earlier attempt can be unread in the socket of a paused gateway, where no timeout has started. | Waiting for the timeout covers only attempts that a gateway has read. |
| The connection ended before the answer | The client may have sent the order to another gateway. | Silence leaves a client that resumes its session waiting for good. |
| A ResendRequest on a later connection | The same. | A gap fill has the same fault as silence. Storing the reject in place of the refusal is simpler, but changes a resend on the same connection, and misses the refusals that 0.3.0 stored. |
| The copies after a Logon | The same. | A reject in place of the copy tells a client that has already seen the refusal to repeat an order that it gave up. So there is no copy. |

A stored refusal is recognized by its fields: no TransactTime, and a denying status. That also matches the repeat of a certified OrderCancelReject. The client then
repeats its request once more, which is cheaper than a new stored format.

**Pending promises another answer.** Above 16,384 waiting refusals, an order used to stay Pending for good. The session now checks whether order entry has kept the
callback for a late result, and sends the reject if not. That covers every path that ends with an unknown outcome, without a list of them.

**A wrong Symbol.** With IDs per shard, the Symbol selects the shard, so a cancellation with the Symbol of another shard finds no target there. OrdStatus Rejected would
deny a live order. The answer therefore looks in the other shards of the cache, but only after the shard's own answer: doing so on arrival would refuse a valid
cancellation whose ID a second gateway has used in both shards.

**What remains.** A refusal can cross a repetition that the client has already sent. The client knows that it sent two messages, and gets two answers.
A Logon has no session ID, so a client that changes gateways must reset its numbers. Otherwise the earlier gateway requests messages that it never saw, and executes an order
that another gateway has reported as Expired. The records of 0.3.0 prevented that. Refusing every PossDupFlag order would too, but a resend after a lost message must execute.

**Conditionally required fields.** QuickFIX had validated every report, but its dictionary marks as optional what the specification's text requires under a condition.
A model-run test found reports without TimeInForce, which FIX reads as Day orders. Reading the text for each outbound type found more: Account, the terms and LeavesQty of
an order without a receipt, MassCancelRejectReason and BusinessRejectRefID. Both test clients now check those conditions on each answer that a test asserts.
The specification's MassCancelRejectReason 99 fails QuickFIX's validation ("Incorrect data format"), because the dictionary types the field as one character. The gateway sends 0.
