# A finished mass cancel executed again during a stall of the home shard

**Found** by a model-run test of the gateway. A standby started during the stall and received a mass cancel of all pairs whose ID had been reported or refused. It cancelled a newer order.

**Cause.** To keep cancellations available, the gateway sent the parts without having read the home shard's feed. Only that feed has the end of a mass cancel, or the refusal of its ID.

**Fix.** The parts wait until that feed has caught up.

**Cost, and open.** A gateway that started during the stall also holds a mass cancel with a new ID, and the client's later requests, until the timeout. It cannot distinguish the two cases: sending the parts was the attempt that caused this bug.

**Tests.** In `order_ids.test.js`: "a mass cancel with a refused ID executes nothing while the home shard stalls" and "known issue: a restarted gateway cancels in all pairs while the home shard stalls".
