# A cancel-only halt could not be proposed offline

**Found** by a model-run test of the fix for [fast clocks](venue-stale-approval-with-fast-proposer-clock.md), which caused it. The command exited with 6.

**Cause.** Only a full halt had a time of proposal without a cluster: its expiry. With that time, an old cancel-only halt would weaken a later full halt.

**Fix.** Offline, it takes the proposer's clock, as in 0.2.0, and each approver refuses a time in the future. A time of zero was rejected, because any unused resumption would then end the halt.

**Cost.** If the offline clock is slow, a resumption from within that error can end the halt.

**Test.** `offline_cancel_only_halt_does_not_weaken_a_later_halt`.
