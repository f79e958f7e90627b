import asyncio
import multiprocessing
import pickle
import time
from contextlib import closing

import pytest
from conftest import OnALoop

from tidewell import (
    AsyncClient,
    AuthError,
    Change,
    Client,
    ConflictError,
    Event,
    ProgramError,
    RejectedError,
    RequestError,
    Reset,
)

AWKWARD = {"text": "é\u2028\x85\r\n😀", "large": 2**70, "none": None}


def test_events_give_results_and_errors(cluster, connect):
    client = connect(cluster.space())
    assert client.call("sample", "echo", AWKWARD) == AWKWARD
    first = client.post("sample", "add", {"by": 2})
    assert client.post("sample", "add", {"by": 2}, key=first.key) == first
    assert (client.result(first.id), client.query("sample", "times", {"by": 4})) == (2, 8)

    with pytest.raises(RejectedError) as rejected:
        client.call("sample", "add", {"by": -1})
    copy = pickle.loads(pickle.dumps(rejected.value))
    assert (copy.reason, copy.data, str(copy)) == ("negative", {"by": -1}, str(rejected.value))
    with pytest.raises(RejectedError):
        client.query("sample", "times", {"by": -1})
    with pytest.raises(ProgramError, match="on purpose"):
        client.call("sample", "fail")
    with pytest.raises(RequestError) as refused:
        client.post("sample", "absent")
    assert (refused.value.status, refused.value.may_have_taken_effect) == (404, False)

    client.put("count", 13)
    with pytest.raises(ProgramError, match="unlucky"):
        client.get("@sample/double")


def test_documents_are_read_written_and_listed(cluster, connect):
    client = connect(cluster.space())
    version = client.put("a/../?é #", AWKWARD, if_version=0)
    client.put("null", None)
    with pytest.raises(ConflictError):
        client.delete("a/../?é #", if_version=version + 1)
    seen = client.read(["a/../?é #", "null", "absent"])
    assert [seen.get(id, "default") for id in ("a/../?é #", "null", "absent")] == [AWKWARD, None, "default"]
    assert (seen.version("a/../?é #"), seen.version("absent")) == (version, 0)

    for first in (0, 700):
        client.commit(set={f"b +&/{n:04}": n for n in range(first, first + 700)}, delete=["null"])
    assert [doc.value for doc in client.docs("b +&/")] == list(range(1400))
    assert client.get("null", "gone") == "gone"


def test_bad_input_is_refused_before_anything_is_sent(cluster, connect):
    client = connect(cluster.space())
    for call, message in [
        (lambda: client.put("a", float("nan")), "JSON"),
        (lambda: client.put("a", {1, 2}), "JSON"),
        (lambda: client.post("..", "add"), "not a name"),
        (lambda: client.post("sample", "add", key=" k"), "without spaces"),
        (lambda: client.read("count"), "list of strings"),
        (lambda: next(client.changes("feed", after="")), "cursor is empty"),
        (lambda: client.put(7, "seven"), "id or a prefix must be a string"),
        (lambda: client.post("sample", "add", key=7), "key must be a string"),
        (lambda: client.post_all([{"program": "sample", "stream": "add"}]), "`Event`"),
        (lambda: connect("s", token=None), "token must be a string"),
        (lambda: connect("s", token=lambda: None).get("a"), "token must be a string"),
        (lambda: connect("s", token="secret"), "not a JWT"),
        (lambda: connect("s", url="127.0.0.1:7400"), "http://"),
    ]:
        with pytest.raises((TypeError, ValueError), match=message):
            call()
    assert list(client.docs()) == []


def test_watches_follow_documents_and_queries(cluster, connect):
    client = connect(cluster.space())
    with (
        closing(client.watch(ids=["@sample/double"], prefixes=["notes/"])) as states,
        closing(client.watch_query("sample", "times", {"by": 3})) as results,
    ):
        first = next(states)
        assert (first.get("@sample/double"), next(results)) == (0, 0)
        client.commit(set={"count": 2, "notes/1": AWKWARD, "notes/2": "x" * 700_000, "b": "x" * 700_000})
        state = next(states)
        assert (state.get("@sample/double"), state.get("notes/1"), next(results)) == (4, AWKWARD, 6)
        client.delete("notes/2")
        assert sorted(next(states).docs) == ["@sample/double", "notes/1"]
        assert list(first.docs) == ["@sample/double"]


def test_a_token_is_renewed_for_calls_and_watches_and_a_refusal_is_final(cluster, connect):
    space = cluster.space()
    client = connect(space, token=lambda: cluster.user_token(space, expires="3s"))
    with closing(client.watch(ids=["count"])) as states:
        next(states)
        time.sleep(5)
        assert client.call("sample", "add", {"by": 1}) == next(states).get("count") == 1

    for token, status in [(cluster.user_token(space, can="post"), 403), (cluster.token[:-4] + "AAAA", 401)]:
        other = connect(space, token=token)
        for call in (lambda it: it.get("count"), lambda it: next(it.watch(ids=["count"]))):
            with pytest.raises(AuthError) as refused:
                call(other)
            assert refused.value.status == status


def test_the_admin_keeps_to_one_tenant(cluster, connect):
    space = cluster.space()
    former = connect(space)
    with closing(former.watch(ids=["a"])) as states:
        next(states)
        cluster.command("spaces", "delete", space, "--yes")
        with pytest.raises(RequestError):
            list(states)
    connect(space).put("a", "next")
    with pytest.raises(RequestError) as refused:
        former.put("a", "former")
    assert (refused.value.code, connect(space).get("a")) == ("wrong_tenant", "next")


def test_only_the_async_client_takes_an_async_token_function(cluster):
    async def token():
        await asyncio.sleep(0)
        return cluster.token

    async def add_side_by_side(space):
        async with AsyncClient(cluster.urls, space, token=token) as client:
            return await asyncio.gather(*(client.call("sample", "add", {"by": 1}) for _ in range(2000)))

    assert sorted(asyncio.run(add_side_by_side(cluster.space()))) == list(range(1, 2001))
    with Client(cluster.urls, "s", token=token) as client, pytest.raises(TypeError, match="AsyncClient"):
        client.get("a")


def test_forked_processes_each_get_their_own_answers(cluster):
    with Client(cluster.urls[0], cluster.space(), token=cluster.token) as client:
        client.commit(set={f"own/{n}": n for n in range(4)})

        def read(n):
            assert [client.get(f"own/{n}") for _ in range(100)] == [n] * 100

        workers = [multiprocessing.get_context("fork").Process(target=read, args=[n]) for n in range(1, 4)]
        for worker in workers:
            worker.start()
        read(0)
        for worker in workers:
            worker.join()
        assert [worker.exitcode for worker in workers] == [0, 0, 0]


def test_an_async_client_sends_nothing_from_another_loop(cluster, loop):
    client = OnALoop(loop, AsyncClient(cluster.urls, cluster.space(), token=cluster.token))
    with closing(client):
        client.put("a", 1)
        with pytest.raises(RuntimeError, match="one event loop"):
            asyncio.run(client.client.put("a", 2))
        assert client.get("a") == 1


def test_events_in_bulk_keep_their_order_and_their_keys(cluster, connect):
    client = connect(cluster.space())
    events = [Event("sample", "add", {"by": 1}) for _ in range(1000)]
    accepted = client.post_all(events)
    assert client.post_all(events) == accepted
    assert [client.result(accepted[n].id) for n in (0, 499, 999)] == [1, 500, 1000]
    with pytest.raises(RequestError):
        client.post_all([Event("sample", "add", {"by": 1}), Event("sample", "absent")])
    assert client.call("sample", "add", {"by": 0}) == 1000


def test_a_feed_gives_the_state_and_then_changes_and_resets(cluster, connect):
    space = f"{cluster.space()}-fed"
    cluster.command("feeds", "add", space, "--prefix", space)
    writer, reader = connect(space), connect(None)
    writer.put("a", AWKWARD)
    pages = list(reader.changes(space, follow=False))
    changes = [it for page in pages for it in page.changes if isinstance(it, Change)]
    assert [(it.space, it.id, it.value) for it in changes] == [(space, "a", AWKWARD)]

    writer.delete("a")
    cluster.command("spaces", "delete", space, "--yes")
    with closing(reader.changes(space, after=pages[-1].next)) as later:
        items = (it for page in later for it in page.changes)
        assert next(items).deleted
        assert next(items) == Reset(space)
    with pytest.raises(RequestError, match="absent"):
        next(reader.changes("absent"))
