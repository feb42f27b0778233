//! Relates the reads of an account's funds in several shards, which share no point in time.
//!
//! A shard lists only its latest credits. So a conclusion from the absence of a credit needs two
//! reads whose lists overlap, and otherwise the shards are read again.

use super::Verified;
use crate::ClientError;
use futures_util::future::try_join_all;
use qcx_protocol::ShardId;
use qcx_protocol::funds::{
    RECENT_TRANSFER_COUNT, RecentCredit, RecentDebit, ShardFunds, TransferId,
};
use std::collections::BTreeMap;

pub(super) type ShardReads = BTreeMap<ShardId, Verified<ShardFunds>>;
/// A debit with its source.
pub(super) type Debit = (ShardId, RecentDebit);
pub(super) type ReadResult = Result<Verified<ShardFunds>, ClientError>;

/// The balances of `shards`, plus `uncredited_debits` and `late_credits`, minus `early_credits`, count
/// each transfer once.
pub(super) struct FundsSnapshot {
    pub shards: ShardReads,
    pub uncredited_debits: Vec<Debit>,
    /// The credits that follow the read of their destination, and whose source had stopped listing
    /// the debit at its own read.
    pub late_credits: Vec<(ShardId, RecentCredit)>,
    /// The credits whose debit follows the read of its source, each with its destination.
    pub early_credits: Vec<(ShardId, RecentCredit)>,
}

/// Keeps a query within `MAX_CLIENT_FRAME_BYTES`, also with the debits of many sources.
const MAX_IDS_PER_READ: usize = 4096;

/// Returns the flags of all `ids` with the funds of the last read, whose credits are no older than any flag.
pub(super) async fn read_in_chunks<F: Future<Output = ReadResult>>(
    mut ids: Vec<TransferId>,
    read: impl Fn(Vec<TransferId>) -> F,
) -> ReadResult {
    let mut flags = Vec::new();
    while ids.len() > MAX_IDS_PER_READ {
        let chunk = ids.drain(..MAX_IDS_PER_READ).collect();
        flags.extend(read(chunk).await?.value.credited_flags);
    }
    let mut funds = read(ids).await?;
    funds.value.credited_flags.splice(..0, flags);
    Ok(funds)
}

fn has_credit(funds: &ShardFunds, (source, debit): &Debit) -> bool {
    let mut credits = funds.transfers.credits.iter();
    credits.any(|credit| (credit.source, credit.debit_sequence) == (*source, debit.sequence))
}

/// Whether `later` lists every credit since `earlier`, or since the start for `None`.
fn lists_new_credits(earlier: Option<&ShardFunds>, later: &ShardFunds) -> bool {
    let credits = &later.transfers.credits;
    let last_credit = earlier.and_then(|funds| funds.transfers.credits.last());
    credits.len() < RECENT_TRANSFER_COUNT || last_credit.is_some_and(|last| credits.contains(last))
}

pub(super) fn iter_debits(shards: &ShardReads) -> impl Iterator<Item = Debit> {
    shards.iter().flat_map(|(&source, funds)| {
        funds.value.transfers.debits.iter().map(move |&debit| (source, debit))
    })
}

pub(super) fn list_transfer_ids(debits: &[Debit]) -> Vec<TransferId> {
    let to_id = |&(source, RecentDebit { transfer_index, .. }): &Debit| TransferId {
        source,
        transfer_index,
    };
    debits.iter().map(to_id).collect()
}

/// Returns those of `debits` to `destination` that it had not credited when `funds` was read, or
/// `None` if too many credits have followed that read.
pub(super) async fn select_uncredited<F: Future<Output = ReadResult>>(
    destination: ShardId,
    funds: &ShardFunds,
    debits: &[Debit],
    read: impl FnOnce(ShardId, Vec<TransferId>) -> F,
) -> Result<Option<Vec<Debit>>, ClientError> {
    let debits = list_candidates(destination, funds, debits);
    if debits.is_empty() {
        return Ok(Some(debits));
    }
    let later = read(destination, list_transfer_ids(&debits)).await?.value;
    Ok(filter_uncredited(debits, funds, &later))
}

/// Returns those of `debits` to `destination` whose credit `funds` does not list.
fn list_candidates(destination: ShardId, funds: &ShardFunds, debits: &[Debit]) -> Vec<Debit> {
    let mut debits = debits.to_vec();
    debits.retain(|debit| debit.1.destination == destination && !has_credit(funds, debit));
    debits
}

/// `later` has the flags of `candidates`.
fn filter_uncredited(
    candidates: Vec<Debit>,
    funds: &ShardFunds,
    later: &ShardFunds,
) -> Option<Vec<Debit>> {
    let mut uncredited = Vec::new();
    for (debit, &is_credited) in candidates.into_iter().zip(&later.credited_flags) {
        if !is_credited || has_credit(later, &debit) {
            uncredited.push(debit);
        } else if !lists_new_credits(Some(funds), later) {
            return None;
        }
    }
    Some(uncredited)
}

/// Like `select_uncredited`, and also returns the `FundsSnapshot::late_credits` of `destination`.
async fn read_incoming<F: Future<Output = ReadResult>>(
    destination: ShardId,
    shards: &ShardReads,
    debits: &[Debit],
    read: &impl Fn(ShardId, Vec<TransferId>) -> F,
) -> Result<Option<(Vec<Debit>, Vec<(ShardId, RecentCredit)>)>, ClientError> {
    let funds = &shards[&destination].value;
    // A source drops no debit before its list is full. The margin covers refunds, which shorten it.
    let may_lack_debits = shards.iter().any(|(&source, funds)| {
        source != destination && funds.value.transfers.debits.len() >= RECENT_TRANSFER_COUNT / 2
    });
    if !may_lack_debits {
        let uncredited = select_uncredited(destination, funds, debits, read).await?;
        return Ok(uncredited.map(|debits| (debits, Vec::new())));
    }
    let candidates = list_candidates(destination, funds, debits);
    let later = read(destination, list_transfer_ids(&candidates)).await?.value;
    let is_late = |credit: &&RecentCredit| {
        !funds.transfers.credits.contains(credit)
            && shards.get(&credit.source).is_some_and(|source| {
                let mut listed = source.value.transfers.debits.iter();
                credit.debit_sequence <= source.sequence
                    && listed.all(|debit| debit.sequence != credit.debit_sequence)
            })
    };
    let late_credits = later.transfers.credits.iter().filter(is_late).map(|&it| (destination, it));
    let uncredited = filter_uncredited(candidates, funds, &later)
        .filter(|_| lists_new_credits(Some(funds), &later));
    Ok(uncredited.map(|debits| (debits, late_credits.collect())))
}

pub(super) async fn read_shards<F: Future<Output = ReadResult>>(
    shards: &[ShardId],
    read: &impl Fn(ShardId, Vec<TransferId>) -> F,
) -> Result<ShardReads, ClientError> {
    let funds = try_join_all(shards.iter().map(|&shard| read(shard, Vec::new()))).await?;
    Ok(shards.iter().copied().zip(funds).collect())
}

/// Repeats `read` until it has a snapshot of `shard_ids`, or fails.
pub(super) async fn read_snapshot<F: Future<Output = ReadResult>>(
    shard_ids: &[ShardId],
    read: impl Fn(ShardId, Vec<TransferId>) -> F,
) -> Result<FundsSnapshot, ClientError> {
    let mut previous = ShardReads::new();
    loop {
        let shards = read_shards(shard_ids, &read).await?;
        // An early credit follows a read of this round, and so every read of the previous one.
        let lists_early_credits = shards.iter().all(|(shard, funds)| {
            lists_new_credits(previous.get(shard).map(|funds| &funds.value), &funds.value)
        });
        if lists_early_credits {
            let debits = Vec::from_iter(iter_debits(&shards));
            let mut selections = Vec::new();
            for &destination in shards.keys() {
                selections.push(read_incoming(destination, &shards, &debits, &read));
            }
            if let Some((debits, credits)) =
                Option::<(Vec<_>, Vec<_>)>::from_iter(try_join_all(selections).await?)
            {
                let (uncredited_debits, late_credits) = (debits.concat(), credits.concat());
                let early_credits = list_early_credits(&shards);
                return Ok(FundsSnapshot {
                    shards,
                    uncredited_debits,
                    late_credits,
                    early_credits,
                });
            }
        }
        previous = shards;
    }
}

fn list_early_credits(shards: &ShardReads) -> Vec<(ShardId, RecentCredit)> {
    let credits = shards.iter().flat_map(|(&destination, funds)| {
        funds.value.transfers.credits.iter().map(move |&credit| (destination, credit))
    });
    let is_early = |(_, credit): &(_, RecentCredit)| {
        shards.get(&credit.source).is_some_and(|source| source.sequence < credit.debit_sequence)
    };
    credits.filter(is_early).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Wait;
    use qcx_protocol::query::Balance;
    use qcx_protocol::{Amount, AssetId, OrderNumber, Timestamp};
    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use std::cell::RefCell;

    const SHARD_COUNT: u16 = 3;
    const INITIAL_BALANCE: u128 = 1_000_000_000;

    /// Shards that execute random debits, credits and refunds before each read.
    struct Model {
        random: SmallRng,
        shards: Vec<ShardFunds>,
        sequence: u64,
        in_transit: Vec<Debit>,
        credited: std::collections::BTreeSet<u64>,
        read_count: usize,
        /// Only the shards below it debit.
        source_count: u16,
    }

    fn push_recent<T>(list: &mut Vec<T>, value: T) {
        list.push(value);
        list.drain(..list.len().saturating_sub(RECENT_TRANSFER_COUNT));
    }

    impl Model {
        fn new(seed: u64, source_count: u16) -> Self {
            let (available, reserved) = (Amount(INITIAL_BALANCE), Amount::ZERO);
            let balances = vec![Balance { asset: AssetId(0), available, reserved }];
            Self {
                random: SmallRng::seed_from_u64(seed),
                shards: vec![ShardFunds { balances, ..Default::default() }; SHARD_COUNT.into()],
                sequence: 0,
                in_transit: Vec::new(),
                credited: Default::default(),
                read_count: 0,
                source_count,
            }
        }

        fn execute_step(&mut self) {
            self.sequence += 1;
            let (sequence, asset) = (self.sequence, AssetId(0));
            // No debit stays in transit until its source stops listing it.
            let is_overdue =
                self.in_transit.first().is_some_and(|it| it.1.sequence + 60 < sequence);
            if self.in_transit.is_empty() || (!is_overdue && self.random.random_bool(0.5)) {
                let source = self.random.random_range(0..self.source_count);
                let offset = self.random.random_range(1..SHARD_COUNT);
                let debit = RecentDebit {
                    number: OrderNumber(sequence),
                    sequence,
                    destination: ShardId((source + offset) % SHARD_COUNT),
                    transfer_index: sequence,
                    asset,
                    amount: Amount(self.random.random_range(1..100)),
                };
                let funds = &mut self.shards[usize::from(source)];
                funds.balances[0].available.0 -= debit.amount.0;
                push_recent(&mut funds.transfers.debits, debit);
                return self.in_transit.push((ShardId(source), debit));
            }
            let end = if is_overdue { 1 } else { self.in_transit.len() };
            let (source, debit) = self.in_transit.remove(self.random.random_range(0..end));
            let is_refund = self.random.random_bool(0.1);
            let recipient = if is_refund { source } else { debit.destination };
            let funds = &mut self.shards[usize::from(recipient.0)];
            funds.balances[0].available.0 += debit.amount.0;
            if is_refund {
                funds.transfers.debits.retain(|listed| *listed != debit);
            } else {
                let RecentDebit { sequence: debit_sequence, amount, .. } = debit;
                let credit = RecentCredit { source, debit_sequence, asset, amount };
                push_recent(&mut funds.transfers.credits, credit);
                self.credited.insert(debit.transfer_index);
            }
        }

        fn read_funds(&mut self, shard: ShardId, ids: &[TransferId], burst_ppm: u32) -> ReadResult {
            let is_burst = self.random.random_ratio(burst_ppm, 1_000_000);
            let step_count = self.random.random_range(1..if is_burst { 1500 } else { 20 });
            (0..step_count).for_each(|_| self.execute_step());
            self.read_count += 1;
            let flags = ids.iter().map(|id| self.credited.contains(&id.transfer_index));
            let funds = self.shards[usize::from(shard.0)].clone();
            let value = ShardFunds { credited_flags: flags.collect(), ..funds };
            Ok(Verified { value, height: 0, time: Timestamp::ZERO, sequence: self.sequence })
        }
    }

    /// Returns the largest number of reads for one snapshot.
    fn check_totals(burst_ppm: u32, source_count: u16) -> usize {
        let mut max_read_count = 0;
        for seed in 0..10 {
            let model = RefCell::new(Model::new(seed, source_count));
            let mut shard_ids = Vec::from_iter((0..SHARD_COUNT).map(ShardId));
            for _ in 0..40 {
                shard_ids.shuffle(&mut model.borrow_mut().random);
                let read = |shard, ids: Vec<_>| {
                    std::future::ready(model.borrow_mut().read_funds(shard, &ids, burst_ppm))
                };
                let snapshot = read_snapshot(&shard_ids, read).wait().unwrap();
                let balances = snapshot.shards.values().map(|it| it.value.balances[0].available.0);
                let debits = snapshot.uncredited_debits.iter().map(|(_, debit)| debit.amount.0);
                let credits = snapshot.early_credits.iter().map(|(_, credit)| credit.amount.0);
                let late_credits = snapshot.late_credits.iter().map(|(_, credit)| credit.amount.0);
                let total = balances.chain(debits).chain(late_credits).sum::<u128>()
                    - credits.sum::<u128>();
                assert_eq!(total, INITIAL_BALANCE * u128::from(SHARD_COUNT), "seed {seed}");
                let read_count = std::mem::take(&mut model.borrow_mut().read_count);
                max_read_count = max_read_count.max(read_count);
            }
        }
        max_read_count
    }

    #[test]
    fn flags_of_many_sources_are_read_within_the_frame_limit() {
        let create_id =
            |index| TransferId { source: ShardId(200), transfer_index: u64::MAX - index };
        let ids = Vec::from_iter((0..25_000).map(create_id));
        let list_flags = |ids: &[TransferId]| {
            Vec::from_iter(ids.iter().map(|id| id.transfer_index.is_multiple_of(3)))
        };
        let read = |ids: Vec<TransferId>| {
            let byte_count = qcx_protocol::codec::encode(&ids).len();
            assert!(byte_count + 1024 < qcx_protocol::message::MAX_CLIENT_FRAME_BYTES);
            let value = ShardFunds { credited_flags: list_flags(&ids), ..Default::default() };
            std::future::ready(Ok(Verified {
                value,
                height: 0,
                time: Timestamp::ZERO,
                sequence: 0,
            }))
        };
        let funds = read_in_chunks(ids.clone(), read).wait().unwrap();
        assert_eq!(funds.value.credited_flags, list_flags(&ids));
    }

    #[test]
    fn snapshot_takes_three_rounds_during_transfers_in_all_directions() {
        assert!(check_totals(0, SHARD_COUNT) <= 3 * usize::from(SHARD_COUNT));
    }

    #[test]
    fn total_is_constant_if_more_credits_than_a_shard_lists_separate_two_reads() {
        assert!(check_totals(150_000, SHARD_COUNT) > 3 * usize::from(SHARD_COUNT));
    }

    #[test]
    fn total_is_constant_if_a_source_stops_listing_debits_between_two_reads() {
        assert!(check_totals(150_000, 1) > 3 * usize::from(SHARD_COUNT));
    }
}
