//! Lets the threads that every commit passes through get a core soon.
//!
//! They work in short bursts, and would wait for longer than they run behind lanes that use their slices up. Since
//! Linux 6.12 a thread that asks for a short slice goes first when it wakes, and gets no more time in all.

const SHORT_SLICE_NANOS: u64 = 200_000;

/// For the calling thread. Where the kernel ignores or refuses it, commits only take a little longer.
pub(crate) fn shorten() {
    // SAFETY: the attributes are plain numbers, and both calls stay within their size.
    unsafe {
        let (mut attributes, size) = (std::mem::zeroed::<libc::sched_attr>(), size_of::<libc::sched_attr>());
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0 {
            attributes.sched_runtime = SHORT_SLICE_NANOS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
