use crate::context::Context;
use crate::report::Report;
use anyhow::{Result, ensure};
use qcx_config::KeyFile;
use qcx_protocol::committee::Operator;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::path::{Path, PathBuf};

/// Generate an operator's private keys and its public descriptor for `qcx genesis`
///
/// Writes signing.key and tls.key, which never leave the operator, and operator.toml, which is public.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  qcx operator --name alpha --node qcx.alpha.example:7100 --output /etc/qcx"
)]
pub struct Arguments {
    /// The name that receipts show
    #[arg(long)]
    name: String,
    /// A node's public client address; its peer address has the next port. Repeat for each node
    #[arg(long = "node", value_name = "HOST:PORT", required = true, value_parser = parse_node)]
    nodes: Vec<NodeDescriptor>,
    /// The directory for the three files
    #[arg(long = "output", short, value_name = "DIR", default_value = ".")]
    output_directory: PathBuf,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorDescriptor {
    pub operator: Operator,
    pub nodes: Vec<NodeDescriptor>,
}

impl OperatorDescriptor {
    /// The result has a valid sealing key if `has_sealing_key`, and otherwise none.
    pub fn load(path: &Path, has_sealing_key: bool) -> Result<Self> {
        let mut descriptor: Self = qcx_config::load_toml(path)?;
        let operator = &mut descriptor.operator;
        operator.sealing_key.take_if(|_| !has_sealing_key);
        ensure!(
            operator.sealing_key.is_some() == has_sealing_key,
            "{}: sealing_key is absent; run `qcx operator` of this release",
            path.display()
        );
        ensure!(
            !operator.has_invalid_sealing_key(),
            "{}: sealing_key is not valid for signing_key",
            path.display()
        );
        Ok(descriptor)
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeDescriptor {
    pub client_address: String,
    pub peer_address: String,
}

fn parse_node(text: &str) -> Result<NodeDescriptor, &'static str> {
    let peer_address = qcx_config::split_address(text)
        .and_then(|(host, port)| Some(format!("{host}:{}", port.checked_add(1)?)))
        .ok_or("expected HOST:PORT with a port from 1 to 65534")?;
    Ok(NodeDescriptor { client_address: text.to_owned(), peer_address })
}

pub fn run(_: &Context, Arguments { name, nodes, output_directory }: Arguments) -> Result<Report> {
    let paths = ["signing.key", "tls.key", "operator.toml"]
        .map(|file_name| output_directory.join(file_name));
    check_absent(&paths)?;
    let [signing_key_path, tls_key_path, descriptor_path] = paths;
    let generate_key = |path| {
        let key = KeyFile::generate();
        key.save(path).map(|()| key.to_secret_key())
    };
    let signing_key = generate_key(&signing_key_path)?;
    let operator = Operator {
        name,
        signing_key: signing_key.public_key(),
        tls_key: generate_key(&tls_key_path)?.public_key(),
        sealing_key: Some(signing_key.derive_sealing_key().public_key()),
    };
    let descriptor = OperatorDescriptor { operator, nodes };
    qcx_config::save_toml(&descriptor_path, &descriptor)?;
    let text = format!(
        "Wrote the private keys {} and {}\nSend only {} to whoever runs `qcx genesis`",
        signing_key_path.display(),
        tls_key_path.display(),
        descriptor_path.display()
    );
    Ok(Report::new(text, json!(descriptor)))
}

pub fn check_absent(paths: &[PathBuf]) -> Result<()> {
    for path in paths {
        ensure!(
            !path.exists(),
            "{} already exists; choose another --output directory",
            path.display()
        );
    }
    Ok(())
}
