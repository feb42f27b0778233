//! Replays the certified history in the reference matcher. Unlike the clients' record, history has
//! every batch's time and requests, so timers and authorization are checked exactly.

use super::lag::{LagModel, ShardBatch};
use super::{Violation, require};
use crate::Statistics;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::market_data::MarketUpdate;
use qcx_protocol::outcome::*;
use qcx_protocol::signature::SignatureDomain;
use qcx_protocol::*;
use qcx_reference::ReferenceShard;
use qcx_reference::log::{EventId, get_event_id, is_recorded_as};
use qcx_replica::execution::CertifiedBatch;
use std::collections::BTreeMap;
use std::time::Duration;

type AccountRecord = (AccountId, Record);

pub(crate) struct Replay<'a> {
    genesis: &'a Genesis,
    statistics: &'a mut Statistics,
    shards: Vec<ReferenceShard>,
    lag_models: Vec<LagModel>,
    /// The highest time of each shard's blocks. After a move, the new group's first can be lower.
    shard_times: Vec<Timestamp>,
    /// The longest time from a block to the header that covers one of its leaves.
    pub max_lag: Duration,
    /// The only group that may change each shard.
    shard_groups: Vec<GroupId>,
    /// The sequenced requests with valid signatures that carry each event number.
    requests: BTreeMap<(ShardId, EventId), BTreeMap<Digest, RequestPart>>,
    /// The occurrences of each event number in those requests that have no record yet.
    unrecorded_counts: BTreeMap<(ShardId, EventId), usize>,
    /// Deposits minus withdrawals. The workload gives an asset the same ID in every shard.
    supplies: BTreeMap<AssetId, i128>,
    /// The debits without a credit, by source, destination and index.
    open_transfers: BTreeMap<(ShardId, ShardId, u64), (AssetId, Amount)>,
}

impl<'a> Replay<'a> {
    pub fn new(genesis: &'a Genesis, statistics: &'a mut Statistics) -> Self {
        let shards = genesis.list_shards(crate::GROUP).into_iter();
        let lag_models = shards.clone().map(|shard| LagModel::new(genesis, shard)).collect();
        let shards = shards.map(|shard| ReferenceShard::new(genesis, shard)).collect();
        let (requests, unrecorded_counts, supplies, open_transfers) = Default::default();
        let shard_groups = genesis.shard_groups.clone();
        Self {
            genesis,
            statistics,
            shard_times: vec![Timestamp::ZERO; genesis.shard_groups.len()],
            shards,
            lag_models,
            max_lag: Duration::ZERO,
            shard_groups,
            requests,
            unrecorded_counts,
            supplies,
            open_transfers,
        }
    }

    pub fn check_batch(
        &mut self,
        batch: &CertifiedBatch,
        committees: &[Committee],
    ) -> Result<(), Violation> {
        let is_signed = |request: &&SignedRequest| {
            request.as_signed_bytes().verify(SignatureDomain::Request, &committees[0].cluster_id)
        };
        let signed_requests = batch.block.requests.iter().filter(is_signed);
        let parts = Vec::from_iter(signed_requests.flat_map(SignedRequest::decode_parts));
        let requests = batch.block.requests.iter().filter(|request| request.part_count() > 1);
        self.statistics.add_count("multi-shard requests", requests.count() as u64);
        for state in batch.block.requests.iter().filter_map(SignedRequest::seal_state) {
            let is_opened = state == sealing::SealState::Opened;
            self.statistics
                .add_count(if is_opened { "opened requests" } else { "void requests" }, 1);
        }
        let mut shard_leaves = vec![Vec::new(); self.shards.len()];
        for leaf in batch.leaves.iter().filter_map(|leaf| codec::decode(leaf).ok()) {
            let (Leaf::Account(AccountUpdate { shard, .. })
            | Leaf::Market(MarketUpdate { shard, .. })) = leaf;
            shard_leaves[usize::from(shard.0)].push(leaf);
        }
        let (group, time) = (batch.certificate.header.group, batch.certificate.header.time);
        let models = self.lag_models.iter_mut().zip(&self.shard_groups);
        let models = models.filter(|&(_, &host_group)| host_group == group);
        let engines = Vec::from_iter(models.map(|(model, _)| model.get_engine_mut()));
        let group_time = engines.iter().map(|engine| engine.time()).max().unwrap_or_default();
        engines.into_iter().for_each(|engine| engine.set_group_time(group_time));
        for (shard, leaves) in (0..).map(ShardId).zip(shard_leaves) {
            if self.shard_groups[usize::from(shard.0)] != group {
                require!(
                    leaves.is_empty(),
                    Agreement,
                    "group {group} changed shard {shard}: {leaves:?}"
                );
                continue;
            }
            let due_batches = self.lag_models[usize::from(shard.0)].execute_block(
                &parts,
                committees.into(),
                time,
                batch.block.block.skips_lost_sequences(),
            );
            for due in due_batches.iter().filter(|due| due.time < time && due.leaf_count > 0) {
                self.statistics.add_count("lagging batches", 1);
                self.max_lag = self.max_lag.max(time - due.time);
            }
            self.check_leaves(shard, &due_batches, leaves)?;
        }
        self.check_conservation()
    }

    /// Checks one header's `leaves` of `shard`, each at the time of the block that produced it.
    fn check_leaves(
        &mut self,
        shard: ShardId,
        due_batches: &[ShardBatch],
        leaves: Vec<Leaf>,
    ) -> Result<(), Violation> {
        let (shard_index, mut leaves) = (usize::from(shard.0), leaves.into_iter());
        let group = self.shard_groups[shard_index];
        for batch in due_batches {
            let leaf_count = batch.leaf_count;
            require!(
                leaves.len() >= leaf_count,
                Matching,
                "shard {shard} has {} leaves of the block at {:?}; expected {leaf_count}",
                leaves.len(),
                batch.time
            );
            self.register_requests(&batch.requests);
            let shard_time = self.shard_times[shard_index].max(batch.time);
            self.shard_times[shard_index] = shard_time;
            let mut batch_records = Vec::new();
            for leaf in leaves.by_ref().take(leaf_count) {
                let (Leaf::Account(AccountUpdate { time, .. })
                | Leaf::Market(MarketUpdate { time, .. })) = leaf;
                require!(
                    time.is_none_or(|time| time == shard_time),
                    Matching,
                    "shard {shard} executed {leaf:?} at {shard_time:?}"
                );
                if let Leaf::Account(AccountUpdate { account, records, .. }) = leaf {
                    batch_records.extend(records.into_iter().map(|record| (account, record)));
                }
            }
            self.shards[shard_index].set_committees(&batch.committees);
            if batch.skips_lost_sequences {
                self.shards[shard_index].skip_lost_sequences();
            }
            self.check_records(shard, batch.time, batch_records)?;
            if self.shard_groups[shard_index] != group {
                self.lag_models[shard_index].resume_after_move(self.shard_groups[shard_index]);
                break;
            }
        }
        let surplus = leaves.as_slice();
        require!(
            surplus.is_empty(),
            Matching,
            "shard {shard} has leaves that are not due: {surplus:?}"
        );
        Ok(())
    }

    /// Runs when their batch is due, so that `requests` cannot authorize an earlier batch's events.
    fn register_requests(&mut self, requests: &[RequestPart]) {
        for request in requests {
            for event in &request.events {
                let id = (request.shard, get_event_id(request.account, event));
                self.requests.entry(id).or_default().insert(request.digest(), request.clone());
                *self.unrecorded_counts.entry(id).or_default() += 1;
            }
        }
    }

    fn check_records(
        &mut self,
        shard: ShardId,
        time: Timestamp,
        records: Vec<AccountRecord>,
    ) -> Result<(), Violation> {
        let (mut executions, mut denials, mut notifications) =
            (BTreeMap::new(), Vec::new(), Vec::new());
        let mut bots = BTreeMap::new();
        for (account, record) in records {
            if let Some(name) = get_counter_name(&record) {
                self.statistics.add_count(name, 1);
            }
            if let Record::Executed { event, .. } | Record::Skipped { event, .. } = &record {
                let id = (shard, get_event_id(account, event));
                let count = self.unrecorded_counts.entry(id).or_default();
                require!(*count > 0, Authenticity, "{event:?} has more records than signed copies");
                *count -= 1;
            }
            match record {
                Record::Executed { sequence, event, outcome } => {
                    executions.insert(sequence, (account, event, outcome));
                }
                Record::Skipped { request, event, cause } => {
                    let requests = self.requests.get(&(shard, get_event_id(account, &event)));
                    let is_signed =
                        requests.is_some_and(|requests| requests.contains_key(&request));
                    require!(is_signed, Authenticity, "skips {event:?} without a valid signature");
                    if cause == SkipCause::Unauthorized {
                        denials.push((account, event, request));
                    }
                }
                Record::Bot { number, bot } => {
                    bots.insert((account, number), bot);
                    self.shards[usize::from(shard.0)].assign_bot(account, number, bot);
                }
                _ => notifications.push((account, record)),
            }
        }
        let mut expected = Vec::new();
        // A skipped record has no sequence number, so any state of the batch can justify it.
        loop {
            expected.extend(self.shards[usize::from(shard.0)].advance_time(time));
            let reference = &self.shards[usize::from(shard.0)];
            let get_requests =
                |account, event: &Event| self.requests.get(&(shard, get_event_id(account, event)));
            denials.retain(|(account, event, digest)| {
                (get_requests(*account, event).and_then(|requests| requests.get(digest)))
                    .is_none_or(|request| reference.is_authorized(request, event))
            });
            let Some((sequence, (account, event, outcome))) = executions.pop_first() else { break };
            let bot = event
                .action
                .can_have_bot()
                .then(|| bots.remove(&(account, event.number)))
                .flatten();
            let is_authorized =
                get_requests(account, &event).into_iter().flatten().any(|(_, request)| {
                    request.events.iter().any(|signed| is_recorded_as(signed, &event, bot))
                        && !reference.is_expired(request)
                        && reference.is_authorized(request, &event)
                });
            require!(
                is_authorized,
                Authorization,
                "account {account} executed {event:?} at {time:?}; its requests: {:?}",
                get_requests(account, &event)
            );
            let execution = self.shards[usize::from(shard.0)].execute_event(account, &event);
            let result =
                execution.as_ref().map(|execution| (execution.sequence, &execution.outcome));
            require!(
                result == Some((sequence, &outcome)),
                Matching,
                "{event:?} has {outcome:?}; expected {result:?}"
            );
            expected.extend(execution.into_iter().flat_map(|execution| {
                execution.notifications.into_iter().chain(execution.later_records)
            }));
            let group = &mut self.shard_groups[usize::from(shard.0)];
            let destination = event.action.find_move_destination(shard, *group);
            *group = destination.filter(|_| outcome == Outcome::Applied).unwrap_or(*group);
            self.record_funds(shard, &event.action, &outcome)?;
        }
        require!(bots.is_empty(), Authenticity, "bot records have no executed event: {bots:?}");
        require!(denials.is_empty(), Authorization, "authorized events were skipped: {denials:?}");
        expected.sort_by_key(|(account, _)| *account);
        notifications.sort_by_key(|(account, _)| *account);
        require!(notifications == expected, Matching, "{notifications:?}; expected {expected:?}");
        Ok(())
    }

    fn record_funds(
        &mut self,
        shard: ShardId,
        action: &Action,
        outcome: &Outcome,
    ) -> Result<(), Violation> {
        match (action, outcome) {
            (&Action::Deposit { asset, amount }, Outcome::Applied) => {
                *self.supplies.entry(asset).or_default() += amount.0 as i128
            }
            (
                &(Action::Withdraw { asset, amount, .. }
                | Action::ReverseDeposit { asset, amount }),
                Outcome::Applied,
            ) => *self.supplies.entry(asset).or_default() -= amount.0 as i128,
            (
                &Action::TransferOut { destination, asset, amount },
                &Outcome::TransferredOut { transfer_index, .. },
            ) => {
                self.open_transfers.insert((shard, destination, transfer_index), (asset, amount));
            }
            (Action::TransferIn(proof) | Action::ApprovedTransferIn(proof), Outcome::Applied) => {
                let debit =
                    self.open_transfers.remove(&(proof.source, shard, proof.transfer_index));
                require!(debit.is_some(), Conservation, "{proof:?} is credited without a debit");
            }
            _ => {}
        }
        Ok(())
    }

    fn check_conservation(&self) -> Result<(), Violation> {
        let mut deficits = self.supplies.clone();
        let holdings = self.shards.iter().flat_map(ReferenceShard::sum_holdings);
        for (asset, amount) in holdings.chain(self.open_transfers.values().copied()) {
            *deficits.entry(asset).or_default() -= amount.0 as i128;
        }
        require!(
            deficits.values().all(|&deficit| deficit == 0),
            Conservation,
            "deficits: {deficits:?}"
        );
        Ok(())
    }

    /// Only an asset that was listed after genesis can be unknown in the destination.
    pub fn check_transfers_completed(&self) -> Result<(), Violation> {
        for transfer @ (_, (asset, _)) in &self.open_transfers {
            require!(
                asset.0 as usize >= self.genesis.assets.len(),
                Conservation,
                "{transfer:?} was never credited"
            );
        }
        Ok(())
    }
}

/// The statistic that shows that a run reached the venue feature behind `record`.
fn get_counter_name(record: &Record) -> Option<&'static str> {
    use RejectReason::*;
    Some(match record {
        Record::Executed { outcome: Outcome::Rejected(reason), .. } => match reason {
            MarketHalted => "rejections while halted",
            CancelOnly => "rejections while cancel-only",
            AccountFrozen => "rejections while frozen",
            PairDelisted => "rejections after a delisting",
            Superseded => "superseded proposals",
            OutsidePriceBand => "rejections by price band",
            OutsideDynamicBand => "rejections by dynamic band",
            LimitOnlyMode | PostOnlyMode => "rejections by trading mode",
            BelowMinNotional => "rejections by minimum notional",
            TooManyOpenOrders => "rejections by open-order limit",
            TransferAlreadyCredited => "replayed transfer proofs",
            InvalidTransferProof => "invalid transfer proofs",
            _ => return None,
        },
        Record::Executed { event, outcome, .. } => match (&event.action, outcome) {
            (Action::Withdraw { .. }, _) => "withdrawals",
            (Action::TransferIn(_) | Action::ApprovedTransferIn(_), _) => "credited transfers",
            (Action::RevokeKey { .. }, _) => "revoked keys",
            (Action::ActivateRules { .. }, _) => "rules activations",
            (Action::SetVenueStatus { .. }, _) => "venue status changes",
            (Action::SetOwnerKey { .. }, _) => "replaced owner keys",
            (Action::SetCustodians { .. } | Action::SetAdministrators { .. }, _) => {
                "replaced authorities"
            }
            (Action::ReverseDeposit { .. }, _) => "reversed deposits",
            (Action::DelistPair { .. }, _) => "delisted pairs",
            (Action::ChangeTickSize { .. }, _) => "tick size changes",
            (Action::MoveShard | Action::MoveShards(_), _) => "shard moves",
            (Action::ListPair { .. }, _) => "listed pairs",
            (_, Outcome::FeesCollected { amount: Amount(1..) }) => "fee collections",
            _ => return None,
        },
        Record::OrderRemoved { cause: RemovalCause::Expired, .. } => "expired orders",
        Record::OrderRemoved { cause: RemovalCause::DeadManSwitch, .. } => "dead-man removals",
        Record::Bot { .. } => "bot events",
        Record::Rebate(_) => "rebates",
        Record::Triggered(_) => "triggered stops",
        Record::RemainderCancelled(_) => "remainders cancelled by dynamic band",
        Record::Skipped { cause: SkipCause::Unauthorized, .. } => "unauthorized events",
        _ => return None,
    })
}
