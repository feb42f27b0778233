use super::operator::OperatorDescriptor;
use crate::context::Context;
use crate::failure::{Failure, FailureKind};
use crate::json_file::{PendingFile, read_json};
use crate::report::{Report, join_values};
use crate::session::Session;
use anyhow::{Context as _, Result, ensure};
use qcx_client::Wait;
use qcx_node::NodeStatus;
use qcx_operations::signing_record::{Signer, SigningRound};
use qcx_protocol::committee::{CertifiedCommitteeChange, CommitteeChange, OperatorSignature};
use qcx_protocol::message::get_min_protocol_version;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{Committee, CommitteeChain, Digest, OperatorId, QUORUM};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const FORMAT_VERSION: u32 = 1;
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Replace an operator or rotate its keys, with the signatures of three current operators
///
/// --cluster names a directory with genesis.toml and, after the first change, committee.toml.
#[derive(clap::Args)]
#[command(after_help = "Example:
  qcx committee propose change.json --seat 3 --operator new/operator.toml -C /etc/qcx
  qcx committee sign change.json --key /etc/qcx/signing.key -C /etc/qcx    (three operators)
  qcx committee submit change.json --node 127.0.0.1:7102 -C /etc/qcx       (every operator)")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the operators of the latest epoch in committee.toml
    Show,
    /// Write an unsigned proposal for the next epoch
    Propose {
        /// The proposal file to write
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// The seat to change, from 0 to 3
        #[arg(long)]
        seat: u8,
        /// The descriptor that `qcx operator` wrote for the new keys
        #[arg(long = "operator", value_name = "FILE")]
        descriptor_path: PathBuf,
        /// Give the seat its first sealing key. Orders are sealed once all four seats have one
        ///
        /// Programs of release 0.3.0 cannot read such a change, so rules version 5 must be active. Once
        /// any seat has a sealing key, every successor gets one.
        #[arg(long = "seal")]
        starts_sealing: bool,
    },
    /// Add an operator's signature to a proposal, offline
    ///
    /// Two certified changes for one epoch would split the venue. So the change is recorded beside
    /// the key file, and the key signs another change for that epoch only after `supersede`.
    Sign {
        #[command(flatten)]
        files: SignerFiles,
        /// After `supersede`: the seat whose report is missing or false. It counts as the one faulty operator
        #[arg(long, value_name = "SEAT")]
        faulty_operator: Option<u8>,
    },
    /// Report what this key has signed, so that a proposal can replace ones that cannot be certified
    ///
    /// All operators run it on one file in turn, and then run `sign`.
    Supersede(SignerFiles),
    /// Add a signed change to committee.toml. Nodes that use the directory apply it irrevocably
    Submit {
        /// The proposal, or its separately signed copies
        #[arg(value_name = "FILE", required = true)]
        paths: Vec<PathBuf>,
        /// Wait until each group of the node with this status address has committed the epoch
        #[arg(long = "node", value_name = "HOST:PORT")]
        status_addresses: Vec<String>,
    },
}

#[derive(clap::Args)]
struct SignerFiles {
    /// The proposal file to update
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// The operator's current signing key
    #[arg(long = "key", value_name = "FILE")]
    key_path: PathBuf,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposal {
    format_version: u32,
    cluster_id: Digest,
    change: CommitteeChange,
    signatures: Vec<OperatorSignature>,
    #[serde(default, skip_serializing_if = "SigningRound::is_empty")]
    round: SigningRound,
}

impl Proposal {
    fn load(path: &Path, chain: &CommitteeChain) -> Result<Self> {
        let describe_error = || format!("{} is not a valid committee proposal", path.display());
        let proposal: Self = read_json(path)?.with_context(describe_error)?;
        proposal.validate(chain).with_context(describe_error)?;
        Ok(proposal)
    }

    fn get_signing_committee<'a>(&self, chain: &'a CommitteeChain) -> Result<&'a Committee> {
        let (epoch, known_epoch) = (self.change.epoch, chain.epoch());
        (epoch.checked_sub(1).and_then(|previous| chain.get_committee(previous).ok())).with_context(
            || format!("epoch is {epoch}, but committee.toml ends at epoch {known_epoch}"),
        )
    }

    fn validate(&self, chain: &CommitteeChain) -> Result<()> {
        let Self { format_version, cluster_id, change, signatures, .. } = self;
        ensure!(
            *format_version == FORMAT_VERSION,
            "format_version is {format_version}; expected {FORMAT_VERSION}"
        );
        let expected_id = chain.latest().cluster_id;
        ensure!(*cluster_id == expected_id, "cluster_id is {cluster_id}; expected {expected_id}");
        let committee = self.get_signing_committee(chain)?;
        let known = chain.changes().get(committee.epoch as usize);
        ensure!(
            known.is_none_or(|known| known.change == *change),
            "committee.toml has a different change for epoch {}",
            change.epoch
        );
        committee.check_proposed_keys(change)?;
        for share in signatures {
            committee.verify_signature(share.operator, change, &share.signature)?;
        }
        Ok(())
    }

    fn add_signatures(&mut self, signatures: impl IntoIterator<Item = OperatorSignature>) {
        self.signatures.extend(signatures);
        self.signatures.sort_by_key(|share| share.operator);
        self.signatures.dedup_by_key(|share| share.operator);
    }

    fn describe(&self, chain: &CommitteeChain) -> Result<Report> {
        let CommitteeChange { epoch, seat, operator } = &self.change;
        let previous = &self.get_signing_committee(chain)?.operators[seat.index()];
        let signature_count = self.signatures.len();
        let sealing_line = (operator.sealing_key)
            .map_or(String::new(), |key| format!("Sealing key {key:.64}...\n"));
        let text = format!(
            "Epoch {epoch}: seat {seat} changes from {:?} to {:?}\nSigning key {}\nTLS key     {}\n\
             {sealing_line}Signatures: {signature_count} of {QUORUM} required",
            previous.name, operator.name, operator.signing_key, operator.tls_key
        );
        let fields = json!({"change": self.change, "signature_count": signature_count});
        Ok(append_round(Report::new(text, fields), &self.round))
    }
}

pub fn run(context: &Context, Arguments { command }: Arguments) -> Result<Report> {
    let chain = context.load_committees(&context.load_genesis()?)?;
    match command {
        Command::Show => Ok(describe_committee(chain.latest())),
        Command::Propose { path, seat, descriptor_path, starts_sealing } => {
            ensure!(!path.exists(), "{} already exists", path.display());
            let has_begun = chain.latest().operators.iter().any(|it| it.sealing_key.is_some());
            if starts_sealing && !has_begun {
                check_clients_read_sealing_keys(context)?;
            }
            let has_sealing_key = starts_sealing || has_begun;
            let OperatorDescriptor { operator, .. } =
                OperatorDescriptor::load(&descriptor_path, has_sealing_key)?;
            let proposal = Proposal {
                format_version: FORMAT_VERSION,
                cluster_id: chain.latest().cluster_id,
                change: CommitteeChange {
                    epoch: chain.epoch() + 1,
                    seat: seat.try_into()?,
                    operator,
                },
                signatures: Vec::new(),
                round: SigningRound::default(),
            };
            proposal.validate(&chain)?;
            PendingFile::create(&path)?.write_json(&proposal)?;
            proposal.describe(&chain)
        }
        Command::Sign { files, faulty_operator } => {
            let faulty_operator = faulty_operator.map(OperatorId::try_from).transpose()?;
            update_proposal(&chain, &files, |proposal, signer| {
                let changes = std::slice::from_ref(&proposal.change);
                let signature = signer.sign_changes(changes, &proposal.round, faulty_operator)?[0];
                proposal.add_signatures([OperatorSignature { operator: signer.seat, signature }]);
                Ok(())
            })
        }
        Command::Supersede(files) => update_proposal(&chain, &files, |proposal, signer| {
            Ok(signer.join_round(std::slice::from_ref(&proposal.change), &mut proposal.round)?)
        }),
        Command::Submit { paths, status_addresses } => {
            submit_change(context, chain, &paths, &status_addresses)
        }
    }
}

/// A client of protocol 1 cannot decode a change that has a sealing key, and no change can be undone.
fn check_clients_read_sealing_keys(context: &Context) -> Result<()> {
    let version = get_min_protocol_version(RulesVersion::V5);
    if get_min_protocol_version(context.load_genesis()?.get_initial_rules()) >= version {
        return Ok(());
    }
    let session = Session::open(context)?;
    for shard in session.list_shards() {
        session.connect_shard(shard)?;
        ensure!(
            session.client.requires_protocol(shard, version).wait()?,
            "the nodes of shard {shard} still serve clients of release 0.3.0, which cannot read a \
             sealing key; upgrade those clients and run `qcx admin activate-rules` before --seal"
        );
    }
    Ok(())
}

fn describe_committee(committee @ Committee { epoch, operators, .. }: &Committee) -> Report {
    let rows = operators.iter().enumerate().map(|(seat, operator)| {
        json!({"seat": seat, "name": operator.name, "signing_key": operator.signing_key,
            "has_sealing_key": operator.sealing_key.is_some()})
    });
    let columns = ["seat", "name", "signing_key", "has_sealing_key"];
    let table = Report::from_rows("operators", &columns, rows.collect());
    let is_sealing = committee.is_sealing();
    let text =
        format!("Epoch {epoch}\nOrders are {}", if is_sealing { "sealed" } else { "not sealed" });
    Report::new(text, json!({"epoch": epoch, "is_sealing": is_sealing})).merge("\n", table)
}

fn update_proposal(
    chain: &CommitteeChain,
    SignerFiles { path, key_path }: &SignerFiles,
    update: impl FnOnce(&mut Proposal, &mut Signer) -> Result<()>,
) -> Result<Report> {
    let mut proposal = Proposal::load(path, chain)?;
    let mut signer = Signer::open(key_path, proposal.get_signing_committee(chain)?)?;
    let file = PendingFile::create(path)?;
    update(&mut proposal, &mut signer)?;
    file.write_json(&proposal)?;
    proposal.describe(chain)
}

fn submit_change(
    context: &Context,
    mut chain: CommitteeChain,
    paths: &[PathBuf],
    status_addresses: &[String],
) -> Result<Report> {
    let mut proposal = Proposal::load(&paths[0], &chain)?;
    for path in &paths[1..] {
        let copy = Proposal::load(path, &chain)?;
        ensure!(copy.change == proposal.change, "{} proposes a different change", path.display());
        proposal.add_signatures(copy.signatures);
    }
    let (report, Proposal { change, signatures, .. }) = (proposal.describe(&chain)?, proposal);
    let (epoch, path) = (change.epoch, context.get_committee_path());
    chain.apply_changes(&[CertifiedCommitteeChange { change: change.clone(), signatures }])?;
    qcx_node::maintenance::save_rotations(&path.with_file_name("genesis.toml"), &[change])?;
    qcx_config::save_committees(&path, &chain)?;
    let saved = format!("Saved {}", path.display());
    for address in status_addresses {
        wait_for_epoch(address, chain.get_committee(epoch)?, context.timeout).map_err(|error| {
            let message =
                format!("{saved}, but {address} has not committed epoch {epoch}: {error:#}");
            Failure::new(FailureKind::Unavailable, message)
        })?;
    }
    Ok(report
        .merge("\n", Report::new(saved, json!({"committee_file": path.display().to_string()}))))
}

fn wait_for_epoch(address: &str, committee: &Committee, timeout: Duration) -> Result<()> {
    let check_status = || {
        let status: NodeStatus =
            serde_json::from_str(&qcx_cluster::fetch_endpoint(address, "/status")?)?;
        ensure!(
            status.cluster_id == committee.cluster_id,
            "it serves cluster {}",
            status.cluster_id
        );
        for group in status.groups {
            let epoch = group.ordering.epoch;
            ensure!(epoch >= committee.epoch, "group {} is in epoch {epoch}", group.group);
        }
        Ok(())
    };
    let started_at = Instant::now();
    loop {
        match check_status() {
            Err(_) if started_at.elapsed() < timeout => std::thread::sleep(STATUS_POLL_INTERVAL),
            result => return result,
        }
    }
}

/// Adds the seats that have run `supersede` to `report`, if there are any.
pub fn append_round(report: Report, round: &SigningRound) -> Report {
    if round.is_empty() {
        return report;
    }
    let seats = round.list_seats();
    let text = format!("Seats that ran `supersede`: {}", join_values(&seats));
    report.merge("\n", Report::new(text, json!({"superseding_seats": seats})))
}
