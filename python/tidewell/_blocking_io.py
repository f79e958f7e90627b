"""Waiting by blocking. These coroutines never suspend."""

import os
import threading
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterator
from contextlib import AbstractAsyncContextManager, contextmanager, nullcontext
from typing import Any

import urllib3
from urllib3.exceptions import HTTPError, NewConnectionError

from ._io import CONNECTIONS, SENT_PART_BYTES, SHARED_FOR, Answer, Attempt, NoAnswerError, Result, parts_of

PART_BYTES = 1 << 16


class BlockingIo:
    def __init__(self) -> None:
        # By process: a forked one that used its parent's connections would get others' answers.
        self._pools: defaultdict[int, urllib3.PoolManager] = defaultdict(
            lambda: urllib3.PoolManager(maxsize=CONNECTIONS, retries=False)
        )
        self._sharing: dict[int, threading.RLock] = {}

    def turn(self) -> AbstractAsyncContextManager[None]:
        return nullcontext()

    async def send(self, attempt: Attempt) -> Answer:
        with self._open(attempt) as response:
            return Answer(response.status, response.read(), response.headers.get("tidewell-leader"))

    async def stream(self, attempt: Attempt) -> AsyncGenerator[Answer, None]:
        with self._open(attempt) as response:
            while part := response.read1(PART_BYTES):
                yield Answer(response.status, part)

    async def share(self, work: Callable[[], Coroutine[Any, Any, Result]], seconds: float) -> Result | None:
        # It runs on the caller's own thread, whose state a token function may need.
        lock = self._sharing.setdefault(os.getpid(), threading.RLock())
        if not lock.acquire(timeout=max(min(seconds, SHARED_FOR), 0)):
            return await work() if seconds > SHARED_FOR else None
        try:
            return await work()
        finally:
            lock.release()

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251

    async def close(self) -> None:
        self._pools[os.getpid()].clear()

    @contextmanager
    def _open(self, attempt: Attempt) -> Iterator[urllib3.BaseHTTPResponse]:
        body = attempt.body or b""
        is_long = len(body) > SENT_PART_BYTES
        try:
            with self._pools[os.getpid()].urlopen(
                attempt.method,
                attempt.url,
                headers={**attempt.headers, "content-length": str(len(body))} if is_long else attempt.headers,
                body=parts_of(body) if is_long else attempt.body,
                timeout=urllib3.Timeout(connect=attempt.to_connect, read=attempt.to_answer),
                redirect=False,
                preload_content=False,
            ) as response:
                yield response
        except HTTPError as error:
            raise NoAnswerError(attempt.url, error, _is_silence(error)) from error


def _is_silence(error: HTTPError) -> bool:
    if isinstance(error, urllib3.exceptions.TimeoutError):
        return not isinstance(error, NewConnectionError)
    # A body that is not taken counts as a broken connection.
    return any(isinstance(cause, TimeoutError) for cause in error.args)
