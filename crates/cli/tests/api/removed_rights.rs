//! Removing a confined program widens no right.

use serde_json::json;

use crate::requests::{Server, caller_on, cluster_that_may_reach};
use crate::support::{COUNTER, Space, assert_contains, eventually, source, stdout};

fn confine_and_remove(space: &Space) {
    space.send("PUT programs/p", json!({ "can": [] })).is(200);
    space.delete("programs/p").is(200);
}

#[test]
fn a_removed_confined_program_comes_back_free_only_if_the_deploy_says_so() {
    let space = Space::running(COUNTER);
    confine_and_remove(&space);
    let refusal =
        space.send("PUT programs/p", json!({ "source": source(COUNTER) })).fails(400, "bad_request");
    assert_contains(refusal, "was confined");
    space.send("PUT programs/p", json!({ "source": source(COUNTER), "can": null })).is(200);
    space.delete("programs/p").is(200);
    space.deploy("p", COUNTER);
    assert_eq!(space.run("add", 1), 1);
}

#[test]
fn a_removed_confined_programs_send_is_not_retried() {
    let space = Space::running("on: { go(ctx) { ctx.send('bank/add', 1); } }");
    space.run("go", "null");
    let retry = format!("POST failures/{}/retry", space.wait_for_failures(1)[0]["id"].as_str().unwrap());
    confine_and_remove(&space);
    space.deploy("bank", COUNTER);
    space.send(&retry, "").fails(403, "forbidden");
}

#[test]
fn a_request_whose_right_was_taken_away_does_not_resume_with_its_programs_removal() {
    let server = Server::start(vec!["503 Busy\r\nretry-after: 3".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    space.run("poke", json!(server.url()));
    eventually("an attempt", || server.requests().pop());
    confine_and_remove(&space);
    assert_eq!(space.wait_for_failures(1)[0]["error"]["code"], "forbidden");
}

#[test]
fn a_restore_gives_a_removed_program_no_right_that_it_had_lost() {
    let space = Space::running_alone(COUNTER);
    let backup = tempfile::tempdir().unwrap();
    let run = |line: &[&str]| {
        stdout(&space.command(&[line, &[backup.path().to_str().unwrap()]].concat()).output().unwrap())
    };
    run(&["backup", "--to"]);
    confine_and_remove(&space);
    run(&["restore", "--space", "alone", "--from"]);
    assert_eq!(space.get("programs/p").is(200)["can"], json!([]));
}
