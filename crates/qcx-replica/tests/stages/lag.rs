//! A mass cancel in shard 0, while shard 1 trades in every block.

use crate::execution::{decode_snapshot, encode_parts, execute_in_random_order};
use crate::execution_harness::create_checkpoint_block;
use crate::fixture::*;
use qcx_protocol::event::{Action, Side};
use qcx_protocol::*;
use qcx_replica::execution::*;
use qcx_replica::ordering::CommittedBlock;
use qcx_replica::verification::VerifiedBlock;

const CANCEL_HEIGHT: usize = 12;
const CHECKPOINT_HEIGHT: usize = CANCEL_HEIGHT + 3;

/// Under rules version 4, the shard does not lag before the mass cancel.
fn create_venue(rules_version: u32) -> TestVenue {
    let mut venue = TestVenue::new(2, 1);
    std::sync::Arc::make_mut(&mut venue.genesis).format_version = rules_version;
    venue.committee = Committee::from_genesis(&venue.genesis);
    venue
}

fn generate_blocks(venue: &TestVenue) -> Vec<CommittedBlock> {
    let mut next_number = 1;
    let mut sign_actions = |shard, action, count| {
        let request = create_request(shard, 1, next_number, vec![action; count]);
        next_number += count as u64;
        venue.sign_request(request, &derive_account_key(1))
    };
    let create_buy = |shard| Action::Place(create_order(shard, Side::Buy, 1));
    let registrations = [0, 1].map(|shard| venue.sign_registration(shard, 1));
    let mut blocks = vec![create_block(1, registrations.into())];
    for height in 2..70 {
        let mut requests = Vec::from([0, 1].map(|shard| sign_actions(shard, create_buy(shard), 1)));
        if height < CANCEL_HEIGHT {
            requests.extend((0..16).map(|_| sign_actions(0, create_buy(0), 250)));
        } else if height == CANCEL_HEIGHT {
            requests.push(sign_actions(0, Action::CancelAll { pair: PairId(0) }, 1));
        }
        let create =
            if height == CHECKPOINT_HEIGHT { create_checkpoint_block } else { create_block };
        blocks.push(create(height as Height, requests));
    }
    blocks
}

fn execute_serially(
    venue: &TestVenue,
    blocks: &[CommittedBlock],
) -> (GroupState, Vec<ExecutedBatch>) {
    let mut state = GroupState::new(&venue.genesis, GROUP);
    let batches = blocks.iter().map(|block| execute_block(venue, &mut state, block)).collect();
    (state, batches)
}

fn has_results(batch: &ExecutedBatch, shard: u16) -> bool {
    batch.market_leaves.iter().any(|&(actual, _)| actual == ShardId(shard))
}

#[test]
fn mass_cancel_delays_only_its_own_shard_and_only_under_rules_version_2() {
    let venue = create_venue(4);
    let (state, batches) = execute_serially(&venue, &generate_blocks(&venue));
    assert!(batches[1..].iter().all(|batch| has_results(batch, 1)));
    let delayed = batches[1..].iter().filter(|batch| !has_results(batch, 0));
    let delayed_heights = Vec::from_iter(delayed.map(|batch| batch.header.height as usize));
    assert_eq!(delayed_heights, Vec::from_iter(CANCEL_HEIGHT..CANCEL_HEIGHT + 25));
    assert!(state.find_engine(ShardId(0)).is_some());

    let venue = create_venue(1);
    let (_, former_batches) = execute_serially(&venue, &generate_blocks(&venue));
    assert!(former_batches[1..].iter().all(|batch| has_results(batch, 0)));
    let [leaves, former_leaves] = [batches, former_batches].map(|batches| {
        // The leaves of rules version 1 have no time.
        let remove_time = |bytes: bytes::Bytes| {
            let mut leaf = codec::decode(&bytes).unwrap();
            let (outcome::Leaf::Account(outcome::AccountUpdate { time, .. })
            | outcome::Leaf::Market(market_data::MarketUpdate { time, .. })) = &mut leaf;
            *time = None;
            codec::encode(&leaf)
        };
        let leaves = batches.into_iter().flat_map(|batch| batch.leaves);
        std::collections::BTreeSet::from_iter(leaves.map(remove_time))
    });
    assert!(leaves == former_leaves);
}

#[test]
fn rules_version_5_adds_up_batches_that_are_each_within_the_tolerance() {
    let venue = create_venue(5);
    let (_, batches) = execute_serially(&venue, &generate_blocks(&venue));
    assert!(batches[1..].iter().all(|batch| has_results(batch, 1)));
    let published = batches[1..].iter().filter(|batch| has_results(batch, 0));
    let published_heights = Vec::from_iter(published.map(|batch| batch.header.height));
    // Blocks are 1 ms apart. Each of 2 to 11 takes 2.4 ms, so the last ends just after 26 ms. The
    // mass cancel then takes just over 8 ms. A header is at most 8 ms before a batch's end.
    let expected = [2, 3, 4, 5, 7, 9, 11, 14, 16, 19].into_iter().chain(27..70);
    assert_eq!(published_heights, Vec::from_iter(expected));
}

#[test]
fn stop_cascade_delays_only_its_own_shard() {
    const TRIGGER_HEIGHT: Height = 42;
    let venue = create_venue(5);
    let sign_actions = |shard, account, first_number, actions: Vec<Action>| {
        let request = create_request(shard, account, first_number, actions);
        venue.sign_request(request, &derive_account_key(account))
    };
    let sell = create_order(0, Side::Sell, 90);
    let stop = Action::new_placement(sell, Some((Price(90), None)), None);
    let bid = event::Order { quantity: Quantity(10_001), ..create_order(0, Side::Buy, 90) };
    let registrations = [(0, 1), (0, 2), (0, 3), (1, 1)]
        .map(|(shard, account)| venue.sign_registration(shard, account));
    let mut blocks = vec![create_block(1, registrations.into())];
    for height in 2..70 {
        let buy = |shard| vec![Action::Place(create_order(shard, Side::Buy, 1))];
        let mut requests = Vec::from(
            [(0, 3), (1, 1)]
                .map(|(shard, account)| sign_actions(shard, account, height, buy(shard))),
        );
        if height < TRIGGER_HEIGHT {
            requests.push(sign_actions(0, 1, 250 * height, vec![stop.clone(); 250]));
        } else if height == TRIGGER_HEIGHT {
            requests.push(sign_actions(0, 2, 1, vec![Action::Place(bid)]));
            requests.push(sign_actions(0, 3, 1_000, vec![Action::Place(sell)]));
        }
        blocks.push(create_block(height, requests));
    }
    let (_, batches) = execute_serially(&venue, &blocks);
    assert!(batches[1..].iter().all(|batch| has_results(batch, 1)));
    let delayed = batches[1..].iter().filter(|batch| !has_results(batch, 0));
    // The 10,000 stops take just over 22.5 ms, and a header is at most 8 ms before a batch's end.
    let delayed_heights = Vec::from_iter(delayed.map(|batch| batch.header.height));
    assert_eq!(delayed_heights, Vec::from_iter(TRIGGER_HEIGHT..TRIGGER_HEIGHT + 15));
}

#[test]
fn header_does_not_wait_for_the_job_of_a_lagging_shard() {
    let venue = create_venue(4);
    let blocks = generate_blocks(&venue);
    let (_, expected) = execute_serially(&venue, &blocks[..CANCEL_HEIGHT]);
    let (mut state, _) = execute_serially(&venue, &blocks[..CANCEL_HEIGHT - 1]);
    let block = &blocks[CANCEL_HEIGHT - 1];
    let verified = VerifiedBlock::from_verdicts(block.certified.clone(), Vec::new());
    state.push_block(verified, std::slice::from_ref(&venue.committee), block.time, false);
    let Ok([long_job, short_job]) = <[_; 2]>::try_from(state.take_jobs(1, |_| false)) else {
        panic!("expected one job for each shard")
    };
    state.apply_result(short_job.run(|_| unreachable!()));
    assert!(state.take_batch().is_none());
    let long_job = long_job.run(|_| unreachable!());
    assert_eq!(state.take_batch().unwrap().header, expected[CANCEL_HEIGHT - 1].header);
    state.apply_result(long_job);
    assert!(state.find_engine(ShardId(0)).is_none() && state.find_engine(ShardId(1)).is_some());
    assert!(state.get_next_deadline().unwrap() > block.time);
}

#[test]
fn lag_is_equal_for_any_job_order_and_survives_a_checkpoint() {
    [4, 5, 6].map(create_venue).into_iter().for_each(check_job_orders_and_checkpoint);
}

fn check_job_orders_and_checkpoint(venue: TestVenue) {
    let blocks = generate_blocks(&venue);
    let list_headers =
        |batches: &[ExecutedBatch]| Vec::from_iter(batches.iter().map(|batch| batch.header));
    let (_, expected) = execute_serially(&venue, &blocks);
    let [first, second] = [1, 100_000].map(|min_events_per_job| {
        let mut state = GroupState::new(&venue.genesis, GROUP);
        let batches = execute_in_random_order(&venue, &mut state, &blocks, min_events_per_job);
        assert_eq!(list_headers(&batches), list_headers(&expected));
        encode_parts(&state.take_snapshot().unwrap())
    });
    assert!(first == second);
    // At height 4, the shard does not lag yet, but rules version 5 has a nominal queue.
    let [early, lagging] = [4, CHECKPOINT_HEIGHT].map(|height| {
        encode_parts(&execute_serially(&venue, &blocks[..height]).0.create_snapshot())
    });
    assert!(first == lagging);
    for (parts, height) in [(first, CHECKPOINT_HEIGHT), (early, 4)] {
        let snapshot = decode_snapshot(&venue, &parts).unwrap();
        assert_eq!(snapshot.has_lagging_shard(), height == CHECKPOINT_HEIGHT);
        let mut restored = GroupState::restore(&venue.genesis, snapshot).unwrap();
        for (block, expected) in blocks.iter().zip(&expected).skip(height) {
            let actual = execute_block(&venue, &mut restored, block);
            assert_eq!(
                (actual.header, &actual.recipients),
                (expected.header, &expected.recipients)
            );
        }
    }
}

#[test]
fn checkpoint_of_a_lagging_shard_does_not_depend_on_a_skipped_one() {
    let venue = TestVenue::new(2, 1);
    let [first, second] = [create_block, create_checkpoint_block].map(|create| {
        let mut blocks = generate_blocks(&venue);
        blocks[CANCEL_HEIGHT] = create(CANCEL_HEIGHT as Height + 1, Vec::new());
        let mut state = GroupState::new(&venue.genesis, GROUP);
        execute_in_random_order(&venue, &mut state, &blocks, 1);
        encode_parts(&std::iter::from_fn(|| state.take_snapshot()).last().unwrap())
    });
    assert!(first == second);
}

#[test]
fn trade_of_a_lagging_shard_has_the_time_at_which_it_matched() {
    let (venue, height) = (TestVenue::new(2, 1), CANCEL_HEIGHT as Height + 1);
    let expiry = compute_block_time(height + 1);
    let time_in_force = event::TimeInForce::GoodTillTime(expiry);
    let mut requests = vec![venue.sign_registration(0, 2), venue.sign_registration(0, 3)];
    requests.extend([(2, Side::Sell), (3, Side::Buy)].map(|(account, side)| {
        let action = Action::Place(event::Order { time_in_force, ..create_order(0, side, 5) });
        venue.sign_request(create_request(0, account, 1, [action]), &derive_account_key(account))
    }));
    let mut blocks = generate_blocks(&venue);
    blocks[CANCEL_HEIGHT] = create_block(height, requests);
    let decode_leaves = |batch: &ExecutedBatch| {
        Vec::from_iter(
            salt::skip_salts(&batch.leaves).map(|it| codec::decode::<outcome::Leaf>(it).unwrap()),
        )
    };
    let mut times = Vec::new();
    for batch in execute_serially(&venue, &blocks).1 {
        for leaf in decode_leaves(&batch) {
            let trades = match leaf {
                outcome::Leaf::Account(update) => {
                    let time = update.get_time(&batch.header);
                    let records = update.records.iter();
                    let sides = records.flat_map(|record| record.iter_trades(update.shard, time));
                    Vec::from_iter(sides.map(|side| side.trade))
                }
                outcome::Leaf::Market(update) => {
                    update.iter_trades(update.get_time(&batch.header)).collect()
                }
            };
            times.extend(trades.iter().map(|trade| (trade.time, batch.header.time > expiry)));
        }
    }
    // The maker, the taker and the market feed, all under a header that follows the expiry.
    assert_eq!(times, [(compute_block_time(height), true); 3]);
}

#[test]
fn backlog_is_matched_in_one_job_and_a_later_block_does_not_delay_an_earlier_one() {
    let venue = create_venue(4);
    let mut blocks = generate_blocks(&venue);
    let request = create_request(0, 1, 1 << 40, [Action::Place(create_order(0, Side::Buy, 1))]);
    let requests = vec![venue.sign_request(request, &derive_account_key(1))];
    blocks[CANCEL_HEIGHT - 2] = create_block(CANCEL_HEIGHT as Height - 1, requests);
    let (_, expected) = execute_serially(&venue, &blocks[..CANCEL_HEIGHT]);
    let (mut state, _) = execute_serially(&venue, &blocks[..CANCEL_HEIGHT - 2]);
    for block in &blocks[CANCEL_HEIGHT - 2..CANCEL_HEIGHT] {
        let verified = VerifiedBlock::from_verdicts(block.certified.clone(), Vec::new());
        state.push_block(verified, std::slice::from_ref(&venue.committee), block.time, false);
    }
    let [match_job, quiet_job] = state.take_jobs(1, |_| false).try_into().ok().unwrap();
    assert!(match_job.is_critical() && !quiet_job.is_critical());
    state.apply_result(quiet_job.run(|_| unreachable!()));
    let mut early_results = Vec::new();
    let last_result = match_job.run(|result| early_results.push(result));
    // The engine has metered the mass cancel, but the lane still waits for the block before it.
    assert!(state.take_batch().is_none());
    let [early_result] = early_results.try_into().unwrap();
    state.apply_result(early_result);
    assert!(state.take_batch().is_none());
    let [hash_job] = state.take_jobs(1, |_| false).try_into().ok().unwrap();
    assert!(hash_job.is_critical());
    state.apply_result(hash_job.run(|_| unreachable!()));
    for expected in &expected[CANCEL_HEIGHT - 2..] {
        assert_eq!(state.take_batch().unwrap().header, expected.header);
    }
    assert!(state.find_latest_engine(ShardId(0)).is_none());
    state.apply_result(last_result);
    assert!(state.find_latest_engine(ShardId(0)).is_some());
}

#[test]
fn large_batch_returns_its_engine_before_it_is_hashed() {
    let venue = create_venue(4);
    let blocks = generate_blocks(&venue);
    let (_, expected) = execute_serially(&venue, &blocks[..2]);
    let (mut state, _) = execute_serially(&venue, &blocks[..1]);
    let verified = VerifiedBlock::from_verdicts(blocks[1].certified.clone(), Vec::new());
    state.push_block(verified, std::slice::from_ref(&venue.committee), blocks[1].time, false);
    for job in state.take_jobs(1, |_| false) {
        state.apply_result(job.run(|_| unreachable!()));
    }
    assert!(state.find_latest_engine(ShardId(0)).is_some() && state.take_batch().is_none());
    let [hash_job] = state.take_jobs(1, |_| false).try_into().ok().unwrap();
    state.apply_result(hash_job.run(|_| unreachable!()));
    assert_eq!(state.take_batch().unwrap().header, expected[1].header);
}

/// Shard 0 has 4,000 events in each block, and shard 1 has one.
#[test]
fn hot_shard_waits_for_a_slow_cold_one_and_a_cold_shard_for_no_hot_one() {
    for (is_hot_shard_slow, expected) in [(false, [7, 2]), (true, [2, 11])] {
        let venue = create_venue(1);
        let blocks = generate_blocks(&venue);
        let (mut state, _) = execute_serially(&venue, &blocks[..2]);
        for block in &blocks[2..CANCEL_HEIGHT - 1] {
            let verified = VerifiedBlock::from_verdicts(block.certified.clone(), Vec::new());
            state.push_block(verified, std::slice::from_ref(&venue.committee), block.time, false);
        }
        let mut slow_jobs = Vec::new();
        while let jobs = state.take_jobs(1, |_| false)
            && !jobs.is_empty()
        {
            for job in jobs {
                if job.is_critical() == is_hot_shard_slow {
                    slow_jobs.push(job);
                } else {
                    let result = job.run(|result| state.apply_result(result));
                    state.apply_result(result);
                }
            }
        }
        let heights = [0, 1].map(|shard| state.share_latest_snapshot(ShardId(shard)));
        assert_eq!(heights.map(|latest| latest.map_or(2, |(height, _)| height)), expected);
        assert!(slow_jobs.len() == 1 && state.take_batch().is_none());
    }
}

/// The job of shard 0 does not return, although its metered work takes no time.
#[test]
#[should_panic(expected = "the receipts of shard 1 wait for shard 0")]
fn shard_that_is_slower_than_its_nominal_duration_delays_the_others() {
    let venue = TestVenue::new(2, 1);
    let mut state = GroupState::new(&venue.genesis, GROUP);
    let registrations = [0, 1].map(|shard| venue.sign_registration(shard, 1));
    let mut blocks = vec![create_block(1, registrations.into())];
    blocks.extend((2..300).map(|height| create_block(height, Vec::new())));
    for block in blocks {
        let verified = VerifiedBlock::from_verdicts(block.certified.clone(), Vec::new());
        state.push_block(verified, std::slice::from_ref(&venue.committee), block.time, false);
    }
    let [_slow_job, job] = state.take_jobs(1, |_| false).try_into().ok().unwrap();
    state.apply_result(job.run(|_| unreachable!()));
    for job in state.take_jobs(1, |_| false) {
        state.apply_result(job.run(|_| unreachable!()));
    }
    assert!(state.take_batch().is_some(), "the receipts of shard 1 wait for shard 0");
}
