import base64
import json
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import urllib3

from tidewell import Change, Event, UnavailableError

WRITERS, ROUNDS, BATCH = 6, 40, 25


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_each_post_counts_once_and_readers_miss_nothing_when_the_leader_fails(cluster, connect, fault):
    cluster.command("feeds", "add", "all")
    space = cluster.space()
    client, total = connect(space), WRITERS * ROUNDS * (2 + BATCH)
    cursor = list(client.changes("all", follow=False))[-1].next

    def write(writer):
        results = []
        for round in range(ROUNDS):
            if (writer, round) == (0, 5):
                cluster.signal_leader(space, fault)
            client.post("sample", "add", {"by": 1})
            client.post_all(Event("sample", "add", {"by": 1}) for _ in range(BATCH))
            results.append(client.call("sample", "add", {"by": 1}))
            client.put(f"rounds/{writer}/{round}", round, if_version=0)
        return results

    def watch():
        with closing(client.watch(ids=["count"])) as states:
            counts = [0]
            while counts[-1] < total:
                counts.append(next(states).get("count", 0))
            return counts

    def follow():
        with closing(client.changes("all", after=cursor)) as pages:
            ids = []
            while len(ids) < WRITERS * ROUNDS:
                ids += [it.id for it in next(pages).changes if isinstance(it, Change) and it.id != "count"]
            return ids

    with ThreadPoolExecutor(WRITERS + 2) as threads:
        watched, followed = threads.submit(watch), threads.submit(follow)
        results = [it for own in threads.map(write, range(WRITERS)) for it in own]
    assert len(set(results)) == WRITERS * ROUNDS
    assert client.call("sample", "add", {"by": 0}) == total
    assert watched.result() == sorted(watched.result())
    assert sorted(followed.result()) == [doc.id for doc in client.docs("rounds/")]


@pytest.fixture
def proxy(cluster):
    """It passes each request on, but gives its `answers` in place of the node's."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["content-length"]))
            real = urllib3.request(
                "POST", cluster.urls[0] + self.path, body=body, headers=dict(self.headers), timeout=60
            )
            server.heads.append(self.headers)
            status, text = next(server.answers, (real.status, real.data))
            if status:
                self.send_response(status)
                self.end_headers()
                self.wfile.write(text)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url, server.answers = f"http://127.0.0.1:{server.server_port}", iter([])
        server.heads = []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_a_call_that_renews_a_providers_token_names_the_claims_of_its_first(connect, proxy):
    def part(**fields):
        return base64.urlsafe_b64encode(json.dumps(fields).encode()).decode().rstrip("=")

    claims = [part(iss="https://a.invalid", sub="ada", iat=second) for second in range(3)]
    tokens = iter(f"{part(alg='RS256')}.{it}.c2ln" for it in claims)
    expired = (401, b'{"error":{"code":"unauthorized","message":"the token has expired","retryable":true}}')
    proxy.answers = iter([expired, expired, (200, b'{"id":"e","seq":1,"status":"done","result":7}')])
    assert connect("shop", proxy.url, token=lambda: next(tokens)).call("p", "s") == 7
    assert [it["tidewell-first-claims"] for it in proxy.heads] == [None, claims[0], claims[0]]


def test_a_lost_answer_is_never_taken_for_a_refusal(cluster, connect, proxy):
    space = cluster.space()
    ada, bob = (cluster.user_token(space, user) for user in ("ada", "bob"))
    add = ("sample", "add", {"by": 1})

    proxy.answers = iter([(None, b""), (502, b"<html>"), (403, b"Forbidden"), (200, b"{}"), (200, b"[]")])
    assert connect(space, proxy.url, token=ada).call(*add) == 1

    # Under the next user's token, the key would be a new one.
    expired = (401, b'{"error":{"code":"unauthorized","message":"the token has expired","retryable":true}}')
    proxy.answers, tokens = iter([(None, b""), expired]), iter([ada])
    assert connect(space, proxy.url, token=lambda: next(tokens, bob)).call(*add) == 2

    proxy.answers = iter([(None, b""), expired, expired, expired])
    with pytest.raises(UnavailableError) as unknown:
        connect(space, proxy.url, token=ada).call(*add)
    assert connect(space, token=ada).call(*add, key=unknown.value.key) == 3

    proxy.answers = iter(lambda: (None, b""), None)
    with pytest.raises(UnavailableError) as unknown:
        connect(space, proxy.url, token=ada, timeout=1).post(*add)
    assert connect(space, token=ada).call(*add, key=unknown.value.key) == 4


def test_a_follower_gets_its_cursor_from_now_at_once_or_an_error(cluster, connect):
    cluster.command("feeds", "add", "all")
    client = connect(cluster.space())
    with closing(client.changes("all", after="now")) as pages:
        cursor = next(pages).next
    client.put("later", 1)
    # It is too long for a URL.
    pages = client.changes("all", after=cursor + " " * 70_000, follow=False)
    assert "later" in [it.id for page in pages for it in page.changes if isinstance(it, Change)]

    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        away = connect(None, f"http://127.0.0.1:{deaf.getsockname()[1]}", timeout=0.2)
        with pytest.raises(UnavailableError):
            next(away.changes("all", after="now"))


def test_a_watch_works_behind_a_proxy_that_holds_streams_back(cluster, connect):
    space, ended = cluster.space(), threading.Event()

    class Gatherer(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["content-length"]))
            if "once=true" not in self.path:
                ended.wait()
                return
            answer = urllib3.request(
                "POST", cluster.urls[0] + self.path, body=body, headers=dict(self.headers), timeout=60
            )
            self.send_response(answer.status)
            self.end_headers()
            self.wfile.write(answer.data)

    with ThreadingHTTPServer(("127.0.0.1", 0), Gatherer) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        watcher = connect(space, f"http://127.0.0.1:{proxy.server_port}", token=cluster.user_token(space))
        try:
            with closing(watcher.watch(ids=["a"])) as states:
                assert "a" not in next(states).docs
                connect(space).put("a", 1)
                assert "a" in next(states).docs
        finally:
            ended.set()
            proxy.shutdown()
