# A follower that withheld market updates delayed one each minute

This remained of [an earlier fix](clients-follower-sets-the-pace.md).

**Cause.** Each suspension lasted 60 s.

**Fix.** Each repetition doubles it, until the follower has withheld nothing for a day. That leaves 11 delays in the first day instead of 1,440. The first one is inherent, because a withheld update looks like an idle market.

**Rejected.** A permanent suspension would move a long-running client to the voters after one stall of an honest follower.

**Test.** `each_withheld_update_doubles_the_suspension_of_a_follower`.
