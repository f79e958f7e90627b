//! Bodies that are arriving without a token. Anyone can leave one unfinished, so the oldest gives way to a newer one.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_model::{ApiError, ErrorCode};
use tokio::sync::Notify;

use super::body::{Account, Tab};

#[derive(Default)]
pub struct Strangers(Mutex<Unfinished>);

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
    /// Its charge has ended, so its bytes must go.
    pub displaced: Arc<Notify>,
}

pub fn displaced() -> ApiError {
    ApiError::new(ErrorCode::Overloaded, "the body was still arriving when newer ones needed its room")
}

impl Strangers {
    pub fn place(&self) -> Place<'_> {
        Place { all: self, number: None, displaced: Arc::default() }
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
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        _ = self.finish(&mut Tab::default());
    }
}
