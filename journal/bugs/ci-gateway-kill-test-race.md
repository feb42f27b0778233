# The test that kills a gateway sometimes saw no pending order

Found in two runs of the gateway's suite on a loaded machine. After the test had stopped a node that the quorum needed, no order became pending. 70 further runs did not repeat it.

**Possible causes,** by reading. A restarted gateway could answer a read before it knew its feed's start index, and then needed the quorum for that. And SIGSTOP is
asynchronous, so the node could still help to commit the order, and stop before it signed the receipt.

**Fix.** Any read of a feed now sets its start index. The test executes an order after the restart, and waits until all threads of the node have stopped.

**Cost.** None. **Test.** "killing the gateway and a node under load duplicates and loses nothing" in `rest.test.js`.
