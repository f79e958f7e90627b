//! One space as a plain map, with derived values worked out afresh at each read.

use std::collections::BTreeMap;
use std::ops::Bound;

use tidewell_model::{Seq, Text};

use super::script::{Cell, Range, Step, cold_cell, mix, room_of};

#[derive(Debug, Default)]
pub struct State {
    /// Each document's version and value.
    docs: BTreeMap<Text, (Seq, u32)>,
}

impl State {
    pub fn write(&mut self, id: &Text, version: Seq, cell: Cell) {
        match cell {
            Some(value) => self.docs.insert(id.clone(), (version, value)),
            None => self.docs.remove(id),
        };
    }

    /// 0 if it is absent.
    pub fn version(&self, id: &str) -> Seq {
        self.docs.get(id).map_or(0, |&(version, _)| version)
    }

    pub fn get(&self, id: &str) -> Cell {
        match id.strip_prefix('@').and_then(|id| id.split_once('/')) {
            Some((program, "ring")) => Some(self.ring(program)),
            Some((program, name)) => self.derive(room_of(program), name),
            None => self.docs.get(id).map(|&(_, value)| value),
        }
    }

    pub fn list(&self, range: &Range) -> Vec<&Text> {
        let from_prefix =
            self.docs.range::<str, _>((Bound::Included(range.prefix.as_str()), Bound::Unbounded));
        let ids = from_prefix.map(|(id, _)| id).take_while(|id| id.starts_with(range.prefix.as_str()));
        let mut ids: Vec<_> = match &range.after {
            Some(after) => ids.filter(|&id| if range.reverse { id < after } else { id > after }).collect(),
            None => ids.collect(),
        };
        if range.reverse {
            ids.reverse();
        }
        ids.truncate(range.limit);
        ids
    }

    /// What a run sees at this step, if the step is a read.
    pub fn answer(&self, step: &Step) -> Option<Cell> {
        match step {
            Step::Get(id) => Some(self.get(id)),
            Step::GetMany(ids) => Some(Some(self.digest(ids))),
            Step::List(range) => Some(Some(self.digest(self.list(range)))),
            Step::Set(_) | Step::Delete(_) | Step::Send(_) | Step::Cancel(_) | Step::Request(_) => None,
        }
    }

    fn digest<'a>(&self, ids: impl IntoIterator<Item = &'a Text>) -> u32 {
        ids.into_iter().map(|id| self.get(id)).fold(1, mix)
    }

    /// It is 0 while the links form a cycle.
    fn ring(&self, program: &str) -> u32 {
        let cell = |index| self.get(&format!("{}/cell/watched/{index}", room_of(program)));
        let index = usize::from(program.ends_with('1'));
        match (cell(index), cell(1 - index)) {
            (None, _) => 1,
            (own, None) => mix(1, own),
            _ => 0,
        }
    }

    fn derive(&self, room: &str, name: &str) -> Cell {
        let follow = |pointer| self.get(&cold_cell(room, pointer));
        Some(match name {
            "all" => self.digest(self.list(&Range::first(usize::MAX, format!("{room}/cell/hot/")))),
            "parity" => self.derive(room, "all")? % 2,
            "chase" => mix(1, follow(follow(self.get(&format!("{room}/cell/hot/0"))))),
            "followed" => mix(self.derive(room, "all")?, self.derive(room, "chase")),
            "either" if self.derive(room, "parity")? == 1 => self.derive(room, "chase")?,
            "either" => mix(1, follow(Some(1))),
            _ => return None,
        })
    }
}
