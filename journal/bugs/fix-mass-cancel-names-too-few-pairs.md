# A mass cancel named only some of the pairs that kept their orders

**Found** by a model-run test of FIX. With two halted pairs, the report named the one without orders, and the other's order later filled.
After an outage, the list of 200 pairs ended after 1,024 bytes.

**Cause.** [The earlier fix](fix-mass-cancel-hides-omitted-pairs.md) listed only the parts that were not executed. Rejected parts kept one error, and expired parts had their own list, which the limit on messages truncated.

**Fix.** One function adds the list to every unknown or rejected answer. It names each pair whose part has not succeeded, and each other pair in which the gateway knows an order that no part has covered.

**Cost.** The list can include pairs without orders. A mass cancel above the rate limit says "all pairs", so that a flood holds no lists in memory.

**Tests.** "a mass cancel names every halted pair" and "an expired mass cancel names each of 200 pairs that keep their orders" in `stalled_calls.test.js`.
