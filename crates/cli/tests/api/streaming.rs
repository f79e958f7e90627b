//! Requests' policies and streamed answers, against servers of the test's own.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::thread::{sleep, spawn};
use std::time::Duration;

use flate2::{Compression, write::GzEncoder};
use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;
use tidewell_model::cluster::Role;

use crate::backups::{back_up, run, small};
use crate::support::{Space, assert_contains, each, eventually, options, source, stdout};

/// Of long texts it keeps the length and a digest.
const READER: &str = "on: {
    ask(ctx, { url, count = 1, secret, ...options }) {
        const headers = secret ? { authorization: ctx.secret(secret) } : {};
        for (let n = 0; n < count; n++) ctx.request(url, { headers, streamTo: '_part', replyTo: '_done', context: n, ...options });
    },
    cancel: (ctx, key) => ctx.cancel(key),
    _part(ctx, { context, attempt, text }) {
        const last = ctx.get(`got/${context}`);
        const got = last?.attempt === attempt ? last : { attempt, text: '', length: 0, largest: 0, parts: 0 };
        got.text = (got.text + text).slice(-1000);
        ctx.set(`got/${context}`, { ...got, length: got.length + text.length, largest: Math.max(got.largest, text.length), parts: got.parts + 1 });
    },
    _done(ctx, reply) { ctx.set('replies', [...(ctx.get('replies') ?? []), { ...reply, got: ctx.get(`got/${reply.context}`) }]); },
}";

/// Writes chunks.
struct Answer(TcpStream);

impl Answer {
    fn head(&mut self, head: &str) -> io::Result<()> {
        write!(self.0, "HTTP/1.1 {head}\r\ntransfer-encoding: chunked\r\nconnection: close\r\n\r\n")
    }

    fn end(&mut self) -> io::Result<()> {
        self.0.write_all(b"0\r\n\r\n")
    }
}

impl Write for Answer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write_all(&[format!("{:x}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"].concat())?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// `serve` gets each request's number and path, on a thread of its own.
fn reader_of(
    serve: impl Fn(usize, &str, &mut Answer) -> io::Result<()> + Send + Sync + 'static,
) -> (Space, String) {
    let (listener, serve) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(serve));
    let address = listener.local_addr().unwrap();
    spawn(move || {
        for (number, stream) in listener.incoming().flatten().enumerate() {
            let serve = serve.clone();
            spawn(move || {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                stream.set_nodelay(true)?;
                head.first()
                    .map_or(Ok(()), |it| serve(number, it.split(' ').nth(1).unwrap(), &mut Answer(stream)))
            });
        }
    });
    let space = Space::on(
        LocalCluster::start(options(&format!("--allow-faults --allow-host {address}"))).unwrap().into(),
        "a",
    );
    space.deploy("p", READER);
    (space, format!("http://{address}"))
}

fn reply_to(space: &Space, ask: Value) -> Value {
    space.run("ask", ask);
    let reply = space.wait_for_items("replies", 1)[0].take();
    ["docs/replies", "docs/got/0"].into_iter().for_each(|doc| _ = space.delete(doc));
    reply
}

fn wait_for_text(space: &Space, text: &str) {
    eventually(text, || space.get("docs/got/0").text.contains(text).then_some(()));
}

#[test]
fn characters_and_secrets_that_are_cut_between_chunks_arrive_whole_and_hidden() {
    const TEXT: &str = "é🌊 Bearer s3cret-token, s3cret%2Dtoken.";
    let (space, url) = reader_of(|_, path, answer| {
        let (head, bytes) = match path {
            "/utf-16" => (
                "200 OK\r\ncontent-type: text/plain; charset=utf-16le",
                TEXT.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            ),
            "/gzip" => {
                let mut packed = GzEncoder::new(Vec::new(), Compression::none());
                packed.write_all(TEXT.as_bytes())?;
                ("200 OK\r\ncontent-encoding: gzip", packed.finish()?)
            }
            _ => ("200 OK", TEXT.into()),
        };
        answer.head(head)?;
        bytes.chunks(1).try_for_each(|byte| (sleep(Duration::from_millis(15)), answer.write_all(byte)).1)?;
        answer.end()
    });
    space.send("PUT secrets/key", json!("Bearer s3cret-token")).is(200);
    for path in ["plain", "utf-16", "gzip"] {
        let reply = reply_to(&space, json!({ "url": format!("{url}/{path}"), "secret": "key" }));
        assert_eq!(
            json!([reply["status"], reply["body"], reply["got"]["text"]]),
            json!([200, null, "é🌊 [secret], [secret]."])
        );
    }
}

#[test]
fn a_large_answer_comes_in_parts_of_at_most_the_limit_also_if_it_is_compressed() {
    let (space, url) = reader_of(|_, path, answer| {
        let text = String::from_iter((0..500_000).map(|number| format!("{number:9}\n")));
        if path == "/gzip" {
            answer.head("200 OK\r\ncontent-encoding: gzip")?;
            let mut packed = GzEncoder::new(&mut *answer, Compression::fast());
            packed.write_all(text.as_bytes()).and_then(|()| packed.try_finish())?;
        } else {
            answer.head("200 OK").and_then(|()| answer.write_all(text.as_bytes()))?;
        }
        answer.end()
    });
    for path in ["plain", "gzip"] {
        let got = &reply_to(&space, json!({ "url": format!("{url}/{path}") }))["got"];
        assert!(got["length"] == 5_000_000 && got["largest"].as_u64() <= Some(256 << 10), "{got}");
        assert!(got["text"].as_str().unwrap().ends_with("499998\n   499999\n"));
    }
}

#[test]
fn an_event_stream_is_utf_8_and_one_that_ends_within_a_character_or_its_gzip_starts_over() {
    const TEXT: &str = "data: 潮";
    let (space, url) = reader_of(|number, path, Answer(connection)| {
        let (mut body, mut head) = (Vec::from(TEXT), "content-type: text/event-stream; charset=latin1");
        if path == "/gzip" {
            let mut packed = GzEncoder::new(Vec::new(), Compression::fast());
            packed.write_all(&body)?;
            (body, head) = (packed.finish()?, "content-encoding: gzip");
        }
        match number % 2 {
            0 => _ = body.pop(),
            _ => body.extend(if path == "/gzip" { &b"\r\n"[..] } else { b"" }),
        }
        write!(connection, "HTTP/1.1 200 OK\r\n{head}\r\nconnection: close\r\n\r\n")?;
        connection.write_all(&body)
    });
    for path in ["plain", "gzip"] {
        let reply = reply_to(&space, json!({ "url": format!("{url}/{path}"), "retry": { "attempts": 2 } }));
        assert_eq!(json!([reply["status"], reply["attempts"], reply["got"]["text"]]), json!([200, 2, TEXT]));
    }
}

#[test]
fn only_a_success_is_streamed_and_one_that_breaks_off_starts_over() {
    let (space, url) = reader_of(|number, path, answer| {
        answer.head(match path {
            "/refused" => "400 Bad",
            "/br" => "200 OK\r\ncontent-encoding: br",
            "/corrupt" | "/empty" => "200 OK\r\ncontent-encoding: gzip",
            _ => "200 OK",
        })?;
        if path == "/image" {
            answer.write_all(b"\x89PNG")?;
        } else if path != "/empty" {
            write!(answer, "attempt number {number}")?;
        }
        if path == "/never" || number == 0 { Ok(()) } else { answer.end() }
    });
    let ask = |path| reply_to(&space, json!({ "url": format!("{url}/{path}"), "retry": { "attempts": 2 } }));
    let reply = ask("");
    assert_eq!(
        json!([reply["attempts"], reply["got"]["attempt"], reply["got"]["text"]]),
        json!([2, 2, "attempt number 1"])
    );
    let reply = ask("refused");
    assert_eq!(json!([reply["status"], reply["body"], reply["got"]]), json!([400, "attempt number 2", null]));
    let reply = ask("never");
    assert_eq!(
        json!([reply["attempts"], reply["mayHaveArrived"], reply["got"]["text"]]),
        json!([2, true, "attempt number 4"])
    );
    assert_eq!(ask("empty")["status"], 200);
    assert_contains(&ask("image")["error"]["message"], "not text in UTF-8");
    assert_contains(&ask("br")["error"]["message"], "br, which cannot be streamed");
    assert_contains(&ask("corrupt")["error"]["message"], "cannot be decompressed");
}

#[test]
fn a_hundred_streams_of_one_space_are_open_at_once() {
    let all = Barrier::new(100);
    let (space, url) = reader_of(move |_, _, answer| {
        answer.head("200 OK").and_then(|()| answer.write_all(b"a"))?;
        all.wait();
        answer.write_all(b"b").and_then(|()| answer.end())
    });
    space.run("ask", json!({ "url": url, "count": 100 }));
    assert_eq!(each(&each(&space.wait_for_items("replies", 100), "got"), "text"), json!(vec!["ab"; 100]));
}

/// Never ends its first answer, and counts the connections that were closed on it.
fn endless(closed: &Arc<AtomicUsize>) -> (Space, String) {
    let closed = closed.clone();
    reader_of(move |number, _, answer| {
        answer.head("200 OK").and_then(|()| write!(answer, "answer {number}"))?;
        if number == 0 {
            _ = io::copy(&mut answer.0, &mut io::sink());
            closed.fetch_add(1, SeqCst);
        }
        answer.end()
    })
}

#[test]
fn a_cancel_closes_the_connection() {
    let closed = Arc::default();
    let (space, url) = endless(&closed);
    space.run("ask", json!({ "url": url, "key": "k", "timeoutMs": 600_000 }));
    wait_for_text(&space, "answer 0");
    space.run("cancel", json!("k"));
    let reply = &space.wait_for_items("replies", 1)[0];
    assert_eq!(json!([reply["error"]["code"], reply["mayHaveArrived"]]), json!(["cancelled", true]));
    eventually("the connection to close", || (closed.load(SeqCst) == 1).then_some(()));
}

#[test]
fn a_stream_ends_once_its_program_loses_its_right_or_can_take_no_parts() {
    let closed = Arc::new(AtomicUsize::new(0));
    let count = closed.clone();
    let (space, url) = reader_of(move |_, _, answer| {
        answer.head("200 OK")?;
        while answer.write_all(b"on and on").is_ok() {
            sleep(Duration::from_millis(20));
        }
        count.fetch_add(1, SeqCst);
        Ok(())
    });
    let renamed = source(&READER.replace("_part(", "_piece("));
    for (change, code) in [
        (json!({ "paused": true }), "paused"),
        (json!({ "source": renamed }), "no_handler"),
        (json!({ "can": ["read", "write"] }), "forbidden"),
        (Value::Null, "undeliverable"),
    ] {
        let space = Space::on(space.cluster.clone(), &code.replace('_', "-"));
        space.deploy("p", READER);
        space.run("ask", json!({ "url": url }));
        wait_for_text(&space, "on and on");
        if change.is_null() { space.delete("programs/p") } else { space.send("PUT programs/p", change) }
            .is(200);
        eventually("the connection to close", || (closed.swap(0, SeqCst) == 1).then_some(()));
        space.wait_until_drained();
        let failures = space.get("failures").is(200)["failures"].take();
        let request = failures.as_array().unwrap().iter().find(|it| it["payload"]["url"].is_string());
        assert_eq!(request.unwrap()["error"]["code"], code, "{failures}");
    }
}

/// No later leader could break it off for a cancel.
#[test]
fn any_attempt_is_broken_off_when_its_leader_steps_down() {
    let stages = Arc::new(AtomicUsize::new(0));
    let (space, url) = reader_of({
        let stages = stages.clone();
        move |_, _, Answer(connection)| {
            stages.fetch_add(1, SeqCst);
            _ = io::copy(connection, &mut io::sink());
            stages.fetch_add(1, SeqCst);
            Ok(())
        }
    });
    space.deploy(
        "p",
        "on: { ask: (ctx, url) => ctx.request(url, { timeoutMs: 600000, retry: { attempts: 1 } }) }",
    );
    space.run("ask", json!(url));
    eventually("the attempt", || (stages.load(SeqCst) > 0).then_some(()));
    let leader = space.get("").is(200)["leader"].take();
    let cluster = space.into_cluster();
    cluster.names(Role::Store).iter().filter(|name| leader != **name).for_each(|name| cluster.pause(name));
    eventually("its end", || (stages.load(SeqCst) > 1).then_some(()));
}

#[test]
fn a_stream_starts_over_when_its_leader_dies() {
    let (space, url) = endless(&Arc::default());
    space.run("ask", json!({ "url": url, "timeoutMs": 600_000 }));
    wait_for_text(&space, "answer 0");
    let leader = space.get("").is(200)["leader"].take();
    let mut cluster = space.into_cluster();
    cluster.kill(leader.as_str().unwrap()).and_then(|()| cluster.restart_killed()).unwrap();
    let reply = &Space::once_ready(cluster, "a").wait_for_items("replies", 1)[0];
    assert_eq!(
        json!([reply["status"], reply["got"]["attempt"], reply["got"]["text"]]),
        json!([200, 2, "answer 1"])
    );
}

#[test]
fn a_restored_request_keeps_its_key_its_limit_and_its_count_of_attempts() {
    let (old, url) = endless(&Arc::default());
    let limit = json!({ "name": "one", "atOnce": 1 });
    old.run("ask", json!({ "url": url, "key": "open", "limit": limit, "retry": { "attempts": 1 } }));
    wait_for_text(&old, "answer 0");
    old.run(
        "ask",
        json!({ "url": url, "key": "waits", "limit": { "name": "one", "atOnce": 1, "perSecond": 0.017 } }),
    );
    let backup = back_up(&old);
    drop(old);
    let new = Space::once_ready(LocalCluster::start(small("")).unwrap(), "a");
    stdout(&run(&new, "restore --from", backup.path()));
    new.wait_for_items("replies", 1);
    new.run("cancel", json!("waits"));
    let replies = new.wait_for_items("replies", 2);
    assert_eq!(each(&each(&replies, "error"), "code"), json!(["undeliverable", "cancelled"]));
    assert_eq!(
        [each(&replies, "attempts"), each(&replies, "mayHaveArrived")],
        [json!([1, 0]), json!([true, true])]
    );
}

#[test]
fn a_slow_handler_holds_up_the_server_without_that_counting_as_its_silence() {
    let mut most = 0;
    let (space, url) = reader_of(|_, _, answer| {
        answer.head("200 OK").and_then(|()| answer.write_all(&[b'x'; 1 << 20])).and_then(|()| answer.end())
    });
    space.deploy("p", &READER.replace("const last =", "ctx.get(`slow/${ctx.event.seq}`); const last ="));
    space
        .send(
            "POST /v1/faults",
            json!({ "kind": "load", "space": "a", "prefix": "slow/", "mode": "delay", "ms": 2_500 }),
        )
        .is(200);
    space.run("ask", json!({ "url": url, "timeoutMs": 2_000, "retry": { "attempts": 1 } }));
    eventually("the reply", || {
        let status = space.get("").is(200);
        most = status["pendingEvents"].as_u64().unwrap().max(most);
        (status["pendingEffects"] == 0).then_some(())
    });
    let reply = &space.wait_for_items("replies", 1)[0];
    assert_eq!(json!([reply["status"], reply["got"]["length"]]), json!([200, 1 << 20]));
    assert!(most <= 2, "a part and the reply");
}

#[test]
fn a_request_that_gets_no_connection_has_not_arrived() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap();
    let space =
        Space::on(LocalCluster::start(options(&format!("--allow-host {address}"))).unwrap().into(), "a");
    space.deploy("p", READER);
    let reply = reply_to(&space, json!({ "url": format!("http://{address}"), "retry": { "attempts": 2 } }));
    assert_eq!(
        json!([reply["error"]["code"], reply["attempts"], reply["mayHaveArrived"]]),
        json!(["undeliverable", 2, false])
    );
}

#[test]
fn a_policy_that_makes_no_sense_is_refused_with_its_cause() {
    let space = Space::running(READER);
    for (mut ask, cause) in [
        (json!({ "retry": 3 }), "`retry` must be an object"),
        (json!({ "retry": { "times": 3 } }), "no option \"times\"; it has attempts, forMs"),
        (json!({ "retry": { "attempts": 0 } }), "`retry.attempts` must be a whole number from 1 to 10000"),
        (json!({ "retry": { "attempts": 1.5 } }), "`retry.attempts` must be a whole number"),
        (json!({ "retry": { "forMs": "1s" } }), "`retry.forMs` must be a number from 0 to 604800000"),
        (json!({ "limit": { "perSecond": 1 } }), "`limit` needs a `name`"),
        (json!({ "limit": { "name": "a" } }), "`limit` needs `perSecond` or `atOnce`"),
        (
            json!({ "limit": { "name": "a", "perSecond": 0 } }),
            "`limit.perSecond` must be a number from 1/60 to 10000",
        ),
        (json!({ "limit": { "name": "a", "atOnce": -1 } }), "`limit.atOnce` must be a whole number"),
        (json!({ "key": 7 }), "`key` must be a string"),
        (json!({ "streamTo": "_nowhere" }), "`streamTo` must name a stream of this program"),
        (json!({ "replyTo": null }), "`streamTo` needs a `replyTo`"),
    ] {
        ask["url"] = "http://never.invalid/".into();
        assert_contains(space.post("ask", ask).fails(422, "handler_threw"), cause);
    }
}
