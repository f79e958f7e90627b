//! The commands behind nginx and through `HTTPS_PROXY`, and bodies that come in parts.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;

use serde_json::json;
use tidewell_lab::local::Ports;

use crate::command_links::{address_of, command_at, response};
use crate::connections::{over_tls, read_head};
use crate::shell::Shell;
use crate::support::{Space, assert_contains, eventually, source, stderr, stdout};

/// With its defaults, it spreads requests under `/db/` over a cluster's nodes.
struct Nginx {
    shell: Shell,
    process: Child,
    ports: Ports,
}

impl Nginx {
    fn before(shell: Shell, settings: &str) -> Self {
        let ports = Ports::reserve(1).unwrap();
        let urls = shell.space.cluster.urls();
        let servers = String::from_iter(urls.iter().map(|url| url.replace("http://", "server ") + ";"));
        let folders =
            ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|it| format!("{it}_temp_path {it};"));
        let (folders, port) = (folders.concat(), ports.first);
        let config = format!(
            "daemon off; master_process off; pid pid; events {{}}
            http {{
                access_log off; {folders} {settings} upstream nodes {{ {servers} }}
                server {{ listen 127.0.0.1:{port}; location /db/ {{ proxy_pass http://nodes/; }} }}
            }}"
        );
        shell.write("nginx.conf", config);
        let mut command = Command::new("nginx");
        command.env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin");
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(shell.folder.path());
        let process = command.spawn().expect("nginx is needed: run `scripts/install-packages test`");
        let nginx = Self { shell, process, ports };
        eventually("nginx", || TcpStream::connect(("127.0.0.1", port)).ok());
        nginx
    }

    fn command(&self, line: &str) -> Command {
        let url = format!("http://127.0.0.1:{}/db/", self.ports.first);
        let mut command = command_at(&url, &Vec::from_iter(line.split(' ')));
        let Shell { space, folder } = &self.shell;
        command
            .env("TIDEWELL_TOKEN", &space.cluster.token)
            .env("TIDEWELL_SPACE", &space.name)
            .current_dir(folder);
        command
    }

    #[track_caller]
    fn prints(&self, line: &str) -> String {
        stdout(&self.command(line).output().unwrap())
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn documents(count: usize, bytes: usize) -> String {
    let line = |number| {
        json!({ "id": format!("{bytes}//{number:04}"), "value": "x".repeat(bytes - 2) }).to_string() + "\n"
    };
    (0..count).map(line).collect()
}

#[test]
fn large_imports_deploys_and_restores_pass_a_default_nginx_under_a_path() {
    let [first, second] = [(); 2].map(|()| Nginx::before(Shell::alone(), ""));
    let all = documents(1, 1 << 20) + &documents(3_000, 800);
    first.shell.write("all.jsonl", &all);
    first.prints("import all.jsonl");
    let handler =
        format!("on: {{ go() {{ console.log('went'); return '{}'.length }} }}", "x".repeat(1_500_000));
    first.shell.write("p.ts", source(&handler));
    first.prints("deploy p.ts");
    first.prints("backup --to backup");

    let name = &first.shell.space.name;
    first.prints("put later 1");
    first.prints(&format!("restore --from backup --space {name}"));
    stdout(&second.command("restore --from").arg(first.shell.folder.path().join("backup")).output().unwrap());
    for nginx in [&first, &second] {
        assert!(nginx.prints(&format!("export --space {name}")) == all);
        assert_eq!(nginx.prints(&format!("post {name}/p/go")), "1500000\n");
        assert_contains(nginx.prints(&format!("logs --space {name}")), "went");
    }
}

#[test]
fn a_watch_is_live_behind_nginx() {
    let nginx = Nginx::before(Shell::new(), "");
    let mut watch = nginx.command("watch --json a").stdout(Stdio::piped()).spawn().unwrap();
    let (sender, lines) = mpsc::channel();
    let output = BufReader::new(watch.stdout.take().unwrap());
    std::thread::spawn(move || output.lines().try_for_each(|line| sender.send(line.unwrap())));
    eventually("the state", || lines.try_recv().ok());
    nginx.prints("put a \"news\"");
    let update = eventually("the update", || lines.try_recv().ok());
    watch.kill().and_then(|()| watch.wait()).unwrap();
    assert_contains(update, "news");
}

#[test]
fn a_watch_polls_behind_an_nginx_that_buffers_and_ends_with_its_space() {
    let nginx = Nginx::before(Shell::new(), "proxy_ignore_headers X-Accel-Buffering;");
    nginx.prints(&format!("put large \"{}\"", "x".repeat(20_000)));
    // Of the second, a part gets through.
    let watches = ["watch --json a", "watch --json a large"].map(|line| {
        let mut watch = nginx.command(line).stdout(Stdio::piped()).spawn().unwrap();
        let (sender, lines) = mpsc::channel();
        let output = BufReader::new(watch.stdout.take().unwrap());
        std::thread::spawn(move || output.lines().try_for_each(|line| sender.send(line.unwrap())));
        (watch, lines)
    });
    for (_, lines) in &watches {
        assert!(eventually("the state", || lines.try_recv().ok()).starts_with(r#"{"seq":"#));
    }
    nginx.prints("put unwatched 1");
    std::thread::sleep(std::time::Duration::from_millis(1_500));
    nginx.prints("put a \"news\"");
    let updates = watches.each_ref().map(|(_, lines)| eventually("the update", || lines.try_recv().ok()));
    nginx.prints(&format!("spaces delete {} --yes", nginx.shell.space.name));
    for ((mut watch, _lines), update) in watches.into_iter().zip(updates) {
        assert!(!eventually("the end", || watch.try_wait().unwrap()).success());
        assert_contains(update, "news");
    }
}

#[test]
fn a_lower_limit_is_found_and_an_import_needs_no_more_rights_for_it() {
    let nginx = Nginx::before(Shell::new(), "client_max_body_size 100k;");
    nginx.shell.write("p.ts", source(&format!("on: {{ go: () => '{}' }}", "x".repeat(200_000))));
    nginx.prints("deploy p.ts");
    let all = documents(500, 800);
    nginx.shell.write("all.jsonl", &all);
    let space = &nginx.shell.space;
    let token = space.token(&["--space", &space.name, "--user", "ada", "--can", "write"]);
    stdout(&nginx.command("import all.jsonl").env("TIDEWELL_TOKEN", token).output().unwrap());
    assert!(nginx.prints("export") == all);
}

#[test]
fn an_upload_serves_one_request_of_its_own_space_and_only_if_it_is_whole() {
    let [own, other] = [(); 2].map(|()| Space::new().as_user("ada", "deploy,read,write"));
    let hash = blake3::hash(b"1234").to_string();
    let add = |space: &Space, offset: &str, part| {
        space.send(&format!("PUT /v1/uploads/{hash}?offset={offset}"), part)
    };
    let put = |space: &Space| {
        let url = format!("{}/v1/spaces/{}/docs/a", space.cluster.urls()[0], space.name);
        let token = space.token(&["--space", &space.name, "--user", "ada", "--can", "deploy,write"]);
        let request = ureq::put(url)
            .header("authorization", format!("Bearer {token}"))
            .header("tidewell-upload", &hash);
        request.config().http_status_as_error(false).proxy(None).build().send("").unwrap().status().as_u16()
    };
    add(&own, "0", "12").is(200);
    assert_eq!(put(&own), 503);
    add(&own, "0", "12").is(200);
    add(&own, "2", "34").is(200);
    assert_eq!([put(&other), put(&own), put(&own)], [503, 200, 503]);
    assert_eq!(own.doc("a"), 1234);

    assert_contains(add(&own.as_user("bob", "write"), "0", "12").fails(403, "forbidden"), "`deploy`");
    add(&own, "-1", "12").fails(400, "bad_request");
    add(&own, &u64::MAX.to_string(), "12").fails(413, "limit_exceeded");
    own.send("PUT /v1/uploads/mine", "12").fails(400, "bad_request");
    own.send_with("PUT docs/a", &[("tidewell-upload", &hash)], "1").fails(400, "bad_request");
}

#[test]
fn a_command_goes_through_the_proxy_of_its_urls_scheme_unless_its_host_is_exempt() {
    let dir = tempfile::tempdir().unwrap();
    let tls = std::sync::Arc::new(over_tls(
        dir.path(),
        ["1", "2"].map(|it| response("200 OK\r\ncontent-length: 1", it)).into(),
    ));
    let direct = tls.clone();
    let secure = format!("https://{}", address_of(move |stream, _| direct(stream, 0)));
    let plain = address_of(|mut stream, _| {
        read_head(&stream);
        stream.write_all(&response("200 OK", "1")).unwrap();
    });
    // It plays the node itself, and answers 2.
    let proxy = address_of(move |mut stream, _| {
        let lines = BufReader::new(&stream).lines().map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        if !head.iter().any(|line| line.ends_with(": Basic YWRhOnBAc3M=")) {
            return stream.write_all(&response("407 Who", "")).unwrap();
        }
        assert!(head[0].starts_with("CONNECT 127.0.0.1:") && !head.concat().contains("Bearer"));
        stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").unwrap();
        tls(stream, 1);
    });
    let get = |url: &str, variables: &[(&str, &str)]| {
        let mut command = command_at(url, &["get", "--space", "s", "a"]);
        command.env("SSL_CERT_FILE", dir.path().join("server.crt")).envs(variables.to_vec()).output().unwrap()
    };
    let login = &*format!("http://ada:p%40ss@{proxy}");
    assert_eq!(stdout(&get(&secure, &[("HTTPS_PROXY", login)])), "2\n");
    assert_eq!(stdout(&get(&secure, &[("https_proxy", login), ("no_proxy", "a.test")])), "2\n");
    assert_eq!(stdout(&get(&secure, &[("HTTPS_PROXY", login), ("NO_PROXY", "a.test, 127.0.0.0/8")])), "1\n");
    assert_eq!(stdout(&get(&secure, &[("HTTP_PROXY", login)])), "1\n");
    assert_eq!(stdout(&get(&format!("http://{plain}"), &[("HTTP_PROXY", login)])), "1\n");
    let refused = stderr(&get(&secure, &[("HTTPS_PROXY", &format!("http://ada:wrong@{proxy}"))]));
    assert!(refused.contains(&proxy) && refused.contains("407") && !refused.contains("wrong"), "{refused}");
    assert_contains(stderr(&get(&secure, &[("ALL_PROXY", &format!("socks5://{proxy}"))])), "NO_PROXY");
}

#[test]
fn no_id_becomes_another_path_behind_an_nginx_that_tidies_paths() {
    let (nginx, other) = (Nginx::before(Shell::new(), ""), Space::new());
    other.put("a", "1");
    for line in ["queue timers --cancel", "queue requests --cancel", "failures dismiss", "failures retry"] {
        let output = nginx.command(&format!("{line} ../../{}", other.name)).output().unwrap();
        assert_eq!(other.doc("a"), 1, "{line}");
        assert_contains(String::from_utf8_lossy(&output.stderr), "not an id");
    }
}

#[test]
fn a_proxys_own_page_settles_nothing() {
    const PAGES: [(&str, &str); 6] = [
        ("200 OK", "<p>Back soon.</p>"),
        ("200 OK", r#"{"message":"Back soon."}"#),
        ("302 Found", ""),
        ("401 Unauthorized", "<p>Sign in.</p>"),
        ("404 Not Found", "<p>No error page.</p>"),
        ("404 Not Found", r#"{"error":{"code":"NotFound","message":"no backend"}}"#),
    ];
    for line in ["put --json --space s a 1", "get --space s a"] {
        let proxy = address_of(|mut stream, number| {
            read_head(&stream);
            let page = PAGES.get(number).map(|(status, body)| crate::requests::response(status, body));
            stream.write_all(&page.unwrap_or_else(|| response("200 OK", r#"{"seq":7}"#))).unwrap();
            stream.shutdown(Shutdown::Write).unwrap();
            let _ = std::io::copy(&mut stream, &mut std::io::sink());
        });
        let output =
            command_at(&format!("http://{proxy}"), &Vec::from_iter(line.split(' '))).output().unwrap();
        assert_contains(stdout(&output), "7");
    }
}

#[test]
fn a_token_that_expires_on_the_way_leaves_the_outcome_open() {
    let token = Space::new().token(&["--space", "s", "--user", "ada", "--can", "write"]);
    let proxy = address_of(|mut stream, _| {
        read_head(&stream);
        let refusal =
            r#"{"error":{"code":"unauthorized","message":"the token has expired","retryable":false}}"#;
        stream.write_all(&response("401 Unauthorized", refusal)).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        let _ = std::io::copy(&mut stream, &mut std::io::sink());
    });
    let mut put = command_at(&format!("http://{proxy}"), &["put", "--space", "s", "a", "1"]);
    assert_contains(stderr(&put.env("TIDEWELL_TOKEN", token).output().unwrap()), "may or may not");
}
