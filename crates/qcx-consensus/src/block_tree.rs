//! Uncommitted blocks and their verified QCs, rooted at the last committed block.

use crate::{Block, BlockId, QuorumCertificate};
use qcx_protocol::SignedRequest;
use qcx_sequencer::{Cut, Preview, RequestKey, Sequencer};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

/// Bounds what a lagging replica buffers beyond a gap. Catch-up fetches evicted blocks again.
const MAX_ORPHAN_COUNT: usize = 512;
/// A preview searches the tombstones of each ancestor, so a longer path would take quadratic time.
const MAX_PREVIEW_BLOCK_COUNT: usize = 32;

#[derive(Debug)]
pub struct StoredBlock {
    pub block: Arc<Block>,
    /// Unverified request bodies that came with the block during catch-up.
    pub attached_requests: Vec<SignedRequest>,
    /// The write-ahead log record that holds the block.
    pub wal_sequence: Option<u64>,
    /// Known once the block has been connected to the root.
    cut: Option<Cut>,
    /// It depends only on the block's chain, so it stays valid whatever commits meanwhile.
    preview: OnceLock<Preview>,
}

impl StoredBlock {
    /// Like `Block::apply_to_sequencer`, but repeats no merge of `BlockTree::preview_block`.
    pub fn apply_to_sequencer(&mut self, sequencer: &mut Sequencer) -> Vec<RequestKey> {
        match self.preview.take() {
            Some(preview) => sequencer.adopt_preview(preview),
            None => self.block.apply_to_sequencer(sequencer),
        }
    }
}

#[derive(Debug)]
pub struct BlockTree {
    root: BlockId,
    root_cut: Cut,
    blocks: BTreeMap<BlockId, StoredBlock>,
    certificates: BTreeMap<BlockId, QuorumCertificate>,
    eviction_threshold: usize,
}

impl BlockTree {
    pub fn new(root: BlockId, root_cut: Cut) -> Self {
        let (blocks, certificates) = (BTreeMap::new(), BTreeMap::new());
        Self { root, root_cut, blocks, certificates, eviction_threshold: 0 }
    }

    pub fn root(&self) -> BlockId {
        self.root
    }

    pub fn root_cut(&self) -> &Cut {
        &self.root_cut
    }

    pub fn insert_block(&mut self, id: BlockId, block: Arc<Block>) -> &mut StoredBlock {
        let (attached_requests, wal_sequence, cut, preview) = Default::default();
        let stored = StoredBlock { block, attached_requests, wal_sequence, cut, preview };
        self.blocks.entry(id).or_insert(stored)
    }

    pub fn get_block(&self, id: BlockId) -> Option<&StoredBlock> {
        self.blocks.get(&id)
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &Block> {
        self.blocks.values().map(|stored| &*stored.block)
    }

    pub fn insert_certificate(&mut self, qc: QuorumCertificate) {
        self.certificates.entry(qc.block()).or_insert(qc);
    }

    pub fn get_certificate(&self, id: BlockId) -> Option<&QuorumCertificate> {
        self.certificates.get(&id)
    }

    /// The blocks after the root up to `id`, oldest first, or `None` if they do not connect.
    pub fn find_path(&self, mut id: BlockId) -> Option<Vec<BlockId>> {
        let mut path = Vec::new();
        while id.view > self.root.view {
            path.push(id);
            id = self.blocks.get(&id)?.block.parent;
        }
        path.reverse();
        (id == self.root).then_some(path)
    }

    /// Merges the blocks up to `id` without committing them, and each only once. `sequencer` is the
    /// state after the root. Returns `None` unless `id` is a near descendant of the root.
    pub fn preview_block(&self, sequencer: &Sequencer, id: BlockId) -> Option<&Preview> {
        let path = self.find_path(id).filter(|path| path.len() <= MAX_PREVIEW_BLOCK_COUNT)?;
        let mut previews = Vec::new();
        for id in path {
            let StoredBlock { block, preview, .. } = self.blocks.get(&id)?;
            let preview = preview.get_or_init(|| block.create_preview(sequencer, &previews));
            previews.push(preview);
        }
        previews.pop()
    }

    /// The QCs of the blocks that connect to the root, in view order.
    pub fn list_connected_certificates(&self) -> impl Iterator<Item = &QuorumCertificate> {
        let mut connected_ids = vec![self.root];
        self.blocks.range(self.root..).filter_map(move |(&id, stored)| {
            connected_ids.binary_search(&stored.block.parent).ok()?;
            connected_ids.push(id);
            self.certificates.get(&id)
        })
    }

    /// The cut after block `id`, or `None` if it does not connect to the root.
    pub fn compute_cut(&mut self, id: BlockId) -> Option<Cut> {
        let mut cut = self.root_cut;
        for ancestor in self.find_path(id)? {
            let stored = self.blocks.get_mut(&ancestor)?;
            cut = *stored.cut.get_or_insert_with(|| stored.block.compute_cut(&cut));
        }
        Some(cut)
    }

    /// Makes a child of the root the new root, if its QC is known.
    pub fn commit_child(&mut self, id: BlockId) -> Option<(StoredBlock, QuorumCertificate)> {
        let cut = self.compute_cut(id)?;
        let certificate = self.certificates.get(&id)?.clone();
        let stored = self.blocks.remove(&id)?;
        self.set_root(id, cut);
        Some((stored, certificate))
    }

    pub fn set_root(&mut self, root: BlockId, root_cut: Cut) {
        (self.root, self.root_cut) = (root, root_cut);
        while let Some(entry) =
            self.blocks.first_entry().filter(|entry| entry.key().view <= root.view)
        {
            entry.remove();
        }
        self.certificates = self.certificates.split_off(&root);
    }

    /// Drops all but the newest unconnected blocks and QCs, unless the write-ahead log holds them.
    pub fn evict_orphans(&mut self) {
        if self.blocks.len() + self.certificates.len() < self.eviction_threshold {
            return;
        }
        let is_retained =
            |stored: &StoredBlock| stored.cut.is_some() || stored.wal_sequence.is_some();
        let retained = self.blocks.iter().rfind(|(_, stored)| is_retained(stored));
        let retained_view = retained.map_or(self.root.view, |(id, _)| id.view);
        evict_between(&mut self.blocks, retained_view);
        evict_between(&mut self.certificates, retained_view);
        self.eviction_threshold = self.blocks.len() + self.certificates.len() + MAX_ORPHAN_COUNT;
    }

    /// Returns the block if no write-ahead log record held it before record `sequence`.
    pub fn assign_wal_sequence(&mut self, id: BlockId, sequence: u64) -> Option<Arc<Block>> {
        let stored = self.blocks.get_mut(&id).filter(|stored| stored.wal_sequence.is_none())?;
        stored.wal_sequence = Some(sequence);
        Some(stored.block.clone())
    }

    /// The blocks in the write-ahead log that have no child in it.
    pub fn list_written_leaves(&self) -> BTreeSet<BlockId> {
        let mut leaves = BTreeSet::new();
        for (&id, stored) in self.blocks.iter().filter(|(_, stored)| stored.wal_sequence.is_some())
        {
            leaves.remove(&stored.block.parent);
            leaves.insert(id);
        }
        leaves
    }

    /// The oldest write-ahead log record that holds an uncommitted block.
    pub fn min_wal_sequence(&self) -> Option<u64> {
        self.blocks.values().filter_map(|stored| stored.wal_sequence).min()
    }
}

fn evict_between<T>(map: &mut BTreeMap<BlockId, T>, retained_view: crate::View) {
    if let Some(&newest_evicted) = map.keys().nth_back(MAX_ORPHAN_COUNT) {
        map.retain(|id, _| id.view <= retained_view || *id > newest_evicted);
    }
}
