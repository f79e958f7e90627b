//! A thread serves thousands of spaces, so what an event needs has mostly left the processor's caches.

pub(super) const LINE: usize = 64;
/// By then the processor has noticed a scan, and reads ahead by itself.
const MAX_BYTES: usize = 8 << 10;

/// Fetches a value's cache lines side by side, where the code that uses it would wait for one after another.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % LINE;
    for offset in (0..skew + size_of_val(value).min(MAX_BYTES)).step_by(LINE) {
        prefetch_line(start.wrapping_add(offset).wrapping_sub(skew));
    }
}

#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub(super) fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: it is only a hint, which never faults, and which every x86-64 processor has.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
    }
}
