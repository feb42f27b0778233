//! Signs and sends requests. One account's requests to several shards share a signature.

use super::context::Context;
use super::pipeline::Submission;
use super::types::NumberSpace;
use qcx_protocol::SignedRequest;
use qcx_protocol::message::ClientMessage;
use qcx_protocol::request::{MAX_REQUESTS_PER_SIGNATURE, Request};
use std::collections::VecDeque;

pub(super) struct Draft {
    pub space: NumberSpace,
    pub request: Request,
    pub submissions: VecDeque<Submission>,
}

/// The number of leading drafts that one signature covers.
pub(super) fn count_sharing_drafts(drafts: &[Draft], max_event_count: usize) -> usize {
    let get_sender = |Draft { space, submissions, .. }: &Draft| {
        (space.account, submissions[0].key, submissions[0].options.recipients)
    };
    let Some((first, others)) = drafts.split_first() else { return 0 };
    let mut event_count = first.request.events.len();
    let sharing = others.iter().take(MAX_REQUESTS_PER_SIGNATURE - 1).take_while(|draft| {
        event_count += draft.request.events.len();
        event_count <= max_event_count && get_sender(draft) == get_sender(first)
    });
    1 + sharing.count()
}

/// Sends `requests` under one signature, with the key and the recipients of `submission`.
pub(super) fn send_requests(
    context: &mut Context,
    requests: Vec<Request>,
    submission: &Submission,
) -> Vec<SignedRequest> {
    let key = context.sessions.get_key(submission.key);
    let requests = SignedRequest::sign_together(requests, &context.sessions.cluster_id, key)
        .expect("the event count and the size were checked at submission");
    context.statistics.signature_count += 1;
    for signed in &requests {
        context.statistics.signed_event_count += signed.events.len() as u64;
        let message = ClientMessage::Submit(signed.clone());
        context.sessions.send_message(signed.shard, submission.options.recipients, &message);
    }
    requests
}
