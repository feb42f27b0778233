//! Sealed requests, which no single operator can read before their position is final.
//! `docs/sealing.md` describes the scheme.

mod cipher;
mod format;
mod keys;
mod opening;
mod seal;
mod shares;
pub mod testing;

pub use format::{MAX_PLAINTEXT_BYTES, Seal, SealState};
pub(crate) use format::{compute_sealed_digest, has_seal, parse_seal};
pub use keys::{MasterKeys, PairKey, SealingPublicKey, SealingSecretKey, Subkey};
pub use opening::RequestKeys;
pub use seal::SealParameters;
pub use shares::{BlockContext, BlockOpener, BlockShares, PeerReport, is_epoch_accepted};
