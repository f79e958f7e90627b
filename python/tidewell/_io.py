"""All that waits. The rest of the package is coroutines over this, and runs with or without an event loop."""

from collections.abc import AsyncGenerator, Callable, Coroutine, Iterator, Mapping
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import Any, Protocol, TypeVar

# Each holds a file of the process. A further request waits for a connection, but a watch never does.
CONNECTIONS = 256
# A longer body is sent in parts of this size, each of which shows that the link is alive.
SENT_PART_BYTES = 1 << 15
# Work that takes longer may hang, so later callers do it again.
SHARED_FOR = 10.0

Result = TypeVar("Result")


def parts_of(body: bytes) -> Iterator[bytes]:
    return (body[at : at + SENT_PART_BYTES] for at in range(0, len(body), SENT_PART_BYTES))


@dataclass(frozen=True, slots=True)
class Attempt:
    method: str
    url: str
    headers: Mapping[str, str]
    body: bytes | None
    # The longest silence, in seconds, while connecting and after that.
    to_connect: float
    to_answer: float


@dataclass(frozen=True, slots=True)
class Answer:
    status: int
    body: bytes
    leader: str | None = None


class NoAnswerError(Exception):
    """The request may or may not have arrived."""

    def __init__(self, url: str, cause: object, is_silence: bool = False) -> None:
        super().__init__(f"{url.partition('/v1/')[0]}: {str(cause) or type(cause).__name__}")
        self.is_silence = is_silence


class Io(Protocol):
    def turn(self) -> AbstractAsyncContextManager[None]:
        """Held for each attempt, whose node is chosen only then."""

    async def send(self, attempt: Attempt) -> Answer: ...

    def stream(self, attempt: Attempt) -> AsyncGenerator[Answer, None]:
        """The answer's body in parts, as they come."""

    async def share(self, work: Callable[[], Coroutine[Any, Any, Result]], seconds: float) -> Result | None:
        """Does `work`, but not beside another caller's. Gives `None` if the wait is over first."""

    async def sleep(self, seconds: float) -> None: ...

    async def close(self) -> None: ...
