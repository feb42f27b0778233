//! Everything that a client and a replica must agree on: wire types, their encoding, hashes,
//! signatures, Merkle proofs and receipt verification. No I/O, clock or thread.

pub mod action_properties;
pub mod amount;
pub mod capability;
pub mod codec;
pub mod committee;
pub mod condition;
pub mod controls;
pub mod coverage;
pub mod decode_limit;
pub mod envelope;
pub mod event;
pub mod genesis;
pub mod hash;
pub mod header;
pub mod ids;
pub mod legacy;
pub mod market_data;
pub mod merkle;
pub mod message;
pub mod multi_proof;
pub mod open_enum;
pub mod outcome;
pub mod pair_name;
pub mod prefetch;
pub mod query;
pub mod rate_limit;
pub mod receipt;
pub mod request;
pub mod rules;
pub mod shard_move;
pub mod signature;
pub mod signed_request;
pub mod tag;
pub mod testing;
pub mod time;
pub mod topology;
pub mod trade;
pub mod transfer;
mod wide_amount;

pub use amount::Amount;
pub use committee::{Committee, CommitteeChain};
pub use genesis::Genesis;
pub use hash::Digest;
pub use ids::*;
pub use signature::{PublicKey, SecretKey, Signature};
pub use signed_request::{
    PartBuffer, PartSummary, RequestClass, RequestError, RequestPart, SignedRequest,
    UnhashedRequest,
};
pub use time::Timestamp;
pub use wide_amount::WideAmount;
