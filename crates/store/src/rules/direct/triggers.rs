//! `onChange`: the events that a commit causes, queued by that same commit.

use std::collections::BTreeSet;

use serde::Serialize;
use tidewell_model::event::Source;
use tidewell_model::hops::Hops;
use tidewell_model::watch::{Target, TargetMap};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, ErrorCode, EventError, EventErrorCode, Json, Name, Text};

use crate::format::rows::{Installed, PROGRAMS, values_of};
use crate::format::{Span, decode, name_in};
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// The most that one commit's events may weigh, so that its log entry fits into a message.
const MAX_WEIGHT: usize = 32 << 20;
const EVENT_WEIGHT: usize = 128;
const ROWS_OF_A_FAILURE: usize = 3;
const TRIGGER_BYTES: usize = 64;

/// The `onChange` prefixes of a space's programs.
#[derive(Debug, Default)]
pub(in crate::rules) struct Triggers {
    programs: TargetMap<BTreeSet<(Text, Name)>>,
    count: usize,
    on_derived_values: usize,
}

impl Triggers {
    pub fn bytes(&self) -> usize {
        self.count * TRIGGER_BYTES
    }

    pub fn add(&mut self, program: &Name, prefixes: &[Text]) {
        for prefix in prefixes {
            let programs = self.programs.entry(&Target::Prefix(prefix.clone()));
            let added = usize::from(programs.insert((prefix.clone(), program.clone())));
            self.count += added;
            self.on_derived_values += if prefix.starts_with('@') { added } else { 0 };
        }
    }

    pub fn remove(&mut self, program: &Name, prefixes: &[Text]) {
        for prefix in prefixes {
            let target = Target::Prefix(prefix.clone());
            let programs = self.programs.entry(&target);
            let removed = usize::from(programs.remove(&(prefix.clone(), program.clone())));
            self.count -= removed;
            self.on_derived_values -= if target.is_derived() { removed } else { 0 };
            if programs.is_empty() {
                self.programs.remove(&target);
            }
        }
    }

    fn matching<'a>(&'a self, id: &'a str) -> impl Iterator<Item = (&'a Text, &'a Name)> {
        self.programs.selecting(id).flatten().map(|(prefix, program)| (prefix, program))
    }
}

struct Firing {
    program: Name,
    prefix: Text,
    payload: Json,
    hops: Hops,
}

/// The triggers that one commit has fired so far.
#[derive(Default)]
pub(in crate::rules) struct Firings {
    fired: Vec<Firing>,
    weight: usize,
    /// The first that did not fit. It stands for all that follow.
    overflow: Option<Firing>,
}

fn overflow_message() -> String {
    format!("one commit's onChange events exceed the limit of {} MiB", MAX_WEIGHT >> 20)
}

impl Firings {
    pub fn is_empty(&self) -> bool {
        self.fired.is_empty()
    }

    pub fn check_limit(&self) -> Result<()> {
        match self.overflow {
            Some(_) => Err(Problem::refused(ErrorCode::LimitExceeded, overflow_message())),
            None => Ok(()),
        }
    }
}

/// A derived value that holds an error is shown as absent.
#[derive(Serialize)]
struct Payload<'a> {
    id: &'a DocId,
    #[serde(skip_serializing_if = "Option::is_none")]
    before: Option<&'a Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    after: Option<&'a Json>,
}

impl Edit<'_> {
    /// Notes the triggers that fire if `id` gets the value `new`. Each id is written once a commit.
    pub(super) fn match_triggers(
        &mut self,
        id: &DocId,
        new: Option<&DerivedValue>,
        hops: Hops,
        firings: &mut Firings,
    ) -> Result<()> {
        if self.header.triggering_programs == 0 || firings.overflow.is_some() {
            return Ok(());
        }
        let stored = self.stored;
        let mut matching = self.triggers()?.matching(id).peekable();
        if matching.peek().is_none() {
            return Ok(());
        }
        let old = absent_if_malformed(stored.get(values_of(id), id))?;
        let before = old.as_ref().and_then(|old| old.value.as_ref().ok());
        let after = new.and_then(|new| new.as_ref().ok());
        if before == after {
            return Ok(());
        }
        let payload = Json::of(&Payload { id, before, after });
        // A derived value's first value comes of installing its program, which must not fire that program.
        let installed = id.derived_parts().filter(|_| old.is_none()).map(|(program, _)| program);
        for (prefix, program) in matching.filter(|(_, program)| installed != Some(program.as_str())) {
            let firing =
                Firing { program: program.clone(), prefix: prefix.clone(), payload: payload.clone(), hops };
            let names = 2 * stored.space.len() + program.len() + prefix.len();
            let rows = if hops.excess(false).is_some() { ROWS_OF_A_FAILURE } else { 1 };
            firings.weight += rows * (EVENT_WEIGHT + names) + payload.byte_len();
            if firings.weight > MAX_WEIGHT {
                firings.overflow = Some(firing);
                break;
            }
            firings.fired.push(firing);
        }
        Ok(())
    }

    pub(in crate::rules) fn fire(&mut self, firings: Firings) -> Result<()> {
        for Firing { program, prefix, payload, hops } in firings.fired {
            let mut event = self.new_event(program, prefix, payload, Source::Change);
            event.hops = hops;
            self.accept(event)?;
        }
        // A wave of one run cannot be refused for this, or it would be sent again for ever.
        if let Some(Firing { program, prefix, payload, .. }) = firings.overflow {
            let event = self.new_event(program, prefix, payload, Source::Change);
            let message = overflow_message() + "; this one and those after it did not run";
            self.fail_unqueued(event, EventError::new(EventErrorCode::LimitExceeded, message))?;
        }
        Ok(())
    }

    /// Those of the documents whose change may fire a trigger. Any may be what a derived value reads.
    pub fn with_triggers(&mut self, mut ids: Vec<DocId>) -> Result<Vec<DocId>> {
        let triggers = self.triggers()?;
        ids.retain(|id| triggers.on_derived_values > 0 || triggers.matching(id).next().is_some());
        Ok(ids)
    }

    /// Derived values change in later waves, which do not say why. So their triggers stay off only while
    /// nothing else can be the cause: from a state in which they are current, until any other write.
    pub(super) fn skip_triggers(&mut self) -> Result<()> {
        let is_catching_up = self.header.derived_change > 0 && !self.header.skips_triggers;
        if is_catching_up && self.triggers()?.on_derived_values > 0 {
            let message = "triggers cannot be skipped while derived values catch up with other writes";
            return Err(Problem::refused(ErrorCode::Unavailable, message));
        }
        self.header.skips_triggers |= self.header.derived_values_are_current();
        Ok(())
    }

    fn triggers(&mut self) -> Result<&Triggers> {
        if self.cache.triggers.is_none() {
            let mut triggers = Triggers::default();
            self.stored.scan(&PROGRAMS, &Span::all(), |key, row| {
                if let Some((name, row)) = name_in(key).zip(decode::<Installed>(row)) {
                    triggers.add(&name, &row.program.manifest.triggers);
                }
                Ok(true)
            })?;
            self.cache.triggers = Some(triggers);
        }
        Ok(self.cache.triggers.get_or_insert_default())
    }
}
