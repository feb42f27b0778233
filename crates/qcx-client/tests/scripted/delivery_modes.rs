//! Two nodes send their leaves, and two only their signatures.

use crate::venue::*;

const ACCOUNT_FEED: FeedId = FeedId::Account(SHARD, TRADER);

fn list_leaf_senders(venue: &Venue) -> Vec<NodeIndex> {
    let is_sender =
        |node: &usize| venue.replicas[*node].get_delivery_mode() == Some(DeliveryMode::Compact);
    (0..OPERATOR_COUNT).filter(is_sender).collect()
}

/// Returns a venue whose account feed has 11 updates, and the two nodes that send leaves.
fn create_settled_venue() -> (Venue, [NodeIndex; 2]) {
    let mut venue = Venue::new();
    venue.core.subscribe_account(venue.origin, FeedStart::Resume(1)).unwrap();
    for number in 1..=10 {
        venue.submit_event(create_buy(number));
        venue.run_milliseconds(5);
    }
    let senders = list_leaf_senders(&venue).try_into().unwrap();
    (venue, senders)
}

#[test]
fn result_waits_for_no_particular_node() {
    for node in 0..OPERATOR_COUNT {
        let (mut venue, _) = create_settled_venue();
        venue.replicas[node].is_delayed = true;
        let id = venue.submit_event(create_buy(11));
        venue.run_milliseconds(5);
        venue.get_execution(id);
    }
}

fn remove_leaves(message: &mut NodeMessage, leaf_count: u32) {
    match message {
        &mut NodeMessage::CompactBatch { header, signature, .. } => {
            let (group, header_digest) = (header.group, header.compute_digest());
            *message = NodeMessage::BatchSignature { group, header_digest, signature, leaf_count };
        }
        NodeMessage::BatchSignature { leaf_count: count, .. } => *count = leaf_count,
        _ => {}
    }
}

#[test]
fn one_byzantine_replica_causes_no_delay_and_no_further_copies() {
    let corruptions: [fn(&mut NodeMessage); 4] = [
        |message| remove_leaves(message, 0),
        |message| remove_leaves(message, u32::MAX),
        |message| match message {
            NodeMessage::CompactBatch { signature, .. }
            | NodeMessage::BatchSignature { signature, .. } => signature.0[0] ^= 1,
            _ => {}
        },
        |message| match message {
            NodeMessage::CompactBatch { leaves, .. } => {
                let mut bytes = leaves.to_vec();
                bytes[8] ^= 1;
                *leaves = bytes.into();
            }
            NodeMessage::BatchSignature { group, .. } => *group = GroupId(u16::MAX),
            _ => {}
        },
    ];
    for node in 0..OPERATOR_COUNT {
        for corrupt_message in corruptions {
            let (mut venue, senders) = create_settled_venue();
            venue.replicas[node].set_filter(move |mut message| {
                corrupt_message(&mut message);
                Some(message)
            });
            let id = venue.submit_event(create_buy(11));
            venue.run_milliseconds(5);
            venue.get_execution(id);
            venue.run_milliseconds(1500);
            assert_eq!(list_leaf_senders(&venue), senders);
            assert!(venue.list_faults().iter().all(|(accused, _)| *accused == node));
        }
    }
}

#[test]
fn all_nodes_send_leaves_until_a_restarted_one_has_caught_up() {
    let (mut venue, senders) = create_settled_venue();
    venue.replicas[senders[0]].is_unreachable = true;
    venue.run_milliseconds(10);
    assert_eq!(list_leaf_senders(&venue).len(), 3);
    venue.replicas[senders[0]].is_unreachable = false;
    venue.run_milliseconds(9000);
    assert_eq!(list_leaf_senders(&venue).len(), 4);
    venue.run_milliseconds(3100);
    assert_eq!(list_leaf_senders(&venue), senders);
}

#[test]
fn leaves_that_both_senders_withhold_come_from_history() {
    for has_quorum in [false, true] {
        let (mut venue, [lagging, byzantine]) = create_settled_venue();
        venue.replicas[lagging].withhold_batches();
        venue.replicas[byzantine].set_filter(move |mut message| {
            remove_leaves(&mut message, 0);
            (has_quorum || !is_batch(&message)).then_some(message)
        });
        let id = venue.submit_event(create_buy(11));
        venue.inject_event(TRADER, create_buy(12));
        venue.run_milliseconds(900);
        assert!(venue.find_result(id).is_none());
        assert_eq!(list_leaf_senders(&venue).len(), 4);
        venue.run_milliseconds(700);
        assert!(!venue.get_execution(id).is_resubmission);
        venue.assert_feed_complete(ACCOUNT_FEED, 1);
    }
}
