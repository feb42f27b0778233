# Mass cancels over a halted pair delayed other accounts

**Found** by a model-run test of the gateway. An account with 200,000 orders in a halted pair sent 1,000 FIX mass cancels of all pairs.
Another account's orders on that gateway then took up to 11.6 s, on a busy machine.

**Cause.** Each mass cancel scanned the account's open orders several times under the account's lock, on which the runtime's other threads then blocked.
Naming the pairs in which orders may remain had added one scan.

**Fix.** The gateway indexes the open orders by pair, in memory. A mass cancel's checks read one order of each pair, and its update reads only its pair's orders.
The other account's orders took at most 0.11 s in three runs. A part that cannot read the home shard's feed still checks every order of its pair.

**Cost.** One index entry for each open order.

**Test.** "the CPU time of a mass cancel is independent of the orders that it leaves" in `fix_backlog.test.js`. Without the fix, 30,000 orders multiplied that time by 28.
