"""Real clusters for the tests. TIDEWELL_BINARY names the binary."""

import asyncio
import inspect
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import threading
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from tidewell import AsyncClient, Client

ROOT = Path(__file__).parents[2]
BINARY = os.environ.get("TIDEWELL_BINARY", ROOT / "target/debug/tidewell")
ENV = {name: value for name, value in os.environ.items() if not name.startswith("TIDEWELL_")}
PATIENCE = 120
# The stores of `crates/cli/tests/stored` dial their former addresses there.
STORED_BLOCK = 18_600


@contextmanager
def reserved_ports():
    """The first of 100. As in the other tests, a block belongs to whoever holds its first UDP port."""
    while True:
        first = 10_000 + 100 * random.randrange(220)
        with socket.socket(type=socket.SOCK_DGRAM) as claim:
            try:
                claim.bind(("127.0.0.1", first))
            except OSError:
                continue
            if first != STORED_BLOCK:
                yield first
                return


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        file = json.loads((folder / "cluster.json").read_text())
        self.token, self.nodes = file["token"], file["nodes"]
        self.urls = [node["url"] for node in self.nodes]
        self.names = (f"space-{number}" for number in itertools.count())

    def command(self, *args):
        return subprocess.check_output([BINARY, *args, "--dir", self.folder], env=ENV, text=True).strip()

    def space(self):
        """A new one, with the program `sample`."""
        space = next(self.names)
        self.command("deploy", "--space", space, ROOT / "sdk/test/sample.ts")
        return space

    def user_token(self, space, user="ada", can="read,write,post,query", expires="1h"):
        return self.command("token", "--space", space, "--user", user, "--can", can, "--expires", expires)

    def signal_leader(self, space, number):
        leader = json.loads(self.command("status", "--space", space, "--json"))["leader"]
        os.kill(next(node["pid"] for node in self.nodes if node["name"] == leader), number)


@contextmanager
def running_cluster(folder):
    with reserved_ports() as port:
        flags = f"--nodes 3 --threads 2 --port {port}".split()
        command = [BINARY, "cluster", "up", "--dir", folder, *flags]
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "start_new_session": True}
        with subprocess.Popen(command, env=ENV, text=True, **options) as launcher:
            nodes = []
            try:
                lines = []
                while "The cluster serves" not in (line := launcher.stdout.readline()):
                    assert line, "".join(lines)
                    lines.append(line)
                cluster = Cluster(folder)
                nodes = cluster.nodes
                yield cluster
            finally:
                for node in nodes:
                    with suppress(ProcessLookupError):
                        os.kill(node["pid"], signal.SIGCONT)
                launcher.terminate()
                launcher.communicate()


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def cluster(request, tmp_path):
    """The tests of faults each get their own."""
    if request.module.__name__ != "test_faults":
        yield request.getfixturevalue("shared_cluster")
        return
    with running_cluster(tmp_path) as own:
        yield own


class OnALoop:
    """Calls an `AsyncClient` from any thread, so that one test serves both clients."""

    def __init__(self, loop, client):
        self.loop, self.client = loop, client

    def run(self, work):
        async def awaited():
            return await work

        return asyncio.run_coroutine_threadsafe(awaited(), self.loop).result()

    def each(self, items):
        end = object()
        try:
            while (item := self.run(anext(items, end))) is not end:
                yield item
        finally:
            self.run(items.aclose())

    def __getattr__(self, name):
        def call(*args, **kwargs):
            work = getattr(self.client, name)(*args, **kwargs)
            return self.each(work) if inspect.isasyncgen(work) else self.run(work)

        return call


@pytest.fixture(scope="session")
def loop():
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    yield loop
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


@pytest.fixture(params=["blocking", "async"])
def connect(request, cluster, loop):
    with ExitStack() as stack:

        def connect(space, url=cluster.urls, **options):
            options = {"token": cluster.token, "timeout": PATIENCE, **options}
            if request.param == "blocking":
                client = Client(url, space, **options)
            else:
                client = OnALoop(loop, AsyncClient(url, space, **options))
            stack.callback(client.close)
            return client

        yield connect
