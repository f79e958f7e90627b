//! A space with no cache, no graph and no pauses: what every answer must equal.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use tidewell_executor::testing::{Script, ScriptedRunner};
use tidewell_model::event::Event;
use tidewell_model::index::{Ask, IndexQuery, Key, Page};
use tidewell_model::program::Code;
use tidewell_model::run::{Blocked, Entry, Host, ListQuery, RunOutput, RunSpec, Runner, Step};
use tidewell_model::wave::{DerivedValue, is_under};
use tidewell_model::{CodeHash, DocId, EventError, EventErrorCode, Json, Name, Text};

use crate::language::{Library, entry, key_json, word};

#[derive(Clone, Debug)]
pub enum Question {
    Get(DocId),
    List(ListQuery),
}

impl Question {
    /// Whether a write counts as a change even if its value is the same, which a cold cache cannot see.
    pub fn covers(&self, doc: &DocId) -> bool {
        match self {
            Self::Get(id) => id == doc,
            Self::List(query) => is_under(doc, &query.prefix),
        }
    }
}

/// It is `Blocked` only to unwind the members of a cycle.
pub type Answer = Result<Vec<(DocId, DerivedValue)>, Blocked>;

pub struct State {
    pub space: Name,
    script: Rc<Script>,
    pub docs: BTreeMap<DocId, Json>,
    programs: BTreeMap<Name, (Arc<Code>, Json)>,
    derived: BTreeMap<DocId, (Name, Name)>,
    /// Emptied by every write.
    values: BTreeMap<DocId, DerivedValue>,
    evaluating: Vec<DocId>,
    /// How many of those being evaluated are outside the cycle that has been found.
    outside_cycle: Option<usize>,
    undo: Vec<(DocId, Option<Json>)>,
    /// What each derived value has been given since it was last evaluated.
    pub inputs: BTreeMap<DocId, Vec<(Question, Answer)>>,
}

impl State {
    pub fn new(space: &Name, library: &Rc<Library>) -> Self {
        let (docs, programs, derived, values, evaluating, outside_cycle, undo, inputs) = Default::default();
        let (space, script) = (space.clone(), library.script(false));
        Self { space, script, docs, programs, derived, values, evaluating, outside_cycle, undo, inputs }
    }

    pub fn upgrade(&mut self, from: CodeHash, to: &Arc<Code>) {
        for (program, (_, config)) in self.programs.clone().into_iter().filter(|(_, it)| it.0.hash == from) {
            self.install(program, Some((to.clone(), config)));
        }
    }

    pub fn install(&mut self, program: Name, new: Option<(Arc<Code>, Json)>) {
        let names = |code: &Code| {
            code.manifest.derived.clone().into_iter().map(|name| (DocId::derived(&program, &name), name))
        };
        if let Some((code, _)) = self.programs.remove(&program) {
            names(&code).for_each(|(id, _)| drop(self.derived.remove(&id)));
        }
        if let Some(new) = new {
            self.derived.extend(names(&new.0).map(|(id, name)| (id, (program.clone(), name))));
            self.programs.insert(program, new);
        }
        self.values.clear();
    }

    pub fn run(&mut self, program: &Name, entry: Entry<'_>) -> Option<RunOutput> {
        let (space, (code, config)) = (self.space.clone(), self.programs.get(program)?.clone());
        let mut runner = ScriptedRunner::new(1, self.script.clone());
        let mut step = runner.start(
            RunSpec {
                space: &space,
                program,
                config: &config,
                code: &code,
                entry,
                bounds: tidewell_model::bounds::Bounds::NONE,
            },
            self,
        );
        loop {
            step = match step {
                Step::Finished(output) => return Some(output),
                Step::Preempted(paused) => runner.resume(paused, self),
                Step::Blocked(_) => return None,
            }
        }
    }

    pub fn handle(
        &mut self,
        event: &Event,
        written: &mut BTreeMap<DocId, Option<Json>>,
    ) -> Option<RunOutput> {
        let manifest = &self.programs.get(&event.program)?.0.manifest;
        let streams = manifest.streams.iter().map(|stream| stream.as_str());
        streams
            .chain(manifest.triggers.iter().map(|prefix| prefix.as_str()))
            .find(|it| *it == event.stream)?;
        self.undo.clear();
        let output = self.run(&event.program, Entry::Handler(event))?;
        for (id, old) in std::mem::take(&mut self.undo).into_iter().rev() {
            if output.outcome.is_ok() {
                written.insert(id.clone(), self.docs.get(&id).cloned());
            } else {
                self.write(id, old);
            }
        }
        Some(output)
    }

    pub fn deriving(&self) -> impl Iterator<Item = &Name> {
        self.programs.iter().filter(|(_, (code, _))| code.manifest.derives()).map(|(name, _)| name)
    }

    /// Each program with a prefix that it follows.
    pub fn triggers(&self) -> impl Iterator<Item = (&Name, &Text)> {
        self.programs
            .iter()
            .flat_map(|(name, (code, _))| code.manifest.triggers.iter().map(move |it| (name, it)))
    }

    /// Whether all derived values can be evaluated after each commit in good time.
    pub fn is_small(&self) -> bool {
        self.derived.len() < 100
    }

    pub fn ids(&self, prefix: &str) -> Vec<DocId> {
        let from = (Bound::Included(prefix), Bound::Unbounded);
        let docs = self.docs.range::<str, _>(from).map(|(id, _)| id).take_while(|id| id.starts_with(prefix));
        let derived =
            self.derived.range::<str, _>(from).map(|(id, _)| id).take_while(|id| id.starts_with(prefix));
        docs.chain(derived).filter(|id| is_under(id, prefix)).cloned().collect()
    }

    pub fn all_derived(&mut self) -> BTreeMap<DocId, DerivedValue> {
        self.ids("@").into_iter().map(|id| (id.clone(), self.get(&id).unwrap().unwrap())).collect()
    }

    /// Whether the value's last evaluation has read anything under the prefix, itself or through other values.
    pub fn reads(&self, id: &DocId, prefix: &str) -> bool {
        let (mut seen, mut left) = (BTreeSet::from([id]), vec![id]);
        while let Some(id) = left.pop() {
            for (question, answer) in self.inputs.get(id).into_iter().flatten() {
                let meets_it = match question {
                    Question::Get(id) => is_under(id, prefix),
                    Question::List(it) => it.prefix.starts_with(prefix) || prefix.starts_with(&*it.prefix),
                };
                if meets_it {
                    return true;
                }
                left.extend(answer.iter().flatten().map(|(id, _)| id).filter(|id| seen.insert(id)));
            }
        }
        false
    }

    pub fn ask(&mut self, question: &Question) -> Answer {
        let answer = match question {
            Question::Get(id) => {
                self.evaluate(id).map(|value| value.map(|value| (id.clone(), value)).into_iter().collect())
            }
            Question::List(query) => self.listing(query),
        };
        if let Some(reader) = self.evaluating.last() {
            self.inputs.entry(reader.clone()).or_default().push((question.clone(), answer.clone()));
        }
        answer
    }

    fn evaluate(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        let Some((program, name)) = self.derived.get(id).cloned() else {
            return Ok(self.docs.get(id).cloned().map(Ok));
        };
        if let Some(value) = self.values.get(id) {
            return Ok(Some(value.clone()));
        }
        self.outside_cycle = self.evaluating.iter().position(|other| other == id);
        if self.outside_cycle.is_some() {
            return Err(Blocked);
        }
        self.evaluating.push(id.clone());
        self.inputs.insert(id.clone(), Vec::new());
        let value = self.run(&program, Entry::Derived(&name)).map_or_else(cycle, |output| output.outcome);
        self.evaluating.pop();
        self.values.insert(id.clone(), value.clone());
        self.outside_cycle.take_if(|outside| *outside == self.evaluating.len());
        if self.outside_cycle.is_some() { Err(Blocked) } else { Ok(Some(value)) }
    }

    fn listing(&mut self, query: &ListQuery) -> Answer {
        let mut ids = self.ids(&query.prefix);
        if query.reverse {
            ids.reverse();
        }
        let beyond =
            |id: &DocId, after: &str| if query.reverse { id.as_str() < after } else { id.as_str() > after };
        ids.retain(|id| query.after.as_ref().is_none_or(|after| beyond(id, after)));
        ids.truncate(query.limit.map_or(usize::MAX, |limit| limit as usize));
        ids.into_iter().map(|id| Ok((id.clone(), self.evaluate(&id)?.unwrap()))).collect()
    }
}

impl Host for State {
    fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        Ok(self.ask(&Question::Get(id.clone()))?.pop().map(|(_, value)| value))
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        ids.iter().map(|id| self.get(id)).collect()
    }

    fn list(&mut self, query: &ListQuery) -> Answer {
        self.ask(&Question::List(query.clone()))
    }

    fn index(&mut self, IndexQuery { index, prefix, ask }: &IndexQuery) -> Result<DerivedValue, Blocked> {
        let (program, name) = index.derived_parts().map(|(program, name)| (program, &name[1..])).unwrap();
        let code = &self.programs[program].0;
        let spec = code.manifest.indexes.iter().find(|spec| *spec.name == *name).unwrap();
        let mut found = Vec::new();
        for id in self.ids(&spec.prefix) {
            match entry(code, &self.docs[&id]) {
                Some(Ok((keys, amount))) => found.extend(keys.into_iter().map(|parts| {
                    (Key::parse(key_json(&parts).as_bytes()).unwrap(), id.clone(), parts, amount)
                })),
                Some(Err(why)) => {
                    let message = format!("the index {name:?} failed on the document {id:?}: {why}");
                    return Ok(Err(Box::new(EventError::new(EventErrorCode::HandlerThrew, message))));
                }
                None => {}
            }
        }
        found.retain(|(key, ..)| key.0.starts_with(&prefix.0));
        found.sort();
        found.dedup();
        let Ask::List(Page { starts_with, after, through, limit, reverse }) = ask else {
            return Ok(Ok(Json::of(&(
                found.len(),
                found.iter().map(|entry| entry.3).sum::<u64>().to_string(),
            ))));
        };
        if let Some(start) = starts_with {
            let next_word = |parts: &[u64]| word(*parts.get(prefix.0.len())?);
            found
                .retain(|(_, _, parts, _)| next_word(parts).is_some_and(|it| it.starts_with(start.as_str())));
        }
        if *reverse {
            found.reverse();
        }
        found.retain(|(key, id, ..)| match after {
            Some((past, None)) => !key.0.starts_with(&past.0) && (key < past) == *reverse,
            Some((past, Some(past_id))) => {
                (key, id) != (past, past_id) && ((key, id) < (past, past_id)) == *reverse
            }
            None => true,
        });
        found.retain(|(key, id, ..)| match through {
            Some((end, None)) => key.0.starts_with(&end.0) || (key > end) == *reverse,
            Some((end, Some(end_id))) => {
                (key, id) == (end, end_id) || ((key, id) > (end, end_id)) == *reverse
            }
            None => true,
        });
        Ok(Ok(Json::of(&Vec::from_iter(
            found.iter().take(*limit as usize).map(|(_, id, parts, _)| (id, key_json(parts))),
        ))))
    }

    fn write(&mut self, id: DocId, value: Option<Json>) {
        let old = match value {
            Some(value) => self.docs.insert(id.clone(), value),
            None => self.docs.remove(&id),
        };
        self.undo.push((id, old));
        self.values.clear();
    }

    fn note_user_read(&mut self) {}
}

pub fn cycle() -> DerivedValue {
    Err(Box::new(EventError::new(EventErrorCode::HandlerThrew, "the derived value depends on itself")))
}
