"""Receipts of real nodes, and the `committee.toml` that the command line writes."""

import json
import shutil

import pytest
from local_cluster import LocalCluster

import qcx


def copy_genesis(cluster, directory):
    directory.mkdir()
    shutil.copy(cluster.directory / "genesis.toml", directory)
    shutil.copy(cluster.directory / "topology.toml", directory)
    for seat, path in enumerate(sorted(cluster.directory.rglob("*signing.key"))):
        (directory / f"seat-{seat}").mkdir()
        shutil.copy(path, directory / f"seat-{seat}/signing.key")
    return directory


def replace_operator(directory, seat):
    """Extends `committee.toml` in `directory`, which no node uses."""
    run_command, proposal = LocalCluster(directory).run_command, directory / f"change-{seat}.json"
    run_command(f"operator --name new-{seat} --node 127.0.0.1:7100 --output", directory / "new")
    run_command(
        f"committee propose --seat {seat} --operator", directory / "new/operator.toml", proposal
    )
    for signer in {0, 1, 2, 3} - {seat}:
        run_command("committee sign --key", directory / f"seat-{signer}/signing.key", proposal)
    run_command("committee submit", proposal)
    shutil.rmtree(directory / f"seat-{seat}")
    (directory / "new").rename(directory / f"seat-{seat}")
    content = json.loads(proposal.read_text())
    return {name: content[name] for name in ("change", "signatures")}


def load_venue(directory):
    return qcx.Venue.from_file(directory / "genesis.toml")


async def test_receipt_of_retired_signers_is_refused(cluster, maker, tmp_path):
    receipt = (await maker.withdraw_funds("BTC-USD", "USD", 1, "iban-1", number=1)).receipt
    seats = [entry.operator for entry in receipt.certificate.signatures]
    directory = copy_genesis(cluster, tmp_path / "custodian")
    for seat in seats[:-2]:
        replace_operator(directory, seat)
    assert qcx.verify_receipt(load_venue(directory), receipt) == receipt.update
    replace_operator(directory, seats[-2])
    venue = load_venue(directory)
    with pytest.raises(qcx.VerificationError, match="has 1 of the receipt's signers") as error:
        qcx.verify_receipt(venue, receipt)
    assert error.type is qcx.RetiredSignersError
    assert qcx.verify_receipt(venue, receipt, allow_retired_signers=True) == receipt.update


async def test_receipt_with_a_forked_committee_change_is_refused(cluster, maker, tmp_path):
    receipt = (await maker.withdraw_funds("BTC-USD", "USD", 1, "iban-1", number=1)).receipt
    (seat,) = {0, 1, 2, 3} - {entry.operator for entry in receipt.certificate.signatures}
    published, fork = (copy_genesis(cluster, tmp_path / name) for name in ("published", "fork"))
    replace_operator(published, seat)
    path = tmp_path / "receipt.json"
    qcx.save_receipt(receipt, path)
    changes = {"committee_changes": [replace_operator(fork, seat)]}
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))
    assert qcx.verify_receipt(load_venue(fork), qcx.load_receipt(path)) == receipt.update
    with pytest.raises(qcx.VerificationError, match="different change for epoch 1"):
        qcx.verify_receipt(load_venue(published), qcx.load_receipt(path))


async def test_client_refuses_the_nodes_that_committee_toml_retires(cluster, tmp_path):
    directory = copy_genesis(cluster, tmp_path / "trader")
    for seat in range(3):
        replace_operator(directory, seat)
    async with qcx.Client.from_directory(directory, timeout=1) as client:
        with pytest.raises(qcx.UnavailableError, match="operator 0 at"):
            await client.get_depth("BTC-USD")
    path = directory / "committee.toml"
    path.write_text(path.read_text().replace("new-0", "other"))
    with pytest.raises(ValueError, match=r"committee\.toml: invalid signature"):
        load_venue(directory)


@pytest.mark.parametrize(
    ("cluster", "is_sealed"), [("", True), ("--unsealed", False)], indirect=["cluster"]
)
async def test_new_venue_is_sealed_by_default(client, is_sealed):
    keys = [operator.sealing_key for operator in client.venue.genesis.operators]
    assert [key is not None for key in keys] == [is_sealed] * 4
