//! Every combination of envelope fields, valid or not, has the results that it had in release 0.3.0.
//! A difference would change the header of a stored block.

use crate::harness::*;
use qcx_protocol::condition::Condition;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::transfer::TransferProof;

const TRANSCRIPT_DOMAIN: HashDomain = HashDomain::new("transcript");
const TRADE_KEY: PublicKey = PublicKey([7; 32]);
const WITHDRAW_KEY: PublicKey = PublicKey([8; 32]);

fn list_actions() -> [Action; 10] {
    let (asset, amount) = (QUOTE, Amount(1));
    let digest = [&[32][..], &[0; 32]].concat();
    let certificate = [vec![0; 3], digest.repeat(3), vec![0], digest.repeat(2), vec![0]].concat();
    let proof = TransferProof {
        source: ShardId(1),
        transfer_index: 1,
        asset,
        asset_name: "USD".into(),
        amount,
        number: OrderNumber(1),
        sequence: 1,
        feed_index: 1,
        proof: MerkleProof { leaf_index: 0, siblings: Vec::new() },
        certificate: codec::decode(&certificate).unwrap(),
        signer_epoch: 0,
    };
    [
        Action::Place(create_buy(1, 1)),
        Action::CancelAll { pair: PAIR },
        Action::SetDeadManSwitch { timeout_ms: Some(0) },
        Action::Withdraw { asset, amount, address: "x".into() },
        Action::RevokeKey { key: PublicKey([9; 32]) },
        Action::Deposit { asset, amount },
        Action::NoOperation,
        Action::TransferBack { source: ShardId(1), asset, amount },
        Action::TransferIn(proof.clone().into()),
        Action::ReturnTransfer(proof.into()),
    ]
}

/// Encodes every combination of fields for the event `number`, as release 0.3.0 defines them.
fn list_encoded_fields(number: u64) -> Vec<Vec<u8>> {
    let choices = [
        vec![codec::encode(&(32u8, number - 1))],
        vec![codec::encode(&(20u8, number.to_string(), "", 0u64))],
        vec![vec![31, 0], vec![31, 1]],
        [Condition::OwnerKey(get_owner_key(A)), Condition::ExistingAccount]
            .map(|condition| codec::encode(&(33u8, condition)))
            .into(),
    ];
    choices.iter().fold(vec![Vec::new()], |prefixes, values| {
        let extended = values
            .iter()
            .flat_map(|value| prefixes.iter().map(move |prefix| [&prefix[..], value].concat()));
        prefixes.iter().cloned().chain(extended).collect()
    })
}

fn compute_transcript(format_version: u32) -> Digest {
    let mut shard = TestShard::new(&Genesis { format_version, ..GENESIS.clone() }, 0);
    shard.register_account(A, &[(QUOTE, 1_000_000)]);
    for (key, trade) in [(TRADE_KEY, true), (WITHDRAW_KEY, false)] {
        let scopes = Scopes { read: false, trade, withdraw: !trade };
        shard.assert_applied(A, Action::SetKey(ApiKey { key, scopes }));
    }
    let (mut transcript, mut number) = (Vec::new(), 100);
    for action in list_actions() {
        for key in [get_owner_key(A), TRADE_KEY, WITHDRAW_KEY] {
            let mut requests = Vec::new();
            for index in 0..3 * list_encoded_fields(number).len() {
                number += 2;
                let fields = list_encoded_fields(number).swap_remove(index / 3);
                let bytes = [codec::encode(&number), fields, codec::encode(&action)].concat();
                let event = codec::decode(&bytes).unwrap();
                let previous = codec::encode(&(number - 1, Action::CancelAll { pair: PAIR }));
                let events = match index % 3 {
                    0 => vec![codec::decode(&previous).unwrap(), event],
                    _ => vec![event],
                };
                let (shard_id, account, expires_at) = (ShardId(0), A, Timestamp::MAX);
                let statement =
                    ApprovalStatement { shard: shard_id, account, events: &events, expires_at };
                let approvers = 0..2 * usize::from(matches!(action, Action::Deposit { .. }));
                let approvals = Vec::from_iter(approvers.map(|index| {
                    statement.sign(&shard.cluster_id, &derive_test_key("custodian", index as _))
                }));
                let after = (index % 3 == 2).then_some(OrderNumber(number - 5));
                let request =
                    Request { shard: shard_id, account, key, after, expires_at, events, approvals };
                let bytes = [&[0; 64], &codec::encode(&request)[..]].concat();
                requests.push(SignedRequest::from_bytes(&bytes).unwrap().decode_part(0));
            }
            shard.time = shard.time + Duration::from_secs(1);
            shard.leaves.clear();
            shard.engine.execute_parts(requests.iter(), shard.time);
            shard.engine.finish_batch(shard.time, &mut shard.leaves);
            let (engine, leaves) = (&shard.engine, shard.leaves.as_bytes());
            let snapshot = engine.create_snapshot().encode();
            let results =
                (leaves, engine.compute_state_root(), engine.last_batch_work().total(), snapshot);
            codec::encode_into(&results, &mut transcript);
        }
    }
    TRANSCRIPT_DOMAIN.hash_bytes(&transcript)
}

/// The engine of release 0.3.0 has computed the digests, with this file.
#[test]
fn envelopes_have_their_released_results() {
    assert_eq!(
        [1, 2, 3, 4].map(|version| format!("{:.16}", compute_transcript(version))),
        ["ec9cb859f9b7de87", "dc6ae629eb2683bd", "35f320ab037fe2c0", "f66ca9341819a686"]
    );
}
