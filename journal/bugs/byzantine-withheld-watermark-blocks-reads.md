# One silent log and a burst of forgeries blocked reads

**Found** by a model-run test with a faulty operator, which published no watermarks. After accounts had sent an honest node 300 invalid signatures, reads of the idle group ended as unavailable.

**Cause.** The peers stopped fetching the honest node's log, which left two logs for the horizon. They cancelled that deficit if a request waited for the horizon, but not if a read or a timer did.

**Fix.** Execution's deadline cancels it too, once it is overdue by the fetch timeout plus a heartbeat. In that heartbeat, [the peers learn of the deadline](clients-two-nodes-cannot-read.md), so a forger cannot cancel its own deficit by reading from one node.

**Test.** `read_cancels_a_forgery_deficit_while_a_watermark_is_withheld`.
