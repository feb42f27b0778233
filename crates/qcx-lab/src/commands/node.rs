//! `qcx-lab node`.

use crate::isolation::{Case, FaultyPeer};
use anyhow::Result;
use qcx_adversary::{Adversary, Strategy, VICTIM_ACCOUNT};
use qcx_node::NodeConfig;
use std::os::unix::net::UnixDatagram;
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
    /// Send the number of each event of account 1 to this datagram socket, as soon as it is readable
    #[arg(long, hide = true)]
    decryption_socket: Option<PathBuf>,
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
    let Arguments { adversary, trigger_file, decryption_socket, case, scale, config_path } =
        arguments;
    let config = NodeConfig::load(&config_path)?;
    let mut adversary = Adversary::new(adversary);
    adversary.set_active(trigger_file.is_none());
    if let Some(path) = decryption_socket {
        let (decryptions, socket) = (adversary.start_eavesdropping(), UnixDatagram::unbound()?);
        std::thread::spawn(move || {
            for read in decryptions.iter().filter(|read| read.account == VICTIM_ACCOUNT) {
                // The socket exists only during the races.
                _ = socket.send_to(&read.number.0.to_le_bytes(), &path);
            }
        });
    }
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
