"""What a broker reads from the gateway besides the answers to its orders."""

import asyncio
import contextlib
from collections import defaultdict
from dataclasses import dataclass, field

import aiohttp

from adapters import GATEWAY_ACCOUNTS
from adapters.base import CONNECTION_ERRORS, RECONNECT_DELAY_S, stop_task
from record import PAIRS, Json
from venue import STEP_TIMEOUT_S, Venue

READER_ACCOUNT = GATEWAY_ACCOUNTS["rest"]
HISTORY_LISTS = ("fills", "closed-orders", "deposits", "withdrawals", "transfers")
# Small, so that many pages end within an update.
PAGE_SIZE = 7
CANDLE_INTERVALS_S = (60, 86400)
TRADE_COUNT = 1000


@dataclass
class Notice:
    """A message of the channel `status`, and the metrics right after it."""

    unavailable_shards: list[int]
    metrics: dict[str, float]


@dataclass
class GatewayRecord:
    # What a subscriber without a token received during the faults. `notices` is keyed by phase.
    notices: dict[str, list[Notice]] = field(default_factory=lambda: defaultdict(list))
    # The pair and the trades of each subscription, in execution order.
    streamed_trades: list[tuple[str, list[Json]]] = field(default_factory=list)
    # The rest comes from the last gateway, which started with an empty disk.
    time_range: tuple[str, str] = ("", "")
    # Keyed by interface, list, and whether the request had `time_range`.
    history: dict[tuple[str, str, bool], list[Json]] = field(default_factory=dict)
    # Keyed by path and whether the request had a token.
    market_data: dict[tuple[str, bool], Json] = field(default_factory=dict)


class GatewayObserver:
    def __init__(self, venue: Venue, stack: contextlib.AsyncExitStack) -> None:
        self._venue = venue
        self._record = GatewayRecord()
        stack.push_async_callback(stop_task, asyncio.create_task(self._maintain_subscriptions()))

    async def _maintain_subscriptions(self) -> None:
        async with aiohttp.ClientSession() as session:
            while True:
                url = f"http://{self._venue.addresses['public_address']}/v1/ws"
                with contextlib.suppress(*CONNECTION_ERRORS):
                    async with session.ws_connect(url, heartbeat=3) as socket:
                        await self._read_messages(socket)
                await asyncio.sleep(RECONNECT_DELAY_S)

    async def _read_messages(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        channels = [{"channel": "trades", "pair": pair} for pair in PAIRS]
        for parameters in [{"channel": "status"}, *channels]:
            await socket.send_json({"id": 0, "method": "subscribe", "params": parameters})
        trades: dict[str, list[Json]] = {}
        async for frame in socket:
            if frame.type != aiohttp.WSMsgType.TEXT:
                return
            match message := frame.json():
                case {"type": "error"}:
                    return
                case {"type": "status", "unavailable_shards": shards}:
                    notices = self._record.notices[self._venue.phase]
                    metrics = await self._venue.read_gateway_metrics(READER_ACCOUNT)
                    notices.append(Notice(shards, metrics))
                case {"type": "snapshot", "pair": pair}:
                    trades[pair] = message["trades"][::-1]
                    self._record.streamed_trades.append((pair, trades[pair]))
                case {"type": "update", "pair": pair}:
                    trades[pair] += message["trades"]

    async def collect_record(self, start_time: str, end_time: str) -> GatewayRecord:
        record = self._record
        record.time_range = (start_time, end_time)
        for interface, account in GATEWAY_ACCOUNTS.items():
            for name in HISTORY_LISTS:
                for query in ["", f"&start_time={start_time}&end_time={end_time}"]:
                    rows = await self._read_pages(account, name, query)
                    record.history[interface, name, bool(query)] = rows
        paths = [f"candles?interval_seconds={seconds}" for seconds in CANDLE_INTERVALS_S]
        paths += [f"trades?limit={TRADE_COUNT}", "book"]
        for path in [f"markets/{pair}/{path}" for pair in PAIRS for path in paths] + ["tickers"]:
            for reader in [READER_ACCOUNT, None]:
                record.market_data[path, bool(reader)] = await self._read_complete(path, reader)
        return record

    async def _read_pages(self, account: int, name: str, query: str) -> list[Json]:
        rows, cursor = [], ""
        while True:
            page = await self._venue.fetch_json(f"{name}?limit={PAGE_SIZE}{query}{cursor}", account)
            page_rows = page[name.removeprefix("closed-")]
            assert len(page_rows) <= PAGE_SIZE and page["complete_since"] is None, page
            rows += page_rows
            if not page.get("next"):
                return rows
            cursor = f"&after={page['next']}"

    async def _read_complete(self, path: str, account: int | None) -> Json:
        """Returns the answer once the gateway has read all earlier trades."""
        async with asyncio.timeout(STEP_TIMEOUT_S):
            while True:
                with contextlib.suppress(aiohttp.ClientResponseError):
                    body = await self._venue.fetch_json(path, account)
                    if body.get("complete_since") is None:
                        return body
                await asyncio.sleep(RECONNECT_DELAY_S)
