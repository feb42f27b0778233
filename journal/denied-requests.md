# When a denial is final

Not in the product: this entry describes commit `62981b7`, which was reverted. [The refused changes](refused-changes.md) says what was reapplied.

## Problem

The SDK reported `Unauthorized`, which means "not executed", for approvals by keys that were not yet an authority. A scripted test then
replaced the custodians, and the same approvals executed. Too few approvals have the same fault, because another custodian can add one.

## Options

| option | assessment |
| --- | --- |
| An approval signs the authority's version | Not built. Approvals of 0.1.0 lack it, and it does not cover an added approval. |
| Wait until the approvals expire | Not built. That can take days, and hides a simple mistake. |
| **Answer at once with `InsufficientApprovals`, a "maybe"** | It replaces the SDK's search for a sufficient subset. |

## Trading keys and unregistered accounts

Only its signer can create a request, and the sequencer never orders one twice, so a denial stays true after the key is added. The exception
was a shard move. The dedicated group has a new sequencer, so an operator could replay a denied request there until it expired. The shard now
remembers denied requests until their expiry, and ignores them after its move.
