use super::init::{self, ListenAddresses};
use super::{DEFAULT_CONFIG_PATH, describe_gateway, start_gateway, traffic};
use crate::CommandLine;
use crate::commands::cluster::up::create_sample_spec;
use crate::context::Context;
use crate::report::{Report, print_notice};
use anyhow::{Context as _, Result, ensure};
use clap::Parser;
use qcx_cluster::{Cluster, ProcessMode};
use qcx_gateway::{GatewayConfig, read_token_file};
use qcx_protocol::AccountId;
use serde_json::json;
use std::process::{Command, Stdio};

const USER: AccountId = AccountId(1);
/// The amount for `USER`, the asset, and a pair of its shard.
const DEPOSITS: [(u64, &str, &str); 5] = [
    (500_000, "USD", "BTC-USD"),
    (10, "BTC", "BTC-USD"),
    (100, "ETH", "ETH-USD"),
    (100_000, "USD", "SOL-USD"),
    (1_000, "SOL", "SOL-USD"),
];
const TRAFFIC_FUNDS_FACTOR: u64 = 1_000_000;

/// Open the web console on a temporary four-node cluster with simulated traders
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    addresses: ListenAddresses,

    /// Print the console's URL without starting a browser
    #[arg(long)]
    no_browser: bool,
}

pub fn run(context: &Context, Arguments { addresses, no_browser }: Arguments) -> Result<Report> {
    let directory = tempfile::TempDir::with_prefix("qcx-demo-")?;
    let context = &Context { cluster_directory: directory.path().into(), ..context.clone() };
    print_notice("Starting four nodes and funding the accounts...");
    let (spec, executable) = (create_sample_spec(), std::env::current_exe()?);
    let mut cluster = Cluster::create(directory.path(), &spec, &executable, ProcessMode::Attached)?;
    cluster.start()?;
    fund_account(context, USER, 1)?;
    fund_account(context, traffic::MAKER, TRAFFIC_FUNDS_FACTOR)?;
    fund_account(context, traffic::TAKER, TRAFFIC_FUNDS_FACTOR)?;

    let config_path = directory.path().join(DEFAULT_CONFIG_PATH);
    let arguments = init::Arguments { accounts: vec![USER], key_path: None, tls: None, addresses };
    init::run(context, &config_path, arguments)?;
    let gateway = start_gateway(context, &config_path)?;
    traffic::start_traffic(context)?;
    let token = read_token_file(&GatewayConfig::load(&config_path)?.clients[0].token_file)?;
    let path = directory.path().to_string_lossy();
    let fragment = form_urlencoded::Serializer::new(String::new())
        .append_pair("cluster", &path)
        .append_pair("token", &token)
        .finish();
    let url = format!("http://{}/#{fragment}", gateway.http_address);
    let node_pid = cluster.nodes[3].find_pid()?.context("the node of operator-3 has exited")?;
    let text = format!(
        "Cluster    {path}\n\n\
         Open {url}\n\
         To see trading continue without operator-3, run `kill -9 {node_pid}`.\n\
         Ctrl-C stops the demo and deletes its files."
    );
    let json = json!({"url": url, "token": token, "cluster_directory": path, "node_pid": node_pid});
    describe_gateway(&gateway).merge("\n", Report::new(text, json)).print(context.is_json)?;
    if !no_browser {
        let mut command = Command::new("xdg-open");
        command.arg(url).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        // Without a desktop this fails, and the printed URL suffices.
        std::thread::spawn(move || command.status());
    }
    gateway.run_until_signal()?;
    Ok(Report::default())
}

fn fund_account(context: &Context, account: AccountId, factor: u64) -> Result<()> {
    for (amount, asset, pair) in DEPOSITS {
        let command = format!("qcx deposit {} {asset} --pair {pair} -a {account}", amount * factor);
        let report = CommandLine::try_parse_from(command.split(' '))?.command.run(context)?;
        ensure!(report.failure.is_none(), "`{command}` failed: {}", report.text);
    }
    Ok(())
}
