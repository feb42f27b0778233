//! Prints the time per request of each step of sealing, on one thread. See journal/sealing-cost.md.

use qcx_protocol::event::{Action, Event};
use qcx_protocol::request::Request;
use qcx_protocol::sealing::testing::combine_subkeys;
use qcx_protocol::sealing::*;
use qcx_protocol::testing::*;
use qcx_protocol::*;
use std::hint::black_box;
use std::time::Instant;

const REQUEST_COUNT: usize = 448;
const FRAME_BATCH_SIZE: usize = 16;
const REPETITION_COUNT: usize = 200;

/// The minimum, because other processes only add time.
fn print_time<T>(name: &str, mut run_step: impl FnMut() -> T) {
    let durations = (0..REPETITION_COUNT).map(|_| {
        let start = Instant::now();
        black_box(run_step());
        start.elapsed()
    });
    let nanoseconds = durations.min().unwrap_or_default().as_nanos() / REQUEST_COUNT as u128;
    print!("  {name} {nanoseconds}");
}

fn create_request(key: PublicKey, event_count: u64) -> Request {
    let action = Action::Cancel { pair: PairId(300), target: OrderNumber(1 << 50) };
    let events =
        (0..event_count).map(|index| Event::new(OrderNumber(1 << 50 | index), action.clone()));
    Request {
        shard: ShardId(0),
        account: AccountId(20_000),
        key,
        after: None,
        expires_at: Timestamp::MAX,
        events: events.collect(),
        approvals: Vec::new(),
    }
}

fn main() {
    let committee = Committee::from_genesis(&add_test_sealing_keys(create_test_genesis(1, 1)));
    let master_keys = OperatorId::ALL.map(|seat| {
        MasterKeys::derive(&committee, seat, &derive_test_key("operator", seat.index() as u64))
            .expect("the committee seals")
    });
    let key = derive_test_key("account", 0);
    let subkeys = combine_subkeys([&master_keys[0], &master_keys[1]], &key.public_key());
    let context =
        BlockContext { group: GroupId(0), digest: Digest::ZERO, epoch: 0, time: Timestamp::ZERO };
    for event_count in [1, 8] {
        let part = create_request(key.public_key(), event_count);
        let parameters = SealParameters {
            group: context.group,
            epoch: context.epoch,
            subkeys: &subkeys,
            salt: [0; 16],
            routing_shard: ShardId(0),
            is_declared: false,
            is_shard_declared: false,
            has_key_checks: false,
            predecessor: None,
            min_padded_bytes: 14 + 32 * event_count as usize,
        };
        let sign_request =
            |_| SignedRequest::sign(part.clone(), &Digest::ZERO, &key).expect("it is valid");
        let seal_request = |_| {
            SignedRequest::seal_parts(std::slice::from_ref(&part), &Digest::ZERO, &key, &parameters)
                .expect("it is valid")
        };
        let signed = Vec::from_iter((0..REQUEST_COUNT).map(sign_request));
        let sealed = Vec::from_iter((0..REQUEST_COUNT).map(seal_request));
        let [signed_size, sealed_size] = [&signed, &sealed].map(|list| list[0].as_bytes().len());
        print!(
            "{event_count} events, {signed_size} bytes signed, {sealed_size} sealed; ns per request:"
        );
        print_time("sign", || Vec::from_iter((0..REQUEST_COUNT).map(sign_request)));
        print_time("seal", || Vec::from_iter((0..REQUEST_COUNT).map(seal_request)));
        for (name, list) in [("read signed", &signed), ("read sealed", &sealed)] {
            print_time(name, || Vec::from_iter(list.chunks(FRAME_BATCH_SIZE).map(share_buffer)));
        }
        let references = Vec::from_iter(&sealed);
        let create_opener = |index: usize| {
            BlockOpener::new(
                OperatorId::ALL[index],
                &context,
                &master_keys[index..=index],
                &references,
            )
        };
        print_time("shares", || create_opener(0));
        let shares = [1, 2, 3].map(|index| create_opener(index).1[0].clone());
        let reports =
            shares.each_ref().map(|shares| PeerReport { shares: Some(shares), requests: &[] });
        let (mut opener, mut opened) = (create_opener(0).0, sealed.clone());
        print_time("decide", || opener.clone().decide_verdicts(&sealed, &reports));
        assert!(opener.decide_verdicts(&sealed, &reports));
        print_time("open", || {
            opened.clone_from(&sealed);
            opener.open_requests(&mut opened);
        });
        assert!(opened.iter().all(SignedRequest::is_readable));
        print_time("read opened", || {
            Vec::from_iter(
                opened.iter().map(|request| SignedRequest::from_bytes(request.as_bytes())),
            )
        });
        println!();
    }
}
