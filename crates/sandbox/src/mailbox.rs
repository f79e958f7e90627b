//! What passes between a run on its fiber and the runner that drives it.
//!
//! The runner holds the `Host` only for one step, so a run never calls it. It leaves a question here
//! and suspends; the runner answers and resumes it at once, or hands it back as blocked.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Instant;

use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tidewell_model::event::LogLine;
use tidewell_model::index::IndexQuery;
use tidewell_model::run::{Blocked, Host, ListQuery};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, Json};

use crate::fiber::FiberStack;

pub enum Question {
    Get(DocId),
    GetMany(Vec<DocId>),
    List(ListQuery),
    Index(Box<IndexQuery>),
}

/// Documents in the order in which the program gets them. `None` is absence.
pub type Answer = SmallVec<[(DocId, Option<DerivedValue>); 1]>;

impl Question {
    fn put_to(&self, host: &mut dyn Host) -> Result<Answer, Blocked> {
        Ok(match self {
            Self::Get(id) => smallvec![(id.clone(), host.get(id)?)],
            Self::GetMany(ids) => ids.iter().cloned().zip(host.get_many(ids)?).collect(),
            Self::Index(query) => smallvec![(query.index.clone(), Some(host.index(query)?))],
            Self::List(query) => host.list(query)?.into_iter().map(|(id, value)| (id, Some(value))).collect(),
        })
    }
}

/// Only one thread ever holds the lock. It is there because a fiber's state must be `Send`.
pub type Mailbox = Mutex<Letters>;

#[derive(Default)]
pub struct Letters {
    question: Option<Question>,
    answer: Option<Answer>,
    /// Those that the host has not been given yet.
    pub writes: Vec<(DocId, Option<Json>)>,
    /// The host has yet to hear of that.
    pub has_read_user: bool,
    /// Kept here so that they outlive a run that is cut off.
    pub logs: Vec<LogLine>,
    /// When the run must next give way.
    pub slice_end: Option<Instant>,
    /// How far the guest's memory has grown beyond its initial size.
    pub grown_bytes: usize,
    /// What the host kept for the run when it last asked a question.
    pub held_bytes: usize,
    pub fiber_stack: FiberStack,
    pub size: Size,
    pub is_compiling: bool,
}

/// A runner lets one run at a time grow large, or runs that were admitted small could all grow at once.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Size {
    #[default]
    Small,
    WaitingToGrow,
    MayGrow,
}

impl Letters {
    /// Gives the host the run's writes and then its question. Returns whether there was one.
    pub fn deliver(&mut self, host: &mut dyn Host) -> Result<bool, Blocked> {
        for (id, value) in self.writes.drain(..) {
            host.write(id, value);
        }
        if std::mem::take(&mut self.has_read_user) {
            host.note_user_read();
        }
        let Some(question) = &self.question else { return Ok(false) };
        self.answer = Some(question.put_to(host)?);
        self.question = None;
        Ok(true)
    }
}

pub async fn wait_to_grow(mailbox: &Mailbox) {
    poll_fn(|_| match &mut mailbox.lock().size {
        Size::MayGrow => Poll::Ready(()),
        size => {
            *size = Size::WaitingToGrow;
            Poll::Pending
        }
    })
    .await
}

pub async fn ask(mailbox: &Mailbox, question: Question) -> Answer {
    mailbox.lock().question = Some(question);
    poll_fn(|_| mailbox.lock().answer.take().map_or(Poll::Pending, Poll::Ready)).await
}
