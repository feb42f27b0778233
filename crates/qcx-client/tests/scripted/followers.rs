//! A follower relieves the voters, and can cause no wrong answer.

use crate::venue::*;
use qcx_protocol::topology::FollowerAddress;

const FOLLOWER: NodeIndex = NodeIndex::MAX;
const CHALLENGE: Digest = Digest([1; 32]);
const MARKET_FEED: FeedId = FeedId::Market(SHARD);

struct FollowedVenue {
    venue: Venue,
    /// Rewrites or drops each message of the follower.
    filter: fn(NodeMessage) -> Option<NodeMessage>,
    is_subscribed: bool,
    delivered_count: usize,
}

impl FollowedVenue {
    fn new() -> Self {
        let (mut venue, mut topology) = (Venue::new(), create_topology());
        let (client_address, tls_key) =
            (String::new(), derive_test_key("follower", 0).public_key());
        topology.followers.push(FollowerAddress {
            groups: vec![GroupId(0)],
            client_address,
            tls_key,
        });
        venue.core.set_topology(&topology).unwrap();
        venue.core.subscribe_market(SHARD, FeedStart::Upcoming(1)).unwrap();
        let welcome = NodeMessage::Welcome {
            protocol_version: PROTOCOL_VERSION,
            cluster_id: venue.committee.cluster_id,
            challenge: CHALLENGE,
            time: venue.time,
            committee_changes: Vec::new(),
        };
        venue.core.on_message(venue.get_client_time(), FOLLOWER, welcome);
        let mut followed = Self { venue, filter: Some, is_subscribed: false, delivered_count: 0 };
        followed.run_milliseconds(100);
        followed
    }

    fn run_milliseconds(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 5 {
            let (venue, mut replies) = (&mut self.venue, Vec::new());
            venue.run_milliseconds(5);
            for message in std::mem::take(&mut venue.follower_inbox) {
                match message {
                    ClientMessage::Ping { call } => {
                        replies.push(NodeMessage::Pong { call, time: venue.time })
                    }
                    ClientMessage::Lookup { call, lookup } => {
                        replies.push(venue.search_history(call, &lookup))
                    }
                    ClientMessage::SubscribeMarket { is_enabled, .. } => {
                        self.is_subscribed = is_enabled
                    }
                    // The follower must be unable to pass the login on to a voter with that challenge.
                    ClientMessage::Login { key, signature } => {
                        let is_valid = |statement| {
                            key.verify(&venue.committee.cluster_id, &statement, &signature)
                        };
                        let tls_key = derive_test_key("follower", 0).public_key();
                        assert!(is_valid(LoginStatement::for_follower(&tls_key, CHALLENGE)));
                        assert!(!is_valid(LoginStatement {
                            operator: OperatorId::ALL[0],
                            challenge: CHALLENGE
                        }));
                    }
                    message => {
                        assert!(matches!(message, ClientMessage::Hello { .. }), "{message:?}")
                    }
                }
            }
            let new_leaves = venue.history[self.delivered_count..].iter();
            let updates = new_leaves
                .filter(|(leaf, _)| self.is_subscribed && matches!(leaf, Leaf::Market(_)));
            replies.extend(updates.map(|(_, batch)| NodeMessage::Batch(batch.clone())));
            self.delivered_count = venue.history.len();
            for reply in replies.into_iter().filter_map(self.filter) {
                venue.core.on_message(venue.get_client_time(), FOLLOWER, reply);
            }
        }
    }

    fn place_orders(&mut self, numbers: std::ops::Range<u64>) {
        for number in numbers {
            self.venue.inject_event(TRADER, create_buy(number));
            self.run_milliseconds(10);
        }
    }

    fn count_subscribed_voters(&self) -> usize {
        self.venue.replicas.iter().filter(|replica| replica.is_subscribed()).count()
    }

    /// Returns the number of lookups that the voters received.
    fn resubmit_order(&mut self, number: u64) -> u64 {
        let initial_count = self.venue.core.statistics().lookup_count;
        let submission = self.venue.resubmit_event(create_buy(number));
        self.run_milliseconds(300);
        assert_eq!(self.venue.get_execution(submission).event().number, OrderNumber(number));
        self.venue.core.statistics().lookup_count - initial_count
    }
}

#[test]
fn follower_serves_market_data_and_outcomes_instead_of_the_voters() {
    let mut followed = FollowedVenue::new();
    followed.place_orders(1..10);
    followed.venue.assert_feed_complete(MARKET_FEED, 1);
    assert_eq!(followed.count_subscribed_voters(), 0);
    assert_eq!(followed.resubmit_order(3), 0);
}

#[test]
fn voters_replace_a_silent_follower_until_it_answers_again() {
    let mut followed = FollowedVenue::new();
    followed.filter = |_| None;
    followed.place_orders(1..10);
    assert_ne!(followed.resubmit_order(3), 0);
    followed.run_milliseconds(1200);
    followed.venue.assert_feed_complete(MARKET_FEED, 1);
    assert_eq!(followed.count_subscribed_voters(), 4);
    followed.filter = Some;
    followed.place_orders(10..80);
    followed.venue.assert_feed_complete(MARKET_FEED, 1);
    assert_eq!(followed.count_subscribed_voters(), 0);
}

#[test]
fn follower_that_denies_or_withholds_results_hides_none() {
    let mut followed = FollowedVenue::new();
    followed.filter = |message| match message {
        NodeMessage::LookupReply { call, .. } => {
            Some(NodeMessage::LookupReply { call, batches: Vec::new() })
        }
        message => (!is_batch(&message)).then_some(message),
    };
    followed.place_orders(1..10);
    assert_ne!(followed.resubmit_order(3), 0);
    followed.run_milliseconds(2 * ClientConfig::default().ping_interval.as_millis() as u64);
    followed.venue.assert_feed_complete(MARKET_FEED, 1);
}

#[test]
fn voters_replace_a_follower_that_answers_only_pings() {
    for (filter, expected_count) in [
        (Some as fn(_) -> _, 0),
        (|message| matches!(message, NodeMessage::Pong { .. }).then_some(message), 4),
    ] {
        let mut followed = FollowedVenue::new();
        followed.filter = filter;
        // A rotation polls each of the three feeds only every third interval.
        followed.venue.core.subscribe_account(followed.venue.origin, FeedStart::Live).unwrap();
        let origin = Origin { account: AccountId(99), ..followed.venue.origin };
        followed.venue.core.subscribe_account(origin, FeedStart::Upcoming(1)).unwrap();
        for number in 1..30 {
            followed.place_orders(number..number + 1);
            followed.run_milliseconds(500);
        }
        followed.venue.assert_feed_complete(MARKET_FEED, 1);
        assert_eq!(followed.count_subscribed_voters(), expected_count);
    }
}

#[test]
fn each_withheld_update_doubles_the_suspension_of_a_follower() {
    let mut followed = FollowedVenue::new();
    followed.filter = |message| matches!(message, NodeMessage::Pong { .. }).then_some(message);
    // With three feeds, a poll finds a withheld update only after over 2 s.
    followed.venue.core.subscribe_account(followed.venue.origin, FeedStart::Live).unwrap();
    let origin = Origin { account: AccountId(99), ..followed.venue.origin };
    followed.venue.core.subscribe_account(origin, FeedStart::Upcoming(1)).unwrap();
    let mut is_suspended = Vec::new();
    for number in 1..=120 {
        followed.place_orders(number..number + 1);
        followed.run_milliseconds(2000);
        is_suspended.push(followed.count_subscribed_voters() == 4);
    }
    let suspensions = is_suspended.chunk_by(|left, right| left == right).filter(|run| run[0]);
    let minutes = Vec::from_iter(suspensions.map(|run| (2 * run.len() + 30) / 60));
    assert!(minutes.starts_with(&[1, 2]), "the suspensions lasted {minutes:?} minutes");
}

#[test]
fn follower_that_truncates_its_replies_does_not_slow_a_feed() {
    let mut followed = FollowedVenue::new();
    followed.place_orders(1..100);
    followed.filter = |mut message| {
        if let NodeMessage::LookupReply { batches, .. } = &mut message {
            batches.truncate(1);
        }
        Some(message)
    };
    let initial_count = followed.venue.core.statistics().follower_leaf_count;
    followed.venue.core.subscribe_account(followed.venue.origin, FeedStart::Resume(1)).unwrap();
    followed.run_milliseconds(1500);
    followed.venue.assert_feed_complete(FeedId::Account(SHARD, TRADER), 1);
    // A scripted voter's reply has three batches, and follows each reply of the follower.
    let count = followed.venue.core.statistics().follower_leaf_count - initial_count;
    assert!(count < 30, "the follower has delivered {count} of about 100 updates");
}

#[test]
fn follower_that_sends_an_invalid_proof_is_dropped() {
    let mut followed = FollowedVenue::new();
    followed.filter = |mut message| {
        if let NodeMessage::Batch(batch) = &mut message {
            batch.header.signatures.truncate(2);
        }
        Some(message)
    };
    followed.place_orders(1..10);
    followed.venue.assert_feed_complete(MARKET_FEED, 1);
    assert_eq!(followed.count_subscribed_voters(), 4);
    assert_eq!(followed.venue.core.statistics().follower_leaf_count, 0);
}

/// The voters have pruned every outcome.
fn create_pruned_venue() -> FollowedVenue {
    let mut followed = FollowedVenue::new();
    followed.place_orders(1..10);
    followed.venue.update_replicas(Replica::prune_history);
    followed
}

#[test]
fn outcome_is_not_pruned_while_a_follower_searches_for_it() {
    let mut followed = create_pruned_venue();
    let submission = followed.venue.resubmit_event(create_buy(3));
    followed.venue.run_milliseconds(800);
    followed.run_milliseconds(100);
    assert_eq!(followed.venue.get_execution(submission).event().number, OrderNumber(3));
}

#[test]
fn follower_that_is_not_current_is_asked_for_a_pruned_outcome() {
    let mut followed = create_pruned_venue();
    followed.filter = |message| (!matches!(message, NodeMessage::Pong { .. })).then_some(message);
    followed.run_milliseconds(1200);
    assert_ne!(followed.resubmit_order(3), 0);
}

#[test]
fn outcome_is_pruned_once_the_follower_denies_it_or_times_out() {
    for (filter, duration_ms) in [(answer_pruned as fn(_) -> _, 300), (|_| None, 5000)] {
        let mut followed = create_pruned_venue();
        followed.filter = filter;
        let submission = followed.venue.resubmit_event(create_buy(3));
        followed.run_milliseconds(duration_ms);
        assert_eq!(followed.venue.get_failure(submission), SubmissionFailure::Pruned);
    }
}
