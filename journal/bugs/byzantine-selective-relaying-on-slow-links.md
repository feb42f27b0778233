Since fixed by [attached requests](../attached-requests.md), without votes that lack the requests.

# On slow links, a faulty operator can delay orders beyond 2 s

**Found** in the simulator, while testing [another fix](admission-split-load-exceeds-queue-delay.md). It also shows without that fix. **It is open.**

**Cause.** An `inflate-blocks` operator gives each peer different requests, so the voters must fetch in honest leaders' views too. After a step of the one-way delay to between 100 and 150 ms,
an order takes 0.9 s without a fault. With those fetches the median is 1.5 s, and the view timeout, which allows three one-way delays, can expire. The longest wait was 2.2 to 6.2 s in 12 runs. At 30 ms it was at most 1.1 s.

**Failed attempt.** We raised the timeout's limit to five one-way delays, and then to six. The longest waits were still 2.0 to 3.9 s, because the fetches and the faulty leader's own view remain.
A failed view would also last longer from a round trip of 200 ms on, so it was dropped. A fix needs votes without the requests, which changes the argument for durability.

**Cost.** None, because nothing was kept.

**Test.** `known_issue_selective_relaying_on_slow_links_exceeds_the_liveness_limit`.
