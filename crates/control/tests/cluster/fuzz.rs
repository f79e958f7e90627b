//! A target for `cargo bolero`. Under `cargo test` it gets a second of random inputs.

use tidewell_control::{Activity, Controller, Foreman, Policy};
use tidewell_model::storage::MemoryTables;

use crate::model::Cluster;

/// Each part of the input goes to a member, a foreman and the controller, which then act on it.
#[test]
fn control_messages() {
    bolero::check!().for_each(|input| {
        let mut cluster = Cluster::with_seeds(&["machine-0", "machine-1", "machine-2"]);
        cluster.found(100);
        let (from, mut member) = cluster.members.pop_first().unwrap();
        let (mut foreman, mut tables) = (Foreman::default(), MemoryTables::default());
        let mut controller =
            Controller::open(0, &mut tables, 1, &cluster.genesis, None, Policy::default()).unwrap().unwrap();
        let report = |group| cluster.groups.get(&group).map(|group| cluster.describe(group));
        for (now, message) in (1_000..).step_by(1_000).zip(input.split_inclusive(|&byte| byte == b'\n')) {
            member.receive(now, from, message);
            member.tick(now, Activity::default);
            foreman.receive(now, from, message, Vec::new);
            foreman.steps(now, report);
            controller.receive(now, &mut tables, from, message);
            controller.plan(now, &mut tables);
        }
    });
}
