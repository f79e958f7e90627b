//! A thread serves thousands of spaces, so what an event needs has mostly left the processor's caches.

pub(super) const LINE: usize = 64;
/// By then the processor has noticed a scan, and reads ahead by itself.
const MAX_BYTES: usize = 8 << 10;

/// Fetches a value's cache lines side by side, where the code that uses it would wait for one after another.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// The same for a value that is not at hand. The address need not be valid.
#[inline]
pub fn prefetch_at(address: usize, bytes: usize) {
    let skew = address % LINE;
    for offset in (0..skew + bytes.min(MAX_BYTES)).step_by(LINE) {
        prefetch_line(std::ptr::without_provenance((address - skew).wrapping_add(offset)));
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
