"""The session with one consensus group: four connections, shard time, reads and lookups."""

import asyncio
import logging
import time
from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial

from . import wire
from ._certifier import CertifiedLeaf, CertifiedMarketUpdate, Certifier
from ._connection import Connection, Notification, Reply, encode_frame
from .crypto import Domain, SigningKey, encode_statement, is_valid_signature
from .errors import UnauthorizedError, VerificationError
from .receipts import CommitteeHistory
from .venue import OPERATOR_COUNT, QUORUM, Topology, Venue

_LOGGER = logging.getLogger("qcx")
_CONNECT_TIMEOUT_SECONDS = 5.0
_MIN_RECONNECT_SECONDS = 0.05
_MAX_RECONNECT_SECONDS = 1.0
_CALL_TIMEOUT_SECONDS = 3.0
_LOOKUP_FAILOVER_SECONDS = 0.2
_MIN_READ_LEAD_NS = 2_000_000
_MAX_READ_LEAD_NS = 500_000_000

ShardLookup = wire.LookupOutcome | wire.LookupAccountFeed | wire.LookupMarketFeed


class Group:
    def __init__(self, group_id: int, venue: Venue, get_topology: Callable[[], Topology]) -> None:
        self.cluster_id = venue.cluster_id
        # Keyed by shard and account. A handler receives only verified receipts.
        self.receipt_handlers: dict[tuple[int, int], list[Callable[[wire.Receipt], None]]] = (
            defaultdict(list)
        )
        # Keyed by shard. Call `update_market_subscription` after a change.
        self.market_handlers: dict[int, list[Callable[[CertifiedMarketUpdate], None]]] = (
            defaultdict(list)
        )
        self._subscribed_shards: set[int] = set()
        # Keyed by request digest. A handler receives the operator and its cause.
        self.refusal_handlers: dict[bytes, Callable[[int, wire.RefusalCause], None]] = {}
        self._group_id = group_id
        self._get_topology = get_topology
        self._committees = CommitteeHistory(venue)
        self._certifier = Certifier(self._committees)
        self._verified_height = 0
        self._keys: dict[bytes, SigningKey] = {}
        self._connections: dict[int, Connection] = {}
        self._connection_errors = dict.fromkeys(range(OPERATOR_COUNT), "connecting")
        self._has_quorum = asyncio.Event()
        self._lookup_order = deque(range(OPERATOR_COUNT))

    def add_key(self, key: SigningKey) -> None:
        if key.public_key not in self._keys:
            self._keys[key.public_key] = key
            for operator, connection in self._connections.items():
                connection.send_login(operator, key)

    def update_market_subscription(self, shard: int) -> None:
        is_enabled = bool(self.market_handlers[shard])
        if is_enabled != (shard in self._subscribed_shards):
            self._subscribed_shards ^= {shard}
            self.broadcast_message(wire.ClientMessageSubscribeMarket(shard, is_enabled))

    def describe_connections(self) -> str:
        summary = f"{len(self._connections)} of {OPERATOR_COUNT} nodes connected"
        errors = sorted(self._connection_errors.items())
        return ", ".join([summary, *(f"operator {index}: {error}" for index, error in errors)])

    async def get_shard_time(self) -> int:
        """Waits for three connections, and returns the second smallest of the nodes' clocks."""
        while len(self._connections) < QUORUM:
            self._has_quorum.clear()
            await self._has_quorum.wait()
        offsets = sorted(connection.clock_offset_ns for connection in self._connections.values())
        return time.monotonic_ns() + offsets[1]

    def broadcast_message(self, message: wire.ClientMessage) -> set[int]:
        """Sends `message` to the connected operators, and returns their indexes."""
        frame = encode_frame(message)
        for connection in self._connections.values():
            connection.send_frame(frame)
        return set(self._connections)

    async def maintain_connection(self, operator: int) -> None:
        """Reconnects to `operator` until cancelled."""
        backoff = _MIN_RECONNECT_SECONDS
        while True:
            start_time = time.monotonic()
            try:
                await self._run_connection(operator)
            except Exception as error:  # Any failure that a node causes costs only its connection.
                self._connection_errors[operator] = f"{type(error).__name__}: {error}"
                _LOGGER.info("group %d, operator %d: %r", self._group_id, operator, error)
            if time.monotonic() - start_time > _MAX_RECONNECT_SECONDS:
                backoff = _MIN_RECONNECT_SECONDS
            await asyncio.sleep(backoff)
            backoff = min(2 * backoff, _MAX_RECONNECT_SECONDS)

    async def _run_connection(self, operator: int) -> None:
        address = self._get_topology().addresses.get((self._group_id, operator))
        if address is None:
            raise ConnectionError(f"the topology has no node for group {self._group_id}")
        async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
            connection = await Connection.open(address, self.cluster_id)
        try:
            # Changes carry their own quorum, so a new operator can introduce its own key.
            self._apply_changes(connection.welcome.committee_changes)
            tls_key = self._committees.operators[operator].tls_key
            if connection.tls_key != tls_key:
                raise VerificationError(f"the certificate does not have tls_key {tls_key.hex()}")
            self._connections[operator] = connection
            for key in self._keys.values():
                connection.send_login(operator, key)
            for shard in self._subscribed_shards:
                connection.send_frame(encode_frame(wire.ClientMessageSubscribeMarket(shard, True)))
            del self._connection_errors[operator]
            if len(self._connections) >= QUORUM:
                self._has_quorum.set()
            await connection.receive_messages(partial(self._on_notification, operator))
        finally:
            self._connections.pop(operator, None)
            connection.close()

    def _apply_changes(self, changes: tuple[wire.CertifiedCommitteeChange, ...]) -> None:
        for certified in changes:
            if certified.change.epoch > self._committees.epoch:
                self._committees.apply_change(certified)
                self._certifier.discard_votes(certified.change.seat)
                self._close_connection(certified.change.seat)

    def _close_connection(self, operator: int) -> None:
        if connection := self._connections.pop(operator, None):
            connection.close()

    def _on_notification(self, operator: int, message: Notification, byte_count: int) -> None:
        if isinstance(message, wire.NodeMessageBatch):
            self._publish_leaves(self._certifier.add_batch(operator, message.value, byte_count))
        elif isinstance(message, wire.NodeMessageCommitteeChanged):
            self._apply_changes(message.value)
        elif handler := self.refusal_handlers.get(message.request):
            handler(operator, message.cause)

    def _publish_leaves(self, leaves: list[CertifiedLeaf]) -> None:
        for leaf in leaves:
            header, shard = leaf.certificate.header, leaf.update.shard
            # Another group's receipt is valid too, but its height would block this group's reads.
            if header.group != self._group_id:
                raise VerificationError(f"group is {header.group}, expected {self._group_id}")
            self._verified_height = max(self._verified_height, header.height)
            if isinstance(leaf, wire.Receipt):
                for on_receipt in self.receipt_handlers.get((shard, leaf.update.account), ()):
                    on_receipt(leaf)
            else:
                for on_market_update in self.market_handlers[shard]:
                    on_market_update(leaf)

    def _reject_reply(self, operator: int, error: Exception) -> None:
        """Reconnects, which also fetches the committee change if the cause is an unknown epoch."""
        _LOGGER.warning("group %d, operator %d: %s", self._group_id, operator, error)
        self._close_connection(operator)

    async def read_state(self, shard: int, query: wire.Query) -> wire.ReadResult:
        """Repeats a read until two operators sign the same answer. The caller sets the timeout."""
        lead_ns = _MIN_READ_LEAD_NS
        while True:
            min_time = await self.get_shard_time() + lead_ns
            read = wire.Read(shard, self._verified_height, min_time, query)
            if answer := await self._collect_answers(read):
                self._verified_height = max(self._verified_height, answer.height)
                return answer.result
            await asyncio.sleep(lead_ns / 1e9)
            lead_ns = min(4 * lead_ns, _MAX_READ_LEAD_NS)

    async def _collect_answers(self, read: wire.Read) -> wire.ReadAnswer | None:
        calls = {node.start_call(read): operator for operator, node in self._connections.items()}
        answers: list[wire.ReadAnswer] = []
        try:
            while calls and len(answers) < QUORUM:
                completed, _ = await asyncio.wait(
                    calls, timeout=_CALL_TIMEOUT_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                if not completed:
                    break
                for call in completed:
                    if answer := self._verify_answer(calls.pop(call), read, call.result()):
                        if answer in answers:
                            return answer
                        answers.append(answer)
            return None
        finally:
            for call in calls:
                call.cancel()

    def _verify_answer(
        self, operator: int, read: wire.Read, reply: Reply | None
    ) -> wire.ReadAnswer | None:
        if not isinstance(reply, wire.NodeMessageReadReply) or reply.answer.read != read:
            return None
        # Only current keys count, whatever the answer's epoch: two retired keys prove nothing.
        key = self._committees.operators[operator].signing_key
        message = encode_statement(Domain.READ_ANSWER, self.cluster_id, reply.answer)
        try:
            self._committees.check_epoch(reply.answer.epoch)
            if not is_valid_signature(key, message, reply.signature):
                raise VerificationError("invalid signature over ReadAnswer")
        except VerificationError as error:
            self._reject_reply(operator, error)
            return None
        return reply.answer

    async def fetch_receipts(self, lookup: ShardLookup, is_found: Callable[[], bool]) -> int:
        """Asks the nodes in turn and publishes their receipts, until `is_found()` holds.

        Returns the number of operators that replied with an empty list. A slow node's call stays
        open while the next node is asked.
        """
        self._lookup_order.rotate()
        operators = list(self._lookup_order)
        calls: dict[asyncio.Future[Reply | None], int] = {}
        empty_count = unauthorized_count = 0
        try:
            while (operators or calls) and not is_found():
                if operators:
                    operator = operators.pop()
                    if operator not in self._connections:
                        continue
                    calls[self._connections[operator].start_call(lookup)] = operator
                timeout = _LOOKUP_FAILOVER_SECONDS if operators else _CALL_TIMEOUT_SECONDS
                completed, _ = await asyncio.wait(
                    calls, timeout=timeout, return_when=asyncio.FIRST_COMPLETED
                )
                if not completed and not operators:
                    break
                for call in completed:
                    sender = calls.pop(call)
                    match call.result():
                        case wire.NodeMessageLookupReply(batches=batches):
                            empty_count += not batches
                            self._publish_batches(sender, batches)
                        case wire.NodeMessageCallRefused(cause=wire.RefusalCause.UNAUTHORIZED):
                            unauthorized_count += 1
        finally:
            for call in calls:
                call.cancel()
        if unauthorized_count >= QUORUM and not is_found():
            raise UnauthorizedError(f"the key may not read the account in shard {lookup.shard}")
        return empty_count

    def _publish_batches(self, operator: int, batches: tuple[wire.ProvenLeaves, ...]) -> None:
        try:
            for batch in batches:
                self._publish_leaves(self._certifier.verify_batch(operator, batch))
        except VerificationError as error:
            self._reject_reply(operator, error)
