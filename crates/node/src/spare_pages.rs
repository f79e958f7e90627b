//! Takes the first touch of new memory off the threads that events wait for.
//!
//! A virtual machine may give its free pages back to its host. Touching such a huge page then stops a thread
//! for about 9 ms, against 0.1 for one that was in use lately. The kernel hands out first what was freed last,
//! so a working node touches some huge pages and frees them again, for whichever thread grows next.

use std::io;
use std::time::{Duration, Instant};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::usage::{process_cpu_time, resident_bytes};

const HUGE_PAGE: usize = 2 << 20;
const MOST_BYTES: usize = 32 << 20;
/// With fewer, this thread's waits would be the others' too.
const LEAST_CORES: usize = 4;
/// A node that uses less than a tenth of a core is idle.
const IDLE_SHARE: u32 = 10;
const BUSY_LOOK: Duration = Duration::from_millis(25);
/// Linux offers free pages to the host every two seconds.
const REFRESH: Duration = Duration::from_secs(1);

pub(crate) fn start(cores: usize, memory_budget: usize) -> io::Result<()> {
    let bytes = MOST_BYTES.min(memory_budget / 32);
    if cores >= LEAST_CORES && bytes > HUGE_PAGE {
        std::thread::Builder::new().name("spare-pages".into()).spawn(move || keep_touched(bytes))?;
    }
    Ok(())
}

fn keep_touched(bytes: usize) {
    let (mut pause, mut touched_at, mut resident_then) = (REFRESH, Instant::now(), 0);
    loop {
        let cpu_before = process_cpu_time();
        std::thread::sleep(pause);
        let is_busy = process_cpu_time().saturating_sub(cpu_before) > pause / IDLE_SHARE;
        pause = if is_busy { BUSY_LOOK } else { REFRESH.min(2 * pause) };
        let Some(resident) = is_busy.then(resident_bytes).flatten() else { continue };
        resident_then = resident_then.min(resident);
        if resident - resident_then >= bytes / 8 || touched_at.elapsed() >= REFRESH {
            // It is only a favour to the other threads.
            let _ = touch_and_free(bytes);
            (touched_at, resident_then) = (Instant::now(), resident);
        }
    }
}

fn touch_and_free(bytes: usize) -> io::Result<()> {
    // SAFETY: the mapping is new, is written only within its length, and is known to nothing else.
    unsafe {
        let start = mmap_anonymous(
            std::ptr::null_mut(),
            bytes,
            ProtFlags::READ | ProtFlags::WRITE,
            MapFlags::PRIVATE,
        )?;
        let advised = madvise(start, bytes, Advice::LinuxHugepage);
        // Having the kernel populate it would keep the process's other threads from mapping anything meanwhile.
        (0..bytes).step_by(HUGE_PAGE).for_each(|at| start.cast::<u8>().add(at).write_volatile(1));
        Ok(munmap(start, bytes).and(advised)?)
    }
}
