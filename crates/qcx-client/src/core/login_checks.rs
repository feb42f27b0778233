//! Finds the requests whose results the nodes may have omitted, because they had not read a key's login.
//!
//! A node can execute a relayed request before it reads the login on the client's own connection. A ping
//! follows each flush's logins, and three pongs show that two honest nodes deliver all later results.

use super::sessions::Sessions;
use super::types::{KeyId, NodeIndex, OperatorSet};
use foldhash::HashMap;
use qcx_protocol::message::{CallId, ClientMessage};
use qcx_protocol::request::MAX_REQUEST_LIFETIME;
use qcx_protocol::{GroupId, OperatorId, QUORUM, Timestamp};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The time that the nodes get, after the third pong, for the requests that preceded it.
const RESULT_TIMEOUT: Duration = Duration::from_millis(400);

struct LoginBatch {
    group: GroupId,
    keys: Vec<KeyId>,
    sent_at: Timestamp,
    acknowledgers: OperatorSet,
}

/// When the third node acknowledged each key's login.
pub(super) type LoginTimes = HashMap<(GroupId, KeyId), Timestamp>;

#[derive(Default)]
pub(super) struct LoginChecks {
    unacknowledged: BTreeMap<CallId, LoginBatch>,
    acknowledged: VecDeque<(Timestamp, LoginBatch)>,
}

impl LoginChecks {
    pub fn ping_after_new_logins(&mut self, sessions: &mut Sessions, now: Timestamp) {
        for (group, keys) in sessions.take_new_logins() {
            let (call, acknowledgers) = (sessions.allocate_call(), OperatorSet::EMPTY);
            sessions.send_to_group(group, OperatorSet::ALL, &ClientMessage::Ping { call });
            self.unacknowledged
                .insert(call, LoginBatch { group, keys, sent_at: now, acknowledgers });
        }
    }

    /// The new session of `node` has sent the logins that preceded it.
    pub fn on_session_opened(&self, sessions: &mut Sessions, node: NodeIndex) {
        for (&call, batch) in &self.unacknowledged {
            if sessions.hosts_group(node, batch.group) {
                sessions.outputs.push_message([node], ClientMessage::Ping { call });
            }
        }
    }

    pub fn record_pong(&mut self, now: Timestamp, operator: OperatorId, call: CallId) {
        let Some(batch) = self.unacknowledged.get_mut(&call) else { return };
        batch.acknowledgers.insert(operator);
        if batch.acknowledgers.len() == QUORUM {
            self.acknowledged.extend(self.unacknowledged.remove(&call).map(|batch| (now, batch)));
        }
    }

    /// Returns the logins whose `RESULT_TIMEOUT` has passed, and forgets the old unacknowledged ones.
    pub fn take_due_logins(&mut self, now: Timestamp) -> LoginTimes {
        while let Some(oldest) = self.unacknowledged.first_entry()
            && oldest.get().sent_at + MAX_REQUEST_LIFETIME <= now
        {
            oldest.remove();
        }
        let mut times = LoginTimes::default();
        while let Some((time, LoginBatch { group, keys, .. })) =
            self.acknowledged.pop_front_if(|(time, _)| *time + RESULT_TIMEOUT <= now)
        {
            times.extend(keys.into_iter().map(|key| ((group, key), time)));
        }
        times
    }
}
