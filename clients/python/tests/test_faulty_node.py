"""A client whose address for operator 0 leads to a mock server. The other nodes are real."""

import asyncio
import ssl
import tomllib
from contextlib import suppress
from datetime import datetime

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

import qcx
from qcx import wire
from qcx.codec import encode


def create_tls_context(key_path):
    seed = bytes.fromhex(tomllib.loads(key_path.read_text())["secret_seed"])
    key, pem_path = Ed25519PrivateKey.from_private_bytes(seed), key_path.with_suffix(".pem")
    name, date = x509.Name.from_rfc4514_string("CN=node"), datetime(2000, 1, 1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, date, date)
    pem_path.write_bytes(
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        + builder.sign(key, None).public_bytes(Encoding.PEM)
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem_path)
    return context


async def trade_until_disconnected(cluster, tls_operator, data):
    """The mock sends a `Welcome` and `data`. Returns what it received before the disconnection."""
    venue, received = qcx.Venue.from_file(cluster.directory / "genesis.toml"), asyncio.Queue()
    welcome = encode(
        wire.NodeMessageWelcome(1, venue.cluster_id, bytes(32), 0, ()), wire.NodeMessage
    )

    async def serve_client(reader, writer):
        writer.write(len(welcome).to_bytes(4, "little") + welcome + data)
        content = b""
        with suppress(OSError):
            while chunk := await reader.read(65536):
                content += chunk
        received.put_nowait(content)
        writer.close()

    context = create_tls_context(cluster.directory / f"keys/operator-{tls_operator}-tls.key")
    async with await asyncio.start_server(serve_client, "127.0.0.1", ssl=context) as server:
        addresses = qcx.Topology.from_file(cluster.directory / "topology.toml").addresses
        topology = qcx.Topology(addresses | {(0, 0): server.sockets[0].getsockname()})
        async with qcx.Client(venue, topology, timeout=60) as client:
            account = cluster.fund_account(client, 1)
            await account.place_order("BTC-USD", "sell", 1, price=100)
            content = await received.get()
            assert (await account.cancel_all_orders("BTC-USD")).outcome.order_count == 1
            return content


@pytest.mark.parametrize("data", [b"\xff\xff\xff\xff", b"\x01\x00\x00\x00\x03", bytes(4)])
async def test_malformed_frame_closes_only_its_connection(cluster, data):
    # The frame is in the same TLS record as the `Welcome`, so the client has not yet sent a login.
    assert await trade_until_disconnected(cluster, 0, data) == b""


async def test_node_with_another_tls_key_receives_nothing(cluster):
    assert await trade_until_disconnected(cluster, 1, b"") == b""
