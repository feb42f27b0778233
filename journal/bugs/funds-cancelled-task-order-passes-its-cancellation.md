# A cancelled Python task's order executed after its cancellation

**Found** by a model-run test of call order. The cancellation got `unknown_target`, and the delayed order then rested.

**Cause.** The event left the chain at once, although its signed request stayed valid for up to 3 s.

**Fix.** `stop_dropped_events` keeps a sent event in the chain until its result, or until its request has expired. Its request is not signed again meanwhile. Retrying it until its timeout would be simpler, but would place an order up to 10 s after its task was cancelled. The gateway keeps `expire_dropped_events`, because its events name their predecessors.

**Cost.** If the request is lost or refused, later calls in that shard wait up to 3.5 s.

**Test.** `stopped_event_executes_before_later_calls_or_never`.
