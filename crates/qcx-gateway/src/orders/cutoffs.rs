//! Tells the orders from before the end of a FIX connection from later ones.

use super::command::Source;
use super::entry::OrderEntry;
use super::keys::Key;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::values::{OrderId, Time};
use qcx_protocol::{OrderNumber, PairId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// An order that another gateway sends this soon after the disconnection may be cancelled.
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
    /// Whether an earlier process made it. This one does not know that one's events in flight.
    #[serde(skip)]
    is_restored: bool,
}

pub struct EarlierOrders {
    pub orders: Vec<(OrderId, PairId)>,
    /// Whether no request of the connection can add to them.
    pub is_final: bool,
}

impl OrderEntry {
    /// The cutoff is stored until `remove_cutoff`.
    pub fn create_cutoff(&self, Principal { account, name, .. }: &Principal) -> Cutoff {
        let mut state = self.lock_state(*account);
        let now = Time::from_utc(jiff::Timestamp::now()).unwrap_or_default();
        let time = state.open_orders.values().map(|order| order.created_at).fold(now, Ord::max).0;
        let source = create_fix_source(name);
        state.queues.events_after_cutoff.insert(source.clone(), Default::default());
        let calls = state.queues.iter_calls(&source);
        let unanswered_ids =
            calls.filter_map(|call| call.request.client_order_id.clone()).collect();
        let cutoff = Cutoff { time, unanswered_ids, is_restored: false };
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
        state.queues.events_after_cutoff.remove(&create_fix_source(name));
        state.store.remove(Key::FixCutoff(*account, name));
    }

    /// Reads the open orders in `shard` that precede `cutoff`.
    pub async fn read_earlier_orders(
        &self,
        &Principal { account, ref name, .. }: &Principal,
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
                let own_events = state.queues.events_after_cutoff.get(&create_fix_source(name));
                // The client repeats an unanswered request on another gateway under the same ID.
                let may_be_own = |id: &OrderId| {
                    own_events.is_none_or(|events| events.contains(id))
                        || id.number <= to_order_number(cutoff.time + FAILOVER_MARGIN)
                };
                let orders = state.open_orders.range(range).filter(|(order_id, order)| {
                    let id = order.client_order_id.as_ref();
                    order.created_at.0 <= cutoff.time
                        || id.is_some_and(|id| cutoff.unanswered_ids.contains(id))
                            && may_be_own(order_id)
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
        let may_have_events = cutoff.is_restored
            && !cutoff.unanswered_ids.is_empty()
            && time <= cutoff.time + self.timeout;
        Ok(EarlierOrders { orders, is_final: !has_calls && !may_have_events })
    }
}
