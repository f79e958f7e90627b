//! What an edit notes for traces. No row holds any of it, and an edit that fails leaves none.

use tidewell_model::event::{Event, EventId, LogLine, Outcome, Source};
use tidewell_model::outbox::{HttpRequest, MaybeSecret, Parcel, RowPlace};
use tidewell_model::trace::{Attempt, Author, Detail, Fact, Kind, Line, Note, Run, Spent, Step};
use tidewell_model::{Cause, EventErrorCode, Leadership, Millis, Name, Seq, Text, UnixMs};
use url::{Position, Url};

use super::Edit;
use crate::format::rows::PendingRequest;

impl<P> Edit<'_, P> {
    fn notes_steps(&self) -> bool {
        self.setting.detail >= Detail::Steps
    }

    fn step(&self, subject: (EventId, &Cause), address: (&Name, &str), at: UnixMs, fact: Fact) -> Step {
        let tenant = self.header.tenant(self.setting.era);
        Step::new(subject, tenant, (address.0.clone(), address.1.into()), at, fact)
    }

    fn note_step(&mut self, subject: (&EventId, &Cause), address: (&Name, &str), at: UnixMs, fact: Fact) {
        self.notes.push_step(subject, self.header.tenant(self.setting.era), address, at, &fact);
    }

    fn note_event(&mut self, event: &Event, fact: Fact) {
        let address = (&event.program, &*event.stream);
        self.note_step((&event.id, &event.cause), address, event.accepted_at, fact);
    }

    /// A post's first attempt is found by its id, and a send has been noted by its source.
    pub(super) fn note_acceptance(&mut self, event: &Event) {
        let follows_in_place = matches!(event.id, EventId::Local { .. }) && event.cause.parent().is_some();
        if (follows_in_place || event.attempt > 1) && event.source != Source::Timers && self.notes_steps() {
            self.note_event(event, Fact::Queued { kind: Kind::of(&event.source), attempt: event.attempt });
        }
    }

    pub(super) fn note_outcome(&mut self, event: &Event, outcome: &Outcome, spent: Option<Spent>) {
        if !self.notes_steps() {
            return;
        }
        // A row that cannot be read has lost its time.
        let accepted_at = if event.attempt == 0 { self.setting.now.wall } else { event.accepted_at };
        let run = Run {
            kind: Kind::of(&event.source),
            attempt: event.attempt,
            judged_after: self.setting.now.wall.saturating_sub(accepted_at),
            spent,
            error: outcome.as_ref().err().map(|error| (error.code, Text::default())),
        };
        let address = (&event.program, &*event.stream);
        self.note_step((&event.id, &event.cause), address, accepted_at, Fact::Ran(run));
    }

    /// For the row at `place` in the outbox for `target`. A retry has the place of its first row.
    pub(super) fn note_send(&mut self, target: &Name, place: RowPlace, cause: &Cause, parcel: &Parcel) {
        if !self.notes_steps() {
            return;
        }
        let (own, now) = (self.space(), self.setting.now.wall);
        let id = |source: &Name, target: &Name, place| EventId::Effect {
            source: source.clone(),
            target: target.clone(),
            place,
        };
        let (id, program, stream, fact) = match parcel {
            Parcel::Bounce { place, attempt, letter, .. } => {
                let error = Some((EventErrorCode::Undeliverable, Text::default()));
                let run = Run { kind: Kind::Send, attempt: *attempt, judged_after: 0, spent: None, error };
                (id(target, own, *place), &letter.program, &letter.stream, Fact::Ran(run))
            }
            Parcel::Reply { program, reply_to, .. } => {
                (id(own, target, place), program, &reply_to.stream, Fact::Sent(Kind::Reply))
            }
            _ => match parcel.letter() {
                Some((_, it)) => (id(own, target, place), &it.program, &it.stream, Fact::Sent(Kind::Send)),
                None => return,
            },
        };
        self.note_step((&id, cause), (program, stream), now, fact);
    }

    pub(super) fn note_timer(
        &mut self,
        setter: &Event,
        (target, program, stream): (&Name, &Name, &str),
        delay: Millis,
    ) {
        if self.notes_steps() {
            let fact = Fact::SetTimer { target: target.clone(), delay };
            self.note_step((&setter.id, &setter.cause), (program, stream), setter.accepted_at, fact);
        }
    }

    /// It names the host and no more of the URL, which may hold a credential.
    fn step_of_request(
        &self,
        subject: (EventId, &Cause),
        program: &Name,
        request: &HttpRequest,
        fact: Fact,
    ) -> Step {
        let host = match &request.url {
            MaybeSecret::Plain(url) => {
                Url::parse(url).map(|url| url[Position::BeforeHost..Position::AfterPort].to_owned()).ok()
            }
            MaybeSecret::Secret(_) => None,
        };
        let text = format!("{} {}", request.method, host.as_deref().unwrap_or("[secret]"));
        self.step(subject, (program, &text), self.setting.now.wall, fact)
    }

    /// The node that makes the attempt completes it.
    pub(super) fn step_of_attempt(
        &self,
        id: EventId,
        pending: &PendingRequest,
        (number, due_at): (u32, UnixMs),
    ) -> Step {
        let fact = Fact::Attempted(Attempt { number, due_at, status: None });
        let mut step = self.step_of_request((id, &pending.cause), &pending.program, &pending.request, fact);
        step.at = due_at;
        step
    }

    pub(super) fn note_request(
        &mut self,
        (seq, leadership): (Seq, Leadership),
        cause: &Cause,
        program: &Name,
        request: &HttpRequest,
        fact: Fact,
    ) {
        if self.notes_steps() {
            let id = EventId::Local { space: self.space().clone(), seq, leadership };
            let step = self.step_of_request((id, cause), program, request, fact);
            self.notes.push(&Note::Step(step));
        }
    }

    pub(super) fn note_line(&mut self, program: &Name, author: &Author, line: impl FnOnce() -> LogLine) {
        if self.setting.detail == Detail::ForExport {
            let (space, tenant) = (self.space().clone(), self.header.tenant(self.setting.era));
            let line = Line { space, tenant, program: program.clone(), author: author.clone(), line: line() };
            self.notes.push(&Note::Line(line));
        }
    }
}
