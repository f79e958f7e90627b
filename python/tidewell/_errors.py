"""What a call raises. Each class says what is known about its effect."""

from collections.abc import Mapping
from typing import Any


class TidewellError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code

    def __reduce__(self) -> tuple[Any, ...]:
        # Task queues pickle errors, and the constructors take more than `args`.
        return Exception.__new__, (type(self), *self.args), {**self.__dict__, "args": self.args}


class RequestError(TidewellError):
    """A node has refused the call. If `may_have_taken_effect`, repeat it only under `key`."""

    def __init__(self, status: int, error: Mapping[str, Any], key: str | None, is_write: bool) -> None:
        super().__init__(error["code"], error["message"])
        self.status = status
        self.key = key
        is_settled = error.get("kept", False) or self.code in ("version_mismatch", "key_reused")
        self.may_have_taken_effect: bool = is_write and not is_settled


class AuthError(RequestError):
    """The token is not valid, or lacks a right."""


class ConflictError(RequestError):
    """A document was not at the expected version."""


class UnavailableError(TidewellError):
    """No final answer came, so a write may or may not have taken effect. Repeat it under `key`."""

    def __init__(self, key: str | None, cause: BaseException) -> None:
        super().__init__("unavailable", f"no final answer came: {cause}")
        self.key = key


class PendingError(TidewellError):
    """The event is accepted and runs once, but the wait has ended. Ask for `result(event_id)`."""

    def __init__(self, event_id: str) -> None:
        super().__init__("pending", f"the event {event_id} is accepted, but its outcome is not known yet")
        self.event_id = event_id


class ProgramError(TidewellError):
    """A handler, query or derived value has failed, and has written nothing."""

    def __init__(self, error: Mapping[str, Any], origin: str) -> None:
        super().__init__(error["code"], error["message"])
        self.origin = origin
        self.stack: str | None = error.get("stack")


class RejectedError(ProgramError):
    """The program has called `ctx.reject(reason, data)`."""

    def __init__(self, error: Mapping[str, Any], origin: str) -> None:
        super().__init__(error, origin)
        self.reason: str = error.get("reason", "")
        self.data: Any = error.get("data")


def refusal(
    status: int, error: Mapping[str, Any], key: str | None = None, is_write: bool = False
) -> RequestError:
    kind = {401: AuthError, 403: AuthError, 412: ConflictError}.get(status, RequestError)
    return kind(status, error, key, is_write)


def failure(error: Mapping[str, Any], origin: str) -> ProgramError:
    return (RejectedError if error["code"] == "rejected" else ProgramError)(error, origin)
