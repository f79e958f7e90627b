"""Whatever JSON a node stores comes through reads, watches and feeds, and can be written back unchanged."""

import copy
import json
import pickle
import random
from contextlib import closing

import pytest

from tidewell import Change, ExactNumber
from tidewell._json import decode, encode

NUMBERS = ["1e999", "-1E-999", "9007199254740993.50", "0.10000000000000001", "1e99999999999999999999"]
TEXTS = ["__proto__", "", "\0", '\\"', "\\", "\u2028\x85\r\n", "😀", "1e999", "data: {}"]


def generate(chance, depth=0):
    """Its numbers are spelt as a client writes them, so that texts can be compared."""

    def digits(*counts):
        return "".join(chance.choices("123456789", k=chance.choice(counts)))

    def quoted(text):
        return json.dumps(text, ensure_ascii=False)

    def joined(starts):
        return ",".join(start + generate(chance, depth + 1) for start in starts)

    kinds = [
        lambda: chance.choice(NUMBERS),
        lambda: digits(1, 16, 40, 4300, 4301),
        lambda: f"-{digits(1, 9)}.{digits(1, 5, 20, 50)}",
        lambda: f"{digits(1)}e{chance.choice(['', '-'])}{chance.randrange(400, 1400)}",
        lambda: quoted(chance.choice(TEXTS)),
        lambda: "[" + joined([""] * chance.randrange(5)) + "]",
        lambda: "{" + joined(f"{quoted(it)}:" for it in chance.sample(TEXTS, chance.randrange(5))) + "}",
    ]
    return chance.choice(kinds if depth < 4 else kinds[:5])()


def test_generated_json_comes_back_unchanged(cluster, connect, tmp_path):
    chance, space = random.Random(1), f"{cluster.space()}-json"
    texts, file = {f"a/{n}": generate(chance) for n in range(300)}, tmp_path / "export.jsonl"
    file.write_text("".join(f'{{"id":"{id}","value":{text}}}\n' for id, text in texts.items()), "utf-8")
    cluster.command("feeds", "add", space, "--prefix", space)
    client = connect(space)
    with closing(client.watch(prefixes=["a/"])) as states:
        next(states)
        cluster.command("import", file, "--space", space)
        watched = next(states).docs.values()
    read = client.read(texts).docs.values()
    fed = [
        it for page in client.changes(space, follow=False) for it in page.changes if isinstance(it, Change)
    ]
    for docs in (read, watched, fed):
        assert {doc.id: encode(doc.value).decode() for doc in docs} == texts

    client.commit(set={f"b{doc.id}": doc.value for doc in read})
    exported = cluster.command("export", "--space", space)
    assert [id for id, text in texts.items() if f'"b{id}","value":{text}}}' not in exported] == []


def test_only_a_number_that_would_be_rounded_keeps_its_text():
    plain = decode(b"[1.500000000000000000,100e298,0e999,0.1,5e-324]")
    assert [type(it) for it in plain] == [float] * 5
    exact = decode(b"0.1234567890123456789")
    assert (exact + 0, str(exact)) == (0.1234567890123456789, "0.1234567890123456789")
    assert encode([pickle.loads(pickle.dumps(exact)), copy.deepcopy(exact)]).count(exact.text.encode()) == 2
    assert encode(decode(b'"\\ud800"')) == b'"\\ud800"'
    with pytest.raises(ValueError, match="not a number"):
        ExactNumber('1,"a":2')
