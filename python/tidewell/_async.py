"""The client for asyncio."""

import asyncio
import io
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import asynccontextmanager

import aiohttp

from ._client import Calls
from ._io import CONNECTIONS, Answer, Attempt, NoAnswerError
from ._tokens import TokenSource

# aiohttp wants a larger one as a stream.
LARGE_BODY = 1 << 20


class AsyncIo:
    def __init__(self) -> None:
        self._session: aiohttp.ClientSession | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self.turn = asyncio.Semaphore(CONNECTIONS)

    async def send(self, attempt: Attempt) -> Answer:
        # aiohttp times no silence while it sends, so a hung node needs a limit on the whole attempt.
        async with self._open(attempt, attempt.to_connect + 2 * attempt.to_answer) as response:
            return Answer(response.status, await response.read(), response.headers.get("tidewell-leader"))

    async def stream(self, attempt: Attempt) -> AsyncGenerator[Answer, None]:
        async with self._open(attempt, None) as response:
            async for part in response.content.iter_any():
                yield Answer(response.status, part)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def close(self) -> None:
        if self._session:
            await self._session.close()

    @asynccontextmanager
    async def _open(self, attempt: Attempt, in_all: float | None) -> AsyncIterator[aiohttp.ClientResponse]:
        # A session needs a running loop, which the client's constructor may lack.
        self._loop = self._loop or asyncio.get_running_loop()
        if self._loop is not asyncio.get_running_loop():
            raise RuntimeError("an AsyncClient keeps to one event loop: make one in each `asyncio.run`")
        self._session = self._session or aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        body = attempt.body
        try:
            async with self._session.request(
                attempt.method,
                attempt.url,
                headers=attempt.headers,
                data=body if body is None or len(body) < LARGE_BODY else io.BytesIO(body),
                timeout=aiohttp.ClientTimeout(
                    total=in_all, sock_connect=attempt.to_connect, sock_read=attempt.to_answer
                ),
                allow_redirects=False,
            ) as response:
                yield response
        except (aiohttp.ClientError, asyncio.TimeoutError) as error:
            raise NoAnswerError(attempt.url, error, isinstance(error, asyncio.TimeoutError)) from error


class AsyncClient(Calls):
    """One space of a cluster, as one user sees it, for asyncio. Keep one, and make calls side by side."""

    def __init__(
        self,
        url: str | Sequence[str],
        space: str | None = None,
        *,
        token: TokenSource,
        tenant: int | None = None,
        timeout: float = 30,
    ) -> None:
        super().__init__(AsyncIo(), url, space, token, tenant, timeout)

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
