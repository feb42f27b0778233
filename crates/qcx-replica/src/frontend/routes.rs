//! Which of the node's groups has each shard, and which added groups are ready for theirs.

use super::FrontendContext;
use qcx_protocol::event::Action;
use qcx_protocol::message::{NodeMessage, RefusalCause};
use qcx_protocol::shard_move::{MOVE_NOTICE_DURATION, ReadinessReport};
use qcx_protocol::{GroupId, RequestClass, ShardId, SignedRequest, Timestamp};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A replica that could run its shards reports that four times a second.
const MAX_READINESS_AGE: Duration = Duration::from_secs(1);

pub struct Routes {
    /// For each shard, the hosted groups that have it at some time, in ascending order.
    shard_groups: Vec<Vec<GroupId>>,
    /// For each shard, the last of those that has started, or else the first.
    current_groups: Vec<Option<GroupId>>,
    /// The added groups that have their state.
    started_groups: BTreeSet<GroupId>,
    /// Until when each added group admits requests without its state.
    notice_ends: BTreeMap<GroupId, Timestamp>,
    /// By source group and added group, with the time of arrival.
    reports: BTreeMap<(GroupId, GroupId), (ReadinessReport, Timestamp)>,
    /// The IDs that an abandoned group has had. Their reports do not count.
    pub retired_groups: BTreeSet<GroupId>,
}

impl Routes {
    pub fn new(FrontendContext { genesis, groups, definitions, .. }: &FrontendContext) -> Self {
        let list_groups = |(shard, first): (ShardId, &GroupId)| {
            let added = definitions.iter().filter(|added| added.find_source(shard).is_some());
            let hosted = groups.contains(first).then_some(*first).into_iter();
            Vec::from_iter(hosted.chain(added.map(|added| added.group)))
        };
        let shard_groups =
            Vec::from_iter((0..).map(ShardId).zip(&genesis.shard_groups).map(list_groups));
        Self {
            current_groups: shard_groups.iter().map(|groups| groups.first().copied()).collect(),
            shard_groups,
            started_groups: BTreeSet::new(),
            notice_ends: BTreeMap::new(),
            reports: BTreeMap::new(),
            retired_groups: BTreeSet::new(),
        }
    }

    pub fn find_group(&self, shard: ShardId) -> Result<GroupId, RefusalCause> {
        let group = self.current_groups.get(usize::from(shard.0)).copied().flatten();
        group.ok_or(RefusalCause::UnknownShard)
    }

    /// A client that has not yet learned of a move can join a moved shard with others. Its request
    /// goes to their common, earlier group, where the other shards still execute it.
    pub fn route_request(&self, request: &SignedRequest) -> Result<GroupId, RefusalCause> {
        let shards = || request.iter_part_summaries().map(|part| part.shard);
        let first_group = self.find_group(request.first_shard())?;
        if shards().all(|shard| self.find_group(shard) == Ok(first_group)) {
            return Ok(first_group);
        }
        let group = shards()
            .try_fold(first_group, |group, shard| Ok(group.min(self.find_group(shard)?)))?;
        self.check_route(group, request)
    }

    /// Returns `group` if it has the shards of `request` at some time.
    pub fn check_route(
        &self,
        group: GroupId,
        request: &SignedRequest,
    ) -> Result<GroupId, RefusalCause> {
        let has_shards = request.iter_part_summaries().all(|part| {
            let groups = self.shard_groups.get(usize::from(part.shard.0));
            groups.is_some_and(|groups| groups.contains(&group))
        });
        has_shards.then_some(group).ok_or(RefusalCause::UnknownShard)
    }

    /// Returns whether `group` is an added group that had not started.
    pub fn record_start(&mut self, group: GroupId) -> bool {
        let is_new = group.is_added() && self.started_groups.insert(group);
        for (groups, current) in self.shard_groups.iter().zip(&mut self.current_groups) {
            if is_new && groups.contains(&group) {
                *current = Some(group).max(*current);
            }
        }
        is_new
    }

    /// Returns the first shard of `group`, if that is a hosted added group that has not started.
    pub fn find_awaited_shard(&self, group: GroupId) -> Option<ShardId> {
        let index = self.shard_groups.iter().position(|groups| groups.contains(&group))?;
        (!self.has_state(group)).then_some(ShardId(index as u16))
    }

    /// Returns whether the clients must hear of it. They hear of repetitions at most ten times in one notice.
    pub fn record_notice(&mut self, group: GroupId, now: Timestamp) -> bool {
        let (end, new_end) =
            (self.notice_ends.entry(group).or_default(), now + MOVE_NOTICE_DURATION);
        let is_new = new_end - *end >= MOVE_NOTICE_DURATION / 10;
        if is_new {
            *end = new_end;
        }
        is_new
    }

    pub fn admits_requests(&self, group: GroupId, now: Timestamp) -> bool {
        self.has_state(group) || self.notice_ends.get(&group).is_some_and(|&end| now < end)
    }

    pub fn has_state(&self, group: GroupId) -> bool {
        !group.is_added() || self.started_groups.contains(&group)
    }

    pub fn iter_announcements(&self) -> impl Iterator<Item = NodeMessage> {
        self.started_groups.iter().copied().map(create_announcement)
    }

    pub fn record_readiness(&mut self, source: GroupId, report: ReadinessReport, now: Timestamp) {
        self.reports.insert((source, report.definition.group), (report, now));
    }

    /// Returns each recent report with its source group.
    pub fn iter_readiness(
        &self,
        now: Timestamp,
    ) -> impl Iterator<Item = (GroupId, &ReadinessReport)> {
        let reports = self.reports.iter();
        let recent = reports.filter(move |((_, group), (_, time))| {
            now <= *time + MAX_READINESS_AGE && !self.retired_groups.contains(group)
        });
        recent.map(|(&(source, _), (report, _))| (source, report))
    }

    /// A certificate shows that a group was ready once. Its shards would not trade while it is down.
    pub fn has_move_to_unready_group(
        &self,
        group: GroupId,
        request: &SignedRequest,
        now: Timestamp,
    ) -> bool {
        let is_unready = |shard, action: &Action| {
            let mut reports = self.iter_readiness(now).filter(|&(source, _)| source == group);
            match action {
                Action::MoveShards(plan) => {
                    plan.find_destination(shard, group).is_some_and(|ready| {
                        !reports.any(|(_, report)| report.definition == ready.definition)
                    })
                }
                _ => action.find_move_destination(shard, group).is_some_and(|destination| {
                    !reports.any(|(_, report)| report.definition.group == destination)
                }),
            }
        };
        request.class() == RequestClass::Authenticated
            && request
                .decode_parts()
                .any(|part| part.events.iter().any(|event| is_unready(part.shard, &event.action)))
    }
}

pub fn create_announcement(group: GroupId) -> NodeMessage {
    let shard = group.get_dedicated_shard();
    shard.map_or(NodeMessage::GroupStarted(group), |shard| NodeMessage::ShardMoved { shard })
}
