//! The replay of blocks that local history already holds. Nothing is verified, signed or sent.

use qcx_protocol::Height;
use qcx_protocol::header::Header;
use std::collections::BTreeMap;

pub struct Replay {
    /// The newest header in history. The replay must reproduce it, and so all earlier ones.
    pub last_header: Header,
    /// The indexes of the invalid requests in each block that history has read. A block without an
    /// entry, as after a damaged record, is verified again.
    pub invalid_indexes: BTreeMap<Height, Vec<u32>>,
}

impl Replay {
    pub fn new(last_header: Header) -> Self {
        Self { last_header, invalid_indexes: BTreeMap::new() }
    }
}
