# Review of the speed changes

A model-run review read the code changes from `f9972cef` to `e7159da7`, except the benchmark's reports. It had written none of them.
It ran only the unit tests of `ordering/unsealing` and the check that the planted bugs apply. Every other statement here comes from reading, also those about 0.4.0.

## Finds

| find | evidence | what was done |
| --- | --- | --- |
| **A committed sealed block stayed closed.** A failed early decryption set the flag that makes the commit skip the peers' request keys. It took one false share and one lost one. | A unit test failed, and passed with a separate flag. | Fixed in `2bf64a83`. |
| **One faulty operator could break fair order after a partition.** If an abandoned segment committed, its honest author gave its whole pool new timestamps. | Reading | Fixed in `84461d96`, which was read again for two forks and for a tip that is certified but does not commit. |
| **Hot shards could starve all other jobs.** A block waits without a deadline for its own verification job, which has the lowest priority. Strict priorities would have let a few backlogged shards keep every worker. | Reading | `c257c9fa` bounds how often a job is overtaken. The strict version never landed. |
| **A test accepted stranded funds.** After a lost move, the conservation check counted a debit that stayed in transit, and a new test asserted that. | Reading | `2ccbc0eb` restores the assertion, and lets the custodians [credit the debit](bugs/storage-lost-move-strands-debit.md). A withdrawal of the lost batches still cannot be confirmed, and has a test that is expected to fail. |
| **An honest key could wait 40 s for each entry,** once a stall had made it sign its entries into 64 shards again. | Calculation | Fixed in `54b3cf6a`. |
| **A new test could race.** It counted signatures under a real clock, including those of expired requests. | Reading | It subtracts the retries, since before it landed. |

Three of them came from two parts that were each right: a flag with two users, a fork that reused the code of a restart, and a wait combined with a priority.

## Left

- The simulator's `FairOrder` check excuses a log in every new incarnation, also without a restart. So no seed tests fair order across an abandoned backlog; one unit test does.
- A return of a lost move's batches, a debit from before rules version 5, and one that 128 later debits have displaced still stay in transit.
- 0.4.0 selects a request's verifiers by its expiry, and this release by its digest. Their verdicts are equal, but a mixed group [gains nothing](two-verifications-per-request.md) until its upgrade ends.
- During a backlog, one account can have 16,384 invalid signatures ordered instead of 2,048. By estimate, they cost each replica 1 to 2 s of CPU time, once per account and restart.

## Read without a find

| change | what was checked |
| --- | --- |
| [Two verifications per request](two-verifications-per-request.md) | Only an own verdict or two attestations count. A job is cancelled only if no block waits for it. A committee change clears the attestations. |
| [Shares at the vote](sealing-off-the-commit-path.md) | They leave as before, and with the QC's epoch. A result of an evicted block's job is ignored. The masks keep their offsets. |
| Links in the merge | A copied claim is active exactly if the former code had added it. No link raises a request that Dijkstra's algorithm now skips. |
| [Lost moves](lost-moves.md) and merged logs | The seven steps of the argument, the anchor's ID, and that no live block can be an anchor. No plan can keep a credit whose debit is lost without changing the sum of the balances. |
| Held requests and final states | A list applies to one fetch. An unknown kind of message is ignored. |
| Unsupported activations, the starting clock | Only the class `Authenticated` has approvals. An adopted clock adds no lead. |
| Sweeps, `cancel_all`, dirty leaves, hashed encodings | Equal results and bytes. The lookahead tolerates a removed order. |
| The SDK's steps, logins and lookups | An account's requests stay together and in order. A key logs in before each message that needs it. |
| The time limit of a backlog, the hung disk, large requests | The time limit refuses nothing below a backlog of 20,000 events. The review missed that a faulty operator's events count there, and [the limit was removed](time-limit-of-a-backlog.md#why-it-was-removed). |

## Changed tests

| test | judgement |
| --- | --- |
| `cli/retention.rs` stops both peers before the damage | As strict, and the race is gone. |
| `cli/recovery_sequences.rs` | Strict again, and it now presents lost transfers to the custodians too. |
| Two tests of `cli/shard_move.rs` delete three final states | They assert the same refusal where it still applies. No test keeps an added group that has lost the moves of two sources. |
| `backlog_of_several_blocks_expires` turns the new rule off | It keeps its case, and a second test has the default. |
| `reusing_a_favourable_expires_at_gains_at_most_twice_the_threshold` varies its backlog by one | The assertions are the same. A constant backlog is now a stall. |
| `slower_processor_waits_longer_before_it_repeats_a_peers_verification` uses only the peers' share | As strict. A replica verifies its own share at once. |
| The peer handshake's versions | Each case moved by one version. |
| The removed known issues | Each became a passing test of the same case. |
