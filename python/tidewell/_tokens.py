"""The current token, and for whom a call is made."""

import base64
import json
import math
import re
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace

from ._errors import RequestError, UnavailableError
from ._io import Io

TokenSource = str | Callable[[], str | Awaitable[str]]

RENEW_AFTER_SHARE_OF_LIFE = 0.75
UNTIMELY = re.compile("has expired|not valid yet")


@dataclass(frozen=True, slots=True)
class Token:
    text: str
    holder: object
    is_admin: bool
    renew_at: float
    # Only a node can tell whose a provider's token is. So with a later one, it gets the first's claims.
    is_providers: bool
    first_claims: str | None = None

    @classmethod
    def of(cls, text: str) -> "Token":
        if not isinstance(text, str):
            raise TypeError(f"the token must be a string, not {type(text).__name__}")
        text = text.lstrip("\ufeff").strip()
        try:
            header, claims, _ = text.split(".")
            header, claims = (base64.urlsafe_b64decode(f"{it}==").decode() for it in (header, claims))
            algorithm, said = json.loads(header)["alg"], dict(json.loads(claims))
            life = said.get("exp", 0) - time.time()
        except (ValueError, KeyError, TypeError):
            raise ValueError("the token is not a JWT, such as `tidewell token` prints") from None
        holder = said.get("iss"), said.get("sub"), said.get("tidewell_tenant", 0)
        # A fresh token that looks expired means that this clock is wrong, so the nodes must say when.
        renew_at = time.time() + life * RENEW_AFTER_SHARE_OF_LIFE if life > 0 else math.inf
        is_own = algorithm == "HS256"
        return cls(text, holder, is_own and said.get("admin") is True, renew_at, not is_own)

    def followed_by(self, later: "Token") -> "Token":
        """A call never goes on with somebody else's token, since its key would then be a new one."""
        if later.text == self.text or later.holder != self.holder:
            return self
        if not self.is_providers:
            return later
        return replace(later, first_claims=self.first_claims or self.text.split(".")[1])

    def __repr__(self) -> str:
        return "Token(hidden)"


class Tokens:
    def __init__(self, source: TokenSource, io: Io) -> None:
        self._source = source
        self._io = io
        self._current = None if callable(source) else Token.of(source)

    async def get(self, former: Token | None, deadline: float) -> Token:
        """`former` is the last one of the same call. Calls that need a new one at once share one renewal."""
        token = self._fresh() or await self._io.share(self._renew, deadline - time.monotonic())
        if token is None:
            raise UnavailableError(None, TimeoutError("the token function has not answered"))
        return former.followed_by(token) if former else token

    def discard(self, token: Token) -> None:
        current = self._current
        if callable(self._source) and current and current.text == token.text:
            self._current = None

    def may_mend(self, error: RequestError) -> bool:
        """Whether a later token may pass. A function's own clock may be a little off."""
        return callable(self._source) and error.status == 401 and UNTIMELY.search(str(error)) is not None

    def _fresh(self) -> Token | None:
        token = self._current
        return token if token and (not callable(self._source) or time.time() < token.renew_at) else None

    async def _renew(self) -> Token:
        if token := self._fresh():
            return token
        assert callable(self._source)
        text = self._source()
        token = self._current = Token.of(await text if isinstance(text, Awaitable) else text)
        return token
