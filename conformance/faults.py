"""The faults, in the order of their injection. Each returns with all nodes and one gateway up."""

import asyncio
import shutil
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from signal import SIGCONT, SIGSTOP

from venue import REQUEST_TIMEOUT_S, Venue

# Long enough for every interface to report a timeout, and for a late execution to be detectable.
STALL_DURATION_S = 10
# Long enough for every worker to have a request in flight, and shorter than the request timeout.
IN_FLIGHT_DELAY_S = 0.3


class Faults:
    def __init__(self, venue: Venue, wait_for_progress: Callable[[], Awaitable[None]]) -> None:
        self._venue = venue
        self._wait_for_progress = wait_for_progress

    async def inject_all(self) -> None:
        await self._wait_for_progress()
        for inject_fault in [
            self.kill_one_node,
            self.pause_one_node,
            self.restart_gateway,
            self.pause_two_nodes,
            self.erase_gateway_disk,
            self.erase_node_disk,
            self.fail_over_gateway,
            self.kill_all_nodes,
            self.fail_back_from_paused_gateway,
            self.erase_gateway_disk_during_stall,
            self.stall_two_active_gateways,
        ]:
            self._venue.phase = inject_fault.__name__
            await inject_fault()
            await self._wait_for_progress()

    @contextmanager
    def _pause_nodes(self, *indexes: int) -> Iterator[None]:
        self._venue.signal_nodes(SIGSTOP, *indexes)
        try:
            yield
        finally:
            self._venue.signal_nodes(SIGCONT, *indexes)

    async def kill_one_node(self) -> None:
        await self._venue.kill_nodes(0)
        await self._wait_for_progress()
        await self._venue.run_command("cluster up")

    async def pause_one_node(self) -> None:
        with self._pause_nodes(1):
            await self._wait_for_progress()

    async def pause_two_nodes(self) -> None:
        with self._pause_nodes(1, 2):
            await asyncio.sleep(STALL_DURATION_S)

    async def erase_node_disk(self) -> None:
        await self._venue.kill_nodes(3)
        data_directory = self._venue.get_node_directory(3) / "data"
        shutil.rmtree(data_directory)
        data_directory.mkdir(mode=0o700)
        await self._venue.run_command("cluster up")

    async def kill_all_nodes(self) -> None:
        await self._venue.kill_nodes(0, 1, 2, 3)
        await asyncio.sleep(REQUEST_TIMEOUT_S)
        await self._venue.run_command("cluster up")

    async def restart_gateway(self) -> None:
        await self._venue.kill_gateway("primary")
        await self._venue.start_gateway("primary")

    async def erase_gateway_disk(self) -> None:
        await self._venue.kill_gateway("primary")
        shutil.rmtree(self._venue.gateway_directory / "primary")
        self._venue.fix_sessions.pop("primary", None)
        await self._venue.start_gateway("primary")

    async def fail_over_gateway(self) -> None:
        """The primary's last requests execute after it has died."""
        with self._pause_nodes(0, 3):
            await asyncio.sleep(IN_FLIGHT_DELAY_S)
            await self._venue.kill_gateway("primary")
        await self._venue.start_gateway("secondary")

    async def fail_back_from_paused_gateway(self) -> None:
        """The primary starts from an old disk, and the secondary resumes with unread requests."""
        secondary = self._venue.gateways["secondary"]
        paused_at = time.time()
        secondary.send_signal(SIGSTOP)
        await asyncio.sleep(IN_FLIGHT_DELAY_S)
        await self._venue.start_gateway("primary")
        await self._wait_for_progress()
        secondary.send_signal(SIGCONT)
        self._venue.gateway_pauses.append((paused_at, time.time()))
        await self._wait_for_progress()
        await self._venue.kill_gateway("secondary")

    async def erase_gateway_disk_during_stall(self) -> None:
        """Clients repeat their requests while the previous process's requests can still execute."""
        with self._pause_nodes(0, 1):
            await asyncio.sleep(IN_FLIGHT_DELAY_S)
            await self.erase_gateway_disk()
            await asyncio.sleep(IN_FLIGHT_DELAY_S)

    async def stall_two_active_gateways(self) -> None:
        """Each attempt of the REST and WebSocket accounts goes to either gateway."""
        self._venue.second_addresses = await self._venue.spawn_gateway("secondary")
        await self._wait_for_progress()
        await self.pause_two_nodes()
        await self._wait_for_progress()
        self._venue.second_addresses = {}
        await self._venue.kill_gateway("secondary")
