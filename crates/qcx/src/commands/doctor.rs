use crate::context::Context;
use crate::diagnosis::{Cause, Diagnosis, Problem, diagnose_follower, diagnose_node};
use crate::failure::FailureKind;
use crate::report::{Report, join_values};
use anyhow::{Result, bail};
use qcx_node::{NodeConfig, NodeStatus};
use serde_json::json;
use std::path::PathBuf;
use std::time::Duration;

/// Between the two samples that show whether commits and a backfill advance.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Say what is wrong, which operator must act, and whether this node may restart
///
/// It needs only this node's status port, and covers the groups that the node hosts. What it says
/// about other operators is what they report to this node. The exit code is 6 if it finds a problem.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
    /// Ask this status address instead of the configured one
    #[arg(long = "node", value_name = "HOST:PORT", conflicts_with = "config_path")]
    status_address: Option<String>,
}

pub fn run(_: &Context, Arguments { config_path, status_address }: Arguments) -> Result<Report> {
    let address = match status_address {
        Some(address) => address,
        None => NodeConfig::load(&config_path)?.status_listen_address.to_string(),
    };
    let fetch_status = || qcx_cluster::fetch_endpoint(&address, "/status");
    let samples = fetch_status().and_then(|earlier| {
        std::thread::sleep(SAMPLE_INTERVAL);
        Ok([earlier, fetch_status()?])
    });
    let statuses = match samples {
        Ok(bodies) => bodies.map(|body| serde_json::from_str::<NodeStatus>(&body)),
        Err(error) => return Ok(report_silent_node(&address, &error.into())),
    };
    let [Ok(earlier), Ok(status)] = statuses else {
        bail!("the status at {address} has another format; use the `qcx` of the node's release");
    };
    if status.is_follower {
        return Ok(create_follower_report(&status));
    }
    Ok(create_report(diagnose_node(&earlier, &status)))
}

/// Nothing is known about the other operators, so the report omits the fault tolerance.
fn report_silent_node(address: &str, error: &anyhow::Error) -> Report {
    let description = format!(
        "The node gives no status at {address}: {error}. Read the last lines of its log, and follow \
         the runbook of QcxNodeDown."
    );
    let problem = json!({"cause": Cause::NodeDown, "description": description});
    let failure = Some(FailureKind::Unavailable);
    Report { text: description, json: json!({"problems": [problem]}), failure }
}

/// A follower knows nothing about the venue's fault tolerance, and may always restart.
fn create_follower_report(status: &NodeStatus) -> Report {
    let problems = diagnose_follower(status);
    let failure = (!problems.is_empty()).then_some(FailureKind::Unavailable);
    Report {
        text: format_problems(&problems).join("\n"),
        json: json!({"problems": problems}),
        failure,
    }
}

fn create_report(diagnosis: Diagnosis) -> Report {
    let mut lines = format_problems(&diagnosis.problems);
    let format_answer = |is_safe| if is_safe { "yes" } else { "no" };
    let tolerance = match diagnosis.tolerated_fault_count {
        Some(count) => count.to_string(),
        None => "none; this node sees no quorum".to_owned(),
    };
    lines.extend([
        format!("\nFurther faults that the venue tolerates: {tolerance}"),
        format!("Safe to restart this node: {}", format_answer(diagnosis.is_restart_safe)),
        format!("Safe to replace its disk: {}", format_answer(diagnosis.is_disk_replacement_safe)),
    ]);
    let failure = (!diagnosis.problems.is_empty()).then_some(FailureKind::Unavailable);
    Report { text: lines.join("\n"), json: json!(diagnosis), failure }
}

fn format_problems(problems: &[Problem]) -> Vec<String> {
    let mut lines = Vec::from_iter(problems.iter().map(|problem| {
        let operator = problem.operator.as_ref().map(|name| format!("Operator {name}, "));
        let (groups, description) = (join_values(&problem.groups), &problem.description);
        format!("{}group {groups}: {description}", operator.unwrap_or_default())
    }));
    if lines.is_empty() {
        lines.push("No problem found.".to_owned());
    }
    lines
}
