"""Both clients before nodes that a test plays."""

import asyncio
import base64
import enum
import json
import threading
import time
from contextlib import ExitStack, closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import unquote

import pytest
from conftest import PATIENCE, ROOT

from tidewell import AsyncClient, AuthError, Client, Event, RequestError, UnavailableError, _nodes, _transport

TABLE = json.loads((ROOT / "sdk/test/exchanges.json").read_text())
LOST, SUCCESS, EXPIRED = (TABLE["answers"][name] for name in ("lost", "success", "unauthorized"))
STATE = 'data: {"id":1,"seq":1,"reset":true,"docs":[]}\n\n'


def token_of(**claims):
    parts = (base64.urlsafe_b64encode(json.dumps(it).encode()).decode() for it in ({"alg": "HS256"}, claims))
    return ".".join([*parts, "x"])


ADMIN, ADA, BOB = token_of(admin=True), token_of(sub="ada"), token_of(sub="bob")


@pytest.fixture
def cluster():
    return SimpleNamespace(urls=None, token=ADA)


@pytest.fixture
def node():
    """Starts one, whose `answer` gets each request, and gives a status, a body and perhaps headers."""
    with ExitStack() as stack:

        def start(answer, read=lambda source, length: source.read(length)):
            class Handler(BaseHTTPRequestHandler):
                def do_GET(self):
                    self.body = read(self.rfile, int(self.headers.get("content-length", 0)))
                    status, body, *headers = answer(self)
                    with suppress(OSError):
                        if status:
                            self.send_response(status)
                            for header in headers:
                                self.send_header(*header)
                            self.end_headers()
                            for part in [body] if isinstance(body, str) else body:
                                self.wfile.write(part.encode())

                def do_POST(self):
                    self.do_GET()

                def log_message(self, *_):
                    pass

            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
            threading.Thread(target=server.serve_forever, args=[0.01]).start()
            stack.callback(server.shutdown)
            return f"http://127.0.0.1:{server.server_port}"

        yield start


def in_turn(*answers):
    left = iter(answers)
    return lambda _: next(left, answers[-1])


@pytest.mark.parametrize("row", TABLE["rows"], ids=lambda row: row.get("lookup") or ", ".join(row["answers"]))
def test_a_write_follows_the_table_of_all_clients(connect, node, row):
    attempts, scripted = [], in_turn(*map(TABLE["answers"].get, row["answers"]))

    def answer(request):
        if "idempotency-key" not in request.headers:
            return TABLE["answers"].get(row.get("lookup"), (200, '{"tenant":7}'))
        attempts.append((request.headers["idempotency-key"], request.headers["tidewell-tenant"]))
        return scripted(request)

    try:
        outcome = connect("s", node(answer), token=ADMIN).put("a", 1, key="k") and "done"
    except (RequestError, UnavailableError) as error:
        outcome = getattr(error, "may_have_taken_effect", True) and error.key == "k" and "open"
    assert (outcome or "refused") == row["outcome"]
    # One node may be wrong about the time, and behind one URL there may be others.
    more = _transport.REFUSALS_OF_A_TOKEN if "unauthorized" in row["answers"] else 0
    assert attempts == [("k", "7")] * (len(row["answers"]) + more)


def test_enums_stand_for_their_values(connect, node):
    Name, Number = enum.Enum("Name", {"A": "a"}, type=str), enum.Enum("Number", {"ONE": 1}, type=int)
    asked, body = [], '{"seq":1,"id":"e","docs":[],"next":null,"changes":[],"more":false}'

    def answer(request):
        path, headers = unquote(request.path), request.headers
        asked.append((path, headers["idempotency-key"], headers["tidewell-tenant"]))
        return 200, body

    client = connect(Name.A, node(answer), tenant=Number.ONE)
    client.post(Name.A, Name.A, key=Name.A)
    list(client.docs(Name.A, after=Name.A))
    list(client.changes(Name.A, after=Name.A, part=(Number.ONE, 2), follow=False))
    assert asked == [
        ("/v1/spaces/a/programs/a/streams/a", "a", "1"),
        ("/v1/spaces/a/docs?prefix=a&after=a", None, "1"),
        ("/v1/feeds/a/changes?after=a&part=1/2&wait=0", None, None),
    ]


def test_the_admin_writes_for_the_tenant_that_it_has_read_from(connect, node):
    tenant, named = [1], []

    def answer(request):
        named.append(request.headers["tidewell-tenant"])
        return 200, json.dumps({"seq": 1, "docs": [], "tenant": tenant[0]})

    client = connect("s", node(answer), token=ADMIN)
    client.get("a")
    tenant[0] = 2
    client.put("a", 1)
    assert named == [None, "1", "1"]


def test_a_blocking_iterator_outlives_an_event_loop(node):
    pages = ({"docs": [{"id": id, "version": 1}], "next": after} for id, after in [("a", "a"), ("b", None)])

    async def step(items):
        return next(items)

    with Client(node(in_turn(*((200, json.dumps(it)) for it in pages))), "s", token=ADA) as client:
        docs = client.docs()
        assert [doc.id for doc in (asyncio.run(step(docs)), *docs)] == ["a", "b"]


@pytest.mark.parametrize("kind", ["post", "post_all"])
def test_a_repeat_is_made_for_the_first_calls_user(connect, node, kind):
    tokens, seen, event = iter([ADA]), [], Event("p", "go", key=None)
    answers = in_turn(
        LOST, EXPIRED, EXPIRED, EXPIRED, (200, '{"seq":1,"id":"e","events":[{"seq":1,"id":"e"}]}')
    )
    url = node(lambda request: seen.append(request.headers["authorization"][7:]) or answers(request))
    client = connect("s", url, token=lambda: next(tokens, BOB))

    def post():
        return client.post("p", "go", key=event.key) if kind == "post" else client.post_all([event])

    with pytest.raises(UnavailableError):
        post()
    post()
    client.post("p", "go")
    assert seen == [ADA] * 5 + [BOB]


def test_closing_leaves_a_running_write_open(node):
    arrived, closed = threading.Event(), threading.Event()
    url = node(lambda _: arrived.set() or (closed.wait(PATIENCE) and LOST))

    async def close_beside_a_post():
        async with AsyncClient(url, "s", token=ADA, timeout=PATIENCE) as client:
            posting = asyncio.create_task(client.post("p", "go", key="k"))
            await asyncio.to_thread(arrived.wait, PATIENCE)
        closed.set()
        await posting

    with pytest.raises(UnavailableError) as unknown:
        asyncio.run(close_beside_a_post())
    assert unknown.value.key == "k"


def test_calls_share_one_renewal_and_wait_for_it_no_longer_than_their_timeout(node):
    asked = []

    async def token():
        asked.append(True)
        await asyncio.Event().wait()

    async def put_side_by_side():
        async with AsyncClient(node(lambda _: SUCCESS), "s", token=token, timeout=0.05) as client:
            return await asyncio.gather(*(client.put("a", n) for n in range(20)), return_exceptions=True)

    assert {type(it) for it in asyncio.run(put_side_by_side())} == {UnavailableError}
    assert len(asked) == 1


def test_nothing_is_first_sent_after_the_timeout(connect, node):
    asked = []
    url = node(lambda request: asked.append(request) or SUCCESS)
    with pytest.raises(UnavailableError):
        connect("s", url, token=lambda: time.sleep(0.1) or ADA, timeout=0.05).put("a", 1)
    assert asked == []


def test_a_leader_that_has_just_failed_is_not_followed(connect, node, monkeypatch):
    monkeypatch.setattr(_nodes, "DOUBTED_FOR", PATIENCE)
    monkeypatch.setattr(_transport, "SUSPECT_AFTER", PATIENCE)
    tried = []
    leader = node(lambda request: tried.append(request) or LOST)
    client = connect("s", [leader, leader, node(lambda _: (*SUCCESS, ("tidewell-leader", leader)))])
    for number in range(5):
        client.put("a", number)
    assert len(tried) == 1


def test_bodies_that_keep_moving_are_not_cut_off(connect, node, monkeypatch):
    """Each takes at least four times the longest silence. An attempt that meets a real one is repeated."""
    attempt, step = _transport.Attempt, 1 << 18
    monkeypatch.setattr(_transport, "Attempt", lambda *fields: attempt(*fields[:4], 1, 1))

    def read(source, length):
        for _ in range(80 if length > step else 0):
            time.sleep(0.05)
            length -= len(source.read(step))
        return source.read(length)

    def answer(request):
        padding = " " * (80 if request.path.endswith("/read") else 0)
        return 200, (time.sleep(0.05) or part for part in ['{"seq":1,"docs":[]', *padding, "}"])

    client = connect("s", node(answer, read))
    assert client.put("a", "x" * 140 * step) == client.read([]).seq == 1


def test_a_watch_takes_no_unreadable_update_for_a_heartbeat(connect, node):
    broken, later = (
        'data: {"id":1,"seq":2,"docs":[{\n\n',
        'data: {"id":1,"seq":3,"reset":false,"docs":[]}\n\n',
    )
    whole = 'data: {"id":1,"seq":4,"reset":true,"docs":[{"id":"a","version":2,"value":1}]}\n\n'
    url = node(in_turn((200, STATE + broken + later), (200, whole)))
    with closing(connect("s", url).watch(ids=["a"])) as states:
        assert [next(states).seq for _ in range(2)] == [1, 4]
    with pytest.raises(UnavailableError, match="cannot be read"):
        next(connect("s", node(lambda _: (200, broken)), timeout=0.1).watch(ids=["a"]))


def test_a_watch_leaves_a_node_that_has_no_room_for_it(connect, node):
    reached = []

    def answer(request):
        reached.append(request.headers["host"])
        if len(reached) > 3:
            return TABLE["answers"]["forbidden"]
        return TABLE["answers"]["overloaded"] if reached[-1] == reached[0] else (200, STATE)

    with closing(connect("s", [node(answer), node(answer)]).watch(ids=["a"])) as states:
        assert next(states).seq == 1


def test_the_admins_watch_begins_in_an_outage_that_outlasts_the_timeout(connect, node):
    url = node(in_turn(*[LOST] * 10, (200, '{"tenant":0}'), TABLE["answers"]["load_failed"], (200, STATE)))
    with closing(connect("s", url, token=ADMIN, timeout=0.5).watch(ids=["a"])) as states:
        assert next(states).seq == 1


@pytest.mark.parametrize("kind", ["watch", "feed"])
def test_a_token_function_may_fail_and_renew_late(connect, node, kind):
    asked, success = [], STATE if kind == "watch" else '{"changes":[],"next":"n","more":false}'

    def token():
        asked.append(True)
        if len(asked) == 2:
            raise ConnectionError
        return ADA

    def first(**options):
        client = connect("s", node(in_turn(*[EXPIRED] * 4, (200, success))), **options)
        with closing(client.watch(ids=["a"]) if kind == "watch" else client.changes("all")) as items:
            return next(items)

    assert first(token=token)
    with pytest.raises(AuthError):
        first(token=ADA)
