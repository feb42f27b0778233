use crate::chain::{CONTEXTS, Chain, GROUP, create_order, sign_by_quorum};
use crate::checkpoints::open_checkpoints;
use qcx_consensus::{Certificates, QuorumCertificate};
use qcx_protocol::event::{Action, Event, Side};
use qcx_protocol::funds::RecentDebit;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::outcome::{AccountUpdate, Leaf, Outcome, Record};
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::*;
use qcx_replica::checkpoints::CheckpointInput;
use qcx_replica::disaster_recovery::{
    ChainTip, StoredChain, TransferRange, TransferSet, UnbackedCredit, create_anchor_statement,
    create_anchor_tc,
};
use qcx_replica::wal_writer::{VotingState, WalRecord};
use qcx_storage::wal::WAL_FILE_NAME;
use qcx_storage::{MemoryDisk, WriteAheadLog};
use std::sync::Arc;

fn create_credit(header: Header) -> Action {
    Action::TransferIn(Box::new(TransferProof {
        source: ShardId(1),
        transfer_index: 1,
        asset: AssetId(0),
        asset_name: String::new(),
        amount: Amount::ONE,
        number: OrderNumber(1),
        sequence: 1,
        feed_index: 1,
        proof: MerkleProof { leaf_index: 0, siblings: Vec::new() },
        certificate: SignedHeader { header, signatures: sign_by_quorum(&header) },
        signer_epoch: 0,
    }))
}

#[test]
fn unbacked_credit_is_found_if_the_source_clock_is_ahead() {
    assert_old_credit_is_found(Into::into);
}

#[test]
fn unbacked_credit_is_found_if_custodians_approved_it() {
    assert_old_credit_is_found(|action| {
        let Action::TransferIn(proof) = action else { unreachable!() };
        Action::ApprovedTransferIn(proof).with_condition(condition::Condition::RecoveryEpoch(0))
    });
}

/// The credit precedes the source group's tip by an hour of consensus time.
fn assert_old_credit_is_found(convert_action: fn(Action) -> envelope::Instruction) {
    let (mut chain, source) = (Chain::new(3), GroupId(1));
    let header = Header { group: source, height: 5, ..chain.batches[0].certificate.header };
    let event = Event::new(OrderNumber(9), convert_action(create_credit(header)));
    let records = vec![Record::Executed { sequence: 1, event, outcome: Outcome::Applied }];
    let update = AccountUpdate {
        shard: ShardId(0),
        account: AccountId(1),
        feed_index: None,
        records,
        time: None,
    };
    chain.batches[1].leaves = vec![codec::encode(&Leaf::Account(update)).into()];
    chain.batches[2].certificate.header.time = header.time + std::time::Duration::from_secs(3600);
    let stored = StoredChain::read(&CONTEXTS[0].genesis, GROUP, &chain.write_history()).unwrap();
    let surviving = stored.extend_to_tip(&stored.tip, &[]).unwrap().unwrap();
    let tips = [(GROUP, &stored.tip), (source, &stored.tip)].into();
    let credit =
        surviving.find_unbacked_credit(&tips, &[], &[].into(), &CONTEXTS[0].committees.get_chain());
    assert_eq!(credit.unwrap().map(get_credit_height), Some(2));
}

#[test]
fn credit_whose_outcome_lags_at_the_end_of_history_needs_its_debit() {
    let (mut chain, source) = (Chain::new(1), GroupId(1));
    let orders = Vec::from_iter((1..=50_000).map(|number| create_order(number, Side::Buy)));
    chain.append_block(
        orders.chunks(250).map(|events| chain.sign_request(1, events.to_vec())).collect(),
    );
    let header = Header { group: source, height: 5, ..chain.batches[0].certificate.header };
    let action = create_credit(header);
    chain.append_block(vec![chain.sign_request(2, vec![Event::new(OrderNumber(9), action)])]);
    assert!(chain.batches[2].leaves.is_empty());

    let disk = chain.write_history();
    let stored = StoredChain::read(&CONTEXTS[0].genesis, GROUP, &disk).unwrap();
    let tip = stored.tip.clone();
    let surviving = stored.extend_to_tip(&tip, &[]).unwrap().unwrap();
    // In the second case, the tip is a certified block that the lost chain abandoned.
    for (height, block, expected) in
        [(4, Digest([1; 32]), Some(3)), (5, Digest([1; 32]), Some(3)), (5, header.block, None)]
    {
        let mut certificate = QuorumCertificate::genesis(source);
        certificate.statement.block.digest = block;
        let log_blocks = vec![certificate; (height - tip.height) as usize];
        let source_tip = ChainTip { height, log_blocks, ..tip.clone() };
        let tips = [(GROUP, &tip), (source, &source_tip)].into();
        let credit = surviving.find_unbacked_credit(
            &tips,
            &[],
            &[].into(),
            &CONTEXTS[0].committees.get_chain(),
        );
        assert_eq!(credit.unwrap().map(get_credit_height), expected);
    }
}

/// It may have waited for its `after` and then in a lagging shard.
#[test]
fn credit_without_an_outcome_after_almost_three_seconds_needs_its_debit() {
    let (mut chain, source) = (Chain::new(1), GroupId(1));
    let header = Header { group: source, height: 5, ..chain.batches[0].certificate.header };
    let action = create_credit(header);
    chain.append_block(vec![chain.sign_request(2, vec![Event::new(OrderNumber(9), action)])]);
    chain.append_block(Vec::new());
    chain.batches[1].leaves.clear();
    chain.batches[2].certificate.header.time = header.time + std::time::Duration::from_millis(2990);
    let stored = StoredChain::read(&CONTEXTS[0].genesis, GROUP, &chain.write_history()).unwrap();
    let surviving = stored.extend_to_tip(&stored.tip, &[]).unwrap().unwrap();
    let tips = [(GROUP, &stored.tip), (source, &stored.tip)].into();
    let credit =
        surviving.find_unbacked_credit(&tips, &[], &[].into(), &CONTEXTS[0].committees.get_chain());
    assert_eq!(credit.unwrap().map(get_credit_height), Some(2));
}

fn create_credit_from_state() -> Event {
    let (number, asset, amount) = (OrderNumber(1), AssetId(0), Amount::ONE);
    let destination = ShardId(0);
    let debit = RecentDebit { number, sequence: 1, destination, transfer_index: 7, asset, amount };
    let proof = TransferProof::from_listed_debit(ShardId(1), &debit, "USD".into());
    Event::new(OrderNumber(9), Action::ApprovedTransferIn(proof.into()))
}

/// `report_count` operators report the debit of `create_credit_from_state`, and a further one only earlier debits.
fn find_unreported_credit(chain: &Chain, report_count: usize) -> Option<UnbackedCredit> {
    let create_report = |indexes| {
        let mut report = TransferSet::default();
        report.insert_range(TransferRange { source: ShardId(1), destination: ShardId(0), indexes });
        report
    };
    let mut reports = vec![create_report(1..=7); report_count];
    reports.push(create_report(1..=6));
    let stored = StoredChain::read(&CONTEXTS[0].genesis, GROUP, &chain.write_history()).unwrap();
    let surviving = stored.extend_to_tip(&stored.tip, &[]).unwrap().unwrap();
    let (tips, committees) = ([(GROUP, &stored.tip)].into(), CONTEXTS[0].committees.get_chain());
    surviving.find_unbacked_credit(&tips, &reports, &[].into(), &committees).unwrap()
}

const UNREPORTED: Option<UnbackedCredit> =
    Some(UnbackedCredit::Unreported { height: 2, source_shard: ShardId(1) });

#[test]
fn old_credit_from_the_state_needs_two_reports_of_its_debit() {
    let (mut chain, event) = (Chain::new(3), create_credit_from_state());
    let records = vec![Record::Executed { sequence: 1, event, outcome: Outcome::Applied }];
    let (shard, account) = (ShardId(0), AccountId(1));
    let update = AccountUpdate { shard, account, feed_index: None, records, time: None };
    chain.batches[1].leaves = vec![codec::encode(&Leaf::Account(update)).into()];
    let header = &mut chain.batches[2].certificate.header;
    header.time = header.time + std::time::Duration::from_secs(3600);
    assert_eq!([1, 2].map(|count| find_unreported_credit(&chain, count)), [UNREPORTED, None]);
}

/// Otherwise any client could block a recovery with an invented debit.
#[test]
fn credit_from_the_state_without_an_outcome_counts_only_if_custodians_approved_it() {
    let derive_key = |role, index| testing::derive_test_key(role, index);
    let new_keys = Vec::from_iter((0..2).map(|index| derive_key("successor", index).public_key()));
    let authority = Box::new(genesis::Authority { threshold: 2, keys: new_keys });
    let change = Action::SetCustodians { authority, proposed_at: Timestamp::ZERO };
    let change = Event::new(OrderNumber(8), change);
    for (change_signers, credit_signers, expected) in [
        (("custodian", 0), ("custodian", 2), UNREPORTED),
        (("custodian", 0), ("custodian", 1), None),
        (("custodian", 2), ("successor", 2), UNREPORTED),
        (("successor", 2), ("successor", 2), None),
    ] {
        let mut chain = Chain::new(1);
        let events =
            [(create_credit_from_state(), credit_signers), (change.clone(), change_signers)];
        let requests = events.map(|(event, (role, signer_count))| {
            let mut request = Request::clone(&chain.sign_request(2, vec![event]).decode_part(0));
            let Request { shard, account, ref events, .. } = request;
            let statement =
                ApprovalStatement { shard, account, events, expires_at: Timestamp::MAX };
            let sign = |index| statement.sign(&CONTEXTS[0].cluster_id, &derive_key(role, index));
            request.approvals = (0..signer_count).map(sign).collect();
            SignedRequest::sign(request, &CONTEXTS[0].cluster_id, &derive_key("account", 2))
                .unwrap()
        });
        chain.append_block(requests.into());
        chain.batches[1].leaves.clear();
        assert_eq!([1, 2].map(|count| find_unreported_credit(&chain, count)), [expected, None]);
    }
}

#[test]
fn damaged_checkpoint_is_skipped() {
    let disk = Chain::new(1).write_history();
    let expected = ChainTip::read(&CONTEXTS[0].genesis, GROUP, &disk).unwrap();
    let mut store = qcx_storage::CheckpointStore::open(disk.clone()).unwrap();
    let mut file = store.create_checkpoint().unwrap();
    file.append_record(b"manifest").unwrap();
    store.publish_checkpoint(file, 1).unwrap();
    let name = disk.list_files().unwrap().into_iter().find(|name| name.ends_with(".checkpoint"));
    disk.open_writer("empty").unwrap();
    disk.rename_file("empty", &name.unwrap()).unwrap();
    assert_eq!(ChainTip::read(&CONTEXTS[0].genesis, GROUP, &disk).unwrap(), expected);
}

/// Reads a disk that has only the last batch of `chain`, and a checkpoint at its height.
fn read_without_archived_batches(mut chain: Chain) -> StoredChain {
    let (disk, snapshot) = (MemoryDisk::new(), chain.create_snapshot());
    let (mut stage, height) = (open_checkpoints(0, &disk).0, snapshot.ordering.height);
    stage.send_input(CheckpointInput::Store(snapshot));
    stage.send_input(CheckpointInput::Stored { height });
    stage.advance_time(std::time::Duration::from_secs(1));
    chain.batches.retain(|batch| batch.certificate.header.height == height);
    StoredChain::read(&CONTEXTS[0].genesis, GROUP, &chain.write_history_to(disk)).unwrap()
}

/// The source group's tip has no batch.
fn find_credit_without_debit(stored: &StoredChain) -> std::io::Result<Option<UnbackedCredit>> {
    let surviving = stored.extend_to_tip(&stored.tip, &[])?.unwrap();
    let tips = [(GROUP, &stored.tip)].into();
    surviving.find_unbacked_credit(&tips, &[], &[].into(), &CONTEXTS[0].committees.get_chain())
}

#[test]
fn credit_in_a_missing_recent_batch_does_not_pass_the_check() {
    let mut chain = Chain::new(1);
    let header = Header { group: GroupId(1), height: 5, ..chain.batches[0].certificate.header };
    let event = Event::new(OrderNumber(9), create_credit(header));
    let mut request = Request::clone(&chain.sign_request(2, vec![event]).decode_part(0));
    request.after = Some(OrderNumber(8));
    let key = testing::derive_test_key("account", 2);
    chain.append_block(vec![SignedRequest::sign(request, &CONTEXTS[0].cluster_id, &key).unwrap()]);
    chain.append_block(Vec::new());
    let credit = find_credit_without_debit(&read_without_archived_batches(chain)).unwrap();
    assert_eq!(
        credit,
        Some(UnbackedCredit::Lost { height: 2, source: GroupId(1), source_height: 5 })
    );
}

#[test]
fn approval_does_not_need_the_last_seconds_of_a_lost_archive() {
    let stored = read_without_archived_batches(Chain::new(3));
    assert_eq!(find_credit_without_debit(&stored).unwrap(), None);
}

/// An empty node that has approved needs them to apply the plan.
#[test]
fn node_with_a_gap_keeps_the_blocks_that_another_has_exported() {
    let history = Chain::new(3).write_history();
    let complete = StoredChain::read(&CONTEXTS[0].genesis, GROUP, &history).unwrap();
    let exported = complete.export_blocks(0, usize::MAX, &[]).unwrap();
    let partial = read_without_archived_batches(Chain::new(3));
    assert_eq!((exported.len(), partial.export_blocks(0, usize::MAX, &[]).unwrap().len()), (3, 1));
    let repeated = partial.export_blocks(0, usize::MAX, &exported).unwrap();
    assert_eq!(codec::encode(&repeated), codec::encode(&exported));
}

/// The first plan continued from view 1. The log's later blocks are below the view of its anchor.
#[test]
fn anchor_on_an_earlier_anchor_removes_the_abandoned_blocks_from_the_log() {
    let batches = Chain::new(3).batches;
    let blocks = Vec::from_iter(batches.iter().map(|batch| &batch.block));
    let mut record = WalRecord::new(Some(VotingState::default()), Certificates::genesis(GROUP));
    record.blocks.extend(blocks.iter().map(|certified| certified.block.clone()));
    record.parent_certificates.extend(blocks.iter().map(|certified| certified.certificate.clone()));
    let disk = Arc::new(MemoryDisk::new());
    WriteAheadLog::reset(disk.clone())
        .unwrap()
        .write_group(&[(0, &codec::encode(&record))])
        .unwrap();

    let certify_anchor = |parent: &QuorumCertificate, epoch| QuorumCertificate {
        statement: create_anchor_statement(&parent.statement, epoch, &[].into()),
        signatures: Vec::new(),
    };
    let (kept, certificate) = (&blocks[0].certificate, certify_anchor(&blocks[0].certificate, 3));
    let (anchor_qc, log_blocks) =
        (certify_anchor(&certificate, 6), vec![kept.clone(), certificate.clone()]);
    let anchor_tc = create_anchor_tc(&anchor_qc.statement, &[]);
    let parent = ChainTip { height: 2, certificate, log_blocks, ..ChainTip::genesis(GROUP) };
    parent.install_anchor(disk.clone(), anchor_qc.clone(), anchor_tc, &[].into(), &[]).unwrap();

    let (_, bytes) = WriteAheadLog::read_records(&*disk, WAL_FILE_NAME).unwrap().pop().unwrap();
    let record: WalRecord = codec::decode(&bytes).unwrap();
    let ids = Vec::from_iter(record.blocks.iter().map(|block| block.compute_id()));
    assert_eq!(ids, [kept.block(), anchor_qc.block()]);
    assert!(blocks[1..].iter().all(|lost| !record.parent_certificates.contains(&lost.certificate)));
}

fn get_credit_height(credit: UnbackedCredit) -> u64 {
    let UnbackedCredit::Lost { height, .. } = credit else { panic!("{credit:?}") };
    height
}
