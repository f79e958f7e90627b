//! The rivals of resetting marked cards. `TIDEWELL_CLEAN_STATE` chooses one.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Strategy {
    Cards,
    /// A new instance from wasmtime's pool, which copies back the pages that the kernel reports as dirty.
    Pooled,
    /// Code that is proved stateless keeps its instance.
    Keep,
}

pub static STRATEGY: LazyLock<Strategy> =
    LazyLock::new(|| match std::env::var("TIDEWELL_CLEAN_STATE").as_deref() {
        Ok("pooled") => Strategy::Pooled,
        Ok("keep") => Strategy::Keep,
        _ => Strategy::Cards,
    });

/// Ends the JavaScript of a module that is proved stateless.
pub const STATELESS: &str = "\n// stateless";
/// For each thread.
pub static KEPT_MACHINES: LazyLock<usize> =
    LazyLock::new(|| std::env::var("TIDEWELL_KEPT").map_or(1_024, |it| it.parse().expect("a number")));
/// A run frees little, so a kept instance is reset after this many.
pub const RUNS_BETWEEN_RESETS: u32 = 32;
