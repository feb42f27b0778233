use crate::chain::{CONTEXTS, Chain, GROUP, create_order, sign_by_quorum};
use qcx_consensus::QuorumCertificate;
use qcx_protocol::event::{Action, Event, Side};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::*;
use qcx_replica::disaster_recovery::{ChainTip, StoredChain};

#[test]
fn credit_whose_outcome_lags_at_the_end_of_history_needs_its_debit() {
    let (mut chain, source) = (Chain::new(1), GroupId(1));
    let orders = Vec::from_iter((1..=50_000).map(|number| create_order(number, Side::Buy)));
    chain.append_block(
        orders.chunks(250).map(|events| chain.sign_request(1, events.to_vec())).collect(),
    );
    let header = Header { group: source, height: 5, ..chain.batches[0].certificate.header };
    let action = Action::TransferIn(Box::new(TransferProof {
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
    }));
    chain.append_block(vec![chain.sign_request(2, vec![Event { number: OrderNumber(9), action }])]);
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
        let source_tip = ChainTip { height, log_blocks: vec![certificate], ..tip.clone() };
        let tips = [(GROUP, &tip), (source, &source_tip)].into();
        let credit = surviving.find_unbacked_credit(&tips, &CONTEXTS[0].committees.get_chain());
        assert_eq!(credit.unwrap().map(|credit| credit.height), expected);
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
