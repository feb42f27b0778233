//! Tells the orders from before the end of a FIX connection from later ones.

use super::command::Source;
use super::entry::OrderEntry;
use super::keys::Key;
use super::queue::{Call, Queues};
use crate::clients::{Principal, Protocol};
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::values::{OrderId, Time};
use qcx_protocol::{OrderNumber, PairId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// The connection's orders are sent for this long after its end, so an order's number tells them from
/// their repetitions on another gateway, also after a restart. An earlier repetition may be cancelled.
const FAILOVER_MARGIN: Duration = Duration::from_secs(1);

fn create_fix_source(client: &Arc<str>) -> Source {
    Source { client: client.clone(), protocol: Protocol::Fix }
}

/// Returns the number that a gateway allocates at `time`.
fn to_order_number(time: Timestamp) -> OrderNumber {
    OrderNumber((time - Timestamp::ZERO).as_micros() as u64)
}

#[derive(Serialize, Deserialize)]
pub struct Cutoff {
    /// The end of the connection, or the creation of the newest order then if that is later.
    time: Timestamp,
    /// The connection's requests that could still execute.
    unanswered_ids: BTreeSet<Arc<str>>,
    /// The connection's latest events, if a pause of the gateway has put them after `time`.
    late_events: BTreeSet<OrderId>,
    /// No event of the connection executes after this time.
    expires_at: Timestamp,
    /// Whether an earlier process made it. This one does not know that one's events in flight.
    #[serde(skip)]
    is_restored: bool,
}

impl Cutoff {
    fn get_max_own_number(&self) -> OrderNumber {
        to_order_number(self.time + FAILOVER_MARGIN)
    }
}

impl Queues {
    /// The event `id` of a call of `source` has executed.
    pub fn record_fix_event(&mut self, source: &Source, id: OrderId) {
        self.recent_fix_events.entry(source.clone()).or_default()[1].push(id);
    }

    /// Returns the recent events of `source`, and those in flight.
    fn list_latest_events(&self, source: &Source) -> BTreeSet<OrderId> {
        let clients = self.clients.iter().filter(|((other, _), _)| other == source);
        let sent = clients.flat_map(|(_, client)| &client.shards).flat_map(|(&shard, queue)| {
            queue.sent.iter().map(move |sent| OrderId { shard, number: sent.event.number })
        });
        sent.chain(self.recent_fix_events.get(source).into_iter().flatten().flatten().copied())
            .collect()
    }

    /// Whether cancel on disconnect would miss an order that `call` places with `number`.
    pub fn is_past_cutoff(&self, call: &Call, number: OrderNumber) -> bool {
        self.max_order_numbers.get(&call.source).is_some_and(|&max_number| number > max_number)
            && !call.request.command.is_cancellation()
    }
}

pub struct EarlierOrders {
    pub orders: Vec<(OrderId, PairId)>,
    /// Whether no request of the connection can add to them.
    pub is_final: bool,
}

impl OrderEntry {
    /// Forgets the client's events from before the previous call. Its session calls this only while
    /// no pause counts, so a cutoff has every event since the start of its pause.
    pub fn rotate_fix_events(&self, Principal { account, name, .. }: &Principal) {
        let queues = &mut self.lock_state(*account).queues;
        if let Some([older, newer]) = queues.recent_fix_events.get_mut(&create_fix_source(name)) {
            *older = std::mem::take(newer);
        }
    }

    /// The cutoff is stored until `remove_cutoff`. After a pause, it is at `pause_start`.
    pub fn create_cutoff(
        &self,
        Principal { account, name, .. }: &Principal,
        pause_start: Option<jiff::Timestamp>,
    ) -> Cutoff {
        let mut state = self.lock_state(*account);
        let now = Time::from_utc(jiff::Timestamp::now()).unwrap_or_default();
        let latest_time =
            state.open_orders.values().map(|order| order.created_at).fold(now, Ord::max).0;
        let source = create_fix_source(name);
        let calls = state.queues.iter_calls(&source);
        let unanswered_ids =
            calls.filter_map(|call| call.request.client_order_id.clone()).collect();
        let (time, late_events) = match pause_start.and_then(Time::from_utc) {
            Some(Time(time)) => (time, state.queues.list_latest_events(&source)),
            None => (latest_time, BTreeSet::new()),
        };
        let expires_at = latest_time + self.timeout;
        let cutoff = Cutoff { time, unanswered_ids, late_events, expires_at, is_restored: false };
        state.queues.max_order_numbers.insert(source, cutoff.get_max_own_number());
        state.store.insert(Key::FixCutoff(*account, name), &cutoff);
        cutoff
    }

    pub fn load_cutoff(&self, principal: &Principal) -> Result<Option<Cutoff>, StoreError> {
        let key = Key::FixCutoff(principal.account, &principal.name);
        let cutoff = self.read_record(principal.account, key)?;
        Ok(cutoff.map(|cutoff| Cutoff { is_restored: true, ..cutoff }))
    }

    pub fn remove_cutoff(&self, Principal { account, name, .. }: &Principal) {
        let mut state = self.lock_state(*account);
        state.queues.max_order_numbers.remove(&create_fix_source(name));
        state.store.remove(Key::FixCutoff(*account, name));
    }

    /// Reads the open orders in `shard` that precede `cutoff`.
    pub async fn read_earlier_orders(
        &self,
        &Principal { account, .. }: &Principal,
        shard: ShardId,
        cutoff: &Cutoff,
    ) -> ApiResult<EarlierOrders> {
        let has_calls = {
            let queues = &self.lock_state(account).queues;
            cutoff.unanswered_ids.iter().any(|id| queues.has_active_id(id, u64::MAX, Some(shard)))
        };
        let to_id = |number| OrderId { shard, number };
        let (time, orders) = match self.synchronize_with_time(account, shard).await {
            Ok((time, _)) => {
                let state = self.lock_state(account);
                let range = to_id(OrderNumber(0))..=to_id(OrderNumber(u64::MAX));
                let orders = state.open_orders.range(range).filter(|(order_id, order)| {
                    let id = order.client_order_id.as_ref();
                    order.created_at.0 <= cutoff.time
                        || cutoff.late_events.contains(order_id)
                        || id.is_some_and(|id| cutoff.unanswered_ids.contains(id))
                            && order_id.number <= cutoff.get_max_own_number()
                });
                (time, orders.map(|(&id, order)| (id, order.pair_id)).collect())
            }
            // Without the feed, an order has only its number, which a gateway takes from its clock.
            Err(error) if error.code == ErrorCode::Pruned => {
                let read = self.get_account(account).list_open_orders(shard).await?;
                let max_number = to_order_number(cutoff.time);
                let orders = read.value.iter().filter(|order| order.number <= max_number);
                (read.time, orders.map(|order| (to_id(order.number), order.pair)).collect())
            }
            Err(error) => return Err(error),
        };
        let may_have_events =
            cutoff.is_restored && !cutoff.unanswered_ids.is_empty() && time <= cutoff.expires_at;
        Ok(EarlierOrders { orders, is_final: !has_calls && !may_have_events })
    }
}
