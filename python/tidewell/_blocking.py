"""The blocking client. Over blocking I/O a coroutine never suspends, so one step runs it to its end."""

import sys
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Sequence
from functools import wraps
from typing import Concatenate, ParamSpec, TypeVar, cast

from ._blocking_io import BlockingIo
from ._client import Calls

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


def _run(work: Awaitable[Result]) -> Result:
    steps = work.__await__()
    try:
        next(steps)
    except StopIteration as end:
        return cast(Result, end.value)
    steps.close()
    raise TypeError("an async token function needs an AsyncClient")


def _step(step: Callable[[], Awaitable[Result]]) -> Result:
    """An event loop that runs on this thread would adopt the async generators, and close them as it ends."""
    hooks = sys.get_asyncgen_hooks()
    sys.set_asyncgen_hooks(None, None)
    try:
        return _run(step())
    finally:
        sys.set_asyncgen_hooks(*hooks)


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
                yield _step(items.__anext__)
        except StopAsyncIteration:
            return
        finally:
            _step(items.aclose)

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
