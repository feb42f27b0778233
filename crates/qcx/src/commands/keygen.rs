use crate::context::Context;
use crate::report::Report;
use anyhow::{Result, ensure};
use qcx_config::KeyFile;
use serde_json::json;
use std::path::PathBuf;

/// Generate a private key for an account, custodian or administrator, and print its public key
#[derive(clap::Args)]
pub struct Arguments {
    /// The key file. It is readable only by its owner and is never overwritten
    #[arg(value_name = "FILE")]
    key_path: PathBuf,
    /// Print the public key of an existing file instead
    #[arg(long = "show")]
    is_existing: bool,
}

pub fn run(_: &Context, Arguments { key_path, is_existing }: Arguments) -> Result<Report> {
    if !is_existing {
        ensure!(
            !key_path.exists(),
            "{} already exists; --show prints its public key",
            key_path.display()
        );
        KeyFile::generate().save(&key_path)?;
    }
    let public_key = KeyFile::load(&key_path)?.public_key();
    Ok(Report::new(public_key.to_string(), json!({"public_key": public_key})))
}
