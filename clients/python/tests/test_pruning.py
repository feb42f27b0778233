"""Numbers and feed updates whose history the nodes have deleted."""

import json

import pytest

import qcx

PAIR = "BTC-USD"


@pytest.mark.parametrize("cluster", ["--groups 1 --checkpoint-interval 200"], indirect=True)
async def test_pruned_number_and_update_raise_pruned_error(cluster, client, maker):
    def deposit_coin():
        return json.loads(cluster.run_command("deposit 1 BTC --account 3 --json"))["height"]

    def restart_nodes():
        cluster.run_command("cluster down")
        cluster.start_nodes()

    def delete_files(operator):
        path = cluster.directory / f"nodes/node-{operator}/node.toml"
        report = json.loads(cluster.run_command("prune --delete --json --config", path))
        return report["groups"][0]["retention_height"]

    await maker.place_order(PAIR, "sell", 1, price=100, number=7)
    # A restart seals the segment.
    restart_nodes()
    height = deposit_coin()
    cluster.run_command(f"admin prune-history 0 --below-height {height}")
    while [delete_files(operator) for operator in range(4)] != [height] * 4:
        assert deposit_coin() < height + 1000
    restart_nodes()
    with pytest.raises(qcx.PrunedError):
        await maker.place_order(PAIR, "sell", 1, price=100, number=7)
    with pytest.raises(qcx.PrunedError):
        async with client.open_market_feed(PAIR, first_index=1) as feed:
            await anext(feed)
    assert len((await client.get_depth(PAIR)).asks) == 1
