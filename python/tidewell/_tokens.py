"""The current token, and for whom a call is made."""

import base64
import json
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

TokenSource = str | Callable[[], str | Awaitable[str]]

RENEW_AFTER_SHARE_OF_LIFE = 0.75


@dataclass(frozen=True, slots=True)
class Token:
    text: str
    holder: object
    is_admin: bool
    renew_at: float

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
        return cls(text, holder, algorithm == "HS256" and said.get("admin") is True, renew_at)

    def __repr__(self) -> str:
        return "Token(hidden)"


class Tokens:
    def __init__(self, source: TokenSource) -> None:
        self._source = source
        self._current = None if callable(source) else Token.of(source)

    async def get(self, first: Token | None = None) -> Token:
        """Never somebody else's than a call's `first`, since its key would then be a new one."""
        token = self._current
        if callable(self._source) and (token is None or time.time() >= token.renew_at):
            text = self._source()
            token = self._current = Token.of(await text if isinstance(text, Awaitable) else text)
        assert token
        return first if first and first.holder != token.holder else token

    def discard(self, token: Token) -> None:
        if callable(self._source) and self._current is token:
            self._current = None
