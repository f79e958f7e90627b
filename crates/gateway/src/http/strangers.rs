//! Bodies that are arriving without a token. Anyone can leave one unfinished, so the oldest gives way to a newer one.
//! Whole ones wait for their space, which may be unavailable, so no space may have all the room for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_model::{ApiError, ErrorCode, Name};
use tokio::sync::Notify;

use super::body::{Account, SHARE_BYTES, Tab};

/// A space's whole bodies may take so many times the room that all whole ones leave.
const HELD_PER_FREE: usize = 3;

#[derive(Default)]
pub struct Strangers(Mutex<Unfinished>, Mutex<Waiting>);

/// The bytes of the whole bodies that are charged for.
#[derive(Default)]
struct Waiting {
    all: usize,
    by_space: BTreeMap<Name, usize>,
}

#[derive(Default)]
struct Unfinished {
    last_number: u64,
    /// Those that are charged for.
    bodies: BTreeMap<u64, (Tab, Arc<Notify>)>,
}

pub struct Place<'a> {
    all: &'a Strangers,
    /// From when it is charged for.
    number: Option<u64>,
    /// Its part in [`Waiting`].
    waiting: Option<(Name, usize)>,
    /// Its charge has ended, so its bytes must go.
    pub displaced: Arc<Notify>,
}

pub fn displaced() -> ApiError {
    ApiError::new(ErrorCode::Overloaded, "the body was still arriving when newer ones needed its room")
}

impl Strangers {
    pub fn place(&self) -> Place<'_> {
        Place { all: self, number: None, waiting: None, displaced: Arc::default() }
    }
}

impl Place<'_> {
    /// `own` is the body's tab. It is kept here from its first charge until [`Self::finish`].
    pub fn add(&mut self, account: Account<'_>, own: &mut Tab, bytes: usize) -> Result<(), ApiError> {
        let Unfinished { last_number, bodies } = &mut *self.all.0.lock();
        if let Some(number) = self.number {
            *own = bodies.remove(&number).ok_or_else(displaced)?.0;
        }
        while let Err(error) = own.add(account, bytes) {
            let is_older = |other: u64| self.number.is_none_or(|number| other < number);
            bodies.first_entry().filter(|it| is_older(*it.key())).ok_or(error)?.remove().1.notify_one();
        }
        if !own.is_free() {
            *last_number += 1;
            bodies.insert(
                *self.number.get_or_insert(*last_number),
                (std::mem::take(own), self.displaced.clone()),
            );
        }
        Ok(())
    }

    /// The body is whole, and gives way no more.
    pub fn finish(&mut self, own: &mut Tab) -> Result<(), ApiError> {
        if let Some(number) = self.number.take() {
            *own = self.all.0.lock().bodies.remove(&number).ok_or_else(displaced)?.0;
        }
        Ok(())
    }

    /// For a whole body.
    pub fn wait_for(&mut self, space: &Name, bytes: usize) -> Result<(), ApiError> {
        let Waiting { all, by_space } = &mut *self.all.1.lock();
        if by_space.get(space).is_some_and(|held| *held >= HELD_PER_FREE * SHARE_BYTES.saturating_sub(*all)) {
            return Err(ApiError::new(
                ErrorCode::Overloaded,
                "too many large deliveries are waiting for the space",
            ));
        }
        *all += bytes;
        *by_space.entry(space.clone()).or_default() += bytes;
        self.waiting = Some((space.clone(), bytes));
        Ok(())
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        _ = self.finish(&mut Tab::default());
        if let Some((space, bytes)) = self.waiting.take() {
            let Waiting { all, by_space } = &mut *self.all.1.lock();
            let held = by_space.get_mut(&space).expect("it has been counted");
            (*all, *held) = (*all - bytes, *held - bytes);
            if *held == 0 {
                by_space.remove(&space);
            }
        }
    }
}
