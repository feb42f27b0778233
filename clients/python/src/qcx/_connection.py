"""One TLS connection to one node: framing, logins, calls and the node's clock."""

import asyncio
import itertools
import ssl
import time
from collections.abc import Callable
from typing import Self, TypeAlias

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from . import wire
from .codec import decode, encode
from .crypto import Domain, SigningKey, encode_statement
from .errors import VerificationError

_PROTOCOL_VERSION = 1
_MAX_FRAME_BYTES = 64 << 20
_MAX_UNSENT_BYTES = 16 << 20
_PING_INTERVAL_SECONDS = 1.0
_MAX_SILENT_PING_COUNT = 5

Notification: TypeAlias = (
    wire.NodeMessageBatch | wire.NodeMessageRefused | wire.NodeMessageCommitteeChanged
)
Reply: TypeAlias = (
    wire.NodeMessageReadReply | wire.NodeMessageLookupReply | wire.NodeMessageCallRefused
)


def encode_frame(message: wire.ClientMessage) -> bytes:
    payload = encode(message, wire.ClientMessage)
    return len(payload).to_bytes(4, "little") + payload


async def _read_frame(reader: asyncio.StreamReader) -> bytes:
    length = int.from_bytes(await reader.readexactly(4), "little")
    if length > _MAX_FRAME_BYTES:
        raise VerificationError(f"frame has {length} bytes, above {_MAX_FRAME_BYTES}")
    return await reader.readexactly(length)


def _check_welcome(message: wire.NodeMessage, cluster_id: bytes) -> wire.NodeMessageWelcome:
    if not isinstance(message, wire.NodeMessageWelcome):
        raise VerificationError(f"expected Welcome, received {message!r:.200}")
    if message.protocol_version != _PROTOCOL_VERSION:
        raise VerificationError(
            f"protocol_version is {message.protocol_version}, expected {_PROTOCOL_VERSION}"
        )
    if message.cluster_id != cluster_id:
        raise VerificationError(
            f"cluster_id is {message.cluster_id.hex()}, but the genesis has {cluster_id.hex()}"
        )
    return message


class Connection:
    def __init__(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        tls_key: bytes,
        welcome: wire.NodeMessageWelcome,
    ) -> None:
        self.tls_key = tls_key
        self.welcome = welcome
        self.clock_offset_ns = welcome.time - time.monotonic_ns()
        self._reader = reader
        self._writer = writer
        self._call_ids = itertools.count()
        self._calls: dict[int, asyncio.Future[Reply | None]] = {}
        self._silent_ping_count = 0
        self._ping_timer = asyncio.get_running_loop().call_soon(self._send_ping)

    @classmethod
    async def open(cls, address: tuple[str, int], cluster_id: bytes) -> Self:
        """Connects and sends nothing. The caller must check `tls_key` before its next await."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # The pin replaces chain validation. OpenSSL still verifies the handshake's signature,
        # which proves that the node holds the private key of its certificate.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        reader, writer = await asyncio.open_connection(*address, ssl=context)
        try:
            certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
            key = x509.load_der_x509_certificate(certificate).public_key()
            if not isinstance(key, Ed25519PublicKey):
                raise VerificationError("the certificate's key is not an Ed25519 key")
            message = decode(await _read_frame(reader), wire.NodeMessage)
            return cls(reader, writer, key.public_bytes_raw(), _check_welcome(message, cluster_id))
        except BaseException:
            writer.transport.abort()
            raise

    def close(self) -> None:
        self._ping_timer.cancel()
        if not self._writer.is_closing():
            self._writer.transport.abort()
        for future in self._calls.values():
            if not future.done():
                future.set_result(None)

    def send_frame(self, frame: bytes) -> None:
        """Never waits, so that a node that does not read cannot delay the other three."""
        if self._writer.is_closing():
            return
        if self._writer.transport.get_write_buffer_size() > _MAX_UNSENT_BYTES:
            self.close()
        else:
            self._writer.write(frame)

    def send_login(self, operator: int, key: SigningKey) -> None:
        statement = wire.LoginStatement(operator, self.welcome.challenge)
        message = encode_statement(Domain.LOGIN, self.welcome.cluster_id, statement)
        login = wire.ClientMessageLogin(key.public_key, key.sign_message(message))
        self.send_frame(encode_frame(login))

    def start_call(self, content: wire.Read | wire.Lookup) -> asyncio.Future[Reply | None]:
        """Returns a future of the unverified reply, or of None if the connection closes."""
        call = next(self._call_ids)
        frame = encode_frame(
            wire.ClientMessageRead(call, content)
            if isinstance(content, wire.Read)
            else wire.ClientMessageLookup(call, content)
        )
        future = self._calls[call] = asyncio.get_running_loop().create_future()
        future.add_done_callback(lambda _: self._calls.pop(call))
        self.send_frame(frame)
        return future

    async def receive_messages(self, on_notification: Callable[[Notification, int], None]) -> None:
        """Dispatches messages until the connection fails, and then raises the cause."""
        while True:
            frame = await _read_frame(self._reader)
            self._silent_ping_count = 0
            match message := decode(frame, wire.NodeMessage):
                case wire.NodeMessageError():
                    raise ConnectionError(f"closed by the node: {message.description!r:.200}")
                case wire.NodeMessagePong(call=send_time, time=node_time):
                    # The node read its clock between the ping and now. Moving the offset only as
                    # far as that interval requires keeps a stalled event loop from skewing it.
                    upper_bounded = min(self.clock_offset_ns, node_time - send_time)
                    self.clock_offset_ns = max(upper_bounded, node_time - time.monotonic_ns())
                case (
                    wire.NodeMessageBatch()
                    | wire.NodeMessageRefused()
                    | wire.NodeMessageCommitteeChanged()
                ):
                    on_notification(message, len(frame))
                case wire.NodeMessageWelcome():
                    raise VerificationError("received a second Welcome")
                case _:
                    if (future := self._calls.get(message.call)) and not future.done():
                        future.set_result(message)

    def _send_ping(self) -> None:
        loop = asyncio.get_running_loop()
        self._ping_timer = loop.call_later(_PING_INTERVAL_SECONDS, self._send_ping)
        self._silent_ping_count += 1
        if self._silent_ping_count > _MAX_SILENT_PING_COUNT:
            self.close()
        self.send_frame(encode_frame(wire.ClientMessagePing(time.monotonic_ns())))
