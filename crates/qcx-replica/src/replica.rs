//! Creates a replica's disk, and opens its stages from that disk.

use crate::checkpoints::{CheckpointConfig, CheckpointInput, CheckpointStage};
use crate::committees::read_stored_changes;
use crate::execution::{Execution, ExecutionConfig, ExecutionError, ExecutionInput};
use crate::follower::Following;
use crate::history::{HistoryConfig, HistoryInput, HistoryStage, LookupInput};
use crate::ordering::{Ordering, OrderingConfig, OrderingInput};
use crate::shard_move::DestinationExecution;
use crate::verification::{Verification, VerificationInput};
use crate::wal_writer::{VotingState, WalInput, WalRecord, WalWriter};
use crate::{Outbox, ReplicaContext, Stage};
use qcx_consensus::Certificates;
use qcx_protocol::codec::{self, DecodeError};
use qcx_protocol::{Epoch, Timestamp};
use qcx_storage::wal::SharedLog;
use qcx_storage::{Disk, LogError, WriteAheadLog};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicaConfig {
    pub ordering: OrderingConfig,
    pub execution: ExecutionConfig,
    pub history: HistoryConfig,
    pub checkpoints: CheckpointConfig,
}

#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error("the data directory is not empty: it holds {0}")]
    AlreadyInitialized(String),
    #[error("added_groups of the topology lacks group {0}")]
    UndefinedGroup(qcx_protocol::GroupId),
    #[error("write-ahead log record {sequence}: {source}")]
    UnreadableRecord { sequence: u64, source: DecodeError },
    #[error("the stored committee changes are invalid: {0}")]
    Committee(#[from] qcx_protocol::committee::CertificateError),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Execution(#[from] ExecutionError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

pub struct Replica {
    pub ordering: Box<dyn Stage<Input = OrderingInput>>,
    pub log: Box<dyn Stage<Input = WalInput>>,
    pub verification: Box<dyn Stage<Input = VerificationInput>>,
    pub execution: Box<dyn Stage<Input = ExecutionInput>>,
    pub history: Box<dyn Stage<Input = HistoryInput>>,
    pub lookups: Box<dyn Stage<Input = LookupInput>>,
    pub checkpoints: Box<dyn Stage<Input = CheckpointInput>>,
}

impl Replica {
    /// Records on an empty disk that this replica has never signed anything. A disk without such a
    /// record belongs to a replica that may have forgotten its votes.
    pub fn initialize(disk: Arc<dyn Disk>, context: &ReplicaContext) -> Result<(), ReplicaError> {
        if let Some(file_name) = disk.list_files()?.pop() {
            return Err(ReplicaError::AlreadyInitialized(file_name));
        }
        let record =
            WalRecord::new(Some(VotingState::default()), Certificates::genesis(context.group));
        Ok(WriteAheadLog::reset(disk)?.write_group(&[(0, &codec::encode(&record))])?)
    }

    /// `seed` must be secret, and different for each start.
    pub fn open(
        context: ReplicaContext,
        config: ReplicaConfig,
        disk: Arc<dyn Disk>,
        seed: [u8; 32],
    ) -> Result<Self, ReplicaError> {
        Self::open_with_shared_log(context, config, disk, seed, None)
    }

    /// Like `open`, and moves the write-ahead log into `shared_log` if there is one.
    pub fn open_with_shared_log(
        context: ReplicaContext,
        config: ReplicaConfig,
        disk: Arc<dyn Disk>,
        seed: [u8; 32],
        shared_log: Option<&SharedLog>,
    ) -> Result<Self, ReplicaError> {
        let group = context.group;
        let changes = read_stored_changes(&*disk)?;
        context.committees.apply_changes(&changes)?;
        let stored_epoch = changes.last().map_or(0, |certified| certified.change.epoch);
        let (log, records) = match context.follower_sources {
            Some(_) => (Box::new(NoLog) as _, Vec::new()),
            None => open_log(&context, &disk, stored_epoch, shared_log)?,
        };

        let verification_time = config.execution.verification_time;
        let restore_state = || -> Result<_, ReplicaError> {
            let (checkpoints, snapshot) =
                CheckpointStage::open(context.clone(), config.checkpoints, disk.clone())?;
            let (ordering_state, execution_state) =
                snapshot.map(|snapshot| (snapshot.ordering, snapshot.execution)).unzip();
            let header = execution_state.as_ref().map(|state| state.header);
            let (context, config) = (context.clone(), config.execution);
            let execution: Box<dyn Stage<Input = ExecutionInput>> = match context.definition.clone()
            {
                None if group.is_added() => return Err(ReplicaError::UndefinedGroup(group)),
                Some(definition) => Box::new(DestinationExecution::new(
                    context,
                    config,
                    disk.clone(),
                    definition,
                    execution_state,
                )?),
                None => Box::new(Execution::new(context, config, execution_state)?),
            };
            Ok((checkpoints, ordering_state.unwrap_or_default(), header, execution))
        };
        let open_history = || HistoryStage::open(context.clone(), config.history, disk.clone());
        let (state, history) = rayon::join(restore_state, open_history);
        let ((checkpoints, ordering_state, header, execution), mut history) = (state?, history?);
        history.prepare_replay(header);
        let height = header.map_or(0, |header| header.height);
        tracing::info!(%group, height, "loaded the newest checkpoint");
        // A follower with one source can get no second signature of a checkpoint.
        let lone_follower = (context.list_peers().len() == 1).then_some(context.operator);
        let checkpoints = checkpoints.with_lost_peer(config.ordering.lost_peer.or(lone_follower));
        let verification = Verification::new(&context);
        let ordering: Box<dyn Stage<Input = OrderingInput>> = match context.follower_sources {
            Some(_) => Box::new(Following::new(context, ordering_state, history.share_history())),
            None => {
                let config = OrderingConfig { verification_time, ..config.ordering };
                Box::new(Ordering::new(context, config, ordering_state, records, seed))
            }
        };
        Ok(Self {
            ordering,
            log,
            verification: Box::new(verification),
            execution,
            lookups: Box::new(history.create_lookup_stage()),
            history: Box::new(history),
            checkpoints: Box::new(checkpoints),
        })
    }
}

/// A follower has no write-ahead log, so on its directory a voter rejoins as after a lost disk.
struct NoLog;

impl Stage for NoLog {
    type Input = WalInput;

    fn handle(&mut self, _: WalInput, _: Timestamp, _: &mut Outbox) {
        unreachable!("a follower writes no log record");
    }

    fn poll(&mut self, _: Timestamp, _: &mut Outbox) -> Option<Timestamp> {
        None
    }
}

type OpenedLog = (Box<dyn Stage<Input = WalInput>>, Vec<(u64, WalRecord)>);

fn open_log(
    context: &ReplicaContext,
    disk: &Arc<dyn Disk>,
    stored_epoch: Epoch,
    shared_log: Option<&SharedLog>,
) -> Result<OpenedLog, ReplicaError> {
    let group = context.group;
    let (log, encoded_records) = match WriteAheadLog::open(disk.clone()) {
        Err(error @ LogError::Corrupt(_)) => {
            tracing::error!(%group, %error, "discarding the write-ahead log and rejoining");
            (WriteAheadLog::reset(disk.clone())?, Vec::new())
        }
        result => result?,
    };
    let records = decode_wal_records(encoded_records.clone())?;
    let writer = match shared_log {
        Some(shared_log) => {
            let partition = shared_log.import_log(group.0, &**disk, &encoded_records)?;
            WalWriter::new(context, partition, disk.clone(), stored_epoch)
        }
        None => WalWriter::new(context, log, disk.clone(), stored_epoch),
    };
    Ok((Box::new(writer), records))
}

pub(crate) fn decode_wal_records(
    records: Vec<(u64, bytes::Bytes)>,
) -> Result<Vec<(u64, WalRecord)>, ReplicaError> {
    let records = records.into_iter().map(|(sequence, bytes)| match codec::decode(&bytes) {
        Ok(record) => Ok((sequence, record)),
        Err(source) => Err(ReplicaError::UnreadableRecord { sequence, source }),
    });
    records.collect()
}
