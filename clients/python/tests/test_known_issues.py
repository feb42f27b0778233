"""Open bugs. Each test asserts the correct behavior, and must fail with its stated message."""

import asyncio

from known_issues import expect_failure

import qcx
from qcx import wire

REGISTRY_PAIR, OTHER_PAIR = "BTC-USD", "SOL-USD"
RECENT_TRANSFER_COUNT = 128
API_KEY = qcx.SigningKey(bytes(range(32)))


@expect_failure("the total lacks the oldest debit")
async def test_known_issue_old_uncredited_transfer_is_missing_from_the_totals(client, maker):
    debit = wire.ActionTransferOut(1, client.venue.genesis.assets.index("USD"), 100)
    # No credit follows these debits, as when their destination is down.
    executions = await asyncio.gather(
        *(
            maker._submit_action(REGISTRY_PAIR, lambda _: debit, number)
            for number in range(RECENT_TRANSFER_COUNT + 1)
        )
    )
    assert not any(execution.reject_reason for execution in executions)
    total = (await maker.get_total_balances())["USD"].total
    assert total == 1_000_000, "the total lacks the oldest debit"


@expect_failure("the grant is not valid in shard 1")
async def test_known_issue_grant_misses_a_shard_that_was_registered_later(cluster, client):
    cluster.run_command("deposit 1 USD --shard 0 --account 1")
    cluster.run_command(f"api-key add {API_KEY.public_key.hex()} --scopes read,trade --account 1")
    cluster.run_command("deposit 1000 USD --shard 1 --account 1")
    try:
        order = await client.open_account(1, API_KEY).place_order(OTHER_PAIR, "buy", 1, price=100)
    except qcx.UnauthorizedError as error:
        raise AssertionError("the grant is not valid in shard 1") from error
    assert order.open_quantity == 1
