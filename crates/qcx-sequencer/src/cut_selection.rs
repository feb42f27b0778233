//! Keeps a proposal from naming requests that it cannot release.

use crate::SignedSegment;
use crate::merge::select_second_smallest;
use qcx_protocol::{OPERATOR_COUNT, Timestamp};
use std::time::Duration;

/// A log further ahead of the horizon is not trimmed, so that clock skew cannot starve it.
const MAX_TRIMMED_LEAD: Duration = Duration::from_millis(20);

/// Ends each extension at the segment that reaches the block's horizon. Later segments hold the
/// newest requests, for which the slower voters would have to wait.
pub fn trim_to_horizon(extensions: &mut [Vec<SignedSegment>; OPERATOR_COUNT]) {
    let watermarks = extensions
        .each_ref()
        .map(|segments| segments.last().map_or(Timestamp::ZERO, |last| last.segment.watermark()));
    let horizon = select_second_smallest(watermarks);
    for (segments, watermark) in extensions.iter_mut().zip(watermarks) {
        if watermark <= horizon + MAX_TRIMMED_LEAD
            && let Some(index) =
                segments.iter().position(|signed| signed.segment.watermark() >= horizon)
        {
            segments.truncate(index + 1);
        }
    }
}
