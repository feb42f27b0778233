# Names, and the types of views and heights

## Problem

A review found metaphors in names, and three words with several meanings each. "Release" had six. "Log" meant both the arrival log and
the write-ahead log, and "archived" meant both "durable in history" and "moved to object storage".

## Names

Older entries of this journal use the names on the left.

| before | now |
| --- | --- |
| liar, accomplice | Byzantine replica, colluding client |
| debt, overdraft, debtor | deficit, burst allowance, over-quota peer |
| vouched, muted | has a second holder, ignored |
| release | sequence, certify, send, free, dequeue or unblock. It remains for escrow, locks and versions of the product. |
| `LogRecord`, `LogInput`, `LogWriter` | `WalRecord`, `WalInput`, `WalWriter` |
| archived, for a batch that is durable in history | stored |

Dashboards and scripts depend on some old names, so `/status` and the metrics keep `archived_height` and `stage="log"`.
`qcx-lab fairness` still accepts `--accomplice-delays-us`.

## `View` and `Height` stay aliases of `u64`

Newtypes would let the compiler catch a view that is passed as a height. Neither was built.

- `Height` is part of the released SDK's API, for example in a receipt's header. A newtype would break programs that compare or
  store heights, and they would gain nothing.
- `View` is internal, so it could change. But 32 files name the type and about 760 lines mention a view. The type also serves for differences, such
  as `MAX_VIEW_LAG`, so each use needs a decision. That is a change of its own to the safety rules, and not part of a mechanical rename.
