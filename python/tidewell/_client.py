"""The client's calls. Both clients run these same coroutines."""

import operator
import re
from collections.abc import AsyncGenerator, Iterable, Mapping, Sequence
from contextlib import aclosing
from dataclasses import replace
from typing import Any
from urllib.parse import quote, urlencode

from ._errors import PendingError, RequestError, UnavailableError, failure
from ._io import Io
from ._json import encode
from ._tokens import TokenSource
from ._transport import Request, Terms, Transport
from ._values import Accepted, Changes, Doc, Event, Snapshot, new_key

NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}")
# Headers are trimmed, which could make two keys one.
KEY = re.compile(r"[!-~]+")
# A wait is cut into slices, so that a silent node is noticed.
EVENT_WAIT, FEED_WAIT = 1.0, 5.0
# A longer one goes into the body, since many proxies take no URL of 8 KiB.
LONGEST_CURSOR_IN_URL = 7000


def _text(what: str, text: object) -> str:
    if not isinstance(text, str):
        raise TypeError(f"{what} must be a string, not {type(text).__name__}")
    # A subclass, such as an enum, may print as something else than its value.
    return str.__str__(text)


def _name(text: str) -> str:
    if not NAME.fullmatch(text := _text("a name", text)):
        raise ValueError(f"{text!r} is not a name: use letters, digits, '_', '.' and '-'")
    return text


def _key(given: str | None) -> str:
    if given is not None and not KEY.fullmatch(given := _text("a key", given)):
        raise ValueError(f"the key {given!r} must be ASCII, without spaces")
    return given or new_key()


def _texts(what: str, texts: Iterable[str]) -> list[str]:
    if isinstance(texts, str):
        raise TypeError(f"`{what}` takes a list of strings, and not one string")
    return [_text("an id or a prefix", it) for it in texts]


def _query(**parameters: object) -> str:
    return urlencode({name: it for name, it in parameters.items() if it is not None}, quote_via=quote)


def _outcome(body: Mapping[str, Any], origin: str) -> Any:
    if body["status"] == "failed":
        raise failure(body["error"], origin)
    return body["result"]


class Calls:
    def __init__(
        self,
        io: Io,
        url: str | Sequence[str],
        space: str | None,
        token: TokenSource,
        tenant: int | None,
        timeout: float,
    ) -> None:
        urls = url.split(",") if isinstance(url, str) else url
        self._transport = Transport(io, urls, token, timeout)
        self._space = None if space is None else _name(space)
        self._tenant = None if tenant is None else operator.index(tenant)

    async def post(
        self, program: str, stream: str, payload: Any = None, *, key: str | None = None
    ) -> Accepted:
        """Returns once the event is durable."""
        request = self._posting(program, stream, payload, key)
        body = await self._write(request, key is not None)
        return Accepted(body["id"], body["seq"], str(request.key))

    async def post_all(self, events: Iterable[Event]) -> Sequence[Accepted]:
        """Accepts up to 1,000 events in this order, all or none. After an error, post the same ones again."""
        events = list(events)
        if not all(isinstance(it, Event) for it in events):
            raise TypeError("`post_all` takes a list of `Event`")
        items = [
            {"program": it.program, "stream": it.stream, "payload": it.payload, "key": _key(it.key)}
            for it in events
        ]
        if not items:
            return []
        keys = [it["key"] for it in items]
        request = Request("POST", self._path("/events"), "events", encode({"events": items}), keys=keys)
        answers = (await self._write(request, True))["events"]
        return [Accepted(it["id"], it["seq"], sent["key"]) for it, sent in zip(answers, items, strict=True)]

    async def call(self, program: str, stream: str, payload: Any = None, *, key: str | None = None) -> Any:
        """Posts an event, and returns its handler's result."""
        request = self._posting(program, stream, payload, key)
        terms = self._transport.terms(request.keys)
        request = replace(request, path=f"{request.path}?wait={EVENT_WAIT}", wait=EVENT_WAIT)
        body = await self._write(request, key is not None, terms)
        if body["status"] != "accepted":
            return _outcome(body, body["id"])
        try:
            finished = await self._finished(body["id"], terms)
        except PendingError:
            raise
        except Exception as error:
            raise PendingError(body["id"]) from error
        return _outcome(finished, body["id"])

    async def result(self, event_id: str) -> Any:
        """Waits for an accepted event, and returns its handler's result."""
        return _outcome(await self._finished(event_id, self._transport.terms()), event_id)

    async def query(self, program: str, name: str, args: Any = None) -> Any:
        path = self._path(f"/programs/{_name(program)}/queries/{_name(name)}")
        return _outcome(await self._read(Request("POST", path, "seq", encode(args))), f"{program}/{name}")

    async def get(self, id: str, default: Any = None) -> Any:
        """A document, or a derived value such as `@program/name`."""
        return (await self.read([id])).get(id, default)

    async def read(self, ids: Iterable[str]) -> Snapshot:
        """Documents from one moment."""
        request = Request("POST", self._path("/read"), "seq", encode({"ids": _texts("ids", ids)}))
        return Snapshot(0, {}).after(await self._read(request))

    async def docs(self, prefix: str = "", *, after: str | None = None) -> AsyncGenerator[Doc, None]:
        """All under a prefix, in byte order of id. Each page is from a moment of its own."""
        prefix, after = _text("a prefix", prefix), None if after is None else _text("`after`", after)
        while True:
            page = await self._read(
                Request("GET", self._path(f"/docs?{_query(prefix=prefix, after=after)}"), "docs")
            )
            for shown in page["docs"]:
                yield Doc.of(shown)
            if (after := page["next"]) is None:
                return

    async def put(self, id: str, value: Any, *, if_version: int | None = None, key: str | None = None) -> int:
        """Returns the commit's seq, which is the new version. `if_version=0` expects absence."""
        return await self.commit(
            set={id: value}, expect={} if if_version is None else {id: if_version}, key=key
        )

    async def delete(self, id: str, *, if_version: int | None = None, key: str | None = None) -> int:
        """Returns the commit's seq, also if the document was absent."""
        return await self.commit(delete=[id], expect={} if if_version is None else {id: if_version}, key=key)

    async def commit(
        self,
        *,
        set: Mapping[str, Any] | None = None,
        delete: Iterable[str] = (),
        expect: Mapping[str, int] | None = None,
        key: str | None = None,
    ) -> int:
        """Writes all or nothing, if the documents in `expect` have those versions. Returns the seq."""
        set, expect = dict(set or {}), dict(expect or {})
        # JSON would make the id 7 into "7", which `get(7)` does not find.
        _texts("set", [*set, *expect])
        body = encode({"expect": expect, "set": set, "delete": _texts("delete", delete)})
        return int((await self._write(self._keyed("/commit", body, key), key is not None))["seq"])

    async def watch(
        self, *, ids: Iterable[str] = (), prefixes: Iterable[str] = ()
    ) -> AsyncGenerator[Snapshot, None]:
        """The whole watched state, at once and after changes. It may skip states, but never the last."""
        targets = {"ids": _texts("ids", ids), "prefixes": _texts("prefixes", prefixes)}
        async with aclosing(self._states(targets)) as states:
            async for state in states:
                yield state

    async def watch_query(self, program: str, name: str, args: Any = None) -> AsyncGenerator[Any, None]:
        """A query's result, at once and after changes. A failure of the query ends it."""
        async with aclosing(self._states({"program": program, "query": name, "args": args})) as states:
            async for state in states:
                yield state.get(next(iter(state.docs)))

    async def changes(
        self, feed: str, *, after: str | None = None, part: tuple[int, int] | None = None, follow: bool = True
    ) -> AsyncGenerator[Changes, None]:
        """A feed's pages from a cursor, or else from the present state. `part=(1, 4)` reads a quarter."""
        if after == "":
            raise ValueError("the cursor is empty: give one, or None to begin with the present state")
        after = None if after is None else _text("a cursor", after)
        share = part and f"{operator.index(part[0])}/{operator.index(part[1])}"
        while True:
            # A later `now` would skip what has been committed meanwhile.
            is_patient = follow and after != "now"
            wait, is_long = FEED_WAIT if is_patient else 0, len(after or "") > LONGEST_CURSOR_IN_URL
            query = _query(after=None if is_long else after, part=share, wait=int(wait))
            method, body = ("POST", encode({"after": after})) if is_long else ("GET", None)
            request = Request(method, f"/v1/feeds/{_name(feed)}/changes?{query}", "changes", body, wait=wait)
            page = await (
                self._transport.persist(request)
                if is_patient
                else self._transport.request(request, self._transport.terms())
            )
            changes = Changes.of(page)
            after = changes.next
            yield changes
            if not (follow or changes.more):
                return

    async def close(self) -> None:
        await self._transport.io.close()

    def _path(self, rest: str) -> str:
        if self._space is None:
            raise TypeError("this client was made without a `space`, so it can only read feeds")
        return f"/v1/spaces/{self._space}{rest}"

    def _keyed(self, rest: str, body: bytes, key: str | None) -> Request:
        key = _key(key)
        return Request("POST", self._path(rest), "seq", body, key, [key])

    def _posting(self, program: str, stream: str, payload: Any, key: str | None) -> Request:
        return self._keyed(f"/programs/{_name(program)}/streams/{_name(stream)}", encode(payload), key)

    async def _read(self, request: Request) -> dict[str, Any]:
        terms = self._transport.terms()
        return await self._transport.request(replace(request, tenant=await self._own_tenant(terms)), terms)

    async def _write(
        self, request: Request, may_be_repeat: bool, terms: Terms | None = None
    ) -> dict[str, Any]:
        terms = terms or self._transport.terms(request.keys)
        try:
            tenant = await self._own_tenant(terms)
        except UnavailableError as error:
            error.key = request.key
            raise
        except Exception as error:
            if terms.is_open:
                raise UnavailableError(request.key, error) from error
            # The question has no key, so its refusal tells nothing of an earlier write under this one.
            if isinstance(error, RequestError) and may_be_repeat:
                error.key, error.may_have_taken_effect = request.key, True
            raise
        return await self._transport.request(replace(request, tenant=tenant), terms)

    async def _own_tenant(self, terms: Terms) -> int | None:
        """A user's token names it. The admin asks at first use, so that nothing reaches the next tenant."""
        if self._tenant is None and (await self._transport.token_for(terms)).is_admin:
            self._keep_tenant(await self._transport.request(self._status(), terms))
        return self._tenant

    def _status(self) -> Request:
        return Request("GET", self._path(""), "tenant")

    def _keep_tenant(self, status: Mapping[str, Any]) -> None:
        self._tenant = status["tenant"] if self._tenant is None else self._tenant

    async def _finished(self, event_id: str, terms: Terms) -> dict[str, Any]:
        path = self._path(f"/events/{quote(_text('an event id', event_id), safe='')}?wait={EVENT_WAIT}")
        await self._own_tenant(terms)
        request = Request("GET", path, "seq", wait=EVENT_WAIT)
        body = await self._transport.request(request, terms)
        while body["status"] == "accepted":
            try:
                body = await self._transport.request(request, terms)
            except UnavailableError as error:
                raise PendingError(event_id) from error
        return body

    async def _states(self, subject: Mapping[str, Any]) -> AsyncGenerator[Snapshot, None]:
        status, state = self._status(), None
        if (
            self._tenant is None
            and (await self._transport.token_for(self._transport.patient_terms())).is_admin
        ):
            self._keep_tenant(await self._transport.persist(status))
        async with aclosing(
            self._transport.watch({"space": self._space, **subject}, self._tenant)
        ) as updates:
            async for update in updates:
                before, state = state, (state or Snapshot(0, {})).after(update)
                # A new connection begins with a reset, which may bring nothing new.
                if before is None or not update["reset"] or before.docs != state.docs:
                    yield state
