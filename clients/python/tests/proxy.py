"""TCP proxies in front of a local cluster's nodes, which can lose data and connections."""

import asyncio
from contextlib import suppress
from functools import partial

import qcx

# A key and a signature. The other messages of an idle client are smaller.
MIN_REQUEST_BYTES = 96


class Proxy:
    def __init__(self):
        self._is_discarding = False
        self._has_discarded_request = asyncio.Event()
        self.disconnection_count = 0
        self._servers = []
        self._writers = []

    async def start_servers(self, topology):
        """Returns the topology of the proxies."""
        proxy_addresses = {}
        for address in set(topology.addresses.values()):
            server = await asyncio.start_server(partial(self._serve_client, address), "127.0.0.1")
            self._servers.append(server)
            proxy_addresses[address] = server.sockets[0].getsockname()
        return qcx.Topology(
            {key: proxy_addresses[value] for key, value in topology.addresses.items()}
        )

    async def discard_request(self):
        """Discards all that clients send until `reset_connections`. Returns after a request."""
        self._is_discarding = True
        await self._has_discarded_request.wait()

    def reset_connections(self):
        self._is_discarding = False
        while self._writers:
            self._writers.pop().transport.abort()

    def close(self):
        self.reset_connections()
        for server in self._servers:
            server.close()

    async def _serve_client(self, address, client_reader, client_writer):
        node_reader, node_writer = await asyncio.open_connection(*address)
        self._writers += [client_writer, node_writer]
        await asyncio.gather(
            self._forward_data(client_reader, node_writer, is_from_client=True),
            self._forward_data(node_reader, client_writer, is_from_client=False),
        )
        self.disconnection_count += 1

    async def _forward_data(self, reader, writer, *, is_from_client):
        with suppress(ConnectionError):
            while data := await reader.read(65536):
                if not (is_from_client and self._is_discarding):
                    writer.write(data)
                elif len(data) >= MIN_REQUEST_BYTES:
                    self._has_discarded_request.set()
        writer.close()
