use tidewell_model::request::{InjectedFault, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::usage::{By, Counts, HOUR, Item, Line, Question, Report};
use tidewell_model::{Epoch, Seq};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

/// One run and one failed query for each item.
fn report(world: &mut World, space: &str, (epoch, number): (Epoch, u64), items: &[(&str, Seq)]) {
    let counts = Counts { runs: 1, failed_queries: 1, ..Counts::default() };
    let item = |&(program, seq)| Item { program: name(program), counts, rests_on: seq, query_failed_at: seq };
    let report =
        Report { epoch, number, hour: world.now.wall / HOUR, items: items.iter().map(item).collect() };
    assert_eq!(world.ok(space, Request::ReportUsage(report.into())), Response::Done);
}

fn lease(world: &mut World, space: &str) -> (Epoch, Seq) {
    let seq = world.post(space).seq;
    (world.status(space).epoch, seq)
}

pub fn fold_once(world: &mut World, space: &str) {
    let (epoch, seq) = lease(world, space);
    report(world, space, (epoch, 1), &[("p", seq)]);
    report(world, space, (epoch, 2), &[("p", seq); 20_000]);
}

fn runs(world: &mut World, by: By, limit: u32) -> Vec<u64> {
    let mut lines = Vec::<(Line, Counts)>::new();
    loop {
        let after = lines.last().map(|it| it.0.clone());
        let question =
            Question { hours: 0..u64::MAX, programs: "".into(), by, with_former_tenants: true, after, limit };
        let page = expect!(Response::Usage, world.ok("a", Request::Usage(question.into())));
        lines.extend(page.items);
        if !page.more {
            return lines.iter().map(|it| it.1.runs).collect();
        }
    }
}

#[test]
fn a_report_counts_once_also_after_its_lease_and_only_as_far_as_that_got() {
    in_every_mode(|world| {
        world.install("a");
        let (epoch, seq) = lease(world, "a");
        (0..2).for_each(|_| report(world, "a", (epoch, 3), &[("p", seq)]));
        world.change_leader();
        world.post("a");
        for number in [3, 9, 7, 9, 7, 3] {
            report(world, "a", (epoch, number), &[("p", seq), ("lost", seq + 1)]);
        }
        assert_eq!(runs(world, By::Program, 9), [3]);
        for _ in 0..4 {
            world.ok("a", Request::InjectFault(InjectedFault::Evict));
            report(world, "a", (epoch, 9), &[("p", seq)]);
        }
        assert_eq!(runs(world, By::Program, 9), [3]);
    });
}

#[test]
fn a_report_counts_though_all_that_its_holder_sends_meanwhile_overtake_it() {
    in_every_mode(|world| {
        world.install("a");
        let (epoch, seq) = lease(world, "a");
        for number in (1..=8).rev().chain(1..=12).chain(1..=12) {
            report(world, "a", (epoch, number), &[("p", seq)]);
        }
        assert_eq!(runs(world, By::Program, 9), [12]);
    });
}

#[test]
fn a_report_counts_however_many_leases_late_until_its_holder_must_have_given_up() {
    in_every_mode(|world| {
        let move_lease = |world: &mut World| {
            world.ok("a", Request::InjectFault(InjectedFault::Evict));
            lease(world, "a")
        };
        world.install("a");
        let first = lease(world, "a");
        let leases = Vec::from_iter((0..20).map(|_| move_lease(world)));
        for &(epoch, seq) in leases.iter().chain(&leases) {
            report(world, "a", (epoch, 1), &[("p", seq)]);
        }
        assert_eq!(runs(world, By::Program, 9), [20]);
        world.jump(HOUR);
        world.pass(1_000);
        for (epoch, seq) in [move_lease(world), first, leases[0]] {
            report(world, "a", (epoch, 1), &[("p", seq)]);
            assert_eq!(runs(world, By::Program, 9), [21]);
        }
    });
}

#[test]
fn folding_keeps_every_count_and_hours_expire_after_35_days() {
    in_every_mode(|world| {
        world.install("a");
        let (epoch, seq) = lease(world, "a");
        for number in 0..210 {
            report(world, "a", (epoch, number + 1), &[("p", seq), ("q", seq), ("q", 0)]);
            if number % 70 == 69 {
                world.jump(48 * HOUR);
            }
        }
        assert!(world.keys(Table::Data, "a", 'R').len() < 48);
        (1..8).for_each(|limit| assert_eq!(runs(world, By::Hour, limit), [70, 140].repeat(3)));
        assert_eq!(runs(world, By::Program, 1), [210, 420]);
        crate::keys::delete(world, "a", "key");
        for (days, hours_left) in [(29, 3), (2, 2), (2, 1), (2, 0)] {
            world.jump(days * 24 * HOUR);
            world.pass(100);
            assert_eq!(runs(world, By::Hour, 9), [70, 140].repeat(hours_left));
            assert_eq!(world.keys(Table::Data, "a", 'U').len(), hours_left);
        }
        assert_eq!(world.keys(Table::Data, "a", 'R'), []);
    });
}

#[test]
fn failed_queries_show_for_an_hour_unless_their_code_has_been_replaced() {
    in_every_mode(|world| {
        let failed =
            |world: &mut World| expect!(Response::Figures, world.ok("a", Request::Figures)).failed_queries;
        world.install("a");
        let (epoch, seq) = lease(world, "a");
        (1..3).for_each(|number| report(world, "a", (epoch, number), &[("p", seq)]));
        for shown in [2, 0] {
            world.jump(HOUR / 2);
            world.pass(10);
            assert_eq!(failed(world), shown);
        }
        world.ok("a", deploy("p", code("mended", &[], &[])));
        report(world, "a", (epoch, 3), &[("p", seq)]);
        assert_eq!((failed(world), runs(world, By::Space, 9)), (0, vec![3]));
    });
}
