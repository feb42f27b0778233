"""Open bugs. Each test asserts the correct behavior, and must fail with its stated message."""

import asyncio

from known_issues import expect_failure

import qcx

OTHER_PAIR = "SOL-USD"
API_KEY = qcx.SigningKey(bytes(range(32)))


def register_shard_after_grant(cluster):
    cluster.run_command("deposit 1 USD --shard 0 --account 1")
    cluster.run_command(f"api-key add {API_KEY.public_key.hex()} --scopes read,trade --account 1")
    cluster.run_command("deposit 1000 USD --shard 1 --account 1")


@expect_failure("the grant is not valid in shard 1")
async def test_known_issue_grant_misses_a_shard_that_was_registered_later(cluster, client):
    register_shard_after_grant(cluster)
    account = client.open_account(1, API_KEY)
    orders = [account.place_order(OTHER_PAIR, "buy", 1, price=100) for _ in range(2)]
    results = await asyncio.gather(*orders, return_exceptions=True)
    is_denied = any(isinstance(result, qcx.UnauthorizedError) for result in results)
    assert not is_denied, "the grant is not valid in shard 1"


async def test_single_order_of_a_grant_enters_a_shard_that_was_registered_later(cluster, client):
    register_shard_after_grant(cluster)
    order = await client.open_account(1, API_KEY).place_order(OTHER_PAIR, "buy", 1, price=100)
    assert order.open_quantity == 1
