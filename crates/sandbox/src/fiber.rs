//! How much memory a machine's native stack holds.
//!
//! It keeps every page that its deepest call has touched, so its depth at a pause says nothing. The kernel knows.

use rustix::param::page_size;

/// Enough that the engine's own check, on its C stack, comes first. Untouched pages cost nothing.
pub const BYTES: usize = 12 << 20;
/// The rest is for the host's calls.
pub const GUEST_BYTES: usize = BYTES - (1 << 20);
/// Any run may touch this much.
const USUAL_BYTES: usize = 64 << 10;
const SMALLEST_PAGE: usize = 4 << 10;

#[derive(Clone, Copy, Default)]
pub struct FiberStack {
    /// An address near its top, or 0 before the first call.
    top: usize,
}

impl FiberStack {
    /// To be called on the fiber, before the guest has gone deep.
    pub fn here() -> Self {
        let local = 0u8;
        Self { top: (&raw const local).addr() }
    }

    /// What is resident beyond the usual. It takes a system call.
    pub fn grown_bytes(self) -> usize {
        let page = page_size();
        let Some(start) = (self.top / page * page).checked_sub(GUEST_BYTES) else { return 0 };
        let mut pages = [0u8; GUEST_BYTES / SMALLEST_PAGE];
        // SAFETY: it writes at most a byte for each page, reads none of them, and refuses a range that is not mapped.
        unsafe { libc::mincore(start as *mut _, GUEST_BYTES, pages.as_mut_ptr().cast()) };
        (pages.iter().filter(|&&state| state & 1 == 1).count() * page).saturating_sub(USUAL_BYTES)
    }
}
