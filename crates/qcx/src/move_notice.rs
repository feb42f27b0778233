//! Warns the clients of a move before its plan is sent, so that their requests keep their order.

use crate::session::{CONNECT_POLL_INTERVAL, Session};
use anyhow::Result;
use qcx_client::Wait;
use qcx_protocol::SecretKey;
use qcx_protocol::event::Action;
use std::time::{Duration, Instant};

/// Longer than a client's round trip, so that each request without a copy precedes the plan.
const NOTICE_DELAY: Duration = Duration::from_millis(200);
/// For the connections to the nodes of the added groups.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// Does nothing unless `action` is a plan. `key` is an administrator's.
pub fn announce_moves(session: &Session, action: &Action, key: &SecretKey) -> Result<()> {
    let Action::MoveShards(plan) = action else { return Ok(()) };
    let started_at = Instant::now();
    while started_at.elapsed() < CONNECT_TIMEOUT
        && !session.client.get_status().wait()?.disconnected_nodes.is_empty()
    {
        std::thread::sleep(CONNECT_POLL_INTERVAL);
    }
    for ready in &plan.groups {
        session.client.announce_move(key.clone(), ready.definition.group).wait()?;
    }
    std::thread::sleep(NOTICE_DELAY);
    Ok(())
}
