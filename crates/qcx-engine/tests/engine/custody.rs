//! Approvals, deposits, withdrawals and transfers between shards.

use crate::harness::*;
use RejectReason::*;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::{MerkleTree, hash_leaf};
use qcx_protocol::receipt::{RECEIPT_FORMAT_VERSION, Receipt};
use qcx_protocol::testing::{append_test_change, sign_as_test_committee};
use qcx_protocol::transfer::TransferProof;
use std::sync::Arc;

fn create_deposit(amount: u128) -> Action {
    Action::Deposit { asset: QUOTE, amount: Amount(amount) }
}

fn create_chain(changed_seats: &[usize]) -> CommitteeChain {
    let mut chain = CommitteeChain::from_genesis(&GENESIS);
    changed_seats.iter().for_each(|&seat| append_test_change(&mut chain, OperatorId::ALL[seat]));
    chain
}

fn set_chain(shard: &mut TestShard, changed_seats: &[usize]) {
    let chain = create_chain(changed_seats);
    shard.committees = chain.list_committees(chain.epoch()).unwrap().into();
}

/// Each epoch gives seat 0 new keys.
fn send_transfer(source: &mut TestShard, amount: u128, epoch: usize) -> TransferProof {
    send_asset(source, QUOTE, amount, &create_chain(&vec![0; epoch]))
}

/// Sends `amount` from A to shard 1, between two other events of A, and certifies the block.
/// Seats 0 to 2 sign.
fn send_asset(
    source: &mut TestShard,
    asset: AssetId,
    amount: u128,
    chain: &CommitteeChain,
) -> TransferProof {
    let action = Action::TransferOut { destination: ShardId(1), asset, amount: Amount(amount) };
    let other = Action::CancelAll { pair: PAIR };
    let request = source.create_request(A, [other.clone(), action, other]);
    source.execute_block(&[request]);
    certify_transfer(source, 1, chain)
}

fn certify_transfer(source: &TestShard, leaf_index: u32, chain: &CommitteeChain) -> TransferProof {
    let tree = MerkleTree::new(source.leaves.iter().map(|leaf| hash_leaf(leaf.bytes)));
    certify_update(source, source.updates[leaf_index as usize].clone(), &tree, leaf_index, chain)
}

pub fn certify_update(
    source: &TestShard,
    update: AccountUpdate,
    tree: &MerkleTree,
    leaf_index: u32,
    chain: &CommitteeChain,
) -> TransferProof {
    TransferProof::from_receipt(&create_receipt(source, update, tree, leaf_index, chain)).unwrap().1
}

pub fn create_receipt(
    source: &TestShard,
    update: AccountUpdate,
    tree: &MerkleTree,
    leaf_index: u32,
    chain: &CommitteeChain,
) -> Receipt {
    let header = Header {
        epoch: chain.epoch(),
        group: GroupId(0),
        height: 1,
        parent: Digest::ZERO,
        block: Digest::ZERO,
        requests_digest: Digest::ZERO,
        time: source.time,
        outcomes_root: tree.root(),
        state_root: source.engine.compute_state_root(),
    };
    let signatures = sign_as_test_committee(chain, &OperatorId::ALL[..3], &header);
    Receipt {
        format_version: RECEIPT_FORMAT_VERSION,
        update,
        proof: tree.prove_leaf(leaf_index),
        certificate: SignedHeader { header, signatures },
        committee_changes: chain.changes().to_vec(),
    }
}

fn create_claim(proof: &TransferProof) -> Action {
    Action::TransferIn(Box::new(proof.clone()))
}

fn create_shard(index: u16) -> TestShard {
    let mut shard = TestShard::new(&GENESIS, index);
    [A, B].into_iter().for_each(|account| shard.register_account(account, &[(QUOTE, 1_000)]));
    shard
}

#[test]
fn deposit_requires_a_threshold_of_distinct_valid_custodian_approvals() {
    let mut shard = create_shard(0);
    let request = shard.create_request(A, [create_deposit(5)]);
    let statement = ApprovalStatement {
        shard: ShardId(0),
        account: A,
        events: &request.events,
        expires_at: Timestamp::MAX,
    };
    let by_administrator = statement.sign(&shard.cluster_id, &derive_test_key("administrator", 0));
    let mutations: [&dyn Fn(&mut Request); 7] = [
        &|request| request.approvals.truncate(1),
        &|request| request.approvals[1] = request.approvals[0],
        &|request| request.approvals[1] = by_administrator,
        &|request| request.approvals[1].signature.0[0] ^= 1,
        &|request| request.events[0].action = create_deposit(6),
        &|request| request.events[0].number.0 += 1,
        &|request| request.account = B,
    ];
    for mutate in mutations {
        let mut altered = request.clone();
        mutate(&mut altered);
        assert_eq!(shard.execute_block(&[altered]), [Err(SkipCause::Unauthorized)]);
    }
    let replayed = Request { shard: ShardId(1), ..request.clone() };
    assert_eq!(create_shard(1).execute_block(&[replayed]), [Err(SkipCause::Unauthorized)]);
    let resubmitted = Request { key: get_owner_key(C), ..request.clone() };
    assert_eq!(
        shard.execute_block(&[request, resubmitted]),
        [Ok(Outcome::Applied), Err(SkipCause::Duplicate)]
    );
    assert_eq!(shard.get_balance(A, QUOTE), (1_005, 0));
}

#[test]
fn custodian_reads_only_the_status_of_custodian_events() {
    let (shard, key) = (create_shard(0), GENESIS.custodians.keys[2]);
    for (account, authorizer, expected) in [
        (A, Authorizer::Custodians, Ok(OrderStatus::Closed)),
        (C, Authorizer::Custodians, Ok(OrderStatus::Unused)),
        (A, Authorizer::Account, Err(QueryError::Unauthorized)),
        (A, Authorizer::Administrators, Err(QueryError::Unauthorized)),
    ] {
        let query = AccountQuery::OrderStatus { authorizer, number: OrderNumber(1) };
        let result = shard.engine.answer_query(&Query::Account { account, key, query });
        assert_eq!(result, expected.map(QueryResult::OrderStatus));
    }
}

#[test]
fn invalid_registrations_and_deposits_are_rejected() {
    let mut shard = create_shard(0);
    shard.assert_rejected(A, Action::Register { owner_key: get_owner_key(B) }, AlreadyRegistered);
    shard.assert_rejected(C, create_deposit(1), UnknownAccount);
    shard.assert_rejected(A, create_deposit(0), InvalidQuantity);
    shard.assert_rejected(
        A,
        Action::Deposit { asset: AssetId(4), amount: Amount(1) },
        UnknownAsset,
    );
    shard.assert_applied(A, create_deposit(u128::MAX - 2_000));
    shard.assert_rejected(B, create_deposit(1), Overflow);
    shard.assert_rejected(C, create_deposit(1), Overflow);
}

#[test]
fn withdrawal_takes_only_available_escrow_and_has_its_own_leaf() {
    let mut shard = create_shard(0);
    shard.rest_order(A, create_buy(4, 100));
    let create_withdrawal = |amount, address: &str| Action::Withdraw {
        asset: QUOTE,
        amount: Amount(amount),
        address: address.into(),
    };
    shard.assert_rejected(A, create_withdrawal(601, "x"), InsufficientEscrow);
    for address in ["", "x\ny", &"x".repeat(129)] {
        shard.assert_rejected(A, create_withdrawal(1, address), InvalidAddress);
    }
    let request = shard.create_request(A, vec![create_withdrawal(300, "x"); 2]);
    shard.execute_block(&[request]);
    assert_eq!((shard.updates.len(), shard.get_balance(A, QUOTE)), (2, (0, 400)));
}

#[test]
fn transfers_are_credited_once_in_any_order_at_any_age_and_epoch() {
    let [mut source, mut destination, mut other_source] = [0, 1, 2].map(create_shard);
    let mut proofs: Vec<_> =
        (0..5).map(|index| send_transfer(&mut source, 10, index / 3)).collect();
    proofs.push(send_transfer(&mut other_source, 10, 0));
    set_chain(&mut destination, &[0]);
    for index in [4, 2, 5, 0, 3, 1] {
        destination.advance_time(Duration::from_secs(1 << 25));
        destination.assert_applied(A, create_claim(&proofs[index]));
    }
    for proof in &proofs {
        destination.assert_rejected(A, create_claim(proof), TransferAlreadyCredited);
    }
    assert_eq!((source.get_balance(A, QUOTE).0, destination.get_balance(A, QUOTE).0), (950, 1_060));
}

#[test]
fn transfer_proof_is_bound_to_its_fields_and_survives_a_rejection() {
    let [mut source, mut destination, mut other] = [0, 1, 2].map(create_shard);
    let proof = send_transfer(&mut source, 10, 1);
    for shard in [&mut source, &mut destination, &mut other] {
        set_chain(shard, &[0]);
    }
    let mutations: [fn(&mut TransferProof); 7] = [
        |proof| proof.amount.0 += 1,
        |proof| proof.asset = BASE,
        |proof| proof.asset_name = "A0".into(),
        |proof| proof.transfer_index += 1,
        |proof| proof.source = ShardId(2),
        |proof| proof.certificate.signatures.truncate(2),
        |proof| proof.signer_epoch = 0,
    ];
    for mutate in mutations {
        let mut altered = proof.clone();
        mutate(&mut altered);
        destination.assert_rejected(A, create_claim(&altered), InvalidTransferProof);
    }
    for (shard, account) in [(&mut destination, B), (&mut other, A), (&mut source, A)] {
        shard.assert_rejected(account, create_claim(&proof), InvalidTransferProof);
    }
    destination.assert_applied(B, create_deposit(u128::MAX - 2_000));
    destination.assert_rejected(A, create_claim(&proof), Overflow);
    destination.assert_applied(
        B,
        Action::Withdraw { asset: QUOTE, amount: Amount(10), address: "x".into() },
    );
    destination.assert_applied(A, create_claim(&proof));
    destination.assert_rejected(A, create_claim(&proof), TransferAlreadyCredited);
}

#[test]
fn transfer_requires_another_existing_shard() {
    let mut shard = create_shard(0);
    for destination in [0, 3].map(ShardId) {
        shard.assert_rejected(
            A,
            Action::TransferOut { destination, asset: QUOTE, amount: Amount(1) },
            InvalidDestination,
        );
    }
}

#[test]
fn transfer_credits_the_asset_of_the_same_name_not_of_the_same_id() {
    let [mut source, mut destination] = [0, 1].map(create_shard);
    let (shared_id, other_id) = (AssetId(100), AssetId(101));
    source.assert_applied(A, Action::ListAsset { asset: shared_id, name: "COPPER".into() });
    source.assert_applied(A, Action::Deposit { asset: shared_id, amount: Amount(10) });
    destination.assert_applied(A, Action::ListAsset { asset: shared_id, name: "GOLD".into() });
    let proof = send_asset(&mut source, shared_id, 10, &create_chain(&[]));
    destination.assert_rejected(A, create_claim(&proof), UnknownAsset);
    destination.assert_applied(A, Action::ListAsset { asset: other_id, name: "Copper".into() });
    destination.assert_applied(A, create_claim(&proof));
    assert_eq!([shared_id, other_id].map(|asset| destination.get_balance(A, asset).0), [0, 10]);
}

#[test]
fn transfer_needs_two_current_signers_or_the_custodians() {
    let [mut source, mut destination] = [0, 1].map(create_shard);
    set_chain(&mut destination, &[0, 1]);
    let cases: [(&[usize], bool); 3] = [(&[], false), (&[0], true), (&[0, 1], true)];
    for (changed_seats, is_accepted) in cases {
        let proof = send_asset(&mut source, QUOTE, 10, &create_chain(changed_seats));
        let approved_claim = Action::ApprovedTransferIn(Box::new(proof.clone()));
        if is_accepted {
            destination.assert_applied(A, create_claim(&proof));
        } else {
            destination.assert_rejected(A, create_claim(&proof), RetiredTransferSigners);
            let mut request = destination.create_request(A, [approved_claim.clone()]);
            request.approvals.clear();
            assert_eq!(destination.execute_block(&[request]), [Err(SkipCause::Unauthorized)]);
            destination.assert_applied(A, approved_claim.clone());
        }
        destination.assert_rejected(A, approved_claim, TransferAlreadyCredited);
    }
    assert_eq!(destination.get_balance(A, QUOTE).0, 1_030);
}

#[test]
fn transfer_of_a_forked_committee_chain_is_rejected_even_with_approvals() {
    let [mut source, mut destination] = [0, 1].map(create_shard);
    set_chain(&mut destination, &[0, 1]);
    for (fork, expected) in [(&[1, 0][..], InvalidTransferProof), (&[1, 0, 2], FutureTransferEpoch)]
    {
        let proof = send_asset(&mut source, QUOTE, 10, &create_chain(fork));
        destination.assert_rejected(A, create_claim(&proof), expected);
        destination.assert_rejected(A, Action::ApprovedTransferIn(Box::new(proof)), expected);
    }
}

#[test]
fn transfer_after_150_committee_changes_is_credited_once_the_destination_has_its_epoch() {
    let [mut source, mut destination] = [0, 1].map(create_shard);
    let claim = create_claim(&send_transfer(&mut source, 10, 150));
    assert!(codec::encode(&claim).len() < 1_024);
    set_chain(&mut destination, &[0; 149]);
    destination.assert_rejected(A, claim.clone(), FutureTransferEpoch);
    set_chain(&mut destination, &[0; 150]);
    destination.assert_applied(A, claim);
    assert_eq!(destination.get_balance(A, QUOTE).0, 1_010);
}

#[test]
fn expired_approval_executes_nothing_and_still_reports_a_duplicate() {
    let mut shard = create_shard(0);
    let expires_at = shard.time + Duration::from_secs(60);
    let requests = [5, 7].map(|amount| {
        let request = shard.create_request(A, [create_deposit(amount)]);
        let statement = ApprovalStatement {
            shard: ShardId(0),
            account: A,
            events: &request.events,
            expires_at,
        };
        let approve =
            |index| statement.sign(&shard.cluster_id, &derive_test_key("custodian", index));
        Request { approvals: [0, 1].map(approve).into(), ..request.clone() }
    });
    assert_eq!(shard.execute_block(&requests[..1]), [Ok(Outcome::Applied)]);
    shard.advance_time(Duration::from_secs(61));
    let mut extended = requests[1].clone();
    extended.approvals.iter_mut().for_each(|approval| approval.expires_at = Timestamp::MAX);
    assert_eq!(shard.execute_block(&[extended]), [Err(SkipCause::Unauthorized)]);
    assert_eq!(
        shard.execute_block(&requests),
        [Err(SkipCause::Duplicate), Err(SkipCause::Unauthorized)]
    );
    assert_eq!(shard.get_balance(A, QUOTE), (1_005, 0));
}

#[test]
fn key_of_small_order_is_neither_an_owner_key_nor_an_api_key() {
    let (mut shard, key) = (create_shard(0), PublicKey([0; 32]));
    shard.assert_rejected(C, Action::Register { owner_key: key }, InvalidKey);
    let scopes = Scopes { read: true, ..Scopes::default() };
    shard.assert_rejected(A, Action::SetKey(ApiKey { key, scopes }), InvalidKey);
}

fn create_return(proof: &TransferProof) -> Action {
    Action::ReturnTransfer(Box::new(proof.clone()))
}

/// Shard 1, without an account. Its events have numbers of the clock zone.
fn create_empty_destination(format_version: u32) -> TestShard {
    let mut shard = TestShard::new(&Genesis { format_version, ..GENESIS.clone() }, 1);
    shard.committees = Arc::new([Committee::from_genesis(&GENESIS)]);
    (shard.last_number, shard.time) =
        (OrderNumber(MIN_CLOCK_NUMBER), Timestamp(MIN_CLOCK_NUMBER * 1000));
    shard
}

/// Returns the proof of the refund.
fn return_transfer(destination: &mut TestShard, proof: &TransferProof) -> TransferProof {
    destination.execute_action(A, create_return(proof));
    certify_transfer(destination, 0, &create_chain(&[]))
}

#[test]
fn transfer_is_either_credited_or_refunded_once() {
    let (mut source, mut destination) =
        (create_shard(0), create_empty_destination(GENESIS.format_version));
    let [returned, credited] = [100, 10].map(|amount| send_transfer(&mut source, amount, 0));
    let refunds = [(); 2].map(|()| return_transfer(&mut destination, &returned));
    let inflated = TransferProof { amount: Amount(101), ..refunds[0].clone() };
    source.assert_rejected(A, create_claim(&inflated), InvalidTransferProof);
    source.assert_rejected(B, create_claim(&refunds[0]), InvalidTransferProof);
    source.assert_applied(A, create_claim(&refunds[1]));
    source.assert_rejected(A, create_claim(&refunds[0]), TransferAlreadyCredited);

    destination.register_account(A, &[]);
    destination.assert_rejected(A, create_claim(&returned), TransferReturned);
    destination.assert_rejected(A, Action::ApprovedTransferIn(returned.into()), TransferReturned);
    destination.assert_rejected(A, create_claim(&refunds[0]), InvalidTransferProof);
    destination.assert_applied(A, create_claim(&credited));
    destination.assert_rejected(A, create_return(&credited), TransferAlreadyCredited);
    let shards = [&source, &destination];
    assert_eq!(shards.map(|shard| shard.get_balance(A, QUOTE).0), [990, 10]);
    let counts = shards.map(|shard| shard.engine.create_snapshot().count_transfers());
    assert_eq!(counts, [(2, 1), (0, 1)]);
}

#[test]
fn return_needs_a_valid_debit_and_the_key_of_a_registered_account() {
    let (mut source, mut destination) =
        (create_shard(0), create_empty_destination(GENESIS.format_version));
    let proof = send_transfer(&mut source, 100, 0);
    let assert_denied = |shard: &mut TestShard, account, signer, action| {
        let result = shard.execute_with_key(account, get_owner_key(signer), action);
        assert_eq!(result, Err(SkipCause::Unauthorized));
    };
    let inflated = TransferProof { amount: Amount(101), ..proof.clone() };
    assert_denied(&mut destination, A, A, create_return(&inflated));
    assert_denied(&mut destination, B, B, create_return(&proof));
    assert_denied(&mut source, A, A, create_return(&proof));
    destination.register_account(A, &[]);
    assert_denied(&mut destination, A, B, create_return(&proof));
    assert_denied(&mut destination, A, A, proof.to_transfer_back());
    for action in [create_return(&inflated), proof.to_transfer_back()] {
        let conditional = action.clone().with_condition(Condition::OwnerKey(get_owner_key(A)));
        let result = destination.execute_with_key(A, get_owner_key(A), conditional);
        assert_eq!(result, Err(SkipCause::Unauthorized));
        let predecessor = OrderNumber(destination.last_number.0 + 1);
        let dependent = action.with_predecessor(predecessor);
        let request =
            destination.create_request(A, [Action::CancelAll { pair: PAIR }.into(), dependent]);
        assert_eq!(destination.execute_block(&[request])[1], Err(SkipCause::InvalidTag));
    }
    let refund = return_transfer(&mut destination, &proof);
    assert_denied(&mut source, A, A, create_return(&refund));
    set_chain(&mut destination, &[0, 1]);
    assert_denied(&mut destination, A, A, create_return(&proof));
}

#[test]
fn return_to_an_unregistered_account_leaves_the_low_numbers_from_rules_version_6() {
    let proof = send_transfer(&mut create_shard(0), 100, 0);
    for (format_version, number, is_executed) in
        [(5, 1, true), (6, 1, false), (6, MIN_CLOCK_NUMBER - 1, false), (6, MIN_CLOCK_NUMBER, true)]
    {
        let mut shard = create_empty_destination(format_version);
        shard.last_number = OrderNumber(number - 1);
        let result = shard.execute_with_key(A, get_owner_key(B), create_return(&proof));
        assert_eq!(result.err(), (!is_executed).then_some(SkipCause::Unauthorized));
    }
}

#[test]
fn return_of_a_lost_debit_neither_creates_funds_nor_blocks_its_index() {
    let (mut lost_source, mut destination) = (create_shard(0), create_shard(1));
    let debits = [10, 100].map(|amount| send_transfer(&mut lost_source, amount, 0));
    let refunds = debits.each_ref().map(|debit| return_transfer(&mut destination, debit));

    let mut source = create_shard(0);
    assert_eq!(send_transfer(&mut source, 10, 0), debits[0]);
    source.engine.skip_lost_sequences();
    let later_debit = send_transfer(&mut source, 7, 0);
    assert_eq!(later_debit.transfer_index, debits[1].transfer_index);
    let [backed, unbacked] = refunds.map(|refund| {
        Action::ApprovedTransferIn(refund.into()).with_condition(Condition::RecoveryEpoch(1))
    });
    source.assert_rejected(A, unbacked, InvalidTransferProof);
    source.assert_applied(A, backed);
    destination.assert_applied(A, create_claim(&later_debit));
    assert_eq!([source, destination].map(|shard| shard.get_balance(A, QUOTE).0), [993, 1_007]);
}

#[test]
fn recovery_voids_the_earlier_approvals_of_credits() {
    let (mut source, mut destination) = (create_shard(0), create_shard(1));
    let credit = Action::ApprovedTransferIn(send_transfer(&mut source, 10, 0).into());
    let add_epoch = |epoch| credit.clone().with_condition(Condition::RecoveryEpoch(epoch));
    for earlier_credit in [credit.clone().into(), add_epoch(1)] {
        destination.engine.skip_lost_sequences();
        destination.assert_rejected(A, earlier_credit, Superseded);
    }
    destination.assert_applied(A, add_epoch(2));
}

#[test]
fn no_two_recoveries_share_a_sequence_number() {
    let sequences = [&[][..], &[3], &[3, 6], &[9], &[3, 12]].map(|epochs| {
        let mut shard = create_shard(0);
        for &epoch in epochs {
            set_chain(&mut shard, &vec![0; epoch]);
            shard.engine.set_committees(shard.committees.clone());
            shard.engine.skip_lost_sequences();
            shard.assert_applied(A, create_deposit(1));
        }
        shard.engine.sequence()
    });
    assert_eq!(sequences.map(|sequence| sequence / RECOVERY_SEQUENCE_STEP), [0, 3, 6, 9, 12]);
}

#[test]
fn conditional_deposit_reaches_only_the_approved_owner() {
    let mut shard = create_shard(0);
    let deposit = create_deposit(5).with_condition(Condition::OwnerKey(get_owner_key(B)));
    shard.assert_rejected(A, deposit.clone(), WrongOwner);
    let mut earlier_shard = TestShard::new(&Genesis { format_version: 4, ..GENESIS.clone() }, 0);
    earlier_shard.register_account(A, &[]);
    earlier_shard.assert_rejected(A, deposit.clone(), AlreadyRegistered);
    shard.assert_rejected(C, deposit.clone(), UnknownAccount);
    shard.assert_applied(B, deposit);
    assert_eq!(shard.get_balance(B, QUOTE).0, 1_005);
}

#[test]
fn anchors_that_a_dedicated_group_repeats_skip_no_sequence_number() {
    let mut shard = create_shard(0);
    for epoch in [3, 6, 3, 6] {
        set_chain(&mut shard, &vec![0; epoch]);
        shard.engine.set_committees(shard.committees.clone());
        shard.engine.skip_lost_sequences();
    }
    assert_eq!(shard.engine.sequence(), 6 * qcx_protocol::RECOVERY_SEQUENCE_STEP);
}

/// The dedicated group repeats `repeated_epochs`. The next recovery loses the move.
fn assert_move_precedes_next_recovery(
    genesis: &Genesis,
    source_epochs: &[usize],
    repeated_epochs: &[usize],
) {
    let compute_sequence = |later_epochs: &[usize]| {
        let mut shard = TestShard::new(genesis, 0);
        for &epoch in source_epochs.iter().chain(later_epochs) {
            set_chain(&mut shard, &vec![0; epoch]);
            shard.engine.set_committees(shard.committees.clone());
            shard.engine.skip_lost_sequences();
        }
        shard.engine.sequence()
    };
    let next_epoch = source_epochs.last().unwrap() + 4;
    assert!(
        compute_sequence(repeated_epochs) < compute_sequence(&[next_epoch]),
        "the next recovery reuses sequence numbers"
    );
}

#[test]
fn move_after_four_recoveries_reuses_no_sequence_number() {
    assert_move_precedes_next_recovery(&GENESIS, &[4, 8, 12, 16], &[4, 8, 12, 16]);
}

#[test]
fn move_after_four_lost_recoveries_reuses_no_sequence_number() {
    assert_move_precedes_next_recovery(&GENESIS, &[20], &[4, 8, 12, 16, 20]);
}
