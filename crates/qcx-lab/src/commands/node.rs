//! `qcx-lab node`.

use crate::isolation::{Case, FaultyPeer};
use anyhow::Result;
use qcx_adversary::{Adversary, Strategy};
use qcx_node::NodeConfig;
use std::path::PathBuf;
use std::time::Duration;

const TRIGGER_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// How the node deviates from the protocol
    #[arg(long, value_name = "NAME")]
    adversary: Strategy,
    /// Deviate only while this file exists [default: always]
    #[arg(long, value_name = "PATH")]
    trigger_file: Option<PathBuf>,
    /// Also send a faulty operator's input of this `bench --case`
    #[arg(long, hide = true)]
    case: Option<Case>,
    #[arg(long, hide = true, default_value_t = 1)]
    scale: u64,
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { adversary, trigger_file, case, scale, config_path } = arguments;
    let config = NodeConfig::load(&config_path)?;
    let mut adversary = Adversary::new(adversary);
    adversary.set_active(trigger_file.is_none());
    if let Some(path) = trigger_file {
        let adversary = adversary.clone();
        std::thread::spawn(move || {
            loop {
                adversary.set_active(path.exists());
                std::thread::sleep(TRIGGER_POLL_INTERVAL);
            }
        });
    }
    Ok(match case {
        Some(case) => {
            qcx_node::run_with_wrapper(config, &mut FaultyPeer { case, scale, adversary })
        }
        None => qcx_node::run_with_wrapper(config, &mut adversary),
    }?)
}
