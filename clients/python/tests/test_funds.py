"""Withdrawals and transfers on real nodes."""

import asyncio

import pytest

import qcx
from qcx import wire

SOURCE, DESTINATION = "BTC-USD", "SOL-USD"
RECENT_TRANSFER_COUNT = 128


async def get_available_dollars(account, pair):
    return (await account.get_balances(pair))["USD"].available


async def test_withdrawal_executes_once_and_its_receipt_verifies(cluster, maker, tmp_path):
    order = await maker.place_order(SOURCE, "sell", 1, price=100)
    number = order.number  # Withdrawals have their own number space.
    withdrawal = await maker.withdraw_funds(SOURCE, "USD", "0.5", "iban-1", number=number)
    assert withdrawal.reject_reason is None
    assert await maker.withdraw_funds(SOURCE, "USD", "0.50", "iban-1", number=number) == withdrawal
    with pytest.raises(qcx.NumberConflictError):
        await maker.withdraw_funds(SOURCE, "USD", "0.5", "iban-2", number=number)
    with pytest.raises(ValueError, match='asset "EUR" is not listed'):
        await maker.withdraw_funds(SOURCE, "EUR", 1, "iban-1", number=number + 1)
    assert str(await get_available_dollars(maker, SOURCE)) == "999999.5"
    qcx.save_receipt(withdrawal.receipt, tmp_path / "withdrawal.json")
    assert "iban-1" in cluster.run_command("verify", tmp_path / "withdrawal.json")


async def test_interrupted_transfer_is_credited_once(cluster, client, maker):
    key = qcx.SigningKey(bytes(range(32)))
    cluster.run_command(
        f"api-key add {key.public_key.hex()} --scopes read,withdraw --shard 0 --account 1"
    )
    with pytest.raises(qcx.UnauthorizedError, match="to shard 1"):
        await client.open_account(1, key).transfer_escrow(SOURCE, DESTINATION, "USD", 100, number=1)
    assert await get_available_dollars(maker, SOURCE) == 1_000_000
    cluster.run_command(f"deposit 1 USD --pair {DESTINATION} --account 1")
    # The state after a crash between the debit and the credit.
    debit = wire.ActionTransferOut(1, client.venue.genesis.assets.index("USD"), 100)
    await maker._submit_action(SOURCE, lambda _: debit, 1)
    with pytest.raises(qcx.NumberConflictError) as conflict:
        await maker.transfer_escrow(SOURCE, DESTINATION, "USD", 99, number=1)
    assert conflict.value.execution.action == debit
    for _ in range(2):
        assert (await maker.transfer_escrow(SOURCE, DESTINATION, "USD", 100, number=1)).is_complete
    rejected = await maker.transfer_escrow(SOURCE, DESTINATION, "USD", 10**7, number=2)
    assert (rejected.debit.reject_reason, rejected.is_complete) == ("insufficient_escrow", False)
    assert await get_available_dollars(maker, SOURCE) == 999_900
    assert await get_available_dollars(maker, DESTINATION) == 101


async def test_concurrent_withdrawals_with_long_addresses_are_split_into_requests(maker):
    withdrawals = await asyncio.gather(
        *(maker.withdraw_funds(SOURCE, "USD", 1, "a" * 128, number=number) for number in range(256))
    )
    assert [withdrawal.reject_reason for withdrawal in withdrawals] == [None] * 256
    with pytest.raises(ValueError, match="bytes"):
        await maker.withdraw_funds(SOURCE, "USD", 1, "a" * 40_000, number=256)
    assert await get_available_dollars(maker, SOURCE) == 1_000_000 - 256


async def test_status_does_not_deny_an_executed_withdrawal(maker):
    await maker.withdraw_funds(SOURCE, "USD", 1, "iban", number=5)
    with pytest.raises(ValueError, match="number_space"):
        await maker.get_order_status(SOURCE, 5)
    assert await maker.get_order_status(SOURCE, 5, number_space="account_management") == "closed"
    assert await maker.get_order_status(SOURCE, 5, number_space="account") == "unused"


async def test_transfer_to_an_unregistered_shard_is_refunded_once(client, maker):
    debit = wire.ActionTransferOut(1, client.venue.genesis.assets.index("USD"), 100)
    await maker._submit_action(SOURCE, lambda _: debit, 1)
    for expected_reason in [None, "transfer_already_credited"]:
        assert (await maker.refund_transfer(SOURCE, number=1)).reject_reason == expected_reason
        assert await get_available_dollars(maker, SOURCE) == 1_000_000


async def test_refund_that_the_source_rejects_is_incomplete(cluster, client, maker):
    debit = wire.ActionTransferOut(1, client.venue.genesis.assets.index("USD"), 100)
    await maker._submit_action(SOURCE, lambda _: debit, 1)
    # With the remaining 999,900 USD, the refund would overflow the source's supply.
    filler = f"{340_282_366_920_938_463_463 - 999_900} USD --pair {SOURCE} --account 2"
    cluster.run_command(f"deposit {filler}")
    with pytest.raises(qcx.UnknownOutcomeError, match="has returned the transfer") as caught:
        await maker.refund_transfer(SOURCE, number=1)
    cluster.run_command(f"account reverse-deposit {filler}")
    assert (await maker.refund_transfer(SOURCE, number=caught.value.number)).reject_reason is None


async def test_transfer_keeps_its_position_among_withdrawals(cluster, maker):
    cluster.run_command(f"deposit 1 USD --pair {DESTINATION} --account 1")
    for number in (10, 20):  # Only the first calls wait for the listing.
        first, transfer, last = await asyncio.gather(
            maker.withdraw_funds(SOURCE, "USD", 1, "iban", number=number),
            maker.transfer_escrow(SOURCE, DESTINATION, "USD", 1, number=number + 1),
            maker.withdraw_funds(SOURCE, "USD", 1, "iban", number=number + 2),
        )
        assert first.sequence < transfer.debit.sequence < last.sequence


async def test_trading_calls_withdrawals_and_transfers_share_one_call_order(cluster, maker):
    cluster.run_command(f"deposit 1 USD --pair {DESTINATION} --account 1")
    first_executions = await asyncio.gather(
        maker.place_order(SOURCE, "sell", 10, price=100, number=1),
        maker.withdraw_funds(SOURCE, "BTC", 10, "address", number=2),
    )
    # A cancellation waits for no earlier withdrawal, but a later withdrawal waits for it.
    *executions, transfer = await asyncio.gather(
        maker.cancel_order(SOURCE, 1, number=3),
        maker.withdraw_funds(SOURCE, "BTC", 10, "address", number=4),
        maker.place_order(SOURCE, "sell", 10, price=100, number=5),
        maker.transfer_escrow(SOURCE, DESTINATION, "USD", 1, number=6),
    )
    reasons = [execution.reject_reason for execution in [*first_executions, *executions]]
    assert reasons == [None, "insufficient_escrow", None, None, "insufficient_escrow"]
    assert executions[-1].sequence < transfer.debit.sequence


async def test_granted_trading_key_funds_orders_in_a_new_shard(cluster, client, maker):
    key = qcx.SigningKey(bytes(range(32)))
    cluster.run_command(f"api-key add {key.public_key.hex()} --scopes read,trade --account 1")
    trader = client.open_account(1, key)
    for _ in range(2):
        for number in (1, 2):
            order = await trader.place_order(
                DESTINATION, "buy", 1, price=100, number=number, auto_fund=True
            )
            assert order.open_quantity == 1
        totals = await trader.get_total_balances()
        assert totals["USD"] == qcx.TotalBalance(999_800, 200, 0, 1_000_000)
        assert await get_available_dollars(trader, DESTINATION) == 0
    orders = await asyncio.gather(
        *(trader.place_order(DESTINATION, "buy", 1, price=100, auto_fund=True) for _ in range(3))
    )
    assert [order.open_quantity for order in orders] == [1, 1, 1]
    assert (await trader.get_total_balances())["USD"] == qcx.TotalBalance(999_500, 500, 0, 10**6)
    with pytest.raises(qcx.UnauthorizedError):
        await trader.withdraw_funds(SOURCE, "USD", 1, "iban-1", number=trader.allocate_number())


async def test_old_uncredited_transfer_counts_in_the_totals(client, maker):
    debit = wire.ActionTransferOut(1, client.venue.genesis.assets.index("USD"), 100)
    # No credit follows these debits, as when their destination is down.
    executions = await asyncio.gather(
        *(
            maker._submit_action(SOURCE, lambda _: debit, number)
            for number in range(RECENT_TRANSFER_COUNT + 1)
        )
    )
    assert not any(execution.reject_reason for execution in executions)
    assert (await maker.get_total_balances())["USD"].total == 1_000_000
