//! Authorizes, limits and routes reads and lookups.

use super::*;
use qcx_protocol::shard_move::SourceReport;

/// Under `call_limit`, this many ranges of a lookup, or keys of a read, count as one more call.
const FEED_RANGES_PER_CALL: usize = 4;
const READ_KEYS_PER_CALL: usize = 64;

impl Frontend {
    pub(super) fn process_call(
        &mut self,
        connection: ConnectionId,
        message: ClientMessage,
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        let (call, route, input) = match message {
            _ if self.sessions.get(connection).is_none() => return,
            ClientMessage::Read { call, read } => {
                let route = self.route_read(connection, &read, now);
                (call, route, ExecutionInput::Read { connection, call, read })
            }
            ClientMessage::Lookup { call, lookup } => {
                let route = self.route_lookup(connection, &lookup, now);
                (call, route, ExecutionInput::Lookup { connection, call, lookup })
            }
            ClientMessage::CallSource { call, group, request } => {
                let input = SourceInput::Call { connection, call, request };
                (call, self.route_source_call(connection, group), ExecutionInput::Source(input))
            }
            ClientMessage::RequestReadiness => {
                let reports = self.admission.routes.iter_readiness(now);
                let reports = reports
                    .map(|(source, report)| SourceReport { source, report: report.clone() })
                    .collect();
                let reply = Effect::SendToClient(connection, NodeMessage::Readiness(reports));
                let is_allowed = self.sessions.get_mut(connection).is_some_and(|session| {
                    session.call_bucket.try_consume_tokens(1, self.config.call_limit, now)
                });
                return outbox.extend(is_allowed.then_some(reply));
            }
            ClientMessage::Ping { .. } if self.is_stale_follower() => return,
            ClientMessage::Ping { call } => {
                let pong = NodeMessage::Pong { call, time: self.admission.get_log_time(now) };
                return outbox.push(Effect::SendToClient(connection, pong));
            }
            ClientMessage::GetSubkeys { key } => return self.send_subkeys(connection, key, outbox),
            ClientMessage::AnnounceMove(group) => {
                let keys = self.admission.list_administrators(group);
                let is_allowed = keys.iter().any(|key| self.sessions.is_logged_in(connection, key));
                let notice = Effect::NotifyFrontends(group, FrontendNotice::MoveAnnounced);
                return outbox.extend(is_allowed.then_some(notice));
            }
            ClientMessage::Submit(_)
            | ClientMessage::SubmitCopy { .. }
            | ClientMessage::Login { .. }
            | ClientMessage::SharedLogin { .. }
            | ClientMessage::Hello { .. }
            | ClientMessage::SetDelivery(_)
            | ClientMessage::SubscribeMarket { .. } => return,
        };
        outbox.push(match route {
            Ok(group) => Effect::Deliver(group, ReplicaInput::Execution(input)),
            Err(cause) => {
                Effect::SendToClient(connection, NodeMessage::CallRefused { call, cause })
            }
        });
    }

    fn send_subkeys(&self, connection: ConnectionId, key: PublicKey, outbox: &mut Outbox) {
        if self.sessions.is_logged_in(connection, &key)
            && let Some(master_keys) = self.context.committees.keyring().get_latest_master_keys()
        {
            let (epoch, subkeys) = (master_keys.epoch(), master_keys.derive_subkeys(&key).into());
            outbox.push(Effect::SendToClient(
                connection,
                NodeMessage::Subkeys { key, epoch, subkeys },
            ));
        }
    }

    fn route_read(
        &mut self,
        connection: ConnectionId,
        read: &Read,
        now: Timestamp,
    ) -> Result<GroupId, RefusalCause> {
        // An answer needs an operator's signature.
        if self.context.follower.is_some() {
            return Err(RefusalCause::Unavailable);
        }
        let group = self.route_call(connection, read.shard, read.query.iter_keys(), now)?;
        self.charge_calls(connection, read.query.count_accounts() / READ_KEYS_PER_CALL, now);
        self.admission.check_upper_time_bound(group, read.min_time, now)?;
        Ok(group)
    }

    fn route_lookup(
        &mut self,
        connection: ConnectionId,
        lookup: &Lookup,
        now: Timestamp,
    ) -> Result<GroupId, RefusalCause> {
        match lookup {
            Lookup::Outcome { shard, key, .. } | Lookup::AccountFeed { shard, key, .. } => {
                self.route_call(connection, *shard, Some(key), now)
            }
            Lookup::MarketFeed { shard, .. } => self.route_call(connection, *shard, None, now),
            Lookup::Feeds(ranges) => {
                let shard = ranges.first().ok_or(RefusalCause::UnknownShard)?.shard;
                let keys = ranges.iter().flat_map(|range| &range.reader).map(|reader| &reader.key);
                let group = self.route_call(connection, shard, keys, now)?;
                self.charge_calls(connection, ranges.len() / FEED_RANGES_PER_CALL, now);
                Ok(group)
            }
        }
    }

    fn charge_calls(&mut self, connection: ConnectionId, call_count: usize, now: Timestamp) {
        if let Some(session) = self.sessions.get_mut(connection) {
            session.call_bucket.consume_tokens(call_count as u64, self.config.call_limit, now);
        }
    }

    /// The caller is this operator's own node, which has applied its clients' call limits.
    fn route_source_call(
        &mut self,
        connection: ConnectionId,
        group: GroupId,
    ) -> Result<GroupId, RefusalCause> {
        if !self.context.groups.contains(&group) {
            return Err(RefusalCause::UnknownShard);
        }
        let chain = self.context.committees.get_chain();
        let key = &chain.latest().operators[self.context.operator.index()].signing_key;
        let is_logged_in = self.sessions.is_logged_in(connection, key);
        let session = self.sessions.get_mut(connection).filter(|_| is_logged_in);
        session.ok_or(RefusalCause::Unauthorized)?.read_groups.insert(group);
        Ok(group)
    }

    /// Checks the logins of `keys` and the connection's call limit, and returns the shard's group.
    fn route_call<'a>(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
        keys: impl IntoIterator<Item = &'a PublicKey>,
        now: Timestamp,
    ) -> Result<GroupId, RefusalCause> {
        let group = self.admission.routes.find_group(shard)?;
        let is_logged_in = keys.into_iter().all(|key| self.sessions.is_logged_in(connection, key));
        let session = self.sessions.get_mut(connection).filter(|_| is_logged_in);
        let session = session.ok_or(RefusalCause::Unauthorized)?;
        if !session.call_bucket.try_consume_tokens(1, self.config.call_limit, now) {
            return Err(RefusalCause::RateLimited);
        }
        session.read_groups.insert(group);
        Ok(group)
    }
}
