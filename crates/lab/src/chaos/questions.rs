//! Draws what clients ask of the programs' query.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::Text;

use super::dice::Dice;
use crate::check::query::{Ending, Entries, MARKS, Marks, Place, Probe, Question};
use crate::check::script::{Range, Step, is_marked, mix};

/// How many questions of a space are asked and watched again and again, so that a run or a result could be shared.
pub const FAVOURITES: u32 = 2;

impl Dice<'_> {
    pub fn user(&mut self) -> Text {
        (*self.clients.users.names().choose(&mut self.rng).expect("there is a user")).into()
    }

    pub fn question(&mut self, space: &str, room: &str) -> Question {
        if self.percent(50) {
            return self.new_question(space, room);
        }
        let number = self.rng.random_range(0..FAVOURITES);
        self.favourite(space, number)
    }

    /// Only its user is drawn anew. A space's name holds the trial's seed.
    pub fn favourite(&mut self, space: &str, number: u32) -> Question {
        let seed = space.bytes().map(|byte| Some(byte.into())).fold(number, mix);
        let mut dice = Dice::new(self.clients, seed.into(), 0);
        let room = dice.room();
        Question { user: self.user(), ..dice.new_question(space, room) }
    }

    fn new_question(&mut self, space: &str, room: &str) -> Question {
        let mut probes = Vec::new();
        for _ in 0..self.rng.random_range(1..4) {
            probes.push(if is_marked(space, room) && self.percent(40) {
                self.marks(room)
            } else {
                self.probe(room)
            });
            if self.percent(40) {
                probes.push(Probe::MaybeUser);
            }
            if self.percent(40) {
                let endings = [Ending::Return, Ending::Reject, Ending::Throw];
                probes.push(Probe::MaybeEnd(endings[self.rng.random_range(0..endings.len())]));
            }
        }
        Question { program: self.program(room), user: self.user(), probes }
    }

    fn marked_cell(&mut self, room: &str) -> Text {
        format!("{}{}", Marks::prefix(room), self.rng.random_range(0..4)).into()
    }

    fn marks(&mut self, room: &str) -> Probe {
        let [after, through] = [(); 2].map(|()| {
            let id = self.percent(50).then(|| self.marked_cell(room));
            self.percent(50).then(|| Place { mark: self.rng.random_range(0..MARKS), id })
        });
        let ids = self.percent(30).then(|| vec![self.marked_cell(room), self.cell(room)]);
        Probe::Marks(Marks {
            after,
            through,
            ids,
            limit: self.rng.random_range(1..10),
            reverse: self.percent(40),
        })
    }

    fn probe(&mut self, room: &str) -> Probe {
        let (parity, reverse) = (self.rng.random_range(0..2), self.percent(40));
        match self.rng.random_range(0..100) {
            0..25 => Probe::Read(Step::Get(self.readable(room))),
            25..35 => {
                let any_room = self.room();
                Probe::Read(Step::GetMany(self.readables(any_room)))
            }
            35..45 => Probe::Read(Step::List(Range { reverse, ..self.range(room) })),
            // It is empty whenever that cell is absent.
            45..57 => Probe::Read(Step::List(Range { reverse, ..Range::first(2, self.cell(room)) })),
            57..65 => Probe::Chase,
            65..70 => Probe::Release,
            70..76 => Probe::Count(parity),
            76..82 => Probe::Sum(parity),
            _ => {
                let starts_with = self.percent(50).then(|| if self.percent(50) { "fi" } else { "s" }.into());
                Probe::Entries(Entries { parity, starts_with, limit: self.rng.random_range(1..4), reverse })
            }
        }
    }
}
