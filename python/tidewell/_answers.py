"""What an answer shows. Only a node's own settles a request: a proxy's may have any status."""

from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing
from typing import Any

from ._errors import refusal
from ._io import Answer, NoAnswerError
from ._json import decode

# A request whose body, URL or head is too large is refused before it is passed on.
TOO_LARGE = (413, 414, 431)


class UnreadableError(NoAnswerError):
    """It began as a node's success does."""


def _object_in(url: str, text: bytes | bytearray, status: int) -> dict[str, Any]:
    if not text.startswith(b"{"):
        return {}
    try:
        return dict(decode(text))
    except (ValueError, RecursionError) as error:
        if status < 300:
            raise UnreadableError(url, f"its answer cannot be read: {error}") from error
        return {}


def _failure(url: str, status: int, body: Mapping[str, Any], key: str | None, is_write: bool) -> Exception:
    error = body.get("error")
    if status >= 400 and isinstance(error, dict) and {"code", "message", "retryable"} <= error.keys():
        return refusal(status, error, key, is_write)
    if status in TOO_LARGE:
        too_large = {"code": "limit_exceeded", "message": "a proxy finds the request too large"}
        return refusal(status, too_large, key, is_write)
    return NoAnswerError(url, f"it has answered {status}, but not as a node does")


def body_of(url: str, answer: Answer, gives: str, key: str | None, is_write: bool) -> dict[str, Any]:
    """That of a node's answer which has the field `gives`. Any other is raised."""
    body = _object_in(url, answer.body, answer.status)
    if gives in body and (answer.status < 300 or body.get("status") == "failed"):
        return body
    raise _failure(url, answer.status, body, key, is_write)


async def updates_in(url: str, parts: AsyncGenerator[Answer, None]) -> AsyncGenerator[dict[str, Any], None]:
    """Those of a watch's server-sent events. Its end is raised, whatever that is."""
    status, line = 200, bytearray()
    async with aclosing(parts):
        async for part in parts:
            status = part.status
            *ended, rest = part.body.split(b"\n")
            for end in ended:
                text, line = line + end, bytearray()
                if not text.startswith(b"data: "):
                    continue
                message = _object_in(url, text[6:], status)
                if "docs" in message:
                    yield message
                elif message.get("status", 200) != 200:
                    raise _failure(url, message["status"], message.get("body", {}), None, False)
                elif not text.startswith(b"data: {"):
                    raise UnreadableError(url, "it has sent something that is no message of a watch")
            line += rest
    if status == 200:
        raise NoAnswerError(url, "it has ended the watch")
    raise _failure(url, status, _object_in(url, line, status), None, False)
