//! `qcx-lab node`.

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
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
}

pub fn run(Arguments { adversary, trigger_file, config_path }: Arguments) -> Result<()> {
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
    Ok(qcx_node::run_with_wrapper(config, &mut adversary)?)
}
