# Gaps in the checks

**Found** by a model's review of the checks.

## The 2 s bound and fair order on real processes

CI checked neither, because both depend on the machine's load. `crates/qcx/tests/timing.rs` has forms that tolerate it.

- With each node paused in turn, four orders must each commit within 2 s, in one of up to ten attempts. A timeout that is too long fails every attempt. A miss that occurs only sometimes is left to the simulator and to chaos runs.
- Twenty accounts send orders over shared connections, so every node receives them in the same sequence. They must execute in it, although several share a block.

## Pinned seeds

Seeds 8109899 and 8106527 passed with their fixes disabled, because most changes of timing redraw a seed. They are now ordinary seeds in a list.
Both bugs are planted bugs instead. With them planted, `vote_needs_no_request_that_the_uncommitted_parent_expires` and `client_without_a_session_signs_nothing` fail.

## Checks that were changed after a failure

These verdicts come from reading each change.

| change | as strict? |
| --- | --- |
| `aa49b7c`: the gateway's kill test adds a stalled order | Yes. It only adds a case. |
| `3229ab3`: a FIX test pauses the nodes first | Yes. The order is now certainly in flight. |
| `94d3a38`: a console test waits for the balance | The assertion is the same. It no longer covers an order that is entered before the balance arrives. |
| `87d3721`: the final read is compared with the receipts before it | Yes. A read need not show a later receipt. |
| `34aac49`: fair order ignores a request that expired before it was logged | Yes. That request must not execute. |
| `36473e1`, `c4dade8`: the replay finds requests by digest, and at their block's time | Yes, since `084b078` and `b6ad9e8`. |
| `6240a53`: the signing check forgets locks after `qcx recover` | No. It now [requires the survivors' highest lock](../slow-recoveries.md#checks). |
| `00211c2`: the flood may grow the heap by 5 MB in five phases, instead of 1 MB in one | For a leak, but not for one step. A run grew by 2.3 MB, in steps of 0.07 to 1.1 MB. One phase must now also grow by under 0.2 MB. |
| `b6d6c58`: a timer may be late by the shard's lag | In the simulator, which measures the lag. **Not in `qcx-lab`**, which still allows 1 s before an event. |
