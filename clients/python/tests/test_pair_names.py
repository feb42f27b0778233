"""The search for a second listing of a pair's name, with scripted answers."""

import asyncio
from types import SimpleNamespace

import pytest

from qcx import wire
from qcx._catalog import Catalog
from qcx._resolver import Resolver

GENESIS_PAIR = "BTC-USD"
PAIR = "NEW-USD"


async def run_ready_tasks():
    for _ in range(20):
        await asyncio.sleep(0)


def create_market(pair_id, name, shard):
    return wire.Market(
        pair=pair_id, name=name, shard=shard, base=0, quote=1, tick_size=1, lot_size=1
    )


def create_resolver(wait_for_second_shard, second_name=PAIR):
    """Shard 0 lists `GENESIS_PAIR` and `PAIR`, and shard 1 lists `second_name`."""

    async def read_markets(shard):
        if shard == 1:
            await wait_for_second_shard()
        market = create_market(50, [PAIR, second_name][shard], shard)
        return SimpleNamespace(assets=[], listings=[SimpleNamespace(market=market)])

    catalog = Catalog(SimpleNamespace(markets=[create_market(0, GENESIS_PAIR, 0)]), read_markets)
    return catalog, Resolver(catalog, shard_count=2, timeout=60)


@pytest.mark.parametrize("is_first_listing_known", [False, True])
@pytest.mark.parametrize("second_name", [PAIR, PAIR.lower()])
async def test_name_in_two_shards_is_refused(is_first_listing_known, second_name):
    catalog, resolver = create_resolver(run_ready_tasks, second_name)
    if is_first_listing_known:
        await catalog.load_shard(0)
    with pytest.raises(ValueError, match="several shards"):
        await resolver.run_with_market(PAIR, lambda market: market.shard)


async def test_unavailable_shard_is_reported_once_and_blocks_no_pair(caplog):
    _, resolver = create_resolver(asyncio.Event().wait)
    for _ in range(2):
        assert await resolver.run_with_market(PAIR, lambda market: market.shard) == 0
    assert caplog.text.count("cannot check shard 1") == 1


async def test_genesis_name_in_another_case_does_not_select_another_shard():
    _, resolver = create_resolver(run_ready_tasks, GENESIS_PAIR.lower())
    with pytest.raises(ValueError, match="not listed"):
        await resolver.run_with_market(GENESIS_PAIR.lower(), lambda market: market.shard)
    assert await resolver.run_with_market(GENESIS_PAIR, lambda market: market.shard) == 0


@pytest.mark.parametrize("is_first_listing_known", [False, True])
async def test_search_holds_only_the_later_calls_of_its_account(
    is_first_listing_known, monkeypatch
):
    monkeypatch.setattr("qcx._resolver._SEARCH_TIMEOUT_SECONDS", 60)
    can_answer, completed, tasks = asyncio.Event(), [], []
    catalog, resolver = create_resolver(can_answer.wait, "OTHER-USD")
    if is_first_listing_known:
        await catalog.load_shard(0)

    def start_call(name, pair, account_id):
        call = resolver.run_with_market(pair, lambda _: completed.append(name), account_id)
        tasks.append(asyncio.create_task(call))

    start_call("searching read", PAIR, None)
    start_call("searching order", PAIR, 1)
    for name in ["first", "second"]:
        start_call(f"{name} held order", GENESIS_PAIR, 1)
        start_call(f"{name} free order", GENESIS_PAIR, 2)
        start_call(f"{name} read", GENESIS_PAIR, None)
        await run_ready_tasks()
    assert completed == ["first free order", "first read", "second free order", "second read"]
    can_answer.set()
    await asyncio.gather(*tasks)
    expected = ["searching read", "searching order", "first held order", "second held order"]
    assert completed[4:] == expected
