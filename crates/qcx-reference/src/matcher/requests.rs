//! Whole requests: which of their events execute, and the records of their envelopes.

use super::ReferenceShard;
use qcx_protocol::envelope::EnvelopeFields;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{Record, SkipCause};
use qcx_protocol::query::OrderStatus;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::*;

type Records = Vec<(AccountId, Record)>;

impl ReferenceShard {
    /// Executes a request that has not expired and waits for no other, at the time of the last
    /// `advance_time`. Returns its records in execution order.
    pub fn execute_request(&mut self, request: &RequestPart) -> Records {
        if let Some(cause) = request.decode_failure() {
            return vec![(
                request.account,
                Record::SkippedPart { request: request.digest(), cause },
            )];
        }
        let (mut records, mut last_executed) = (Vec::new(), None);
        for event in &request.events {
            let position = event.envelope.stream.filter(|_| event.can_join_stream());
            let key =
                position.map(|position| (request.account, event.get_authorizer(), position.stream));
            let (index, stream_number) =
                key.and_then(|key| self.streams.get(&key).copied()).unzip();
            let is_early = position.is_some_and(|position| position.after > index);
            let previous = last_executed.or(stream_number.flatten());
            let result = self.execute_request_event(request, event, previous, is_early);
            if let Some((key, position)) = key.zip(position)
                && !is_early
                && request.approvals.is_empty()
                && !matches!(
                    result,
                    Err(SkipCause::Unauthorized
                        | SkipCause::UnsupportedEvent
                        | SkipCause::WrongClass)
                )
            {
                let number =
                    if result.is_ok() { Some(event.number) } else { stream_number.flatten() };
                self.streams.insert(key, (position.index.max(index.unwrap_or(0)), number));
            }
            match result {
                Ok(event_records) => {
                    records.extend(event_records);
                    if event.get_standalone_tag().is_none() {
                        last_executed = Some(event.number);
                    }
                }
                Err(cause) => {
                    let record =
                        Record::Skipped { request: request.digest(), event: event.clone(), cause };
                    records.push((request.account, record));
                }
            }
            records.extend(self.advance_time(self.time));
        }
        records
    }

    fn execute_request_event(
        &mut self,
        request: &RequestPart,
        event: &Event,
        last_executed: Option<OrderNumber>,
        is_early: bool,
    ) -> Result<Records, SkipCause> {
        let (account, number) = (request.account, event.number);
        if !event.is_supported(self.rules_version) {
            return Err(SkipCause::UnsupportedEvent);
        }
        if RequestClass::from_action(&event.action) > request.declared_class() {
            return Err(SkipCause::WrongClass);
        }
        if !self.is_authorized(request, event) {
            return Err(SkipCause::Unauthorized);
        }
        if self.get_order_status(account, event.get_authorizer(), number) != OrderStatus::Unused {
            return Err(SkipCause::Duplicate);
        }
        if is_early {
            return Err(SkipCause::PredecessorMissing);
        }
        let (
            action,
            EnvelopeFields {
                stream, absent_tag_id, guard, predecessor, tag, bot, condition, ..
            },
        ) = (&event.action, &*event.envelope);
        if predecessor.is_some() {
            if last_executed != *predecessor {
                return Err(SkipCause::PredecessorSkipped);
            }
            if !event.can_be_tagged() && tag.is_none() {
                return Err(SkipCause::InvalidTag);
            }
        }
        if (stream.is_some() && !event.can_join_stream())
            || (absent_tag_id.is_some() && tag.is_none())
            || guard.is_some_and(|guard| !guard.applies_to(action))
        {
            return Err(SkipCause::InvalidTag);
        }
        if let Some(tagged) = tag {
            self.check_tag(account, tagged, absent_tag_id.as_ref(), event.can_be_tagged())?;
        }
        let can_have_bot =
            action.can_have_bot() && condition.is_none() && self.rules_version != RulesVersion::V1;
        if bot.is_some_and(|bot| bot == 0 || !can_have_bot) {
            return Err(SkipCause::InvalidBot);
        }
        if matches!(action, Action::TransferOut { .. })
            && self.count_listed_debits(account) >= funds::MAX_LISTED_DEBITS
        {
            return Err(SkipCause::TooManyUnsettledDebits);
        }
        if guard.is_some_and(|guard| self.have_funds_changed(account, guard, action)) {
            return Err(SkipCause::FundsChanged);
        }
        let tag = tag.as_ref().map(|tagged| &tagged.tag);

        let mut records =
            Vec::from_iter(tag.map(|tag| (account, self.record_tag(account, number, tag))));
        if *action == Action::NoOperation {
            return Ok(records);
        }
        if let Some(bot) = *bot {
            self.assign_bot(account, number, bot);
            records.push((account, Record::Bot { number, bot }));
        }
        let execution = self.execute_event(account, event);
        let execution = execution.expect("the number is unused");
        let action = match action {
            Action::ReturnTransfer(proof) => Action::TransferBack {
                source: proof.source,
                asset: proof.asset,
                amount: proof.amount,
            },
            action => action.clone(),
        };
        let (sequence, outcome) = (execution.sequence, execution.outcome);
        records.extend(execution.notifications);
        records.push((
            account,
            Record::Executed { sequence, event: Event::new(number, action), outcome },
        ));
        records.extend(execution.later_records);
        Ok(records)
    }
}
