# Keys of one account can use each other's event numbers (K10)

**Found** when the number zones were designed. A key with the `trade` scope can use the numbers that another client will allocate, and programs that share the low or high zone can raise each other's floor.

**Open.** Nothing executes twice, but the other client's event does not execute under that number. No fix was kept, so there is no cost:

- A number space per key would remove the collision, but an order that is repeated under another key, after a rotation or through a second gateway, would execute twice. Cancellations also name orders by number alone.
- With shared numbers, any key that may trade can use any of them. Random numbers would make that harmless, but a shard stores used numbers as ranges, and would need memory for every event ever executed.
- A floor per program has the same cost, because a shard cannot tell programs apart.

**Failed attempt.** The engine recorded the key that used each number, and skipped only that key's repetitions. The second client's event then executed.
So did the repetition of an event whose key had been revoked, and `repetition_under_another_key_is_a_duplicate` failed. It was undone.

**Why no shard can fix it.** Take two runs in which key A and then key B send one event under one number. In the first, B repeats A's call after a key rotation, and must not execute.
In the second, B belongs to another program, and should execute. The shard receives the same bytes in both.

The same key can cancel all of the account's orders, so it gains no power over the account. Revoking it ends the collisions.

**Test.** `known_issue_trade_key_can_use_a_number_that_another_client_will_allocate`.
