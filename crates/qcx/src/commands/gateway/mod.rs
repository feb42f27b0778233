mod add_client;
mod demo;
mod init;
mod reset;
mod traffic;

use crate::context::Context;
use crate::report::Report;
use anyhow::{Context as _, Result, ensure};
use qcx_gateway::{Gateway, GatewayConfig};
use serde_json::json;
use std::io::{IsTerminal, stderr};
use std::path::{Path, PathBuf};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

const DEFAULT_CONFIG_PATH: &str = "gateway/gateway.toml";
const DEFAULT_LOG_FILTER: &str = "warn,qcx_gateway=info";

/// Serve REST, WebSocket, FIX 4.4 and the web console for your accounts
#[derive(clap::Args)]
#[command(after_help = "To see the console on a temporary cluster with live traffic:
  qcx gateway demo

To serve account 1 of the cluster:
  qcx gateway init --account 1
  qcx gateway")]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,

    /// Configuration file [default: <cluster>/gateway/gateway.toml]
    #[arg(long = "config", value_name = "FILE", global = true)]
    config_path: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    Init(init::Arguments),
    AddClient(add_client::Arguments),
    Reset(reset::Arguments),
    Demo(demo::Arguments),
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let path = arguments.config_path.unwrap_or(context.cluster_directory.join(DEFAULT_CONFIG_PATH));
    match arguments.command {
        Some(Command::Init(arguments)) => init::run(context, &path, arguments),
        Some(Command::AddClient(arguments)) => add_client::run(context, &path, arguments),
        Some(Command::Reset(arguments)) => reset::run(context, &path, arguments),
        Some(Command::Demo(arguments)) => demo::run(context, arguments),
        None => {
            let gateway = start_gateway(context, &path)?;
            describe_gateway(&gateway).print(context.is_json)?;
            gateway.run_until_signal()?;
            Ok(Report::default())
        }
    }
}

fn start_gateway(context: &Context, config_path: &Path) -> Result<Gateway> {
    let (genesis, topology) = (context.load_genesis()?, context.load_topology()?);
    ensure!(
        config_path.exists(),
        "{} does not exist; `qcx gateway init --account ACCOUNT` creates it",
        config_path.display()
    );
    let filter = std::env::var("QCX_LOG").unwrap_or(DEFAULT_LOG_FILTER.to_owned());
    let filter = EnvFilter::try_new(filter).context("QCX_LOG is not a valid log filter")?;
    // The trace records of libraries have whole frames, and so the clients' tokens.
    let limit =
        Targets::new().with_default(LevelFilter::DEBUG).with_target("qcx", LevelFilter::TRACE);
    (tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr))
        .with_ansi(stderr().is_terminal())
        .finish()
        .with(limit)
        .init();
    let (config, committees) =
        (GatewayConfig::load(config_path)?, context.load_committees(&genesis)?);
    let mut gateway = Gateway::start(&config, &genesis, &committees, &topology)?;
    gateway.watch_topology(context.get_topology_path());
    gateway.watch_clients(config_path.into(), config);
    Ok(gateway)
}

fn describe_gateway(gateway: &Gateway) -> Report {
    let Gateway { http_address, fix_address, public_address, has_tls, .. } = gateway;
    let (http, ws, fix_suffix) =
        if *has_tls { ("https", "wss", " with TLS") } else { ("http", "ws", "") };
    let mut text = format!(
        "Console    {http}://{http_address}/\n\
         REST       {http}://{http_address}/v1/, described by /openapi.json\n\
         WebSocket  {ws}://{http_address}/v1/ws"
    );
    text.extend(fix_address.map(|address| format!("\nFIX 4.4    {address}{fix_suffix}")));
    text.extend(public_address.map(|address| format!("\nPublic     {http}://{address}/v1/")));
    let addresses = json!({
        "http_address": http_address,
        "fix_address": fix_address,
        "public_address": public_address,
    });
    Report::new(text, addresses)
}
