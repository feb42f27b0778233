//! The immutable configuration that all shards share.

use qcx_protocol::controls::Authorities;
use qcx_protocol::{Committee, Genesis};
use std::sync::Arc;

#[derive(Debug)]
pub struct Venue {
    pub(crate) genesis: Genesis,
    pub(crate) genesis_committee: Committee,
    pub(crate) genesis_authorities: Authorities,
}

impl Venue {
    /// `genesis` must have passed `Genesis::validate`.
    pub fn new(genesis: &Genesis) -> Arc<Self> {
        let genesis_committee = Committee::from_genesis(genesis);
        Arc::new(Self {
            genesis: genesis.clone(),
            genesis_committee,
            genesis_authorities: Authorities::from_genesis(genesis),
        })
    }
}
