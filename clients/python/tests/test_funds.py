"""Withdrawals and transfers on real nodes."""

import pytest

import qcx
from qcx import wire

SOURCE, DESTINATION = "BTC-USD", "SOL-USD"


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
    with pytest.raises(ValueError, match="asset 'EUR' is not listed"):
        await maker.withdraw_funds(SOURCE, "EUR", 1, "iban-1", number=number + 1)
    assert str(await get_available_dollars(maker, SOURCE)) == "999999.5"
    qcx.save_receipt(withdrawal.receipt, tmp_path / "withdrawal.json")
    assert "iban-1" in cluster.run_command("verify", tmp_path / "withdrawal.json")


async def test_interrupted_transfer_is_credited_once(cluster, maker, monkeypatch):
    with pytest.raises(qcx.UnauthorizedError, match="not registered in shard 1"):
        await maker.transfer_escrow(SOURCE, DESTINATION, "USD", 100, number=1)
    assert await get_available_dollars(maker, SOURCE) == 1_000_000
    cluster.run_command(f"deposit 1 USD --pair {DESTINATION} --account 1")
    submit_action = maker._submit_action

    async def fail_credit(market, action, *arguments):
        if isinstance(action, wire.ActionTransferIn):
            raise qcx.UnknownOutcomeError(99, "timeout")
        return await submit_action(market, action, *arguments)

    with monkeypatch.context() as patch, pytest.raises(qcx.UnknownOutcomeError, match=r"=1$"):
        patch.setattr(maker, "_submit_action", fail_credit)
        await maker.transfer_escrow(SOURCE, DESTINATION, "USD", 100, number=1)
    for _ in range(2):
        assert (await maker.transfer_escrow(SOURCE, DESTINATION, "USD", 100, number=1)).is_complete
    rejected = await maker.transfer_escrow(SOURCE, DESTINATION, "USD", 10**7, number=2)
    assert (rejected.debit.reject_reason, rejected.is_complete) == ("insufficient_escrow", False)
    assert await get_available_dollars(maker, SOURCE) == 999_900
    assert await get_available_dollars(maker, DESTINATION) == 101
