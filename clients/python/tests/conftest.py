import shutil

import pytest
from local_cluster import LocalCluster

import qcx


@pytest.fixture
def cluster(tmp_path, request):
    """An indirect parameter gives the options of `qcx cluster up`."""
    cluster = LocalCluster(tmp_path / "qcx-local")
    try:
        cluster.start_nodes(getattr(request, "param", ""))
        yield cluster
    finally:
        cluster.run_command("cluster down")
        shutil.rmtree(cluster.directory)


@pytest.fixture
async def client(cluster):
    async with qcx.Client.from_directory(cluster.directory, timeout=60) as client:
        yield client


@pytest.fixture
def maker(cluster, client):
    return cluster.fund_account(client, 1)


@pytest.fixture
def taker(cluster, client):
    return cluster.fund_account(client, 2)
