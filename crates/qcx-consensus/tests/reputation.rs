use qcx_consensus::Reputation;
use qcx_protocol::{OperatorId, Timestamp};
use std::time::Duration;

const OBSERVER: OperatorId = OperatorId::ALL[0];
const SUSPECT: OperatorId = OperatorId::ALL[3];
const HONEST_DELAY: Duration = Duration::from_millis(1);

/// Runs a minute of views. Returns the time of the suspect's stalls and the time it was excluded.
fn run_views(get_stall: impl Fn(u64) -> Duration) -> (Duration, Duration, Reputation) {
    let start = Timestamp(1 << 60);
    let (mut reputation, mut now, mut view) = (Reputation::default(), start, 0);
    let (mut stalled_time, mut excluded_time) = (Duration::ZERO, Duration::ZERO);
    while now - start < Duration::from_secs(60) {
        view += 1;
        let leader = OperatorId::ALL[view as usize % 4];
        let complaint = reputation.get_complaint(OBSERVER, now);
        assert!(complaint.is_none_or(|operator| operator == SUSPECT));
        if complaint == Some(leader) {
            continue;
        }
        let stall = if leader == SUSPECT { get_stall(view / 4) } else { Duration::ZERO };
        stalled_time += stall;
        excluded_time += HONEST_DELAY * u32::from(complaint.is_some());
        now = now + HONEST_DELAY + stall;
        reputation.record_view(leader, view, HONEST_DELAY + stall, false, now);
    }
    (stalled_time, excluded_time, reputation)
}

#[test]
fn any_stall_pattern_takes_under_one_percent_of_the_time() {
    for stall_ms in [4, 10, 39] {
        for period in [1, 2, 10, 100, 1000] {
            let get_stall =
                |turn| Duration::from_millis(if turn % period == 0 { stall_ms } else { 0 });
            let (stalled_time, _, reputation) = run_views(get_stall);
            assert!(
                stalled_time < Duration::from_millis(600),
                "{stall_ms} {period} {stalled_time:?}"
            );
            assert!(reputation.get_typical_delay().unwrap() < 2 * HONEST_DELAY);
        }
    }
}

#[test]
fn one_stall_causes_no_complaint() {
    let get_stall = |turn| Duration::from_millis(if turn == 100 { 500 } else { 0 });
    assert_eq!(run_views(get_stall).1, Duration::ZERO);
}

#[test]
fn complaint_ends_after_the_stalls_do() {
    let get_stall = |turn| Duration::from_millis(if (100..110).contains(&turn) { 30 } else { 0 });
    assert_eq!(run_views(get_stall).1, Duration::from_secs(5));
}

#[test]
fn longer_complaint_does_not_hide_a_later_offence() {
    let (mut reputation, start) = (Reputation::default(), Timestamp(1 << 60));
    let other = OperatorId::ALL[1];
    for (seconds, offender) in [(0, other), (6, other), (7, SUSPECT), (8, other)] {
        let now = start + Duration::from_secs(seconds);
        reputation.start_complaint(offender, now);
        assert_eq!(reputation.get_complaint(OBSERVER, now), Some(offender));
    }
}

/// The observer's own views include no transit, and the averages follow a step only slowly.
#[test]
fn slower_network_causes_no_complaint() {
    for first_slow_view in 100..104 {
        let (mut reputation, mut now) = (Reputation::default(), Timestamp(1 << 60));
        for view in 1..200 {
            let leader = OperatorId::ALL[view as usize % 4];
            let one_way_delay =
                Duration::from_millis(if view < first_slow_view { 30 } else { 230 });
            now = now + one_way_delay;
            let delay = one_way_delay * if leader == OBSERVER { 1 } else { 3 };
            reputation.record_view(leader, view, delay, false, now);
            assert_eq!(reputation.get_complaint(OBSERVER, now), None, "view {view}");
        }
    }
}
