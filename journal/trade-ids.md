# One ID for each trade

A public trade had the ID `shard-feed_index-change_index`, and a fill had none. A broker could not match its fills with the
venue's report or with the public trades.

Both accounts' receipts hold the taker's sequence number and the fill's index, so these became the ID. The market feed held only the
maker's sequence number, which the taker does not know. Two takers can have identical fills in one batch, so no function of the
existing fields identifies a trade in all three leaves. One leaf had to change.

| option | result |
| --- | --- |
| Keep two IDs, and list both in the export. | No protocol change, but a client still cannot find its fill among the public trades. |
| A new field or variant in `BookChange` or `Fill`. | The cleanest encoding. A client of 0.1.0 could decode no trade after the activation of rules version 2. |
| One `removed` change with the taker's sequence number. | The Rust book of 0.1.0 fails on an unknown order. |
| One `added` change of quantity 0. | That book would keep the empty order forever. |
| An `added` and a `removed` change of quantity 0. | Chosen. By their source code, the three books of 0.1.0 end unchanged. |

Only the last was built. It encodes two more changes for each event that trades, and none for other events. On `peak`, there are 2.9 fills
per 100 events. Its CPU time was not measured separately.

A trade's time needed no change: one header certifies all three leaves, also while the shard lags.
