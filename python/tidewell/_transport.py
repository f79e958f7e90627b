"""Requests, repeated from node to node. Each is a read or has an idempotency key, so that is always safe."""

import json
import random
import time
from collections.abc import AsyncGenerator, Mapping, Sequence
from contextlib import aclosing
from dataclasses import dataclass
from typing import Any

from ._errors import RequestError, UnavailableError, refusal
from ._io import Attempt, Io, NoAnswerError
from ._tokens import Token, Tokens

# A node answers within about 5 s, and a watch carries something every 3 s.
LOST_AFTER = 7.0
# With another node at hand, a silent one is left this soon at first.
SUSPECT_AFTER = 2.0
FIRST_PAUSE, LONGEST_PAUSE, OVERLOAD_PAUSE = 0.02, 1.0, 1.0
# One node may be wrong about the time, and a token may have just expired.
REFUSALS_OF_A_TOKEN = 2


@dataclass(frozen=True, slots=True)
class Request:
    method: str
    path: str
    # The field by which a node's answer is told from a proxy's.
    gives: str
    body: bytes | None = None
    key: str | None = None
    is_write: bool = False
    tenant: int | None = None
    # How long the node may hold it on purpose.
    wait: float = 0


def encode(value: object) -> bytes:
    return json.dumps(value, allow_nan=False, ensure_ascii=False, separators=(",", ":")).encode()


def _object_in(text: bytes | bytearray) -> dict[str, Any]:
    try:
        parsed = json.loads(text)
    except ValueError:
        return {}
    return parsed if isinstance(parsed, dict) else {}


def _error_in(body: Mapping[str, Any]) -> Mapping[str, Any] | None:
    error = body.get("error")
    return error if isinstance(error, dict) and {"code", "message", "retryable"} <= error.keys() else None


class Transport:
    def __init__(self, io: Io, urls: Sequence[str], tokens: Tokens) -> None:
        self._urls = [url.strip().rstrip("/") for url in urls]
        if not self._urls or not all(url.startswith(("http://", "https://")) for url in self._urls):
            raise ValueError(f"`url` must be one or more URLs, as in http://127.0.0.1:7400, not {urls!r}")
        self._url = random.choice(self._urls)
        self.io = io
        self.tokens = tokens

    async def request(self, request: Request, deadline: float) -> dict[str, Any]:
        """The body of a node's final answer."""
        patience = SUSPECT_AFTER if len(self._urls) > 1 else LOST_AFTER
        token, is_open, failures, refusals = None, False, 0, 0
        while True:
            cause: Exception
            try:
                token = await self.tokens.get(token)
            except Exception as error:
                if is_open:
                    raise UnavailableError(request.key, error) from error
                raise
            try:
                async with self.io.turn:
                    url, left = self._url, max(deadline - time.monotonic(), FIRST_PAUSE)
                    body = await self._attempt(url, request, token, min(patience, left))
            except NoAnswerError as error:
                cause, is_open = error, request.is_write
                patience *= 2 if error.is_silence else 1
            except RequestError as error:
                cause, refusals = error, refusals + (error.status == 401)
                if not self._may_pass(error, token, refusals):
                    if is_open and error.may_have_taken_effect:
                        raise UnavailableError(request.key, error) from error
                    raise
                is_open = is_open or (request.is_write and error.status != 401)
            else:
                return body
            pause = self._leave(url, cause, failures)
            if time.monotonic() + pause >= deadline:
                raise UnavailableError(request.key, cause) from cause
            await self.io.sleep(pause)
            failures += 1

    async def watch(
        self, watch: Mapping[str, Any], tenant: int | None
    ) -> AsyncGenerator[dict[str, Any], None]:
        """A watch's updates. It connects again for as long as it takes, and then begins with a reset."""
        message = {"id": 1, "watch": watch} | ({} if tenant is None else {"tenant": tenant})
        request = Request("POST", "/v1/watch", "seq", encode([message]))
        token, failures, refusals = None, 0, 0
        while True:
            token, url = await self.tokens.get(token), self._url
            cause: Exception = NoAnswerError(url, "it has ended the watch")
            try:
                async with aclosing(self._messages(self._build(url, request, token, LOST_AFTER))) as messages:
                    async for update in messages:
                        if error := _error_in(update.get("body", {})):
                            raise refusal(update["status"], error)
                        if "docs" in update:
                            failures = refusals = 0
                            yield update
            except NoAnswerError as lost:
                cause = lost
            except RequestError as refused:
                cause, refusals = refused, refusals + (refused.status == 401)
                if not self._may_pass(refused, token, refusals):
                    raise
            await self.io.sleep(self._leave(url, cause, failures))
            failures += 1

    async def _messages(self, attempt: Attempt) -> AsyncGenerator[dict[str, Any], None]:
        """Server-sent events, or a refusal in their form."""
        status, line = 200, bytearray()
        async with aclosing(self.io.stream(attempt)) as chunks:
            async for chunk in chunks:
                status = chunk.status
                *ended, rest = chunk.body.split(b"\n")
                for end in ended:
                    if (text := line + end).startswith(b"data: "):
                        yield _object_in(text[6:])
                    line.clear()
                line += rest
        if status != 200:
            yield {"status": status, "body": _object_in(line)}

    async def _attempt(self, url: str, request: Request, token: Token, patience: float) -> dict[str, Any]:
        response = await self.io.send(self._build(url, request, token, patience))
        status, body = response.status, _object_in(response.body)
        if response.leader in self._urls:
            self._url = response.leader
        if request.gives in body and (status < 300 or body.get("status") == "failed"):
            return body
        error = _error_in(body)
        if error is None and status not in (413, 414, 431):
            raise NoAnswerError(url, f"it has answered {status}, but not as a node does")
        too_large = {"code": "limit_exceeded", "message": "a proxy finds the request too large"}
        raise refusal(status, error or too_large, request.key, request.is_write)

    def _build(self, url: str, request: Request, token: Token, patience: float) -> Attempt:
        headers = {"authorization": f"Bearer {token.text}", "content-type": "application/json"}
        if token.first_claims is not None:
            headers["tidewell-first-claims"] = token.first_claims
        if request.key is not None:
            headers["idempotency-key"] = request.key
        if request.tenant is not None:
            headers["tidewell-tenant"] = str(request.tenant)
        return Attempt(
            request.method, url + request.path, headers, request.body, patience, patience + request.wait
        )

    def _may_pass(self, error: RequestError, token: Token, refusals: int) -> bool:
        # A node that is unsure of the time gives no 401 for an old token, but a 503 that names it.
        if error.status == 401 or (error.status == 503 and str(error).startswith("the token ")):
            self.tokens.discard(token)
        return refusals <= REFUSALS_OF_A_TOKEN if error.status == 401 else error.status in (429, 503)

    def _leave(self, url: str, cause: Exception, failures: int) -> float:
        """Turns to the next node, and gives the pause before the next attempt."""
        is_overload = isinstance(cause, RequestError) and cause.status == 429
        if self._url == url and not is_overload:
            self._url = self._urls[(self._urls.index(url) + 1) % len(self._urls)]
        pause = min(FIRST_PAUSE * 2.0 ** min(failures, 16), LONGEST_PAUSE)
        return pause * random.uniform(0.5, 1) + (OVERLOAD_PAUSE if is_overload else 0)
