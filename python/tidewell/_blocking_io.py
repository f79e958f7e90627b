"""Waiting by blocking. These coroutines never suspend."""

import os
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Iterator
from contextlib import contextmanager, nullcontext

import urllib3
from urllib3.exceptions import HTTPError, NewConnectionError, TimeoutError

from ._io import CONNECTIONS, Answer, Attempt, NoAnswerError

PART_BYTES = 1 << 16


class BlockingIo:
    def __init__(self) -> None:
        self.turn = nullcontext()
        # By process: a forked one that used its parent's connections would get others' answers.
        self._pools: defaultdict[int, urllib3.PoolManager] = defaultdict(
            lambda: urllib3.PoolManager(maxsize=CONNECTIONS, retries=False)
        )

    async def send(self, attempt: Attempt) -> Answer:
        with self._open(attempt) as response:
            return Answer(response.status, response.read(), response.headers.get("tidewell-leader"))

    async def stream(self, attempt: Attempt) -> AsyncGenerator[Answer, None]:
        with self._open(attempt) as response:
            while part := response.read1(PART_BYTES):
                yield Answer(response.status, part)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251

    async def close(self) -> None:
        self._pools[os.getpid()].clear()

    @contextmanager
    def _open(self, attempt: Attempt) -> Iterator[urllib3.BaseHTTPResponse]:
        try:
            with self._pools[os.getpid()].urlopen(
                attempt.method,
                attempt.url,
                headers=attempt.headers,
                body=attempt.body,
                timeout=urllib3.Timeout(connect=attempt.to_connect, read=attempt.to_answer),
                redirect=False,
                preload_content=False,
            ) as response:
                yield response
        except HTTPError as error:
            is_silence = isinstance(error, TimeoutError) and not isinstance(error, NewConnectionError)
            raise NoAnswerError(attempt.url, error, is_silence) from error
