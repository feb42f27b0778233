# A paused gateway's cancel on disconnect cancelled orders from after the failover

**Found** by a check of clients' records, with SIGSTOP for 5 s.

**Cause.** The cutoff was the time at which the gateway read the end of the connection.

**Fix.** A session that has taken no step for 1 s has been paused. If its connection ends before it is idle for 300 ms, or within 2 s, the cutoff is the pause's start, plus the session's own latest events. No attempt on whole pairs is made.

**Options.** `TCP_INFO` has the time of the FIN, but not after a pause of the whole machine.

**A mistake.** The first version forgot the session's events by the age of their numbers, so the first order after a pause removed those in flight at its start, and they stayed open. It also spared other orders from after the pause.
A model-run test and a review both found that. Events are now forgotten only while no pause counts, and each message's SendingTime, corrected by the least lag seen, moves the cutoff on. The test is "a connection that ends soon after a pause leaves no order open".

**Cost.** Orders of other interfaces from the pause stay, also if the connection ended after them.

**Test.** "a gateway that was paused cancels its own orders, and no later one".
