//! Simulated time: a queue of tasks, ordered by time and then by insertion.

use crate::{NodeIndex, StageKind};
use qcx_replica::ConnectionId;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub(crate) enum Task {
    StartNode(NodeIndex),
    RunStage(NodeIndex, StageKind),
    DeliverToPeer { sender: NodeIndex, recipient: NodeIndex, frame: Rc<[u8]> },
    ReportLink { node: NodeIndex, peer: NodeIndex, is_connected: bool },
    Connect { client: usize, node: NodeIndex },
    ConnectToSource(NodeIndex),
    Disconnect(ConnectionId),
    DeliverToFrontend(ConnectionId, Vec<u8>),
    DeliverToClient(ConnectionId, Vec<u8>),
    FlushClient(usize),
}

pub(crate) type TaskId = (Duration, u64);

#[derive(Default)]
pub(crate) struct Scheduler {
    now: Duration,
    tasks: BTreeMap<TaskId, Task>,
    scheduled_count: u64,
}

impl Scheduler {
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn schedule_task(&mut self, time: Duration, task: Task) -> TaskId {
        self.scheduled_count += 1;
        let id = (time.max(self.now), self.scheduled_count);
        self.tasks.insert(id, task);
        id
    }

    pub fn cancel_task(&mut self, id: TaskId) {
        self.tasks.remove(&id);
    }

    /// Advances to the next task, or to `deadline` if no task is due until then.
    pub fn pop_task(&mut self, deadline: Duration) -> Option<Task> {
        let entry = self.tasks.first_entry().filter(|entry| entry.key().0 <= deadline);
        self.now = entry.as_ref().map_or(deadline, |entry| entry.key().0);
        entry.map(|entry| entry.remove())
    }
}
