//! Halts, freezes, replaced keys, delistings and bots.

use crate::Simulation;
use crate::venue_workload::{draw_funds, draw_pair, draw_timeout_ms, get_listed_pair};
use crate::workload::{choose_value, derive_approver_keys, draw_order};
use qcx_protocol::event::{Action, Authorizer, Order};
use qcx_protocol::genesis::Authority;
use qcx_protocol::query::{AccountQuery, Query};
use qcx_protocol::rules::MarketStatus::{CancelOnly, Halted, Open};
use qcx_protocol::{Amount, ShardId, Timestamp};
use rand::RngExt;
use std::num::NonZeroU8;
use std::time::Duration;

impl Simulation {
    /// Makes a bot trade, or the custodians or administrators use a control.
    pub fn start_control_operation(&mut self) {
        let owner = self.rng.random_range(0..self.config.client_count);
        let shard = ShardId(self.rng.random_range(0..self.config.shard_count));
        let (account, key) = (self.clients[owner].account, self.clients[owner].public_key);
        let age = Duration::from_millis(draw_timeout_ms(&mut self.rng).into());
        let (proposed_at, rng) = (self.estimate_shard_time(owner, shard) - age, &mut self.rng);
        let (pair, (asset, amount)) = (draw_pair(rng, shard), draw_funds(rng, shard));
        let action = match rng.random_range(0..32) {
            0..4 => {
                let status = choose_value(rng, &[Open, Open, Open, CancelOnly, Halted]);
                Action::SetVenueStatus { status, proposed_at }
            }
            4..9 => Action::SetFrozen { is_frozen: rng.random_bool(0.3), proposed_at },
            // The same key keeps the client's feed open. The API keys and orders are still removed.
            9 | 10 => Action::SetOwnerKey { owner_key: key, proposed_at },
            11 | 12 => Action::ReverseDeposit { asset, amount },
            13 => Action::DelistPair { pair: get_listed_pair(shard) },
            14 => {
                let (successor, tick_size) = (get_listed_pair(shard), Amount(Amount::ONE.0 - 3));
                Action::ChangeTickSize { pair, successor, tick_size }
            }
            15 => return self.replace_authority(owner, shard, Authorizer::Custodians),
            16 => return self.replace_authority(owner, shard, Authorizer::Administrators),
            17 | 18 => {
                let query = Query::Account { account, key, query: AccountQuery::Controls };
                self.start_read(owner, shard, query);
                self.start_read(owner, shard, Query::Controls);
                return;
            }
            _ => {
                let bot = NonZeroU8::MIN.saturating_add(rng.random_range(0..3));
                let switch = Action::SetDeadManSwitch { timeout_ms: Some(draw_timeout_ms(rng)) };
                for action in [Action::Place(Order { pair, ..draw_order(rng, shard) }), switch] {
                    self.submit_for_account(owner, shard, action.with_bot(bot));
                }
                return;
            }
        };
        self.submit_approved_actions(owner, shard, vec![action], Timestamp::MAX);
    }

    /// Later events get the new keys' approvals at once, so both kinds race with the replacement.
    fn replace_authority(&mut self, owner: usize, shard: ShardId, authorizer: Authorizer) {
        let counts = &self.venue_clients.authority_change_counts;
        let change_count = counts.get(&(shard, authorizer)).unwrap_or(&0) + 1;
        let keys = derive_approver_keys(authorizer, change_count).map(|key| key.public_key());
        let authority = Box::new(Authority { threshold: 2, keys: keys.into() });
        let proposed_at = Timestamp::ZERO;
        let action = match authorizer {
            Authorizer::Custodians => Action::SetCustodians { authority, proposed_at },
            _ => Action::SetAdministrators { authority, proposed_at },
        };
        self.submit_approved_actions(owner, shard, vec![action], Timestamp::MAX);
        self.venue_clients.authority_change_counts.insert((shard, authorizer), change_count);
        for record in self.clients.iter_mut().flat_map(|client| &mut client.submissions) {
            record.may_be_unauthorized |= record.result.is_none()
                && (record.shard, record.event.action.authorizer()) == (shard, authorizer);
        }
    }
}
