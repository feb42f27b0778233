# Sharing the gateway among clients and accounts

## Problem

One list of 100,000 open orders took 430 MiB, and 40 of them delayed another client by 10 s. So did 500 `orders`
subscriptions or 100 feed replays. Lists and snapshots were built as JSON trees, and all of this work ran on the threads that serve
orders. Each configured account also polled every shard that lacked it, every 5 s.

## Decisions

| question | choice | rejected, without building it |
| --- | --- | --- |
| A list above one page, without `limit` | An error | A silent first page, which an existing client would take for all its orders |
| CPU time | One bulk job per token on two shared threads, and one update per token at a time | A cost-weighted rate limit, which needs an estimate for each read and leaves idle cores unused |
| Memory | 64 MiB of unread output per token | A limit per connection, which the number of connections multiplies |
| Accounts | Followed from their first use; a subscription waits for a registration | Following all from the start, which is 640,000 reads for 10,000 accounts in 64 shards |

## Measurements

These come from one functional run of a development build on a heavily loaded machine, with 64 shards and 100,000 open orders.
The changes were not measured separately. The probe is another token's longest order latency in 3 s.

| load | probe, ms | peak memory so far, MiB |
| --- | --- | --- |
| none | 79 | 163 |
| 40 lists of 10,000 orders | 115 | 399 |
| 500 `orders` subscriptions that do not read | 32 | 497 |
| 100 feed replays that do not read | 75 | 497 |

Three restarts with a 39 MiB journal answered their first order after 0.9 to 1.1 s. With 10,000 configured accounts, of which
two were registered, the first answer took 4.6 s and the gateway used 583 MiB. It then used 4% of a core while idle.
The cost is that an account's first request waits for the updates since the gateway last followed it.
