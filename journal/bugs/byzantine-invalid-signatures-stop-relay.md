The remaining pause is since fixed; see [attached requests](../attached-requests.md#valid-requests-behind-forgeries).

# Other accounts' forgeries stopped a node's relaying for 100 s

**Found** by a model-run test of hostile participants. After three accounts had sent one node 300 invalid signatures, valid requests that only this node admitted expired.

**Cause.** The peers cannot tell that node from a forger. One balance decided both whether they complained about it and whether they fetched its log.

**Fix.** The two are separate. The complaint still lasts 100 s, because a leader can introduce 32,768 requests in one proposal. The log is paused for 2 s, and then fetched at the usual rate in bursts of at most 256 units.

We also replaced the pause by a charge of 156 units for each forgery, which is the same mean rate. The valid request behind 200 forgeries then committed within 1 s.
But a forger's log was fetched without interruption, which failed `relay_stops_fetching_a_forging_peers_log` and `postdated_forgeries_do_not_cancel_the_forgery_deficit`.
The wait would also still grow with the number of cheating accounts, so this was dropped. Only `max_deferred_requests = 0` removes the cause, for [2.8 times the verification work](../deferred-verification.md).

We then made the honest node limit the forgeries that it logs. Each account sent it 100 valid and 100 invalid requests. The table has the wait of a later valid request.
The node was [skipped as leader](k19-honest-leader-skipped.md) in exactly the cases with a long wait.

| rule of the frontend | 2 accounts | 8 | 8, 50 ms apart | 32 |
| --- | --- | --- | --- | --- |
| unchanged | 1.8 s | 1.8 s | over 5 s | 1.8 s |
| verify one request in 16 at intake | 1.8 s | 1.8 s | 1.5 s | 1.8 s |
| defer nothing after any account's forgery | 1.8 s | 9 ms | 10 ms | 1.8 s |
| defer at most 128 requests in total | 11 ms | 1.8 s | 1.4 s | 9 ms |
| both of the last two | 10 ms | 9 ms | 10 ms | 8 ms |
| defer nothing | 10 ms | 10 ms | 8 ms | 8 ms |

Only the last two work, because any unverified request can be forged. Both give up deferred verification under load, and the first lets one account end it for all.
That would slow every trader, to protect requests that reach only one node, which the 2 s bound does not cover. Neither was kept.

**Cost.** A forger can make each replica verify a few hundred more signatures every 2 s.

**Left.** A request that only that node admits waits up to 2 s, and expires if its lifetime is shorter. Each further account can renew the pause once for each frontend thread, until the node restarts.
A request that reaches a second honest node is not affected.

**Tests.** `node_in_a_forgery_deficit_relays_valid_requests` and `log_with_forgeries_is_fetched_in_small_bursts_after_a_pause`.
`known_issue_forgeries_of_other_accounts_pause_relaying` shows the pause.
