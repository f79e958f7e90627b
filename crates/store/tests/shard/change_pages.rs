//! Pages of a change feed, read from the logs of several shards. One world's rules make the commits for all of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::change_feed::records::{Kind, Record};
use tidewell_model::change_feed::{Ask, ChangeFeed, Cursor, Page, Portion, Reading, Source, Stride, Ticket};
use tidewell_model::era::Era;
use tidewell_model::ids::hash_of_name;
use tidewell_model::message::ReadJob;
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::settings::Settings;
use tidewell_model::storage::{HashRange, MemoryTables};
use tidewell_model::version::{SEVENTH, SIXTH, Version};
use tidewell_model::{ApiError, ErrorCode, Leadership, Message, NodeId, Seq};
use tidewell_store::{Allowance, Scribe, serve};

use crate::world::*;

const AMPLE: Allowance = Allowance { most_bytes: u64::MAX, least_kept: 0, even_share: u64::MAX };

struct Log {
    range: HashRange,
    era: Era,
    scribe: Scribe,
    is_down: bool,
}

struct Cluster {
    world: World,
    source: Source,
    rows: MemoryTables,
    logs: Vec<Log>,
    /// Each with its space, seq, id and value.
    commits: Vec<(String, Seq, String, String)>,
    rng: ChaCha8Rng,
}

impl Cluster {
    fn new(version: Version, splits: usize, seed: u64) -> Self {
        let (mut world, mut settings) = (World::new(Mode::Warm), Settings::default());
        let feed = ChangeFeed { id: 1, prefix: "t-".into(), keep: 60_000 };
        settings.set("all", Some(&feed));
        let settings = Arc::new(settings.at_revision(1));
        world.drive(|shard, context| {
            shard.raise_version(context, version);
            shard.take_settings(context, &settings);
        });
        let (source, rng) =
            (Source { name: "all".into(), feed, revision: 1, version }, ChaCha8Rng::seed_from_u64(seed));
        let mut cluster =
            Self { world, source, rows: Default::default(), logs: Vec::new(), commits: Vec::new(), rng };
        let log = cluster.open(HashRange::ALL, Era::default(), Leadership::NONE);
        cluster.logs.push(log);
        (0..splits).for_each(|_| cluster.split());
        cluster
    }

    /// An upper half has yet to log the settings.
    fn open(&mut self, range: HashRange, era: Era, heir: Leadership) -> Log {
        let (mut scribe, _) = Scribe::open(&self.rows, range, Leadership::draw(&[self.rng.random()]), 0);
        scribe.hear(self.world.shard.change_log_terms());
        scribe.raise_version(self.source.version);
        scribe.inherit(heir);
        scribe.tend(&mut self.rows, AMPLE, 0);
        Log { range, era, scribe, is_down: false }
    }

    fn split(&mut self) {
        let widest =
            (0..self.logs.len()).max_by_key(|&at| self.logs[at].range.last - self.logs[at].range.first);
        let Log { range, era, scribe, .. } = self.logs.remove(widest.unwrap());
        let at = self.rng.random_range(range.first + 1..=range.last);
        for half in [HashRange { last: at - 1, ..range }, HashRange { first: at, ..range }] {
            let log = self.open(half, era, scribe.heir());
            self.logs.push(log);
        }
    }

    /// It loses nothing, but nobody can know that.
    fn lose_power(&mut self, at: usize) {
        let Log { range, era, .. } = self.logs[at];
        self.logs[at] = self.open(range, Era::after(era.start()), Leadership::NONE);
    }

    fn commit(&mut self, bytes: usize) {
        let (space, id) =
            (format!("t-{}", self.rng.random_range(0..30)), self.rng.random_range(0..4).to_string());
        let value = format!("\"{}{}\"", self.commits.len(), "x".repeat(bytes));
        let seq = self.world.put(&space, &id, &value);
        let log = self.logs.iter_mut().find(|it| it.range.contains(hash_of_name(&space))).unwrap();
        self.world.disk.annexes.drain(..).for_each(|it| log.scribe.append(&mut self.rows, &it, 0));
        self.commits.push((space, seq, id, value));
    }

    fn stir(&mut self) {
        let at = self.rng.random_range(0..self.logs.len());
        match self.rng.random_range(0..100) {
            ..20 => self.commit(10),
            20..23 => self.commit(3_000),
            23..25 => self.logs[at].is_down = true,
            25..35 => self.logs[at].is_down = false,
            35 if self.logs.len() < 24 => self.split(),
            36 if self.source.version >= SEVENTH => self.lose_power(at),
            _ => {}
        }
    }

    fn log_of(&self, ask: &Ask) -> &Log {
        self.logs.iter().find(|it| it.range.contains(ask.track.hash())).unwrap()
    }

    fn answer(&mut self, ask: Ask) -> Result<Stride, ApiError> {
        let &Log { range, era, is_down, .. } = self.log_of(&ask);
        if is_down {
            return Err(ApiError::new(ErrorCode::Unavailable, "down"));
        }
        let view = MemoryTables(self.rows.0.clone().union(self.world.disk.tables.0.clone()));
        let request = Request::Changes(ask.into(), Some((range, era)));
        let job = ReadJob::on_this_copy(NodeId(9), self.world.call_id(), None, request);
        match serve(job, &view, self.world.now).message {
            Message::Reply { result: Ok(Response::Changes(stride)), .. } => Ok(*stride),
            Message::Reply { result: Err(Refusal::Error(error)), .. } => Err(error),
            other => panic!("{other:?}"),
        }
    }

    fn ranges(&self) -> Vec<HashRange> {
        self.logs.iter().map(|it| it.range).collect()
    }

    /// Answers come in any order. If it `is_rough`, anything happens between them, and the page may stop after any.
    fn read(&mut self, mut reading: Reading, is_rough: bool) -> Result<Page, ApiError> {
        let mut asks = Vec::new();
        loop {
            let spare = *[usize::MAX, usize::MAX, 300].choose(&mut self.rng).unwrap();
            asks.extend(std::iter::from_fn(|| reading.next_ask(spare)));
            if reading.is_done() || is_rough && self.rng.random_ratio(1, 40) {
                return reading.finish();
            }
            if is_rough {
                self.stir();
                self.rng.random_ratio(1, 10).then(|| reading.on_pause());
            }
            assert!(!asks.is_empty(), "it waits for nothing");
            let (ticket, ask) = asks.swap_remove(self.rng.random_range(0..asks.len()));
            reading.on_answer(ticket, self.answer(ask));
        }
    }

    fn cursor_from_now(&mut self) -> Cursor {
        let reading = Reading::from_now(self.source.clone(), 7, Portion::WHOLE, &self.ranges());
        taken(self.read(reading, false)).1
    }

    /// Answers all asks in rounds, but none of a shard that is down. Gives how many each round had, and those left over.
    fn answer_in_rounds(&mut self, reading: &mut Reading) -> (Vec<usize>, Vec<(Ticket, Ask)>) {
        let (mut rounds, mut silent) = (Vec::new(), Vec::new());
        while let asks @ [_, ..] = &Vec::from_iter(std::iter::from_fn(|| reading.next_ask(usize::MAX)))[..] {
            rounds.push(asks.len());
            for (ticket, ask) in asks.iter().cloned() {
                match self.log_of(&ask).is_down {
                    true => silent.push((ticket, ask)),
                    false => reading.on_answer(ticket, self.answer(ask)),
                }
            }
        }
        (rounds, silent)
    }
}

/// The spaces and seqs of its records, and its cursor.
fn taken(page: Result<Page, ApiError>) -> (Vec<(String, Seq)>, Cursor) {
    let Ok(Page::Records { records, next, .. }) = page else { panic!("{page:?}") };
    let records = records.iter().flat_map(|it| Record::all_in(it)).map(|it| it.unwrap().subject);
    (records.map(|it| (it.space.into(), it.seq)).collect(), next)
}

fn follow(seed: u64) {
    let (version, is_from_now) =
        (if seed.is_multiple_of(3) { SIXTH } else { SEVENTH }, seed.is_multiple_of(2));
    let cluster = &mut Cluster::new(version, seed as usize % 11, seed);
    let portion: Portion = ["1/1", "1/1", "2/3"].choose(&mut cluster.rng).unwrap().parse().unwrap();
    let known = cluster.ranges();
    (0..60).for_each(|_| cluster.stir());
    let mut cursor = (!is_from_now).then(|| Cursor::new(7, portion, false).to_text("all", version));
    let (mut copy, mut told, mut owed_from) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new(), 0);
    for pages in 0.. {
        assert!(pages < 1_000, "seed {seed} never gets up to date");
        let (is_rough, source, before) = (pages < 25, cluster.source.clone(), cluster.commits.len());
        cluster.logs.iter_mut().for_each(|it| it.is_down &= is_rough);
        let full = *[1, 2_000, 8_000, 1 << 20].choose(&mut cluster.rng).unwrap();
        let reading = match &cursor {
            Some(text) => Reading::new(source, &Cursor::from_text("all", text).unwrap(), &known, full),
            None => Reading::from_now(source, 7, portion, &known),
        };
        let (records, weight, next) = match cluster.read(reading, is_rough) {
            Ok(Page::Records { records, weight, next }) => (records, weight, next),
            Err(_) if is_rough => continue,
            other => panic!("seed {seed}: {other:?}"),
        };
        assert!(weight <= full || records.len() == 1 || version < SEVENTH, "seed {seed}: {weight} of {full}");
        if cursor.replace(next.to_text("all", version)).is_none() {
            owed_from = cluster.commits.len();
        }
        for record in records.iter().flat_map(|it| Record::all_in(it)).map(Option::unwrap) {
            let (kind, space) = (record.subject.kind, record.subject.space.to_owned());
            assert!(kind == Kind::Commit || kind == Kind::State && !is_from_now, "seed {seed}: {kind:?}");
            for doc in record.docs().map(Option::unwrap) {
                let mut value = Vec::new();
                doc.write_value(&mut value).unwrap();
                copy.insert((space.clone(), doc.id.to_owned()), (record.subject.seq, value));
            }
            let seqs = told.entry(space).or_default();
            assert!(seqs.last().is_none_or(|&it| it + u64::from(kind == Kind::Commit) <= record.subject.seq));
            seqs.push(record.subject.seq);
        }
        if !next.is_current() {
            continue;
        }
        let owed = cluster.commits[owed_from.min(before)..before].iter();
        for (space, seq, id, value) in owed.filter(|it| portion.range().contains(hash_of_name(&it.0))) {
            let has = copy.get(&(space.clone(), id.clone()));
            assert!(
                has.is_some_and(|it| it.0 > *seq || it.1 == value.as_bytes()),
                "seed {seed}: {space} lacks {seq}"
            );
            assert!(!is_from_now || told[space].contains(seq), "seed {seed}: {space} skips {seq}");
        }
        if !is_rough {
            return;
        }
    }
}

#[test]
fn a_consumer_misses_nothing_wherever_its_pages_stop_and_is_not_reset_by_splits_or_losses_of_power() {
    (0..150).for_each(follow);
}

#[test]
fn two_rounds_bring_a_consumer_of_many_shards_up_to_date() {
    let cluster = &mut Cluster::new(SEVENTH, 199, 1);
    let cursor = cluster.cursor_from_now();
    (0..100).for_each(|_| cluster.commit(10));
    let mut reading = Reading::new(cluster.source.clone(), &cursor, &cluster.ranges(), 8 << 20);
    let (rounds, _) = cluster.answer_in_rounds(&mut reading);
    assert!(matches!(rounds[..], [200, 17..=30]) && reading.is_done(), "{rounds:?}");
    let (records, next) = taken(reading.finish());
    assert!(records.len() == 100 && next.is_current());
}

#[test]
fn a_consumer_that_is_behind_fetches_without_waiting_and_from_all_shards_in_turn() {
    let cluster = &mut Cluster::new(SEVENTH, 39, 2);
    let (mut cursor, mut spaces) = (cluster.cursor_from_now(), BTreeMap::new());
    (0..1_500).for_each(|_| cluster.commit(500));
    for page in 0..4 {
        let mut reading = Reading::new(cluster.source.clone(), &cursor, &cluster.ranges(), 64 << 10);
        assert_eq!(cluster.answer_in_rounds(&mut reading).0[0], if page == 0 { 40 } else { 40 + 16 });
        let records;
        (records, cursor) = taken(reading.finish());
        spaces.extend(records);
    }
    let is_served = |log: &Log| spaces.keys().any(|it| log.range.contains(hash_of_name(it)));
    let has_news = |log: &&Log| cluster.commits.iter().any(|it| log.range.contains(hash_of_name(&it.0)));
    assert!(!cursor.is_current() && cluster.logs.iter().filter(has_news).all(is_served));
}

#[test]
fn a_page_that_waits_for_silent_shards_brings_what_the_others_commit_meanwhile() {
    let cluster = &mut Cluster::new(SEVENTH, 39, 3);
    let cursor = cluster.cursor_from_now();
    cluster.logs.iter_mut().step_by(2).for_each(|it| it.is_down = true);
    let begin =
        |cluster: &Cluster, cursor| Reading::new(cluster.source.clone(), cursor, &cluster.ranges(), 8 << 20);
    let mut reading = begin(cluster, &cursor);
    let (_, silent) = cluster.answer_in_rounds(&mut reading);
    (0..50).for_each(|_| cluster.commit(10));
    reading.on_pause();
    cluster.answer_in_rounds(&mut reading);
    silent.into_iter().for_each(|(ticket, ask)| reading.on_answer(ticket, cluster.answer(ask)));
    let (records, next) = taken(reading.finish());
    let is_up =
        |space: &str| cluster.logs.iter().any(|it| it.range.contains(hash_of_name(space)) && !it.is_down);
    let healthy = cluster.commits.iter().filter(|it| is_up(&it.0)).count();
    assert!(healthy > 0 && records.len() == healthy && !next.is_current());
    let reading = begin(cluster, &next);
    assert_eq!(cluster.read(reading, false).unwrap_err().message, "down");
}

#[test]
fn a_consumer_is_reset_if_a_split_that_it_has_followed_is_rolled_back_and_made_again() {
    let cluster = &mut Cluster::new(SEVENTH, 0, 4);
    let cursor = cluster.cursor_from_now();
    let (snapshot, rng) = (cluster.rows.clone(), cluster.rng.clone());
    cluster.split();
    cluster.logs[1].is_down = true;
    let mut reading = Reading::new(cluster.source.clone(), &cursor, &[], 8 << 20);
    cluster.answer_in_rounds(&mut reading);
    let (_, cursor) = taken(reading.finish());

    cluster.rows = snapshot;
    cluster.logs = vec![cluster.open(HashRange::ALL, Era::SECOND, Leadership::NONE)];
    (0..20).for_each(|_| cluster.commit(10));
    cluster.rng = rng;
    cluster.split();
    let reading = Reading::new(cluster.source.clone(), &cursor, &[], 8 << 20);
    assert!(cursor.tracks() == 2 && matches!(cluster.read(reading, false), Ok(Page::Astray)));
}

#[test]
fn a_consumer_that_is_too_far_behind_keeps_other_shards_through_a_loss_of_power_unless_its_row_is_lost() {
    for is_rolled_back in [false, true] {
        let cluster = &mut Cluster::new(SEVENTH, 0, 5);
        let snapshot = cluster.rows.clone();
        cluster.commit(10);
        let cursor = cluster.cursor_from_now();
        if is_rolled_back {
            cluster.rows = snapshot;
        }
        cluster.lose_power(0);
        (0..3).for_each(|_| cluster.commit(10));
        cluster.logs[0].scribe.tend(&mut cluster.rows, Allowance { most_bytes: 0, ..AMPLE }, 0);
        let reading = Reading::new(cluster.source.clone(), &cursor, &[], 8 << 20);
        match cluster.read(reading, false).unwrap() {
            Page::Astray => assert!(is_rolled_back),
            Page::Records { records, .. } => {
                let first = Record::all_in(&records[0]).next().flatten().unwrap();
                assert!(!is_rolled_back && first.subject.kind == Kind::Reset);
            }
        }
    }
}

#[test]
fn known_issue_a_loss_of_power_resets_a_consumer_that_has_yet_to_read_a_split_whose_leader_failed() {
    let cluster = &mut Cluster::new(SEVENTH, 0, 6);
    let cursor = cluster.cursor_from_now();
    let halves = [HashRange { first: 0, last: 99 }, HashRange { first: 100, ..HashRange::ALL }];
    cluster.logs = halves.map(|half| cluster.open(half, Era::default(), Leadership::NONE)).into();
    cluster.lose_power(1);
    let reading = Reading::new(cluster.source.clone(), &cursor, &[], 8 << 20);
    assert!(matches!(cluster.read(reading, false), Ok(Page::Astray)));
}
