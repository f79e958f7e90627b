"""What calls take and give."""

import secrets
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from ._errors import failure


def new_key() -> str:
    """A UUIDv7, which costs the cluster least."""
    random = secrets.randbits(80) & ~(0xF << 76 | 0x3 << 62)
    return str(uuid.UUID(int=time.time_ns() // 1_000_000 << 80 | 0x7 << 76 | 0x2 << 62 | random))


@dataclass(frozen=True, slots=True)
class Event:
    """One of many to post at once. It keeps its key, so posting it again has no further effect."""

    program: str
    stream: str
    payload: Any = None
    key: str = field(default_factory=new_key)

    def __post_init__(self) -> None:
        if self.key is None:
            object.__setattr__(self, "key", new_key())


@dataclass(frozen=True, slots=True)
class Accepted:
    """An event that is durable, and will run once."""

    id: str
    seq: int
    key: str


@dataclass(frozen=True, slots=True)
class Doc:
    """A document or a derived value. Only a derived value can have an `error` in place of its value."""

    id: str
    version: int
    value: Any = None
    error: Mapping[str, Any] | None = None

    @classmethod
    def of(cls, shown: Mapping[str, Any]) -> "Doc":
        return cls(shown["id"], shown["version"], shown.get("value"), shown.get("error"))


@dataclass(frozen=True, slots=True)
class Snapshot:
    """Documents as they all were at `seq`. Absent ones are not in `docs`."""

    seq: int
    docs: Mapping[str, Doc]

    def get(self, id: str, default: Any = None) -> Any:
        doc = self.docs.get(id)
        if doc and doc.error:
            raise failure(doc.error, id)
        return doc.value if doc else default

    def version(self, id: str) -> int:
        """0 for an absent document."""
        return self.docs[id].version if id in self.docs else 0

    def after(self, update: Mapping[str, Any]) -> "Snapshot":
        docs = {} if update.get("reset") else dict(self.docs)
        for shown in update["docs"]:
            if shown["version"] == 0 and "value" not in shown and "error" not in shown:
                docs.pop(shown["id"], None)
            else:
                docs[shown["id"]] = Doc.of(shown)
        return Snapshot(update["seq"], docs)


@dataclass(frozen=True, slots=True)
class Change:
    """A write or a deletion. With `state` it is part of a space's present state, and not news."""

    space: str
    tenant: int
    seq: int
    id: str
    value: Any
    deleted: bool
    user: str | None
    state: bool


@dataclass(frozen=True, slots=True)
class Reset:
    """Forget this space, or for `None` all that the cursor has given. The present state follows."""

    space: str | None


@dataclass(frozen=True, slots=True)
class Changes:
    """A page of a feed, with whole commits. Store `next` once you have applied `changes`."""

    changes: Sequence[Change | Reset]
    next: str
    more: bool

    @classmethod
    def of(cls, page: Mapping[str, Any]) -> "Changes":
        def item(it: Mapping[str, Any]) -> Change | Reset:
            if it.get("reset"):
                return Reset(it.get("space"))
            place = it["space"], it["tenant"], it["seq"], it["id"]
            return Change(*place, it["value"], it["deleted"], it.get("user"), it.get("state", False))

        return cls([item(it) for it in page["changes"]], page["next"], page["more"])
