# A recovery kept a credit that only another operator's disk held

A model-run test of the operator's tools found it. One backup of the destination group held a credit of 500,000 USD, and no backup held
its debit. The other three operators approved, and the venue had 1,000,000 USD.

## Cause

Each approver searched its own disk, and then signed the highest tip of all disks.

## Options

| option | assessment |
| --- | --- |
| The tip's holder must approve | A faulty holder could still create money. |
| The holder lists its credits in the plan | Nobody can tell that the list is complete. |
| Every approver must hold the tip | Nodes that stop under load always differ by a few blocks, so almost every recovery would copy backups. |
| **The plan carries the missing blocks** | Built. |

The holder adds the blocks above the lowest participant's history. An approver follows their digests from the tip's QC down to its own last
header, and replays its sequencer, which names the exact requests of each block. So nothing can be left out. The search now also
looks inside tagged actions, which it used to skip in requests.

## Cost

Those blocks are not executed, so a credit request counts even if the shard would reject it. A plan holds at most 96 MiB of blocks. An
approver that is further behind restores the holder's backup. A venue with one group needs no blocks. The plan format is now version 2.

Test: `approver_finds_an_unbacked_credit_that_only_a_peer_holds`.
