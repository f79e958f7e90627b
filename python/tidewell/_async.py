"""The client for asyncio."""

import asyncio
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Coroutine, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import Any

import aiohttp

from ._client import Calls
from ._io import CONNECTIONS, SENT_PART_BYTES, SHARED_FOR, Answer, Attempt, NoAnswerError, Result, parts_of
from ._tokens import TokenSource


class AsyncIo:
    def __init__(self) -> None:
        self._session: aiohttp.ClientSession | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self._turn = asyncio.Semaphore(CONNECTIONS)
        # With the time at which each began, the newest last.
        self._shared: dict[asyncio.Task[Any], float] = {}

    def turn(self) -> AbstractAsyncContextManager[None]:
        self._keep_to_one_loop()
        return self._turn

    async def send(self, attempt: Attempt) -> Answer:
        async with self._open(attempt) as response:
            return Answer(response.status, await response.read(), response.headers.get("tidewell-leader"))

    async def stream(self, attempt: Attempt) -> AsyncGenerator[Answer, None]:
        self._keep_to_one_loop()
        async with self._open(attempt) as response:
            async for part in response.content.iter_any():
                yield Answer(response.status, part)

    async def share(self, work: Callable[[], Coroutine[Any, Any, Result]], seconds: float) -> Result | None:
        self._keep_to_one_loop()
        task: asyncio.Task[Result] | None = next(reversed(self._shared), None)
        if task is None or task.done() or time.monotonic() > self._shared[task] + SHARED_FOR:
            task = asyncio.create_task(work())
            self._shared[task] = time.monotonic()
            task.add_done_callback(self._forget)
        await asyncio.wait([task], timeout=seconds)
        return task.result() if task.done() and not task.cancelled() else None

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def close(self) -> None:
        for task in self._shared:
            task.cancel()
        if self._session:
            await self._session.close()

    def _forget(self, task: asyncio.Task[Any]) -> None:
        del self._shared[task]
        # Its callers may all have left, and asyncio would then log its error.
        if not task.cancelled():
            task.exception()

    def _keep_to_one_loop(self) -> None:
        self._loop = self._loop or asyncio.get_running_loop()
        if self._loop is not asyncio.get_running_loop():
            raise RuntimeError("an AsyncClient keeps to one event loop: make one in each `asyncio.run`")

    @asynccontextmanager
    async def _open(self, attempt: Attempt) -> AsyncIterator[aiohttp.ClientResponse]:
        is_long = len(attempt.body or b"") > SENT_PART_BYTES
        try:
            async with await (
                self._upload(attempt) if is_long else self._ask(attempt, attempt.body)
            ) as response:
                yield response
        except (aiohttp.ClientError, asyncio.TimeoutError) as error:
            raise NoAnswerError(attempt.url, error, isinstance(error, asyncio.TimeoutError)) from error

    async def _ask(
        self, attempt: Attempt, body: bytes | AsyncIterator[bytes] | None
    ) -> aiohttp.ClientResponse:
        # A session needs a running loop, which the client's constructor may lack.
        self._session = self._session or aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        length = {"content-length": str(len(attempt.body))} if attempt.body else {}
        return await self._session.request(
            attempt.method,
            attempt.url,
            headers={**attempt.headers, **length},
            data=body,
            timeout=aiohttp.ClientTimeout(connect=attempt.to_connect, sock_read=attempt.to_answer),
            allow_redirects=False,
        )

    async def _upload(self, attempt: Attempt) -> aiohttp.ClientResponse:
        """aiohttp times no silence while it sends."""
        patience = attempt.to_connect + attempt.to_answer
        deadline = time.monotonic() + patience

        async def parts() -> AsyncIterator[bytes]:
            nonlocal deadline
            for part in parts_of(attempt.body or b""):
                yield part
                deadline = time.monotonic() + patience

        asking = asyncio.create_task(self._ask(attempt, parts()))
        try:
            while not asking.done():
                if time.monotonic() >= deadline:
                    raise asyncio.TimeoutError
                await asyncio.wait([asking], timeout=deadline - time.monotonic())
            return asking.result()
        finally:
            asking.cancel()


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
