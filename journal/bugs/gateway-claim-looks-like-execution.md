# A claim looked like an execution in the raw feed

Found by a model-run check of client records, whose checker reported each [claim](k1-id-executes-in-two-shards.md) as a second execution of its ID. The raw feed and exports showed it as
a rejected reduction by zero with that ID as its tag. The same held for the [record of a refusal](gateway-repeat-crosses-refusal.md).

**Cause.** A shard recorded a tag only together with an event, and only equal tag IDs exclude each other.

| option | result |
| --- | --- |
| The tag ID `claim X` | Built, and failed. The home shard accepted both the claim and a concurrent order `X`, so one ID executed twice. The feed would also keep events that no client requested. |
| A new kind of record, or a `skipped` record with a new cause as the sender's answer | Rejected. A released client [stalls at a record that it cannot decode](k9-old-client-stalls-at-new-record.md). |
| A new rules version that omits the reduction's record | Rejected. It would give an existing action a second meaning, and help only after an activation. |
| A tag around the new action `no_operation` | Chosen. |

**Fix.** Such a standalone tag writes only the existing `tagged` record, on which the SDK completes the submission. It uses no sequence number, so the events keep having no gap. It uses no
event number either, because a used number must have an outcome. The tag itself prevents a replay. No stored history has the action, so it needs no rules version.

An update with only such tags has no sequence number from which to derive its [recovery epoch](operator-receipt-id-reused-after-recovery.md). As the first one after a recovery, it would reuse a lost
receipt ID, so the tag states the epoch. That also tells it from a claim of an earlier build, which still counts once its rejected event arrives.

**Cost.** Peer protocol 5. A reader of the raw feed must compare the numbers of `tagged` and `executed`. An earlier gateway does not, and misses the new claims, so all of an account's gateways
stop before the first new one starts. Claims that earlier builds made stay in the history as events.

**Tests.** "the raw feed has one event for a client order ID" in `order_ids.test.js`, "a standalone tag reuses no receipt ID or cursor after a recovery",
`standalone_tag_reserves_its_id_without_an_event`, `a_standalone_tag_is_not_the_client_order_id_of_the_next_order` and `claims_of_both_forms_count_and_have_no_report`.
