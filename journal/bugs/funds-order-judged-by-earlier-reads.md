# A payable funded order was rejected on reads from before its call

**Found** by a model-run record, without a fault: 19 of 20 orders with one group 60 ms away. The client had freed the funds by a cancellation in another shard, and awaited its receipt.

**Cause.** A round listed its orders after reading the shards. An order that was called meanwhile, behind an unpayable one, got the same verdict, with those reads as the guard's other funds.

**Fix.** A round decides only the orders that were called before its reads started.

**Cost.** An order that arrives during a round needs the next one.

**Test.** `order_is_not_judged_by_reads_from_before_its_call`.
