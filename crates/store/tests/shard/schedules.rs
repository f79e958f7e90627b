//! Programs' schedules.

use std::sync::Arc;

use tidewell_model::backlog::PendingKind;
use tidewell_model::bounds::BoundsChange;
use tidewell_model::event::Source;
use tidewell_model::program::Code;
use tidewell_model::request::{CodeRef, Request, Response};
use tidewell_model::schedule::Schedule;
use tidewell_model::storage::Table;
use tidewell_model::{Doubt, ErrorCode, EventErrorCode, Proven};

use crate::damage::spoil;
use crate::expect;
use crate::shorthand::*;
use crate::timers::HOUR;
use crate::world::*;

const MINUTE: u64 = 60_000;
/// A midnight. The tests count minutes from here.
const START: u64 = 30_000 * 24 * HOUR;
const NONE: [u64; 0] = [];

pub fn ticking(cron: &str) -> Arc<Code> {
    let mut code = Arc::unwrap_or_clone(code(cron, &[], &[]));
    code.manifest.schedules =
        vec![Schedule { stream: name("add"), cron: cron.into(), time_zone: "UTC".into() }];
    Arc::new(code)
}

fn each_minute(scenario: impl Fn(&mut World)) {
    in_every_mode(|world| {
        world.now.wall = START;
        world.ok("a", deploy("p", ticking("* * * * *")));
        scenario(world);
    });
}

fn change(world: &mut World, code: Option<CodeRef>, is_paused: Option<bool>) {
    let (bounds, (config, accept_from, annotation)) =
        (BoundsChange { is_paused, ..Default::default() }, Default::default());
    world.ok("a", Request::Deploy { program: name("p"), code, config, accept_from, annotation, bounds });
}

fn go_to(world: &mut World, minute: u64) {
    world.now.wall = world.now.wall.max(START + minute * MINUTE);
    world.pass(300);
}

/// Fails the ticks that are pending by then, and returns when they were due.
fn ticks_by(world: &mut World, minute: u64) -> Vec<u64> {
    go_to(world, minute);
    let pending = world.pending("a").len();
    let run = |_| world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![]);
    let events = Vec::from_iter((0..pending).map(run));
    let ticks = events.iter().filter(|event| event.source == Source::Schedule);
    let due = ticks.map(|tick| tick.payload.to_string().replace(|it: char| !it.is_ascii_digit(), ""));
    due.map(|due| (due.parse::<u64>().unwrap() - START) / MINUTE).collect()
}

fn listed(world: &mut World) -> Vec<u64> {
    let request = Request::Pending { kind: PendingKind::Schedules, after: None, limit: 9 };
    expect!(Response::Pending, world.ok("a", request))
        .items
        .iter()
        .map(|it| (it.due - START) / MINUTE)
        .collect()
}

#[test]
fn failed_runs_stop_no_schedule_and_missed_ticks_make_one() {
    each_minute(|world| {
        assert_eq!((ticks_by(world, 0), listed(world)), (vec![], vec![1]));
        assert_eq!([1, 1, 2, 50, 50, 51].map(|by| ticks_by(world, by)).concat(), [1, 2, 3, 51]);
    });
}

#[test]
fn a_tick_waits_for_the_one_before_and_for_no_other_event() {
    each_minute(|world| {
        world.post("a");
        (1..=9).for_each(|minute| go_to(world, minute));
        change(world, None, None);
        assert_eq!(ticks_by(world, 9), [1]);
        world.pass(5_000);
        assert_eq!((ticks_by(world, 9), listed(world)), (vec![2], vec![10]));
    });
}

#[test]
fn a_deploy_neither_loses_a_tick_that_is_due_nor_repeats_one() {
    for (cron, next) in [("* * * * *", 2), ("1,30 * * * *", 30)] {
        each_minute(|world| {
            world.now.wall = START + MINUTE + 1;
            world.ok("a", deploy("p", ticking(cron)));
            assert_eq!(ticks_by(world, 1), [1]);
            world.now.wall = START + MINUTE - 500;
            world.change_leader();
            for is_paused in [None, Some(true), Some(false)] {
                change(world, None, is_paused);
            }
            assert_eq!((ticks_by(world, 1), listed(world)), (vec![], vec![next]));
        });
    }
}

#[test]
fn a_changed_schedule_does_not_tick_at_a_time_that_only_the_old_one_had() {
    each_minute(|world| {
        world.now.wall = START + MINUTE + 1;
        world.ok("a", deploy("p", ticking("30 * * * *")));
        assert_eq!((ticks_by(world, 1), listed(world)), (vec![], vec![30]));
    });
}

#[test]
fn a_cron_that_is_changed_after_the_clocks_went_back_repeats_no_tick() {
    each_minute(|world| {
        assert_eq!(ticks_by(world, 1), [1]);
        world.now.wall = START + MINUTE - 4_000;
        world.change_leader();
        world.ok("a", deploy("p", ticking("0-59 * * * *")));
        assert_eq!(ticks_by(world, 1), NONE);
    });
}

#[test]
fn schedules_follow_upgrades_rollbacks_pauses_and_removal() {
    each_minute(|world| {
        let upgrade = || Request::Upgrade { from: ticking("* * * * *").hash, to: ticking("*/10 * * * *") };
        world.ok("a", upgrade());
        assert_eq!((ticks_by(world, 5), listed(world)), (vec![], vec![10]));
        change(world, Some(CodeRef::Previous), None);
        assert_eq!(ticks_by(world, 6), [6]);
        change(world, None, Some(true));
        world.ok("a", upgrade());
        assert_eq!([ticks_by(world, 25), listed(world)], [NONE; 2]);
        change(world, None, Some(false));
        assert_eq!(ticks_by(world, 30), [30]);
        world.ok("a", Request::RemoveProgram(name("p")));
        assert_eq!([ticks_by(world, 99), listed(world)], [NONE; 2]);
        assert_eq!(world.keys(Table::Data, "a", 't'), []);
    });
}

#[test]
fn while_the_time_is_unknown_no_schedule_ticks_or_starts_but_one_can_be_kept_or_paused() {
    each_minute(|world| {
        world.now.is_unknown = true;
        assert_eq!(ticks_by(world, 2), NONE);
        assert_eq!(code_of(world.call("a", deploy("q", ticking("30 * * * *")))), ErrorCode::Unavailable);
        change(world, None, None);
        world.now.is_unknown = false;
        assert_eq!(ticks_by(world, 2), [1]);
        world.now.is_unknown = true;
        change(world, None, Some(true));
        assert_eq!(listed(world), NONE);
    });
}

#[test]
fn a_cron_that_is_changed_by_a_slow_clock_in_a_doubt_repeats_no_tick() {
    for doubt in [Doubt { later: 4_500, ..Doubt::NONE }, Doubt { proven: Proven::Neither, ..Doubt::NONE }] {
        each_minute(|world| {
            assert_eq!(ticks_by(world, 1), [1]);
            (world.now.wall, world.now.doubt) = (START + MINUTE - 4_000, doubt);
            world.ok("a", deploy("p", ticking("0-59 * * * *")));
            (world.now.wall, world.now.doubt) = (START + MINUTE + 2_000, Doubt::NONE);
            assert_eq!([1, 2].map(|by| ticks_by(world, by)), [vec![], vec![2]]);
        });
    }
}

#[test]
fn a_tick_that_a_fast_clock_has_fired_in_a_doubt_is_not_repeated_by_a_changed_cron() {
    each_minute(|world| {
        (world.now.wall, world.now.doubt) = (START + MINUTE + 3_000, Doubt { earlier: 3_000, ..Doubt::NONE });
        assert_eq!(ticks_by(world, 1), [1]);
        (world.now.wall, world.now.doubt) = (START + MINUTE - 300, Doubt::NONE);
        world.ok("a", deploy("p", ticking("0-59 * * * *")));
        assert_eq!([1, 2].map(|by| ticks_by(world, by)), [vec![], vec![2]]);
    });
}

#[test]
fn a_deploy_mends_a_malformed_schedule_and_does_not_double_it() {
    for (table, tag, losses) in [(Table::Queues, 's', 1), (Table::Data, 't', 0)] {
        each_minute(|world| {
            spoil(world, table, "a", tag);
            go_to(world, losses);
            assert_eq!(world.failures("a").len() as u64, losses);
            change(world, None, None);
            assert_eq!((ticks_by(world, 2), listed(world)), (vec![1 + losses], vec![3]));
        });
    }
}

#[test]
fn a_tick_waits_for_the_one_from_before_a_pause() {
    each_minute(|world| {
        for minute in 1..4 {
            go_to(world, minute);
            assert_eq!(world.pending("a").len(), 1);
            change(world, None, Some(true));
            change(world, None, Some(false));
        }
        assert_eq!([ticks_by(world, 3), ticks_by(world, 4)], [[1], [4]]);
    });
}

#[test]
fn a_schedule_that_is_resumed_after_the_clocks_went_back_repeats_no_tick() {
    each_minute(|world| {
        assert_eq!([1, 2, 3].map(|by| ticks_by(world, by)), [[1], [2], [3]]);
        world.now.wall = START + MINUTE + 1;
        change(world, None, Some(true));
        change(world, None, Some(false));
        assert_eq!([3, 4].map(|by| ticks_by(world, by)), [vec![], vec![4]]);

        world.now.wall = START + MINUTE + 1;
        world.install("a");
        world.ok("a", deploy("p", ticking("* * * * *")));
        assert_eq!(ticks_by(world, 2), [2]);
    });
}

#[test]
fn nor_does_one_that_is_changed_then_in_a_doubt_or_after_another_has_ticked() {
    for is_in_a_doubt in [false, true] {
        each_minute(|world| {
            assert_eq!([1, 2, 3, 4].map(|by| ticks_by(world, by)), [[1], [2], [3], [4]]);
            world.now.wall = START + 1;
            if is_in_a_doubt {
                world.now.doubt = Doubt { later: 2_000, ..Doubt::NONE };
            } else {
                world.ok("a", deploy("q", ticking("1 * * * *")));
                assert_eq!(ticks_by(world, 1), [1]);
            }
            world.ok("a", deploy("p", ticking("0-59 * * * *")));
            world.now.doubt = Doubt::NONE;
            assert_eq!([2, 4, 5].map(|by| ticks_by(world, by)), [vec![], vec![], vec![5]], "{is_in_a_doubt}");
        });
    }
}

/// Clocks that were all ahead and are set right look the same, so those ticks are skipped then too.
#[test]
fn a_schedule_gets_no_tick_for_a_pause_in_which_all_machines_slept_if_their_clocks_then_go_back() {
    each_minute(|world| {
        change(world, None, Some(true));
        world.now.wall = START + HOUR;
        change(world, None, Some(false));
        world.now.wall = START + 1;
        assert_eq!([60, 61].map(|by| ticks_by(world, by)), [vec![], vec![61]]);
    });
}

#[test]
fn a_schedule_that_is_deployed_after_the_clocks_went_back_can_be_changed_at_once() {
    each_minute(|world| {
        assert_eq!(ticks_by(world, 90), [1]);
        world.now.wall = START + MINUTE + 1;
        world.install("a");
        world.ok("a", deploy("p", ticking("30 * * * *")));
        world.ok("a", deploy("p", ticking("* * * * *")));
        assert_eq!(ticks_by(world, 2), [2]);
    });
}

#[test]
fn an_upgrade_that_would_change_too_many_schedules_is_refused_and_one_that_keeps_them_is_not() {
    let world = &mut World::new(Mode::Warm);
    let with = |source: &str, count: usize| {
        let mut code = Arc::unwrap_or_clone(code(source, &[], &[]));
        let one = ticking("0 0 1 1 *").manifest.schedules[0].clone();
        code.manifest.schedules =
            (0..count).map(|at| Schedule { stream: name(&format!("s{at}")), ..one.clone() }).collect();
        Arc::new(code)
    };
    let [none, half, all] = [with("none", 0), with("half", 16), with("all", 32)];
    (0..1_001).for_each(|number| _ = world.ok("a", deploy(&format!("p{number}"), none.clone())));
    let mut upgrade =
        |from: &Code, to: &Arc<Code>| world.call("a", Request::Upgrade { from: from.hash, to: to.clone() });
    assert_eq!(code_of(upgrade(&none, &all)), tidewell_model::ErrorCode::LimitExceeded);
    upgrade(&none, &half).unwrap();
    upgrade(&half, &all).unwrap();
}
