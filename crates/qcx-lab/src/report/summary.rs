//! The text summary of a report. Its last line has the key figures.

use super::{Coverage, FairOrder, Report};
use crate::testbed::resources::ResourceReport;
use std::fmt::{Display, Formatter, Result};

const MAX_THREAD_NAMES: usize = 6;

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        let run = &self.performance;
        writeln!(
            output,
            "certified {}/{} in {:.1} s: {:.0}/s, {:.2}/signature, {} rejected, {} refused",
            run.events_certified,
            run.events_offered,
            run.seconds,
            run.events_per_second,
            run.events_per_signature,
            run.events_rejected,
            run.events_refused,
        )?;
        writeln!(
            output,
            "latency {}; worst shard p99 {:.2}, median shard p99 {:.2}",
            run.latency_ms, run.worst_shard_p99_ms, run.median_shard_p99_ms
        )?;
        writeln!(output, "from the send {}", run.latency_from_send_ms)?;
        if let Some(budget) = &self.latency_budget {
            writeln!(output, "{budget}")?;
        }
        writeln!(output, "makers {}\nsend lag {}", run.maker_latency_ms, run.send_lag_ms)?;
        if run.traffic.resubmitted_percent > 0.0 {
            writeln!(output, "resubmissions {}", run.resubmission_latency_ms)?;
        }
        if let Some(latency) = &run.onboarding_latency_ms {
            writeln!(output, "login, deposit and read of a new account {latency}")?;
        }
        if let Some(event) = run.slowest_events.first() {
            writeln!(output, "slowest: {event}")?;
        }
        writeln!(output, "traffic {}", run.traffic)?;
        if let Some(overload) = &self.overload {
            writeln!(output, "with retries {}", run.latency_with_retries_ms)?;
            writeln!(output, "outside refused chains {}", run.unrefused_latency_ms)?;
            write!(output, "refusals {:?}\n{overload}", run.refusals)?;
        }
        writeln!(
            output,
            "generator {:.1} cores (busiest {:.2}), {} clients sharing {}, seed {}",
            run.generator_cpu_cores,
            run.busiest_generator_thread_cores,
            run.client_count,
            run.shared_verification_cache.map_or("nothing", |_| "verified headers"),
            self.workload.seed,
        )?;
        if let Some(resources) = &self.observations.resources {
            write_resources(output, resources)?;
        }
        if let Some(fault) = &self.observations.fault {
            write!(
                output,
                "{:?} of operator {} at {:.1} s",
                fault.name, fault.operator, fault.at_seconds
            )?;
            if let Some(seconds) = fault.recovery_seconds {
                write!(output, ", voting after {seconds:.1} s")?;
            }
            writeln!(output, ", {} events in flight", fault.events_in_flight)?;
        }
        if let Some(chaos) = &self.observations.chaos {
            let (fault_count, wait_ms) = (chaos.episodes.len(), chaos.max_wait_with_quorum_ms);
            writeln!(output, "{fault_count} faults; longest wait with a quorum {wait_ms:.0} ms")?;
        }
        let FairOrder {
            window_ms,
            overtakes_beyond_window: count,
            max_overtake_gap_ms: gap_ms,
            ..
        } = self.fair_order;
        writeln!(output, "overtakes beyond {window_ms} ms: {count}, largest gap {gap_ms:.2} ms")?;
        let Coverage { events, fills, reads, final_resting_orders, .. } = self.checked;
        writeln!(
            output,
            "checked {events} events, {fills} fills, {reads} reads, {final_resting_orders} resting: \
             {} violations",
            self.violations
        )?;
        write_key_figures(output, self)
    }
}

fn write_key_figures(output: &mut Formatter<'_>, report: &Report) -> Result {
    let (run, resources) = (&report.performance, report.observations.resources.as_ref());
    let figures = [
        ("p50", Some(run.latency_ms.p50)),
        ("p99", Some(run.latency_ms.p99)),
        ("max_wait", Some(run.latency_with_retries_ms.max)),
        ("refused%", Some(100.0 * run.events_refused as f64 / run.events_offered.max(1) as f64)),
        ("node_us", resources.map(|usage| usage.node_cpu_us_per_event)),
        ("generator_us", Some(run.generator_cpu_us_per_event)),
        ("switches", resources.map(|usage| usage.node_context_switches_per_event)),
        ("syscalls", resources.and_then(|usage| usage.node_system_calls_per_event)),
        ("sent", resources.and_then(|usage| usage.client_sent_bytes_per_event)),
        ("received", resources.and_then(|usage| usage.client_received_bytes_per_event)),
        ("verifications", report.verifications_per_request),
        ("steal%", resources.and_then(|usage| usage.steal_percent)),
        (
            "max_steal%",
            resources
                .and_then(|usage| usage.steal_percent_by_second.iter().copied().reduce(f64::max)),
        ),
    ];
    write!(output, "summary:")?;
    for (name, value) in figures {
        if let Some(value) = value {
            write!(output, " {name}={value:.*}", if value < 100.0 { 2 } else { 0 })?;
        }
    }
    writeln!(output, " violations={}", report.violations)
}

fn write_resources(output: &mut Formatter<'_>, resources: &ResourceReport) -> Result {
    writeln!(
        output,
        "{} nodes, {} groups: {:.1} cores, proxy {:.1}; per operator {} MiB, disk {:.0} B/event",
        resources.node_process_count,
        resources.group_count,
        resources.node_cpu_cores,
        resources.proxy_cpu_cores,
        resources.node_memory_bytes >> 20,
        resources.disk_bytes_per_event,
    )?;
    let mut threads = Vec::from_iter(&resources.node_cpu_cores_by_thread);
    threads.sort_by(|left, right| right.1.total_cmp(left.1));
    for (name, cores) in threads.into_iter().take(MAX_THREAD_NAMES) {
        write!(output, "{name} {cores:.1}, ")?;
    }
    let (name, cores) = &resources.busiest_node_thread;
    writeln!(output, "busiest {name} {cores:.2}")
}
