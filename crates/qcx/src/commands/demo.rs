use super::cluster::up::create_sample_spec;
use crate::CommandLine;
use crate::context::Context;
use crate::failure::{Failure, FailureKind};
use crate::report::Report;
use anyhow::{Context as _, Result, ensure};
use clap::Parser;
use qcx_cluster::{Cluster, ProcessMode};
use serde_json::{Value, json};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Start a temporary four-node cluster, trade, verify a receipt, kill a node and trade on
#[derive(clap::Args)]
pub struct Arguments {}

/// Runs ordinary commands against the temporary cluster and prints them with their output.
struct Demo {
    context: Context,
    is_interrupted: Arc<AtomicBool>,
    steps: Vec<Value>,
}

pub fn run(context: &Context, _: Arguments) -> Result<Report> {
    let is_interrupted = Arc::<AtomicBool>::default();
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        // The first signal ends the demo after the current step, and the second ends it at once.
        signal_hook::flag::register_conditional_default(signal, is_interrupted.clone())?;
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    let directory = tempfile::TempDir::with_prefix("qcx-demo-")?;
    std::env::set_current_dir(&directory)?;
    let context = Context { cluster_directory: "qcx-local".into(), ..context.clone() };
    let mut demo = Demo { context, is_interrupted, steps: Vec::new() };

    demo.print_heading("Four operators each start a node process")?;
    let mut cluster = Cluster::create(
        &demo.context.cluster_directory,
        &create_sample_spec(),
        &std::env::current_exe()?,
        ProcessMode::Attached,
    )?;
    cluster.start()?;
    demo.show_trading()?;
    demo.show_node_failure(&mut cluster)?;
    drop(cluster);
    directory.close().context("cannot delete the temporary cluster directory")?;
    let text =
        "\nThe nodes are stopped and their files deleted. To trade yourself, run `qcx cluster up`.";
    Ok(Report::new(text, json!({"steps": demo.steps})))
}

impl Demo {
    fn show_trading(&mut self) -> Result<()> {
        self.run_command("markets")?;
        self.print_heading("Two of the three custodians approve each deposit")?;
        self.run_command("deposit 2 BTC --account 1")?;
        self.run_command("deposit 100000 USD --pair BTC-USD --account 2")?;
        self.print_heading("A fill is final once 3 of the 4 operators have signed it")?;
        self.run_command("order sell 1 BTC-USD --price 64000 --account 1 --id 1")?;
        self.run_command("order buy 0.25 BTC-USD --market --account 2 --id 1 --receipt fill.json")?;
        self.print_heading("Anyone can verify the receipt offline, but nobody can change it")?;
        self.run_command("verify fill.json")?;
        let mut receipt: Value = serde_json::from_slice(&std::fs::read("fill.json")?)?;
        receipt["update"]["account"] = json!(3);
        std::fs::write("other-account.json", receipt.to_string())?;
        self.run_expecting("verify other-account.json", Some(FailureKind::InvalidReceipt))
    }

    fn show_node_failure(&mut self, cluster: &mut Cluster) -> Result<()> {
        self.print_heading("The node of operator-0 gets SIGKILL, and trading continues")?;
        cluster.nodes[0].kill()?;
        let order = "order buy 0.5 BTC-USD --price 64010 --account 2 --id 2";
        self.run_command(order)?;
        self.print_heading("Sending the order again does not execute it again")?;
        self.run_command(order)?;
        self.run_command("balance --account 2")?;
        self.run_command("book BTC-USD")
    }

    fn print_heading(&self, heading: &str) -> Result<()> {
        self.print_text(format!("\n# {heading}"))
    }

    fn print_text(&self, text: String) -> Result<()> {
        ensure!(!self.is_interrupted.load(Ordering::Relaxed), "the demo was interrupted");
        Ok(Report::new(text, Value::Null).print(self.context.is_json)?)
    }

    fn run_command(&mut self, arguments: &str) -> Result<()> {
        self.run_expecting(arguments, None)
    }

    fn run_expecting(&mut self, arguments: &str, expected: Option<FailureKind>) -> Result<()> {
        let command = format!("qcx {arguments}");
        self.print_text(format!("$ {command}"))?;
        let result = CommandLine::try_parse_from(command.split(' '))?.command.run(&self.context);
        let report = result.or_else(|error| {
            let Failure { kind, message, .. } = error.downcast()?;
            let json = json!({"error": {"kind": kind, "message": message}});
            anyhow::Ok(Report { text: format!("error: {message}"), json, failure: Some(kind) })
        })?;
        self.print_text(report.text)?;
        ensure!(
            report.failure == expected,
            "`{command}` had the unexpected result {}",
            report.json
        );
        self.steps.push(json!({"command": command, "result": report.json}));
        Ok(())
    }
}
