//! Random histories, checked against a plain model of versions.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::request::{InjectedFault, Request, Response};
use tidewell_model::storage::{MemoryTables, Table};
use tidewell_model::wave::{IdRange, Verdict};
use tidewell_model::{EventErrorCode, Seq};

use crate::shorthand::*;
use crate::world::*;

const DOCS: [&str; 5] = ["t/1", "t/2", "u/1", "u/2", "v"];

struct History {
    world: World,
    random: ChaCha8Rng,
    /// The last direct write of each document.
    written_at: BTreeMap<&'static str, Seq>,
    effects_committed: u64,
}

impl History {
    fn direct_write(&mut self) {
        let doc = *DOCS.choose(&mut self.random).unwrap();
        let seq = self.world.put("a", doc, &self.random.random_range(0..3).to_string());
        self.written_at.insert(doc, seq);
    }

    /// Handles some pending events, in any order, while clients may write what they read.
    fn wave(&mut self) {
        let mut wave = self.world.wave("a");
        let (doc, prefix) =
            (*DOCS.choose(&mut self.random).unwrap(), *["t/", "w/"].choose(&mut self.random).unwrap());
        (wave.reads.docs, wave.reads.ranges) = (vec![id(doc)], vec![IdRange::under(prefix)]);
        wave.writes.push(write(doc, "7"));
        for event in self.world.pending("a") {
            let mut run = handled(event.seq, vec![send("b", letter("p", &event.seq.to_string()))]);
            match self.random.random_range(0..5) {
                0 | 1 => continue,
                2 => run.outcome = failed(EventErrorCode::HandlerThrew),
                _ => {}
            }
            wave.handled.push(run);
        }
        for _ in 0..self.random.random_range(0..3) {
            self.direct_write();
        }
        let mut unseen = self.written_at.iter().filter(|(_, seq)| **seq > wave.seen);
        let conflicts = unseen.any(|(id, _)| *id == doc || id.starts_with(prefix));
        let effects = wave.handled.iter().filter(|run| run.outcome.is_ok()).count() as u64;
        assert_eq!(
            self.world.judge("a", wave),
            if conflicts { Verdict::Conflict } else { Verdict::Committed }
        );
        self.effects_committed += if conflicts { 0 } else { effects };
    }

    fn step(&mut self) {
        let is_leased = self.world.status("a").executor.is_some();
        match self.random.random_range(0..12) {
            0 | 1 => self.direct_write(),
            2 => {
                let triggers: &[&str] = [&[][..], &["t/"], &["u", "v"]].choose(&mut self.random).unwrap();
                let derived: &[&str] = [&[][..], &["d"]].choose(&mut self.random).unwrap();
                self.world.ok("a", deploy("q", code(&format!("{triggers:?}{derived:?}"), derived, triggers)));
            }
            3 => drop(self.world.ok("a", Request::InjectFault(InjectedFault::Evict))),
            4 if is_leased => drop(self.world.release("a")),
            5 | 6 if is_leased => self.world.drain("a", "b"),
            7..=10 if is_leased => self.wave(),
            _ => drop(self.world.post("a")),
        }
        let status = self.world.status("a");
        assert_eq!(status.pending_events, self.world.keys(Table::Queues, "a", 'e').len() as u64);
        assert_eq!(status.pending_events, self.world.pending("a").len() as u64);
        assert_eq!(status.pending_effects, self.world.keys(Table::Queues, "a", 'o').len() as u64);
    }
}

fn run(seed: u64, mode: Mode) -> MemoryTables {
    let (world, random) = (World::with_executors(mode, 1), ChaCha8Rng::seed_from_u64(seed));
    let mut history = History { world, random, written_at: BTreeMap::new(), effects_committed: 0 };
    // So that the age clock starts from the same reading in every mode.
    history.world.reopen();
    history.world.install("a");
    history.world.install("b");
    (0..150).for_each(|_| history.step());

    let History { mut world, effects_committed, .. } = history;
    world.post("a");
    world.drain("a", "b");
    assert_eq!(world.status("b").pending_events, effects_committed);
    let runs = world.pending("a").iter().map(|event| handled(event.seq, vec![])).collect();
    world.commit_wave("a", |wave| wave.handled = runs);
    assert_eq!(world.release("a"), Response::Released);
    assert!(['e', 'c', 'o'].iter().all(|&tag| world.keys(Table::Queues, "a", tag).is_empty()));
    world.disk.tables
}

#[test]
fn what_a_leader_remembers_never_changes_what_it_writes() {
    for seed in 0..60 {
        let warm = run(seed, Mode::Warm);
        assert!(run(seed, Mode::Uncached) == warm && run(seed, Mode::Reopened) == warm, "seed {seed}");
    }
}
