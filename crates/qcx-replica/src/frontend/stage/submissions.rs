//! The steps from a classified request to ordering or to its refusal.

use super::*;
use crate::frontend::entries::verify_entry;

impl Frontend {
    /// Removes the submissions with a forged approval, which would bypass `anonymous_limit`.
    pub(super) fn verify_approvals(
        &mut self,
        submissions: &mut Vec<Submission>,
        outbox: &mut Outbox,
    ) {
        let is_approved =
            |submission: &Submission| matches!(submission.sender, Sender::Approved(_));
        let statements: Vec<_> = (submissions.iter().filter(|submission| is_approved(submission)))
            .flat_map(|Submission { connection, request, .. }| {
                let request = request.decode_part(0);
                let approvals = request.approvals.clone().into_iter();
                approvals.map(move |approval| {
                    (*connection, approval, approval.encode_statement(&request))
                })
            })
            .collect();
        let items: Vec<_> = (statements.iter())
            .map(|(connection, approval, message)| (*connection, approval.to_signed_bytes(message)))
            .collect();
        let verdicts =
            self.verifier.verify_signatures(SignatureDomain::Approval, &items, &mut self.sessions);
        let mut verdicts = verdicts.into_iter();
        submissions.retain(|submission @ Submission { request, .. }| {
            let approval_count =
                if is_approved(submission) { request.decode_part(0).approvals.len() } else { 0 };
            let valid_count = verdicts.by_ref().take(approval_count).filter(|&valid| valid).count();
            if valid_count < approval_count {
                self.revoke_admission(submission, RefusalCause::InvalidSignature, outbox);
            }
            valid_count == approval_count
        });
    }

    /// Removes the entries with a forged proof, which counts as an invalid signature of the connection.
    pub(super) fn verify_entries(
        &mut self,
        submissions: &mut Vec<Submission>,
        outbox: &mut Outbox,
    ) {
        submissions.retain(|submission| {
            let Sender::Entrant(_) = submission.sender else { return true };
            let is_valid = self.sessions.get_mut(submission.connection).is_some_and(|session| {
                let is_valid = !self.verifier.is_over_limit(session.invalid_signature_count)
                    && verify_entry(&submission.request, &self.admission.committees);
                session.invalid_signature_count += u32::from(!is_valid);
                is_valid
            });
            if !is_valid {
                self.revoke_admission(submission, RefusalCause::InvalidSignature, outbox);
            }
            is_valid
        });
    }

    /// Applies rate limits and load shedding, and keeps at most `max_requests_per_poll`.
    pub(super) fn shed_load(
        &mut self,
        submissions: &mut Vec<Submission>,
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        submissions.retain_mut(
            |Submission { connection, request, group, sender, rank, .. }| {
                let result = self.admission.admit_request(request, *group, *sender, now);
                match result {
                    Ok(admitted_rank) => *rank = admitted_rank,
                    Err(cause) => self.refuse_request(*connection, request.digest(), cause, outbox),
                }
                result.is_ok()
            },
        );
        self.limit_submissions(submissions, self.config.max_requests_per_poll, |_| true, outbox);
    }

    /// Of the submissions that satisfy `is_counted`, keeps the `max_count` with the lowest ranks.
    fn limit_submissions(
        &mut self,
        submissions: &mut Vec<Submission>,
        max_count: usize,
        is_counted: impl Fn(&Submission) -> bool,
        outbox: &mut Outbox,
    ) {
        let counted = submissions.iter().filter(|submission| is_counted(submission));
        if counted.clone().count() <= max_count {
            return;
        }
        let ranks = Vec::from_iter(counted.map(|submission| submission.rank).zip(0usize..));
        let cutoff = *ranks.clone().select_nth_unstable(max_count).1;
        let mut ranks = ranks.into_iter();
        let is_excess =
            |submission: &mut Submission| is_counted(submission) && ranks.next() >= Some(cutoff);
        for submission in submissions.extract_if(.., is_excess) {
            self.revoke_admission(&submission, RefusalCause::Overloaded, outbox);
        }
    }

    /// A request that is not deferred counts as invalid until `verify_requests`.
    pub(super) fn defer_verifications(
        &mut self,
        submissions: &mut Vec<Submission>,
        outbox: &mut Outbox,
    ) {
        self.deferral
            .prefetch_digests(submissions.iter().map(|submission| submission.request.digest()));
        let senders = &mut self.admission.senders;
        for Submission { connection, request, received_at, sender, verdict, .. } in
            submissions.iter_mut()
        {
            let is_deferred = match *sender {
                Sender::Account(slot) => self.deferral.defer_request(
                    *connection,
                    request.digest(),
                    *received_at,
                    slot,
                    senders,
                ),
                Sender::Approved(_) | Sender::Entrant(_) | Sender::Anonymous => false,
            };
            *verdict = (!is_deferred).then_some(false);
        }
        let max_count = self.config.max_verifications_per_poll;
        self.limit_submissions(
            submissions,
            max_count,
            |submission| submission.verdict.is_some(),
            outbox,
        );
    }

    pub(super) fn verify_requests(&mut self, submissions: &mut [Submission]) {
        let senders = &mut self.admission.senders;
        let immediate = Vec::from_iter(
            submissions.iter_mut().filter(|submission| submission.verdict.is_some()),
        );
        self.status.verified_request_count += immediate.len() as u64;
        let items: Vec<_> = (immediate.iter())
            .map(|submission| (submission.connection, submission.request.as_signed_bytes()))
            .collect();
        let verdicts =
            self.verifier.verify_signatures(SignatureDomain::Request, &items, &mut self.sessions);
        for (submission, is_valid) in immediate.into_iter().zip(verdicts) {
            submission.verdict = Some(is_valid);
            if let Sender::Account(account) = submission.sender {
                senders.get_account_mut(account).signatures.record_verdict(is_valid);
            }
        }
    }

    pub(super) fn refuse_deferred_failures(&mut self, verdicts: &Verdicts, outbox: &mut Outbox) {
        for (connection, digest) in
            self.deferral.apply_verdicts(verdicts, &mut self.admission.senders)
        {
            if let Some(session) = self.sessions.get_mut(connection) {
                session.invalid_signature_count += 1;
            }
            self.refuse_request(connection, digest, RefusalCause::InvalidSignature, outbox);
        }
    }

    pub(super) fn forward_requests(&mut self, submissions: Vec<Submission>, outbox: &mut Outbox) {
        let mut admitted: BTreeMap<GroupId, Vec<AdmittedRequest>> = BTreeMap::new();
        let capacity = submissions.len() / self.context.groups.len().max(1);
        for submission in submissions {
            if submission.verdict == Some(false) {
                self.revoke_admission(&submission, RefusalCause::InvalidSignature, outbox);
                continue;
            }
            let sender = submission.sender.get_kind();
            let Submission { connection, request, received_at, group, verdict, .. } = submission;
            let (is_verified, connection) = (verdict.is_some(), Some(connection));
            self.status.admitted_request_count += 1;
            self.status.admitted_event_count += request.event_count() as u64;
            admitted
                .entry(group)
                .or_insert_with(|| Vec::with_capacity(capacity))
                .push(AdmittedRequest { request, received_at, is_verified, connection, sender });
        }
        for (group, mut requests) in admitted {
            // The limits on the backlog count only admitted requests, and only this group's.
            qcx_protocol::compact_requests(
                requests.iter_mut().map(|admitted| &mut admitted.request),
            );
            let verified = requests.iter().filter(|admitted| admitted.is_verified);
            let valid = Vec::from_iter(verified.map(|admitted| admitted.request.digest()));
            if !valid.is_empty() {
                let input = ExecutionInput::Verdicts(Verdicts { valid, invalid: Vec::new() });
                outbox.push(Effect::Deliver(group, ReplicaInput::Execution(input)));
            }
            let input = OrderingInput::Admit(requests);
            outbox.push(Effect::Deliver(group, ReplicaInput::Ordering(input)));
        }
    }

    fn revoke_admission(
        &mut self,
        submission: &Submission,
        cause: RefusalCause,
        outbox: &mut Outbox,
    ) {
        self.admission.revoke_admission(&submission.request, submission.group, submission.sender);
        self.refuse_request(submission.connection, submission.request.digest(), cause, outbox);
    }

    pub(super) fn refuse_request(
        &mut self,
        connection: ConnectionId,
        request: Digest,
        cause: RefusalCause,
        outbox: &mut Outbox,
    ) {
        self.status.count_refusal(cause);
        let Some(session) = self.sessions.get(connection) else { return };
        let refusal = NodeMessage::Refused { request, cause };
        outbox.push(Effect::SendToClient(connection, refusal));
        let invalid_count = session.invalid_signature_count;
        if self.verifier.is_over_limit(invalid_count) {
            let description = format!("the connection sent {invalid_count} invalid signatures");
            self.evict_connection(connection, description, outbox);
        }
    }
}
