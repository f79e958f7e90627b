//! Random graphs, handlers, writes, deploys and faults. `SCHEDULER_SEEDS=FROM..TO` runs other seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_executor::Config;
use tidewell_model::budget::Budget;
use tidewell_model::index::{Ask, Key, Page};
use tidewell_model::request::{LoadFault, QueryCall, Request, Selection};
use tidewell_model::run::ListQuery;
use tidewell_model::watch::Target;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, Json, User};

use crate::followers::{listed, slow_down_waves, told};
use crate::language::{HAS_WORDS, Op, get, id, name, set};
use crate::reference::cycle;
use crate::user::SPACE;
use crate::watchers::Watchers;
use crate::withdrawn::lose_a_race;
use crate::world::{Setup, World};

const PROGRAMS: [&str; 4] = ["p0", "p1", "p2", "p3"];
const DERIVED: [&str; 3] = ["x", "y", "z"];
const INDEXES: [&str; 2] = ["i", "j"];
const DOC_PREFIXES: [&str; 2] = ["a/", "b/"];
const DOCS_EACH: u64 = 5;

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("SCHEDULER_SEEDS") else { return usual };
    let (from, to) = text.split_once("..").expect("FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

struct Dice {
    rng: ChaCha8Rng,
    /// The chance that a read is of a derived value, which sets how common cycles are.
    derived_reads: f64,
    has_indexes: bool,
    /// Some programs follow their own derived values.
    has_triggers: bool,
    /// The shortest prefix that is listed or indexed. Only the empty one holds other documents than those of the dice.
    widest: &'static str,
}

impl Dice {
    fn new(seed: u64) -> Self {
        let mut dice = Self {
            rng: ChaCha8Rng::seed_from_u64(!seed),
            derived_reads: 0.0,
            has_indexes: false,
            has_triggers: false,
            widest: "",
        };
        dice.derived_reads = dice.pick(&[0.1, 0.3, 0.5]);
        dice
    }

    fn below(&mut self, bound: u64) -> u64 {
        self.rng.random_range(0..bound)
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.rng).unwrap()
    }

    fn several<T>(&mut self, most: u64, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..=self.below(most)).map(|_| make(self)).collect()
    }

    fn doc(&mut self) -> DocId {
        id(&format!("{}{}", self.pick(&DOC_PREFIXES), self.below(DOCS_EACH)))
    }

    fn readable(&mut self) -> DocId {
        if !self.rng.random_bool(self.derived_reads) {
            return self.doc();
        }
        id(&format!("@{}/{}", self.pick(&PROGRAMS), self.pick(&DERIVED)))
    }

    fn listing(&mut self) -> ListQuery {
        let near = self.readable();
        let prefix = &near[..self.pick(&[0, 1, 2, near.len() - 1, near.len() - 1])];
        let prefix = if prefix.is_empty() { self.widest } else { prefix };
        let after = (self.below(3) == 0).then(|| near.as_str().into());
        let limit = (self.below(2) == 0).then(|| self.below(4) as u32);
        ListQuery { prefix: prefix.into(), after, limit, reverse: self.below(2) == 0 }
    }

    fn key(&mut self) -> Key {
        let parts: Vec<_> = (0..self.below(3)).map(|_| self.below(2)).collect();
        Key::parse(Json::of(&parts).as_bytes()).unwrap()
    }

    fn index_read(&mut self) -> Op {
        let [after, through] = [2, 3].map(|odds| {
            (self.below(odds) == 0).then(|| (self.key(), (self.below(2) == 0).then(|| self.doc())))
        });
        let (limit, reverse) = (self.pick(&[0, 1, 2, 100]), self.below(2) == 0);
        let list = Ask::List(Page { starts_with: None, after, through, limit, reverse });
        Op::Index(name(self.pick(&INDEXES)), self.key(), if self.below(2) == 0 { Ask::Totals } else { list })
    }

    fn search(&mut self) -> Op {
        let starts_with = Some(self.pick(&["", "100", "101", "102", "1007", "2"]).into());
        let (limit, reverse) = (self.pick(&[1, 2, 100]), self.below(2) == 0);
        let page = Page { starts_with, after: None, through: None, limit, reverse };
        let prefix = Key::parse(self.pick(&["[]", "[]", "[0]"]).as_bytes()).unwrap();
        Op::Index(name(self.pick(&INDEXES)), prefix, Ask::List(page))
    }

    fn watched_query(&mut self) -> Vec<Op> {
        let steps = self.several(2, |dice| match dice.below(4) {
            0 => vec![dice.search()],
            1 => vec![dice.index_read()],
            _ => dice.reads(),
        });
        let user = if self.below(2) == 0 { Op::User } else { Op::IfEven(vec![Op::User]) };
        [steps.concat(), vec![user]].concat()
    }

    /// Some of the documents have words, or several keys.
    fn varied_writes(&mut self) -> Vec<(DocId, Option<Json>)> {
        let mut writes = self.writes();
        for value in writes.iter_mut().flat_map(|(_, value)| value) {
            *value = Json::of(&(self.pick(&[0, HAS_WORDS]) + self.below(15)));
        }
        writes
    }

    fn deploy(&mut self, world: &mut World, program: &str) {
        self.release(program)(world);
    }

    /// Gives what deploys it.
    fn release<'a>(&mut self, program: &'a str) -> impl Fn(&mut World) -> u64 + use<'a> {
        let names = &INDEXES[..if self.has_indexes { self.below(3) as usize } else { 0 }];
        let version = if names.is_empty() { "" } else { self.pick(&["", "", "=1", "=1", "=1", "=4"]) };
        let indexes: Vec<_> = names
            .iter()
            .map(|index| ([index, version].concat(), self.pick(&["a/", "a/", "b/", self.widest])))
            .collect();
        let (derived, own) = (self.derived(), format!("@{program}/"));
        let follows = self.has_triggers && self.below(2) == 0;
        move |world| {
            let indexes = Vec::from_iter(indexes.iter().map(|(index, prefix)| (index.as_str(), *prefix)));
            world.deploy_all(program, &["run"], &indexes, &[own.as_str()][..follows.into()], derived.clone())
        }
    }

    fn reads(&mut self) -> Vec<Op> {
        if self.has_indexes && self.below(3) == 0 {
            return vec![self.index_read()];
        }
        match self.below(20) {
            0..6 => vec![Op::Get(self.readable())],
            6..10 => vec![Op::Try(self.readable())],
            10..12 => vec![Op::Many(self.several(4, Self::readable))],
            12..14 => vec![Op::List(self.listing())],
            14..16 => vec![Op::Modulo(DOCS_EACH), Op::Follow(self.pick(&DOC_PREFIXES))],
            16..18 => vec![Op::IfEven(self.reads())],
            18 => vec![Op::Spin(self.pick(&[1, 1, 2, 30]))],
            _ => vec![Op::Modulo(5), Op::IfEven(vec![Op::Throw])],
        }
    }

    fn derived(&mut self) -> Vec<(&'static str, Vec<Op>)> {
        let names: BTreeSet<_> = self.several(5, |dice| dice.pick(&DERIVED)).into_iter().collect();
        let mut ops =
            || [self.several(3, Self::reads).concat(), vec![Op::Modulo(self.pick(&[2, 3, 1000]))]].concat();
        names.into_iter().map(|name| (name, ops())).collect()
    }

    fn handler(&mut self, world: &World, may_send: bool) -> Vec<Op> {
        let steps = self.several(6, |dice| match dice.below(10) {
            0..3 => vec![Op::Times(7), Op::Add(dice.below(3)), Op::Set(dice.doc())],
            3 => vec![Op::Delete(dice.doc())],
            4 if may_send => {
                vec![world.send_op(dice.pick(&["sink", "away:sink"]), dice.handler(world, false))]
            }
            _ => dice.reads(),
        });
        steps.concat()
    }

    fn writes(&mut self) -> Vec<(DocId, Option<Json>)> {
        let docs: BTreeSet<_> = self.several(3, Self::doc).into_iter().collect();
        docs.into_iter().map(|doc| (doc, (self.below(4) > 0).then(|| Json::of(&self.below(6))))).collect()
    }

    fn selection(&mut self) -> Selection {
        if self.below(3) == 0 {
            return Selection::List {
                range: IdRange::under(self.pick(&["@", "@p1/"])),
                limit: self.pick(&[2, 100]),
            };
        }
        let mut ids = self.several(3, Self::readable);
        ids.push(id(&format!("@{}/x", self.pick(&PROGRAMS))));
        if self.below(3) == 0 {
            let prefixes = ["@p1/", ""].map(|prefix| Target::Prefix(prefix.into()));
            return Selection::Targets(ids.into_iter().map(Target::Id).chain(prefixes).collect());
        }
        Selection::Ids(ids)
    }

    fn setup(&mut self, seed: u64) -> Setup {
        let executor = Config {
            memory_budget: self.pick(&[1, 12_000, 1 << 30]),
            budget: Budget::new([0, 30_000, 256 << 20][seed as usize % 3]),
            loads_in_flight: self.pick(&[1, 4096]),
            idle_after: self.pick(&[5, 100, 2_000]),
            ..Config::new(0, 0)
        };
        Setup {
            wave_bytes: Setup::default().wave_bytes,
            space_bytes: u64::MAX,
            seed,
            executor,
            room: self.pick(&[1, 2, 256]),
            steps_per_ms: self.pick(&[1, 3, 50]),
            max_delay: self.pick(&[1, 3, 12]),
            loss: self.pick(&[0.0, 0.0, 0.01, 0.1]),
            short_pages: self.pick(&[0.0, 0.5]),
            busy_permille: if seed.is_multiple_of(2) { 0 } else { 100 },
        }
    }

    fn act(&mut self, world: &mut World) {
        match self.below(100) {
            0..50 => {
                let ops = self.handler(world, true);
                world.try_post(self.pick(&PROGRAMS), ops);
            }
            50..78 => drop(world.commit(SPACE, self.writes())),
            78..85 if self.has_indexes => {
                let args = world.library.steps(self.several(3, Self::reads).concat());
                let user = if self.below(2) == 0 { "ada" } else { "grace" };
                let call = QueryCall {
                    program: name(self.pick(&PROGRAMS)),
                    name: name("ask"),
                    args,
                    user: user.into(),
                };
                world.start_read(SPACE, Selection::Query(Box::new(call)));
            }
            78..92 => drop(world.start_read(SPACE, self.selection())),
            92..98 => {
                let program = self.pick(&PROGRAMS);
                self.deploy(world, program);
            }
            _ => drop(world.request(SPACE, Request::RemoveProgram(name(self.pick(&PROGRAMS))))),
        }
    }

    /// Removes all that derives, and deploys the same again after some writes and reads. No executor may be there.
    fn remove_and_bring_back(&mut self, world: &mut World) {
        let releases = PROGRAMS.map(|program| self.release(program));
        releases.iter().for_each(|deploy| _ = deploy(world));
        world.run_for(self.pick(&[20, 500]));
        if self.below(2) == 0 {
            let until = world.now + 3_000;
            world.nodes.iter_mut().for_each(|node| node.paused_until = until);
            world.run_for(2_900);
        }
        PROGRAMS.iter().for_each(|program| _ = world.request(SPACE, Request::RemoveProgram(name(program))));
        world.commit(SPACE, self.writes());
        world.run_for(self.below(4));
        world.start_read(SPACE, self.selection());
        world.run_for(self.below(4));
        releases.iter().for_each(|deploy| _ = deploy(world));
    }

    fn harm(&mut self, world: &mut World) {
        let (node, prefix) = (self.below(2) as usize, self.pick(&["a/", "b/1", "@p1/", "@"]));
        let prefix = if self.has_indexes && prefix == "@" { "@#" } else { prefix };
        match self.below(12) {
            0..3 => world.evict(),
            3 => world.restart_executor(node),
            4 => world.nodes[node].paused_until = world.now + self.pick(&[50, 2_000]),
            5 => world.change_leader(),
            6 => world.fault(prefix, LoadFault::Delay(self.pick(&[10, 200]))),
            7 => world.fault(prefix, LoadFault::Flaky(100)),
            8 if self.below(3) == 0 => world.fault(prefix, LoadFault::Fail),
            _ => world.clear_faults(),
        }
    }
}

#[test]
fn results_reads_and_derived_values_equal_a_serial_replay_through_faults() {
    seeds(0..400).for_each(|seed| act_and_harm(seed, false));
}

#[test]
fn indexes_and_queries_equal_an_evaluation_from_scratch_through_faults() {
    seeds(0..400).for_each(|seed| act_and_harm(seed, true));
}

fn act_and_harm(seed: u64, has_indexes: bool) {
    let mut dice = Dice { has_indexes, ..Dice::new(seed) };
    let mut setup = dice.setup(seed);
    if has_indexes && dice.below(2) == 0 {
        setup.executor.derived_bytes = 100;
    }
    let mut world = World::new(setup);
    world.deploy_plain(&["sink", "away:sink"]);
    if has_indexes && dice.below(4) == 0 {
        world.put_all((0..100).map(|n| (format!("a/{n}"), Json::of(&(100 + n)))));
    }
    PROGRAMS.iter().for_each(|program| dice.deploy(&mut world, program));
    let (pause, calm) = (dice.pick(&[1, 4, 30]), dice.pick(&[15, 60, 10_000]));
    for _ in 0..300 {
        dice.act(&mut world);
        if dice.below(calm) == 0 {
            dice.harm(&mut world);
        }
        world.run_for(dice.below(pause + 1));
    }
    world.finish();
}

#[test]
fn watched_queries_show_only_committed_results_of_their_own_and_reach_the_last_through_faults() {
    let (mut updates, mut unchanged) = (0, 0);
    for seed in seeds(0..100) {
        let mut dice = Dice { has_indexes: true, ..Dice::new(seed) };
        let mut setup = dice.setup(seed);
        setup.executor.derived_bytes = dice.pick(&[100, 4 << 20]);
        let (mut world, mut watchers) = (World::new(setup), Watchers::default());
        world.deploy_plain(&["sink", "away:sink"]);
        PROGRAMS.iter().for_each(|program| dice.deploy(&mut world, program));
        for _ in 0..8 {
            let args = world.library.steps(dice.watched_query());
            let [one, other] = [(); 2].map(|()| dice.pick(&PROGRAMS));
            for (program, user) in [(one, "ada"), (one, "grace"), (other, "ada")] {
                watchers.add(program, &args, user);
            }
            watchers.add(one, &args, User::with_claims("ada".into(), &Json::from_compact(r#"{"a":1}"#)));
        }
        let (pause, calm) = (dice.pick(&[4, 100, 200]), dice.pick(&[15, 60, 10_000]));
        for _ in 0..100 {
            match dice.below(12) {
                0..3 => drop(world.commit(SPACE, dice.varied_writes())),
                3 => watchers.reach(dice.below(24) as usize),
                _ => dice.act(&mut world),
            }
            if dice.below(calm) == 0 {
                dice.harm(&mut world);
            }
            watchers.run_for(&mut world, dice.below(pause + 1));
        }
        world.clear_faults();
        world.setup.loss = 0.0;
        watchers.run_until_current(&mut world);
        // Now each must hear of a change without asking.
        for _ in 0..2 {
            world.commit(SPACE, dice.varied_writes());
            watchers.run_for(&mut world, 2_000);
            assert!(watchers.are_current(&mut world), "seed {seed}: a watcher was not told");
        }
        (updates, unchanged) = (updates + watchers.updates().sum::<usize>(), unchanged + watchers.unchanged);
        world.finish();
    }
    assert!(updates > 0 && unchanged > 0);
}

#[test]
fn triggers_hear_of_each_change_of_a_derived_value_once_and_of_nothing_else() {
    seeds(0..300).for_each(|seed| follow_and_harm(seed, false));
}

#[test]
fn triggers_hear_of_each_write_through_long_outages() {
    seeds(0..100).for_each(|seed| follow_and_harm(seed, true));
}

fn follow_and_harm(seed: u64, has_outages: bool) {
    let mut dice = Dice { has_indexes: seed.is_multiple_of(3), has_triggers: true, ..Dice::new(seed) };
    let mut setup = dice.setup(seed);
    setup.executor.derived_bytes = dice.pick(&[100, 4 << 20]);
    let mut world = World::new(setup);
    world.deploy_plain(&["sink", "away:sink"]);
    world.deploy_following("ear", &["@"], Vec::new());
    PROGRAMS.iter().for_each(|program| dice.deploy(&mut world, program));
    let (pause, calm, imports) = (dice.pick(&[1, 4, 30]), dice.pick(&[15, 60, 10_000]), dice.pick(&[0, 10]));
    for _ in 0..150 {
        match dice.below(100) {
            0..2 => dice.remove_and_bring_back(&mut world),
            chance if chance < imports => drop(world.commit_as(SPACE, dice.writes(), true)),
            97.. if has_outages => {
                world.clear_faults();
                world.run_for(500);
                world.fault(dice.pick(&["a/", "a/1", "b/1", "@p1/"]), LoadFault::Flaky(10_000));
                world.evict();
                world.commit_as(SPACE, dice.writes(), true);
                world.run_for(dice.pick(&[2_000, 4_000]));
            }
            _ => dice.act(&mut world),
        }
        if dice.below(calm) == 0 {
            dice.harm(&mut world);
        }
        world.run_for(dice.below(pause + 1));
    }
    world.finish();
}

#[test]
fn a_trigger_hears_of_each_state_unless_its_event_says_merged() {
    let (mut whole, mut partial) = (0, 0);
    for seed in seeds(0..100) {
        let mut dice = Dice { has_indexes: seed.is_multiple_of(3), ..Dice::new(seed) };
        let mut setup = Setup { seed, max_delay: dice.pick(&[1, 3]), ..Setup::default() };
        setup.executor.derived_bytes = dice.pick(&[100, 4 << 20]);
        let mut world = World::new(setup);
        world.deploy_plain(&["sink", "away:sink"]);
        world.deploy_following("ear", &["@"], Vec::new());
        PROGRAMS.iter().for_each(|program| dice.deploy(&mut world, program));
        let count = |world: &mut World| {
            world.clear_faults();
            world.run_until("no executor is paused", |world| {
                world.nodes.iter().all(|it| it.paused_until <= world.now)
            });
            world.run_for(600);
            world.settle();
            let merged = world.history.changes(&name(SPACE)).iter().filter(|it| it.merged).count();
            (world.history.steps(&name(SPACE), &world.library, seed) - told(world).len(), merged)
        };
        world.settle();
        for round in 0..12 {
            world.change_leader();
            let (before, has_only_commits) = (count(&mut world), dice.below(3) == 0);
            for _ in 0..dice.pick(&[2, 2, 3, 5]) {
                if has_only_commits {
                    let call = world.commit(SPACE, dice.writes());
                    world.answer(call).unwrap();
                } else {
                    dice.act(&mut world);
                    if dice.below(4) == 0 {
                        dice.harm(&mut world);
                    }
                }
                world.run_for(dice.pick(&[0, 0, 2, 10, 40]));
            }
            let after = count(&mut world);
            assert!(
                after == before || !has_only_commits,
                "seed {seed}: commits did not wait in round {round}"
            );
            (whole, partial) =
                (whole + usize::from(after == before), partial + usize::from(after.0 > before.0));
        }
        world.finish();
    }
    // `finish` has held each event against the states.
    assert!(whole > 0 && partial > 0);
}

/// Few documents, each of which decides what is read next, so that most races are over a value's changing inputs.
#[test]
fn an_event_says_merged_however_runs_and_commits_race_for_a_values_inputs() {
    const DOCS: [&str; 7] = ["which", "a/0", "a/1", "a/2", "b/0", "b/1", "b/2"];
    let (mut plain, mut merged) = (0, 0);
    for seed in seeds(0..300) {
        let mut dice = Dice::new(seed);
        let mut setup = Setup { seed, max_delay: dice.pick(&[1, 3, 10]), ..Setup::default() };
        setup.executor.derived_bytes = dice.pick(&[100, 4 << 20]);
        let mut world = World::new(setup);
        world.deploy_plain(&["writer"]);
        let inner = |more| vec![("v", vec![get("which"), Op::Follow("a/"), Op::Add(more)])];
        world.deploy("q", inner(0));
        world.deploy_following("p", &["@p/"], vec![("v", vec![get("@q/v"), Op::Follow("b/")])]);
        (dice.below(5) == 0).then(|| world.confine("p", 0));
        slow_down_waves(&mut world, dice.pick(&[0, 5, 20]));
        for _ in 0..60 {
            let (doc, value) = (dice.pick(&DOCS), dice.below(3));
            match dice.below(40) {
                0 => world.deploy("q", inner(value)),
                1 => world.change_leader(),
                2 => world.evict(),
                3..20 => _ = world.put(doc, value),
                _ => _ = world.post("writer", vec![Op::Add(value), set(doc)]),
            }
            world.run_for(dice.pick(&[0, 2, 5, 10, 60]));
        }
        world.settle();
        let changes = world.history.changes(&name(SPACE));
        merged += changes.iter().filter(|it| it.merged).count();
        plain += changes.iter().filter(|it| !it.merged).count();
        // It holds each event against the states.
        world.finish();
    }
    assert!(plain > 0 && merged > 0);
}

#[test]
fn stopping_a_confined_program_behind_an_import_leaves_gaps_and_tells_nothing_wrong() {
    let mut gaps = 0;
    for seed in seeds(0..60) {
        let mut dice = Dice { has_indexes: seed.is_multiple_of(3), has_triggers: true, ..Dice::new(seed) };
        let mut setup = dice.setup(seed);
        setup.executor.derived_bytes = dice.pick(&[100, 4 << 20]);
        let mut world = World::new(setup);
        world.deploy_plain(&["sink", "away:sink"]);
        world.deploy_following("ear", &["@"], Vec::new());
        for round in 0..5 {
            world.clear_faults();
            world.settle();
            PROGRAMS.iter().for_each(|program| dice.deploy(&mut world, program));
            for program in PROGRAMS.into_iter().chain(["ear"]).filter(|_| dice.below(3) > 0) {
                world.confine(program, 0);
            }
            world.run_for(dice.pick(&[5, 500]));
            world.fault(dice.pick(&["a/", "a/1", "b/", "@p1/"]), LoadFault::Flaky(11_000));
            world.history.behind_since = Some(world.now);
            world.evict();
            world.commit_as(SPACE, dice.writes(), true);
            for step in 1..=4 {
                match dice.below(4) {
                    0 => _ = world.request(SPACE, Request::RemoveProgram(name(dice.pick(&PROGRAMS)))),
                    1 => _ = world.confine(dice.pick(&PROGRAMS), 4 * round + step),
                    _ => dice.act(&mut world),
                }
                if dice.below(10) == 0 {
                    world.evict();
                }
                world.run_for(dice.pick(&[2, 100, 9_000]));
            }
        }
        gaps += listed(&mut world).len();
        world.finish();
    }
    assert!(gaps > 0);
}

#[test]
fn triggers_hear_of_each_write_through_handovers_between_full_waves() {
    hand_over_between_full_waves(false);
}

#[test]
fn triggers_that_come_and_go_hear_of_no_import() {
    hand_over_between_full_waves(true);
}

fn hand_over_between_full_waves(triggers_change: bool) {
    let mut gaps = 0;
    for seed in seeds(0..100) {
        let mut dice = Dice { has_indexes: seed.is_multiple_of(3), derived_reads: 0.5, ..Dice::new(seed) };
        let mut setup = dice.setup(seed);
        setup.executor.derived_bytes = dice.pick(&[1, 100, 400]);
        let mut world = World::new(setup);
        world.deploy_plain(&["sink", "away:sink"]);
        world.deploy_following("ear", &[dice.pick(&["@", "@p0/", "@p1/x"])], Vec::new());
        PROGRAMS.iter().for_each(|program| dice.deploy(&mut world, program));
        for _ in 0..15 {
            world.clear_faults();
            world.run_for(dice.pick(&[50, 3_000]));
            world.commit(SPACE, dice.writes());
            for _ in 0..8 {
                world.run_for(dice.pick(&[0, 2, 5, 10, 40]));
                if triggers_change && dice.below(4) == 0 {
                    let prefixes = BTreeSet::from_iter(
                        dice.several(2, |dice| dice.pick(&["@", "@p0/", "@p1/x", "@none/"])),
                    );
                    world.deploy_following(
                        dice.pick(&["ear", "ear2"]),
                        &Vec::from_iter(prefixes),
                        Vec::new(),
                    );
                }
                match dice.below(8) {
                    0..2 => dice.act(&mut world),
                    2..4 => drop(world.commit_as(SPACE, dice.writes(), true)),
                    4..6 => world.evict(),
                    _ => {
                        world.fault(dice.pick(&["a/", "a/1", "b/"]), LoadFault::Fail);
                        world.evict();
                    }
                }
            }
        }
        gaps += listed(&mut world).len();
        world.finish();
    }
    assert!(gaps > 0);
}

#[test]
fn triggers_hear_of_each_write_and_of_no_import_after_lost_races() {
    for seed in seeds(0..100) {
        let mut dice = Dice { has_indexes: seed.is_multiple_of(3), widest: "b", ..Dice::new(seed) };
        let mut world = World::new(Setup { seed, max_delay: dice.pick(&[1, 3]), ..Setup::default() });
        world.deploy_plain(&["p"]);
        world.deploy_following("ear", &[dice.pick(&["@", "@p0/", "@p1/x"])], Vec::new());
        PROGRAMS.iter().for_each(|program| dice.deploy(&mut world, program));
        for round in 0..10 {
            world.commit(SPACE, dice.writes());
            world.settle();
            let (earlier, has_writes) = (told(&world).len(), dice.below(2) == 0);
            world.fault(dice.pick(&["a/", "a/1", "b/"]), LoadFault::Fail);
            world.evict();
            let steps = dice.several(3, |dice| vec![Op::Add(dice.below(3)), Op::Set(dice.doc())]);
            lose_a_race(&mut world, steps.concat(), &["guard"]);
            for _ in 0..4 {
                world.run_for(dice.pick(&[0, 2, 10, 40]));
                match dice.below(6) {
                    0..2 if has_writes => drop(world.commit(SPACE, dice.writes())),
                    2 => world.evict(),
                    _ => drop(world.commit_as(SPACE, dice.writes(), true)),
                }
            }
            world.run_for(100);
            world.clear_faults();
            world.settle();
            assert!(
                has_writes || told(&world).len() == earlier,
                "seed {seed}: an import fired in round {round}"
            );
        }
        world.finish();
    }
}

#[test]
fn a_derived_value_runs_once_and_only_if_something_that_it_read_has_changed() {
    let mut recomputed = 0;
    for seed in seeds(0..100) {
        let mut dice = Dice::new(seed);
        let mut world = World::new(Setup { seed, max_delay: 5, ..Setup::default() });
        PROGRAMS.iter().for_each(|program| world.deploy(program, dice.derived()));
        for _ in 0..20 {
            world.settle();
            if dice.below(3) == 0 {
                world.evict();
            }
            let before = world.history.state(&name(SPACE), &world.library, seed).inputs;
            world.take_started();
            let writes = dice.writes();
            world.commit(SPACE, writes.clone());
            world.settle();
            let mut after = world.history.state(&name(SPACE), &world.library, seed);
            let started = world.take_started();
            assert_eq!(started.len(), BTreeSet::from_iter(&started).len(), "seed {seed}: {started:?}");
            recomputed += started.len();
            for derived in started {
                let had_cause = before[derived.as_str()].iter().any(|(question, old)| {
                    let in_cycle =
                        old.as_ref().map_or(true, |found| found.iter().any(|(_, value)| *value == cycle()));
                    in_cycle
                        || after.ask(question) != *old
                        || writes.iter().any(|(doc, _)| question.covers(doc))
                });
                assert!(had_cause, "seed {seed}: {derived} ran for nothing after {writes:?}");
            }
        }
        world.finish();
    }
    assert!(recomputed > 0);
}
