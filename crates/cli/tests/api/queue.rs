use serde_json::json;

use crate::support::{Space, assert_contains, eventually};

#[test]
fn the_queue_names_the_program_that_waits_and_the_load_it_waits_for() {
    let space = Space::running(
        "on: { look: (ctx) => ctx.get('slow/1'), later(ctx) { ctx.send('p/look', null, { delayMs: 3600000 }); } }",
    );
    let empty = json!({ "programs": [], "targets": [], "delayedSends": 0, "httpRequests": 0 });
    assert_eq!(space.get("queue").is(200), empty);
    space.as_user("ada", "read,write,post,deploy").get("queue").fails(403, "forbidden");

    space.run("later", "null");
    let fault =
        json!({ "kind": "load", "space": space.name, "prefix": "slow/", "mode": "flaky", "ms": 600_000 });
    let (first, queue) = eventually("the wait to show", || {
        // Another test may end all faults at any time.
        space.send("POST /v1/faults", &fault).is(200);
        space.send("POST /v1/faults", json!({ "kind": "evict", "space": space.name })).is(200);
        let first = space.send("POST programs/p/streams/look?wait=1", "null");
        let queue = space.get("queue").is(200);
        (queue["programs"][0]["waitingFor"].to_string().contains("load")).then_some((first, queue))
    });
    assert_eq!(first.status, 202);
    assert_eq!((&queue["programs"][0]["program"], &queue["delayedSends"]), (&json!("p"), &json!(1)));
    assert_eq!(queue["programs"][0]["oldest"]["stream"], "look");
    assert_contains(&queue["programs"][0]["waitingFor"], "slow/1");
}
