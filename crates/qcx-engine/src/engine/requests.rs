//! From a request to its events' outcomes: authorization, waiting, deduplication and dispatch.

use super::{ActionResult, ShardEngine, reject_if};
use crate::account::{Account, AccountIndex};
use crate::approvals::{AuthorityVersion, is_approved, verify_approval_batch};
use crate::book::NO_BOT;
use crate::metering::{EVENT_WORK, SIGNATURE_WORK};
use crate::output::Routing;
use crate::waiting::{Dependency, NumberSpace, get_predecessor};
use qcx_protocol::capability::Capability;
use qcx_protocol::condition::Condition;
use qcx_protocol::event::{Action, Authorizer, Event, Order};
use qcx_protocol::outcome::{Outcome, Record, RejectReason, SkipCause};
use qcx_protocol::request::Request;
use qcx_protocol::stream::StreamPosition;
use qcx_protocol::{
    AccountId, OPERATOR_COUNT, OrderNumber, Quantity, RequestClass, RequestPart, Timestamp,
};
use std::collections::VecDeque;
use std::sync::Arc;

const REQUESTS_PER_APPROVAL_BATCH: usize = 32;

/// A request with the results of the lookups and verifications that its events share.
struct RequestContext<'a> {
    request: &'a RequestPart,
    account: Option<AccountIndex>,
    approval_verdicts: Vec<(AuthorityVersion, bool)>,
}

/// Together with any other field, a condition has the `SkipCause` of that field.
#[inline]
fn has_only_inapplicable_condition(event: &Event) -> bool {
    let fields = &event.envelope;
    fields.condition.is_some_and(|condition| !condition.applies_to(&event.action))
        && fields.stream.is_none()
        && fields.absent_tag_id.is_none()
        && fields.predecessor.is_none()
        && fields.tag.is_none()
        && fields.bot.is_none()
}

impl ShardEngine {
    /// Executes `request` at consensus time `time`, followed by the requests that waited for it.
    ///
    /// The caller has verified the request's own signature. Approvals are verified here. Delivering
    /// a request again executes none of its events twice.
    pub fn execute_request(&mut self, request: &RequestPart, time: Timestamp) {
        self.execute_approved_request(request, None, time);
    }

    /// Equivalent to `execute_request` for each of `parts`. Verifies their approvals in batches.
    pub fn execute_parts<'a>(
        &mut self,
        parts: impl Iterator<Item = &'a RequestPart> + Clone,
        time: Timestamp,
    ) {
        if parts.clone().all(|part| part.approvals.is_empty()) {
            return parts.for_each(|part| self.execute_request(part, time));
        }
        for parts in Vec::from_iter(parts).chunks(REQUESTS_PER_APPROVAL_BATCH) {
            for (part, approver) in parts.iter().zip(verify_approval_batch(self, parts)) {
                self.execute_approved_request(part, approver, time);
            }
        }
    }

    /// The caller has verified that `approver` approved `request`.
    fn execute_approved_request(
        &mut self,
        request: &RequestPart,
        approver: Option<AuthorityVersion>,
        time: Timestamp,
    ) {
        if self.is_frozen {
            return;
        }
        self.advance_time(time);
        if let Some(cause) = request.decode_failure() {
            return self.output.push_skipped_part(request, cause);
        }
        if request.events.iter().any(|event| self.find_format_skip_cause(request, event).is_some())
        {
            return self.execute_supported_events(request);
        }
        let mut context = self.create_context(request);
        // It leaves no record, like a request that expires before it is ordered.
        if self.is_expired(request) {
            return;
        }
        context.approval_verdicts.extend(approver.map(|version| (version, true)));
        if let Some((space, dependency)) = get_predecessor(request)
            && self.must_wait(&mut context, space, dependency)
        {
            return self.defer_request(context, space);
        }
        let mut ready = VecDeque::new();
        self.execute_events(context, &mut ready);
        while let Some(successor) = ready.pop_front() {
            if self.is_expired(&successor) {
                self.skip_expired_request(&successor);
                continue;
            }
            let context = self.create_context(&successor);
            self.execute_events(context, &mut ready);
        }
    }

    /// Only a supported event has the same class in every release.
    #[inline]
    fn find_format_skip_cause(&self, request: &RequestPart, event: &Event) -> Option<SkipCause> {
        if !event.is_supported(self.rules_version()) {
            return Some(SkipCause::UnsupportedEvent);
        }
        let class = RequestClass::from_action(&event.action);
        (class > request.declared_class()).then_some(SkipCause::WrongClass)
    }

    /// Skips the events that have a `find_format_skip_cause`, and executes a request of the others.
    /// No later step can then depend on whether this release knows a skipped event.
    fn execute_supported_events(&mut self, request: &RequestPart) {
        let remainder = request.filter_events(|event| {
            let Some(cause) = self.find_format_skip_cause(request, event) else { return true };
            self.meter.add_work(EVENT_WORK);
            self.output.push_skipped(request, event, cause);
            false
        });
        if let Some(remainder) = remainder {
            self.execute_request(&remainder, self.time);
        }
    }

    /// The first batch after a stall holds the requests that arrived during it, however old.
    fn is_expired(&self, request: &Request) -> bool {
        let time = match self.has_capability(Capability::GroupStartTime) {
            true => self.time.max(self.group_time),
            false => self.time,
        };
        request.expires_at < time && self.has_capability(Capability::RequestExpiry)
    }

    /// Meters every signature that can authorize an event, so that the count does not depend on how
    /// they are verified.
    fn create_context<'a>(&mut self, request: &'a RequestPart) -> RequestContext<'a> {
        let proofs = request.events.iter().filter(|event| {
            matches!(event.action, Action::ReturnTransfer(_) | Action::EnterShard(_))
                && event.envelope.is_empty()
        });
        let signature_count = request.approvals.len() + proofs.count() * OPERATOR_COUNT;
        self.meter.add_work(
            request.events.len() as u64 * EVENT_WORK + signature_count as u64 * SIGNATURE_WORK,
        );
        let account = self.find_account(request.account);
        RequestContext { request, account, approval_verdicts: Vec::new() }
    }

    fn is_used(
        &self,
        context: &RequestContext,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> bool {
        let account = context.account.map(|index| &self.accounts[index]);
        account.is_some_and(|account| {
            account.get_used_numbers(authorizer, number, self.rules_version()).contains(number.0)
        })
    }

    fn is_authorized(&self, context: &mut RequestContext, event: &Event) -> bool {
        let request = context.request;
        let account = context.account.map(|index| &self.accounts[index]);
        let is_permitted = match (event.get_authorizer(), &event.action) {
            (_, Action::ReturnTransfer(proof)) if event.envelope.is_empty() => {
                self.may_return_transfer(request, event, proof)
            }
            (_, Action::EnterShard(proof)) if event.envelope.is_empty() => {
                self.may_enter_shard(request, event, proof)
            }
            (_, Action::TransferBack { .. } | Action::NoOperation) if event.envelope.is_empty() => {
                false
            }
            _ if has_only_inapplicable_condition(event) => false,
            (Authorizer::Account, _) => {
                account.map(|account| account.get_scopes(&request.key)).is_some_and(|scopes| {
                    scopes.trade || (scopes.withdraw && event.get_standalone_tag().is_some())
                })
            }
            (Authorizer::AccountManagement, action) => {
                account.is_some_and(|account| match action {
                    Action::Withdraw { .. } => {
                        account.may_withdraw(&request.key, self.rules_version)
                    }
                    Action::TransferOut { .. }
                    | Action::TransferIn(_)
                    | Action::SettleDebits(_)
                    | Action::AuthorizeEntry(_) => account.may_cross_shards(&request.key, event),
                    _ => account.is_owner(&request.key),
                })
            }
            (authorizer, _) => self.check_approvals(context, authorizer),
        };
        is_permitted && request.shard == self.shard
    }

    fn check_approvals(&self, context: &mut RequestContext, authorizer: Authorizer) -> bool {
        let version = AuthorityVersion::from_engine(self, authorizer);
        let verdicts = &mut context.approval_verdicts;
        if verdicts.iter().all(|&(known, _)| known != version) {
            verdicts.push((version, is_approved(self, authorizer, context.request)));
        }
        verdicts.contains(&(version, true))
    }

    /// Whether `event` has executed, possibly with the approval of keys that were since replaced,
    /// and the request's key may know that. `Unauthorized` would be taken to mean that it has not.
    fn is_approved_duplicate(&self, context: &RequestContext, event: &Event) -> bool {
        let (request, authorizer) = (context.request, event.get_authorizer());
        self.controls.authorities.is_some()
            && !request.approvals.is_empty()
            && self.can_read_outcome(request.account, &request.key, authorizer)
            && self.is_used(context, authorizer, event.number)
    }

    /// Authorization comes first, so that a foreign key cannot learn which numbers are used.
    /// The expiry of approvals comes last, so that a resubmission finds its outcome at any age.
    fn find_skip_cause(&self, context: &mut RequestContext, event: &Event) -> Option<SkipCause> {
        if !self.is_authorized(context, event) && !self.is_approved_duplicate(context, event) {
            return Some(SkipCause::Unauthorized);
        }
        if self.is_used(context, event.get_authorizer(), event.number) {
            return Some(SkipCause::Duplicate);
        }
        if context.account.is_some_and(|index| {
            let (authorizer, rules) = (event.get_authorizer(), self.rules_version());
            self.accounts[index].exceeds_future_quota(authorizer, event.number, self.time, rules)
        }) {
            return Some(SkipCause::TooManyFutureNumbers);
        }
        if !event.envelope.is_empty()
            && let Some(cause) = self.find_envelope_skip_cause(context.account, event)
        {
            return Some(cause);
        }
        let mut approvals = context.request.approvals.iter();
        approvals.any(|approval| approval.expires_at < self.time).then_some(SkipCause::Unauthorized)
    }

    fn find_envelope_skip_cause(
        &self,
        account: Option<AccountIndex>,
        event: &Event,
    ) -> Option<SkipCause> {
        let fields = &event.envelope;
        if (fields.predecessor.is_some() && fields.tag.is_none() && !event.can_be_tagged())
            || (fields.stream.is_some() && !event.can_join_stream())
            || fields.guard.is_some_and(|guard| !guard.applies_to(&event.action))
        {
            return Some(SkipCause::InvalidTag);
        }
        let has_invalid_bot = fields.bot.is_some_and(|bot| {
            bot == NO_BOT
                || fields.condition.is_some()
                || !event.action.can_have_bot()
                || !self.has_capability(Capability::Bots)
        });
        (self.find_tag_skip_cause(account, event))
            .or(has_invalid_bot.then_some(SkipCause::InvalidBot))
    }

    fn must_wait(
        &self,
        context: &mut RequestContext,
        space: NumberSpace,
        dependency: Dependency,
    ) -> bool {
        let mut events = context.request.events.iter();
        match dependency {
            Dependency::Number(number) => {
                !self.is_used(context, space.1, number)
                    && events.any(|event| {
                        // A duplicate in a stream waits too, because it releases its successor.
                        event.envelope.stream.is_some()
                            || self.find_skip_cause(context, event).is_none()
                    })
            }
            Dependency::Stream { stream, index } => !self.streams.has_reached(space, stream, index),
        }
    }

    fn defer_request(&mut self, mut context: RequestContext, space: NumberSpace) {
        let request = context.request;
        // The first event selects the number space, so it must be authorized to use that quota.
        // A standalone tag does not need the scope of its number space.
        let first_event = &request.events[0];
        let is_stream_evicted = self.has_capability(Capability::NoWaitForEvictedStream)
            && (first_event.envelope.stream).is_some_and(|position| {
                position.after.is_some() && self.streams.may_be_evicted(space, position.stream)
            });
        if !self.is_authorized(&mut context, first_event)
            || first_event.get_standalone_tag().is_some()
            || is_stream_evicted
        {
            self.skip_events(context, SkipCause::PredecessorMissing);
        } else if !self.waiting.try_insert(space, request, self.time, self.rules_version) {
            self.skip_events(context, SkipCause::TooManyWaiting);
        }
    }

    pub(super) fn skip_expired_request(&mut self, request: &RequestPart) {
        let context = self.create_context(request);
        self.skip_events(context, SkipCause::PredecessorMissing);
    }

    /// An event that has executed is reported as a duplicate, never with `default_cause`.
    fn skip_events(&mut self, mut context: RequestContext, default_cause: SkipCause) {
        for event in &context.request.events {
            let cause = self.find_skip_cause(&mut context, event).unwrap_or(default_cause);
            self.output.push_skipped(context.request, event, cause);
        }
    }

    fn execute_events(
        &mut self,
        mut context: RequestContext,
        ready: &mut VecDeque<Arc<RequestPart>>,
    ) {
        let request = context.request;
        let mut last_executed = None;
        for event in &request.events {
            let mut cause = self.find_skip_cause(&mut context, event);
            let authorizer = event.get_authorizer();
            let is_management = authorizer == Authorizer::AccountManagement;
            if is_management && self.is_management_quota_exhausted(&context) {
                // Clients send the event again after this cause, and take an unknown one as final.
                cause.get_or_insert(SkipCause::TooManyWaiting);
            }
            if is_management && self.exceeds_debit_limit(request.account, &event.action) {
                cause.get_or_insert(SkipCause::TooManyUnsettledDebits);
            }
            if !event.envelope.is_empty() {
                cause = self.apply_dependencies(request, event, cause, last_executed, ready);
            }
            if let Some(cause) = cause {
                self.output.push_skipped(request, event, cause);
                continue;
            }
            let account =
                *context.account.get_or_insert_with(|| self.create_account(request.account));
            if let Some(tagged) = event.get_standalone_tag() {
                self.record_tag(account, event.number, tagged);
                continue;
            }
            last_executed = Some(event.number);
            if is_management {
                self.charge_management_event(request, account);
            }
            let is_unused = self.accounts[account].use_number(
                authorizer,
                event.number,
                self.time,
                self.rules_version,
            );
            assert!(is_unused, "at-most-once invariant: event number {} is used", event.number);
            if let Some(tagged) = &event.envelope.tag {
                self.record_tag(account, event.number, tagged);
            }
            self.execute_event(request, account, event);
            let used = ((request.account, authorizer), Dependency::Number(event.number));
            self.waiting.dequeue_successors(used, ready);
        }
        if last_executed.is_some() && self.has_capability(Capability::LeafSalts) {
            self.salt_secret.add_request(&request.digest());
        }
    }

    fn is_management_quota_exhausted(&self, context: &RequestContext) -> bool {
        self.has_capability(Capability::ResultLimits)
            && context.account.is_some_and(|index| {
                let is_owner = self.accounts[index].is_owner(&context.request.key);
                self.management_quotas.is_exhausted((index, is_owner))
            })
    }

    /// Attributed work is not replicated, so admission charges the cost under all rules versions.
    fn charge_management_event(&mut self, request: &Request, index: AccountIndex) {
        let account = &self.accounts[index];
        let cost = 1 + account.api_keys().len() as u64;
        self.management_quotas.add_cost((index, account.is_owner(&request.key)), cost);
        self.meter.attribute_work(request.account, cost * EVENT_WORK);
    }

    /// Returns the final skip cause of `event`, which has `cause` regardless of earlier events, and
    /// advances its stream. `last_executed` is the last event of `request` that has executed.
    fn apply_dependencies(
        &mut self,
        request: &Request,
        event: &Event,
        mut cause: Option<SkipCause>,
        last_executed: Option<OrderNumber>,
        ready: &mut VecDeque<Arc<RequestPart>>,
    ) -> Option<SkipCause> {
        use SkipCause::*;
        let space = (request.account, event.get_authorizer());
        let position = event.envelope.stream.filter(|_| event.can_join_stream());
        let is_early = position.is_some_and(|StreamPosition { stream, after, .. }| {
            after.is_some_and(|index| !self.streams.has_reached(space, stream, index))
        });
        let find_in_stream = || self.streams.get_last_executed(space, position?.stream);
        match (cause, event.envelope.predecessor) {
            (Some(Unauthorized | Duplicate | TooManyWaiting), _) => {}
            _ if is_early => cause = Some(PredecessorMissing),
            (_, Some(expected)) if last_executed.or_else(find_in_stream) != Some(expected) => {
                cause = Some(PredecessorSkipped);
            }
            _ => {}
        }
        // It is no part of `find_skip_cause`, because the awaited predecessor can change the funds.
        if cause.is_none() && self.violates_guard(request.account, event) {
            cause = Some(FundsChanged);
        }
        // With approvals, a key without the event's scope can get `Duplicate`.
        if let Some(position) = position
            && !is_early
            && !matches!(cause, Some(Unauthorized | TooManyFutureNumbers | TooManyWaiting))
            && request.approvals.is_empty()
        {
            let executed = cause.is_none().then_some(event.number);
            self.streams.advance_stream(space, position, executed, self.time);
            let StreamPosition { stream, index, .. } = position;
            self.waiting.dequeue_successors((space, Dependency::Stream { stream, index }), ready);
        }
        cause
    }

    fn create_account(&mut self, id: AccountId) -> AccountIndex {
        let index = self.accounts.push(Account::new(id));
        self.account_indexes.insert(id, index);
        self.books.add_account();
        index
    }

    fn get_outcome_routing<'a>(
        &self,
        request: &'a Request,
        account: AccountIndex,
        event: &Event,
    ) -> Routing<'a> {
        Routing {
            account,
            signer: (!self.accounts[account].is_owner(&request.key)).then_some(&request.key),
            // Custodians can read these leaves, so they hold none of the account's trades.
            is_standalone: event.get_authorizer() == Authorizer::AccountManagement,
        }
    }

    fn execute_event(&mut self, request: &Request, account: AccountIndex, event: &Event) {
        let number = event.number;
        if let Some(bot) = event.envelope.bot {
            // In the outcome's leaf, the record tells another bot that the event is not its own.
            let routing = if self.has_capability(Capability::BotRecordWithOutcome) {
                self.get_outcome_routing(request, account, event)
            } else {
                Routing::to_readers(account)
            };
            self.output.push_record(routing, Record::Bot { number, bot });
        }
        self.sequence += 1;
        let start_total = self.meter.total();
        let outcome = self.apply_action(account, event).unwrap_or_else(Outcome::Rejected);
        self.meter.attribute_work(request.account, self.meter.total() - start_total);
        let routing = self.get_outcome_routing(request, account, event);
        let recorded_action = match event.action {
            // These need no call of `Action::clone`, which is not inlined.
            Action::Place(order) => Action::Place(order),
            Action::Replace { target, order } => Action::Replace { target, order },
            Action::Cancel { pair, target } => Action::Cancel { pair, target },
            Action::ReturnTransfer(ref proof) => proof.to_transfer_back(),
            ref action => action.clone(),
        };
        let (sequence, recorded) = (self.sequence, Event::new(number, recorded_action));
        self.output.push_record(routing, Record::Executed { sequence, event: recorded, outcome });
        self.annotate_outcome(routing, number);
        self.execute_triggered_stops();
        // A timeout of 0 fires before the next event, whether or not that is in the same request.
        if matches!(event.action, Action::SetDeadManSwitch { .. }) {
            self.advance_time(self.time);
        }
    }

    fn apply_conditional_action(
        &mut self,
        account: AccountIndex,
        condition: Condition,
        action: &Action,
    ) -> ActionResult {
        // Snapshot format 1 has no controls of accounts.
        let has_controls = self.has_capability(Capability::Controls);
        match (condition, action) {
            (Condition::OwnerKey(key), &Action::Deposit { asset, amount }) => {
                let has_other_owner =
                    self.accounts[account].owner_key.is_some_and(|owner| owner != key);
                let reason = if self.has_capability(Capability::WrongOwnerReason) {
                    RejectReason::WrongOwner
                } else {
                    RejectReason::AlreadyRegistered
                };
                reject_if(has_other_owner, reason)?;
                self.deposit_escrow(account, asset, amount)
            }
            (Condition::ProposedAt(time), &Action::Register { owner_key }) => {
                if self.has_capability(Capability::RegistrationAfterEntry)
                    && self.accounts[account].has_entered_as(owner_key, time)
                {
                    return Ok(Outcome::Applied);
                }
                self.register_account(account, owner_key, has_controls.then_some(time))
            }
            (Condition::ProposedAt(time), Action::SetRules { pair, rules, expected_rules }) => {
                self.set_pair_rules(*pair, rules, expected_rules.as_deref(), Some(time))
            }
            (Condition::RecoveryEpoch(epoch), Action::ApprovedTransferIn(proof)) => {
                self.credit_approved_transfer(account, proof, epoch)
            }
            (Condition::ExistingAccount, &Action::SetOwnerKey { owner_key, proposed_at }) => {
                self.set_owner_key(account, owner_key, proposed_at, true)
            }
            _ => unreachable!("is_authorized checks Condition::applies_to"),
        }
    }

    fn apply_action(&mut self, account: AccountIndex, event: &Event) -> ActionResult {
        if event.action.get_min_rules_version() > Some(self.rules_version()) {
            return Err(match event.action {
                Action::MoveShard => RejectReason::ShardNotMovable,
                _ => RejectReason::UnsupportedAction,
            });
        }
        if let Some(condition) = event.envelope.condition {
            return self.apply_conditional_action(account, condition, &event.action);
        }
        let bot = event.envelope.bot.unwrap_or(NO_BOT);
        match event.action {
            Action::Place(ref order) => {
                self.place_order(account, event.number, bot, order, None, None)
            }
            Action::BuyWithQuote { pair, amount, self_trade } => {
                let order = Order::new_market_buy(pair, Quantity(u64::MAX), self_trade);
                self.place_order(account, event.number, bot, &order, None, Some(amount))
            }
            Action::Replace { target, ref order } => {
                self.place_order(account, event.number, bot, order, Some(target), None)
            }
            Action::ConditionalReplace { target, ref order, open_quantity } => {
                self.check_open_quantity(account, order.pair, target, open_quantity)?;
                self.place_order(account, event.number, bot, order, Some(target), None)
            }
            Action::PlaceStop(ref placement) => {
                self.place_stop(account, event.number, bot, placement)
            }
            Action::Cancel { pair, target } => self.reduce_order(account, pair, target, u64::MAX),
            Action::Reduce { pair, target, quantity } => {
                self.reduce_order(account, pair, target, quantity.0)
            }
            Action::CancelAll { pair } => self.cancel_all_orders(account, pair),
            Action::SetDeadManSwitch { timeout_ms } => {
                self.set_dead_man_switch(account, bot, timeout_ms);
                Ok(Outcome::Applied)
            }
            Action::Register { owner_key } => self.register_account(account, owner_key, None),
            Action::SetKey(api_key) => self.set_key(account, api_key),
            Action::RevokeKey { key } => self.revoke_key(account, key),
            Action::GrantKey(api_key) => self.grant_key(account, api_key),
            Action::AuthorizeEntry(destination) => self.authorize_entry(account, destination),
            Action::EnterShard(ref proof) => self.enter_shard(account, proof),
            Action::Deposit { asset, amount } => self.deposit_escrow(account, asset, amount),
            Action::Withdraw { asset, amount, ref address } => {
                self.withdraw_escrow(account, event.number, asset, amount, address)
            }
            Action::TransferOut { destination, asset, amount } => {
                self.send_transfer(account, event.number, destination, asset, amount)
            }
            Action::TransferIn(ref proof) => self.credit_transfer(account, proof, false),
            Action::SettleDebits(range) => {
                self.settle_debits(account, range);
                Ok(Outcome::Applied)
            }
            Action::ApprovedTransferIn(ref proof) => {
                self.credit_approved_transfer(account, proof, 0)
            }
            Action::ActivateRules { version } => self.activate_rules(version),
            #[cfg(feature = "next-rules")]
            Action::Echo(value) => Ok(Outcome::Echoed(value)),
            Action::MoveShard => self.move_to_dedicated_group(),
            Action::MoveShards(ref plan) => self.move_by_plan(plan),
            Action::PruneHistory(prefix) => {
                let heights = triomphe::Arc::make_mut(&mut self.controls.retention_heights);
                let height = heights.entry(prefix.group).or_default();
                *height = prefix.end_height.max(*height);
                Ok(Outcome::Applied)
            }
            Action::ReturnTransfer(ref proof) => self.return_transfer(proof),
            Action::TransferBack { .. } | Action::NoOperation | Action::Unrecognized(_) => {
                unreachable!("the event has a SkipCause")
            }
            Action::CollectFees { asset } => self.collect_fees(account, asset),
            Action::ListAsset { asset, ref name } => {
                self.markets.add_asset(&self.venue, asset, name).map(|()| Outcome::Applied)
            }
            Action::ListPair { ref market, ref rules } => self.list_pair(market, rules, None),
            Action::SetRules { pair, ref rules, ref expected_rules } => {
                self.set_pair_rules(pair, rules, expected_rules.as_deref(), None)
            }
            Action::SetFeeTier(change) => self.set_fee_tier(account, change),
            Action::SetProtection(ref change) => self.set_protection(change),
            Action::DelistPair { pair } => self.delist_pair(pair),
            Action::ChangeTickSize { pair, successor, tick_size } => {
                self.change_tick_size(pair, successor, tick_size)
            }
            Action::SetVenueStatus { status, proposed_at } => {
                self.set_venue_status(status, proposed_at)
            }
            Action::SetAdministrators { ref authority, proposed_at }
            | Action::SetCustodians { ref authority, proposed_at } => {
                self.set_authority(event.get_authorizer(), authority, proposed_at)
            }
            Action::SetFrozen { is_frozen, proposed_at } => {
                self.set_account_frozen(account, is_frozen, proposed_at)
            }
            Action::SetOwnerKey { owner_key, proposed_at } => {
                self.set_owner_key(account, owner_key, proposed_at, false)
            }
            Action::ReverseDeposit { asset, amount } => {
                self.reverse_deposit(account, asset, amount)
            }
        }
    }
}
