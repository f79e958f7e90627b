//! Draws the scripts, cells and reads of one client's next request.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::Text;

use super::clients::Clients;
use crate::check::history::{Selection, Watched};
use crate::check::script::{
    Call, EDITIONS, End, FLOOD_CELLS, NOBODY, PROGRAMS_PER_ROOM, Range, Script, Send, Step, Upgrade,
    cold_cell, program_name,
};

pub const ROOMS: [&str; 3] = ["a", "b", "c"];
pub const LONGEST_DELAY_MS: u64 = 1_500;
/// The key under which a program's runs cancel and replace each other's delayed sends.
const SHARED_KEY: &str = "shared";
const HOT_CELLS: u32 = 4;
const WATCHED_CELLS: u32 = 2;
const DERIVED: [&str; 5] = ["all", "parity", "chase", "either", "ring"];
/// How many events a post can lead to, one after another.
const HOPS: u32 = 2;
/// Each doubles the wait before the next attempt.
const MOST_MISHAPS: u32 = 2;

pub struct Dice<'a> {
    pub rng: ChaCha8Rng,
    pub clients: &'a Clients,
    /// Half of the spaces rest at any time, so that leases end and spaces are woken cold.
    first_awake: usize,
}

impl<'a> Dice<'a> {
    pub fn new(clients: &'a Clients, seed: u64, first_awake: usize) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), clients, first_awake }
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        self.rng.random_ratio(chance, 100)
    }

    pub fn space(&mut self) -> &'a str {
        let spaces = &self.clients.spaces;
        let among = if self.rng.random_ratio(1, 2_000) { spaces.len() } else { spaces.len().div_ceil(2) };
        &spaces[(self.first_awake + self.rng.random_range(0..among)) % spaces.len()]
    }

    pub fn room(&mut self) -> &'static str {
        ROOMS.choose(&mut self.rng).expect("there are rooms")
    }

    pub fn program(&mut self, room: &str) -> Text {
        program_name(room, self.rng.random_range(0..PROGRAMS_PER_ROOM))
    }

    pub fn cell(&mut self, room: &str) -> Text {
        match self.rng.random_range(0..100) {
            0..55 => format!("{room}/cell/hot/{}", self.rng.random_range(0..HOT_CELLS)).into(),
            55..60 => format!("{room}/cell/watched/{}", self.rng.random_range(0..WATCHED_CELLS)).into(),
            _ => cold_cell(room, Some(self.rng.random())),
        }
    }

    pub fn readable(&mut self, room: &str) -> Text {
        if self.percent(60) {
            return self.cell(room);
        }
        let program = self.program(room);
        format!("@{program}/{}", DERIVED.choose(&mut self.rng).expect("there are derived values")).into()
    }

    pub fn readables(&mut self, room: &str) -> Vec<Text> {
        (0..self.rng.random_range(1..6)).map(|_| self.readable(room)).collect()
    }

    pub fn range(&mut self, room: &str) -> Range {
        let limit = self.rng.random_range(1..8);
        if self.percent(50) {
            return Range::first(limit, format!("{room}/cell/hot/"));
        }
        Range { after: Some(self.cell(room)), ..Range::first(limit, format!("{room}/cell/")) }
    }

    pub fn selection(&mut self, room: &str) -> Selection {
        if self.percent(25) {
            return Selection::List(self.range(room));
        }
        let mut ids = self.readables(room);
        if self.percent(20) {
            ids.push(format!("@{}/release", self.program(room)).into());
        }
        Selection::Ids(ids)
    }

    pub fn watched(&mut self) -> Watched {
        let room = self.room();
        let mut watched = Watched { ids: self.readables(room), prefixes: Vec::new() };
        for room in ROOMS {
            if self.percent(30) {
                watched.ids.push(format!("{room}/count").into());
            }
            if self.percent(50) {
                watched.prefixes.push(format!("{room}/cell/hot/").into());
            }
        }
        watched
    }

    pub fn script(&mut self, space: &str, room: &str, hop: u32) -> Script {
        let mut steps: Vec<_> =
            (0..self.rng.random_range(1..7)).map(|_| self.step(space, room, hop)).collect();
        if self.percent(15) {
            let own_key = steps
                .iter()
                .find_map(|step| if let Step::Send(send) = step { send.key.clone() } else { None });
            steps.push(Step::Cancel(own_key.unwrap_or(SHARED_KEY.into())));
        }
        while let Some(url) = self.clients.outside.clone().filter(|_| self.percent(8)) {
            steps.insert(self.rng.random_range(0..=steps.len()), Step::Request(self.call(url)));
        }
        if hop == 0 && self.percent(1) {
            steps.extend(
                (0..FLOOD_CELLS).map(|cell| Step::Set(format!("{room}/cell/watched/flood/{cell}").into())),
            );
        }
        let end = match self.rng.random_range(0..100) {
            0..3 => End::Reject,
            3..6 => End::ThrowOnce,
            _ => End::Return,
        };
        Script { tag: self.clients.new_tag(), steps, end }
    }

    fn step(&mut self, space: &str, room: &str, hop: u32) -> Step {
        match self.rng.random_range(0..if hop < HOPS { 100 } else { 82 }) {
            0..35 => Step::Get(self.readable(room)),
            35..42 => Step::GetMany(self.readables(room)),
            42..52 => Step::List(Range { reverse: self.percent(40), ..self.range(room) }),
            52..77 => Step::Set(self.cell(room)),
            77..82 => Step::Delete(self.cell(room)),
            _ => Step::Send(Box::new(self.send(space, hop))),
        }
    }

    fn call(&mut self, url: Text) -> Call {
        let mishaps = if self.percent(30) { self.rng.random_range(1..=MOST_MISHAPS) } else { 0 };
        Call {
            tag: self.clients.new_tag(),
            url: self.percent(75).then_some(url),
            mishaps,
            wants_reply: self.percent(70),
            with_secret: self.percent(50),
        }
    }

    pub fn upgrade(&mut self, room: &str) -> Upgrade {
        let from = self.rng.random_range(0..EDITIONS);
        Upgrade { room: room.into(), from, to: (from + self.rng.random_range(1..EDITIONS)) % EDITIONS }
    }

    /// Only a posted script delays, so that one more delay at the end outlasts all others.
    fn send(&mut self, own_space: &str, hop: u32) -> Send {
        let space = if self.percent(25) { own_space } else { self.space() };
        let room = self.room();
        let program = if self.percent(2) { NOBODY.into() } else { self.program(room) };
        let mut send = Send::at_once(space, &program, self.script(space, room, hop + 1));
        send.wants_reply = self.percent(20);
        if hop == 0 && self.percent(30) {
            send.delay_ms = self.rng.random_range(1..=LONGEST_DELAY_MS);
            send.key = match self.rng.random_range(0..100) {
                0..50 => Some(SHARED_KEY.into()),
                50..85 => Some(send.script.tag.to_string().into()),
                _ => None,
            };
        }
        send
    }
}
