//! Load shedding that is max-min fair between senders and consistent between replicas.
//!
//! A request's *score* is its sender's offered rate times a hash of the request in (0, 1]. It is
//! admitted if the score is at most a threshold that falls as the backlog grows. Each sender thus
//! gets the smaller of its offered rate and the threshold, as in core-stateless fair queueing.
//!
//! Relay orders every request that any replica admits. All replicas see the same offered rates and
//! compute the same hash, so their admitted sets are nested and the union is the largest of them.

use qcx_protocol::SignedRequest;

/// A sender may cancel this many times faster than it may send orders. With absolute precedence,
/// a few accounts' cancellations would fill the backlog and displace all orders.
pub const CANCELLATION_WEIGHT: f64 = 4.0;
/// The allowance of an account without cancellation credit.
const BASE_CANCELLATION_ALLOWANCE: f64 = 1_000.0;
/// With credit, the allowance is this share of the throughput.
const CANCELLATION_SHARE: f64 = 1.0 / 3.0;
/// Lower bound of that allowance, for a group that has stopped executing.
const MIN_CANCELLATION_ALLOWANCE: f64 = 10_000.0;
/// Requests of one account and shard whose `expires_at` fall in one window are admitted or refused
/// together, because a request is useless if the predecessor that it names in `after` is refused.
const SAMPLING_WINDOW_NANOSECONDS: u64 = 20_000_000;

/// Returns the score up to which a cancellation is refused only after all orders. `throughput` is
/// the node's rate of executed events.
pub fn compute_cancellation_allowance(throughput: f64, has_credit: bool) -> f64 {
    if has_credit {
        (throughput * CANCELLATION_SHARE).max(MIN_CANCELLATION_ALLOWANCE)
    } else {
        BASE_CANCELLATION_ALLOWANCE
    }
}

/// Returns a value in (0, 1] that is equal on all replicas.
pub fn hash_to_unit_interval(request: &SignedRequest) -> f64 {
    let flow = mix_bits(mix_bits(request.account.0) ^ u64::from(request.first_shard().0));
    let window = request.expires_at.0.wrapping_add(flow) / SAMPLING_WINDOW_NANOSECONDS;
    // A golden-ratio sequence spreads a flow's admitted windows evenly over time.
    let hash = flow.wrapping_add(window.wrapping_mul(GOLDEN_RATIO));
    ((hash >> 32) + 1) as f64 / (1u64 << 32) as f64
}

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// One step of SplitMix64. Hash-table hashers are not stable across versions and platforms.
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(GOLDEN_RATIO);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
