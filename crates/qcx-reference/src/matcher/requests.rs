//! Whole requests: which of their events execute, and the records of their wrappers.

use super::ReferenceShard;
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
        let (mut records, mut last_executed) = (Vec::new(), None);
        for event in &request.events {
            match self.execute_wrapped_event(request, event, last_executed) {
                Ok(event_records) => {
                    records.extend(event_records);
                    if event.action.get_standalone_tag().is_none() {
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

    fn execute_wrapped_event(
        &mut self,
        request: &RequestPart,
        event: &Event,
        last_executed: Option<OrderNumber>,
    ) -> Result<Records, SkipCause> {
        let (account, number) = (request.account, event.number);
        if !self.is_authorized(request, &event.action) {
            return Err(SkipCause::Unauthorized);
        }
        if self.get_order_status(account, event.action.authorizer(), number) != OrderStatus::Unused
        {
            return Err(SkipCause::Duplicate);
        }
        let (mut action, mut tag, mut bot) = (&event.action, None, None);
        if let Action::Dependent { predecessor, action: inner } = action {
            if last_executed != Some(*predecessor) {
                return Err(SkipCause::PredecessorSkipped);
            }
            if !inner.can_be_tagged() && !matches!(**inner, Action::Tagged(_)) {
                return Err(SkipCause::InvalidTag);
            }
            action = inner;
        }
        if let Action::Tagged(tagged) = action {
            self.check_tag(account, tagged)?;
            (action, tag) = (&tagged.action, Some(&tagged.tag));
        }
        if let Action::Bot { bot: id, action: inner } = action {
            if *id == 0 || !inner.can_have_bot() || self.rules_version == RulesVersion::V1 {
                return Err(SkipCause::InvalidBot);
            }
            (action, bot) = (inner, Some(*id));
        }

        let mut records =
            Vec::from_iter(tag.map(|tag| (account, self.record_tag(account, number, tag))));
        if *action == Action::NoOperation {
            return Ok(records);
        }
        if let Some(bot) = bot {
            self.assign_bot(account, number, bot);
            records.push((account, Record::Bot { number, bot }));
        }
        let execution = self.execute_event(account, &Event { number, action: action.clone() });
        let execution = execution.expect("the number is unused");
        let action = match action {
            Action::Conditional { action, .. } => Action::clone(action),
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
            Record::Executed { sequence, event: Event { number, action }, outcome },
        ));
        Ok(records)
    }
}
