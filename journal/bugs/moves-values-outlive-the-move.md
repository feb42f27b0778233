# Values of a shard's former group outlived its move

**Found** by a model-run test of the procedures, in three forms.

| effect | cause | fix | test |
| --- | --- | --- | --- |
| After a restart, a node took the current administrators for anonymous, so a halt failed on full disks. | Admission kept one authority per shard, and the frozen copy in the former group published its own last. | Authorities and rules versions are kept per group. | `former_group_of_a_shard_does_not_restore_its_former_authority` |
| A client with an outdated topology read a moved shard, and then all its reads of the others timed out. | An answer names no group, so the new group's height was recorded for the former one. | A read's height is not recorded while a node has announced a group that the client lacks. The shard's sequence number still keeps its reads monotonic. | `height_of_an_unlisted_group_does_not_block_later_reads` |
| A sealed order for a shard that stayed waited 250 ms, and was overtaken. | The account's chain in the former group still ended in the moved shard's pipeline, so the seal named a request of the new group. | The switch removes such chain ends. | `sealed_order_of_a_shard_that_stayed_waits_for_no_request_of_the_added_group` |

**Cost.** Two small tables per group and frontend.
