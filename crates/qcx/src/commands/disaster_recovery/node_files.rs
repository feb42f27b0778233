//! The files of a stopped node that a disaster recovery reads and replaces.

use crate::json_file::PendingFile;
use anyhow::{Context as _, Result, ensure};
use qcx_config::KeyFile;
use qcx_node::NodeConfig;
use qcx_node::maintenance::{self, GroupDisks, StoppedNode};
use qcx_operations::recovery::{Approval, NewKeys, NodeFailure, Plan, Recoveries, RecoveryNode};
use qcx_operations::signing_record::Signer;
use qcx_protocol::committee::CommitteeChange;
use qcx_protocol::{
    Committee, CommitteeChain, Digest, Epoch, GroupId, Height, OperatorId, PublicKey, SecretKey,
};
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub struct NodeFiles {
    pub node: StoppedNode,
    config: NodeConfig,
    cluster_id: Digest,
    plan_id: u64,
    /// This file exists once the node's disks hold the plan's anchors.
    applied_path: PathBuf,
}

/// New keys and logs belong to the caller, and a node of another user could not read them.
pub fn check_key_owner(key_path: &Path) -> Result<()> {
    let path = key_path.display();
    let owner = key_path.metadata().with_context(|| format!("cannot read {path}"))?.uid();
    ensure!(
        owner == rustix::process::geteuid().as_raw(),
        "{path} belongs to user {owner}. Make that user the owner of its directory and of all files \
         in the data directory, and run this command as that user"
    );
    Ok(())
}

fn get_new_key_path(key_path: &Path, plan_id: u64) -> PathBuf {
    key_path.with_extension(format!("recovery-{plan_id}.key"))
}

/// Returns `config` with the key files that belong to `committee`. Those are the new ones after an
/// interrupted `apply` or `abandon`.
fn select_keys(config: &NodeConfig, plan_id: u64, committee: &Committee) -> Result<NodeConfig> {
    let mut config = config.clone();
    let keys = committee.operators.each_ref().map(|member| [member.signing_key, member.tls_key]);
    let is_member = |path: &Path| -> Result<bool> {
        Ok(keys.as_flattened().contains(&KeyFile::load(path)?.public_key()))
    };
    for path in [&mut config.signing_key_file, &mut config.tls_key_file] {
        let new_path = get_new_key_path(path, plan_id);
        if new_path.try_exists()? && is_member(&new_path)? {
            *path = new_path;
        } else {
            ensure!(
                is_member(path)?,
                "neither {} nor {} holds an operator's key of epoch {}",
                path.display(),
                new_path.display(),
                committee.epoch
            );
        }
    }
    Ok(config)
}

impl NodeFiles {
    /// `committee` is the latest one of `committee.toml`.
    pub fn open(
        config_path: &Path,
        config: &NodeConfig,
        committee: &Committee,
        plan: &Plan,
    ) -> Result<Self> {
        Ok(Self {
            node: StoppedNode::open(&select_keys(config, plan.id, committee)?)?,
            config: config.clone(),
            cluster_id: committee.cluster_id,
            plan_id: plan.id,
            applied_path: config_path.with_extension(format!("recovery-{}.json", plan.id)),
        })
    }

    /// Returns each key file that belongs to `committee`, with the path from which the node reads it.
    fn list_key_moves(&self, committee: &Committee) -> Result<[(PathBuf, &PathBuf); 2]> {
        let selected = select_keys(&self.config, self.plan_id, committee)?;
        Ok([
            (selected.signing_key_file, &self.config.signing_key_file),
            (selected.tls_key_file, &self.config.tls_key_file),
        ])
    }
}

/// Keeps the causes of `error`, which a boxed `anyhow::Error` would omit from its message.
fn flatten_error(error: anyhow::Error) -> NodeFailure {
    format!("{error:#}").into()
}

impl RecoveryNode for NodeFiles {
    fn get_operator(&self) -> OperatorId {
        self.node.operator
    }

    fn get_disks(&self) -> &GroupDisks {
        &self.node.disks
    }

    fn load_former_key(&self) -> Result<SecretKey, NodeFailure> {
        Ok(KeyFile::load(&self.config.signing_key_file)?.to_secret_key())
    }

    fn load_new_keys(&self, may_create: bool) -> Result<NewKeys, NodeFailure> {
        let load_key = |key_path| -> Result<_, NodeFailure> {
            let path = get_new_key_path(key_path, self.plan_id);
            if may_create && !path.try_exists()? {
                KeyFile::generate().save(&path)?;
            }
            Ok(KeyFile::load(&path).map_err(|error| {
                format!("copy the new keys from the operator's node that joined first: {error}")
            })?)
        };
        Ok(NewKeys {
            signing_key: load_key(&self.config.signing_key_file)?.to_secret_key(),
            tls_key: load_key(&self.config.tls_key_file)?.public_key(),
        })
    }

    fn open_signer(&self, committee: &Committee) -> Result<Signer, NodeFailure> {
        Ok(Signer::open(&self.config.signing_key_file, committee)?)
    }

    fn list_recoveries(&self, group: GroupId) -> Result<Recoveries, NodeFailure> {
        Ok(self.node.list_recoveries(&self.config, group)?)
    }

    fn list_pending_recoveries(&self, group: GroupId) -> Result<Recoveries, NodeFailure> {
        Ok(self.node.list_pending_recoveries(&self.config, group)?)
    }

    fn find_archive(&self, group: GroupId, height: Height) -> Result<Option<String>, NodeFailure> {
        let has_batch = self.node.has_restorable_batch(&self.config, group, height)?;
        Ok(self
            .config
            .archive
            .as_ref()
            .filter(|_| has_batch)
            .map(|archive| archive.location.to_string()))
    }

    fn load_approval(&self) -> Result<Option<Digest>, NodeFailure> {
        Ok(maintenance::load_approval(&self.config, self.plan_id)?)
    }

    fn save_approval(&self, approval: Approval) -> Result<(), NodeFailure> {
        let Approval { plan_id, previous_epoch, digest } = approval;
        Ok(maintenance::save_approval(
            &self.config,
            self.cluster_id,
            plan_id,
            previous_epoch,
            digest,
        )?)
    }

    fn save_committees(&self, chain: &CommitteeChain) -> Result<(), NodeFailure> {
        let path = qcx_config::get_committee_path(&self.config.genesis_file);
        Ok(qcx_config::save_committees(&path, chain)?)
    }

    fn save_rotations(&self, changes: &[CommitteeChange]) -> Result<(), NodeFailure> {
        Ok(maintenance::save_rotations(&self.config.genesis_file, changes)?)
    }

    fn discard_abandoned_history(
        &self,
        epoch: Epoch,
        surviving_heights: &BTreeMap<GroupId, Height>,
    ) -> Result<(), NodeFailure> {
        Ok(self.node.discard_abandoned_history(&self.config, epoch, surviving_heights)?)
    }

    fn has_applied_plan(&self) -> Result<bool, NodeFailure> {
        Ok(self.applied_path.try_exists()?)
    }

    fn save_application(&self, plan: &Plan) -> Result<(), NodeFailure> {
        PendingFile::create(&self.applied_path)
            .and_then(|file| file.write_json(plan))
            .map_err(flatten_error)
    }

    fn has_installed_keys(&self, committee: &Committee) -> Result<bool, NodeFailure> {
        let moves = self.list_key_moves(committee).map_err(flatten_error)?;
        Ok(moves.iter().all(|(source_path, path)| source_path == *path))
    }

    fn save_sealing_seed(&self, signing_key: PublicKey, seed: [u8; 32]) -> Result<(), NodeFailure> {
        let path = qcx_config::get_sealing_seed_path(
            &self.config.signing_key_file.with_file_name(""),
            &signing_key,
        );
        Ok(if path.try_exists()? { Ok(()) } else { KeyFile::from_seed(seed).save(&path) }?)
    }

    fn install_keys(&self, committee: &Committee) -> Result<(), NodeFailure> {
        for (source_path, path) in self.list_key_moves(committee).map_err(flatten_error)? {
            replace_file(&source_path, path)
                .map_err(|error| format!("cannot replace {}: {error}", path.display()))?;
        }
        Ok(())
    }
}

/// The rename is durable on return. It does nothing if both paths are equal.
fn replace_file(source_path: &Path, path: &Path) -> std::io::Result<()> {
    std::fs::rename(source_path, path)?;
    std::fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}
