"""The search for a second listing of a pair's name, with scripted answers."""

import asyncio
from types import SimpleNamespace

import pytest

from qcx import wire
from qcx._catalog import Catalog
from qcx._resolver import Resolver

PAIR = "NEW-USD"


def create_resolver(wait_for_second_shard):
    """Both shards list `PAIR`."""

    async def read_markets(shard):
        if shard == 1:
            await wait_for_second_shard()
        market = wire.Market(
            pair=50, name=PAIR, shard=shard, base=0, quote=1, tick_size=1, lot_size=1
        )
        return SimpleNamespace(assets=[], listings=[SimpleNamespace(market=market)])

    catalog = Catalog(SimpleNamespace(markets=[]), read_markets)
    return catalog, Resolver(catalog, shard_count=2, timeout=60)


@pytest.mark.parametrize("is_first_listing_known", [False, True])
async def test_name_in_two_shards_is_refused(is_first_listing_known):
    async def delay_answer():
        for _ in range(20):
            await asyncio.sleep(0)

    catalog, resolver = create_resolver(delay_answer)
    if is_first_listing_known:
        await catalog.load_shard(0)
    with pytest.raises(ValueError, match="several shards"):
        await resolver.run_with_market(PAIR, lambda market: market.shard)


async def test_unavailable_shard_is_reported_once_and_blocks_no_pair(caplog):
    _, resolver = create_resolver(asyncio.Event().wait)
    for _ in range(2):
        assert await resolver.run_with_market(PAIR, lambda market: market.shard) == 0
    assert caplog.text.count("cannot check shard 1") == 1
