//! The files of one stopped node, as the steps of a recovery use them.

use super::{NodeFailure, Plan};
use crate::signing_record::Signer;
use qcx_protocol::committee::CommitteeChange;
use qcx_protocol::{
    Committee, CommitteeChain, Digest, Epoch, GroupId, Height, OperatorId, PublicKey, SecretKey,
};
use qcx_storage::Disk;
use std::collections::BTreeMap;
use std::sync::Arc;

/// By the first epoch of each earlier recovery: the first height of one group that it abandoned.
pub type Recoveries = BTreeMap<u64, Height>;

/// The keys that an operator has after a plan.
pub struct NewKeys {
    pub signing_key: SecretKey,
    pub tls_key: PublicKey,
}

/// One version of a plan that a node has approved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Approval {
    pub plan_id: u64,
    pub previous_epoch: Epoch,
    /// Covers the key changes, the anchors and the lost groups.
    pub digest: Digest,
}

/// The node must not start while this value exists. Each method that changes a file returns only
/// once the change is durable, and can be repeated after a crash.
pub trait RecoveryNode {
    fn get_operator(&self) -> OperatorId;

    /// Returns the disk of each hosted group.
    fn get_disks(&self) -> &BTreeMap<GroupId, Arc<dyn Disk>>;

    /// Returns the signing key from before the plan.
    fn load_former_key(&self) -> Result<SecretKey, NodeFailure>;

    /// Creates the keys if they are absent and `may_create` is set.
    fn load_new_keys(&self, may_create: bool) -> Result<NewKeys, NodeFailure>;

    /// Opens the former key with the record of the committee changes that it has signed.
    fn open_signer(&self, committee: &Committee) -> Result<Signer, NodeFailure>;

    fn list_recoveries(&self, group: GroupId) -> Result<Recoveries, NodeFailure>;

    /// Returns those of `list_recoveries` that the disk of the hosted `group` has not applied.
    fn list_pending_recoveries(&self, group: GroupId) -> Result<Recoveries, NodeFailure>;

    /// Returns the archive's location if a restore from it would add a batch at or above `height`.
    fn find_archive(&self, group: GroupId, height: Height) -> Result<Option<String>, NodeFailure>;

    /// Returns the `Approval::digest` that `save_approval` has stored for this plan.
    fn load_approval(&self) -> Result<Option<Digest>, NodeFailure>;

    /// From now on, the node must refuse to start until it knows a later recovery.
    fn save_approval(&self, approval: Approval) -> Result<(), NodeFailure>;

    /// From now on, the node must refuse to start with a key that `chain` has retired.
    fn save_committees(&self, chain: &CommitteeChain) -> Result<(), NodeFailure>;

    /// Records that `changes` abandon no batch.
    fn save_rotations(&self, changes: &[CommitteeChange]) -> Result<(), NodeFailure>;

    /// Records the recovery that begins `epoch`, and removes the batches above `surviving_heights`.
    /// An absent group keeps no batch, and not its shard's final state either.
    fn discard_abandoned_history(
        &self,
        epoch: Epoch,
        surviving_heights: &BTreeMap<GroupId, Height>,
    ) -> Result<(), NodeFailure>;

    /// Whether `save_application` was called for this plan.
    fn has_applied_plan(&self) -> Result<bool, NodeFailure>;

    /// Records, outside the disks, that they hold the plan's anchors.
    fn save_application(&self, plan: &Plan) -> Result<(), NodeFailure>;

    /// Whether the node's keys in use are those of `committee`. Fails if its new keys are not either.
    fn has_installed_keys(&self, committee: &Committee) -> Result<bool, NodeFailure>;

    /// Keeps the sealing seed of the former `signing_key`. The node gives it to its replicas at each start.
    fn save_sealing_seed(&self, signing_key: PublicKey, seed: [u8; 32]) -> Result<(), NodeFailure>;

    /// Replaces the former keys, unless they belong to `committee`.
    fn install_keys(&self, committee: &Committee) -> Result<(), NodeFailure>;
}
