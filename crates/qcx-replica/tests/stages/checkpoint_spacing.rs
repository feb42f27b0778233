//! Which scheduled checkpoints the execution stage takes of a large state.

use crate::execution_harness::*;
use crate::fixture::*;
use qcx_protocol::Height;
use qcx_protocol::event::{Action, Side};
use qcx_replica::ordering::CommittedBlock;
use std::time::Duration;

const REPLICAS: [usize; 3] = [0, 1, 2];

#[test]
fn large_state_takes_a_checkpoint_after_many_events_or_blocks_without_elapsed_time() {
    let mut harness = ExecutionHarness::new();
    let registrations =
        Vec::from_iter((1..=100).map(|account| harness.venue.sign_registration(0, account)));
    let orders = Vec::from_iter((0..2010).map(|index| {
        let actions = vec![Action::Place(create_order(0, Side::Buy, 1)); 250];
        let account = 1 + index % 100;
        let request = create_request(0, account, 1 + 250 * index, actions);
        harness.venue.sign_request(request, &derive_account_key(account))
    }));
    let mut requests = [registrations, orders].into_iter();
    let scheduled_heights: [Height; 4] = [1, 3, 4, 11_000];
    for height in 1..=11_000 {
        let is_scheduled = scheduled_heights.contains(&height);
        let create = if is_scheduled { create_checkpoint_block } else { create_block };
        let block = create(height, requests.next().unwrap_or_default());
        // The step ends the lag that the orders cause.
        let time = START_TIME + Duration::from_secs((height > 2).into());
        harness.execute_block(&REPLICAS, &CommittedBlock { time, ..block });
        // A block with requests waits for their verdicts.
        harness.advance_time(if height <= 2 { 25 } else { 1 });
    }
    harness.advance_time(50);
    let snapshots = harness.replicas[0].list_snapshots();
    assert_eq!(Vec::from_iter(snapshots.iter().map(|snapshot| snapshot.height)), [1, 3, 11_000]);
}
