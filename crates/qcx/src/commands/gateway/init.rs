use super::add_client::{create_client, describe_clients};
use crate::arguments::AccountArguments;
use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Result, ensure};
use qcx_gateway::{FixSection, GatewayConfig, PublicSection, TlsSection};
use qcx_protocol::AccountId;
use serde_json::json;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// Write gateway.toml, with one client and one random token for each account
#[derive(clap::Args)]
pub struct Arguments {
    /// Account number; may be repeated
    #[arg(long = "account", short, value_name = "ACCOUNT", env = "QCX_ACCOUNT", required = true)]
    pub accounts: Vec<AccountId>,

    /// A key with the read and trade scopes [default: a copy of <cluster>/keys/account-<ACCOUNT>.key]
    #[arg(long = "key", value_name = "FILE", env = "QCX_KEY")]
    pub key_path: Option<PathBuf>,

    #[command(flatten)]
    pub addresses: ListenAddresses,

    #[command(flatten)]
    pub tls: Option<TlsFiles>,
}

#[derive(clap::Args)]
pub struct TlsFiles {
    /// A PEM certificate chain; required for an address other than loopback
    #[arg(long, value_name = "FILE", required = false, requires = "tls_key")]
    tls_certificate: PathBuf,

    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", required = false, requires = "tls_certificate")]
    tls_key: PathBuf,
}

#[derive(clap::Args)]
pub struct ListenAddresses {
    /// Address for REST, WebSocket and the console; port 0 selects a free port
    #[arg(long, value_name = "ADDRESS", default_value_t = GatewayConfig::default().listen_address)]
    listen: SocketAddr,

    /// Address for FIX
    #[arg(long, value_name = "ADDRESS", default_value_t = FixSection::default().listen_address)]
    fix_listen: SocketAddr,

    /// Address for market data without a token [default: none]
    #[arg(long, value_name = "ADDRESS")]
    public_listen: Option<SocketAddr>,
}

pub fn run(context: &Context, config_path: &Path, arguments: Arguments) -> Result<Report> {
    let Arguments { accounts, key_path, addresses, tls } = arguments;
    ensure!(!config_path.exists(), "{} already exists; edit it instead", config_path.display());
    let session = Session::open(context)?;
    let mut config = GatewayConfig {
        listen_address: addresses.listen,
        fix: Some(FixSection { listen_address: addresses.fix_listen, ..FixSection::default() }),
        public: (addresses.public_listen)
            .map(|listen_address| PublicSection { listen_address, ..PublicSection::default() }),
        ..GatewayConfig::default()
    };
    if let Some(TlsFiles { tls_certificate, tls_key }) = tls {
        let certificate_file = std::path::absolute(tls_certificate)?;
        config.tls = Some(TlsSection { certificate_file, key_file: std::path::absolute(tls_key)? });
    }
    for account in accounts {
        let arguments = AccountArguments { account, key_path: key_path.clone() };
        config.clients.push(create_client(&session, config_path, None, &arguments)?);
    }
    config.save(config_path)?;
    let path = config_path.to_string_lossy();
    let report =
        Report::new(format!("Wrote {path}. Next: `qcx gateway`."), json!({"config": path}));
    Ok(describe_clients(config_path, &config.clients).merge("\n\n", report))
}
