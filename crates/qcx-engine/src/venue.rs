//! The immutable configuration that all shards share.

use qcx_protocol::{Committee, Genesis};
use std::sync::Arc;

#[derive(Debug)]
pub struct Venue {
    pub(crate) genesis: Genesis,
    pub(crate) genesis_committee: Committee,
}

impl Venue {
    /// `genesis` must have passed `Genesis::validate`.
    pub fn new(genesis: &Genesis) -> Arc<Self> {
        let genesis_committee = Committee::from_genesis(genesis);
        Arc::new(Self { genesis: genesis.clone(), genesis_committee })
    }
}
