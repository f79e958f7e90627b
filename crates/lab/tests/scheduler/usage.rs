//! When a holder reports usage.

use tidewell_model::request::Request;
use tidewell_model::{Message, Now};

use crate::world::{World, clock};

#[test]
fn usage_is_reported_after_13_seconds_though_the_holders_timeouts_are_slow() {
    for pace_percent in [70, 85, 100] {
        let mut world = World::default();
        world.deploy_plain(&["p"]);
        world.run("p", vec![]);
        world.run_for(10);
        let (holder, began) = (world.holder(), world.now);
        let executor = &mut world.nodes[holder].executor;
        let reported_after = (0..20_000).step_by(10).find(|passed| {
            let now = Now { mono: began + passed * pace_percent / 100, ..clock(began + passed) };
            executor.tick(now);
            let mut calls = executor.flush(now);
            calls.any(|(_, it)| matches!(it, Message::Call { request: Request::ReportUsage(_), .. }))
        });
        assert!(reported_after.is_some_and(|it| it.abs_diff(13_000) < 500), "{reported_after:?}");
    }
}
