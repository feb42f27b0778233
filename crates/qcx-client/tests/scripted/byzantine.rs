use crate::venue::*;

fn create_forged_batch(venue: &Venue, node: NodeIndex, bytes: Vec<u8>) -> ProvenLeaves {
    let tree = MerkleTree::new([hash_leaf(&bytes)]);
    let header = venue.create_header(tree.root());
    ProvenLeaves {
        header: SignedHeader { header, signatures: vec![venue.sign_as_operator(node, &header)] },
        leaves: vec![ProvenLeaf { bytes: bytes.into(), proof: tree.prove_leaf(0) }],
    }
}

fn encode_forged_rejection() -> Vec<u8> {
    let outcome = Outcome::Rejected(RejectReason::InsufficientEscrow);
    let records = vec![Record::Executed { sequence: 7, event: create_buy(1), outcome }];
    codec::encode(&Leaf::Account(AccountUpdate {
        time: None,
        shard: SHARD,
        account: TRADER,
        feed_index: Some(2),
        records,
    }))
}

#[track_caller]
fn assert_placed(venue: &Venue, id: SubmissionId) {
    assert!(matches!(venue.get_execution(id).outcome(), Outcome::Placed { .. }));
}

#[test]
fn forged_outcome_with_two_signers_is_not_final() {
    let mut venue = Venue::new();
    venue.is_stalled = true;
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    for node in [0, 0, 0, 1, 1] {
        let batch = create_forged_batch(&venue, node, encode_forged_rejection());
        venue.core.on_message(venue.get_client_time(), node, NodeMessage::Batch(batch));
    }
    venue.run_milliseconds(2000);
    assert!(venue.find_result(id).is_none());
    venue.is_stalled = false;
    venue.run_milliseconds(5);
    assert_placed(&venue, id);
}

#[test]
fn corrupted_batch_from_any_operator_delays_nothing() {
    let corruptions: [fn(&mut ProvenLeaves); 5] = [
        |batch| batch.leaves[0].bytes = encode_forged_rejection().into(),
        |batch| batch.leaves.clear(),
        |batch| batch.header.signatures[0].signature.0[0] ^= 1,
        |batch| {
            batch.header.signatures[0].operator = batch.header.signatures[0].operator.peers()[0]
        },
        |batch| batch.header.header.group = GroupId(u16::MAX),
    ];
    for (node, corrupt_batch) in
        (0..OPERATOR_COUNT).flat_map(|node| corruptions.map(|corruption| (node, corruption)))
    {
        let mut venue = Venue::new();
        venue.replicas[node].ignores_delivery_mode = true;
        venue.replicas[node].set_filter(move |mut message| {
            if let NodeMessage::Batch(batch) = &mut message {
                corrupt_batch(batch);
            }
            Some(message)
        });
        let id = venue.submit_event(create_buy(1));
        venue.run_milliseconds(5);
        assert_placed(&venue, id);
        assert_eq!(venue.core.statistics().verified_leaf_count, 1);
        assert!(venue.list_faults().iter().all(|(accused, _)| *accused == node));
    }
}

#[test]
fn junk_headers_use_bounded_memory_and_evict_no_honest_batch() {
    let mut venue = Venue::new();
    venue.replicas[0].withhold_batches();
    venue.replicas[3].is_delayed = true;
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    for (leaf_size, batch_count, max_byte_count) in
        [(1, 100_000, 4 << 20), (1 << 20, 1000, 129 << 20)]
    {
        let mut batch = create_forged_batch(&venue, 0, vec![0; leaf_size]);
        for index in 0..batch_count {
            batch.header.header.height = u64::MAX - index / 2;
            venue.core.on_message(venue.get_client_time(), 0, NodeMessage::Batch(batch.clone()));
            assert!(venue.core.count_buffered_bytes() < max_byte_count);
        }
    }
    venue.replicas[3].is_delayed = false;
    venue.run_milliseconds(5);
    assert_placed(&venue, id);
    venue.run_milliseconds(5100);
    assert_eq!(venue.core.count_buffered_bytes(), 0);
}

#[test]
fn withheld_third_signature_is_fetched_from_history() {
    let mut venue = Venue::new();
    venue.replicas[0].withhold_batches();
    venue.replicas[1].is_unreachable = true;
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(500);
    assert_placed(&venue, id);
}

#[test]
fn lookup_passes_a_byzantine_replica_and_a_replica_without_history() {
    for (byzantine, falsification_index) in
        (0..OPERATOR_COUNT).flat_map(|byzantine| (0..3).map(move |index| (byzantine, index)))
    {
        let mut venue = Venue::new();
        venue.inject_event(TRADER, create_buy(1));
        venue.run_milliseconds(5);
        let forged = create_forged_batch(&venue, byzantine, encode_forged_rejection());
        let falsification =
            [None, Some(Vec::new()), Some(vec![forged])][falsification_index].clone();
        for (node, batches) in
            [(byzantine, falsification), ((byzantine + 1) % OPERATOR_COUNT, Some(Vec::new()))]
        {
            venue.replicas[node].set_filter(move |message| match message {
                NodeMessage::LookupReply { call, .. } => {
                    Some(NodeMessage::LookupReply { call, batches: batches.clone()? })
                }
                _ => Some(message),
            });
        }
        let id = venue.submit_event(create_buy(1));
        venue.run_milliseconds(300);
        assert_placed(&venue, id);
    }
}

#[test]
fn skip_of_a_foreign_request_is_ignored() {
    let mut venue = Venue::new();
    let foreign_key = derive_test_key("unknown", 0);
    // The login makes the replicas deliver the foreign request's result, as a Byzantine replica
    // could.
    let key = venue.core.add_key(foreign_key.clone());
    venue.core.log_in(key, SHARD).unwrap();
    let id = venue.submit_event(create_buy(1));
    venue.flush_client();
    let own_requests = std::mem::take(&mut venue.admitted_requests);
    venue.inject_request(TRADER, &foreign_key, Vec::new(), vec![create_buy(1)]);
    venue.run_milliseconds(5);
    assert_eq!(venue.core.statistics().verified_leaf_count, 1);
    venue.admitted_requests = own_requests;
    venue.run_milliseconds(5);
    assert_placed(&venue, id);
}

#[test]
fn false_clock_does_not_move_shard_time() {
    for false_time in [Timestamp::ZERO, Timestamp::MAX] {
        let mut venue = Venue::new();
        venue.replicas[2].set_filter(move |message| match message {
            NodeMessage::Pong { call, .. } => Some(NodeMessage::Pong { call, time: false_time }),
            _ => Some(message),
        });
        venue.run_milliseconds(2500);
        assert_eq!(
            venue.core.estimate_shard_time(venue.get_client_time(), SHARD),
            Some(venue.time)
        );
    }
}

#[test]
fn only_a_silent_connection_is_reopened() {
    let mut venue = Venue::new();
    venue.replicas[1].is_delayed = true;
    venue.run_milliseconds(10_000);
    assert_eq!(venue.replicas.each_ref().map(|replica| replica.connection_count), [1, 2, 1, 1]);
}

fn certify_key_rotation(venue: &Venue, signers: &[NodeIndex]) -> CertifiedCommitteeChange {
    let [signing_key, tls_key] =
        ["operator", "tls"].map(|role| derive_test_key(role, 4).public_key());
    let sealing_key = Some(derive_test_key("operator", 4).derive_sealing_key().public_key());
    let operator = Operator { name: "replacement".to_owned(), signing_key, tls_key, sealing_key };
    let change = CommitteeChange { epoch: 1, seat: OperatorId::ALL[0], operator };
    let signatures = signers.iter().map(|&node| venue.sign_as_operator(node, &change)).collect();
    CertifiedCommitteeChange { change, signatures }
}

#[test]
fn committee_change_is_followed_and_old_receipts_still_verify() {
    let mut venue = Venue::new();
    venue.submit_event(create_buy(1));
    venue.run_milliseconds(5);
    venue.committee_changes.push(certify_key_rotation(&venue, &[1, 2, 3]));
    venue.operator_keys[0] = derive_test_key("operator", 4);
    let ids = [1, 2].map(|number| venue.submit_event(create_buy(number)));
    venue.run_milliseconds(200);
    assert_eq!(ids.map(|id| venue.get_execution(id).update().header().epoch), [0, 1]);
    assert_eq!((venue.core.committee().epoch, venue.list_faults()), (1, Vec::new()));
}

#[test]
fn recent_outcome_of_an_earlier_epoch_is_looked_up_again() {
    let mut venue = Venue::new();
    let count_lookups = |venue: &mut Venue, number| {
        let previous_count = venue.core.statistics().lookup_count;
        let id = venue.submit_event(create_buy(number));
        venue.run_milliseconds(200);
        assert_eq!(venue.get_execution(id).event(), &create_buy(number));
        venue.core.statistics().lookup_count - previous_count
    };
    assert_eq!(
        [1, 1, 2, 2].map(|number| count_lookups(&mut venue, number) > 0),
        [false, true, false, false]
    );
    venue.committee_changes.push(certify_key_rotation(&venue, &[1, 2, 3]));
    venue.operator_keys[0] = derive_test_key("operator", 4);
    assert!(count_lookups(&mut venue, 2) > 0);
}

#[test]
fn committee_change_without_a_quorum_is_rejected() {
    let mut venue = Venue::new();
    venue.committee_changes.push(certify_key_rotation(&venue, &[1, 2]));
    venue.disconnect_node(1);
    venue.run_milliseconds(100);
    assert_eq!(venue.core.committee().epoch, 0);
    assert_eq!(venue.list_faults(), [(1, NodeFault::InvalidCommitteeChange)]);
}

#[test]
fn shared_cache_verifies_each_header_once() {
    let cache = VerificationCache::default();
    let counts = [1, 1, 2].map(|number| {
        let mut venue = Venue::new();
        venue.core = venue.core.with_verification_cache(cache.clone());
        let id = venue.submit_event(create_buy(number));
        venue.run_milliseconds(5);
        assert_placed(&venue, id);
        let statistics = venue.core.statistics();
        (statistics.verified_header_count, statistics.cached_header_count)
    });
    assert_eq!(counts, [(1, 0), (0, 1), (1, 0)]);
}

#[test]
fn frame_that_decodes_to_many_times_its_size_is_refused() {
    let mut venue = Venue::new();
    let batch = ProvenLeaves { leaves: Vec::new(), ..create_forged_batch(&venue, 0, Vec::new()) };
    let mut frame = codec::encode(&NodeMessage::LookupReply { call: 0, batches: vec![batch] });
    frame.pop();
    codec::encode_into(&vec![[0u8; 3]; 2 << 20], &mut frame);
    assert!(venue.core.on_frame(venue.get_client_time(), 0, &frame).is_err());
}

#[test]
fn repeated_leaves_and_batches_are_not_all_decoded() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| {
        replica.ignores_delivery_mode = true;
        replica.set_filter(|mut message| {
            match &mut message {
                NodeMessage::Batch(batch) => batch.leaves = vec![batch.leaves[0].clone(); 2000],
                NodeMessage::LookupReply { batches, .. } => {
                    *batches = vec![batches[0].clone(); 2000]
                }
                _ => {}
            }
            Some(message)
        });
    });
    for max_leaf_count in [1, 2 + MAX_LOOKUP_REPLY_BATCHES as u64] {
        let id = venue.submit_event(create_buy(1));
        venue.run_milliseconds(50);
        assert_placed(&venue, id);
        assert!(venue.core.statistics().verified_leaf_count <= max_leaf_count);
    }
}

#[test]
fn clock_of_a_replaced_operator_does_not_count() {
    let mut venue = Venue::new();
    let falsify_clock = |message| match message {
        NodeMessage::Pong { call, .. } => Some(NodeMessage::Pong { call, time: Timestamp::ZERO }),
        _ => Some(message),
    };
    venue.replicas[0].set_filter(falsify_clock);
    venue.run_milliseconds(2500);
    venue.replicas[0].is_unreachable = true;
    venue.disconnect_node(0);
    let change = certify_key_rotation(&venue, &[1, 2, 3]);
    venue.core.apply_committee_changes(&[change]).unwrap();
    venue.replicas[1].set_filter(falsify_clock);
    venue.run_milliseconds(2500);
    (2..OPERATOR_COUNT).for_each(|node| venue.disconnect_node(node));
    let time = venue.core.estimate_shard_time(venue.get_client_time(), SHARD);
    assert_eq!(time, Some(venue.time));
}

#[test]
fn only_the_first_invalid_proof_of_a_connection_is_verified() {
    // The longer delay lets the header stall with two signatures.
    for delay_ms in [5, 500] {
        let (mut venue, (sender, receiver)) = (Venue::new(), std::sync::mpsc::channel());
        venue.replicas[0].ignores_delivery_mode = true;
        venue.replicas[0].set_filter(move |message| match message {
            NodeMessage::Batch(batch) => sender.send(batch).ok().and(None),
            _ => Some(message),
        });
        venue.replicas[2..].iter_mut().for_each(|replica| replica.is_delayed = true);
        let id = venue.submit_event(create_buy(1));
        venue.run_milliseconds(5);
        let mut batch = receiver.try_recv().unwrap();
        batch.leaves[0].bytes = encode_forged_rejection().into();
        for _ in 0..1000 {
            venue.core.on_message(venue.get_client_time(), 0, NodeMessage::Batch(batch.clone()));
        }
        venue.run_milliseconds(delay_ms);
        venue.update_replicas(|replica| replica.is_delayed = false);
        venue.run_milliseconds(5);
        assert_placed(&venue, id);
        assert_eq!(venue.core.statistics().node_fault_count, 1);
    }
}
