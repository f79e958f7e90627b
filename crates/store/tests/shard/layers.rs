//! Random deploys, pauses, removals, releases, rollbacks, ends and restores of one space.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::backup::{Plan, PutBack, StoredRow};
use tidewell_model::bounds::{Bounds, BoundsChange, Can, CpuMs};
use tidewell_model::layers::Layer;
use tidewell_model::lineage::{self, Draft, LeftOut};
use tidewell_model::marks::{Field, Marks};
use tidewell_model::program::{Code, Program, common_senders};
use tidewell_model::release::{Release, ReleaseAnswer, ReleaseRequest, ReleasedProgram, Rollouts, Share};
use tidewell_model::request::{CodeRef, Request, Response};
use tidewell_model::settings::Settings;
use tidewell_model::storage::Table;
use tidewell_model::version::{SEVENTH, SIXTH, Version};
use tidewell_model::{ErrorCode, Message, Name, Text};
use tidewell_store::Contents;

use crate::backups::first_page;
use crate::expect;
use crate::shorthand::*;
use crate::world::*;

const PROGRAMS: [&str; 3] = ["p", "q", "r"];
/// The space is `a`.
const PREFIXES: [&str; 2] = ["", "a"];
const RIGHTS: [Field; 3] = [Field::AcceptFrom, Field::Can, Field::Limits];

type Programs = BTreeMap<Name, Program>;

/// The last one needs a right.
fn codes() -> [Arc<Code>; 4] {
    [code("one", &[], &[]), code("two", &[], &[]), code("three", &[], &[]), code("needy", &[], &["a/"])]
}

fn widens(field: Field, old: &Program, new: &Program) -> bool {
    let mut narrow = Layer::of(new);
    narrow.accept_from = Some(common_senders(&new.accept_from, &old.accept_from));
    narrow.bounds = new.bounds.within(&old.bounds);
    narrow.value(field) != Layer::of(new).value(field)
}

pub fn publish(world: &mut World, settings: &mut Settings) {
    *settings = settings.clone().at_revision(settings.revision + 1);
    let (id, settings) = (world.call_id(), Arc::new(settings.clone()));
    world.drive(|shard, context| shard.handle(context, CLIENT, Message::Settle { id, hash: 0, settings }));
}

/// Puts a release for all spaces in force, with this code as `p`.
pub fn release_to_all(world: &mut World, settings: &mut Settings, code: &Code) {
    let program = Program::without_settings(code.hash, code.manifest.clone());
    let programs = [(name("p"), ReleasedProgram { program, may_set_keyed_timers: false })].into();
    world.drive(|shard, context| shard.raise_version(context, SEVENTH));
    lineage::roll_back(settings, SEVENTH, Arc::new(Release::new("".into(), settings.revision + 1, programs)));
    publish(world, settings);
}

/// The steps of the command, as it numbers them.
fn steps_of_a_restore(backup: &[StoredRow], seen: u64, version: Version) -> Vec<(Option<Plan>, PutBack)> {
    let Contents { mut programs, mut layers, release, of_former_tenants, documents, .. } =
        Contents::of(backup.to_vec()).unwrap();
    let names = programs.iter().map(|it| it.name.clone()).collect();
    let mut steps = vec![
        PutBack::Close,
        PutBack::KeepOnly { programs: names, secrets: BTreeSet::new() },
        PutBack::Rows(of_former_tenants.into_iter().chain(release).collect()),
        PutBack::Documents { after: None, documents: documents.into_iter().collect(), is_last: true },
    ];
    steps.extend(programs.drain(..).map(|it| match layers.remove(&it.name).filter(|_| version >= SEVENTH) {
        Some(layers) => PutBack::Layered(it, Box::new(layers)),
        None => PutBack::Program(it),
    }));
    steps.push(PutBack::Open);
    let plan = |number| (version >= SEVENTH).then_some(Plan { seen, needs_vacancy: false, number });
    (1..).map(plan).zip(steps).collect()
}

struct History {
    world: World,
    random: ChaCha8Rng,
    version: Version,
    settings: Settings,
    releases: Vec<Arc<Release>>,
    backups: Vec<Vec<StoredRow>>,
    runs: u64,
    /// As each name last was, also if its program is gone.
    last: Programs,
    /// The settings that the space has been given, which must stay through releases.
    own: BTreeSet<(Name, Field)>,
    /// The bounds that a project has given the space, which must stay until a release names them.
    projects: BTreeSet<(Name, Field)>,
    /// By prefix and number, from version 7.
    left_out: BTreeMap<(Text, u64), LeftOut>,
    /// The prefixes that have had a release for the space which it has not taken, or has left in a restore.
    missed: BTreeSet<&'static str>,
}

impl History {
    fn new(seed: u64, version: Version) -> Self {
        let mut world = World::new([Mode::Warm, Mode::Uncached][seed as usize % 2]);
        world.drive(|shard, context| shard.raise_version(context, version));
        world.put("a", "doc", "1");
        let (settings, releases, backups, runs, last, own, projects, left_out, missed) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            world,
            random,
            version,
            settings,
            releases,
            backups,
            runs,
            last,
            own,
            projects,
            left_out,
            missed,
        }
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all.choose(&mut self.random).unwrap().clone()
    }

    fn sometimes<T>(&mut self, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.random.random_ratio(2, 5).then(|| draw(self))
    }

    fn programs(&mut self) -> Programs {
        let page =
            expect!(Response::Programs, self.world.ok("a", Request::Programs { after: None, limit: 9 }));
        page.items.into_iter().collect()
    }

    /// Each has its program's name for a payload.
    fn timers_of(&mut self, program: &str) -> usize {
        let (keys, payload) = (self.world.keys(Table::Queues, "a", 't'), format!("\"of {program}\""));
        keys.iter().filter(|key| holds(&self.world.disk.tables.0[*key], payload.as_bytes())).count()
    }

    fn any_settings(&mut self) -> (Layer, BoundsChange) {
        let rights: [&[&str]; 4] = [&[], &["read:a/"], &["read:b/"], &["read", "write:a/"]];
        let senders: [&[&str]; 4] = [&[], &["x"], &["y"], &["*"]];
        let config = self.sometimes(|it| json(it.pick(&["{}", r#"{"a":1}"#, r#"{"a":2,"b":1}"#, "7"])));
        let accept_from = self.sometimes(|it| it.pick(&senders).iter().map(|&it| it.into()).collect());
        let can =
            self.sometimes(|it| Can::parse(it.pick(&rights)).ok().filter(|_| it.random.random_ratio(5, 6)));
        let cpu_ms = self.sometimes(|it| CpuMs::new(it.pick(&[10.0, 50.0, 500.0, 0.0])).ok());
        let bounds = Bounds { can: can.clone().flatten(), cpu_ms: cpu_ms.flatten(), is_paused: false };
        (Layer { config, accept_from, bounds }, BoundsChange { can, cpu_ms, ..BoundsChange::default() })
    }

    /// Lets the space take its release, and checks that only what is `named` has widened.
    fn check(&mut self, named: impl Fn(&Name, Field) -> bool) -> Programs {
        self.world.pass(1_200);
        let now = self.programs();
        for (name, new) in &now {
            let Some(old) = self.last.insert(name.clone(), new.clone()) else { continue };
            for field in RIGHTS.into_iter().filter(|&field| !named(name, field)) {
                assert!(!widens(field, &old, new), "{field:?} of {name} went from {old:?} to {new:?}");
            }
        }
        now
    }

    /// A space that has refused its release may take it after any change.
    fn is_behind(&mut self) -> bool {
        self.world.pass(110);
        let id = self.world.call_id();
        let tally = |prefix: &str| Message::Tally { id, hash: 0, prefix: prefix.into() };
        PREFIXES.into_iter().any(|prefix| {
            self.world.drive(|shard, context| shard.handle(context, CLIENT, tally(prefix)));
            let answer = expect!(Response::Releases, self.world.replies.remove(&id.number).unwrap().unwrap());
            matches!(*answer, ReleaseAnswer::Tally(tally, _) if tally.refused + tally.moving > 0)
        })
    }

    fn deploy(&mut self) {
        let (program, is_projects) = (name(self.pick(&PROGRAMS)), self.random.random_ratio(1, 3));
        let (mut given, mut bounds) = self.any_settings();
        let (was_behind, is_new) = (self.is_behind(), !self.programs().contains_key(&program));
        let mut annotation = self.sometimes(|_| "reviewed".into()).filter(|_| self.version >= SEVENTH);
        if is_projects {
            given.config.get_or_insert(json("{}"));
            given.accept_from.get_or_insert_default();
            let mut marks = Marks::default();
            Field::ALL.into_iter().for_each(|field| marks.follow(field, given.value(field).as_ref()));
            annotation = Some(marks.to_string().into());
        } else {
            bounds.is_paused = self.sometimes(|it| it.random.random());
        }
        let named = [
            given.config.is_some(),
            given.accept_from.is_some(),
            bounds.can.is_some(),
            bounds.cpu_ms.is_some(),
        ];
        let code = (is_new || self.random.random_ratio(1, 4)).then(|| CodeRef::New(self.pick(&codes())));
        let (config, accept_from) = (given.config.clone(), given.accept_from.clone());
        let deploy =
            Request::Deploy { program: program.clone(), code, config, accept_from, annotation, bounds };
        println!("{deploy:?}");
        if self.world.call("a", deploy).is_err() {
            return;
        }
        let has_base = self.own_settings(&program).is_some();
        for field in RIGHTS.into_iter().filter(|&field| named[field as usize] || is_new) {
            self.own.remove(&(program.clone(), field));
            self.projects.remove(&(program.clone(), field));
            if is_projects && field.is_bound() && given.has(field) && self.version >= SEVENTH && !was_behind {
                self.projects.insert((program.clone(), field));
            }
            self.own.extend((has_base && !is_projects && given.has(field)).then(|| (program.clone(), field)));
        }
        // The next program of a name begins without a limit.
        let now = self.check(|name, field| {
            was_behind || *name == program && (named[field as usize] || is_new && field == Field::Limits)
        });
        for field in RIGHTS.into_iter().filter(|&field| named[field as usize] && !was_behind) {
            assert_eq!(Layer::of(&now[&program]).value(field), given.value(field));
        }
    }

    fn own_settings(&mut self, program: &Name) -> Option<Vec<Field>> {
        let answer = self.world.ok("a", Request::Releases(Box::new(ReleaseRequest::Own(program.clone()))));
        expect!(ReleaseAnswer::Own, *expect!(Response::Releases, answer))
    }

    fn remove(&mut self) {
        let (program, was_behind) = (name(self.pick(&PROGRAMS)), self.is_behind());
        println!("remove {program}");
        // Before version 7, whose a setting is does not outlast this.
        self.own.retain(|(name, _)| self.version >= SEVENTH || *name != program);
        _ = self.world.call("a", Request::RemoveProgram(program));
        self.check(|_, _| was_behind);
    }

    fn set_timer(&mut self) {
        let (program, mut request) = (name(self.pick(&PROGRAMS)), post("1", None, 0));
        let Request::Post { program: target, .. } = &mut request else { unreachable!() };
        target.clone_from(&program);
        if self.programs().get(&program).is_some_and(|it| it.bounds.can.is_none() && !it.bounds.is_paused) {
            self.world.ok("a", request);
            self.world.handle_next(
                "a",
                Ok(json("1")),
                vec![send_later(&format!("\"of {program}\""), 9_000_000, None)],
            );
        }
    }

    fn in_force(&self) -> Option<Arc<Release>> {
        Rollouts::of(&self.settings).release_for(&name("a")).cloned()
    }

    fn last_number(&self, prefix: &str) -> u64 {
        self.releases.iter().filter(|it| it.prefix == prefix).map(|it| it.number).max().unwrap_or(0)
    }

    fn release(&mut self) {
        let prefix = self.pick(&["", "", "a"]);
        let share = Share::of_percent(self.pick(&[100.0, 100.0, 99.99, 0.01])).unwrap();
        let mut draft =
            Draft { prefix: prefix.into(), share, programs: BTreeMap::new(), left_out: BTreeMap::new() };
        for program in PROGRAMS.map(name) {
            let ((given, bounds), code) = (self.any_settings(), self.pick(&codes()));
            let (config, accept_from) =
                (given.config.unwrap_or(json("{}")), given.accept_from.unwrap_or_default());
            let settings = Program {
                code: code.hash,
                manifest: code.manifest.clone(),
                config,
                accept_from,
                bounds: given.bounds,
            };
            let left_out = [(Field::Can, bounds.can.is_none()), (Field::Limits, bounds.cpu_ms.is_none())];
            if self.random.random_ratio(3, 4) {
                draft
                    .left_out
                    .insert(program.clone(), left_out.iter().filter(|it| it.1).map(|it| it.0).collect());
                draft
                    .programs
                    .insert(program, ReleasedProgram { program: settings, may_set_keyed_timers: false });
            }
        }
        let programs = draft.planned_from(&self.settings).programs.clone();
        let release = Arc::new(Release::new(prefix.into(), self.last_number(prefix) + 1, programs));
        println!("{release:?} to {share:?}, leaving out {:?}", draft.left_out);
        self.releases.push(release.clone());
        if self.version >= SEVENTH {
            self.left_out.insert((prefix.into(), release.number), draft.left_out.clone());
        }
        draft.begin(&mut self.settings, self.version, release.clone()).unwrap();
        let is_picked =
            self.in_force().is_some_and(|it| (&it.prefix, it.number) == (&release.prefix, release.number));
        let may_catch_up = self.missed.contains(prefix) || self.missed.contains("") || self.version < SEVENTH;
        let is_left_out = |name: &Name, field| draft.left_out.get(name).is_some_and(|it| it.contains(&field));
        // A space that leaves a trial goes back, as in a rollback.
        let has_moved = self.roll_out(|name, field| !is_picked || may_catch_up || !is_left_out(name, field));
        // A trial that is for other spaces gives this one nothing to catch up with.
        if !has_moved || !is_picked && self.in_force().is_some_and(|it| it.prefix.len() > prefix.len()) {
            self.missed.insert(prefix);
        } else if is_picked {
            self.missed.remove(prefix);
        }
    }

    fn roll_back(&mut self) {
        let Some(release) = self.releases.choose(&mut self.random).cloned() else { return };
        println!("back to {release:?}");
        lineage::roll_back(&mut self.settings, self.version, release.clone());
        let is_picked = self.in_force().is_some_and(|it| it.prefix == release.prefix);
        if !self.roll_out(|_, _| true) || !is_picked {
            self.missed.extend(PREFIXES.into_iter().filter(|it| release.prefix == *it));
        }
    }

    /// Whether the space has its release then.
    fn roll_out(&mut self, named: impl Fn(&Name, Field) -> bool) -> bool {
        publish(&mut self.world, &mut self.settings);
        let (before, last, own) = (self.programs(), self.last.clone(), self.own.clone());
        if let Some(release) = self.in_force() {
            let left_out = self.left_out.get(&(release.prefix.clone(), release.number));
            self.projects.retain(|(name, field)| {
                release.programs.get(name).is_none_or(|it| match left_out {
                    Some(left_out) => left_out[name].contains(field),
                    None => !Layer::of(&it.program).has(*field),
                })
            });
        }
        let own = &own | &self.projects;
        let now = self.check(|name, field| !own.contains(&(name.clone(), field)) && named(name, field));
        for (name, new) in now.iter().filter(|(name, _)| before.contains_key(*name)) {
            assert_eq!(new.bounds.is_paused, last[name].bounds.is_paused, "{name}");
        }
        for (name, field) in own.iter().filter(|(name, _)| now.contains_key(name)) {
            assert_eq!(
                Layer::of(&now[name]).value(*field),
                Layer::of(&last[name]).value(*field),
                "{field:?} of {name}"
            );
        }
        !self.is_behind()
    }

    fn end(&mut self) {
        let (prefix, before, was_behind) = (self.pick(&PREFIXES), self.programs(), self.is_behind());
        println!("end {prefix:?}");
        let last = self.last_number(prefix);
        lineage::end(&mut self.settings, self.version, prefix, last);
        publish(&mut self.world, &mut self.settings);
        let is_sure = !was_behind && self.version >= SEVENTH;
        let now = self.check(|_, _| !is_sure);
        assert!(!is_sure || now == before, "{before:?} became {now:?}");
    }

    fn back_up(&mut self) -> Vec<StoredRow> {
        let pieces = expect!(Response::Rows, first_page(&mut self.world).unwrap()).pieces;
        let mut rows = pieces.into_iter().find(|it| it.space == name("a")).unwrap().rows;
        // What the library would add.
        rows.extend(codes().map(|code| StoredRow {
            table: Table::Data,
            key: [&b"c"[..], &code.hash.0].concat().into(),
            value: postcard::to_stdvec(&(4u8, code)).unwrap().into(),
        }));
        rows
    }

    fn restore(&mut self, is_fresh: bool) {
        let at = self.random.random_range(0..self.backups.len().max(1));
        println!("restore backup {at}, or a fresh one: {is_fresh}");
        let old = self.backups.get(at).filter(|_| !is_fresh).cloned();
        let (is_fresh, backup) = (old.is_none(), old.unwrap_or_else(|| self.back_up()));
        let (before, was_behind, timers) =
            (self.programs(), self.is_behind(), PROGRAMS.map(|it| self.timers_of(it)));
        let owners = Vec::from_iter(before.keys().map(|name| self.own_settings(name)));
        self.runs += 1;
        for (plan, step) in steps_of_a_restore(&backup, self.world.status("a").seq, self.version) {
            self.world.ok("a", Request::Restore(self.runs, step.under(plan)));
        }
        let opened = self.programs();
        let now = self.check(|_, _| was_behind);
        assert_eq!(opened, now, "it opened without its release");
        for (at, program) in PROGRAMS.into_iter().enumerate().filter(|_| !was_behind) {
            if let Some((old, new)) = before.get(&name(program)).zip(now.get(&name(program))) {
                assert!(new.bounds.is_paused || !old.bounds.is_paused, "{program} was resumed");
                assert_eq!(self.timers_of(program), timers[at], "{program} lost timers");
            }
        }
        if is_fresh && !was_behind {
            assert_eq!(now, before);
            let owners_now = Vec::from_iter(now.keys().map(|name| self.own_settings(name)));
            assert!(self.version < SEVENTH || owners_now == owners, "{owners:?} became {owners_now:?}");
        } else {
            self.own.clear();
            self.projects.clear();
            self.missed.extend(PREFIXES);
        }
    }

    fn step(&mut self) {
        match self.random.random_range(0..20) {
            0..4 => self.deploy(),
            4 => self.remove(),
            5..8 => self.set_timer(),
            8..12 => self.release(),
            12 => self.roll_back(),
            13 => self.end(),
            14..16 => {
                println!("backup {}", self.backups.len());
                let backup = self.back_up();
                self.backups.push(backup);
            }
            kind => self.restore(kind < 18),
        }
    }
}

#[test]
fn no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing() {
    for seed in (0..300).chain([589, 971, 2_994, 4_151]) {
        println!("seed {seed}");
        let mut history = History::new(seed, SEVENTH);
        (0..40).for_each(|_| history.step());
    }
}

#[test]
fn the_same_holds_for_what_was_stored_before_an_upgrade_was_finalized() {
    for seed in (1_000..1_200).chain([12_345]) {
        println!("seed {seed}");
        let mut history = History::new(seed, SIXTH);
        (0..25).for_each(|_| history.step());
        assert_eq!(history.world.keys(Table::Data, "a", 'L'), []);
        println!("finalize");
        history.version = SEVENTH;
        history.world.drive(|shard, context| shard.raise_version(context, SEVENTH));
        history.missed.extend(PREFIXES);
        (0..15).for_each(|_| history.step());
    }
}

impl History {
    /// A `can` of `None` is left out.
    fn release_with(&mut self, percent: f64, programs: &[&str], can: Option<Option<&[&str]>>) {
        let (code, share) = (codes()[0].clone(), Share::of_percent(percent).unwrap());
        let mut program = Program::without_settings(code.hash, code.manifest.clone());
        program.bounds.can = can.flatten().map(|it| Can::parse(it).unwrap());
        let released = ReleasedProgram { program, may_set_keyed_timers: false };
        let fields = BTreeSet::from_iter(can.is_none().then_some(Field::Can));
        let left_out = programs.iter().map(|it| (name(it), fields.clone())).collect();
        let programs = programs.iter().map(|it| (name(it), released.clone())).collect();
        let draft = Draft { prefix: "".into(), share, programs, left_out };
        let programs = draft.planned_from(&self.settings).programs.clone();
        let release = Arc::new(Release::new("".into(), self.last_number("") + 1, programs));
        self.releases.push(release.clone());
        draft.begin(&mut self.settings, SEVENTH, release).unwrap();
        publish(&mut self.world, &mut self.settings);
        self.world.pass(1_200);
    }

    fn deploy_own(&mut self, program: &str) {
        let (program, code, bounds) =
            (name(program), Some(CodeRef::New(codes()[1].clone())), Default::default());
        self.world.ok(
            "a",
            Request::Deploy { program, code, config: None, accept_from: None, annotation: None, bounds },
        );
    }

    fn can_of_p(&mut self) -> Option<Can> {
        self.programs()[&name("p")].bounds.can.clone()
    }
}

#[test]
fn a_trial_hands_down_only_narrower_rights() {
    for (tried, handed_down) in [(&["read"][..], &["read:a/"][..]), (&["read:b/"], &["read:a/"]), (&[], &[])]
    {
        let mut history = History::new(0, SEVENTH);
        history.release_with(100.0, &["p"], Some(Some(&["read:a/"])));
        history.release_with(0.01, &["p"], Some(Some(tried)));
        history.release_with(100.0, &["p"], None);
        assert_eq!(history.can_of_p(), Can::parse(handed_down).ok());
    }
}

#[test]
fn a_space_that_has_refused_the_release_which_lifted_a_bound_loses_it_with_the_next() {
    let mut history = History::new(0, SEVENTH);
    history.release_with(100.0, &["p"], Some(Some(&[])));
    history.deploy_own("q");
    history.release_with(100.0, &["p", "q"], Some(None));
    assert!(history.can_of_p().is_some());
    history.release_with(100.0, &["p"], None);
    assert_eq!(history.can_of_p(), None);
}

#[test]
fn a_space_that_is_restored_from_nothing_gets_no_withdrawn_right_even_if_it_refuses_its_release() {
    for (programs, later) in [(&["p", "q"][..], ["read:a/x"]), (&["p"], ["read:b/"])] {
        let mut history = History::new(0, SEVENTH);
        history.release_with(100.0, &["p"], Some(Some(&["read:a/"])));
        history.deploy_own("q");
        let backup = history.back_up();
        history.release_with(100.0, programs, Some(Some(&later)));
        history.release_with(100.0, programs, None);
        history.world = World::new(Mode::Warm);
        history.world.drive(|shard, context| shard.raise_version(context, SEVENTH));
        publish(&mut history.world, &mut history.settings);
        for (plan, step) in steps_of_a_restore(&backup, 0, SEVENTH) {
            history.world.ok("a", Request::Restore(1, step.under(plan)));
        }
        assert_eq!(history.can_of_p(), Can::parse(&later).ok());
    }
}

#[test]
fn no_step_of_a_restore_acts_after_a_later_step_or_run() {
    let mut history = History::new(0, SEVENTH);
    history.world.install("a");
    let backup = history.back_up();
    let mut world = history.world;
    let count = steps_of_a_restore(&backup, 0, SEVENTH).len();
    let take = |world: &mut World, run, (plan, step): &(_, PutBack)| {
        world.call("a", Request::Restore(run, step.clone().under(*plan)))
    };
    for (run, held) in (1..).step_by(2).zip(0..count) {
        let first = steps_of_a_restore(&backup, world.status("a").seq, SEVENTH);
        first[..held].iter().for_each(|step| _ = take(&mut world, run, step).unwrap());
        let second = steps_of_a_restore(&backup, world.status("a").seq, SEVENTH);
        for (at, step) in second.iter().enumerate() {
            take(&mut world, run + 1, step).unwrap();
            (at + 1 == count).then(|| world.put("a", "doc", &run.to_string()));
            let rows = world.disk.tables.0.clone();
            _ = take(&mut world, run, &first[held]);
            second[..at].iter().for_each(|late| _ = take(&mut world, run + 1, late));
            assert!(world.disk.tables.0 == rows, "step {held} was held until after step {at}");
        }
    }
}

#[test]
fn a_later_tenants_backup_closes_no_space_that_has_been_written_since_it_was_found_empty() {
    let world = &mut History::new(0, SEVENTH).world;
    let close =
        Request::Restore(1, PutBack::Close.under(Some(Plan { seen: 0, needs_vacancy: true, number: 1 })));
    assert_eq!(code_of(world.call("a", close.clone())), ErrorCode::BadRequest);
    assert_eq!(world.get("a", "doc").as_deref(), Some("1"));
    world.ok("unused", close);
}

#[test]
fn a_release_is_added_and_put_in_force_only_after_those_that_it_was_planned_from() {
    let mut history = History::new(0, SEVENTH);
    let draft = |code: &Code, can: Option<Can>| {
        let left_out = [(name("p"), can.is_none().then_some(Field::Can).into_iter().collect())].into();
        let mut program = Program::without_settings(code.hash, code.manifest.clone());
        program.bounds.can = can;
        let programs = [(name("p"), ReleasedProgram { program, may_set_keyed_timers: false })].into();
        Draft { prefix: "".into(), share: Share::ALL, programs, left_out }
    };
    let [slow, quick] = [None, Some(Can::default())].map(|can| draft(&codes()[0], can));
    let [planned, confining] = [&slow, &quick].map(|it| it.planned_from(&history.settings));
    let mut ask = |request| history.world.call("library", Request::Releases(Box::new(request)));
    let add = |release: &Release| {
        let programs = release.programs.clone();
        ReleaseRequest::AddNext { prefix: "".into(), programs, after: 0, in_use: None, last: 0 }
    };
    ask(ReleaseRequest::Shelve(codes()[0].clone())).unwrap();
    (0..2).for_each(|_| _ = ask(add(&confining)).unwrap());
    assert_eq!(code_of(ask(add(&planned))), ErrorCode::VersionMismatch);
    quick.begin(&mut history.settings, SEVENTH, confining.clone()).unwrap();
    assert_eq!(
        slow.begin(&mut history.settings, SEVENTH, planned).unwrap_err().code,
        ErrorCode::VersionMismatch
    );
    assert_eq!(slow.planned_from(&history.settings).programs, confining.programs);
}
