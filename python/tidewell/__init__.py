"""A client for tidewell clusters. `Client` blocks, and `AsyncClient` has the same methods for asyncio."""

from ._async import AsyncClient
from ._blocking import Client
from ._errors import (
    AuthError,
    ConflictError,
    PendingError,
    ProgramError,
    RejectedError,
    RequestError,
    TidewellError,
    UnavailableError,
)
from ._json import ExactNumber
from ._values import Accepted, Change, Changes, Doc, Event, Reset, Snapshot

__all__ = [
    "Accepted",
    "AsyncClient",
    "AuthError",
    "Change",
    "Changes",
    "Client",
    "ConflictError",
    "Doc",
    "Event",
    "ExactNumber",
    "PendingError",
    "ProgramError",
    "RejectedError",
    "RequestError",
    "Reset",
    "Snapshot",
    "TidewellError",
    "UnavailableError",
]
