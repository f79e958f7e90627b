"""Requests, repeated from node to node. Each is a read or has an idempotency key, so that is always safe."""

import random
import time
from collections import OrderedDict
from collections.abc import AsyncGenerator, Mapping, Sequence
from contextlib import aclosing
from dataclasses import dataclass, replace
from typing import Any

from ._answers import UnreadableError, body_of, updates_in
from ._errors import RequestError, UnavailableError
from ._io import Attempt, Io, NoAnswerError
from ._json import encode
from ._nodes import Nodes
from ._tokens import Token, Tokens, TokenSource

# A node answers within about 5 s, and a watch carries something every 3 s.
LOST_AFTER = 7.0
# With another node at hand, a silent one is left this soon at first.
SUSPECT_AFTER = 2.0
FIRST_PAUSE, LONGEST_PAUSE, OVERLOAD_PAUSE = 0.02, 1.0, 1.0
# One node may be wrong about the time, and a token may have just expired.
REFUSALS_OF_A_TOKEN = 2
MOST_OPEN_KEYS = 100_000
# A proxy may hold streams back. A URL whose stream gave nothing is polled so often, for so long.
POLL_PAUSE, POLL_FOR = 1.0, 300.0


@dataclass(frozen=True, slots=True)
class Request:
    method: str
    path: str
    # The field by which a node's answer is told from a proxy's.
    gives: str
    body: bytes | None = None
    key: str | None = None
    # All under which it writes: its own, or its events'.
    keys: Sequence[str] = ()
    tenant: int | None = None
    # How long the node may hold it on purpose.
    wait: float = 0


@dataclass(slots=True)
class Terms:
    """What all requests of one call share."""

    deadline: float
    # The last one, which settles for whom the call is made.
    token: Token | None = None
    # An attempt at its write has gone unanswered, perhaps in an earlier call.
    is_open: bool = False
    # As for a watch or a feed, whose token function has `timeout` to recover.
    is_patient: bool = False


class Transport:
    def __init__(self, io: Io, urls: Sequence[str], token: TokenSource, timeout: float) -> None:
        self.io = io
        self._nodes = Nodes(urls)
        self._tokens = Tokens(token, io)
        self._timeout = timeout
        # Those of writes that have ended with their outcome unknown, and for whom each was made.
        self._open_keys: OrderedDict[str, Token] = OrderedDict()

    def terms(self, keys: Sequence[str] = ()) -> Terms:
        """For a call that begins now. A repeat under an open key is made for the first call's user."""
        tokens = [token for key in keys if (token := self._open_keys.get(key))]
        if any(token.holder != tokens[0].holder for token in tokens):
            raise ValueError("these events were first posted for different users, so repeat them apart")
        return Terms(time.monotonic() + self._timeout, tokens[0] if tokens else None, bool(tokens))

    def patient_terms(self) -> Terms:
        return Terms(time.monotonic() + self._timeout, is_patient=True)

    async def token_for(self, terms: Terms) -> Token:
        deadline = time.monotonic() + self._timeout if terms.is_patient else terms.deadline
        pause = min(LONGEST_PAUSE, self._timeout / 10)
        while True:
            try:
                terms.token = await self._tokens.get(terms.token, deadline)
                return terms.token
            except Exception as error:
                if (
                    not terms.is_patient
                    or isinstance(error, TypeError)
                    or time.monotonic() + pause >= deadline
                ):
                    raise
            await self.io.sleep(pause)

    async def request(self, request: Request, terms: Terms) -> dict[str, Any]:
        """The body of a node's final answer."""
        try:
            return await self._repeat(request, terms)
        except UnavailableError as error:
            error.key = request.key
            raise
        except Exception as error:
            if request.keys and terms.is_open:
                raise UnavailableError(request.key, error) from error
            raise
        finally:
            self._note(request.keys, terms.token if terms.is_open else None)

    async def persist(self, request: Request) -> dict[str, Any]:
        """The same for a read, through any outage."""
        give_up_at = None
        while True:
            try:
                return await self.request(request, self.patient_terms())
            except UnavailableError as error:
                if error.__cause__ is None or isinstance(error.__cause__, UnreadableError):
                    raise
            except RequestError as error:
                give_up_at = give_up_at or time.monotonic() + self._timeout
                if not self._tokens.may_mend(error) or time.monotonic() >= give_up_at:
                    raise
                await self.io.sleep(LONGEST_PAUSE)

    async def watch(
        self, watch: Mapping[str, Any], tenant: int | None
    ) -> AsyncGenerator[dict[str, Any], None]:
        """A watch's updates. It connects again for as long as it takes, and then begins with a reset."""
        message = {"id": 1, "watch": watch} | ({} if tenant is None else {"tenant": tenant})
        stream = Request("POST", "/v1/watch", "seq", encode([message]))
        poll, polled_until = replace(stream, path="/v1/watch?once=true"), dict[str, float]()
        terms, url, failures, refusals = self.patient_terms(), self._nodes.current, 0, 0
        # What no other node can mend has `timeout` to pass.
        give_up_at = None
        while True:
            token = await self.token_for(terms)
            is_poll, has_heard = time.monotonic() < polled_until.get(url, 0), False
            attempt = self._build(url, poll if is_poll else stream, token, LOST_AFTER)
            try:
                async with aclosing(updates_in(url, self.io.stream(attempt))) as updates:
                    async for update in updates:
                        failures, refusals, give_up_at, has_heard = 0, 0, None, True
                        yield update
            except UnreadableError as error:
                give_up_at = give_up_at or time.monotonic() + self._timeout
                if time.monotonic() >= give_up_at:
                    raise UnavailableError(None, error) from error
                self._nodes.leave(url)
                cause: Exception = error
            except NoAnswerError as error:
                if is_poll and has_heard:
                    await self.io.sleep(POLL_PAUSE)
                    continue
                if error.is_silence and not has_heard:
                    polled_until[url] = 0 if is_poll else time.monotonic() + POLL_FOR
                self._nodes.leave(url)
                cause = error
            except RequestError as error:
                refusals += error.status == 401
                if not (self._may_pass(error, token, refusals) or error.code == "load_failed"):
                    give_up_at = give_up_at or time.monotonic() + self._timeout
                    if not self._tokens.may_mend(error) or time.monotonic() >= give_up_at:
                        raise
                cause = error
            # A node's room for watches is its own, so a full one is left too.
            url = self._nodes.after(url)
            await self.io.sleep(_pause(cause, failures))
            failures += 1

    async def _repeat(self, request: Request, terms: Terms) -> dict[str, Any]:
        patience = SUSPECT_AFTER if len(self._nodes.urls) > 1 else LOST_AFTER
        is_write, failures, refusals = bool(request.keys), 0, 0
        cause: Exception = TimeoutError("the time ran out before it could be sent")
        while True:
            token, was_open = await self.token_for(terms), terms.is_open
            try:
                async with self.io.turn():
                    url, left = self._nodes.current, terms.deadline - time.monotonic()
                    if left <= 0:
                        break
                    terms.is_open |= is_write
                    answer = await self.io.send(self._build(url, request, token, min(patience, left)))
                self._nodes.follow(answer.leader)
                body = body_of(url, answer, request.gives, request.key, is_write)
            except NoAnswerError as error:
                cause = error
                patience *= 2 if error.is_silence else 1
            except RequestError as error:
                cause, refusals = error, refusals + (error.status == 401)
                if is_write and error.status not in (429, 503):
                    terms.is_open = was_open and error.may_have_taken_effect
                if not self._may_pass(error, token, refusals):
                    raise
            else:
                terms.is_open &= not is_write
                return body
            if not _is_overload(cause):
                self._nodes.leave(url)
            pause = _pause(cause, failures)
            if time.monotonic() + pause >= terms.deadline:
                break
            await self.io.sleep(pause)
            failures += 1
        raise UnavailableError(request.key, cause) from cause

    def _note(self, keys: Sequence[str], open_for: Token | None) -> None:
        for key in keys:
            self._open_keys.pop(key, None)
            if open_for:
                self._open_keys[key] = open_for
        while len(self._open_keys) > MOST_OPEN_KEYS:
            self._open_keys.popitem(last=False)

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
            self._tokens.discard(token)
        return refusals <= REFUSALS_OF_A_TOKEN if error.status == 401 else error.status in (429, 503)


def _is_overload(cause: Exception) -> bool:
    return isinstance(cause, RequestError) and cause.status == 429


def _pause(cause: Exception, failures: int) -> float:
    pause = min(FIRST_PAUSE * 2.0 ** min(failures, 16), LONGEST_PAUSE)
    return pause * random.uniform(0.5, 1) + (OVERLOAD_PAUSE if _is_overload(cause) else 0)
