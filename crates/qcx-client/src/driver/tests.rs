use super::signers::MAX_SIGNER_COUNT;
use super::*;
use crate::*;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::{ClientMessage, NodeMessage, PROTOCOL_VERSION};
use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::topology::{NodeAddress, Topology};
use qcx_protocol::*;
use std::net::TcpListener;
use std::time::Instant;

const NOW: Timestamp = Timestamp(1 << 60);
const ACCOUNT_COUNT: u64 = 200;

fn create_core_with_burst() -> ClientCore {
    create_core(ACCOUNT_COUNT, "")
}

fn create_core(account_count: u64, address: &str) -> ClientCore {
    let genesis = create_test_genesis(2, 1);
    let nodes = OperatorId::ALL.map(|operator| {
        let (client_address, peer_address) = (address.to_owned(), String::new());
        NodeAddress { operator, groups: vec![GroupId(0)], client_address, peer_address }
    });
    let topology = Topology { nodes: nodes.into(), ..Topology::default() };
    let mut core = ClientCore::new(&genesis, &topology, ClientConfig::default()).unwrap();
    let welcome = NodeMessage::Welcome {
        protocol_version: PROTOCOL_VERSION,
        cluster_id: genesis.compute_cluster_id(),
        challenge: Digest::ZERO,
        time: NOW,
        committee_changes: Vec::new(),
    };
    (0..OPERATOR_COUNT).for_each(|node| core.on_message(NOW, node, welcome.clone()));
    // Every second account has a request of two parts, which are far apart in the queue.
    for shard in [0, 1] {
        for index in (0..account_count).step_by(1 + usize::from(shard)) {
            let key = core.add_key(derive_test_key("account", index));
            let event = Event::new(OrderNumber(1), Action::CancelAll { pair: PairId(0) });
            let origin = Origin { shard: ShardId(shard), account: AccountId(index), key };
            core.submit_event(origin, event, SubmitOptions::default()).unwrap();
        }
    }
    core
}

fn take_requests(core: &mut ClientCore) -> Vec<SignedRequest> {
    let requests = std::iter::from_fn(|| core.pop_output()).filter_map(|output| match output {
        ClientOutput::Send(0, ClientMessage::Submit(request)) => Some(request),
        _ => None,
    });
    requests.collect()
}

#[test]
fn requests_are_equal_whichever_thread_signs_them() {
    let mut core = create_core_with_burst();
    core.flush(NOW);
    let expected = take_requests(&mut core);
    assert_eq!(expected.len() as u64, ACCOUNT_COUNT);
    for waits_for_signers in [false, *MAX_SIGNER_COUNT > 0] {
        let (mut signers, mut cores) =
            (Signers::default(), [(); 2].map(|()| create_core_with_burst()));
        let rounds = cores.each_mut().map(|core| core.begin_flush(NOW, usize::MAX));
        signers.share_jobs(rounds.iter().flatten().map(|round| &round.jobs));
        let started_at = Instant::now();
        while waits_for_signers && signers.sum_cpu_time().is_zero() {
            assert!(started_at.elapsed() < Duration::from_secs(60), "no signer has finished");
            std::thread::sleep(Duration::from_millis(1));
        }
        let last_job = rounds[1].as_ref().unwrap().jobs.last().unwrap();
        assert!(!waits_for_signers || !last_job.try_sign());
        for (core, round) in cores.iter_mut().zip(rounds) {
            core.finish_flush(round);
            assert_eq!(take_requests(core), expected);
        }
    }
}

#[test]
fn requests_are_equal_in_steps_of_any_size() {
    let mut core = create_core_with_burst();
    core.flush(NOW);
    let expected = take_requests(&mut core);
    for max_draft_count in [1, 7, 128] {
        let (mut core, mut requests) = (create_core_with_burst(), Vec::new());
        while core.count_scheduled_pipelines() > 0 {
            let round = core.begin_flush(NOW, max_draft_count);
            core.finish_flush(round);
            let step_requests = take_requests(&mut core);
            assert!((1..=max_draft_count).contains(&step_requests.len()));
            requests.extend(step_requests);
        }
        assert_eq!(requests, expected);
    }
}

#[test]
fn poll_sends_the_bursts_of_all_cores_in_steps() {
    const CORE_COUNT: usize = 7;
    // It accepts no connection, so no result arrives.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, mut driver) = (listener.local_addr().unwrap(), Driver::new().unwrap());
    for _ in 0..CORE_COUNT {
        driver.add_core(create_core(100, &address.to_string()));
    }
    // A paused test thread can see a request expire and be signed again.
    let list_counts = |driver: &Driver| -> [u64; CORE_COUNT] {
        let statistics = std::array::from_fn(|index| driver.core(index).statistics());
        statistics.map(|counts| counts.signed_request_count - counts.retry_count)
    };
    assert!(!driver.poll_step(Duration::ZERO, |_, _| {}).unwrap());
    assert_eq!(list_counts(&driver), [100, 100, 0, 0, 0, 0, 0]);
    driver.poll(Duration::ZERO, |_, _| {}).unwrap();
    assert_eq!(list_counts(&driver), [100; CORE_COUNT]);
}
