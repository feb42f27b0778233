use crate::arguments::AccountArguments;
use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use qcx_gateway::{ClientSection, GatewayConfig, create_token_file};
use serde_json::json;
use std::num::NonZeroU8;
use std::path::Path;

/// Append a client with a random token to gateway.toml; a running gateway applies it
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,

    /// The client's name and FIX SenderCompID [default: account-<ACCOUNT>]
    #[arg(long)]
    name: Option<String>,

    /// Gives the client's orders their own dead-man switch; 1 to 255
    #[arg(long)]
    bot: Option<NonZeroU8>,
}

pub fn run(context: &Context, config_path: &Path, arguments: Arguments) -> Result<Report> {
    let session = Session::open(context)?;
    let client = create_client(&session, config_path, arguments.name, &arguments.account)?;
    let client = ClientSection { bot: arguments.bot, ..client };
    GatewayConfig::append_client(config_path, &client)?;
    Ok(describe_clients(config_path, &[client]))
}

/// Writes the client's token and key beside `config_path`, unless they exist.
pub fn create_client(
    session: &Session,
    config_path: &Path,
    name: Option<String>,
    arguments: &AccountArguments,
) -> Result<ClientSection> {
    let name = name.unwrap_or(format!("account-{}", arguments.account));
    let mut client = ClientSection::new(name, arguments.account).map_err(anyhow::Error::msg)?;
    let key = arguments.load_key(session)?;
    if let Some(path) = &arguments.key_path {
        client.key_file = std::path::absolute(path)?;
    }
    let [key_path, token_path] =
        [&client.key_file, &client.token_file].map(|file| config_path.with_file_name(file));
    if !key_path.exists() {
        key.save(&key_path)?;
    }
    if !token_path.exists() {
        create_token_file(&token_path)?;
    }
    Ok(client)
}

pub fn describe_clients(config_path: &Path, clients: &[ClientSection]) -> Report {
    let rows = clients.iter().map(|ClientSection { name, account, token_file, .. }| {
        let path = config_path.with_file_name(token_file);
        json!({"name": name, "account": account, "token_file": path.to_string_lossy()})
    });
    Report::from_rows("clients", &["name", "account", "token_file"], rows.collect())
}
