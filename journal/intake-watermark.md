# The intake watermark across frontend threads

Fair order needs a promise from each replica: every request timestamped up to time W is in its arrival
log. Several frontend threads timestamp requests and then verify signatures for up to milliseconds, so
the ordering thread cannot use its own clock as W. The options were compared by reasoning; only the
last was built.

| option | result |
| --- | --- |
| Timestamp on the ordering thread | A large verification batch on one frontend lets later requests on another overtake it. |
| Each frontend sends periodic watermark messages | An idle frontend holds W back by its period, and each message costs a wake-up. |
| Each frontend publishes an atomic lower bound while it has a batch | No wake-ups. But if the ordering thread reads "idle", correctness needs the frontend's next clock read to follow the ordering thread's, and the memory model says nothing about clock reads. |
| The same, and the ordering thread first publishes the time that it may promise | A frontend timestamps above that time. Sequentially consistent accesses alone give the proof, which is in `crates/qcx-node/src/intake.rs`. |

The last option costs one more atomic operation per batch on each side. A stress test passes 300,000
timestamps from three threads and checks each against the earlier watermarks.

The frontend that holds W back may have nothing for the waiting group, for example only a ping. The
ordering thread therefore registers the watermark at which it stalled, and the frontend that raises the
minimum wakes it. A frontend pushes, clears its bound and only then wakes; in the other order, the
ordering thread could wake to a watermark below the requests that it had just received.

Remaining cost: one descheduled frontend stalls that replica's watermark. The other three replicas
carry the horizon meanwhile, unless one of them is down.
