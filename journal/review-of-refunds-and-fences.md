# A review of refunds, fences, view timeouts and the depth index

Not in the product: this entry describes commit `62981b7`, which was reverted. [The refused changes](refused-changes.md) says what was reapplied.

A reviewer who wrote none of these changes read them. Only the finding below was reproduced.

## A refund could outlive its debit

A disaster recovery refuses a plan in which a credit survives without its debit, but it did not look at returns. With the source restored
from an older backup, the return's receipt would have credited an amount that was never debited. The source's next transfer would also
have reused an index that the destination had closed.

The record of a return omits the debit's proof, so the check now reads the requests. It therefore also refuses a plan for a denied return
whose debit is lost. Matching each request with its record would avoid that, and was not built.

## Changed checkers

| commit | assessment |
| --- | --- |
| 548e82e | The old checker ignored a committed timestamp after a restart, which was wrong in both directions. |
| 5d481b3, 028f1da | Both are stricter than before. |
| 9fcde04 | The assertions are the same, but the adversary's cluster is paused for most of a long wait. |
| 4e5fa8a | Two planted bugs (dc7bc72) replace the two seeds. |
| da38c12, 0c94e1d | The comparisons stay exact. The idle measurement starts later, with the same limit. |
| ec94b10 | The new failure is accepted only where `Unauthorized` was. |

## Not read

The review did not cover reply flow control, the rate limiters, the rewrite of pooled requests, the SDK's changes, or the gateway outside its fences.
