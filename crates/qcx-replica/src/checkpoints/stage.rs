//! Decides when a checkpoint is written, published, served and installed.

use super::audit_base::AuditBase;
use super::discovery::Discovery;
use super::download::Download;
use super::published::PublishedCheckpoints;
use super::server::CheckpointServer;
use super::snapshot_queue::SnapshotQueue;
use super::writer::SnapshotWriter;
use super::*;
use crate::execution::ExecutionInput;
use crate::follower::{FollowerId, redirect_replies};
use crate::history::HistoryInput;
use crate::ordering::OrderingInput;
use crate::stage::StageReport;
use crate::status_reporter::StatusReporter;
use crate::transfer::RateLimiter;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use qcx_protocol::{Height, OperatorId, Timestamp};
use qcx_storage::Disk;
use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

/// Downloads that are slow or keep failing must not suspend the fetching of blocks for longer.
const MAX_FETCH_SUSPENSION: Duration = Duration::from_secs(4);

pub struct CheckpointStage {
    context: ReplicaContext,
    disk: Arc<dyn Disk>,
    min_free_bytes: u64,
    published: PublishedCheckpoints,
    snapshot_queue: SnapshotQueue,
    writer: Option<SnapshotWriter>,
    write_limiter: RateLimiter,
    stored_height: Height,
    /// The highest retention height that the administrators are known to have approved.
    approved_height: Height,
    /// Of a `CheckpointInput::SetApprovedHeight` since the last poll.
    new_approved_height: Option<Height>,
    /// The approved heights in the newest published checkpoint, and in the one of `writer`. They
    /// select the audit base, so that replicas with the same checkpoints retain the same one.
    published_approved_height: Height,
    next_approved_height: Height,
    /// Of the latest `HistoryInput::SetRetentionHeight`.
    retention_height: Height,
    /// Of the latest download. The peers may have pruned what lies between it and the older checkpoint.
    installed_height: Height,
    audit_base: AuditBase,
    /// The last value of `HistoryInput::SetAuditBaseMissing`, or else the initial one.
    is_base_reported_missing: bool,
    /// The highest height that this replica is known to have reached without a download.
    committed_height: Height,
    /// `OrderingConfig::lost_peer`, until the replica votes.
    lost_peer: Option<OperatorId>,
    /// Whether `RECOVERY_FILE` must be removed.
    is_trust_revoked: bool,
    discovery: Discovery,
    download: Option<Download>,
    first_download_at: Option<Timestamp>,
    /// The last value of `OrderingInput::SetDownloading`.
    is_download_reported: bool,
    serve_bytes_per_second: NonZeroU64,
    peer_server: CheckpointServer,
    /// In each, the follower has the slot of this replica's own operator.
    follower_servers: BTreeMap<FollowerId, CheckpointServer>,
    status: CheckpointStatus,
    reporter: StatusReporter<CheckpointStatus>,
    is_halted: bool,
}

impl CheckpointStage {
    /// Also returns the newest intact checkpoint on `disk`.
    pub fn open(
        context: ReplicaContext,
        config: CheckpointConfig,
        disk: Arc<dyn Disk>,
    ) -> io::Result<(Self, Option<Snapshot>)> {
        let (published, snapshot) = PublishedCheckpoints::open(&context, &config, disk.clone())?;
        let audit_base = AuditBase::open(context.clone(), disk.clone())?;
        let approved_height =
            snapshot.as_ref().map_or(0, |snapshot| snapshot.execution.find_retention_height());
        let stage = Self {
            peer_server: CheckpointServer::new(context.clone(), config.serve_bytes_per_second),
            is_base_reported_missing: audit_base.is_missing(),
            audit_base,
            context,
            disk,
            min_free_bytes: config.min_free_bytes,
            snapshot_queue: SnapshotQueue::default(),
            writer: None,
            write_limiter: RateLimiter::new(config.write_bytes_per_second),
            stored_height: 0,
            approved_height,
            new_approved_height: None,
            published_approved_height: approved_height,
            next_approved_height: 0,
            retention_height: 0,
            installed_height: 0,
            committed_height: published.get_newest_height(),
            published,
            lost_peer: None,
            is_trust_revoked: false,
            discovery: Discovery::default(),
            download: None,
            first_download_at: None,
            is_download_reported: false,
            serve_bytes_per_second: config.serve_bytes_per_second,
            follower_servers: BTreeMap::new(),
            status: CheckpointStatus::default(),
            reporter: StatusReporter::default(),
            is_halted: false,
        };
        Ok((stage, snapshot))
    }

    pub(crate) fn with_lost_peer(self, lost_peer: Option<OperatorId>) -> Self {
        Self { lost_peer, ..self }
    }

    fn handle_message(&mut self, peer: OperatorId, message: CheckpointMessage, now: Timestamp) {
        let mut is_valid = true;
        match message {
            CheckpointMessage::OfferRequest
            | CheckpointMessage::BaseRequest { .. }
            | CheckpointMessage::ChunkRequest { .. } => {
                self.peer_server.push_request(peer, &message)
            }
            CheckpointMessage::BaseOffer(offer) => {
                is_valid = self.audit_base.insert_offer(peer, *offer, self.lost_peer, now);
            }
            CheckpointMessage::Offers(offers) => {
                is_valid = self.discovery.insert_offers(&self.context, peer, offers, now);
                if let Some(manifest) =
                    self.discovery.take_manifest(self.committed_height, self.lost_peer)
                {
                    tracing::info!(manifest.height, "downloading a checkpoint");
                    self.download = Some(Download::new(manifest, now));
                    self.first_download_at.get_or_insert(now);
                }
            }
            CheckpointMessage::Chunk { height, index, bytes } => {
                let mut downloads = self.download.iter_mut().chain(&mut self.audit_base.download);
                if let Some(download) = downloads.find(|active| active.manifest.height == height) {
                    is_valid = download.insert_chunk(peer, index, bytes, now);
                }
            }
        }
        self.status.invalid_response_count += u64::from(!is_valid);
    }

    fn advance_committed_height(&mut self, height: Height) {
        self.committed_height = self.committed_height.max(height);
        self.download.take_if(|download| download.manifest.height <= height);
    }

    fn has_space(&self, byte_count: u64) -> io::Result<bool> {
        Ok(self.disk.get_available_bytes()? >= self.min_free_bytes.saturating_add(byte_count))
    }

    fn write_snapshot(&mut self, now: Timestamp) -> io::Result<Option<Timestamp>> {
        let newest_height = self.published.get_newest_height();
        if self.writer.is_none()
            && let Some(snapshot) = self.snapshot_queue.pop()
            && snapshot.ordering.height > newest_height
        {
            self.next_approved_height = snapshot.execution.find_retention_height();
            let store = &mut self.published.store;
            self.writer = Some(SnapshotWriter::create(&self.context, *snapshot, store)?);
        }
        let Some(mut writer) = self.writer.take() else { return Ok(None) };
        if !writer.is_complete() && now >= self.write_limiter.ready_at() {
            if !self.has_space(0)? {
                self.status.skipped_count += 1;
                return self.published.store.discard_unpublished().map(|()| Some(now));
            }
            self.write_limiter.charge_bytes(writer.write_chunks()?, now);
        }
        // A restart does not replay the batches below its checkpoint. If all replicas lost power
        // before their history held those batches, no replica could supply them again.
        if writer.is_complete() && writer.manifest.height <= self.stored_height {
            if let [_, older] = self.published.offers()
                && let height = older.manifest.height
                && self.audit_base.is_needed(height, self.published_approved_height)?
            {
                self.published.store.retain_checkpoint(height)?;
            }
            self.published.publish_checkpoint(&self.context, writer.manifest, writer.file)?;
            self.published_approved_height = self.next_approved_height;
            self.status.written_count += 1;
            return Ok((!self.snapshot_queue.is_empty()).then_some(now));
        }
        let deadline = (!writer.is_complete()).then_some(self.write_limiter.ready_at());
        self.writer = Some(writer);
        Ok(deadline)
    }

    fn continue_download(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Timestamp>> {
        if let Some(download) = self.download.take_if(|download| download.is_complete()) {
            self.install_checkpoint(download, outbox)?;
        }
        self.download.take_if(|download| download.has_failed(now, self.lost_peer));
        Ok(self
            .download
            .as_mut()
            .map(|download| download.request_chunks(&self.context, now, outbox)))
    }

    /// Writes without pacing, because the replica does not vote until it has installed the state.
    fn install_checkpoint(&mut self, download: Download, outbox: &mut Outbox) -> io::Result<()> {
        let Download { manifest, chunks, .. } = download;
        let (height, size) = (manifest.height, manifest.count_bytes());
        if !self.has_space(size)? {
            tracing::warn!(height, "the disk has no space for the downloaded checkpoint");
            self.status.skipped_count += 1;
            return Ok(());
        }
        (self.writer, self.snapshot_queue) = Default::default();
        let mut file = self.published.store.create_checkpoint()?;
        let (write_result, snapshot) = rayon::join(
            || chunks.iter().try_for_each(|chunk| file.append_record(chunk)),
            || manifest.decode_snapshot(&self.context.genesis, chunks.clone()),
        );
        let Snapshot { ordering, execution } = write_result.and(snapshot)?;
        self.published_approved_height = execution.find_retention_height();
        self.approved_height = self.approved_height.max(self.published_approved_height);
        self.audit_base.record_download(height, self.approved_height)?;
        self.published.publish_checkpoint(&self.context, manifest, file)?;
        (self.committed_height, self.installed_height) = (height, height);
        self.report_to_history(outbox);
        self.status.installed_count += 1;
        tracing::info!(height, "downloaded a checkpoint");
        let inputs = [
            ReplicaInput::History(HistoryInput::Installed(Box::new(execution.header))),
            ReplicaInput::Execution(ExecutionInput::Install(Box::new(execution))),
            ReplicaInput::Ordering(OrderingInput::Install(Box::new(ordering))),
        ];
        outbox.extend(inputs.map(|input| Effect::Deliver(self.context.group, input)));
        Ok(())
    }

    /// An approval needs no further checkpoint, for which a full disk has neither orders nor space.
    fn apply_approval(&mut self) -> io::Result<()> {
        if let Some(height) = self.new_approved_height.take()
            && height > self.approved_height
        {
            self.approved_height = height;
            // The approval may follow the downloaded checkpoint, and the peers may have pruned since.
            if self.installed_height == self.published.get_newest_height() {
                self.audit_base.record_download(self.installed_height, height)?;
            }
        }
        Ok(())
    }

    /// A missing base comes first, so that history is never complete in between.
    fn report_to_history(&mut self, outbox: &mut Outbox) {
        let group = self.context.group;
        let is_missing = self.audit_base.is_missing();
        if std::mem::replace(&mut self.is_base_reported_missing, is_missing) != is_missing {
            let input = ReplicaInput::History(HistoryInput::SetAuditBaseMissing(is_missing));
            outbox.push(Effect::Deliver(group, input));
        }
        // A restart may have to replay from the older checkpoint.
        let older_height = self.published.offers().last().map_or(0, |offer| offer.manifest.height);
        let height = self.approved_height.min(older_height.max(self.installed_height));
        if height > self.retention_height {
            self.retention_height = height;
            let input = ReplicaInput::History(HistoryInput::SetRetentionHeight(height));
            outbox.push(Effect::Deliver(group, input));
        }
    }

    /// It waits for a download of the newest state, because a peer keeps one file open for each replica.
    fn fetch_audit_base(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Timestamp>> {
        if self.download.is_some() || !self.audit_base.is_missing() {
            return Ok(None);
        }
        let has_space = (self.audit_base.download.as_ref())
            .map_or(Ok(true), |download| self.has_space(download.manifest.count_bytes()))?;
        let base = &mut self.audit_base;
        base.download.take_if(|download| !has_space || download.has_failed(now, self.lost_peer));
        let deadlines = [
            base.continue_download(&self.published, now, outbox)?,
            base.check_files(self.approved_height, now, outbox)?,
        ];
        Ok(deadlines.into_iter().flatten().min())
    }

    fn serve_peers(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let deadline = self.peer_server.serve_requests(&self.published, now, outbox);
        let deadlines = self.follower_servers.iter_mut().filter_map(|(&follower, server)| {
            redirect_replies(follower, outbox, |outbox| {
                server.serve_requests(&self.published, now, outbox)
            })
        });
        deadlines.chain(deadline).min()
    }

    fn handle_follower_request(
        &mut self,
        follower: FollowerId,
        message: &CheckpointMessage,
        outbox: &mut Outbox,
    ) {
        let ReplicaContext { group, operator, .. } = self.context;
        if matches!(message, CheckpointMessage::OfferRequest) {
            let input = ReplicaInput::Ordering(OrderingInput::CheckpointRequested);
            outbox.push(Effect::Deliver(group, input));
        }
        let create_server =
            || CheckpointServer::new(self.context.clone(), self.serve_bytes_per_second);
        let server = self.follower_servers.entry(follower).or_insert_with(create_server);
        server.push_request(operator, message);
    }

    fn report_status(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if let Some(SignedManifest { manifest, .. }) = self.published.offers().first() {
            self.status.height = manifest.height;
            self.status.size_bytes = manifest.count_bytes();
        }
        self.status.is_downloading = self.download.is_some();
        self.reporter.report_status(self.status.clone(), now, |status| {
            let report = StageReport::Checkpoint(Box::new(status));
            outbox.push(Effect::Report(self.context.group, report));
        })
    }

    fn run_due_work(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Timestamp>> {
        if std::mem::take(&mut self.is_trust_revoked) {
            self.disk.remove_file(RECOVERY_FILE)?;
        }
        self.apply_approval()?;
        let deadlines = [
            self.continue_download(now, outbox)?,
            self.write_snapshot(now)?,
            self.audit_base.scrub_base(
                self.approved_height,
                self.published.get_newest_height(),
                now,
            )?,
            self.fetch_audit_base(now, outbox)?,
            self.serve_peers(now, outbox),
            self.report_status(now, outbox),
        ];
        self.report_to_history(outbox);
        let is_active = self.download.is_some()
            && self.first_download_at.is_some_and(|time| now < time + MAX_FETCH_SUSPENSION);
        if std::mem::replace(&mut self.is_download_reported, is_active) != is_active {
            let input = ReplicaInput::Ordering(OrderingInput::SetDownloading(is_active));
            outbox.push(Effect::Deliver(self.context.group, input));
        }
        Ok(deadlines.into_iter().flatten().min().map(|deadline| deadline.max(now)))
    }
}

impl Stage for CheckpointStage {
    type Input = CheckpointInput;

    fn handle(&mut self, input: CheckpointInput, now: Timestamp, outbox: &mut Outbox) {
        match input {
            CheckpointInput::Store(snapshot) => {
                self.advance_committed_height(snapshot.ordering.height);
                self.status.skipped_count += self.snapshot_queue.push(snapshot) as u64;
            }
            CheckpointInput::RevokeSurvivorTrust => {
                self.is_trust_revoked |= self.lost_peer.take().is_some()
            }
            CheckpointInput::Stored { height } => self.stored_height = height,
            CheckpointInput::Fetch { committed_height } => {
                self.advance_committed_height(committed_height);
                if self.download.is_none() && self.discovery.start_request(now) {
                    let message = PeerMessage::Checkpoint(CheckpointMessage::OfferRequest);
                    outbox.push(Effect::Broadcast(self.context.group, message));
                }
            }
            CheckpointInput::SetApprovedHeight(height) => self.new_approved_height = Some(height),
            CheckpointInput::Peer(_, CheckpointMessage::BaseRequest { .. })
            | CheckpointInput::Follower(_, CheckpointMessage::BaseRequest { .. })
                if self.audit_base.is_missing() => {}
            CheckpointInput::Peer(peer, message) => self.handle_message(peer, message, now),
            CheckpointInput::Follower(follower, message) => {
                self.handle_follower_request(follower, &message, outbox);
            }
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        if self.is_halted {
            return None;
        }
        self.run_due_work(now, outbox).unwrap_or_else(|error| {
            self.is_halted = true;
            let group = self.context.group;
            outbox.push(Effect::Halt(format!("checkpoints of group {group}: {error}")));
            None
        })
    }
}
