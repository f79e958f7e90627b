//! Where a secret must never be readable: in the answers that programs get, and on disk.

use serde_json::json;

use crate::requests::{Server, caller_on, cluster_that_may_reach};
use crate::support::assert_contains;

#[test]
fn a_secret_is_hidden_in_the_form_in_which_it_was_sent() {
    let server = Server::start(vec!["200 OK".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    let url = format!("http://ada:hunter%402@{}/a/../clé privée?key=\"é\"", server.address);
    space.send("PUT secrets/hook", json!(url)).is(200);
    space.run("hook", json!(null));
    let body = &space.wait_for_items("replies", 1)[0]["body"];
    assert_contains(&server.requests()[0], "GET /cl%C3%A9%20priv%C3%A9e?key=%22%C3%A9%22 HTTP/1.1");
    assert_contains(&server.requests()[0], "authorization: Basic YWRhOmh1bnRlckAy\r\n");
    assert_contains(body, "GET [secret] HTTP/1.1");
    assert_contains(body, "authorization: [secret]");
}
