"""The blocking client. Over blocking I/O a coroutine never suspends, so one step runs it to its end."""

from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Sequence
from functools import wraps
from typing import Concatenate, ParamSpec, TypeVar, cast

from ._blocking_io import BlockingIo
from ._client import Calls

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


def _run(work: Awaitable[Result]) -> Result:
    try:
        next(work.__await__())
    except StopIteration as end:
        return cast(Result, end.value)
    raise TypeError("an async token function needs an AsyncClient")


def _call(
    method: Callable[Concatenate[Calls, Arguments], Awaitable[Result]],
) -> Callable[Concatenate["Client", Arguments], Result]:
    def blocking(client: "Client", /, *args: Arguments.args, **kwargs: Arguments.kwargs) -> Result:
        return _run(method(client._calls, *args, **kwargs))

    wraps(method)(blocking)
    return blocking


def _each(
    method: Callable[Concatenate[Calls, Arguments], AsyncGenerator[Result, None]],
) -> Callable[Concatenate["Client", Arguments], Generator[Result, None, None]]:
    def blocking(
        client: "Client", /, *args: Arguments.args, **kwargs: Arguments.kwargs
    ) -> Generator[Result, None, None]:
        items = method(client._calls, *args, **kwargs)
        try:
            while True:
                yield _run(anext(items))
        except StopAsyncIteration:
            return
        finally:
            _run(items.aclose())

    wraps(method)(blocking)
    return blocking


class Client:
    """One space of a cluster, as one user sees it. Threads may share it."""

    def __init__(
        self,
        url: str | Sequence[str],
        space: str | None = None,
        *,
        token: str | Callable[[], str],
        tenant: int | None = None,
        timeout: float = 30,
    ) -> None:
        self._calls = Calls(BlockingIo(), url, space, token, tenant, timeout)

    post = _call(Calls.post)
    post_all = _call(Calls.post_all)
    call = _call(Calls.call)
    result = _call(Calls.result)
    query = _call(Calls.query)
    get = _call(Calls.get)
    read = _call(Calls.read)
    docs = _each(Calls.docs)
    put = _call(Calls.put)
    delete = _call(Calls.delete)
    commit = _call(Calls.commit)
    watch = _each(Calls.watch)
    watch_query = _each(Calls.watch_query)
    changes = _each(Calls.changes)
    close = _call(Calls.close)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
