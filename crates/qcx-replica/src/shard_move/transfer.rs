//! Feeds the mirror of one source group through its link, and starts again after any failure.

use super::mirror::{FinalShard, Mirror, MirrorProgress, load_snapshot};
use super::source_link::SourceLink;
use super::{DestinationInput, FinalStateError};
use crate::frontend::KeyChange;
use crate::{Effect, Job, Outbox, ReplicaContext, ReplicaInput};
use qcx_protocol::message::{CallId, NodeMessage};
use qcx_protocol::shard_move::{GroupDefinition, SourceRequest};
use qcx_protocol::{GroupId, ShardId, Timestamp};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// The time between the starts of two attempts. It doubles after each that has cost the source a copy.
const MIN_RESTART_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RESTART_INTERVAL: Duration = Duration::from_secs(8);
/// Each holds an encoded state in both nodes.
const MAX_DOWNLOADS_IN_FLIGHT: usize = 8;

enum Call {
    /// With the chunks so far.
    Snapshot(ShardId, Vec<u8>),
    Proof(ShardId),
}

struct Attempt {
    stream_call: CallId,
    mirror: Mirror,
    unrequested_shards: Vec<ShardId>,
    calls: BTreeMap<CallId, Call>,
}

pub struct Transfer {
    context: ReplicaContext,
    definition: Arc<GroupDefinition>,
    source: GroupId,
    attempt: Option<Attempt>,
    started_at: Timestamp,
    restart_interval: Duration,
}

impl Transfer {
    pub fn new(context: ReplicaContext, definition: Arc<GroupDefinition>, source: GroupId) -> Self {
        Self {
            context,
            definition,
            source,
            attempt: None,
            started_at: Timestamp::ZERO,
            restart_interval: MIN_RESTART_INTERVAL,
        }
    }

    pub fn get_mirror(&self) -> Option<&Mirror> {
        self.attempt.as_ref().map(|attempt| &attempt.mirror)
    }

    pub fn handle_disconnection(&mut self) {
        (self.attempt, self.restart_interval) = (None, MIN_RESTART_INTERVAL);
    }

    fn fail_attempt(&mut self, error: &FinalStateError) {
        let (group, source) = (self.context.group, self.source);
        match error {
            // The source may be an added group that has not started.
            FinalStateError::Refused(_) => tracing::debug!(%group, %source, %error, "no transfer"),
            _ => {
                tracing::warn!(%group, %source, %error, "copying the shards again");
                self.restart_interval = MAX_RESTART_INTERVAL.min(2 * self.restart_interval);
            }
        }
        self.attempt = None;
    }

    pub fn handle_message(
        &mut self,
        message: NodeMessage,
        link: &mut SourceLink,
        outbox: &mut Outbox,
    ) {
        if let Err(error) = self.process_message(message, link, outbox) {
            self.fail_attempt(&error);
        }
    }

    fn process_message(
        &mut self,
        message: NodeMessage,
        link: &mut SourceLink,
        outbox: &mut Outbox,
    ) -> Result<(), FinalStateError> {
        let Some(Attempt { stream_call, mirror, calls, .. }) = &mut self.attempt else {
            return Ok(());
        };
        match message {
            NodeMessage::SourceBlock { call, block } if call == *stream_call => {
                mirror.add_block(*block)?
            }
            NodeMessage::CallRefused { call, cause }
                if call == *stream_call || calls.contains_key(&call) =>
            {
                return Err(FinalStateError::Refused(cause));
            }
            NodeMessage::FinalStateChunk { call, chunk, is_last } => match calls.remove(&call) {
                Some(Call::Proof(shard)) => mirror.add_proof(shard, &chunk)?,
                Some(Call::Snapshot(shard, mut bytes)) => {
                    bytes.extend_from_slice(&chunk);
                    if !is_last {
                        let request = SourceRequest::Snapshot { shard, offset: bytes.len() as u64 };
                        calls.insert(link.send_call(request, outbox), Call::Snapshot(shard, bytes));
                        return Ok(());
                    }
                    calls.insert(
                        link.send_call(SourceRequest::FinalProof(shard), outbox),
                        Call::Proof(shard),
                    );
                    let (context, source, call) = (self.context.clone(), self.source, *stream_call);
                    let load =
                        move || create_input(source, call, load_snapshot(&context, source, &bytes));
                    outbox.push(Effect::Spawn(self.context.group, Job::new_blocking(load)));
                }
                None => {}
            },
            _ => {}
        }
        Ok(())
    }

    /// Returns the changes of the shards' keys since the previous job.
    pub fn apply_result(
        &mut self,
        call: CallId,
        result: Result<MirrorProgress, FinalStateError>,
    ) -> Vec<KeyChange> {
        match (self.attempt.as_mut().filter(|attempt| attempt.stream_call == call), result) {
            (Some(attempt), Ok(mut progress)) => {
                attempt.mirror.add_progress(&mut progress);
                return progress.key_changes;
            }
            (Some(_), Err(error)) => self.fail_attempt(&error),
            (None, _) => {}
        }
        Vec::new()
    }

    /// Returns the shards once their moves are proven.
    pub fn take_final_shards(&mut self) -> Option<Vec<FinalShard>> {
        let attempt = self.attempt.take_if(|attempt| attempt.mirror.is_complete())?;
        let result = attempt.mirror.into_final_shards(&self.context, &self.definition);
        result.inspect_err(|error| self.fail_attempt(error)).ok()
    }

    /// Returns when to call again.
    pub fn send_calls(
        &mut self,
        link: &mut SourceLink,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        let next_attempt_at = self.started_at + self.restart_interval;
        if !link.is_connected {
            return None;
        } else if self.attempt.is_none() && now < next_attempt_at {
            return Some(next_attempt_at);
        }
        let attempt = self.attempt.get_or_insert_with(|| {
            self.started_at = now;
            let shards = Vec::from_iter(self.definition.iter_shards_of_source(self.source));
            Attempt {
                stream_call: link.send_call(SourceRequest::StreamBlocks(shards.clone()), outbox),
                mirror: Mirror::new(shards.len()),
                unrequested_shards: shards,
                calls: BTreeMap::new(),
            }
        });
        let is_download = |call: &&Call| matches!(call, Call::Snapshot(..));
        while !attempt.unrequested_shards.is_empty()
            && attempt.calls.values().filter(is_download).count() < MAX_DOWNLOADS_IN_FLIGHT
            && let Some(shard) = attempt.unrequested_shards.pop()
        {
            let call = link.send_call(SourceRequest::Snapshot { shard, offset: 0 }, outbox);
            attempt.calls.insert(call, Call::Snapshot(shard, Vec::new()));
        }
        None
    }

    pub fn spawn_job(&mut self, outbox: &mut Outbox) {
        if let Some(attempt) = &mut self.attempt
            && let Some(execute) = attempt.mirror.take_job(&self.context)
        {
            let (source, call) = (self.source, attempt.stream_call);
            let job = Job::new(move || create_input(source, call, execute()));
            outbox.push(Effect::Spawn(self.context.group, job));
        }
    }
}

fn create_input(
    source: GroupId,
    call: CallId,
    result: Result<MirrorProgress, FinalStateError>,
) -> ReplicaInput {
    DestinationInput::Mirrored(source, call, result).into()
}
