//! An operator that answers each of the trader's orders as soon as it can read it.

use crate::{Decryption, Experiment, RACING_CLIENT, TRADER_CLIENT, VICTIM_ACCOUNT};
use qcx_client::SubmitOptions;
use qcx_protocol::event::Action;
use qcx_protocol::{OrderNumber, PairId, ShardId};
use qcx_simulator::{LIVENESS_LIMIT, Submission, Violation};
use rand::RngExt;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RaceResult {
    /// The trader's orders that the operator has read and answered.
    pub race_count: usize,
    /// Answers that executed before the order.
    pub win_count: usize,
    /// Orders that the operator read from anything but the block that executed them.
    pub early_count: usize,
}

/// The trader's orders, each with the first decryption and the answer to it.
type Races = BTreeMap<OrderNumber, (Submission, Option<(Decryption, Submission)>)>;

impl Experiment {
    /// Sends `order_count` chained orders at random times, and waits for all receipts.
    pub fn run_races(
        &mut self,
        order_count: usize,
        orders_per_second: f64,
    ) -> Result<RaceResult, Violation> {
        let (start, duration) = (self.simulation.now(), order_count as f64 / orders_per_second);
        let draw_time = |_| start + Duration::from_secs_f64(duration * self.rng.random::<f64>());
        let mut times = Vec::from_iter((0..order_count).map(draw_time));
        times.sort_unstable();
        let mut races = Races::new();
        for time in times {
            self.answer_decryptions(&mut races, time)?;
            let action = Action::CancelAll { pair: PairId(0) };
            let order = self.simulation.submit_action(
                TRADER_CLIENT,
                ShardId(0),
                action,
                SubmitOptions::default(),
            );
            races.insert(self.simulation.get_record(order).event.number, (order, None));
        }
        self.answer_decryptions(&mut races, self.simulation.now() + Duration::from_millis(250))?;
        let mut result = RaceResult::default();
        for (order, race) in races.into_values() {
            let execution = self.simulation.wait_for_receipt(order, LIVENESS_LIMIT)?;
            let (sequence, block) = (execution.sequence(), execution.update().header().block);
            let Some((decryption, answer)) = race else { continue };
            let answer = self.simulation.wait_for_receipt(answer, LIVENESS_LIMIT)?;
            result.race_count += 1;
            result.win_count += usize::from(answer.sequence() < sequence);
            result.early_count += usize::from(decryption.block.is_none_or(|id| id.digest != block));
        }
        Ok(result)
    }

    fn answer_decryptions(&mut self, races: &mut Races, end: Duration) -> Result<(), Violation> {
        loop {
            let mut decryption = None;
            self.simulation.run_until(end - self.simulation.now(), |_| {
                decryption =
                    self.decryptions.try_iter().find(|read| read.account == VICTIM_ACCOUNT);
                decryption.is_some()
            })?;
            let Some(decryption) = decryption else { return Ok(()) };
            if let Some((_, race @ None)) = races.get_mut(&decryption.number) {
                let options = SubmitOptions { is_chained: false, ..SubmitOptions::default() };
                let action = Action::CancelAll { pair: PairId(0) };
                let answer =
                    self.simulation.submit_action(RACING_CLIENT, ShardId(0), action, options);
                *race = Some((decryption, answer));
            }
        }
    }
}
