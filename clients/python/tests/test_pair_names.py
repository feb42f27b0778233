"""Pair names and the order of calls while a name is being resolved, with real nodes."""

import asyncio

import pytest

PAIR = "BTC-USD"
# The name shard of BTC-ETH is shard 1.
LIST_PAIR = "admin list-pair BTC ETH --shard 0 --tick-size 1 --lot-size 1"


async def test_names_ignore_letter_case(maker):
    order = await maker.place_order(PAIR.lower(), "buy", 1, price=1)
    (open_order,) = await maker.get_open_orders(PAIR.lower())
    assert (open_order.pair, open_order.number) == (PAIR, order.number)
    withdrawal = await maker.withdraw_funds(PAIR, "usd", 1, "address", number=1)
    assert withdrawal.reject_reason is None


async def test_name_resolves_once_it_is_listed_outside_its_name_shard(cluster, client):
    with pytest.raises(ValueError, match="is not listed"):
        await client.get_market("BTC-ETH")
    cluster.run_command(LIST_PAIR)
    assert (await client.get_market("BTC-ETH")).shard == 0


async def test_search_holds_only_later_calls_of_its_account_and_shard(
    cluster, client, maker, taker, monkeypatch
):
    cluster.run_command(LIST_PAIR)
    catalog, can_answer = client._session.catalog, asyncio.Event()

    async def load_pair(name, load=catalog.load_pair):
        await can_answer.wait()
        await load(name)

    monkeypatch.setattr(catalog, "load_pair", load_pair)
    # Only the name shard's answer would tell this client where the pair is.
    first, second = (
        asyncio.create_task(taker.cancel_all_orders(pair)) for pair in ["BTC-ETH", PAIR]
    )
    misspelled = asyncio.create_task(maker.cancel_all_orders("BTC-UDS"))
    for _ in range(2):
        await maker.cancel_all_orders(PAIR)
        await client.get_market(PAIR)
    assert not any(task.done() for task in [first, second, misspelled])
    can_answer.set()
    assert (await first).sequence < (await second).sequence
    with pytest.raises(ValueError, match="is not listed"):
        await misspelled
