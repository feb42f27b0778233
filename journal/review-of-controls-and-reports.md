# A review of the controls and reports

A model that had not written the code read it, and followed [both](../docs/controls.md) [manuals](../docs/reports.md) on local clusters.
Each fix has a test that failed before it.

| finding | fix |
| --- | --- |
| After `set-owner-key`, an unused onboarding file registered the old key in another shard, and that key withdrew the deposit. | The event also registers the account. Storing a required key instead would have added state and a rule. |
| A proposal file could hide a key change among thousands of deposits, outside the totals. | An array holds one repeated event, or only registrations and deposits. |
| A client order ID or address such as `a;=1+1;` was not escaped for spreadsheets that split CSV at `;`. | Text is escaped after each such separator. |
| After a tick change, `qcx watch book` showed an empty book, and `qcx load` had every order rejected. | Both use the current listing. |
| Nested `Tagged` or `Bot` actions panicked the SDK's worker. | Submission refuses them. |

## Changed tests

- The compatibility test had been changed to accept the mixed proposal file. It expects a refusal again.
- The checkers ignored an event's wrapper, so they would have passed an engine that dropped the bot. They now compare it.
- The test of an installed checkpoint was as strict about account keys. It now also counts the published authorities.

## No fault found

- Snapshots restore every new field. A halt, a freeze, a tick size and bots survive a shard move.
- A debited transfer is credited once across a freeze and an owner key change, and only by the new key.
- An open feed ends when its key is replaced. Rules version 1 rejects halts, freezes and bots.
- The 0.1.0 command shows the right book and trades under rules version 2.

## Left

- Shards register accounts independently. Onboarding a taken number in a shard where its owner is not registered gives the number two owners.
  Neither key can use the other's escrow.
- An account feed of 0.1.0 stalls without an error at a record that it cannot decode, such as a removal by a tick change.
- An SDK subscription to one pair stays with the old listing.
