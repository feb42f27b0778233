//! Logs in the keys of a session that has opened without them, because requests were waiting for it.
//!
//! A key that a message needs logs in just before that message, at all nodes of its group. The others
//! follow only as fast as the node verifies them, because later messages wait behind them.

use super::*;
use crate::core::paced_logins::{MAX_KEYS_PER_STEP, STEP_INTERVAL};
use qcx_protocol::message::Lookup;

/// The logins before this many pings take a node at most about 20 ms.
const MAX_UNANSWERED_PINGS: u32 = 8;

#[derive(Default)]
pub(super) struct BackgroundLogins {
    /// Some of them may have logged in meanwhile.
    pub keys: Vec<KeyId>,
    /// Of those with `LOGIN_PING_CALL`.
    pub unanswered_ping_count: u32,
    next_step_at: Timestamp,
}

impl BackgroundLogins {
    pub fn get_deadline(&self) -> Option<Timestamp> {
        let can_send = !self.keys.is_empty() && self.unanswered_ping_count < MAX_UNANSWERED_PINGS;
        can_send.then_some(self.next_step_at)
    }
}

/// Returns the keys whose logins `lookup` needs.
pub fn list_lookup_keys(lookup: &Lookup) -> Vec<PublicKey> {
    match lookup {
        Lookup::Outcome { key, .. } | Lookup::AccountFeed { key, .. } => vec![*key],
        Lookup::MarketFeed { .. } => Vec::new(),
        Lookup::Feeds(ranges) => {
            ranges.iter().filter_map(|range| Some(range.reader?.key)).collect()
        }
    }
}

impl Sessions {
    pub(super) fn send_background_logins(&mut self, now: Timestamp) {
        if !self.has_background_logins {
            return;
        }
        self.has_background_logins = false;
        for node in 0..self.nodes.len() {
            let Some(Session { background_logins: logins, .. }) = &mut self.nodes[node].session
            else {
                continue;
            };
            let mut due_keys = Vec::new();
            if logins.get_deadline().is_some_and(|deadline| deadline <= now) {
                logins.next_step_at = now + STEP_INTERVAL;
                let remaining_count = logins.keys.len().saturating_sub(MAX_KEYS_PER_STEP);
                due_keys = logins.keys.split_off(remaining_count);
            }
            self.has_background_logins |= !logins.keys.is_empty();
            due_keys.into_iter().for_each(|key| self.send_login(node, key));
        }
    }

    /// Must precede each message to a node of `group` that needs the login of `key`.
    pub fn advance_login(&mut self, key: KeyId, group: GroupId) {
        if !self.has_background_logins || !self.groups[group].keys.contains(&key) {
            return;
        }
        let nodes = self.groups[group].nodes.into_iter().flatten();
        let mut sessions = nodes.filter_map(|node| self.nodes[node].session.as_ref());
        if sessions.any(|session| !session.logged_in_keys.contains(&key)) {
            self.send_group_logins(key, group);
        }
    }

    /// Like `advance_login`, for all groups of `node`.
    pub fn advance_login_at_node(&mut self, key: KeyId, node: NodeIndex) {
        for index in 0..self.nodes[node].groups.len() {
            self.advance_login(key, self.nodes[node].groups[index]);
        }
    }

    /// Like `advance_login`, for a lookup that goes to a follower.
    pub fn advance_lookup_logins(&mut self, lookup: &Lookup) {
        if self.has_background_logins
            && let Some(shard) = lookup.iter_shards().next()
        {
            self.advance_logins(list_lookup_keys(lookup), self.get_group(shard));
        }
    }

    pub(super) fn advance_message_logins(&mut self, group: GroupId, message: &ClientMessage) {
        if !self.has_background_logins {
            return;
        }
        let keys = match message {
            ClientMessage::Submit(request) | ClientMessage::SubmitCopy { request, .. } => {
                vec![request.key]
            }
            ClientMessage::Read { read, .. } => Vec::from_iter(read.query.iter_keys().copied()),
            ClientMessage::Lookup { lookup, .. } => list_lookup_keys(lookup),
            _ => return,
        };
        self.advance_logins(keys, group);
    }

    fn advance_logins(&mut self, keys: Vec<PublicKey>, group: GroupId) {
        for key in keys {
            if let Some(&key) = self.key_ids.get(&key) {
                self.advance_login(key, group);
            }
        }
    }
}
