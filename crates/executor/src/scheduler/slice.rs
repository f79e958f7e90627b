//! The time for which a run has the thread at once.

use std::time::Duration;

pub const SLICE: Duration = Duration::from_millis(2);
/// Any run may lose a slice or two, to the kernel or to compiling its code.
pub const LONG_RUN_SLICES: u64 = 3;
/// With as many preempted runs that nobody waits for, a closing starts no other.
pub const LONG_RUNS: usize = 4;
/// The least that a run counts for, and one that is preempted, where the runner cannot tell the time.
pub const SHORT_RUN: Duration = Duration::from_micros(20);
