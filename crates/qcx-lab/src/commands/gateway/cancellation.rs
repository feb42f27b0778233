//! One account cancels many orders at once, while the gateway's other accounts trade.

use super::Benchmark;
use super::connections::Interface;
use super::load::{Load, Operation, OperationKind, WARM_UP_DURATION};
use anyhow::{Result, ensure};
use qcx_protocol::event::Side;
use qcx_protocol::outcome::Outcome;
use std::num::NonZeroU32;
use std::time::{Duration, Instant, UNIX_EPOCH};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

const MAX_IN_FLIGHT_COUNT: u64 = 8192;

/// Blocks until `count` bids that never trade have their answers.
fn place_orders(maker: &Load, count: u32) -> Result<()> {
    let (first_id, count) = (UNIX_EPOCH.elapsed()?.as_micros() as u64, u64::from(count));
    let (side, kind) = (Side::Buy, OperationKind::Place { price: 1 });
    let (mut sent_count, mut answer_count) = (0, 0);
    while answer_count < count {
        if sent_count < count.min(answer_count + MAX_IN_FLIGHT_COUNT) {
            let id = first_id + sent_count;
            maker.send_operation(0, Operation { id, pair_index: 0, side, kind })?;
            sent_count += 1;
        } else {
            // A new FIX session first gets the unconfirmed reports of the previous run.
            answer_count += u64::from(maker.receive_answer()?.0 >= first_id);
        }
    }
    Ok(())
}

impl Benchmark<'_> {
    pub(super) async fn measure_cancellations(&self, order_count: u32) -> Result<()> {
        ensure!(self.arguments.account_count.get() > 1, "--cancel-all needs --accounts 2 or more");
        let (sdk, pair) = (self.venue.connect_sdk()?, &self.venue.pairs[0]);
        let (rate, probe_accounts) = (NonZeroU32::new(self.arguments.rate), [self.probe_account]);
        println!("interface  others' max ms  probe's max ms  own next order ms");
        for (interface, name) in self.iter_runs() {
            let (makers, others) = self.get_accounts(interface).split_at(1);
            let account = self.venue.open_account(&sdk, makers[0])?;
            let ((placed_sender, placed), pair) = (oneshot::channel(), pair.clone());
            let run_maker = move |maker: &Load| -> Result<Duration> {
                place_orders(maker, order_count)?;
                let _ = placed_sender.send(());
                std::thread::sleep(WARM_UP_DURATION);
                let (started_at, runtime) = (Instant::now(), Handle::current());
                let execution = runtime.block_on(account.cancel_all_orders(&pair))?;
                let expected = Outcome::CancelledAll { order_count: order_count.into() };
                ensure!(*execution.outcome() == expected, "got {:?}", execution.outcome());
                place_orders(maker, 1)?;
                let duration = started_at.elapsed();
                runtime.block_on(account.cancel_all_orders(&pair))?;
                Ok(duration)
            };
            let run_others = async {
                // The maker reports its own failure.
                if placed.await.is_err() {
                    std::future::pending::<()>().await;
                }
                tokio::try_join!(
                    self.send_load(interface, others, rate),
                    self.send_load(Interface::Sdk, &probe_accounts, Some(super::PROBE_RATE)),
                )
            };
            let (own_delay, (load, probe)) =
                tokio::try_join!(self.drive_connections(interface, makers, run_maker), run_others)?;
            let own_delay_ms = own_delay.as_millis();
            println!(
                "{name:9} {:15.0} {:15.0} {own_delay_ms:18}",
                load.latency.max, probe.latency.max
            );
        }
        Ok(())
    }
}
