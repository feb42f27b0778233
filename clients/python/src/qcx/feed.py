"""An account's feed in one shard, delivered in order, exactly once and without gaps."""

from . import wire
from ._feed_buffer import BufferedFeed, FeedBuffer
from ._session import Session
from .results import FeedUpdate


class AccountFeed(BufferedFeed[wire.Receipt]):
    """An asynchronous iterator of verified updates. Created by `Account.open_feed`.

    Cancelling a wait for the next update loses nothing. Iteration ends when the feed or its client
    is closed.
    """

    def __init__(self, session: Session, start: wire.LookupAccountFeed, latest_index: int) -> None:
        self._catalog = session.catalog
        handlers = session.get_group(start.shard).receipt_handlers[start.shard, start.account]
        self._buffer = FeedBuffer(session, start, latest_index, handlers)

    async def __anext__(self) -> FeedUpdate:
        receipt = await self._buffer.peek_update()
        update = await self._catalog.convert_update(self.next_index, receipt)
        self._buffer.consume_update()
        return update
