//! How often watched queries run, and who waits for them. `random` checks what they answer.

use tidewell_executor::{Config, WatchMemory};
use tidewell_model::index::{Ask, Key, Page};
use tidewell_model::request::{LoadFault, QueryCall, Request, Selection};
use tidewell_model::subscription::WINDOW_BYTES;
use tidewell_model::{Json, Message};

use crate::language::{Op, get, increment, name, set};
use crate::user::SPACE;
use crate::watchers::Watchers;
use crate::world::{Setup, World};

/// With this version, the first part of a key is the document's number modulo 2.
const INDEX: &[(&str, &str)] = &[("by=2", "docs/")];

fn ask(prefix: &str, ask: Ask) -> Vec<Op> {
    vec![Op::Index(name("by"), Key::parse(prefix.as_bytes()).unwrap(), ask)]
}

fn first(limit: u32) -> Ask {
    Ask::List(Page { starts_with: None, after: None, through: None, limit, reverse: false })
}

fn watch(world: &mut World, queries: Vec<Vec<Op>>) -> Watchers {
    let mut watchers = Watchers::default();
    queries.into_iter().for_each(|ops| watchers.add("p", &world.library.steps(ops), "ada"));
    watchers.run_until_current(world);
    world.take_started();
    watchers
}

fn runs(world: &mut World) -> usize {
    world.take_started().iter().filter(|run| *run == "query").count()
}

#[test]
fn a_watched_query_runs_once_for_a_change_of_what_it_read_and_for_nothing_else() {
    let mut world = World::default();
    world.put_all([("docs/even".into(), Json::of(&100)), ("docs/odd".into(), Json::of(&101))].into_iter());
    world.deploy_indexed("p", INDEX, vec![("parity", vec![get("docs/odd"), Op::Modulo(2)])]);
    let of_even = [ask("[0]", first(100)), ask("[0]", Ask::Totals), ask("[]", first(1))];
    let others = [ask("[7]", first(100)), vec![get("@p/parity")], vec![get("absent")]];
    let mut watchers = watch(&mut world, [of_even, others].concat());
    for round in 0..100 {
        let odd = 103 + 2 * round;
        if round % 2 == 0 {
            world.put("docs/odd", odd);
        } else {
            world.post("p", vec![Op::Add(odd), set("docs/odd")]);
        }
        world.deploy_plain(&["other"]);
        watchers.run_for(&mut world, 100);
    }
    assert_eq!(runs(&mut world), 0);
    world.put("docs/even", 102);
    watchers.run_for(&mut world, 500);
    assert!(watchers.are_current(&mut world));
    assert_eq!(runs(&mut world), 3);
    world.finish();
}

#[test]
fn no_watcher_hears_that_nothing_has_changed_while_its_index_is_behind() {
    let mut world = World::default();
    world.deploy_indexed("p", INDEX, Vec::new());
    world.settle();
    world.evict();
    let mut watchers = watch(&mut world, vec![ask("[0]", first(100)), ask("[1]", first(100))]);
    world.fault("@#p/#by/d", LoadFault::Flaky(4_000));
    world.put("docs/new", 100);
    watchers.unchanged = 0;
    watchers.reach_all();
    watchers.run_for(&mut world, 3_900);
    assert_eq!((watchers.unchanged, watchers.updates().max()), (0, Some(1)));
    watchers.run_until_current(&mut world);
    assert_eq!(runs(&mut world), 1);
    world.finish();
}

#[test]
fn a_costly_value_does_not_rest_while_a_watched_query_reads_it() {
    let mut world = World::default();
    world.deploy("p", vec![("costly", vec![get("input"), Op::Spin(200)])]);
    let mut watchers = watch(&mut world, vec![vec![get("@p/costly")]]);
    for round in 1..=5 {
        world.put("input", round as u64);
        watchers.run_for(&mut world, 300);
        assert!(watchers.updates().eq([1 + round]));
    }
    world.finish();
}

#[test]
fn an_event_waits_for_few_of_the_reruns_that_it_causes_and_each_watcher_still_gets_updates() {
    const WATCHERS: usize = 1_000;
    let mut world = World::new(Setup { steps_per_ms: 3, ..Setup::default() });
    world.deploy_plain(&["p"]);
    let mut watchers = watch(&mut world, vec![vec![get("hot")]; WATCHERS]);
    for _ in 0..200 {
        let events = [(); 2].map(|()| world.post("p", increment("hot")));
        while !world.is_done(&events[0]) {
            watchers.run_for(&mut world, 1);
        }
        let runs = runs(&mut world);
        assert!(runs < WATCHERS / 3, "it waited for {runs} runs");
    }
    assert!(watchers.updates().all(|updates| updates > 3));
    watchers.run_until_current(&mut world);
    world.finish();
}

#[test]
fn slow_watched_queries_get_through_writes_that_never_pause_and_hold_up_few_of_them() {
    for is_direct in [true, false] {
        let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
        world.deploy_plain(&["p"]);
        let mut watchers = watch(&mut world, vec![vec![get("hot"), Op::Spin(30)]; 10]);
        let mut prompt = 0;
        for round in 1..=600 {
            let write = is_direct.then(|| world.put("hot", round));
            let event = (!is_direct).then(|| world.post("p", increment("hot")));
            watchers.run_for(&mut world, 15);
            let is_answered = write.is_some_and(|call| world.answers.contains_key(&call));
            prompt += usize::from(is_answered || event.is_some_and(|event| world.is_done(&event)));
        }
        let updates = Vec::from_iter(watchers.updates());
        assert!(
            prompt > 450 && updates.iter().all(|it| *it > 2),
            "{is_direct}: {prompt} of 600, {updates:?}"
        );
        world.finish();
    }
}

/// The query is so slow that it is favoured. The write comes just before its answer would, while that rides with a wave.
#[test]
fn a_favoured_watchers_answer_holds_the_write_that_overtook_its_wave() {
    let time_to_an_update = |writes_at| {
        let mut world = World::new(Setup { steps_per_ms: 1, max_delay: 10, ..Setup::default() });
        world.deploy_indexed("p", INDEX, Vec::new());
        world.settle();
        world.evict();
        let query = [vec![get("input"), Op::Spin(300)], ask("[]", Ask::Totals)].concat();
        let mut watchers = watch(&mut world, vec![query]);
        world.fault("@#p/#by/d", LoadFault::Flaky(3_000));
        world.put("input", 1);
        let mut time = 0;
        while watchers.updates().eq([1]) {
            assert!(time < 8_000, "no update");
            if time % 8 == 0 {
                world.post("p", increment("other"));
            }
            if writes_at == Some(time) {
                world.put("docs/new", 100);
            }
            watchers.run_for(&mut world, 1);
            time += 1;
        }
        watchers.run_until_current(&mut world);
        world.finish();
        time
    };
    let undisturbed = time_to_an_update(None);
    (undisturbed - 50..undisturbed).for_each(|time| _ = time_to_an_update(Some(time)));
}

/// It reads its user only while `mode` is even, and then fails for half of them.
fn at_times_personal() -> Vec<Op> {
    vec![get("mode"), Op::IfEven(vec![Op::User, Op::IfEven(vec![Op::Throw])])]
}

fn users() -> impl Iterator<Item = String> {
    (1..=20).map(|length| "u".repeat(length))
}

#[test]
fn equal_watches_share_each_run_that_does_not_read_its_user() {
    let (mut world, mut watchers) = (World::default(), Watchers::default());
    world.deploy_plain(&["p"]);
    let args = world.library.steps(at_times_personal());
    users().chain(users()).for_each(|user| watchers.add("p", &args, user));
    watchers.run_until_current(&mut world);
    assert_eq!(runs(&mut world), 20);
    // The users' own runs begin together, before the first can show that one would do.
    for (mode, expected) in [(1, 1..=20), (3, 1..=1), (4, 20..=20), (6, 20..=20), (7, 1..=20), (9, 1..=1)] {
        world.put("mode", mode);
        watchers.run_for(&mut world, 200);
        assert!(watchers.are_current(&mut world) && expected.contains(&runs(&mut world)), "{mode}");
    }
    world.finish();
}

#[test]
fn equal_calls_that_wait_together_share_a_run_that_does_not_read_its_user() {
    let mut world = World::new(Setup { steps_per_ms: 1, ..Setup::default() });
    world.deploy_plain(&["p"]);
    let args = world.library.steps([vec![Op::Spin(20)], at_times_personal()].concat());
    for (mode, expected) in [(1, 1), (2, 20)] {
        world.put("mode", mode);
        let before = world.total(|stats| stats.recomputes);
        let calls = users().chain(users()).map(|user| {
            let call =
                QueryCall { program: name("p"), name: name("ask"), args: args.clone(), user: user.into() };
            world.start_read(SPACE, Selection::Query(Box::new(call)))
        });
        Vec::from_iter(calls).into_iter().for_each(|call| _ = world.answer(call).unwrap());
        assert_eq!(world.total(|stats| stats.recomputes) - before, expected);
    }
    world.finish();
}

#[test]
fn a_write_at_any_moment_of_a_watchs_beginning_is_not_missed() {
    for (delay, is_direct) in (0..30).flat_map(|delay| [(delay, true), (delay, false)]) {
        let (mut world, mut watchers) =
            (World::new(Setup { max_delay: 3, ..Setup::default() }), Watchers::default());
        world.deploy_indexed("p", INDEX, Vec::new());
        world.settle();
        for query in [vec![get("docs/new")], vec![crate::language::list("docs/")], ask("[]", first(9))] {
            watchers.add("p", &world.library.steps(query), "ada");
        }
        watchers.run_for(&mut world, delay);
        if is_direct {
            world.put("docs/new", 1);
        } else {
            world.post("p", increment("docs/new"));
        }
        watchers.run_for(&mut world, 300);
        assert!(watchers.are_current(&mut world), "{delay} {is_direct}");
        world.finish();
    }
}

#[test]
fn all_watches_get_an_error_when_their_value_or_index_cannot_catch_up() {
    for fault in [LoadFault::Fail, LoadFault::Flaky(600_000)] {
        let mut world = World::default();
        world.deploy_indexed("p", INDEX, vec![("far", vec![get("docs/new"), Op::Follow("far/")])]);
        world.settle();
        world.evict();
        let both = |n| [vec![get("@p/far"), Op::Add(n)], [ask("[]", first(9)), vec![Op::Add(n)]].concat()];
        let mut watchers = watch(&mut world, (0..30).flat_map(both).collect());
        world.fault("@#p/#by/d", fault);
        world.fault("far/", fault);
        world.put("docs/new", 100);
        watchers.run_for(&mut world, 23_000);
        assert_eq!(watchers.failed.len(), 60, "{fault:?}");
        world.finish();
    }
}

#[test]
fn watches_beyond_the_room_are_refused_and_the_others_go_on() {
    let executor = Config { watch_memory: WatchMemory::new(50_000), ..Config::new(0, 0) };
    let (mut world, mut watchers) = (World::new(Setup { executor, ..Setup::default() }), Watchers::default());
    world.deploy_plain(&["p"]);
    for n in 0..100 {
        watchers.add("p", &world.library.steps(vec![get("doc"), Op::Add(n)]), "ada");
        watchers.run_for(&mut world, 5);
    }
    world.put("doc", 1);
    watchers.run_for(&mut world, 200);
    assert!((30..70).contains(&watchers.failed.len()), "{:?}", watchers.failed);
    assert!(
        watchers.updates().enumerate().all(|(nth, updates)| updates == 2 || watchers.failed.contains(&nth))
    );
    world.finish();
}

/// Adds watches up to the first that is refused, which then leaves.
fn full_room() -> (World, Watchers) {
    let executor = Config { watch_memory: WatchMemory::new(50_000), ..Config::new(0, 0) };
    let (mut world, mut watchers) = (World::new(Setup { executor, ..Setup::default() }), Watchers::default());
    world.deploy_plain(&["p"]);
    for n in 0..100 {
        watchers.add("p", &world.library.steps(vec![get("doc"), Op::Add(n)]), "ada");
        watchers.run_for(&mut world, 20);
        if watchers.failed.pop_first().is_some() {
            watchers.remove_last();
            return (world, watchers);
        }
    }
    panic!("the room has no end");
}

#[test]
fn watches_that_fill_the_room_outlive_their_subscription() {
    let (mut world, mut watchers) = full_room();
    watchers.subscribe_anew();
    world.put("doc", 1);
    watchers.run_for(&mut world, 200);
    assert!(watchers.failed.is_empty() && watchers.are_current(&mut world), "{:?}", watchers.failed);
    world.finish();
}

#[test]
fn a_watch_that_is_not_current_after_a_minute_behind_costly_ones_has_ended() {
    let (mut world, mut watchers) =
        (World::new(Setup { steps_per_ms: 1, ..Setup::default() }), Watchers::default());
    world.deploy_plain(&["p"]);
    for n in 0..150 {
        watchers.add("p", &world.library.steps(vec![Op::Spin(600), Op::Add(n)]), "ada");
    }
    watchers.run_for(&mut world, 62_000);
    let silent = watchers.updates().enumerate().filter(|it| it.1 == 0 && !watchers.failed.contains(&it.0));
    assert_eq!(silent.count(), 0);
    assert!(watchers.updates().sum::<usize>() > 20);
    world.finish();
}

#[test]
fn a_gateway_that_acknowledges_nothing_gets_one_window_and_later_the_last_results() {
    let mut world = World::default();
    world.deploy_plain(&["p"]);
    let mut watchers = watch(&mut world, vec![vec![get("doc"), Op::Pad(500_000)]; 20]);
    watchers.run_for(&mut world, 1_100);
    for round in 1..=5 {
        world.put("doc", round);
        world.run_for(200);
    }
    let pushed: u64 = world.results.iter().map(|push| push.bytes).sum();
    assert!((WINDOW_BYTES..WINDOW_BYTES + (2 << 20)).contains(&pushed), "{pushed}");
    watchers.run_for(&mut world, 4_000);
    assert!(watchers.are_current(&mut world) && watchers.updates().all(|updates| updates <= 3));
    world.finish();
}

#[test]
fn long_watched_queries_keep_no_room_for_paused_runs_while_their_spaces_waves_get_no_answer() {
    let mut world = World::new(Setup { room: 2, steps_per_ms: 1, ..Setup::default() });
    world.deploy("p", vec![("v", vec![get("n")])]);
    let holder = world.holder();
    let neighbour = (0..20).map(|n| format!("other{n}:p")).find(|program| {
        world.deploy_plain(&[program]);
        world.run(program, Vec::new());
        world.status(&program[..program.len() - 2]).executor == world.status(SPACE).executor
    });
    let long = (0..4).map(|n| vec![get("doc"), Op::Spin(300), Op::Add(n)]);
    let mut watchers = watch(&mut world, long.collect());
    world.put("doc", 1);
    watchers.run_for(&mut world, 50);
    world.filter = Box::new(|message| {
        let is_lost = matches!(message, Message::Call { space, request: Request::Wave(_), .. } if space.as_str() == SPACE);
        (!is_lost).then_some(0)
    });
    for _ in 0..2 {
        world.post("p", increment("n"));
        watchers.run_for(&mut world, 50);
    }
    let event = world.post(&neighbour.unwrap(), vec![Op::Spin(10)]);
    watchers.run_for(&mut world, 8_000);
    assert!(world.is_done(&event) && world.holder() == holder);
    world.filter = Box::new(|_| Some(0));
    world.finish();
}
