//! The binary must run on any x86-64 processor, but most have vectors twice as wide as that allows.

/// Compiles `work` twice, with whatever is inlined in it, and runs what the processor is able to.
#[inline(always)]
pub fn with_wide_vectors<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: the processor has that feature.
        return unsafe { with_avx2(work) };
    }
    work()
}
