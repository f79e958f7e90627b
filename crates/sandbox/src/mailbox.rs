//! What passes between a run on its fiber and the runner that drives it.
//!
//! The runner holds the `Host` only for one step, and lends it to the run for that long. A run whose question
//! blocks leaves it here and suspends. The runner resumes it once there is an answer, and the guest repeats its call.

use std::future::poll_fn;
use std::mem;
use std::ptr::NonNull;
use std::task::Poll;
use std::time::Instant;

use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tidewell_model::DocId;
use tidewell_model::event::LogLine;
use tidewell_model::index::IndexQuery;
use tidewell_model::run::{Blocked, Host, ListQuery};
use tidewell_model::wave::DerivedValue;

use crate::fiber::FiberStack;

#[derive(PartialEq)]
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
    host: Option<LentHost>,
    blocked: Option<Question>,
    answered: Option<Box<(Question, Answer)>>,
    /// Kept here so that they outlive a run that is cut off.
    pub logs: Vec<LogLine>,
    /// When the run must next give way.
    pub slice_end: Option<Instant>,
    /// How far the guest's memory has grown beyond its initial size.
    pub grown_bytes: usize,
    /// What the host kept for the run when it last asked a question.
    pub held_bytes: usize,
    pub fiber_stack: FiberStack,
    /// What it has asked to grow by in all, and what it may, since it last blocked. See [`crate::growth`].
    pub wanted_bytes: usize,
    pub allowed_bytes: usize,
    pub stage: Stage,
    /// The module's top level has turned out to be part of each run.
    pub owes_evaluation: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Compiling,
    /// Of a top level that so far is the same for every run.
    Evaluating,
    #[default]
    Running,
}

struct LentHost(NonNull<dyn Host>);

// SAFETY: it exists only within `lend_host`, during which no other thread can reach the run or its letters.
unsafe impl Send for LentHost {}

/// The run can call `host` during `step`.
pub fn lend_host<T>(mailbox: &Mailbox, host: &mut dyn Host, step: impl FnOnce() -> T) -> T {
    struct TakeBack<'a>(&'a Mailbox);
    impl Drop for TakeBack<'_> {
        fn drop(&mut self) {
            self.0.lock().host = None;
        }
    }
    // SAFETY: only the lifetime changes, and the pointer is taken back before that ends, also after a panic.
    let host = unsafe { mem::transmute::<NonNull<dyn Host + '_>, NonNull<dyn Host>>(NonNull::from(host)) };
    mailbox.lock().host = Some(LentHost(host));
    let _take_back = TakeBack(mailbox);
    step()
}

impl Letters {
    pub fn host(&mut self) -> &mut dyn Host {
        // SAFETY: `lend_host` holds the host's only other borrow, and needs these letters before it can end.
        unsafe { self.host.as_mut().expect("a guest runs only within a step").0.as_mut() }
    }

    pub fn ask(&mut self, question: Question) -> Result<Answer, Blocked> {
        match self.answered.take() {
            Some(answered) if answered.0 == question => Ok(answered.1),
            _ => question.put_to(self.host()).inspect_err(|_| self.blocked = Some(question)),
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked.is_some()
    }

    /// Puts the question that has blocked, if there is one.
    pub fn ask_again(&mut self, host: &mut dyn Host) -> Result<(), Blocked> {
        if let Some(question) = &self.blocked {
            let answer = question.put_to(host)?;
            self.answered = self.blocked.take().map(|question| Box::new((question, answer)));
        }
        Ok(())
    }
}

pub async fn end_slice() {
    let mut has_paused = false;
    poll_fn(|_| if mem::replace(&mut has_paused, true) { Poll::Ready(()) } else { Poll::Pending }).await
}

pub async fn wait_to_grow(mailbox: &Mailbox, bytes: usize) {
    mailbox.lock().wanted_bytes = bytes;
    poll_fn(|_| if bytes <= mailbox.lock().allowed_bytes { Poll::Ready(()) } else { Poll::Pending }).await
}

pub async fn wait_for_answer(mailbox: &Mailbox) {
    poll_fn(|_| if mailbox.lock().is_blocked() { Poll::Pending } else { Poll::Ready(()) }).await
}
