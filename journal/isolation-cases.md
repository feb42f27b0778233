# The isolation cases, and their waits before 0.4.0

`qcx-lab bench --case NAME` sends expensive but legal input to a cluster of two shards. A probe
account in each shard sends 200 orders a second, and reads and resubmits. The report gives both
probes' longest waits for a receipt and for a read, the largest memory of one operator, and the time from
a SIGKILL after the run until that operator votes again. The SDK verifies the receipts, but the
reference matcher does not replay them, because it would scan the whole book for each `fok` order. The report also counts the requests
that the operator still holds after the run, which must be none. An HTTP probe trades through the gateway with another token, or
requests `/ready` in `status-connections`.

| `--case` | input | `--scale` multiplies |
| --- | --- | --- |
| `self-crossing-fok` | 10,000 `fok` orders against the sender's own 30,000 orders | the `fok` orders |
| `oversized-fok` | 2,560 oversized `fok` orders against 270,000 levels | the `fok` orders |
| `colluding-fok` | 100 accounts each send 4 `fok` orders that fail at the last of 270,000 levels. | the accounts |
| `open-orders` | One account places 5,000,000 orders at 250,000/s. | the orders |
| `depth-reads` | 4,096 reads per node of 10,000 levels each | the reads |
| `book-reads` | 4,096 reads per node at the end of a level of 500,000 orders | the reads |
| `waiting-reads` | 16 connections per node send 4,096 reads with the largest `min_height`, and close. | the connections |
| `lookups` | 32 connections per node send 256 lookups of the market feed of 1,000,000 orders, and do not read. | the connections |
| `status-connections` | 400 connections per node request `/metrics` 100 times, and do not read. | the connections |
| `pings`, `logins`, `anonymous-requests` | 16 connections per node send 100,000 pings, 1,000 logins, or 5,000 requests without a login. | the connections |
| `incomplete-proposal` | An operator sends compact proposals of 2,000,000 and of 8,192 unknown digests. | the proposals |
| `expiry-limit` | An operator relays 1,200 requests at the expiry limit, and lowers its clock after each reply. | the requests |
| `gateway-order-lists`, `gateway-books` | 40 connections list 100,000 open orders, or a book of 270,000 levels. | the connections |
| `gateway-subscriptions` | 500 connections subscribe to `orders` of a book of 100,000 orders. | the connections |
| `gateway-replays` | 100 connections replay an account feed of 100,000 orders. | the connections |
| `gateway-connections` | One token opens 1,500 WebSockets, over twice what the gateway's listener holds. | the connections |
| `shared-key` | A `cancel_all` of 100,000 orders, whose key is logged in on 100 connections per node | the connections |
| `mass-cancel` | A `cancel_all` of 100,000 orders, with 1,000 subscribers per node that do not read | the accounts that cancel at once |
| `reconnects` | 14,000 clients log in again at a restarted node. `reconnect_seconds` runs from the start of its process to the last login. It needs an open file limit of 20,000. | the logins; each further client replaces a connected one |

The targets are 2 s for the probe in the same shard, and 250 ms for the other. Each cell gives scale 1 and then scale 10, on one 32-core
virtual machine. A wait is the longer of a probe's order and read. A figure with * is the worst of three runs with at most two clusters on the
machine. The others are single runs with four clusters at once.

| `--case` | same shard, ms | other shard, ms | HTTP probe, ms | node, MiB |
| --- | --- | --- | --- | --- |
| `self-crossing-fok` | 161, 613 | 35, 50 | | 123, 152 |
| `oversized-fok` | 27, 44 | 25, 44 | | 190, 196 |
| `colluding-fok` | 571, 491 | 182, 106 | | 174, 210 |
| `open-orders` | 38, 175 | 32, 146 | | 328, 378 |
| `depth-reads` | 47\*, 60\* | 47\*, 60\* | | 338\*, 348\* |
| `book-reads` | 136, 135 | 115, 133 | | 205, 230 |
| `waiting-reads` | 36, 112 | 35, 116 | | 114, 132 |
| `lookups` | 37, 413 | 37, **411** | | 2,008, 2,240 |
| `status-connections` | 45, 37 | 45, 36 | 48, 37 | 94, 92 |
| `pings` | 53, 131 | 56, 132 | | 108, 146 |
| `logins` | 113, 165 | 117, 162 | | 104, 146 |
| `anonymous-requests` | 54, 115 | 48, 124 | | 104, 143 |
| `incomplete-proposal` | 34, 42 | 35, 37 | | 176, 412 |
| `expiry-limit` | 47, 38 | 41, 43 | | 101, 132 |
| `gateway-order-lists` | 34, 38 | 33, 41 | 34, 127 | 136, 138 |
| `gateway-books` | 41, 61 | 45, 62 | 59, 121 | 194, 196 |
| `gateway-subscriptions` | 24, 43 | 23, 46 | 182, 193 | 138, 144 |
| `gateway-replays` | 41, 106 | 42, 102 | 53, 162 | 144, 142 |
| `gateway-connections` | 38, 111 | 40, 111 | 202, 1,111 | 92, 94 |
| `shared-key` | 83, 137 | 30, 91 | | 141, 154 |
| `mass-cancel` | 86, 811\* | 34, 64\* | | 159, 413\* |

A gateway used at most 286 MiB. Restarts usually took 0.3 s, and at most 1.0 s. `lookups` was measured without [flow control for replies](bugs/k19-unread-replies.md), on a machine of its own, and
[missed the target](page-faults.md#a-regression-that-is-not-fixed) in two of three runs at scale 10. About 900 MiB of its figure is free memory that the node keeps mapped.
The HTTP probe opens a new connection for each request, so in `gateway-connections` it competes with 15,000 others to be accepted.
With four clusters at once, two cases missed the targets at scale 10: `mass-cancel` with 2,048 ms and 1,304 ms, and `lookups` with 619 ms.
