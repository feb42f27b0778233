Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# A rejected FIX order executed when it was repeated

Found by a model-run test of FIX. An order for an unlisted pair was Rejected. The pair was then listed, and a repetition with the same ClOrdID executed.
A change of the tick size, a registration in the pair's shard, a new key or the end of `read_only` had the same effect.

**Cause.** A FIX report names an ID and not an attempt, but only [three kinds of refusal](gateway-repeat-crosses-refusal.md) were recorded in the venue.

**Fix.** The other FIX rejections are recorded too. For an unknown pair or a shard without the account, the record goes to the home shard, where any later attempt
must first execute or claim its ID. The gateway also stores the rejection under the client's name, durably before the report leaves. A repetition there gets Rejected with the same reason.
The first version closed the whole ID, which failed a test that corrects a cancellation under the same ClOrdID. A rejection now covers only identical requests.
The second waited for a record of every rejection. In a model-run test, 6,000 invalid orders per second filled the connection and held a cancellation for 75 s. A rejection then skipped its record in a flood, which has [its own entry](fix-rejection-in-burst-executes.md).

**Still open.** A rejection for a missing permission can have only the stored rejection, so another gateway can execute the repetition once the permission exists:

- The venue refuses the record, because the key has no scope that can write or the account is in no shard.
- The client is `read_only`. It [must cause no event](gateway-read-only-client-records-refusal.md), or it could use up the IDs and the rate limit of the account's trading clients.
- A mass cancel of all pairs is rejected, which happens only for these permissions.

No fix exists while the rejection is final. Gateways share nothing but the venue, and gateway A writes nothing there in these cases. Gateway B therefore receives the same
message and the same feeds as for an order that A never saw, which B must execute. A could only leave every such order Pending until the permission exists, and then never report a missing one.

**Cost.** A rejection takes one more round trip and one event, and a recorded ID is kept forever, like that of an order. Each request with an ID makes two more lookups in the store, or four over FIX.

**Tests.** `fix_rejections.test.js`. The last one shows the open case.
