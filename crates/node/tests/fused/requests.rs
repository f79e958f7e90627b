//! When the attempts of programs' HTTP requests leave.

use tidewell_model::version::SIXTH;
use tidewell_store::{HttpAnswer, HttpBody, HttpOrder, HttpResult};

use super::*;

const SOURCE: &str = r#"
export default {
  on: { add: (ctx) => void ctx.request("http://hooks.test/", { retry: { forMs: 1000 } }) },
};"#;

/// How long after the first each attempt leaves, if all fail. From 100 ms after the first, nothing commits for `stall`.
fn attempts(stall: Millis) -> Vec<Millis> {
    let (mut store, [space]) = store_and_spaces();
    store.round(
        0,
        [LaneInput::Map(MapChange { cluster_version: Some(SIXTH), ..MapChange::default() }.into())],
    );
    store.call(&space, deploy_of(&sandbox(), SOURCE)).unwrap();
    store.post_all(&[(&space, "", 0)]);
    let mut times = Vec::new();
    for now in (0..6_000).step_by(10) {
        store.has_stuck_disk = times.first().is_some_and(|first| (100..100 + stall).contains(&(now - first)));
        store.now.wall += 10;
        store.serve(10);
        for order in std::mem::take(&mut store.requests) {
            let HttpOrder::Start(job) = order else { continue };
            let result =
                HttpResult::Response { status: 500, headers: Vec::new(), body: HttpBody::Text("".into()) };
            store.host.on_http(Box::new(HttpAnswer::new(job.ticket, result).into()));
            times.push(now);
        }
    }
    times.iter().map(|time| time - times[0]).collect()
}

/// The write that counts an attempt waits for the disk here, as it would for a majority during an election.
#[test]
fn an_attempt_whose_commit_is_slow_does_not_leave_after_its_for_ms() {
    let [usual, slow, stalled] = [0, 500, 2_000].map(attempts);
    assert!(usual.len() == 3 && usual[2] <= 1_000, "{usual:?}");
    assert!(slow.len() > 1 && slow.iter().all(|&it| it <= 1_000), "{slow:?}");
    assert_eq!(stalled, [0]);
}
