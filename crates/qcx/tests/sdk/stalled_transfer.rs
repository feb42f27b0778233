//! The calls that follow a transfer whose destination does not answer.

use crate::fixture::*;
use futures_util::FutureExt;

#[test]
fn stalled_destination_does_not_fail_later_calls_in_the_source() {
    let mut fixture = Fixture::start();
    fixture.disconnect_group(GroupId(1));
    let (source, destination, amount) = (ShardId(0), ShardId(1), Amount::ONE);
    let transfer = Transfer { number: OrderNumber(1), source, destination, asset: USD, amount };
    let config = ClientConfig { chains_across_authorizers: true, ..Default::default() };
    let client = Client::new(&fixture.cluster.genesis, &fixture.cluster.topology, config).unwrap();
    let account = open_test_account(&client.with_timeout(TIMEOUT / 2), 1);
    for action in [
        Action::SetDeadManSwitch { timeout_ms: None },
        Action::Withdraw { asset: USD, amount, address: "address".into() },
    ] {
        let mut stalled = Box::pin(account.transfer_escrow(transfer));
        assert!(stalled.as_mut().now_or_never().is_none());
        assert_eq!(wait_for_outcome(account.submit_action(source, action)), Outcome::Applied);
    }
    assert_eq!(get_available_usd(&account, source), Amount::from_integer(INITIAL_BALANCE - 1));
}
