# `qcx doctor` and `/ready` counted a replica that could not sign in time

**Found** by model-run tests near capacity, of the storage tools and of the procedures:

- The doctor called a restart safe, and the peer's `/ready` succeeded, while that peer was 3 s behind. The restart then delayed orders by 6.5 s.
- A node behind a narrow link was `ready` at 14 s of lag, and its doctor blamed the clocks.
- A replica that voted without its shard counted as healthy, and so did a group whose move had frozen only some shards.

**Cause.** Health meant "votes, and is within 128 blocks". A loaded group commits few blocks, and a receipt needs execution, not votes.

**Fix.** Each replica times how long a height takes to follow another: its execution behind its commits, and each peer's commits behind its own. Two spare bits of the heartbeat carry "my execution lags" and "your commits lag".
A replica is lagging after 1 s by its own timer or by two peers' bits. It is then `not_ready`, and no doctor counts it. A waiting replica whose mirrors are frozen or not loaded is reported as `shard_missing`.

| other option | why not |
| --- | --- |
| The age of the last executed batch | It also grows in an idle group, on a slow network and in an overload, at all replicas alike. |
| Each replica compares itself with the peers' heartbeats | Behind a narrow link these are as old as its blocks, so it sees no lag. |
| A time in the heartbeat | 0.4.0 could not decode it. |

A test of the upgrade found that the first version reported `shard_missing` for every waiting node of 0.4.0, whose status lacks the field. The field now names the problem, so its absence is healthy.

**Cost.** `/ready` returns up to 400 ms later, and fails on all nodes while one block executes for over 1 s. A peer of 0.4.0 sets neither bit, so only its commits are judged. Leader selection is unchanged.
The clock metrics of a lagging node still show the heartbeats' delay; only the doctor discounts them.

**Tests.** `lag_depends_on_time_and_not_on_the_block_rate`, `every_replica_knows_which_one_commits_or_executes_over_a_second_late` and `doctor_does_not_count_a_replica_that_votes_without_its_shard`.
