//! Programs as lists of steps on one number, which is also their result.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tidewell_executor::testing::{Entrance, Halt, Run, Script, Spec};
use tidewell_model::index::{Ask, IndexQuery, Key};
use tidewell_model::outbox::{Effect, Letter};
use tidewell_model::program::Code;
use tidewell_model::run::ListQuery;
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, EventError, EventErrorCode, Json, Name, Text};

use crate::told::Change;

const MODULUS: u64 = 1_000_000_007;
/// An index's run fails as a whole on a document with this number, as if it had met a limit.
pub const BREAKS_A_RUN: u64 = 22;
/// A document with this number has as many keys as it may.
pub const HAS_MOST_KEYS: u64 = MODULUS + 1;

/// Documents with the numbers from here on have words in their keys.
pub const HAS_WORDS: u64 = MODULUS + 2;
/// A part of a key from here on stands for the string of its digits.
const FIRST_WORD: u64 = 1_000;

/// Some may repeat.
type Keys = Vec<Vec<u64>>;

#[derive(Clone, Debug)]
pub enum Op {
    Add(u64),
    Times(u64),
    Modulo(u64),
    /// Adds a value, or 0 for absence, and raises a derived value's error.
    Get(DocId),
    /// The same, but catches the error.
    Try(DocId),
    Many(Vec<DocId>),
    List(ListQuery),
    /// Asks one of the program's indexes, if it has that. Totals add their count and their sum.
    Index(Name, Key, Ask),
    /// Gets the document that the number names under a prefix.
    Follow(&'static str),
    IfEven(Vec<Op>),
    Set(DocId),
    SetTo(DocId, u64),
    Delete(DocId),
    /// Of the document whose change has fired the trigger.
    GetChanged,
    SetChanged,
    /// The one with the same last part, under this prefix.
    SetTwin(&'static str),
    /// Later writes, and the result, take this many bytes more.
    Pad(usize),
    /// To a space and a program, with the payload that [`Library::steps`] gave.
    Send(Name, Name, Json),
    /// Holds back the last send for this many milliseconds.
    Delay(u64),
    /// Adds the length of the name of a query's user.
    User,
    Spin(u32),
    Throw,
    /// Fails as at the limit of CPU time.
    Exceed,
}

pub fn id(text: &str) -> DocId {
    DocId::new(text).unwrap()
}

pub fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

pub fn get(doc: &str) -> Op {
    Op::Get(id(doc))
}

pub fn set(doc: &str) -> Op {
    Op::Set(id(doc))
}

pub fn list(prefix: &str) -> Op {
    Op::List(ListQuery { prefix: prefix.into(), after: None, limit: None, reverse: false })
}

pub fn increment(doc: &str) -> Vec<Op> {
    vec![get(doc), Op::Add(1), set(doc)]
}

pub fn padded(number: u64, pad: usize) -> Json {
    if pad == 0 {
        return Json::of(&number);
    }
    // `format!` would take twice the room, which tests of memory would count.
    Json::from_compact(["\"", &number.to_string(), &" ".repeat(pad), "\""].concat())
}

pub fn number(value: &Json) -> u64 {
    let digits =
        value.as_bytes().iter().skip_while(|byte| **byte == b'"').take_while(|byte| byte.is_ascii_digit());
    digits.fold(0, |number, digit| number * 10 + u64::from(digit - b'0'))
}

pub fn word(part: u64) -> Option<String> {
    (part >= FIRST_WORD).then(|| part.to_string())
}

pub fn key_json(parts: &[u64]) -> Json {
    let show = |part: &u64| word(*part).map_or_else(|| Json::of(part), |word| Json::of(&word));
    Json::of(&Vec::from_iter(parts.iter().map(show)))
}

/// The key and the amount of a document in any index of this code, or why it has none.
pub fn entry(code: &Code, value: &Json) -> Option<Result<(Keys, u64), &'static str>> {
    // A program's indexes all have one version, or none.
    let version = code.manifest.indexes.first().and_then(|index| index.version.as_ref());
    let (number, salt) = (number(value), version.map_or(u64::from(code.hash.0[0]), |it| it.parse().unwrap()));
    match number {
        BREAKS_A_RUN => Some(Err("thrown")),
        5 if salt % 4 == 0 => Some(Err("no key")),
        ..100 if (number + salt) % 7 == 0 => None,
        HAS_MOST_KEYS => Some(Ok(((0..256).map(|part| vec![part]).collect(), 0))),
        HAS_WORDS.. => {
            let nth = number - HAS_WORDS;
            let words = [nth, 7 * nth].map(|it| FIRST_WORD + it);
            Some(Ok((vec![vec![words[0]], vec![words[1], 1], vec![(nth + salt) % 2, words[1]]], nth)))
        }
        1 => Some(Ok((vec![vec![(number + salt) % 2]], number))),
        _ => {
            let count = if number < 100 && number % 5 == 4 { number % 9 } else { 1 };
            let key = |at| vec![(number + salt + at) % 2, (number + at / 3) % 3];
            Some(Ok(((0..count).map(key).collect(), number)))
        }
    }
}

fn entries(code: &Code, values: Vec<Option<DerivedValue>>) -> Result<Json, Halt> {
    let show = |value: Option<DerivedValue>| {
        let value = value.unwrap().unwrap();
        Ok(match entry(code, &value) {
            _ if number(&value) == BREAKS_A_RUN => return Err(thrown()),
            Some(Ok((keys, amount))) => {
                Json::of(&Vec::from_iter(keys.iter().map(|key| key_json(key)).chain([Json::of(&amount)])))
            }
            Some(Err(why)) => Json::of(&why),
            None => Json::NULL,
        })
    };
    Ok(Json::of(&values.into_iter().map(show).collect::<Result<Vec<_>, _>>()?))
}

fn thrown() -> Halt {
    Box::new(EventError::new(EventErrorCode::HandlerThrew, "thrown")).into()
}

/// Payloads and configs are places in here, so that no test spends its time parsing.
#[derive(Default)]
pub struct Library {
    steps: RefCell<Vec<Rc<Vec<Op>>>>,
    derived: RefCell<Vec<BTreeMap<Name, Rc<Vec<Op>>>>>,
    /// By prefix. Other triggers do nothing.
    pub on_change: RefCell<BTreeMap<Text, Rc<Vec<Op>>>>,
    /// The programs of the handlers, and the ids of the derived values, that executors have started.
    pub started: RefCell<Vec<String>>,
    /// What an index's functions take for each document.
    pub slices_per_key: std::cell::Cell<usize>,
}

impl Library {
    pub fn steps(&self, ops: Vec<Op>) -> Json {
        self.steps.borrow_mut().push(Rc::new(ops));
        Json::of(&(self.steps.borrow().len() - 1))
    }

    pub fn config(&self, derived: Vec<(Name, Vec<Op>)>) -> Json {
        self.derived.borrow_mut().push(derived.into_iter().map(|(name, ops)| (name, Rc::new(ops))).collect());
        Json::of(&(self.derived.borrow().len() - 1))
    }

    pub fn script(self: &Rc<Self>, notes_starts: bool) -> Rc<Script> {
        let library = self.clone();
        Rc::new(move |spec: &Spec, run: &mut Run<'_>| {
            let (ops, label) = match &spec.entry {
                Entrance::Handler(event) if event.source.is_change() => (
                    library.on_change.borrow().get(&event.stream).cloned().unwrap_or_default(),
                    "trigger".to_owned(),
                ),
                Entrance::Handler(event) => (
                    library.steps.borrow()[number(&event.payload) as usize].clone(),
                    spec.program.to_string(),
                ),
                Entrance::Derived(name) => {
                    let ops = library.derived.borrow()[number(&spec.config) as usize][name].clone();
                    (ops, format!("@{}/{name}", spec.program))
                }
                Entrance::Query(call) => {
                    (library.steps.borrow()[number(&call.args) as usize].clone(), "query".to_owned())
                }
                Entrance::Index(name, _) => (Rc::default(), DocId::index(&spec.program, name).to_string()),
            };
            if notes_starts && run.is_start() {
                library.started.borrow_mut().push(label);
            }
            if let Entrance::Index(_, ids) = &spec.entry {
                (0..ids.len() * library.slices_per_key.get()).try_for_each(|_| run.spin())?;
                return entries(&spec.code, run.get_many(ids)?);
            }
            let mut machine = Machine { spec, number: 0, pad: 0 };
            machine.run(&ops, run)?;
            Ok(padded(machine.number, machine.pad))
        })
    }
}

struct Machine<'a> {
    spec: &'a Spec,
    number: u64,
    pad: usize,
}

impl Machine<'_> {
    fn run(&mut self, ops: &[Op], run: &mut Run<'_>) -> Result<(), Halt> {
        ops.iter().try_for_each(|op| self.step(op, run).inspect(|()| self.number %= MODULUS))
    }

    fn add(&mut self, value: Option<DerivedValue>) -> Result<(), Halt> {
        self.number += value.transpose()?.as_ref().map_or(0, number);
        Ok(())
    }

    fn changed(&self) -> DocId {
        let Entrance::Handler(event) = &self.spec.entry else { panic!("only a trigger has a change") };
        Change::of(&event.program, &event.stream, &event.payload, false).id
    }

    fn step(&mut self, op: &Op, run: &mut Run<'_>) -> Result<(), Halt> {
        match op {
            Op::Add(term) => self.number += term,
            Op::Times(factor) => self.number *= factor,
            Op::Modulo(modulus) => self.number %= modulus,
            Op::Get(doc) => self.add(run.get(doc)?)?,
            Op::Try(doc) => match run.get(doc)? {
                Some(Err(error)) => self.number += error.message.len() as u64,
                value => self.add(value)?,
            },
            Op::Many(docs) => run.get_many(docs)?.into_iter().try_for_each(|value| self.add(value))?,
            Op::List(query) => {
                for (doc, value) in run.list(query)? {
                    self.number = (self.number * 31 + doc.bytes().map(u64::from).sum::<u64>()) % MODULUS;
                    self.add(Some(value))?;
                }
            }
            Op::Index(name, prefix, ask) => {
                if self.spec.code.manifest.indexes.iter().all(|index| index.name != *name) {
                    return Ok(());
                }
                let index = DocId::index(&self.spec.program, name);
                let answer = run.index(&IndexQuery { index, prefix: prefix.clone(), ask: ask.clone() })?;
                self.number += match serde_json::from_slice::<(u64, &str)>(answer.as_bytes()) {
                    Ok((count, sum)) => count + sum.parse::<f64>().unwrap() as u64,
                    Err(_) => answer
                        .as_bytes()
                        .iter()
                        .fold(0, |hash, byte| (hash * 31 + u64::from(*byte)) % MODULUS),
                };
            }
            Op::Follow(prefix) => self.add(run.get(&id(&format!("{prefix}{}", self.number)))?)?,
            Op::IfEven(ops) if self.number.is_multiple_of(2) => self.run(ops, run)?,
            Op::IfEven(_) => {}
            Op::Set(doc) => run.write(doc.clone(), Some(padded(self.number, self.pad))),
            Op::SetTo(doc, number) => run.write(doc.clone(), Some(Json::of(number))),
            Op::Delete(doc) => run.write(doc.clone(), None),
            Op::GetChanged => self.step(&Op::Get(self.changed()), run)?,
            Op::SetChanged => self.step(&Op::Set(self.changed()), run)?,
            Op::SetTwin(prefix) => {
                let twin = format!("{prefix}{}", self.changed().rsplit('/').next().unwrap());
                self.step(&Op::Set(id(&twin)), run)?
            }
            Op::Pad(bytes) => self.pad = *bytes,
            Op::Send(space, program, payload) => {
                let (program, payload) = (program.clone(), payload.clone());
                let letter = Letter { tenant: None, program, stream: name("run"), payload, reply_to: None };
                run.effects.push(Effect::Send { target: space.clone(), letter, delay_ms: 0, key: None });
            }
            Op::Delay(millis) => match run.effects.last_mut() {
                Some(Effect::Send { delay_ms, .. }) => *delay_ms = *millis,
                _ => panic!("there is no send to delay"),
            },
            Op::User => {
                let Entrance::Query(call) = &self.spec.entry else { panic!("only a query has this") };
                self.number += (run.user(call).len() + call.user.bytes_of_claims()) as u64;
            }
            Op::Spin(slices) => (0..*slices).try_for_each(|_| run.spin())?,
            Op::Throw => return Err(thrown()),
            Op::Exceed => return Err(Box::new(EventError::new(EventErrorCode::LimitExceeded, "")).into()),
        }
        Ok(())
    }
}
