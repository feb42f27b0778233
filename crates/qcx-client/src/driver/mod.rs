//! Runs cores over TLS sockets on the caller's thread.

mod link;
mod signers;
#[cfg(test)]
mod tests;

pub use link::ConnectionError;

use crate::core::{DraftRound, QueuedOutput, convert_follower_index};
use crate::{ClientCore, ClientEvent, InputError, NodeIndex};
use link::Link;
use mio::{Registry, Token, Waker};
use qcx_protocol::topology::Topology;
use qcx_protocol::{Timestamp, codec};
use qcx_transport::{Clock, Poller};
use signers::Signers;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// Handshakes advance only between polls, so thousands of connects in one poll would all time out.
const MAX_CONNECTS_PER_POLL: usize = 32;
/// A burst is sent in steps of this many drafts, which take about 3 ms. Between two steps, the driver
/// writes and reads its sockets. See journal/sending-bursts.md.
const DRAFTS_PER_STEP: usize = 256;
/// Each step scans the remaining queue, so a very large burst has larger steps.
const MAX_STEPS_PER_QUEUE: usize = 32;

/// Numbers a driver's cores from 0, in the order of `Driver::add_core`.
pub type CoreIndex = usize;

/// A single-threaded event loop for any number of cores, each with its own connections.
/// Up to three further threads help it to sign a burst.
/// The cost of a poll is proportional to the number of cores that have work.
pub struct Driver {
    clock: Clock,
    poller: Poller,
    cores: Vec<DrivenCore>,
    /// The link of each token.
    tokens: Vec<(CoreIndex, NodeIndex)>,
    active_cores: Vec<CoreIndex>,
    timers: BTreeSet<(Timestamp, CoreIndex)>,
    /// The latest encoded message; kept for its capacity.
    frame: Vec<u8>,
    signers: Signers,
    /// One for each of the first `active_cores` during a step; kept for its capacity.
    rounds: Vec<Option<DraftRound>>,
}

struct DrivenCore {
    core: ClientCore,
    /// Those of the nodes, and then those of the followers in reverse order.
    links: Vec<Link>,
    is_active: bool,
    /// The core's entry in `Driver::timers`.
    timer: Option<Timestamp>,
}

impl Driver {
    pub fn new() -> io::Result<Self> {
        Self::with_clock(Clock::start())
    }

    pub fn with_clock(clock: Clock) -> io::Result<Self> {
        let (cores, tokens, active_cores, timers, frame, signers, rounds) = Default::default();
        Ok(Self {
            clock,
            poller: Poller::new(clock)?,
            cores,
            tokens,
            active_cores,
            timers,
            frame,
            signers,
            rounds,
        })
    }

    /// The time base of deadlines.
    pub fn now(&self) -> Timestamp {
        self.clock.now()
    }

    /// The CPU time that other threads have spent on signing for this driver.
    pub fn get_signer_cpu_time(&self) -> Duration {
        self.signers.sum_cpu_time()
    }

    /// Lets another thread end the wait of the current or next `poll`.
    pub fn waker(&self) -> Arc<Waker> {
        self.poller.waker()
    }

    /// The core connects to the nodes that it needs during the following polls.
    pub fn add_core(&mut self, core: ClientCore) -> CoreIndex {
        let index = self.cores.len();
        let links =
            (0..core.topology().nodes.len()).chain(iter_follower_nodes(&core)).map(|node| {
                self.tokens.push((index, node));
                Link::new(&core, node, Token(self.tokens.len() - 1))
            });
        self.cores.push(DrivenCore { links: links.collect(), core, is_active: true, timer: None });
        self.active_cores.push(index);
        index
    }

    /// Applies `ClientCore::set_topology`, and connects to the added and changed nodes.
    pub fn set_topology(
        &mut self,
        index: CoreIndex,
        topology: &Topology,
    ) -> Result<(), InputError> {
        let has_new_followers = self.core(index).topology().followers != topology.followers;
        let mut changed_nodes = self.core_mut(index).set_topology(topology)?;
        let DrivenCore { core, links, .. } = &mut self.cores[index];
        if has_new_followers {
            links.retain(|link| link.node < core.topology().nodes.len());
            changed_nodes.extend(iter_follower_nodes(core));
        }
        for node in changed_nodes {
            match links.binary_search_by_key(&node, |link| link.node) {
                Ok(position) => links[position] = Link::new(core, node, links[position].token),
                Err(position) => {
                    links.insert(position, Link::new(core, node, Token(self.tokens.len())));
                    self.tokens.push((index, node));
                }
            }
        }
        Ok(())
    }

    pub fn core(&self, index: CoreIndex) -> &ClientCore {
        &self.cores[index].core
    }

    /// The next `poll` flushes the core.
    pub fn core_mut(&mut self, index: CoreIndex) -> &mut ClientCore {
        self.cores[index].activate(index, &mut self.active_cores);
        &mut self.cores[index].core
    }

    /// Why the core is not connected to `node`, if an attempt has failed.
    pub fn get_connection_error(
        &self,
        index: CoreIndex,
        node: NodeIndex,
    ) -> Option<&ConnectionError> {
        self.cores[index].links[node].last_error.as_ref()
    }

    /// Sends what is queued, waits up to `timeout` for input, and passes the resulting events to
    /// `handle_event`. It may return early. Timeouts below a millisecond are not rounded.
    pub fn poll(
        &mut self,
        mut timeout: Duration,
        mut handle_event: impl FnMut(CoreIndex, ClientEvent),
    ) -> io::Result<()> {
        while !self.poll_step(std::mem::take(&mut timeout), &mut handle_event)? {}
        Ok(())
    }

    /// Like `poll`, but sends only a part of a burst. Returns whether it has sent all.
    pub(crate) fn poll_step(
        &mut self,
        timeout: Duration,
        mut handle_event: impl FnMut(CoreIndex, ClientEvent),
    ) -> io::Result<bool> {
        let mut deadline = self.clock.now() + timeout;
        let (mut connect_budget, mut draft_count) = (MAX_CONNECTS_PER_POLL, 0);
        for &index in &self.active_cores {
            let core = &mut self.cores[index].core;
            let max_count =
                DRAFTS_PER_STEP.max(core.count_scheduled_pipelines() / MAX_STEPS_PER_QUEUE);
            let round = core.begin_flush(self.clock.now(), max_count);
            draft_count += round.as_ref().map_or(0, DraftRound::count_drafts);
            self.rounds.push(round);
            if draft_count >= DRAFTS_PER_STEP {
                break;
            }
        }
        let mut is_complete = self.rounds.len() == self.active_cores.len();
        self.signers.share_jobs(self.rounds.iter().flatten().map(|round| &round.jobs));
        for (index, round) in
            self.active_cores.drain(..self.rounds.len()).zip(self.rounds.drain(..))
        {
            let driven = &mut self.cores[index];
            driven.is_active = false;
            driven.core.finish_flush(round);
            is_complete &= driven.core.count_scheduled_pipelines() == 0;
            driven.send_outputs(
                self.clock.now(),
                self.poller.registry(),
                &mut self.frame,
                &mut connect_budget,
            );
            driven.deliver_events(|event| {
                deadline = Timestamp::ZERO;
                handle_event(index, event);
            });
            driven.schedule_timer(index, &mut self.timers);
        }
        let next_timer = self.timers.first().map_or(Timestamp::MAX, |(time, _)| *time);
        self.poller.wait(Some(if is_complete {
            deadline.min(next_timer)
        } else {
            Timestamp::ZERO
        }))?;
        for event in self.poller.events() {
            let (index, node) = self.tokens[event.token().0];
            get_link(&mut self.cores[index].links, node).handle_event(event);
            self.cores[index].activate(index, &mut self.active_cores);
        }
        let due_range = ..=(self.clock.now(), CoreIndex::MAX);
        for (_, index) in self.timers.extract_if(due_range, |_| true) {
            self.cores[index].timer = None;
            self.cores[index].activate(index, &mut self.active_cores);
        }
        for position in 0..self.active_cores.len() {
            let index = self.active_cores[position];
            self.cores[index].receive_messages(&self.clock);
            if let Some(topology) = self.cores[index].core.take_served_topology() {
                // The core keeps its topology if this one lacks a group that it uses.
                _ = self.set_topology(index, &topology);
            }
            self.cores[index].deliver_events(|event| handle_event(index, event));
        }
        Ok(is_complete)
    }
}

/// In ascending order.
fn iter_follower_nodes(core: &ClientCore) -> impl Iterator<Item = NodeIndex> + use<> {
    (0..core.topology().followers.len()).rev().map(convert_follower_index)
}

fn get_link(links: &mut [Link], node: NodeIndex) -> &mut Link {
    let count = links.len();
    &mut links[if node < count { node } else { count - 1 - convert_follower_index(node) }]
}

impl DrivenCore {
    fn activate(&mut self, index: CoreIndex, active_cores: &mut Vec<CoreIndex>) {
        if !std::mem::replace(&mut self.is_active, true) {
            active_cores.push(index);
        }
    }

    fn send_outputs(
        &mut self,
        now: Timestamp,
        registry: &Registry,
        frame: &mut Vec<u8>,
        connect_budget: &mut usize,
    ) {
        while let Some(output) = self.core.pop_queued_output() {
            match output {
                QueuedOutput::Send(nodes, message) => {
                    frame.clear();
                    codec::encode_into(&message, frame);
                    for node in nodes {
                        let link = get_link(&mut self.links, node);
                        if let Err(error) = link.queue_frame(frame) {
                            link.close(now, &mut self.core, error);
                        }
                    }
                }
                QueuedOutput::Reconnect(node) => {
                    get_link(&mut self.links, node).close(
                        now,
                        &mut self.core,
                        ConnectionError::Reset,
                    );
                }
            }
        }
        for link in &mut self.links {
            if let Err(error) = link.flush(now, &self.core, registry, connect_budget) {
                link.close(now, &mut self.core, error.into());
            }
        }
    }

    fn receive_messages(&mut self, clock: &Clock) {
        let now = clock.now();
        for link in &mut self.links {
            if let Err(error) = link.receive_messages(clock, now, &mut self.core) {
                link.close(now, &mut self.core, error);
            }
        }
    }

    fn deliver_events(&mut self, mut handle_event: impl FnMut(ClientEvent)) {
        while let Some(event) = self.core.pop_event() {
            if let ClientEvent::CommitteeChanged(_) = event {
                self.links.iter_mut().for_each(|link| link.check_tls_key(&mut self.core));
            }
            handle_event(event);
        }
    }

    fn schedule_timer(&mut self, index: CoreIndex, timers: &mut BTreeSet<(Timestamp, CoreIndex)>) {
        let deadline =
            self.links.iter().map(Link::next_deadline).fold(self.core.next_deadline(), Ord::min);
        if self.timer != Some(deadline) {
            if let Some(previous) = self.timer.replace(deadline) {
                timers.remove(&(previous, index));
            }
            timers.insert((deadline, index));
        }
    }
}
