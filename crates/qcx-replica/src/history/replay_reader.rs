//! Reads the blocks that a restarted replica replays, on several threads and one reply ahead.

use super::store::{BatchStore, StoredChain};
use qcx_protocol::Height;
use std::io;

/// About 45,000 events, which keeps all threads busy between two replies.
const MAX_REPLY_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct ReplayReader {
    /// The height after the last reply, until that height has been read.
    next_height: Option<Height>,
    next_reply: Option<(Height, StoredChain)>,
}

impl ReplayReader {
    pub fn take_reply(
        &mut self,
        store: &mut BatchStore,
        first_height: Height,
    ) -> io::Result<StoredChain> {
        let chain = match self.next_reply.take() {
            Some((height, chain)) if height == first_height => chain,
            _ => store.read_chain(first_height, MAX_REPLY_BYTES)?,
        };
        self.next_height = chain.certificates.last().map(|signed| signed.header.height + 1);
        Ok(chain)
    }

    pub fn can_read_ahead(&self) -> bool {
        self.next_height.is_some()
    }

    pub fn read_ahead(&mut self, store: &mut BatchStore) -> io::Result<()> {
        if let Some(height) = self.next_height.take() {
            let chain = store.read_chain(height, MAX_REPLY_BYTES)?;
            self.next_reply = Some((height, chain));
        }
        Ok(())
    }
}
