"""A FIX 4.4 initiator that resets its sequence numbers only for a new data directory."""

import asyncio
import re
from contextlib import AsyncExitStack
from datetime import datetime
from decimal import Decimal
from enum import IntEnum
from time import monotonic
from typing import TypeAlias

import simplefix

from record import Answer, Json, Request, Status, StreamedFill, format_decimal
from venue import FixSession

from .base import GATEWAY_TIMEOUT_S, Adapter, PendingCalls, stop_task

Fields: TypeAlias = dict[int, str]


class Tag(IntEnum):
    BEGIN_SEQ_NO = 7
    BEGIN_STRING = 8
    BODY_LENGTH = 9
    CHECK_SUM = 10
    CL_ORD_ID = 11
    COMMISSION = 12
    END_SEQ_NO = 16
    EXEC_ID = 17
    LAST_PX = 31
    LAST_QTY = 32
    MSG_SEQ_NUM = 34
    MSG_TYPE = 35
    NEW_SEQ_NO = 36
    ORDER_ID = 37
    ORDER_QTY = 38
    ORD_STATUS = 39
    ORD_TYPE = 40
    ORIG_CL_ORD_ID = 41
    POSS_DUP_FLAG = 43
    PRICE = 44
    SENDER_COMP_ID = 49
    SENDING_TIME = 52
    SIDE = 54
    SYMBOL = 55
    TARGET_COMP_ID = 56
    TEXT = 58
    TIME_IN_FORCE = 59
    TRANSACT_TIME = 60
    POSS_RESEND = 97
    ENCRYPT_METHOD = 98
    STOP_PX = 99
    CXL_REJ_REASON = 102
    ORD_REJ_REASON = 103
    HEART_BT_INT = 108
    TEST_REQ_ID = 112
    ORIG_SENDING_TIME = 122
    GAP_FILL_FLAG = 123
    RESET_SEQ_NUM_FLAG = 141
    EXEC_TYPE = 150
    LEAVES_QTY = 151
    REF_MSG_TYPE = 372
    BUSINESS_REJECT_REF_ID = 379
    BUSINESS_REJECT_REASON = 380
    SECONDARY_EXEC_ID = 527
    PASSWORD = 554
    ORD_STATUS_REQ_ID = 790
    TAKE_PROFIT_PX = 7930


EARLIER_REFUSAL_TEXT = "an earlier attempt was refused"
DUPLICATE_ID_REASON = "6"
MESSAGE_END = re.compile(rb"(?<=\x0110=\d{3})\x01")
PENDING_STATES = ("A", "6", "E")
TRANSMISSION_TAGS = (
    Tag.BODY_LENGTH,
    Tag.CHECK_SUM,
    Tag.MSG_SEQ_NUM,
    Tag.SENDING_TIME,
    Tag.POSS_RESEND,
    Tag.POSS_DUP_FLAG,
    Tag.ORIG_SENDING_TIME,
)


def parse_fields(message: bytes) -> Fields:
    """A new gateway repeats all reports, for which `simplefix.FixParser` is too slow under load."""
    assert message.startswith(b"8=FIX.4.4\x01"), message
    pairs = (field.split("=", 1) for field in message.decode().split("\x01"))
    fields = {int(tag): value for tag, value in pairs}
    assert all(fields.values()), message
    return fields


def create_message(request: Request) -> tuple[str, Fields]:
    fields: Fields = {
        Tag.CL_ORD_ID: request.client_order_id,
        Tag.SYMBOL: request.pair,
        Tag.SIDE: "1" if request.side == "buy" else "2",
    }
    terms: Fields = {
        Tag.ORD_TYPE: "2",
        Tag.PRICE: request.price,
        Tag.ORDER_QTY: request.quantity,
        Tag.TIME_IN_FORCE: "3" if request.time_in_force == "ioc" else "1",
    }
    if request.stop_price:
        terms |= {Tag.ORD_TYPE: "4", Tag.STOP_PX: request.stop_price}
    if request.take_profit_price:
        terms[Tag.TAKE_PROFIT_PX] = request.take_profit_price
    target: Fields = {Tag.ORIG_CL_ORD_ID: str(request.target)}
    query: Fields = {Tag.CL_ORD_ID: str(request.target), Tag.ORD_STATUS_REQ_ID: str(request.number)}
    return {
        "place": ("D", fields | terms),
        "replace": ("G", fields | terms | target),
        "cancel": ("F", fields | target),
        "read": ("H", fields | query),
    }[request.kind]


def is_refusal(fields: Fields) -> bool:
    """Returns whether a report denies a request without a certified outcome."""
    if fields[Tag.MSG_TYPE] == "9":
        return fields[Tag.CXL_REJ_REASON] == "99" and Tag.TRANSACT_TIME not in fields
    return fields.get(Tag.EXEC_TYPE) in ("8", "C") and fields[Tag.ORDER_ID] == "NONE"


def classify_message(fields: Fields) -> tuple[Status, Json]:
    exec_type = fields.get(Tag.EXEC_TYPE)
    if fields.get(Tag.BUSINESS_REJECT_REASON) == "4":
        return Status.UNKNOWN, {}
    if fields[Tag.MSG_TYPE] == "j":
        if EARLIER_REFUSAL_TEXT in fields[Tag.TEXT]:
            return Status.UNAVAILABLE, {}
        is_conflict = "was used for a different request" in fields[Tag.TEXT]
        return Status.CONFLICT if is_conflict else Status.ERROR, {}
    if DUPLICATE_ID_REASON in (fields.get(Tag.ORD_REJ_REASON), fields.get(Tag.CXL_REJ_REASON)):
        return Status.CONFLICT, {}
    if exec_type == "C":
        return Status.NOT_EXECUTED if fields[Tag.ORD_STATUS] == "C" else Status.ERROR, {}
    if exec_type in PENDING_STATES or fields.get(Tag.ORD_STATUS) in PENDING_STATES:
        return Status.UNKNOWN, {}
    if fields[Tag.MSG_TYPE] == "9":
        # Reason 0 is "too late to cancel", and 99 is "other".
        statuses = {"0": Status.FINAL, "99": Status.NOT_EXECUTED}
        return statuses.get(fields[Tag.CXL_REJ_REASON], Status.ERROR), {"is_rejected": True}
    if Tag.SECONDARY_EXEC_ID not in fields:
        return Status.ERROR, {}
    if Tag.ORD_STATUS_REQ_ID in fields:
        return Status.FINAL, {"open_quantity": format_decimal(fields[Tag.LEAVES_QTY])}
    values: Json = {"is_rejected": fields[Tag.ORD_STATUS] == "8"}
    # A repeated request gets ExecType I, which has the order's latest receipt.
    if exec_type != "I":
        values["receipt_id"] = fields[Tag.SECONDARY_EXEC_ID]
    return Status.FINAL, values


class FixAdapter(Adapter):
    unsupported_kinds = ("withdraw", "transfer")
    uses_gateway = True
    streams_fills = True
    keeps_call_order = True

    async def open_resources(self, stack: AsyncExitStack) -> None:
        self._calls, self._is_logged_on = PendingCalls(), False
        self._report_bodies: dict[str, Fields] = {}
        self._final_order_ids: set[str] = set()
        # The requests that have an attempt which was not refused. The next one has PossResend.
        self._attempted_requests: set[Request] = set()
        # By ClOrdID: the latest request other than a read, and whether it had PossResend.
        self._latest_attempts: dict[str, tuple[Request, bool]] = {}
        # The ClOrdIDs with an attempt on this connection that had no PossResend and has no answer.
        self._refusable_ids: set[str] = set()
        # By ClOrdID: until when a refusal of its latest attempt without PossResend can arrive.
        self._refusal_deadlines: dict[str, float] = {}
        task = asyncio.create_task(self._calls.maintain_connection(self._run_connection))
        stack.push_async_callback(stop_task, task)

    async def _run_connection(self) -> None:
        host, port = self.venue.addresses["fix_address"].split(":")
        self._gateway_name = self.venue.gateway_name
        reader, self._writer = await asyncio.open_connection(host, port)
        session = self.venue.fix_sessions.get(self._gateway_name)
        self._session, self._is_resend_requested = session or FixSession(), False
        logon: Fields = {
            Tag.ENCRYPT_METHOD: "0",
            Tag.HEART_BT_INT: "3",
            Tag.RESET_SEQ_NUM_FLAG: "N" if session else "Y",
            Tag.PASSWORD: self.venue.get_token(self.account),
        }
        remainder = b""
        self._refusable_ids.clear()
        try:
            await self._send_message("A", logon)
            while data := await asyncio.wait_for(reader.read(1 << 16), GATEWAY_TIMEOUT_S):
                *messages, remainder = MESSAGE_END.split(remainder + data)
                for message in messages:
                    await self._check_sequence(parse_fields(message))
        finally:
            self._is_logged_on = False
            self._writer.close()

    async def _send_message(self, message_type: str, fields: Fields) -> None:
        message = simplefix.FixMessage()
        message.append_utc_timestamp(Tag.SENDING_TIME.value)
        header: Fields = {
            Tag.BEGIN_STRING: "FIX.4.4",
            Tag.MSG_TYPE: message_type,
            Tag.SENDER_COMP_ID: f"account-{self.account}",
            Tag.TARGET_COMP_ID: "QCX",
            Tag.MSG_SEQ_NUM: str(self._session.next_outbound),
        }
        self._session.next_outbound += Tag.MSG_SEQ_NUM not in fields
        for tag, value in (header | fields).items():
            message.append_pair(int(tag), value)
        self._writer.write(message.encode())
        await self._writer.drain()

    async def _check_sequence(self, fields: Fields) -> None:
        """Handles the expected message. A later one is dropped and requested again."""
        session, sequence = self._session, int(fields[Tag.MSG_SEQ_NUM])
        if fields[Tag.MSG_TYPE] == "A":
            self._is_logged_on, self._logon_sequence = True, sequence
            self.venue.fix_sessions[self._gateway_name] = session
        elif fields[Tag.MSG_TYPE] == "2":
            # The scenarios repeat their requests themselves.
            gap_fill: Fields = {
                Tag.MSG_SEQ_NUM: fields[Tag.BEGIN_SEQ_NO],
                Tag.POSS_DUP_FLAG: "Y",
                Tag.ORIG_SENDING_TIME: fields[Tag.SENDING_TIME],
                Tag.GAP_FILL_FLAG: "Y",
                Tag.NEW_SEQ_NO: str(session.next_outbound),
            }
            await self._send_message("4", gap_fill)
            self._calls.fail_calls("the gateway has skipped the request")
        if sequence == session.next_inbound:
            session.next_inbound = int(fields.get(Tag.NEW_SEQ_NO, sequence + 1))
            await self._handle_message(fields)
        elif sequence > session.next_inbound and not self._is_resend_requested:
            self._is_resend_requested = True
            bounds: Fields = {Tag.BEGIN_SEQ_NO: str(session.next_inbound), Tag.END_SEQ_NO: "0"}
            await self._send_message("2", bounds)
        elif sequence < session.next_inbound and fields.get(Tag.POSS_DUP_FLAG) != "Y":
            self.protocol_errors.append(f"expected MsgSeqNum {session.next_inbound}: {fields}")

    async def _handle_message(self, fields: Fields) -> None:
        if self._check_repetition(fields):
            return
        match fields[Tag.MSG_TYPE]:
            case "1":
                await self._send_message("0", {Tag.TEST_REQ_ID: fields[Tag.TEST_REQ_ID]})
            case "3":
                self.protocol_errors.append(f"unexpected Reject: {fields}")
            case "8" if fields[Tag.EXEC_TYPE] == "F":
                self._record_fill(fields)
            case "8" if fields[Tag.EXEC_TYPE] == "D":
                pass  # The trigger of a stop order answers no request.
            case "8" | "9" | "j":
                self._handle_answer(fields)

    def _handle_answer(self, fields: Fields) -> None:
        order_id = fields.get(Tag.CL_ORD_ID) or fields[Tag.BUSINESS_REJECT_REF_ID]
        is_read = Tag.ORD_STATUS_REQ_ID in fields or fields.get(Tag.REF_MSG_TYPE) == "H"
        answer = Answer(*classify_message(fields), message=str(fields))
        if not is_read:
            request, is_retransmission = self._latest_attempts[order_id]
            if is_refusal(fields):
                if order_id not in self._refusable_ids:
                    self.protocol_errors.append(f"no first attempt explains the refusal {fields}")
                self._refusable_ids.discard(order_id)
                # The refusal has crossed the retransmission, and covers only the earlier attempt.
                if is_retransmission:
                    return
            # It answers an earlier attempt, because only one with PossResend can get it.
            if EARLIER_REFUSAL_TEXT in answer.message and not is_retransmission:
                return
            # The report concerns the order with this ClOrdID in the other shard.
            if fields.get(Tag.SYMBOL, request.pair) != request.pair:
                return
        # A report that the gateway repeats after a restart answers no later request.
        if fields.get(Tag.POSS_RESEND) == "Y" and order_id in self._final_order_ids:
            return
        if answer.status == Status.FINAL and not is_read:
            self._final_order_ids.add(order_id)
            self._refusable_ids.discard(order_id)
        if int(fields[Tag.MSG_SEQ_NUM]) > self._logon_sequence:
            self._calls.set_answer((order_id, is_read), answer)

    def _check_repetition(self, fields: Fields) -> bool:
        """Returns whether `fields` repeats a certified report, which must have an equal body."""
        if Tag.TRANSACT_TIME not in fields:
            return False
        # An OrderCancelReject has no ExecID.
        key = fields.get(Tag.EXEC_ID) or fields[Tag.CL_ORD_ID]
        body = {tag: value for tag, value in fields.items() if tag not in TRANSMISSION_TAGS}
        original = self._report_bodies.setdefault(key, body)
        if original is body:
            return False
        if body != original or fields.get(Tag.POSS_RESEND) != "Y":
            self.protocol_errors.append(f"{fields} is not a PossResend copy of {original}")
        return True

    def _record_fill(self, fields: Fields) -> None:
        price, quantity = (format_decimal(fields[tag]) for tag in (Tag.LAST_PX, Tag.LAST_QTY))
        time = datetime.strptime(fields[Tag.TRANSACT_TIME], "%Y%m%d-%H:%M:%S.%f")
        receipt_id, text = fields[Tag.SECONDARY_EXEC_ID], time.isoformat(timespec="milliseconds")
        commission = Decimal(fields[Tag.COMMISSION])
        self.streamed_fills.append(StreamedFill(receipt_id, price, quantity, commission, text))

    async def send_request(self, request: Request) -> Answer:
        if not self._is_logged_on:
            return Answer(Status.UNAVAILABLE, message="the session is not logged on")
        message_type, fields = create_message(request)
        order_id, is_read = fields[Tag.CL_ORD_ID], request.kind == "read"
        if not is_read:
            is_retransmission = request in self._attempted_requests
            self._attempted_requests.add(request)
            self._latest_attempts[order_id] = (request, is_retransmission)
            if is_retransmission:
                fields = {Tag.POSS_RESEND: "Y", **fields}
            else:
                self._refusable_ids.add(order_id)
                self._refusal_deadlines[order_id] = monotonic() + GATEWAY_TIMEOUT_S
        send = self._send_message(message_type, fields)
        answer = await self._calls.wait_for_answer((order_id, is_read), send, GATEWAY_TIMEOUT_S)
        # A refusal that is still due on this connection would seem to answer the next attempt.
        was_refused = EARLIER_REFUSAL_TEXT in answer.message and (
            order_id not in self._refusable_ids or monotonic() > self._refusal_deadlines[order_id]
        )
        if answer.status == Status.NOT_EXECUTED or was_refused:
            self._attempted_requests.discard(request)
        return answer
