//! Sealed requests, which no single operator can read before their position is final.
//! `docs/sealing.md` describes the scheme.

mod keys;

pub use keys::{MasterKeys, PairKey, SealingPublicKey, SealingSecretKey, Subkey};
