use crate::harness::*;

pub fn add_bot(bot: u8, action: Action) -> Instruction {
    let mut instruction = Instruction::from(action);
    instruction.envelope.bot = Some(bot);
    instruction
}

#[test]
fn a_surviving_bot_does_not_keep_the_orders_of_another_alive() {
    let mut shard = TestShard::with_escrow(1_000);
    let arm = Action::SetDeadManSwitch { timeout_ms: Some(1_000) };
    let [first_order, second_order] = [1, 2].map(|bot| {
        shard.assert_applied(A, add_bot(bot, arm.clone()));
        shard.execute_action(A, add_bot(bot, Action::Place(create_buy(1, 10))));
        shard.last_number
    });
    let manual_order = shard.rest_order(A, create_buy(1, 10));
    shard.execute_action(B, add_bot(1, Action::Place(create_buy(1, 10))));

    shard.advance_time(Duration::from_millis(900));
    shard.assert_applied(A, add_bot(2, arm));
    shard.advance_time(Duration::from_millis(100));
    assert_eq!(shard.list_removals(), [(first_order, RemovalCause::DeadManSwitch)]);

    shard.assert_applied(A, Action::SetDeadManSwitch { timeout_ms: Some(0) });
    assert_eq!(
        shard.list_removals(),
        [second_order, manual_order].map(|order| (order, RemovalCause::DeadManSwitch))
    );
}

#[test]
fn a_bot_wraps_only_orders_and_the_dead_man_switch() {
    let mut shard = TestShard::with_escrow(1_000);
    for action in [
        add_bot(0, Action::Place(create_buy(1, 10))),
        add_bot(1, Action::Deposit { asset: QUOTE, amount: Amount(1) }),
        add_bot(1, Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "x".into() }),
    ] {
        for action in [crate::tags::add_tag(1, 0, action.clone()), action] {
            assert_eq!(
                shard.execute_with_key(A, get_owner_key(A), action),
                Err(SkipCause::InvalidBot)
            );
        }
    }
}
