# The gateway ignored another program's standalone tag

**Found** by a model-run test of the [standalone tags](gateway-claim-looks-like-execution.md). An order with that tag's ID got `unknown` instead of a conflict, and could execute later.

**Cause.** Another program's ID was bound only by its event.

**Fix.** The tag itself binds it.

**Cost.** One more write to the cache for each such tag. **Test.** `claims_of_both_forms_count_and_have_no_report`.
