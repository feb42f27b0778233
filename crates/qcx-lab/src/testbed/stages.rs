//! Stage latencies and counts from the nodes' Prometheus metrics.

use qcx_cluster::{Node, fetch_endpoint};
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct StageLatency {
    pub count: u64,
    pub mean_ms: f64,
    /// The upper bound of the histogram bucket that holds the 99th percentile.
    pub p99_bound_ms: f64,
}

#[derive(Default)]
struct Histogram {
    sum_seconds: f64,
    /// Cumulative counts by the bits of the upper bound, which sort as positive floats do.
    buckets: BTreeMap<u64, f64>,
}

/// By metric name and `stage` label, summed over all other labels.
#[derive(Default)]
pub struct StageHistograms(BTreeMap<String, Histogram>);

fn find_label<'a>(labels: &'a str, name: &str) -> Option<&'a str> {
    labels
        .split(',')
        .find_map(|label| label.strip_prefix(name)?.strip_prefix("=\"")?.split('"').next())
}

/// Returns an empty text if `node` does not answer.
fn fetch_exposition(node: &Node) -> String {
    fetch_endpoint(&node.info.status_address.to_string(), "/metrics").unwrap_or_default()
}

/// Returns the request signatures that `node` has verified, at intake or later.
pub fn fetch_verification_count(node: &Node) -> Option<u64> {
    parse_verification_count(&fetch_exposition(node))
}

fn parse_verification_count(text: &str) -> Option<u64> {
    let sum_series = |name: &str| {
        let lines = text.lines().filter(|line| line.starts_with(name));
        let values = lines.filter_map(|line| line.rsplit_once(' ')?.1.parse::<u64>().ok());
        values.reduce(|sum, value| sum + value)
    };
    let intake_count = sum_series("qcx_intake_verifications_total").unwrap_or(0);
    Some(sum_series("qcx_request_verifications_total")? + intake_count)
}

impl StageHistograms {
    /// A node that does not answer adds nothing.
    pub fn add_node(&mut self, node: &Node) {
        self.add_exposition(&fetch_exposition(node));
    }

    fn add_exposition(&mut self, text: &str) {
        for (series, value) in
            text.lines().filter_map(|line| line.strip_prefix("qcx_")?.rsplit_once(' '))
        {
            let (name, labels) = series.split_once('{').unwrap_or((series, ""));
            let (Some((name, suffix)), Ok(value)) =
                (name.split_once("_seconds_"), value.parse::<f64>())
            else {
                continue;
            };
            let key = name.replacen("stage", find_label(labels, "stage").unwrap_or("stage"), 1);
            let histogram = self.0.entry(key).or_default();
            match (suffix, find_label(labels, "le").map(str::parse::<f64>)) {
                ("sum", _) => histogram.sum_seconds += value,
                ("bucket", Some(Ok(bound))) => {
                    *histogram.buckets.entry(bound.to_bits()).or_default() += value
                }
                _ => {}
            }
        }
    }

    pub fn summarize_since(mut self, initial: &Self) -> BTreeMap<String, StageLatency> {
        for (key, initial) in &initial.0 {
            let histogram = self.0.entry(key.clone()).or_default();
            histogram.sum_seconds -= initial.sum_seconds;
            for (bound, count) in &initial.buckets {
                *histogram.buckets.entry(*bound).or_default() -= count;
            }
        }
        let summarize = |(key, histogram): (String, Histogram)| {
            let count = *histogram.buckets.values().next_back().filter(|count| **count > 0.0)?;
            let (bound, _) = histogram.buckets.iter().find(|(_, below)| **below >= 0.99 * count)?;
            let latency = StageLatency {
                count: count as u64,
                mean_ms: 1000.0 * histogram.sum_seconds / count,
                p99_bound_ms: 1000.0 * f64::from_bits(*bound),
            };
            Some((key, latency))
        };
        self.0.into_iter().filter_map(summarize).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_histogram(fast_count: u32, count: u32, sum_seconds: f64) -> StageHistograms {
        let mut histograms = StageHistograms::default();
        histograms.add_exposition(&format!(
            "# TYPE qcx_stage_wait_seconds histogram\n\
             qcx_stage_wait_seconds_bucket{{index=\"0\",stage=\"log\",le=\"0.001\"}} {fast_count}\n\
             qcx_stage_wait_seconds_bucket{{index=\"0\",stage=\"log\",le=\"0.5\"}} {count}\n\
             qcx_stage_wait_seconds_bucket{{index=\"0\",stage=\"log\",le=\"+Inf\"}} {count}\n\
             qcx_stage_wait_seconds_sum{{index=\"0\",stage=\"log\"}} {sum_seconds}\n"
        ));
        histograms
    }

    #[test]
    fn verification_count_includes_all_frontends_and_needs_the_later_verifications() {
        let intake = "qcx_intake_verifications_total{frontend=\"0\"} 3\n\
                      qcx_intake_verifications_total{frontend=\"1\"} 40\n";
        let later = "# TYPE qcx_request_verifications_total counter\n\
                     qcx_request_verifications_total 500\n";
        assert_eq!(parse_verification_count(&format!("{intake}{later}")), Some(543));
        assert_eq!(parse_verification_count(intake), None);
    }

    #[test]
    fn summary_excludes_earlier_observations() {
        let summary =
            parse_histogram(1008, 1010, 1.5).summarize_since(&parse_histogram(1000, 1000, 1.0));
        let expected = StageLatency { count: 10, mean_ms: 50.0, p99_bound_ms: 500.0 };
        assert_eq!(summary, BTreeMap::from([("log_wait".to_owned(), expected)]));
    }
}
