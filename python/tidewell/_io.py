"""All that waits. The rest of the package is coroutines over this, and runs with or without an event loop."""

from collections.abc import AsyncGenerator, Mapping
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import Protocol

# Each holds a file of the process. A further request waits for a connection, but a watch never does.
CONNECTIONS = 256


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
    @property
    def turn(self) -> AbstractAsyncContextManager[None]:
        """Held for each attempt, whose node is chosen only then."""

    async def send(self, attempt: Attempt) -> Answer: ...

    def stream(self, attempt: Attempt) -> AsyncGenerator[Answer, None]:
        """The answer's body in parts, as they come."""

    async def sleep(self, seconds: float) -> None: ...

    async def close(self) -> None: ...
