//! Marks on rare branches, so that the simulator can tell which of them no seed has reached, and can aim
//! faults at them. Outside it, passing a mark costs one read of a thread-local.

use std::cell::{Cell, RefCell};

#[doc(hidden)]
pub use linkme;

use crate::{Name, Now, Seq};

/// Notes that a rare branch was taken. The text says what has happened.
#[macro_export]
macro_rules! mark {
    ($text:literal) => {{
        #[$crate::mark::linkme::distributed_slice($crate::mark::ALL)]
        #[linkme(crate = $crate::mark::linkme)]
        static MARK: $crate::mark::Mark = $crate::mark::Mark { text: $text, module: module_path!() };
        MARK.pass()
    }};
}

/// Every mark in the program, in no fixed order.
#[linkme::distributed_slice]
pub static ALL: [Mark];

/// Is told of each seq that a space gives out, and of what time its store takes it to be.
type Witness = fn(&Name, Seq, &Now);

thread_local! {
    static WITNESS: Cell<Option<Witness>> = const { Cell::new(None) };
    static TRAIL: RefCell<Option<Vec<&'static Mark>>> = const { RefCell::new(None) };
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub module: &'static str,
    pub text: &'static str,
}

impl Mark {
    #[cold]
    pub fn pass(&'static self) {
        TRAIL.with_borrow_mut(|trail| trail.iter_mut().for_each(|trail| trail.push(self)));
    }
}

impl std::fmt::Display for Mark {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let owner = self.module.split("::").next().unwrap_or_default();
        write!(f, "{}: {}", owner.trim_start_matches("tidewell_"), self.text)
    }
}

/// The marks that this thread has passed since the last call. Nothing is kept before the first.
pub fn take_trail() -> Vec<&'static Mark> {
    TRAIL.replace(Some(Vec::new())).unwrap_or_default()
}

/// For this thread.
pub fn witness_seqs(witness: Witness) {
    WITNESS.set(Some(witness));
}

#[inline]
pub fn show_seq(space: &Name, seq: Seq, now: &Now) {
    WITNESS.get().into_iter().for_each(|witness| witness(space, seq, now));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn branch(is_rare: bool) {
        if is_rare {
            crate::mark!("a rare branch");
        }
    }

    #[test]
    fn a_mark_is_listed_unreached_and_is_noted_only_for_a_thread_that_asks() {
        assert!(ALL.iter().any(|mark| mark.to_string() == "model: a rare branch"));
        branch(true);
        assert!(take_trail().is_empty());
        [true, false, true].into_iter().for_each(branch);
        assert_eq!(take_trail().len(), 2);
    }
}
