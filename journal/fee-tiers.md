# Fee tiers and maker rebates

The behaviour is in [matching.md](../docs/matching.md#fee-tiers). These were the choices.

- **Administrators assign rates to an account.** The engine does not compute 30-day volume: an
  account trades on several shards, and no shard sees all of it.
- **A tier only lowers a pair's rates.** The checks of funds use the pair's rates,
  so a change of tier cannot leave a resting order underfunded, and the depth index is unchanged.
- **A rebate is paid out of the taker's fee of the same fill,** and is capped by it. The fee account
  never becomes negative, and two accounts cannot earn money by trading with each other.
- **A rebate is a record of its own after the fill.** Fills without a rebate keep their encoding,
  and earlier readers skip the record.
