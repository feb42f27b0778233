//! Obtains each key's subkeys, and decides how a request is sealed. See journal/sealing-in-clients.md.
//!
//! Only the committee changes can end the sending of unsealed orders, so no node can ask for one.

use super::sessions::{Sessions, THIRD_SESSION_TIMEOUT};
use super::subkeys::{Answer, Answers, SubkeySet};
use super::types::{KeyId, NodeIndex, NumberSpace, OperatorSet};
use foldhash::HashMap;
use qcx_protocol::message::ClientMessage;
use qcx_protocol::*;
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeMap;
use std::time::Duration;

/// A node that lacks the latest epoch answers for an earlier one, or not at all.
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// How long an account's requests show their class after the nodes have shed one.
const DECLARATION_PERIOD: Duration = Duration::from_secs(5);

/// The nodes of a group, by operator. They learn of a committee change together.
pub(super) type GroupNodes = [Option<NodeIndex>; OPERATOR_COUNT];

/// A key, and an index into `Sealing::node_sets`.
type SubkeyScope = (KeyId, u32);

/// Lasts until the subkeys of the latest epoch are confirmed.
#[derive(Default)]
struct Fetch {
    answers: Answers,
    /// The operators that have been asked on their current connection.
    asked: OperatorSet,
    repeat_at: Timestamp,
    /// Until then, requests wait for a connected operator that has not answered.
    confirmation_deadline: Option<Timestamp>,
    /// The pipelines that have waited for this fetch or used its candidates.
    spaces: SmallVec<[NumberSpace; 1]>,
    /// The candidates that those may have used.
    used_sets: Vec<SubkeySet>,
}

/// The pipelines that an answer concerns.
#[derive(Default)]
pub(super) struct Progress {
    pub spaces: SmallVec<[NumberSpace; 1]>,
    /// Whether their requests in flight may have only false subkeys.
    pub needs_retry: bool,
}

#[derive(Default)]
pub(super) struct Sealing {
    /// Among the known epochs. All later ones seal too.
    first_epoch: Option<Epoch>,
    latest_epoch: Epoch,
    /// What each node has announced on its current connection.
    node_epochs: HashMap<NodeIndex, Epoch>,
    node_sets: Vec<GroupNodes>,
    confirmed_sets: HashMap<SubkeyScope, SubkeySet>,
    fetches: BTreeMap<SubkeyScope, Box<Fetch>>,
    declared_until: HashMap<(GroupId, AccountId), Timestamp>,
}

impl Sealing {
    pub fn set_committees(&mut self, chain: &CommitteeChain) {
        self.latest_epoch = chain.epoch();
        self.fetches.values_mut().for_each(|fetch| fetch.repeat_at = Timestamp::ZERO);
        self.first_epoch = (0..=chain.epoch())
            .find(|&epoch| chain.get_committee(epoch).is_ok_and(Committee::is_sealing));
    }

    pub fn set_node_epoch(&mut self, node: NodeIndex, epoch: usize) {
        self.node_epochs.insert(node, epoch as Epoch);
    }

    pub fn has_latest_epoch(&self, node: NodeIndex) -> bool {
        self.node_epochs.get(&node) == Some(&self.latest_epoch)
    }

    /// Whether the orders for `shard` must be sealed. An existing venue starts to seal one machine at
    /// a time, so they need not be while two of the group's nodes, and thus an honest one, do not seal.
    pub fn is_required(&self, sessions: &Sessions, shard: ShardId) -> bool {
        let Some(first_epoch @ 1..) = self.first_epoch else { return self.first_epoch.is_some() };
        let earlier_nodes = sessions.get_nodes(shard).into_iter().flatten().filter(|&node| {
            sessions.has_session(node) && self.node_epochs.get(&node) < Some(&first_epoch)
        });
        earlier_nodes.count() < WEAK_QUORUM
    }

    /// Blocks open the requests of the preceding epoch too.
    fn get_min_epoch(&self) -> Epoch {
        self.latest_epoch.saturating_sub(1)
    }

    fn find_scope(&mut self, sessions: &Sessions, key: KeyId, shard: ShardId) -> SubkeyScope {
        (key, self.find_node_set(sessions.get_nodes(shard)))
    }

    fn find_node_set(&mut self, nodes: GroupNodes) -> u32 {
        let index = self.node_sets.iter().position(|set| *set == nodes).unwrap_or_else(|| {
            self.node_sets.push(nodes);
            self.node_sets.len() - 1
        });
        index as u32
    }

    /// Saves every key a round trip to the nodes of `group`, once its shards have moved there.
    pub fn inherit_subkeys(&mut self, sessions: &Sessions, group: GroupId) {
        let nodes = sessions.get_group_nodes(group);
        if nodes.iter().flatten().filter(|&&node| self.has_latest_epoch(node)).count() < QUORUM {
            return;
        }
        let set_index = self.find_node_set(nodes);
        let sets = self.confirmed_sets.iter().filter(|(_, set)| set.epoch == self.latest_epoch);
        let sets = Vec::from_iter(sets.map(|(&(key, _), &set)| ((key, set_index), set)));
        self.confirmed_sets
            .extend(sets.into_iter().filter(|(scope, _)| !self.fetches.contains_key(scope)));
    }

    /// Asks for the subkeys of a key that has logged in, unless they are current. Returns the epoch
    /// of its confirmed ones.
    fn refresh_subkeys(
        &mut self,
        sessions: &mut Sessions,
        now: Timestamp,
        scope: SubkeyScope,
    ) -> Option<Epoch> {
        let confirmed_epoch = self.confirmed_sets.get(&scope).map(|set| set.epoch);
        if confirmed_epoch != Some(self.latest_epoch) {
            let fetch = self.fetches.entry(scope).or_default();
            if fetch.repeat_at <= now {
                fetch.asked = fetch.answers.list_operators(self.latest_epoch);
                fetch.repeat_at = now + REPEAT_INTERVAL;
            }
            let nodes = self.node_sets[scope.1 as usize].into_iter().flatten();
            nodes.for_each(|node| fetch.ask_node(sessions, scope.0, node));
        }
        confirmed_epoch
    }

    /// Covers the first set of nodes, which is the only one in most venues.
    pub fn prefetch_subkeys(&self, key: KeyId) {
        self.confirmed_sets.get(&(key, 0)).into_iter().for_each(prefetch::prefetch);
    }

    /// Saves the first order of `key` a round trip.
    pub fn on_login(
        &mut self,
        sessions: &mut Sessions,
        now: Timestamp,
        key: KeyId,
        shard: ShardId,
    ) {
        if self.first_epoch.is_some() {
            let scope = self.find_scope(sessions, key, shard);
            self.refresh_subkeys(sessions, now, scope);
        }
    }

    /// Returns whether `key` can seal an order for `space` now. If not, the caller must try again at
    /// each tick, and when `on_answer` names `space`.
    pub fn prepare_key(
        &mut self,
        sessions: &mut Sessions,
        now: Timestamp,
        key: KeyId,
        space: NumberSpace,
    ) -> bool {
        let (scope, min_epoch) =
            (self.find_scope(sessions, key, space.shard), self.get_min_epoch());
        if self.refresh_subkeys(sessions, now, scope) >= Some(min_epoch) {
            return true;
        }
        let fetch = self.fetches.get_mut(&scope).expect("refresh_subkeys has started a fetch");
        if !fetch.spaces.contains(&space) {
            fetch.spaces.push(space);
        }
        let answered = fetch.answers.list_operators(self.latest_epoch);
        let is_complete =
            sessions.list_connected(space.shard).iter().all(|it| answered.contains(it));
        let candidates = fetch.answers.list_candidates(min_epoch);
        let is_ready = !candidates.is_empty()
            && (is_complete
                || now >= *fetch.confirmation_deadline.get_or_insert(now + THIRD_SESSION_TIMEOUT));
        if is_ready {
            fetch.used_sets = candidates;
        }
        is_ready
    }

    /// Returns the sets that may be true, and whether they are unconfirmed. `is_required` must hold,
    /// and `prepare_key` must have returned true since the last input.
    pub fn get_subkey_sets(
        &mut self,
        sessions: &Sessions,
        key: KeyId,
        shard: ShardId,
    ) -> (&[SubkeySet], bool) {
        let scope = self.find_scope(sessions, key, shard);
        match self.confirmed_sets.get(&scope).filter(|set| set.epoch >= self.get_min_epoch()) {
            Some(set) => (std::slice::from_ref(set), false),
            None => (&self.fetches[&scope].used_sets, true),
        }
    }

    pub fn on_session_opened(&mut self, sessions: &mut Sessions, node: NodeIndex) {
        let operator = sessions.get_operator(node);
        for (&(key, set_index), fetch) in &mut self.fetches {
            if self.node_sets[set_index as usize].contains(&Some(node))
                && !fetch.answers.list_operators(self.latest_epoch).contains(operator)
            {
                fetch.asked.remove(operator);
                fetch.ask_node(sessions, key, node);
            }
        }
    }

    pub fn on_answer(
        &mut self,
        operator: OperatorId,
        node: NodeIndex,
        key: KeyId,
        answer @ (epoch, _): Answer,
    ) -> Progress {
        let (mut progress, min_epoch) = (Progress::default(), self.get_min_epoch());
        if !(min_epoch..=self.latest_epoch).contains(&epoch) {
            return progress;
        }
        let mut completed_scopes: SmallVec<[_; 1]> = smallvec![];
        for (&scope, fetch) in self.fetches.range_mut((key, 0)..=(key, u32::MAX)) {
            // A second answer for one epoch could only be false, and would cause retries without end.
            if self.node_sets[scope.1 as usize][operator.index()] != Some(node)
                || fetch.answers.list_operators(epoch).contains(operator)
            {
                continue;
            }
            fetch.answers.insert(operator, answer);
            let confirmed = fetch.answers.find_confirmed_set(epoch);
            let is_unused = |set: &SubkeySet| !fetch.used_sets.contains(set);
            progress.needs_retry |= !fetch.used_sets.is_empty()
                && match &confirmed {
                    Some(set) => is_unused(set),
                    None => fetch.answers.list_candidates(min_epoch).iter().any(is_unused),
                };
            progress.spaces.extend_from_slice(&fetch.spaces);
            if let Some(set) = confirmed {
                self.confirmed_sets.insert(scope, set);
                (fetch.used_sets, fetch.spaces, fetch.confirmation_deadline) = Default::default();
                completed_scopes.extend((epoch == self.latest_epoch).then_some(scope));
            }
        }
        completed_scopes.iter().for_each(|scope| _ = self.fetches.remove(scope));
        progress
    }

    /// Two operators have refused a request of `account` because of their load or their disks.
    pub fn start_declarations(&mut self, now: Timestamp, group: GroupId, account: AccountId) {
        self.declared_until.insert((group, account), now + DECLARATION_PERIOD);
    }

    /// Whether admission may see the class of the account's next request.
    pub fn is_declared(&self, now: Timestamp, group: GroupId, account: AccountId) -> bool {
        self.declared_until.get(&(group, account)).is_some_and(|&end| now < end)
    }

    pub fn remove_expired_declarations(&mut self, now: Timestamp) {
        self.declared_until.retain(|_, end| now < *end);
    }
}

impl Fetch {
    fn ask_node(&mut self, sessions: &mut Sessions, key: KeyId, node: NodeIndex) {
        let operator = sessions.get_operator(node);
        if sessions.has_session(node) && !self.asked.contains(operator) {
            self.asked.insert(operator);
            sessions.advance_login_at_node(key, node);
            let key = sessions.get_key(key).public_key();
            sessions.outputs.push_message([node], ClientMessage::GetSubkeys { key });
        }
    }
}
