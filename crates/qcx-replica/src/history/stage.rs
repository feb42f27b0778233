//! Appends batches as they arrive. All other work runs in `poll`, in steps of bounded size.

use super::backfill::{Backfill, PendingRequest};
use super::follower_server::FollowerServer;
use super::index_maintenance::IndexMaintenance;
use super::peer_server::PeerServer;
use super::replay_reader::ReplayReader;
use super::scrub::Scrub;
use super::store::{BatchStore, StoredChain, ignore_read_error};
use super::stream_copy::StreamCopy;
use super::*;
use crate::checkpoints::CheckpointInput;
use crate::committees::{read_stored_changes, store_new_changes};
use crate::execution::{CertifiedBatch, ExecutionInput};
use crate::follower::{FollowerId, redirect_replies};
use crate::frontend::FrontendNotice;
use crate::ordering::OrderingInput;
use crate::stage::StageReport;
use crate::status_reporter::StatusReporter;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use bytes::Bytes;
use qcx_protocol::header::Header;
use qcx_protocol::{Digest, Epoch, Height, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use qcx_storage::Disk;
use qcx_storage::gap_markers::GapMarkers;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Replaces `SPACE_CHECK_INTERVAL` while the replica refuses orders.
const REFUSING_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A peer's `HistoryMessage::DiskFull` counts for this long. Orders are refused for as long after
/// the peers have space again, so this must stay well below the 2 s in which an order commits.
const DISK_REPORT_LIFETIME: Duration = Duration::from_millis(500);
const MIN_SYNC_BYTES: u64 = 64 << 10;

pub struct HistoryStage {
    context: ReplicaContext,
    disk: Arc<dyn Disk>,
    config: HistoryConfig,
    store: BatchStore,
    /// The highest height that was appended or installed. Missing heights up to it are gaps.
    certified_height: Height,
    checkpoint_height: Height,
    /// Of the latest `OrderingInput::Backfilled`.
    backfilled_height: Height,
    /// Of the latest `OrderingInput::SetHistoryInDoubt`.
    is_in_doubt: bool,
    /// Both are of the latest `HistoryInput::AwaitBackfill`.
    awaited_height: Height,
    lost_peer: Option<OperatorId>,
    /// Of the latest `HistoryInput::ArchiveMove`, until its segment is sealed.
    unsealed_move_height: Option<Height>,
    stored_epoch: Epoch,
    scrub: Option<Scrub>,
    /// The highest header from execution or a checkpoint.
    latest_header: Option<Header>,
    backfill: Backfill,
    stream_copy: StreamCopy,
    gap_markers: GapMarkers,
    local_chain_requests: Vec<Height>,
    replay_reader: ReplayReader,
    peer_server: PeerServer,
    followers: BTreeMap<FollowerId, FollowerServer>,
    index_maintenance: IndexMaintenance,
    sync_at: Option<Timestamp>,
    /// The time and the `BatchStore::appended_bytes` when `sync_at` was set.
    first_unsynced: (Timestamp, u64),
    space_check_at: Timestamp,
    /// By operator: until when its disk counts as full.
    peer_full_until: [Timestamp; OPERATOR_COUNT],
    status: HistoryStatus,
    reporter: StatusReporter<HistoryStatus>,
    has_started: bool,
    is_postponed: bool,
    is_halted: bool,
}

impl HistoryStage {
    pub fn open(
        context: ReplicaContext,
        mut config: HistoryConfig,
        disk: Arc<dyn Disk>,
    ) -> io::Result<Self> {
        // Replicas then flush and merge their indexes at different times, so a quorum stays fast.
        config.memtable_entry_count -= config.memtable_entry_count / 16 * context.operator.index();
        let store = BatchStore::open(disk.clone(), &config)?;
        let stored_height = store.records.get_last_height();
        let is_audit_base_missing = crate::checkpoints::read_audit_base_marker(&*disk)?.is_some();
        Ok(Self {
            stored_epoch: read_stored_changes(&*disk)?.last().map_or(0, |last| last.change.epoch),
            scrub: (config.scrub_step_interval.map(|interval| Scrub::open(interval, &*disk)))
                .transpose()?,
            backfill: Backfill::new(context.list_peers(), config.backfill_bytes_per_second),
            stream_copy: StreamCopy::new(context.clone(), &config),
            peer_server: PeerServer::new(context.group, &config),
            index_maintenance: IndexMaintenance::new(config.min_free_bytes),
            gap_markers: GapMarkers::open(&*disk)?,
            context,
            disk,
            config,
            followers: BTreeMap::new(),
            store,
            certified_height: stored_height,
            checkpoint_height: 0,
            backfilled_height: 0,
            is_in_doubt: true,
            awaited_height: 0,
            lost_peer: None,
            unsealed_move_height: None,
            latest_header: None,
            local_chain_requests: Vec::new(),
            replay_reader: ReplayReader::default(),
            sync_at: None,
            first_unsynced: Default::default(),
            space_check_at: Timestamp::ZERO,
            peer_full_until: Default::default(),
            status: HistoryStatus { is_audit_base_missing, ..HistoryStatus::default() },
            reporter: StatusReporter::default(),
            has_started: false,
            is_postponed: false,
            is_halted: false,
        })
    }

    pub fn create_lookup_stage(&self) -> LookupStage {
        LookupStage::new(self.context.group, self.store.history.clone())
    }

    pub(crate) fn share_history(&self) -> Arc<StoredHistory> {
        self.store.history.clone()
    }

    /// `checkpoint_header` is that of the checkpoint from which the replica starts.
    pub(crate) fn prepare_replay(&mut self, checkpoint_header: Option<Header>) {
        self.checkpoint_height = checkpoint_header.map_or(0, |header| header.height);
        self.certified_height = self.certified_height.max(self.checkpoint_height);
        self.latest_header = checkpoint_header;
    }

    /// Halts the node if a write fails. The stage then does nothing, so it confirms no lost write.
    fn run_fallible<T>(
        &mut self,
        outbox: &mut Outbox,
        operation: impl FnOnce(&mut Self, &mut Outbox) -> io::Result<T>,
    ) -> Option<T> {
        if self.is_halted {
            return None;
        }
        let previous_epoch = self.stored_epoch;
        // An audit needs the committee of each stored batch, even if the replica has not voted since.
        let result = store_new_changes(
            &*self.disk,
            "history-committee.tmp",
            &self.context.committees,
            &mut self.stored_epoch,
        )
        .and_then(|()| {
            if self.stored_epoch > previous_epoch {
                self.backfill.discard_unconfirmed_responses();
            }
            operation(self, outbox)
        });
        if let Err(error) = &result {
            self.is_halted = true;
            outbox.push(Effect::Halt(format!("history of group {}: {error}", self.context.group)));
        }
        result.ok()
    }

    fn handle_input(&mut self, input: HistoryInput, now: Timestamp) -> io::Result<()> {
        match input {
            HistoryInput::Free(blocks) => drop(blocks),
            HistoryInput::Append(batch) => {
                let initial_bytes = self.store.appended_bytes;
                self.store.append_batch(&batch)?;
                let byte_count = self.store.appended_bytes - initial_bytes;
                self.backfill.record_new_batch(byte_count as usize, now);
                self.record_header(batch.certificate.header, now);
            }
            HistoryInput::Installed(header) => {
                self.checkpoint_height = self.checkpoint_height.max(header.height);
                self.record_header(*header, now);
            }
            HistoryInput::SetRetentionHeight(height) => {
                if height > self.store.history.get_retention_height() {
                    tracing::info!(group = %self.context.group, height, "older history may be pruned");
                    qcx_storage::retention::write_retention_height(&*self.disk, height)?;
                    self.store.set_retention_height(height)?;
                }
            }
            HistoryInput::ArchiveMove(height) => {
                self.unsealed_move_height =
                    self.disk.request_archive_copy(height).then_some(height);
            }
            HistoryInput::SetAuditBaseMissing(is_missing) => {
                self.status.is_audit_base_missing = is_missing;
            }
            HistoryInput::AwaitBackfill { height, lost_peer } => {
                (self.awaited_height, self.lost_peer) = (height, lost_peer);
            }
            HistoryInput::LookupCounts { received_count, queued_count } => {
                self.status.lookup_count = received_count;
                self.status.queued_lookup_count = queued_count;
            }
            HistoryInput::ReadChain { requester, first_height, omits_requests, held_requests } => {
                if requester == self.context.operator {
                    self.local_chain_requests.push(first_height);
                } else {
                    self.peer_server.push_chain_request(
                        requester,
                        first_height,
                        omits_requests,
                        held_requests,
                    );
                }
            }
            HistoryInput::ReadCertificates { requester, first_height, last_height } => {
                let heights = first_height..last_height.saturating_add(1);
                self.peer_server.certificate_requests.push_request(requester, heights);
            }
            HistoryInput::Follower(request) => {
                let (follower, message) = *request;
                let create_server = || FollowerServer::new(self.context.clone(), &self.config);
                self.followers
                    .entry(follower)
                    .or_insert_with(create_server)
                    .handle_message(message);
            }
            HistoryInput::Peer(peer, HistoryMessage::StreamBatches { first_height, records }) => {
                self.stream_copy.accept_response(peer, first_height, records);
            }
            HistoryInput::Verified(response) => self.store_stream_response(*response, now)?,
            HistoryInput::Peer(peer, HistoryMessage::DiskFull) => {
                self.peer_full_until[peer.index()] = now + DISK_REPORT_LIFETIME;
            }
            HistoryInput::Peer(peer, HistoryMessage::Batches { first_height, records }) => {
                if let Some(request) = self.backfill.accept_response(peer, first_height, now) {
                    self.store_backfill(peer, &request, &records, now)?;
                }
            }
            HistoryInput::Peer(peer, HistoryMessage::Leaves { height, leaf_index, groups }) => {
                match self.backfill.accept_leaves(peer, (height, leaf_index), &groups, now) {
                    Ok(Some(batch)) => self.store_backfilled_batch(&batch, now)?,
                    Ok(None) => {}
                    Err(error) => self.record_invalid_batch(peer, height, &error),
                }
            }
            HistoryInput::Peer(peer, HistoryMessage::Headers { first_height, headers }) => {
                if headers.is_empty() && self.backfill.record_gap_end(peer, first_height) {
                    return Ok(());
                }
                match self.backfill.accept_response(peer, first_height, now) {
                    Some(_) if self.backfill.header_chain.follow_parents(&headers) => {
                        self.backfill.record_success(0, now)
                    }
                    Some(request) if headers.is_empty() && request.heights.is_empty() => {
                        self.backfill.record_empty_response(&request)
                    }
                    Some(request) => {
                        self.backfill.record_rejected_response(&request, first_height, now)
                    }
                    None => {}
                }
            }
            HistoryInput::Peer(peer, request) => self.peer_server.push_request(peer, &request),
        }
        Ok(())
    }

    fn record_header(&mut self, header: Header, now: Timestamp) {
        if self.latest_header.is_none_or(|latest| latest.height < header.height) {
            self.latest_header = Some(header);
        }
        self.schedule_sync(header.height, now);
    }

    fn schedule_sync(&mut self, height: Height, now: Timestamp) {
        self.certified_height = self.certified_height.max(height);
        let delay = Duration::from_millis(self.config.sync_delay_ms);
        if self.sync_at.is_none() {
            self.first_unsynced = (now, self.store.appended_bytes);
        }
        let (first_time, first_bytes) = self.first_unsynced;
        // Each sync pads a page, so a trickle of small batches postpones it.
        if self.store.appended_bytes - first_bytes < MIN_SYNC_BYTES {
            let max_delay = Duration::from_millis(self.config.max_sync_delay_ms).max(delay);
            self.sync_at = Some((now + delay).min(first_time + max_delay));
        } else {
            self.sync_at = Some(first_time + delay);
        }
    }

    fn record_invalid_batch(&mut self, peer: OperatorId, height: Height, error: &BatchError) {
        tracing::warn!(%peer, height, %error, "peer sent an invalid batch");
        self.status.invalid_response_count += 1;
    }

    fn store_stream_response(
        &mut self,
        response: VerifiedResponse,
        now: Timestamp,
    ) -> io::Result<()> {
        if let Some((peer, height, error)) = response.find_invalid_batch() {
            self.record_invalid_batch(peer, height, error);
        }
        let heights = self.stream_copy.store_response(response, &mut self.store, now)?;
        if !heights.is_empty() {
            self.status.backfilled_batch_count += heights.end - heights.start;
            self.schedule_sync(heights.end - 1, now);
        }
        Ok(())
    }

    /// Stores the verified prefix of `records`, encoded again so that no unverified byte is kept.
    fn store_backfill(
        &mut self,
        peer: OperatorId,
        request: &PendingRequest,
        records: &[Bytes],
        now: Timestamp,
    ) -> io::Result<()> {
        let (initial_bytes, first_height) = (self.store.appended_bytes, request.heights.start);
        let (mut stored_end, mut retired_end) = (first_height, first_height);
        for (height, record) in request.heights.clone().zip(records) {
            let batch = match self.verify_record(peer, height, record) {
                Ok(Some(batch)) => batch,
                Ok(None) => break,
                Err(error) => {
                    self.record_invalid_batch(peer, height, &error);
                    self.backfill.record_rejected_response(request, stored_end, now);
                    return Ok(());
                }
            };
            if !self.authenticate_header(peer, &batch.certificate.header, height == stored_end) {
                retired_end = height + 1;
                // A second peer's response can then confirm all of this one.
                if stored_end == first_height && self.backfill.is_header_chain_blocked() {
                    continue;
                }
                break;
            }
            if height != stored_end {
                break;
            }
            if batch.leaves.is_empty() && batch.certificate.header.outcomes_root != Digest::ZERO {
                self.backfill.start_leaf_copy(peer, batch);
                if stored_end == first_height {
                    return Ok(());
                }
                break;
            }
            self.store_backfilled_batch(&batch, now)?;
            self.backfill.header_chain.remove_digest(height);
            stored_end += 1;
        }
        if stored_end > first_height {
            self.backfill.record_success((self.store.appended_bytes - initial_bytes) as usize, now);
        } else if retired_end > first_height {
            self.backfill.record_retired_batches(request, retired_end, now);
        } else if records.is_empty() {
            self.backfill.record_empty_response(request);
        } else {
            self.backfill.record_rejected_response(request, first_height, now);
        }
        Ok(())
    }

    fn store_backfilled_batch(&mut self, batch: &CertifiedBatch, now: Timestamp) -> io::Result<()> {
        self.store.append_batch(batch)?;
        self.status.backfilled_batch_count += 1;
        self.schedule_sync(batch.certificate.header.height, now);
        Ok(())
    }

    /// Returns `None` if the batch is so large that it needs a second peer's record.
    fn verify_record(
        &mut self,
        peer: OperatorId,
        height: Height,
        record: &Bytes,
    ) -> Result<Option<CertifiedBatch>, BatchError> {
        let Some(batch) = self.backfill.decode_record(peer, height, record)? else {
            return Ok(None);
        };
        verify_partial_batch(
            &batch,
            &self.context.committees.get_chain(),
            self.context.group,
            height,
        )?;
        match self.backfill.header_chain.get_digest(height) {
            Some(digest) if digest != batch.certificate.header.compute_digest() => {
                Err(BatchError::Mismatch("header digest"))
            }
            _ => Ok(Some(batch)),
        }
    }

    /// `header` has passed `verify_record`. Returns false if it needs the headers above it or a
    /// second peer. If `is_next_height`, it then becomes the target of the header chain.
    fn authenticate_header(
        &mut self,
        peer: OperatorId,
        header: &Header,
        is_next_height: bool,
    ) -> bool {
        let committees = self.context.committees.get_chain();
        if header.epoch >= committees.find_oldest_trusted_epoch(committees.epoch())
            || self.backfill.header_chain.get_digest(header.height).is_some()
        {
            return true;
        }
        let is_confirmed =
            self.backfill.confirm_digest(peer, header.height, header.compute_digest());
        if !is_confirmed && is_next_height {
            self.start_header_chain(header.height);
        }
        is_confirmed
    }

    /// Starts from the stored batch above the gap, or else from `latest_header`.
    fn start_header_chain(&mut self, target_height: Height) {
        let chain = &mut self.backfill.header_chain;
        chain.target_height = target_height;
        // A damaged record becomes a part of the gap, so the search continues above it.
        let stored_heights = self.store.records.stored_heights();
        for height in stored_heights.overlapping(target_height..Height::MAX).cloned().flatten() {
            match self.store.history.read_certificate(height) {
                Ok(None) => continue,
                result => {
                    if let Some((certificate, _)) = ignore_read_error(result) {
                        chain.insert_digest(height - 1, certificate.header.parent);
                    }
                    return;
                }
            }
        }
        if let Some(header) = self.latest_header {
            chain.insert_digest(header.height, header.compute_digest());
        }
    }

    /// Precedes `report_backfill_end`, so that no heartbeat claims batches that nothing has verified.
    fn report_doubt(&mut self, outbox: &mut Outbox) {
        let is_in_doubt = self.status.missing_batch_count > 0
            || self.status.is_archive_unverified
            || self.status.is_audit_base_missing
            || self.status.is_first_scrub_pending;
        if std::mem::replace(&mut self.is_in_doubt, is_in_doubt) != is_in_doubt {
            let input = ReplicaInput::Ordering(OrderingInput::SetHistoryInDoubt(is_in_doubt));
            outbox.push(Effect::Deliver(self.context.group, input));
        }
    }

    /// A gap that no peer can fill must not keep a rejoining replica from voting forever.
    fn report_backfill_end(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        let height = self.checkpoint_height.max(self.awaited_height);
        let has_gap = || !self.store.list_gaps(height).is_empty();
        let is_exhausted = self.backfill.is_exhausted()
            || self.lost_peer.is_some_and(|peer| self.backfill.is_exhausted_without(peer));
        let is_due = self.backfilled_height < height && height <= self.certified_height;
        if is_due && (is_exhausted || !has_gap()) {
            self.store.records.sync_data()?;
            self.backfilled_height = height;
            let input = ReplicaInput::Ordering(OrderingInput::Backfilled { height });
            outbox.push(Effect::Deliver(self.context.group, input));
        }
        Ok(())
    }

    fn run_scrub(&mut self, now: Timestamp) -> io::Result<Option<Timestamp>> {
        let Some(scrub) = &mut self.scrub else { return Ok(None) };
        let deadline = scrub.run_step(&self.store, &*self.disk, now)?;
        self.status.is_archive_unverified = !scrub.is_archive_verified;
        self.status.is_first_scrub_pending = !scrub.has_finished_pass;
        Ok(Some(deadline))
    }

    fn sync_batches(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        self.store.records.sync_data()?;
        let base_height = self.status.stored_height.max(self.checkpoint_height);
        let successors = self.store.records.stored_heights().get(&(base_height + 1)).cloned();
        let height = successors.map_or(base_height, |heights| heights.end - 1);
        if height > self.status.stored_height {
            self.status.stored_height = height;
            let inputs = [
                ReplicaInput::Ordering(OrderingInput::Stored { height }),
                ReplicaInput::Checkpoint(CheckpointInput::Stored { height }),
            ];
            outbox.extend(inputs.map(|input| Effect::Deliver(self.context.group, input)));
        }
        Ok(())
    }

    /// Execution certifies and appends only the batches above the reported header.
    fn report_replay_end(&mut self, outbox: &mut Outbox) {
        if let Some((certificate, _)) =
            ignore_read_error(self.store.history.read_certificate(self.status.stored_height))
        {
            let input = ExecutionInput::Stored(certificate.header);
            outbox.push(Effect::Deliver(self.context.group, ReplicaInput::Execution(input)));
        }
    }

    /// An idle replica sets no timer while all disks have free space.
    fn check_space(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Timestamp>> {
        let was_refusing = self.status.is_refusing_orders();
        if now >= self.space_check_at {
            self.space_check_at = now + SPACE_CHECK_INTERVAL;
            self.store.records.close_files();
            self.store.index.close_files();
            let min_free_bytes = self.config.min_free_bytes;
            let hysteresis = if self.status.is_disk_full { min_free_bytes / 8 } else { 0 };
            let is_full =
                self.disk.get_available_bytes()?.saturating_sub(hysteresis) < min_free_bytes;
            if std::mem::replace(&mut self.status.is_disk_full, is_full) != is_full {
                tracing::warn!(is_full, min_free_bytes, "available disk space changed");
            }
            if is_full {
                let message = PeerMessage::History(HistoryMessage::DiskFull);
                outbox.push(Effect::Broadcast(self.context.group, message));
            }
        }
        // Every replica stores what any one admits, and the group needs one of two full peers.
        let is_full = |peer: &OperatorId| self.peer_full_until[peer.index()] > now;
        self.status.full_disk_peers = OperatorId::ALL.into_iter().filter(is_full).collect();
        self.status.are_peer_disks_full = self.status.full_disk_peers.len() >= WEAK_QUORUM;
        let is_refusing = self.status.is_refusing_orders();
        if is_refusing != was_refusing {
            let notice = FrontendNotice::DiskFull(is_refusing);
            outbox.push(Effect::NotifyFrontends(self.context.group, notice));
        }
        if is_refusing {
            self.space_check_at = self.space_check_at.min(now + REFUSING_CHECK_INTERVAL);
        }
        let needs_timer = is_refusing || !self.status.full_disk_peers.is_empty();
        Ok(needs_timer.then_some(self.space_check_at))
    }

    /// A block that is only in the archive ends the replay: a peer's checkpoint is then faster.
    fn serve_local_chain(&mut self, outbox: &mut Outbox) {
        ignore_read_error(self.replay_reader.read_ahead(&mut self.store));
        for first_height in self.local_chain_requests.drain(..) {
            let StoredChain { invalid_indexes, blocks, .. } =
                ignore_read_error(self.replay_reader.take_reply(&mut self.store, first_height));
            let inputs = [
                ReplicaInput::Execution(ExecutionInput::StoredVerdicts(invalid_indexes)),
                ReplicaInput::Ordering(OrderingInput::LocalChain(blocks)),
            ];
            outbox.extend(inputs.map(|input| Effect::Deliver(self.context.group, input)));
        }
    }

    fn serve_followers(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let deadlines = self.followers.iter_mut().filter_map(|(&follower, server)| {
            redirect_replies(follower, outbox, |outbox| {
                server.serve_requests(&mut self.store, self.certified_height, now, outbox)
            })
        });
        deadlines.min()
    }

    fn request_backfill(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Timestamp>> {
        let gaps = self.store.list_gaps(self.certified_height);
        self.status.missing_batch_count = gaps.iter().map(|gap| gap.end - gap.start).sum();
        // The newest gap comes first, because it may be what holds back `stored_height`.
        let mut ordered_gaps = Vec::from_iter(gaps.iter().rev().cloned());
        let next_height = self.status.stored_height.max(self.checkpoint_height) + 1;
        if let Some(gap) = gaps.last().filter(|gap| (gap.start + 1..gap.end).contains(&next_height))
        {
            ordered_gaps.splice(..1, [next_height..gap.end, gap.start..next_height]);
        }
        self.backfill.set_gaps(ordered_gaps);
        self.gap_markers.update_markers(&*self.disk, &gaps, self.backfill.is_exhausted())?;
        self.report_doubt(outbox);
        self.report_backfill_end(outbox)?;
        let gaps = if self.status.is_disk_full { &[] } else { &gaps[..] };
        let stream_deadline = self.stream_copy.poll_streams(gaps, now, outbox);
        let is_urgent = gaps.last().is_some_and(|gap| gap.end > next_height);
        if gaps.is_empty() || (self.stream_copy.is_progressing() && !is_urgent) {
            return Ok(stream_deadline);
        }
        if let Some((peer, message)) = self.backfill.create_request(now) {
            outbox.push(Effect::SendToPeer(
                self.context.group,
                peer,
                PeerMessage::History(message),
            ));
        }
        Ok(stream_deadline.into_iter().chain([self.backfill.get_deadline()]).min())
    }

    /// Returns whether it has notified the lookup stage.
    fn publish_progress(&self, outbox: &mut Outbox) -> bool {
        let mut progress = self.store.history.progress.lock();
        let previous = std::mem::replace(&mut progress.certified_height, self.certified_height);
        let is_due = previous < self.certified_height && std::mem::take(&mut progress.is_awaited);
        let input = ReplicaInput::Lookup(LookupInput::Appended);
        outbox.extend(is_due.then_some(Effect::Deliver(self.context.group, input)));
        is_due
    }

    fn run_due_work(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Timestamp>> {
        // Waiting lookups start before an fsync, unless the previous poll was postponed too.
        self.is_postponed = self.publish_progress(outbox) && !self.is_postponed;
        if self.is_postponed {
            return Ok(Some(now));
        }
        if !std::mem::replace(&mut self.has_started, true) {
            self.sync_batches(outbox)?;
            self.report_replay_end(outbox);
        }
        let records = &mut self.store.records;
        if let Some(height) = self.unsealed_move_height.take_if(|it| records.contains_height(*it)) {
            records.seal_segment_at(height)?;
        }
        if self.sync_at.take_if(|sync_at| *sync_at <= now).is_some() {
            self.sync_batches(outbox)?;
        }
        self.serve_local_chain(outbox);
        // Reads precede backfill and indexing, which repair the damage that the reads find.
        let deadlines = [
            self.sync_at,
            self.replay_reader.can_read_ahead().then_some(now),
            self.peer_server.serve_requests(&mut self.store, now, outbox),
            self.serve_followers(now, outbox),
            self.check_space(now, outbox)?,
            self.run_scrub(now)?,
            self.index_maintenance.run_step(&mut self.store, now)?,
            self.request_backfill(now, outbox)?,
            self.report_status(now, outbox),
        ];
        if let Some(scrub) = &mut self.scrub {
            let has_gap = self.status.missing_batch_count > 0;
            scrub.update_marker(has_gap, self.store.appended_bytes, &*self.disk, now)?;
        }
        Ok(deadlines.into_iter().flatten().min().map(|deadline| deadline.max(now)))
    }

    fn report_status(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        self.status.retention_height = self.store.history.get_retention_height();
        self.status.appended_bytes = self.store.appended_bytes;
        self.status.is_reindexing = (self.store.find_unindexed_heights())
            .is_some_and(|heights| heights.end > self.status.retention_height);
        self.status.index_run_count = self.store.index.run_count() as u64;
        self.reporter.report_status(self.status.clone(), now, |status| {
            outbox.push(Effect::Report(self.context.group, StageReport::History(Box::new(status))));
        })
    }
}

impl Stage for HistoryStage {
    type Input = HistoryInput;

    fn handle(&mut self, input: HistoryInput, now: Timestamp, outbox: &mut Outbox) {
        self.run_fallible(outbox, |stage, _| stage.handle_input(input, now));
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        self.run_fallible(outbox, |stage, outbox| stage.run_due_work(now, outbox)).flatten()
    }
}
