# The gateway ignored misplaced fields, and rejected a complete mass cancel

**Found** by a model-run test of the clients.

| symptom | fix | test |
| --- | --- | --- |
| `cancel_all_orders` with `pair` beside `params` cancelled all pairs. A `deadline` in the query of a POST, or the body of a DELETE, had no effect. | Each is refused. | "no request executes without a field that is in its wrong part" |
| 8013=Y had no effect in a Logon that reset a running session. | The session takes it from every accepted Logon. | "a Logon that resets a session can ask for cancel on disconnect" |
| Any halted pair made every account's mass cancel `rejected`. | A rejected part counts only if its pair has the account's orders, or its feed is unread. | "a mass cancel names every halted pair that has orders" |
