//! raft-engine panics where a sync fails, where a file ends before a record that is read, and where the files that
//! it replays have a gap. Those are turned into errors here.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};

thread_local!(static IS_CATCHING: Cell<bool> = const { Cell::new(false) });
static CATCHING_ANYWHERE: AtomicUsize = AtomicUsize::new(0);

/// For a hook that would end the process: whether the present panic is about to become an error.
pub fn is_panic_caught() -> bool {
    IS_CATCHING.get()
        || CATCHING_ANYWHERE.load(Ordering::SeqCst) > 0 && std::thread::current().name().is_none()
}

/// The error is the panic's message.
pub(super) fn catch<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    IS_CATCHING.set(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_CATCHING.set(false);
    result.map_err(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        message.unwrap_or("no cause was given").to_owned()
    })
}

/// For work that passes on the panics of threads of its own. They have no names, unlike the node's.
pub(super) fn catch_from_any_thread<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    CATCHING_ANYWHERE.fetch_add(1, Ordering::SeqCst);
    let result = catch(work);
    CATCHING_ANYWHERE.fetch_sub(1, Ordering::SeqCst);
    result
}
