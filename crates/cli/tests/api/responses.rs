//! What becomes of a program's HTTP request, by the response that it gets.

use std::io::Write;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::Compression;
use flate2::write::{DeflateEncoder, GzEncoder, ZlibEncoder};
use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::requests::{CALLER, Server, caller_on, cluster_that_may_reach, key_of, response};
use crate::support::{Space, assert_contains, eventually, options};

const TEXT: &str = "déjà vu, déjà vu, déjà vu";
const IN_BROTLI: &[u8] = b"\x1b\x1e\x00\xf8\x1d\xa7\xc3\x1a\xf3\xf3\x9a\x25\x08\x99\x5a\xb3\xd8\x81\xa6\xaa\xba\xe1\x18\x2a\x02\xc8\xfe\x08";

pub fn gzip(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(bytes.as_ref()).and_then(|()| encoder.finish()).unwrap()
}

/// Makes one request for each response, and gives the replies. None may be sent twice.
fn replies_to<const N: usize>(responses: [Vec<u8>; N]) -> [Value; N] {
    let server = Server::answering(move |requests| responses.get(requests.len() - 1).cloned());
    let space = caller_on(cluster_that_may_reach(&server));
    let replies = std::array::from_fn(|index| {
        space.run("poke", json!(server.url()));
        space.wait_for_items("replies", index + 1)[index].take()
    });
    assert_eq!(server.requests().len(), N);
    replies
}

fn failures_once_drained(space: &Space) -> Vec<Value> {
    space.wait_until_drained();
    space.wait_for_failures(0)
}

#[test]
fn a_refusal_that_no_handler_hears_is_listed_and_can_be_retried() {
    let server = Server::start(vec![String::new()]);
    let space = caller_on(cluster_that_may_reach(&server));
    for (count, head) in ["401 Who\r\n\r\nbad token", "404 Where", "308 Moved"].into_iter().enumerate() {
        server.go_on_with(head);
        space.run("ask", json!({ "url": server.url() }));
        let failures = failures_once_drained(&space);
        assert_eq!(failures.len(), count + 1);
        assert_eq!(failures[count]["error"]["code"], "undeliverable");
        assert_contains(&failures[count]["error"]["message"], &format!("answered {}", &head[..3]));
    }
    // One that a handler hears is no failure.
    space.run("poke", json!(server.url()));
    let failures = failures_once_drained(&space);
    assert_eq!(failures.len(), 3);
    assert_contains(&failures[0]["error"]["message"], "bad token");

    // Nor is a success whose body nobody reads.
    server.go_on_with(&format!("200 OK\r\n\r\n{}", "x".repeat(300_000)));
    space.send(&format!("POST failures/{}/retry", failures[0]["id"].as_str().unwrap()), "").is(202);
    assert_eq!(failures_once_drained(&space).len(), 2);
    let requests = server.requests();
    assert_eq!((requests.len(), key_of(&requests[4])), (5, key_of(&requests[0])));
}

#[test]
fn a_408_is_retried_and_no_retry_comes_sooner_than_the_server_asks() {
    let times = Arc::new(Mutex::new(Vec::new()));
    let seen = times.clone();
    let server = Server::answering(move |requests| {
        seen.lock().unwrap().push(Instant::now());
        let heads = ["408 Slow", "429 Slow\r\nRetry-After: 3", "200 OK"];
        Some(response(heads.get(requests.len() - 1)?, ""))
    });
    let space = caller_on(cluster_that_may_reach(&server));
    space.run("poke", json!(server.url()));
    assert_eq!(space.wait_for_items("replies", 1)[0]["status"], 200);
    let times = times.lock().unwrap();
    // The store reads its clock once for a round, and in whole milliseconds.
    assert!(times[2] - times[1] > Duration::from_millis(2_900), "{times:?}");
}

#[test]
fn a_headers_text_is_sent_as_utf_8_and_read_as_that_or_as_latin_1() {
    let server =
        Server::answering(|_| Some(b"HTTP/1.0 200 OK\r\na: Jos\xc3\xa9\r\nb: Jos\xe9\r\n\r\n".into()));
    let space = caller_on(cluster_that_may_reach(&server));
    space.run("ask", json!({ "url": server.url(), "headers": { "name": "José 😀" }, "replyTo": "_got" }));
    assert_eq!(space.wait_for_items("replies", 1)[0]["headers"], json!({ "a": "José", "b": "José" }));
    assert_contains(&server.requests()[0], "name: José 😀\r\n");
}

#[test]
fn a_head_that_a_browser_takes_is_taken_and_one_that_is_unreadable_is_final() {
    let with_headers = |count| (0..count).fold("200 OK".to_owned(), |head, n| format!("{head}\r\nh{n}: {n}"));
    let [many, sloppy, too_many, nonsense] = replies_to([
        response(&with_headers(110), ""),
        response("200 OK\r\nfolded: a\r\n b\r\nspaced : c\r\nno colon", ""),
        response(&with_headers(2_000), ""),
        b"220 mail ready\r\n\r\n".into(),
    ]);
    assert_eq!(many["headers"]["h109"], "109");
    assert_eq!((&sloppy["headers"]["folded"], &sloppy["headers"]["spaced"]), (&json!("a b"), &json!("c")));
    assert_contains(&too_many["error"]["message"], "too large");
    assert_contains(&nonsense["error"]["message"], "cannot be read");
}

#[test]
fn a_compressed_body_arrives_as_its_text_or_as_an_error() {
    let coded = |coding: &str, body: &[u8]| response(&format!("200 OK\r\ncontent-encoding: {coding}"), body);
    let mut deflate = ZlibEncoder::new(Vec::new(), Compression::default());
    deflate.write_all(TEXT.as_bytes()).unwrap();
    let [texts @ .., empty, bomb, corrupt, unknown] = replies_to([
        coded("gzip", &gzip(TEXT)),
        coded("deflate", &deflate.finish().unwrap()),
        coded("br", IN_BROTLI),
        coded("none", TEXT.as_bytes()),
        response("204 Nothing\r\ncontent-encoding: gzip", ""),
        coded("gzip", &gzip(vec![0; 20 << 20])),
        coded("gzip", TEXT.as_bytes()),
        coded("zstd", b"\x28\xb5\x2f\xfd\x04"),
    ]);
    texts.iter().for_each(|reply| assert_eq!(reply["body"], TEXT));
    assert_eq!((&empty["status"], &empty["body"]), (&json!(204), &json!("")));
    assert_contains(&bomb["error"]["message"], "over the limit");
    assert_contains(&corrupt["error"]["message"], "cannot be decompressed");
    assert_contains(&unknown["error"]["message"], "zstd");
}

#[test]
fn a_compressed_body_is_empty_if_the_head_says_so() {
    let closed = |head: &str| format!("HTTP/1.1 {head}\r\nconnection: close\r\n\r\n").into_bytes();
    let empty = replies_to([
        response("200 OK\r\ncontent-encoding: gzip\r\ntransfer-encoding: chunked", b"0\r\n\r\n"),
        closed("200 OK\r\ncontent-encoding: gzip\r\ncontent-length: 0"),
        closed("204 Nothing\r\ncontent-encoding: gzip"),
        closed("205 Reset\r\ncontent-encoding: gzip"),
        closed("304 Same\r\ncontent-encoding: br"),
        closed("200 OK\r\ncontent-encoding: identity"),
    ]);
    empty.iter().for_each(|reply| assert_eq!(reply["body"], "", "{reply}"));
}

#[test]
fn a_body_that_is_cut_off_is_asked_for_again() {
    let server = Server::answering(|requests| {
        let (head, body) = ("200 OK\r\ncontent-encoding: gzip", gzip(TEXT));
        Some(match requests.len() {
            1 => response(&format!("{head}\r\ncontent-length: {}", body.len()), &body[..15]),
            2 => response(head, &body[..15]),
            3 => response(head, b""),
            _ => response(head, &body),
        })
    });
    let space = caller_on(cluster_that_may_reach(&server));
    space.run("poke", json!(server.url()));
    assert_eq!(space.wait_for_items("replies", 1)[0]["body"], TEXT);
}

#[test]
fn a_removed_programs_request_goes_on_and_its_successor_gets_the_reply_only_by_a_retry() {
    let server = Server::start(vec!["503 Busy".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    space.run("poke", json!(server.url()));
    eventually("the first attempt", || server.requests().pop());
    space.delete("programs/p").is(200);
    space.deploy("p", CALLER);
    server.go_on_with("200 OK");
    let [failure] = failures_once_drained(&space).try_into().unwrap();
    assert_contains(&failure["error"]["message"], "was removed");
    space.get("docs/replies").is(404);

    space.send(&format!("POST failures/{}/retry", failure["id"].as_str().unwrap()), "").is(202);
    assert_eq!(space.wait_for_items("replies", 1)[0]["status"], 200);
}

#[test]
fn a_compressed_body_is_whole_or_an_error_however_its_coding_is_named() {
    let coded = |coding: &str, body: &[u8]| {
        let head = format!("200 OK\r\ncontent-type: a/b; charset=latin1\r\ncontent-encoding: {coding}");
        response(&format!("{head}\r\ncontent-length: {}", body.len()), body)
    };
    let (mut zlib, mut bare) = (
        ZlibEncoder::new(Vec::new(), Compression::default()),
        DeflateEncoder::new(Vec::new(), Compression::default()),
    );
    zlib.write_all(b"one two").and(bare.write_all(b"one two")).unwrap();
    let zlib = zlib.finish().unwrap();
    let replies = replies_to([
        coded("gzip", &[gzip("one"), gzip(""), gzip(" two")].concat()),
        coded("GZip", &gzip("one two")),
        coded("deflate , x-gzip", &gzip(&zlib)),
        coded("deflate", &bare.finish().unwrap()),
        coded("gzip", &[&gzip("one")[..], &gzip(" two")[..15]].concat()),
        coded("deflate", &zlib[..6]),
        coded("deflate", &zlib.repeat(2)),
        coded("br", &IN_BROTLI[..20]),
        coded("br", &IN_BROTLI.repeat(2)),
        coded("zstd", b"\x28\xb5\x2f\xfd\x04"),
    ]);
    replies[..4].iter().for_each(|reply| assert_eq!(reply["body"], "one two"));
    replies[4..].iter().for_each(|reply| assert_eq!(reply["error"]["code"], "undeliverable", "{reply}"));
    assert_contains(&replies[4]["error"]["message"], "cannot be decompressed");
}

#[test]
fn a_charset_is_found_in_any_valid_spelling_of_the_type() {
    let types = ["a/b ;\tCharset=latin1", r#"a/b; c=""; charset="latin1""#, r#"a/b;c="é;";;charset=latin1"#];
    for reply in replies_to(types.map(|it| response(&format!("200 OK\r\ncontent-type: {it}"), b"caf\xe9"))) {
        assert_eq!(reply["body"], "café");
    }
}

#[test]
fn a_host_that_hangs_delays_no_request_to_another() {
    let (slow, quick) = (Server::answering(|_| None), Server::start(vec!["200 OK".into()]));
    let flags = format!("--allow-host {} --allow-host {}", slow.address, quick.address);
    let space = caller_on(LocalCluster::start(options(&flags)).unwrap());
    // In one lane these would take ten timeouts, which is longer than the test waits.
    for _ in 0..160 {
        space.run("ask", json!({ "url": slow.url() }));
    }
    space.run("poke", json!(quick.url()));
    assert_eq!(space.wait_for_items("replies", 1)[0]["status"], 200);
    eventually("the slow host's attempts", || (slow.requests().len() >= 16).then_some(()));
}

#[test]
fn a_reply_has_its_bytes_unless_they_are_text_and_its_text_unless_it_is_binary() {
    let typed =
        |media_type: &str, body: &[u8]| response(&format!("200 OK\r\ncontent-type: {media_type}"), body);
    let all = Vec::from_iter((0..=255).cycle().take(256 << 10));
    let replies = replies_to([
        typed("text/csv", b"caf\xe9"),
        response("200 OK", b"caf\xe9"),
        typed("Application/PDF", b"caf\xe9"),
        typed("application/pdf", b"%PDF"),
        typed("image/png; charset=latin1", b"caf\xe9"),
        typed("image/svg+xml", b"<svg/>"),
        typed("image/png\r\ncontent-encoding: gzip", &gzip(&all)),
    ]);
    let expected = json!([
        ["caf\u{fffd}", "Y2Fm6Q=="],
        ["caf\u{fffd}", "Y2Fm6Q=="],
        [null, "Y2Fm6Q=="],
        ["%PDF", "JVBERg=="],
        ["café", "Y2Fm6Q=="],
        ["<svg/>", null],
        [null, BASE64_STANDARD.encode(all)],
    ]);
    assert_eq!(json!(replies.map(|reply| json!([reply["body"], reply["bodyBase64"]]))), expected);
}

#[test]
fn a_secret_is_hidden_in_a_replys_bytes() {
    let server = Server::answering(|_| Some(response("200 OK", b"\xff\0hunter22\x80")));
    let space = caller_on(cluster_that_may_reach(&server));
    space.send("PUT secrets/api", json!("Bearer hunter22")).is(200);
    space.run("call", json!({ "url": server.url(), "secret": "api" }));
    let reply = &space.wait_for_items("replies", 1)[0];
    assert_eq!(reply["bodyBase64"], BASE64_STANDARD.encode(b"\xff\0[secret]\x80"));
    assert_eq!(reply["body"], "\u{fffd}\0[secret]\u{fffd}");
}

#[test]
fn a_file_keeps_its_bytes_under_the_headers_that_real_servers_give_it() {
    let all = Vec::from_iter(0..=255);
    let chunked = [format!("{:x}\r\n", gzip(&all).len()).as_bytes(), &gzip(&all), b"\r\n0\r\n\r\n"].concat();
    let replies = replies_to([
        response("200 OK\r\ncontent-type: image/png\r\ncontent-encoding: aws-chunked", &all),
        response(
            "200 OK\r\ncontent-encoding: gzip\r\ntransfer-encoding: chunked\r\ntransfer-encoding: chunked",
            chunked,
        ),
        response("200 OK\r\ncontent-type: application/vnd.ms-excel;charset=ISO-8859-1", &all),
        response("200 OK\r\ncontent-type: application/vnd.rar;charset=ISO-8859-1", &all),
    ]);
    replies.iter().for_each(|reply| assert_eq!(reply["bodyBase64"], BASE64_STANDARD.encode(&all), "{reply}"));
}
