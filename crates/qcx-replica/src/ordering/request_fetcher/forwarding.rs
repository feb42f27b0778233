//! Sends the peers the valid requests that they do not fetch from this replica's log.
//!
//! Cheating accounts can put forgeries into an honest log, and the peers then pause its fetches. So
//! its author verifies the requests that stay in no other log, and forwards only the valid ones.

use super::relay_quota::MAX_FORGER_BALANCE;
use super::{Consensus, Dependencies, Environment, OrderingMessage};
use crate::ReplicaInput;
use crate::verification::{RelayedRequest, VerificationInput};
use foldhash::HashSet;
use qcx_protocol::{SignedRequest, Timestamp};
use qcx_sequencer::{MAX_SEARCHED_ENTRIES, RequestKey, RequestSize};

#[derive(Default)]
pub(in crate::ordering) struct Forwarder {
    /// The log time of the latest entry that was considered.
    scanned_until: Timestamp,
    unverified_keys: HashSet<RequestKey>,
}

impl Forwarder {
    /// Verifies the newest requests that the peers should have logged, if they exclude this replica.
    pub fn verify_unshared_requests(
        &mut self,
        Dependencies { env, health, store, logs, sequencer }: &mut Dependencies,
        consensus: &Consensus,
    ) {
        if consensus.pacemaker().high_qc().statement.excluded != Some(env.operator) {
            return;
        }
        let end = env.now + logs.clock_offset() - consensus.get_fetch_timeout(health);
        let times = std::mem::replace(&mut self.scanned_until, end)..end;
        let segments = logs.own_log().list_successors(logs.own_log().base_tip());
        let entries = segments.flat_map(|signed| signed.segment.entries()).rev();
        let entries = entries.skip_while(|entry| entry.timestamp >= end).take(MAX_SEARCHED_ENTRIES);
        let entries =
            Vec::from_iter(entries.filter(|entry| {
                times.contains(&entry.timestamp) && !sequencer.is_pending(&entry.key)
            }));
        let mut unshared_keys = HashSet::from_iter(entries.iter().map(|entry| entry.key));
        for peer in env.operator.peers() {
            logs.get_peer_log(peer).remove_logged_keys(&mut unshared_keys);
        }
        let mut balance = MAX_FORGER_BALANCE;
        let requests: Vec<_> = (entries.into_iter())
            .filter(|entry| unshared_keys.contains(&entry.key))
            .filter_map(|entry| store.get_request(&entry.key))
            .take_while(|&request| {
                let has_balance = balance > 0.0;
                balance -= f64::from(RequestSize::from(request).unit_count());
                has_balance
            })
            .filter(|&request| self.unverified_keys.insert(request.into()))
            .map(|request| RelayedRequest { author: env.operator, request: request.clone() })
            .collect();
        if !requests.is_empty() {
            let input = VerificationInput::Relayed(requests.into_iter().rev().collect());
            env.deliver_input(ReplicaInput::Verification(input));
        }
    }

    /// Removes its own requests from `verdicts`, and forwards the valid ones.
    pub fn forward_valid_requests(
        &mut self,
        env: &mut Environment,
        verdicts: &mut Vec<(RelayedRequest, bool)>,
    ) {
        let is_own = |(RelayedRequest { author, request }, _): &mut (RelayedRequest, bool)| {
            *author == env.operator && self.unverified_keys.remove(&RequestKey::from(&*request))
        };
        let requests: Vec<SignedRequest> = (verdicts.extract_if(.., is_own))
            .filter_map(|(relayed, is_valid)| is_valid.then_some(relayed.request))
            .collect();
        if !requests.is_empty() {
            env.broadcast_message(OrderingMessage::Requests(requests));
        }
    }
}
