//! Signs and sends requests. One account's drafts for several shards become one request.

use super::context::Context;
use super::pipeline::{REQUEST_OVERHEAD_BYTES, Submission, count_event_bytes};
use super::seal_plan::SealPlan;
use super::types::{KeyId, NumberSpace, OperatorSet};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::request::{MAX_PARTS_PER_REQUEST, MAX_REQUEST_BYTES, Request};
use qcx_protocol::{Digest, GroupId, RequestKey, SecretKey, SignedRequest};
use smallvec::{SmallVec, smallvec};
use std::collections::VecDeque;
use std::mem::take;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// Upper bound on the shard, event count, size, approval count and `after` of a part.
const PART_OVERHEAD_BYTES: usize = 18;

/// A node admits or refuses a request as a whole, so only drafts of one class are joined.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DraftClass {
    pub group: GroupId,
    /// The group that gets a copy, because the shard is about to move there.
    pub next_group: Option<GroupId>,
    /// Set for cancellations that must not be refused together with orders.
    pub has_priority: bool,
    pub is_sealed: bool,
}

pub(super) struct Draft {
    pub class: DraftClass,
    pub space: NumberSpace,
    pub request: Request,
    pub submissions: VecDeque<Submission>,
}

impl Draft {
    /// Leaves `request` without its events and approvals.
    pub fn take_request(&mut self) -> Request {
        let Request { events, approvals, .. } = &mut self.request;
        Request { events: take(events), approvals: take(approvals), ..self.request }
    }
}

/// The number of leading drafts that become one request.
pub(super) fn count_joinable_drafts(context: &Context, drafts: &[Draft]) -> usize {
    let get_properties = |draft @ Draft { space, submissions, .. }: &Draft| {
        let Submission { key, options, .. } = submissions[0];
        (space.account, draft.class, key, draft.request.expires_at, options.recipients)
    };
    let Some(first) = drafts.first() else { return 0 };
    let mut event_count = first.request.events.len();
    let mut byte_count = REQUEST_OVERHEAD_BYTES + count_event_bytes(&first.submissions);
    let joinable = drafts.array_windows().take_while(|[previous, draft]| {
        event_count += draft.request.events.len();
        byte_count += PART_OVERHEAD_BYTES + count_event_bytes(&draft.submissions);
        previous.space.shard < draft.space.shard
            && get_properties(draft) == get_properties(first)
            && first.request.approvals.is_empty()
            && draft.request.approvals.is_empty()
            && event_count <= context.config.max_events_per_request
            && byte_count <= MAX_REQUEST_BYTES
    });
    1 + joinable.take(MAX_PARTS_PER_REQUEST - 1).count()
}

/// A request that any thread may sign. Signing is deterministic, so it does not matter which does.
pub(crate) struct SigningJob {
    parts: SmallVec<[Request; 1]>,
    key: Arc<SecretKey>,
    cluster_id: Digest,
    recipients: OperatorSet,
    seal_plan: Option<SealPlan>,
    /// Unset while the predecessor is an unsent request of the same round.
    predecessor: OnceLock<Option<RequestKey>>,
    /// Set in the copy for a shard's next group. That group orders it as the source group does the
    /// original, so requests keep their order whichever of them executes.
    next_group: Option<GroupId>,
    copy: Option<Box<Self>>,
    is_claimed: AtomicBool,
    result: OnceLock<SmallVec<[SignedRequest; 1]>>,
}

impl SigningJob {
    /// `parts` have the same expiry, and become one request.
    pub(super) fn new(
        context: &mut Context,
        parts: impl IntoIterator<Item = Request>,
        key: KeyId,
        recipients: OperatorSet,
        is_sealed: bool,
    ) -> Self {
        // Replicas ignore a digest that they have ordered, so equal requests must differ in their expiry.
        let nonce = Duration::from_nanos(context.statistics.signed_request_count % 1_000_000);
        let parts =
            parts.into_iter().map(|part| Request { expires_at: part.expires_at - nonce, ..part });
        let parts = SmallVec::<[_; 1]>::from_iter(parts);
        context.statistics.signed_request_count += 1;
        context.statistics.sealed_request_count += u64::from(is_sealed);
        let next_group = context.sessions.find_announced_group(context.now, parts[0].shard);
        let mut job = Self {
            next_group: None,
            copy: None,
            predecessor: OnceLock::new(),
            seal_plan: is_sealed.then(|| SealPlan::new(context, &parts[0], key)),
            parts,
            key: context.sessions.get_key(key).clone(),
            cluster_id: context.sessions.cluster_id,
            recipients,
            is_claimed: AtomicBool::new(false),
            result: OnceLock::new(),
        };
        // A copy delays a denial until the expiry, and approved events compete with no order.
        let next_group = next_group.filter(|_| job.parts[0].approvals.is_empty());
        job.copy = next_group.map(|group| Box::new(job.create_copy(context, group)));
        job
    }

    /// Its digest differs, so that its refusals do not count, and it expires before the original.
    fn create_copy(&self, context: &Context, group: GroupId) -> Self {
        let mut parts = self.parts.clone();
        parts
            .iter_mut()
            .for_each(|part| part.expires_at = part.expires_at - Duration::from_nanos(1));
        Self {
            seal_plan: self.seal_plan.as_ref().map(|plan| plan.create_copy(context, group)),
            parts,
            key: self.key.clone(),
            predecessor: OnceLock::from(None),
            next_group: Some(group),
            copy: None,
            is_claimed: AtomicBool::new(false),
            result: OnceLock::new(),
            ..*self
        }
    }

    /// Must precede `send_request`. Only the first call has an effect.
    pub(super) fn set_predecessor(&self, find_key: impl FnOnce() -> Option<RequestKey>) {
        self.predecessor.get_or_init(find_key);
    }

    pub(super) fn has_copy(&self) -> bool {
        self.copy.is_some()
    }

    pub(super) fn part_count(&self) -> usize {
        self.parts.len()
    }

    /// Returns several versions only if the true subkeys are uncertain.
    fn sign_request(&self) -> SmallVec<[SignedRequest; 1]> {
        let Self { parts, cluster_id, key, .. } = self;
        let predecessor = *self.predecessor.get().expect("set_predecessor was called");
        let versions = match &self.seal_plan {
            Some(plan) => plan.seal_parts(parts, predecessor, cluster_id, key),
            None => SignedRequest::sign_borrowed_parts(parts, cluster_id, key)
                .map(|signed| smallvec![signed]),
        };
        versions.expect("the event count and the size were checked at submission")
    }

    /// Signs the request ahead of `send_request`. Returns false if another thread has begun to.
    /// Leaves a request whose predecessor is unknown to `send_request`.
    pub fn try_sign(&self) -> bool {
        if self.predecessor.get().is_none() {
            return true;
        }
        !self.is_claimed.swap(true, Relaxed)
            && self.result.set(self.sign_request()).is_ok()
            && self.copy.as_ref().is_none_or(|copy| copy.try_sign())
    }

    fn send_versions(
        &self,
        Context { sessions, .. }: &mut Context,
    ) -> SmallVec<[SignedRequest; 1]> {
        self.is_claimed.store(true, Relaxed);
        let versions = self.result.get().cloned().unwrap_or_else(|| self.sign_request());
        for request in versions.iter().cloned() {
            let (group, message) = match self.next_group {
                Some(group) => (group, ClientMessage::SubmitCopy { group, request }),
                None => (sessions.get_group(request.first_shard()), ClientMessage::Submit(request)),
            };
            sessions.send_to_group(group, self.recipients, &message);
        }
        versions
    }

    /// Never waits for another thread, which may have been preempted: it signs the request again.
    pub(super) fn send_request(&self, context: &mut Context) -> SignedRequest {
        let mut versions = self.send_versions(context);
        if let Some(copy) = &self.copy {
            copy.send_versions(context);
        }
        // An outcome names the event, but a skip names the digest. So retries track the versions in turn.
        let signed = versions.swap_remove(context.statistics.retry_count as usize % versions.len());
        context.statistics.signed_event_count += signed.event_count() as u64;
        signed
    }
}
