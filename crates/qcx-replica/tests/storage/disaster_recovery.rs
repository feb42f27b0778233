use crate::chain::{CONTEXTS, Chain, GROUP, create_order, sign_by_quorum};
use crate::checkpoints::open_checkpoints;
use qcx_protocol::event::{Action, Event, Side};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::*;
use qcx_replica::checkpoints::CheckpointInput;
use qcx_replica::disaster_recovery::{ChainTip, find_unbacked_credit};
use qcx_storage::{Disk, MemoryDisk};

fn create_proof(header: Header) -> Box<TransferProof> {
    Box::new(TransferProof {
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
    })
}

/// Its refund would be credited to a source that has never debited the amount.
#[test]
fn return_of_a_transfer_needs_its_debit() {
    for later_block_count in [0, 1500] {
        let (mut chain, source) = (Chain::new(1), GroupId(1));
        let header = Header { group: source, height: 5, ..chain.batches[0].certificate.header };
        let action = Action::ReturnTransfer(create_proof(header));
        chain.append_block(vec![
            chain.sign_request(2, vec![Event { number: OrderNumber(9), action }]),
        ]);
        (0..later_block_count).for_each(|_| chain.append_block(Vec::new()));

        let disk = chain.write_history();
        let tip = ChainTip::read(&CONTEXTS[0].genesis, GROUP, &disk).unwrap();
        for (block, expected) in [(Digest([1; 32]), Some(2)), (header.block, None)] {
            let last_header = Some(chain.batches[0].certificate.clone());
            let source_tip =
                ChainTip { height: 5, last_header, log_blocks: vec![block], ..tip.clone() };
            let tips = [(GROUP, &tip), (source, &source_tip)].into();
            let credit =
                find_unbacked_credit(disk.clone(), &tips, &CONTEXTS[0].committees.get_chain());
            assert_eq!(credit.unwrap().map(|credit| credit.height), expected);
        }
    }
}

#[test]
fn credit_whose_outcome_lags_at_the_end_of_history_needs_its_debit() {
    let (mut chain, source) = (Chain::new(1), GroupId(1));
    let orders = Vec::from_iter((1..=50_000).map(|number| create_order(number, Side::Buy)));
    chain.append_block(
        orders.chunks(250).map(|events| chain.sign_request(1, events.to_vec())).collect(),
    );
    let header = Header { group: source, height: 5, ..chain.batches[0].certificate.header };
    let action = Action::TransferIn(create_proof(header));
    chain.append_block(vec![chain.sign_request(2, vec![Event { number: OrderNumber(9), action }])]);
    assert!(chain.batches[2].leaves.is_empty());

    let disk = chain.write_history();
    let tip = ChainTip::read(&CONTEXTS[0].genesis, GROUP, &disk).unwrap();
    // In the second case, the tip is a certified block that the lost chain abandoned.
    for (height, block, expected) in
        [(4, Digest([1; 32]), Some(3)), (5, Digest([1; 32]), Some(3)), (5, header.block, None)]
    {
        let source_tip = ChainTip { height, log_blocks: vec![block], ..tip.clone() };
        let tips = [(GROUP, &tip), (source, &source_tip)].into();
        let credit = find_unbacked_credit(disk.clone(), &tips, &CONTEXTS[0].committees.get_chain());
        assert_eq!(credit.unwrap().map(|credit| credit.height), expected);
    }
}

#[test]
fn corrupt_checkpoints_do_not_change_the_tip() {
    let (mut chain, disk) = (Chain::new(1), MemoryDisk::new());
    let (mut stage, _) = open_checkpoints(0, &disk);
    for height in 1..=2 {
        stage.send_input(CheckpointInput::Store(chain.create_snapshot()));
        stage.send_input(CheckpointInput::Stored { height });
        stage.advance_time(std::time::Duration::from_secs(1));
        chain.append_block(chain.create_trade());
    }
    let [older, newer] = disk.list_files().unwrap().try_into().unwrap();
    let history = chain.write_history_to(disk.clone());
    let read_tip = || ChainTip::read(&CONTEXTS[0].genesis, GROUP, &history).unwrap();
    let expected = read_tip();
    assert_eq!(expected.height, 3);
    for name in [newer, older] {
        disk.corrupt_byte(&name, 100);
        assert_eq!(read_tip(), expected);
    }
}
