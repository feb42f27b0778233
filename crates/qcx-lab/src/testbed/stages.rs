//! Stage latencies from the nodes' Prometheus histograms.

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

impl StageHistograms {
    /// A node that does not answer adds nothing.
    pub fn add_node(&mut self, node: &Node) {
        let text = fetch_endpoint(&node.info.status_address.to_string(), "/metrics");
        self.add_exposition(&text.unwrap_or_default());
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
    fn summary_excludes_earlier_observations() {
        let summary =
            parse_histogram(1008, 1010, 1.5).summarize_since(&parse_histogram(1000, 1000, 1.0));
        let expected = StageLatency { count: 10, mean_ms: 50.0, p99_bound_ms: 500.0 };
        assert_eq!(summary, BTreeMap::from([("log_wait".to_owned(), expected)]));
    }
}
