//! A node's files outside its disk, in memory. A step of a recovery can crash before any write.

use crate::node::Node;
use qcx_operations::recovery::{Approval, NewKeys, NodeFailure, Plan, Recoveries, RecoveryNode};
use qcx_operations::signing_record::{Signer, SigningRecord};
use qcx_protocol::committee::CommitteeChange;
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::*;
use qcx_replica::disaster_recovery::ChainTip;
use qcx_storage::names::FileName;
use qcx_storage::truncation::truncate_history;
use qcx_storage::wal::{SAVED_WAL_FILE_NAME, WAL_FILE_NAME};
use qcx_storage::{Disk, MemoryDisk};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

/// By the first epoch of each recovery: its surviving heights.
pub(super) type RecoveryFile = BTreeMap<Epoch, BTreeMap<GroupId, Height>>;

#[derive(Clone, Default)]
pub(super) struct NodeFiles {
    pub recoveries: RecoveryFile,
    signing_record: SigningRecord,
    approvals: BTreeMap<u64, Digest>,
    applied_plans: BTreeSet<u64>,
}

/// Runs one step on `node`.
pub(super) struct StoppedNode<'a> {
    node: RefCell<&'a mut Node>,
    files: Rc<RefCell<NodeFiles>>,
    disks: BTreeMap<GroupId, Arc<dyn Disk>>,
    plan_id: u64,
    /// The number of writes that succeed before the step crashes.
    remaining_write_count: Cell<u32>,
}

/// Returns a copy of `disk` as `qcx backup` and `qcx restore` leave it. Only a stopped node's backup
/// has its log, and only a restore of all heights keeps that.
pub(super) fn restore_disk(
    disk: &MemoryDisk,
    has_log: bool,
    end_height: Option<Height>,
) -> MemoryDisk {
    let is_log = |name: &str| [WAL_FILE_NAME, SAVED_WAL_FILE_NAME].contains(&name);
    let copy = disk.copy_files(|name| !is_log(name) || (has_log && end_height.is_none()));
    // A disk without a live log keeps its saved one.
    let _ = copy.rename_file(WAL_FILE_NAME, SAVED_WAL_FILE_NAME);
    if let Some(height) = end_height {
        truncate_history(&copy, height, |name| copy.remove_file(name))
            .expect("the copy has no fault");
    }
    copy
}

fn list_recoveries(file: &RecoveryFile, group: GroupId) -> Recoveries {
    let entries = file.iter();
    entries.map(|(&epoch, heights)| (epoch.into(), heights.get(&group).unwrap_or(&0) + 1)).collect()
}

/// Returns the first height that `file` has abandoned in a chain of `epoch`.
pub(super) fn find_abandoned_height(
    file: &RecoveryFile,
    group: GroupId,
    epoch: Epoch,
) -> Option<Height> {
    list_recoveries(file, group).split_off(&(u64::from(epoch) + 1)).into_values().min()
}

impl<'a> StoppedNode<'a> {
    pub fn new(
        node: &'a mut Node,
        files: Rc<RefCell<NodeFiles>>,
        plan_id: u64,
        write_count: u32,
    ) -> Self {
        let disk: Arc<dyn Disk> = Arc::new(node.disk.clone());
        let disks = BTreeMap::from([(node.context.group, disk)]);
        Self {
            node: RefCell::new(node),
            files,
            disks,
            plan_id,
            remaining_write_count: write_count.into(),
        }
    }

    fn begin_write(&self) -> Result<(), NodeFailure> {
        let count = self.remaining_write_count.get().checked_sub(1).ok_or("the step crashed")?;
        self.remaining_write_count.set(count);
        Ok(())
    }

    fn derive_new_key(&self, role: &str) -> SecretKey {
        derive_test_key(
            role,
            self.plan_id * OPERATOR_COUNT as u64 + self.get_operator().index() as u64,
        )
    }

    fn is_member(&self, committee: &Committee, key: &SecretKey) -> bool {
        committee.operators[self.get_operator().index()].signing_key == key.public_key()
    }
}

impl RecoveryNode for StoppedNode<'_> {
    fn get_operator(&self) -> OperatorId {
        self.node.borrow().context.operator
    }

    fn get_disks(&self) -> &BTreeMap<GroupId, Arc<dyn Disk>> {
        &self.disks
    }

    fn load_former_key(&self) -> Result<SecretKey, NodeFailure> {
        Ok(self.node.borrow().context.signing_key.clone())
    }

    fn load_new_keys(&self, _: bool) -> Result<NewKeys, NodeFailure> {
        let tls_key = self.derive_new_key("recovery-tls").public_key();
        Ok(NewKeys { signing_key: self.derive_new_key("recovery"), tls_key })
    }

    fn open_signer(&self, committee: &Committee) -> Result<Signer, NodeFailure> {
        self.begin_write()?;
        let (record, files) = (self.files.borrow().signing_record.clone(), self.files.clone());
        let save_record = Box::new(move |record: &SigningRecord| {
            files.borrow_mut().signing_record = record.clone();
            Ok(())
        });
        Ok(Signer::new(self.load_former_key()?, committee, record, save_record)?)
    }

    fn list_recoveries(&self, group: GroupId) -> Result<Recoveries, NodeFailure> {
        Ok(list_recoveries(&self.files.borrow().recoveries, group))
    }

    /// The procedure restores a disk whenever it gives its node another `RecoveryFile`.
    fn list_pending_recoveries(&self, _: GroupId) -> Result<Recoveries, NodeFailure> {
        Ok(Recoveries::new())
    }

    fn find_archive(&self, _: GroupId, _: Height) -> Result<Option<String>, NodeFailure> {
        Ok(None)
    }

    fn load_approval(&self) -> Result<Option<Digest>, NodeFailure> {
        Ok(self.files.borrow().approvals.get(&self.plan_id).copied())
    }

    fn save_approval(&self, approval: Approval) -> Result<(), NodeFailure> {
        self.begin_write()?;
        self.files.borrow_mut().approvals.insert(approval.plan_id, approval.digest);
        self.begin_write()
    }

    fn save_committees(&self, chain: &CommitteeChain) -> Result<(), NodeFailure> {
        self.begin_write()?;
        self.node.borrow_mut().configured_committees = chain.clone();
        Ok(())
    }

    fn save_rotations(&self, _: &[CommitteeChange]) -> Result<(), NodeFailure> {
        self.begin_write()
    }

    fn discard_abandoned_history(
        &self,
        epoch: Epoch,
        surviving_heights: &BTreeMap<GroupId, Height>,
    ) -> Result<(), NodeFailure> {
        self.begin_write()?;
        self.files.borrow_mut().recoveries.insert(epoch, surviving_heights.clone());
        self.begin_write()?;
        for (group, disk) in &self.disks {
            let height = surviving_heights.get(group).copied().unwrap_or(0);
            truncate_history(&**disk, height + 1, |name| disk.remove_file(name))?;
            if height == 0 {
                disk.remove_file(&FileName::FinalState.to_string())?;
            }
        }
        self.begin_write()
    }

    fn has_applied_plan(&self) -> Result<bool, NodeFailure> {
        Ok(self.files.borrow().applied_plans.contains(&self.plan_id))
    }

    fn save_application(&self, _: &Plan) -> Result<(), NodeFailure> {
        self.begin_write()?;
        self.files.borrow_mut().applied_plans.insert(self.plan_id);
        Ok(())
    }

    fn has_installed_keys(&self, committee: &Committee) -> Result<bool, NodeFailure> {
        let is_installed = self.is_member(committee, &self.load_former_key()?);
        match is_installed || self.is_member(committee, &self.derive_new_key("recovery")) {
            true => Ok(is_installed),
            false => Err(format!("the node has no key of epoch {}", committee.epoch).into()),
        }
    }

    fn save_sealing_seed(&self, signing_key: PublicKey, seed: [u8; 32]) -> Result<(), NodeFailure> {
        self.begin_write()?;
        self.node.borrow_mut().sealing_seeds.insert(signing_key, seed);
        Ok(())
    }

    fn install_keys(&self, committee: &Committee) -> Result<(), NodeFailure> {
        self.begin_write()?;
        if !self.has_installed_keys(committee)? {
            let key = self.derive_new_key("recovery");
            self.node.borrow_mut().context.signing_key = key;
        }
        Ok(())
    }
}

/// Returns the tip of `disk`, or `None` if its history lacks a batch that `join` needs.
pub(super) fn read_tip(node: &Node, disk: &MemoryDisk) -> Option<ChainTip> {
    let disk: Arc<dyn Disk> = Arc::new(disk.clone());
    ChainTip::read(&node.context.genesis, node.context.group, &disk).ok()
}
