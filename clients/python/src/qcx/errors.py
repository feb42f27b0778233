"""The package's exceptions. An invalid argument raises `ValueError` or `TypeError` instead."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .results import Execution


class QcxError(Exception):
    """The base class of the package's exceptions."""


class VerificationError(QcxError):
    """A receipt or a committee change is malformed or does not verify."""


class RetiredSignersError(VerificationError):
    """A receipt's signatures verify, but fewer than two of its signers are still operators."""


class UnavailableError(QcxError):
    """A read timed out, or the client has too many pending calls. This call had no effect."""


class UnauthorizedError(QcxError):
    """The key lacks the scope, or the account is not registered. This call had no effect."""


class UnknownOutcomeError(QcxError):
    """The event may have executed. Repeat the call with `number` to get its one outcome."""

    def __init__(self, number: int, cause: str) -> None:
        super().__init__(
            f"the outcome of event {number} is unknown: {cause}; "
            f"repeat the call with number={number}"
        )
        self.number = number
        self._cause = cause

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.number, self._cause), self.__dict__


class PairReplacedError(QcxError):
    """A change of the tick size has replaced the listing that a book follows. Open it again."""


class StaleFeedCursorError(QcxError):
    """A disaster recovery may have lost updates before the feed's position. Resynchronize."""


class NumberBelowFloorError(QcxError):
    """The event's number is unused and below the deduplication floor, so it never executes."""


class PrunedError(QcxError):
    """The outcome or update is in pruned history. The call has executed nothing again."""


class NumberConflictError(QcxError):
    """The number belongs to a different event, whose result is `execution`."""

    def __init__(self, execution: Execution) -> None:
        super().__init__(f"number {execution.number} was already used by {execution.action}")
        self.execution = execution

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.execution,), self.__dict__
