//! What this process uses of its machine.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

pub(crate) fn process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

pub(crate) fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// How often the calling thread has given up its core to wait for something.
pub(crate) fn thread_sleeps() -> libc::c_long {
    // SAFETY: the usage is plain numbers, and the call stays within it.
    unsafe {
        let mut usage = std::mem::zeroed::<libc::rusage>();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_nvcsw
    }
}

pub(crate) fn resident_bytes() -> Option<usize> {
    memory_stats::memory_stats().map(|usage| usage.physical_mem)
}
