"""The rows that have arrived for a `watch_` method since its previous call."""

import itertools
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field

MAX_UNREAD_ROWS = 10_000

Rows = dict[Hashable, object]


@dataclass
class Batch:
    """The result that all calls share which wait at the same time."""

    rows: Rows = field(default_factory=dict)
    error: Exception | None = None
    waiter_count: int = 0


class RowBuffer:
    def __init__(self, overflow_error: Callable[[], Exception] | None = None) -> None:
        """`overflow_error` creates the error that reports dropped rows to the next call."""
        self._overflow_error = overflow_error
        self._batch = Batch()

    def add_rows(self, rows: Rows) -> None:
        """A row replaces the unread one with its key. A waiting call loses no row."""
        if not rows:
            return
        unread = self._batch.rows
        if not self._batch.waiter_count and len(unread) > MAX_UNREAD_ROWS:
            # Dropping half keeps the cost for each row constant.
            start = len(unread) - MAX_UNREAD_ROWS // 2
            unread = self._batch.rows = dict(itertools.islice(unread.items(), start, None))
            if self._overflow_error:
                self.set_error(self._overflow_error())
        for key, row in rows.items():
            unread.pop(key, None)
            unread[key] = row

    def set_error(self, error: Exception) -> None:
        """The waiting calls, or else the next one, raise `error`. The rows stay unread."""
        self._batch.error = error

    async def read_rows(self, wait_for_message: Callable[[], Awaitable[object]]) -> list[object]:
        """A cancelled call leaves the rows unread."""
        batch = self._batch
        batch.waiter_count += 1
        try:
            while not batch.rows and not batch.error:
                await wait_for_message()
        finally:
            batch.waiter_count -= 1
        if batch is self._batch:
            self._batch = Batch(batch.rows if batch.error else {})
        if batch.error:
            raise batch.error
        return list(batch.rows.values())
