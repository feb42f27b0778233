//! `qcx-lab races`: operator 3 tells its client to send an order as soon as it can read the trader's.
//!
//! The trader is next to that operator, and `--rtt-ms` from the others. The operator's client is next to
//! all four. So it wins almost every race unless orders are sealed.

use super::overtakes::{PairSender, STALL_TIMEOUT, create_funding_workload};
use crate::testbed::{ClusterOptions, Testbed};
use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use qcx_adversary::*;
use qcx_client::ClientEvent;
use qcx_protocol::{OrderNumber, Sequence};
use qcx_simulator::SimulationConfig;
use qcx_workload::driver::LoadOptions;
use std::num::{NonZeroU32, NonZeroUsize};
use std::os::unix::net::UnixDatagram;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

/// The trader's last orders may have receipts before the operator has reported them.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(mut_arg("rtt_ms", |argument| argument.default_value("2")))]
pub struct Arguments {
    /// What else operator 3 does; see `node --help`
    #[arg(
        long,
        value_name = "NAME",
        default_value = "withhold-shares",
        hide_possible_values = true
    )]
    adversary: Strategy,
    /// The trader's orders
    #[arg(long = "orders", value_name = "N", default_value = "10000")]
    order_count: NonZeroUsize,
    /// Mean orders per second
    #[arg(long, value_name = "N", default_value = "500")]
    rate: NonZeroU32,
    /// Use the simulator instead of real processes. Of the cluster options, it follows the round trip and the sealing
    #[arg(long = "simulate")]
    is_simulated: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (race_count, win_count) =
        if arguments.is_simulated { simulate_races(&arguments) } else { run_cluster(&arguments) }?;
    let Arguments { adversary, order_count, cluster, .. } = arguments;
    println!("adversary,is_sealed,orders,races,wins");
    println!("{adversary},{},{order_count},{race_count},{win_count}", cluster.is_sealed());
    Ok(())
}

fn simulate_races(arguments: &Arguments) -> Result<(usize, usize)> {
    let delay = arguments.cluster.get_conditions()?.round_trip / 2;
    let mut config = SimulationConfig::new(1);
    (config.is_sealed, config.checkpoint_interval) = (arguments.cluster.is_sealed(), 1_000_000);
    (config.network.min_delay, config.replica.history) = (delay, Default::default());
    let mut experiment = Experiment::start(arguments.adversary, config)?;
    let mut trader_delays = [delay; _];
    trader_delays[BYZANTINE_OPERATOR.index()] = Duration::ZERO;
    experiment.simulation.set_client_delays(TRADER_CLIENT, Some(trader_delays));
    experiment.simulation.set_client_delays(RACING_CLIENT, Some([Duration::ZERO; _]));
    experiment.adversary.set_active(true);
    let result = experiment.run_races(arguments.order_count.get(), arguments.rate.get().into())?;
    experiment.simulation.finish()?;
    Ok((result.race_count, result.win_count))
}

fn run_cluster(arguments: &Arguments) -> Result<(usize, usize)> {
    let workload = create_funding_workload();
    let mut testbed = Testbed::create(&arguments.cluster, &workload.listing, |_| false)?;
    testbed.install_adversary(BYZANTINE_OPERATOR, &arguments.adversary.to_string())?;
    let socket_path = testbed.cluster.directory.join("decryptions.socket");
    for node in testbed.cluster.iter_operator_nodes(BYZANTINE_OPERATOR) {
        node.command.arguments.extend(["--decryption-socket".into(), socket_path.clone().into()]);
    }
    testbed.run_workload(&workload, &LoadOptions::default(), |_, _| Ok(()))?;
    let mut topologies = [(); 2].map(|()| testbed.cluster.topology.clone());
    for (node, proxy) in
        topologies[TRADER_CLIENT].nodes.iter_mut().zip(&testbed.client_topology.nodes)
    {
        if node.operator != BYZANTINE_OPERATOR {
            node.clone_from(proxy);
        }
    }
    let mut sender = PairSender::connect(&testbed, topologies.each_ref(), arguments.rate)?;
    sender.warm_up()?;
    testbed.trigger_adversary()?;

    let socket =
        UnixDatagram::bind(&socket_path).with_context(|| socket_path.display().to_string())?;
    let ((number_sender, numbers), waker) = (mpsc::channel(), sender.driver.waker());
    std::thread::spawn(move || -> Result<()> {
        let mut bytes = [0; 8];
        loop {
            socket.recv(&mut bytes)?;
            number_sender.send(OrderNumber(u64::from_le_bytes(bytes)))?;
            waker.wake()?;
        }
    });
    let races = send_orders(&mut sender, &numbers, arguments)?;
    let failures = testbed.list_exited_nodes(None)?;
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    let races = races.iter().filter_map(|race| race[RACING_CLIENT].zip(race[TRADER_CLIENT]));
    Ok((races.clone().count(), races.filter(|(answer, order)| answer < order).count()))
}

/// Returns the sequence numbers of each order and its answer, indexed by client.
fn send_orders(
    sender: &mut PairSender,
    read_numbers: &Receiver<OrderNumber>,
    Arguments { order_count, rate, .. }: &Arguments,
) -> Result<Vec<[Option<Sequence>; 2]>> {
    let (mut races, mut pending, mut unanswered) =
        (Vec::new(), HashMap::default(), HashMap::default());
    let (mut send_at, mut progressed_at) = (sender.driver.now(), sender.driver.now());
    loop {
        for number in read_numbers.try_iter() {
            if let Some(race_index) = unanswered.remove(&number) {
                pending.insert(
                    (RACING_CLIENT, sender.submit_request(RACING_CLIENT, false)?),
                    race_index,
                );
            }
        }
        let now = sender.driver.now();
        if races.len() < order_count.get() && send_at <= now {
            pending
                .insert((TRADER_CLIENT, sender.submit_request(TRADER_CLIENT, true)?), races.len());
            unanswered.insert(sender.last_number, races.len());
            races.push([None; 2]);
            send_at = send_at + Duration::from_secs_f64(2.0 * rand::random::<f64>()) / rate.get();
        }
        let is_sending = races.len() < order_count.get();
        let is_reported = unanswered.is_empty() || now - progressed_at >= REPORT_TIMEOUT;
        if !is_sending && pending.is_empty() && is_reported {
            return Ok(races);
        }
        ensure!(now - progressed_at < STALL_TIMEOUT, "no receipt for {STALL_TIMEOUT:?}");
        let (timeout, mut events) =
            (if is_sending { send_at - now } else { REPORT_TIMEOUT }, Vec::new());
        sender.driver.poll(timeout, |client, event| events.push((client, event)))?;
        for (client, event) in events {
            if let ClientEvent::Completed(id, result) = event
                && let Some(race_index) = pending.remove(&(client, id))
            {
                (races[race_index][client], progressed_at) = (Some(result?.sequence()), now);
            }
        }
    }
}
