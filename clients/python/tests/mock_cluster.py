"""Four scripted TLS nodes on loopback, for behaviour that honest nodes do not show on demand."""

import asyncio
import ssl
import time
from contextlib import suppress
from datetime import datetime
from decimal import Decimal

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

import qcx
from qcx import wire
from qcx.codec import decode, encode
from qcx.crypto import Domain, compute_hash, encode_statement


class MockNode:
    """Answers pings, reads and lookups. Queues submissions for the test to answer."""

    def __init__(self, cluster, seat):
        self.cluster, self.seat = cluster, seat
        self.signing_key, self.tls_key = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()
        keys = [key.public_key().public_bytes_raw() for key in (self.signing_key, self.tls_key)]
        self.operator = wire.Operator(f"operator-{seat}", *keys)
        self.submissions = asyncio.Queue()
        self.clock_skew_ns = 0
        self.lookup_batches = ()
        self.answer_read = lambda read: None
        self.is_logged_in = asyncio.Event()
        self.is_disconnected = asyncio.Event()
        self.frame_count = 0

    async def start_server(self):
        name, date = x509.Name.from_rfc4514_string("CN=node"), datetime(2000, 1, 1)
        builder = x509.CertificateBuilder(name, name, self.tls_key.public_key(), 1, date, date)
        path = self.cluster.directory / "node.pem"
        path.write_bytes(
            self.tls_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
            + builder.sign(self.tls_key, None).public_bytes(Encoding.PEM)
        )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(path)
        server = await asyncio.start_server(self._serve_client, "127.0.0.1", 0, ssl=context)
        self.cluster.servers.append(server)
        self.address = server.sockets[0].getsockname()

    def sign_statement(self, domain, statement):
        message = encode_statement(domain, self.cluster.venue.cluster_id, statement)
        return wire.OperatorSignature(self.seat, self.signing_key.sign(message))

    def send_message(self, message):
        payload = encode(message, wire.NodeMessage)
        self.writer.write(len(payload).to_bytes(4, "little") + payload)

    def send_record(self, record, **options):
        self.send_message(wire.NodeMessageBatch(self.build_batch(record, **options)))

    def build_batch(self, record, *, forged_record=None, group=0, epoch=0):
        """Signs a header that commits to `record`, and pairs it with `forged_record` if given."""
        root = compute_hash(b"qcx/1/merkle-leaf", _encode_leaf(record))
        zero = bytes(32)
        header = wire.Header(epoch, group, 1, zero, zero, zero, 0, root, zero)
        signed_header = wire.SignedHeader(header, (self.sign_statement(Domain.HEADER, header),))
        leaf = wire.ProvenLeaf(_encode_leaf(forged_record or record), wire.MerkleProof(0, ()))
        return wire.ProvenLeaves(signed_header, (leaf,))

    def _read_clock(self):
        return time.time_ns() + self.clock_skew_ns

    async def _serve_client(self, reader, writer):
        self.writer = writer
        cluster_id, changes = self.cluster.venue.cluster_id, self.cluster.changes
        welcome = wire.NodeMessageWelcome(1, cluster_id, bytes(32), self._read_clock(), changes)
        self.send_message(welcome)
        with suppress(asyncio.IncompleteReadError, OSError):
            while True:
                length = int.from_bytes(await reader.readexactly(4), "little")
                self._on_message(decode(await reader.readexactly(length), wire.ClientMessage))
        writer.transport.abort()
        self.is_disconnected.set()

    def _on_message(self, message):
        self.frame_count += 1
        match message:
            case wire.ClientMessageLogin():
                self.is_logged_in.set()
            case wire.ClientMessagePing(call):
                self.send_message(wire.NodeMessagePong(call, self._read_clock()))
            case wire.ClientMessageLookup(call):
                self.send_message(wire.NodeMessageLookupReply(call, self.lookup_batches))
            case wire.ClientMessageSubmit(data):
                digest = compute_hash(b"qcx/1/request", data)
                self.submissions.put_nowait((decode(data[64:], wire.Request), digest))
            case wire.ClientMessageRead(call, read) if answer := self.answer_read(read):
                signature = self.sign_statement(Domain.READ_ANSWER, answer).signature
                self.send_message(wire.NodeMessageReadReply(call, answer, signature))


class MockCluster:
    def __init__(self, directory):
        self.directory = directory
        self.servers = []
        self.changes = ()
        self.nodes = [MockNode(self, seat) for seat in range(4)]
        operators = tuple(node.operator for node in self.nodes)
        authority = wire.Authority(1, (bytes(32),))
        market = wire.Market(0, "BTC-USD", 0, 1, 0, Decimal(1), Decimal(1))
        assets = ("USD", "BTC")
        self.venue = qcx.Venue(
            wire.Genesis(1, "mock", 1, (0,), assets, operators, authority, authority, (market,))
        )

    def get_topology(self):
        return qcx.Topology({(0, node.seat): node.address for node in self.nodes})

    async def replace_operator(self, seat):
        node = MockNode(self, seat)
        await node.start_server()
        change = wire.CommitteeChange(len(self.changes) + 1, seat, node.operator)
        signers = self.nodes[:3]
        signatures = [signer.sign_statement(Domain.COMMITTEE_CHANGE, change) for signer in signers]
        self.changes += (wire.CertifiedCommitteeChange(change, tuple(signatures)),)
        self.nodes[seat] = node


def _encode_leaf(record):
    if isinstance(record, wire.MarketUpdate):
        return encode(wire.LeafMarket(record), wire.Leaf)
    return encode(wire.LeafAccount(wire.AccountUpdate(0, 1, None, (record,))), wire.Leaf)
