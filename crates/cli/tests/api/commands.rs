//! The commands of daily work.

use std::io::Write;
use std::process::Command;

use serde_json::{Value, json};

use crate::shell::Shell;
use crate::support::{BINARY, COUNTER, Space, assert_contains, each, source, stderr, stdout};

#[test]
fn deploy_then_post_then_get() {
    let shell = Shell::new();
    shell.write("counter.ts", format!("\u{feff}{}", source(COUNTER).replace('\n', "\r\n")));
    assert_contains(shell.prints("deploy counter.ts"), "/counter");
    assert_eq!(shell.prints("post counter/add 5 --key k"), "5\n");
    assert_eq!(shell.prints("post counter/add 5 --key k"), "5\n");
    assert_eq!(shell.json(&format!("post {}/counter/add -2", shell.space.name))["result"], 3);
    assert_eq!(shell.prints("get count"), "3\n");
    assert_eq!(shell.json("status")["nodes"].as_array().unwrap().len(), 3);
    assert_contains(shell.prints(&format!("status --space {}", shell.space.name)), "node-");

    shell.write("broken.ts", "\nconst a = ;");
    assert_contains(stderr(&shell.run("deploy broken.ts")), "broken.ts:2:11");
    assert_contains(stderr(&shell.run("post counter/subtract 1")), "subtract");
}

/// A tool that reads JSON numbers as doubles would round these without a word.
#[test]
fn no_command_rounds_a_large_integer() {
    const BIG: &str = "[9007199254740993,-18446744073709551617]";
    let shell = Shell::new();
    shell.write(
        "p.ts",
        source("on: { echo: (ctx, payload) => payload, config: (ctx) => ctx.config, fail() { throw 1 } }"),
    );
    shell.write("in.jsonl", format!(r#"{{"id":"imported","value":{BIG}}}"#));
    shell.prints(&format!("deploy p.ts --config {BIG}"));
    shell.prints(&format!("put written {BIG}"));
    shell.prints("import in.jsonl");
    stderr(&shell.run(&format!("post p/fail {BIG}")));
    let echo = format!("post p/echo {BIG}");
    let lines = [
        "get written",
        "get imported",
        "list",
        "list --json",
        "export",
        "failures --json",
        "post p/config",
        &echo,
    ];
    for line in lines {
        assert_contains(shell.prints(line), BIG);
    }
}

#[test]
fn a_handler_that_changes_one_field_keeps_the_bytes_of_the_others() {
    const REST: &str = r#""eth":1.000000000000000001,"usd":99999999999999.99,"a":[1.50]}"#;
    let shell = Shell::new();
    shell.write("p.ts", source("on: { go(ctx) { const d = ctx.get('d'); d.n++; ctx.set('d', d) } }"));
    shell.prints("deploy p.ts");
    shell.prints(&format!(r#"put d {{"n":0,{REST}"#));
    shell.prints("post p/go null");
    assert_contains(shell.prints("export"), &format!(r#"{{"n":1,{REST}"#));
}

#[test]
fn a_javascript_file_is_deployed_as_javascript() {
    let shell = Shell::new();
    shell.write("p.js", source("on: { go: (ctx, x) => [x<0, 9>(x), String.raw`</script>`] }"));
    shell.prints("deploy p.js");
    assert_eq!(shell.json("post p/go 5")["result"], json!([false, true, "</script>"]));
}

#[test]
fn put_list_and_delete() {
    let shell = Shell::new();
    shell.write("value.json", "{\n  \"a\": 1\n}\n");
    let version = shell.json("put t/1?# @value.json --if-version 0")["seq"].take();
    assert_contains(stderr(&shell.run("put t/1?# 2 --if-version 0")), "version_mismatch");
    assert_contains(stderr(&shell.run("put t/2 word")), "needs quotes");
    shell.prints("put t/3 null");
    assert_eq!(
        shell.json("list t/ --limit 1"),
        json!({ "id": "t/1?#", "version": version, "value": { "a": 1 } })
    );
    shell.prints("delete t/1?#");
    assert_eq!(shell.prints("export"), "{\"id\":\"t/3\",\"value\":null}\n");
}

#[test]
fn an_export_imports_again_across_pages_and_batches() {
    let shell = Shell::alone();
    let lines: String =
        (0..12_000).map(|number| format!("{{\"id\":\"d/{number:05}\",\"value\":[{number}]}}\n")).collect();
    shell.write("saved.jsonl", format!("\u{feff}{}", lines.replace('\n', "\r\n\r\n")));
    assert_eq!(shell.json("import saved.jsonl"), json!({ "imported": 12_000 }));
    assert!(shell.prints("export") == lines);
}

#[test]
fn an_export_of_a_changing_space_is_one_of_its_states() {
    let shell = Shell::alone();
    let lines: String =
        (0..12_000).map(|number| format!("{{\"id\":\"{number:05}\",\"value\":0}}\n")).collect();
    shell.write("saved.jsonl", lines);
    shell.prints("import saved.jsonl");
    let export_while_writing = |line| {
        std::thread::scope(|scope| {
            let export = scope.spawn(|| shell.run(line));
            for number in (1..).take_while(|_| !export.is_finished()) {
                shell
                    .space
                    .send("POST commit", json!({ "set": { "00000": number, "11999": number } }))
                    .is(200);
            }
            export.join().unwrap()
        })
    };
    let export = stdout(&export_while_writing("export"));
    let docs: Vec<Value> = export.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!((docs.len(), &docs[0]["value"]), (12_000, &docs[11_999]["value"]));
    assert_eq!(stdout(&export_while_writing("export --no-snapshot")).lines().count(), 12_000);
}

#[test]
fn an_import_with_a_bad_record_writes_nothing() {
    let shell = Shell::new();
    let good: String = (0..5_000).map(|number| format!("{{\"id\":\"{number}\",\"value\":1}}\n")).collect();
    shell.write("bad.jsonl", good + "{\"id\":\"x\"}\n");
    assert_contains(stderr(&shell.run("import bad.jsonl")), "line 5001");
    shell.write("latin-1.jsonl", b"\n{\"id\":\"caf\xe9\",\"value\":1}");
    assert_contains(stderr(&shell.run("import latin-1.jsonl")), "line 2");
    assert_eq!(shell.prints("list"), "");
}

#[test]
fn failures_and_logs_show_users_text_harmlessly() {
    let shell = Shell::new();
    shell.space.deploy(
        "p",
        r"on: { go(ctx) { if (!ctx.get('ok')) throw new Error('\x1b[2J'); console.log('\x1b[2J'); } }",
    );
    assert_contains(stderr(&shell.run("post p/go")), r"\u{1b}[2J");
    assert_contains(shell.prints("failures"), r"\u{1b}[2J");
    shell.prints(&format!("failures dismiss {}", shell.json("failures")["id"].as_str().unwrap()));
    stderr(&shell.run("post p/go"));
    shell.prints("put ok true");
    shell.prints(&format!("failures retry {}", shell.json("failures")["id"].as_str().unwrap()));
    shell.space.wait_until_drained();
    assert_eq!(shell.prints("failures"), "");
    assert_contains(shell.prints("logs"), r"p: \u{1b}[2J");
    assert_eq!(shell.json("logs")["text"], "\x1b[2J");
}

#[test]
fn the_environment_names_a_cluster_and_its_absence_is_explained() {
    let shell = Shell::new();
    shell.space.put("a", 1);
    let get = |variables: &[(&str, &str)]| {
        let mut command = Command::new(BINARY);
        command.current_dir(&shell.folder).env_clear().envs(variables.iter().copied());
        command.args(["get", "a", "--space", &shell.space.name]).output().unwrap()
    };
    let url = ("TIDEWELL_URL", shell.space.cluster.nodes[2].url.as_str());
    assert_eq!(stdout(&get(&[url, ("TIDEWELL_TOKEN", &shell.space.cluster.token)])), "1\n");
    assert_contains(stderr(&get(&[url, ("TIDEWELL_TOKEN", "wrong")])), "unauthorized");
    assert_contains(stderr(&get(&[url])), "TIDEWELL_TOKEN");
    assert_contains(stderr(&get(&[])), "tidewell cluster up");
}

#[test]
fn an_empty_token_or_url_does_not_stand_for_the_local_clusters() {
    let space = Shell::new().space;
    space.put("a", 1);
    let get = |flags: &[&str], variables: &[(&str, &str)]| {
        let mut command = Command::new(BINARY);
        command.env_clear().envs(variables.iter().copied()).args(["get", "a", "--space", &space.name]);
        command.args(flags).arg("--dir").arg(&space.cluster.dir).output().unwrap()
    };
    assert_eq!(stdout(&get(&[], &[])), "1\n");
    for empty in ["", " \r"] {
        assert_contains(stderr(&get(&["--token", empty], &[])), "the token is empty");
        assert_contains(stderr(&get(&[], &[("TIDEWELL_TOKEN", empty)])), "the token is empty");
        assert_contains(stderr(&get(&["--url", empty], &[])), "the URL is empty");
        assert_contains(stderr(&get(&[], &[("TIDEWELL_URL", empty)])), "the URL is empty");
    }
}

#[test]
fn the_list_of_timers_shows_any_date_and_any_payload() {
    let shell = Shell::new();
    let send = "ctx.send('p/go', [JSON.rawJSON('1e400'), 2n ** 70n], { delayMs: Number.MAX_SAFE_INTEGER })";
    shell.space.deploy("p", &format!("on: {{ go(ctx) {{ {send}; }} }}"));
    shell.space.run("go", "null");
    let table = shell.prints("queue timers");
    assert_contains(&table, "ms after 1970");
    assert_contains(&table, "[1e400,1180591620717411303424]");
}

#[test]
fn a_closed_output_ends_only_the_commands_that_just_print() {
    let shell = Shell::new();
    let unread = |line: &str| {
        let (_, mut writer) = std::io::pipe().unwrap();
        // A process that another test is starting may hold the other end for a moment.
        while writer.write(b" ").is_ok() {}
        let mut command = shell.space.command(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(&shell.folder).stdout(writer).output().unwrap()
    };
    let programs = || each(&shell.space.get("programs").is(200)["programs"], "name");
    shell.write("p.ts", source("on: { boom() { throw new Error('boom'); } }"));
    let entry = json!({ "source": "p.ts" });
    shell.write("tidewell.json", json!({ "space": "s", "programs": { "a": entry, "b": entry } }).to_string());
    stdout(&unread("deploy"));
    assert_eq!(programs(), json!(["a", "b"]));
    assert_contains(stderr(&unread("post --json a/boom")), "boom");
    stdout(&unread("programs remove a b"));
    assert_eq!(programs(), json!([]));
    stdout(&unread("watch"));
}

#[test]
fn a_command_that_follows_a_quiet_space_ends_with_its_reader() {
    let shell = Shell::new();
    shell.write("p.ts", source("on: { go() { console.log('went'); } }"));
    shell.prints("deploy p.ts");
    shell.prints("post p/go");
    for arguments in [["watch", "--json"], ["logs", "--follow"]] {
        let mut child = shell.space.command(&arguments).stdout(std::process::Stdio::piped()).spawn().unwrap();
        std::io::Read::read_exact(&mut child.stdout.take().unwrap(), &mut [0]).unwrap();
        crate::support::eventually("the end", || child.try_wait().unwrap());
        assert!(child.wait().unwrap().success());
    }
}

#[test]
fn a_closed_standard_error_changes_no_exit_status() {
    let (_, mut writer) = std::io::pipe().unwrap();
    while writer.write(b" ").is_ok() {}
    let status = Shell::new().space.command(&["get", "absent"]).stderr(writer).status().unwrap();
    assert_eq!(status.code(), Some(1));
}

#[test]
fn a_command_whose_clock_is_behind_by_the_retention_writes_under_its_own_keys() {
    let shell = Shell::new();
    shell.write("p.ts", source("on: { go(ctx) { ctx.set('n', ctx.get('n') + 1); } }"));
    let run = |line: &str| {
        let mut command = shell.space.command(&Vec::from_iter(line.split(' ')));
        command.current_dir(&shell.folder).envs(crate::clocks::wrong_clock("-3d")).output().unwrap()
    };
    for line in ["deploy p.ts", "put n 1", "post p/go"] {
        stdout(&run(line));
    }
    assert_contains(stderr(&run("post p/go --key 00000000-0001-7000-8000-000000000000")), "key_expired");
    assert_eq!(shell.space.doc("n"), 2);
}

#[test]
fn a_projects_config_may_be_null() {
    let shell = Shell::new();
    shell.write("p.ts", source("on: { go: (ctx) => [ctx.config] }"));
    shell.write(
        "tidewell.json",
        r#"{ "space": "s", "programs": { "p": { "source": "p.ts", "config": null } } }"#,
    );
    shell.prints("deploy");
    assert_contains(shell.prints("post p/go"), "null");
}

#[test]
fn a_project_that_names_a_program_twice_is_refused() {
    let shell = Shell::new();
    shell.write("p.ts", source(COUNTER));
    for again in ["a".into(), format!("{}/a", shell.space.name)] {
        let entry = r#"{ "source": "p.ts" }"#;
        let programs = format!(r#"{{ "a": {entry}, "b": {entry}, "{again}": {entry} }}"#);
        shell.write("tidewell.json", format!(r#"{{ "space": "s", "programs": {programs} }}"#));
        assert_contains(stderr(&shell.run("deploy")), "/a is named twice");
    }
    assert_eq!(shell.space.get("programs").is(200)["programs"], json!([]));
}

#[test]
fn a_url_that_is_left_in_the_shell_sends_no_command_past_the_cluster_that_was_typed() {
    let (typed, other) = (Space::new(), crate::backups::new_space());
    let run = |line: &str, of: &Space| {
        let mut command = typed.command(&Vec::from_iter(line.split(' ')));
        command.env("TIDEWELL_URL", of.cluster.urls().join(",")).env("TIDEWELL_TOKEN", &of.cluster.token);
        command.output().unwrap()
    };
    for line in [&format!("put --space {} stray 1", other.name), "cluster history", "feeds add stray"] {
        assert_contains(stderr(&run(line, &other)), "TIDEWELL_URL does not name the cluster in --dir");
    }
    other.get("docs/stray").fails(404, "not_found");
    stdout(&run("token --signing-key", &other));
    stdout(&run("put meant 1", &typed));
    assert_eq!(typed.doc("meant"), 1);
}
