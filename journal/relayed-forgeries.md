# Forgeries in a peer's log

After [deferred verification](deferred-verification.md), `--fault forge` at peak had a p99 of 212 to 246 ms. A profile on
Zen 5 (p99 210 ms) showed two costs on each honest node:

- Signatures took up to 32% of the ordering thread, against about 7% before the attack.
- The liar's repeated attestations took up to 20% of the execution thread, against 5%. We had not suspected this.

An honest replica also logged the forgeries that it had fetched, so its peers charged it for them. Under
`frame-relay` it was excluded 5% of the time. No limit can separate the two, because it forwards as much as it accepts.

| Option | Result |
| --- | --- |
| Refuse invalid bodies | Not built. One cheating account would stall an honest log and fail that leader's views. |
| The author retracts its entry | Not built. Proposals that already name the entry still need the body. |
| Mute the author beyond what an honest log can hold | Not built. That bound is 16,384 requests for each frontend. |
| Pool at once, verify on the verification thread, log only valid requests, and charge the log's author (chosen) | Below. |

## Steps

`bench --profile peak --seconds 9 --fault forge`, one run for each figure. Only rows of one CPU are comparable.

| Version | CPU | p99 in ms | Healthy |
| --- | --- | --- | --- |
| Before, under `perf` | Zen 5 | 210; a second run refused 5% | |
| The chosen option, and one attestation for each executed request, under `perf` | Zen 5 | 67 | |
| Both other replicas verify in place of a peer in debt | Zen 3 | 49, 55; 47 over 45 s | 26 to 40 |
| Only one does, and the horizon does not wait for an absent log (`9b7a58f`) | Zen 3 | [253, 40, 37](byzantine-defences.md#each-defence-off-on-real-processes) | 22 to 29, once 153 |

The changes within a row were not measured separately, and unrelated speed work landed between the rows.

## Wrong guesses

- **Forgeries are harmless once they leave the ordering thread.** Without the quota, p99 is still 99 to 196 ms.
  An entry that one log holds stays in the sequencer, which copies it for every block, and single
  verifications double the verification thread's load. So a committed forgery is logged 400 ms after its verdict, which releases
  it, and the allowance is 128 signatures.
- **Not logging a forgery costs nothing.** `forge-attestations` serves its forgeries to one voter, whose log the others
  had used to find them. The liar's views then timed out: simulated p99 40 ms instead of 12. Voters now count as holders, which gives 12.5.

An allowance of 128 lets nine new accounts put an honest peer in debt. So a debt that stalls the horizon is cancelled, and the
next takes 2,048 signatures. A slow view does not count as such a stall, or the forger could cancel its own debt.

## Costs and gains in the simulator

With 100,000 pairs, p99 under `frame-relay` fell from 63 to 9.2 ms (healthy: 8.6), and no honest operator was excluded. Under
`client-conflicting-content` it rose from 15.7 to 17.5 ms. Each of its requests now passes through the verification stage, and can make
the horizon [wait a block](fairness-by-send-times.md#tracing-the-remaining-overtakes). We did not separate the two.

## Three ways around the quota

| Attack | Evidence | Fix |
| --- | --- | --- |
| `forge-postdated` gives its forgeries future timestamps. Until a second honest replica logs one, it looks like a stalled horizon, which cancels the debt. | 975 requests were relayed instead of 133. The first test passed, because simulated heartbeats are simultaneous. | Only a request whose fair time has passed counts as stalled. |
| A restart logged every request of the write-ahead log, including forgeries. | A peer fetched 132 requests from the restarted replica. | They are verified first. A flag in the record would have changed the disk format. |
| `frame-relay-quota` feeds one replica, whose peers grant it only the quota that it grants the liar. | Two complaints against that replica. The liar lost the tie only by its index, so the test counts complaints. | Beyond half a quota, the replica logs after the liar's log commits. A leader is not charged for another log's requests. |

Accounts that flood one replica can still put it in debt. Untried: peers report the debt, and the replica omits its own log from its proposals.

## A client that floods invalid signatures

`bench --profile peak --seconds 9 --fault invalid-signatures`. Execution verifies each deferred invalid signature singly, so the limit per account bounds the stall.

| Deferred requests per account | p99 in the second before the flood, ms | In its first second | Machine |
| --- | --- | --- | --- |
| 1,024 | 37 | 146 | A busy host. A second run was too noisy to show anything. |
| 128 (chosen) | 12 | 20 | A quiet host. |

The rows are not comparable with each other. With 128, p99 stayed at 17 to 25 ms during the flood, against 12 to 19 in the
same seconds of a healthy run. The flooding thread shared the machine.

## The relay quota and its constants

A replica [fetches](../docs/fair-order.md#details) the requests that appear only in a peer's log. Without a limit, a Byzantine operator could use that
to bypass [admission](../docs/admission.md). So each replica keeps a balance for each peer, counted in units of one event, or of 256 bytes for a large request.

The balance grows by 20,000 units per second, plus a quarter of the events that the replica admits itself. A log entry declares
its request's size, and the replica subtracts that size before it sends the fetch. The balance stays between −100,000 and 100,000 units.
A negative balance is a **deficit**. The replica then stops fetching for that peer's log and complains about it, until 200 ms after the deficit has ended.
A Byzantine operator can use its balance at each of the three honest replicas.

- **Shared requests are free.** A request costs nothing once a second operator holds it or a committed log names it.
- **Relaying cannot put an honest replica in deficit.** A replica logs only half a quota of fetched requests at once. It logs the rest after their
  author's log has committed, or drops them after 2 s.
- **Invalid signatures cost much more.** A peer's log may introduce 128 of them, plus 16 per second. One more gives the peer a deficit of
  2,000,000 units, which lasts 100 s when idle and 24 s at peak load. Cheating accounts can cause that for an honest peer. So
  this deficit stops the fetches for only 2 s, and then limits the balance to 256 units. Meanwhile the peer verifies its unshared requests and forwards
  the valid ones, which are accepted until 256 of them are not known to be valid. The replica cancels it if a request, a read or a timer
  waits for the horizon, and then allows that peer 2,048 invalid signatures.
- **A leader has a burst allowance.** The fetches for a proposal may exceed the balance by 32,768 units, so that a client cannot make an honest leader's
  view fail. A voter refuses a larger proposal, unless another peer is down or in deficit too.
- **Progress comes first.** Only one operator is excluded at a time, and a dead or slow one takes precedence. The quota is
  suspended if blocks commit but the horizon has stalled for 40 ms, or for four views if that is longer. So it does not apply during a second fault.
- **Memory is bounded.** Admission and fetches pause while a replica holds 64 MiB of unsequenced requests. The requests of three honest
  replicas then fit in the 256 MiB that catch-up can fetch as one block.
