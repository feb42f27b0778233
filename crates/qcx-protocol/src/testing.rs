//! A deterministic venue with publicly known keys, for tests and simulations.

use crate::committee::{CertifiedCommitteeChange, CommitteeChange, Operator, OperatorSignature};
use crate::event::Action;
use crate::genesis::{Authority, GENESIS_FORMAT_VERSION, Market};
use crate::hash::HashDomain;
use crate::header::Header;
use crate::open_enum::OpenEnum;
use crate::outcome::Outcome;
use crate::request::Request;
use crate::signature::Statement;
use crate::*;
use serde::de::DeserializeOwned;

pub fn derive_test_seed(role: &str, index: u64) -> [u8; 32] {
    HashDomain::new("qcx/1/test-key").hash_value(&(role, index)).0
}

/// `create_test_genesis` uses the roles `operator`, `tls`, `custodian` and `administrator`.
pub fn derive_test_key(role: &str, index: u64) -> SecretKey {
    SecretKey::from_seed(&derive_test_seed(role, index))
}

/// Shard `i` is in group `i % group_count` and lists pair `i`, named `A<i>-USD`, with a tick and a
/// lot of 1. USD is asset 0 and `A<i>` is asset `i + 1`. Both authorities are 2 of 3.
pub fn create_test_genesis(shard_count: u16, group_count: u16) -> Genesis {
    let create_authority = |role: &str| Authority {
        threshold: 2,
        keys: (0..3).map(|index| derive_test_key(role, index).public_key()).collect(),
    };
    let create_market = |index: u16| Market {
        pair: PairId(index.into()),
        name: format!("A{index}-USD"),
        shard: ShardId(index),
        base: AssetId(u32::from(index) + 1),
        quote: AssetId(0),
        tick_size: Amount::ONE,
        lot_size: Amount::ONE,
    };
    let base_assets = (0..shard_count).map(|index| format!("A{index}"));
    Genesis {
        format_version: GENESIS_FORMAT_VERSION,
        name: "test".to_owned(),
        checkpoint_interval: genesis::DEFAULT_CHECKPOINT_INTERVAL,
        shard_groups: (0..shard_count).map(|index| GroupId(index % group_count)).collect(),
        assets: std::iter::once("USD".to_owned()).chain(base_assets).collect(),
        operators: std::array::from_fn(|index| Operator {
            name: format!("operator-{index}"),
            signing_key: derive_test_key("operator", index as u64).public_key(),
            tls_key: derive_test_key("tls", index as u64).public_key(),
            sealing_key: None,
        }),
        custodians: create_authority("custodian"),
        administrators: create_authority("administrator"),
        markets: (0..shard_count).map(create_market).collect(),
        dynamic_bands: None,
    }
}

/// Gives each operator of a genesis from `create_test_genesis` its sealing key.
pub fn add_test_sealing_keys(mut genesis: Genesis) -> Genesis {
    for (operator, index) in genesis.operators.iter_mut().zip(0..) {
        let signing_key = derive_test_key("operator", index);
        operator.sealing_key = Some(signing_key.derive_sealing_key().public_key());
    }
    genesis
}

/// Signs with the keys that `seats` hold in the latest epoch of a chain from `append_test_change`.
pub fn sign_as_test_committee(
    chain: &CommitteeChain,
    seats: &[OperatorId],
    statement: &impl Statement,
) -> Vec<OperatorSignature> {
    let sign_share = |&operator: &OperatorId| {
        let key = match chain.changes().iter().rfind(|certified| certified.change.seat == operator)
        {
            Some(certified) => derive_test_key("successor", certified.change.epoch.into()),
            None => derive_test_key("operator", operator.index() as u64),
        };
        OperatorSignature { operator, signature: key.sign(&chain.latest().cluster_id, statement) }
    };
    seats.iter().map(sign_share).collect()
}

/// Gives `seat` the keys of the roles `successor` and `successor-tls`, indexed by the new epoch.
/// The successor has a sealing key if the seat has had one.
pub fn append_test_change(chain: &mut CommitteeChain, seat: OperatorId) {
    let has_sealing_key = chain.latest().operators[seat.index()].sealing_key.is_some();
    append_test_change_with(chain, seat, has_sealing_key);
}

pub fn append_test_change_with(
    chain: &mut CommitteeChain,
    seat: OperatorId,
    has_sealing_key: bool,
) {
    let epoch = chain.epoch() + 1;
    let [signing_key, tls_key] =
        ["successor", "successor-tls"].map(|role| derive_test_key(role, epoch.into()).public_key());
    let sealing_key = has_sealing_key
        .then(|| derive_test_key("successor", epoch.into()).derive_sealing_key().public_key());
    let operator =
        Operator { name: format!("successor-{epoch}"), signing_key, tls_key, sealing_key };
    let change = CommitteeChange { epoch, seat, operator };
    let signatures = sign_as_test_committee(chain, &seat.peers(), &change);
    let certified = CertifiedCommitteeChange { change, signatures };
    chain.apply_changes(&[certified]).expect("the chain starts from create_test_genesis");
}

/// Its digests and its time are zero.
pub fn create_test_header(epoch: Epoch, group: u16, height: Height) -> Header {
    let [parent, block, requests_digest, outcomes_root, state_root] = [Digest::ZERO; 5];
    let (group, time) = (GroupId(group), Timestamp::ZERO);
    Header { epoch, group, height, parent, block, requests_digest, time, outcomes_root, state_root }
}

/// Returns `request` with a signature of zeros, for code that does not verify signatures.
pub fn create_unsigned_request(request: &Request) -> SignedRequest {
    SignedRequest::encode_parts(std::slice::from_ref(request), |_| Signature([0; 64]))
        .expect("request is within the limits")
}

/// Returns `Action::Echo` of a build with the feature `next-rules`, also in a build without it.
pub fn create_echo_action(value: u64) -> Action {
    decode_echo_variant(value)
}

/// Returns the outcome of `create_echo_action(value)`.
pub fn create_echo_outcome(value: u64) -> Outcome {
    decode_echo_variant(value)
}

fn decode_echo_variant<T: OpenEnum + DeserializeOwned>(value: u64) -> T {
    // The variant is the last before `Unrecognized`, or has its position in a build that lacks it.
    let variant_count = codec::count_variants(|counter| T::deserialize_derived(counter));
    let position = variant_count - 1 - u32::from(cfg!(feature = "next-rules"));
    codec::decode(&codec::encode(&(T::convert_position(position), codec::encode(&value))))
        .expect("every variant with a length decodes")
}

/// Returns copies of `requests` in one buffer, as a frontend reads them.
pub fn share_buffer(requests: &[crate::SignedRequest]) -> Vec<crate::SignedRequest> {
    let mut buffer = crate::RequestBuffer::default();
    for request in requests {
        let unhashed = crate::UnhashedRequest::from_bytes(request.as_bytes());
        buffer.push_request(&unhashed.expect("the bytes have been parsed before"));
    }
    buffer.hash_requests().collect()
}
