//! The ways to give each run a clean state, side by side so that they can be timed.
//!
//! `TIDEWELL_CLEAN_STATE` chooses one. All but `cards` are meant for a build with `TIDEWELL_NO_BARRIER`.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Strategy {
    /// Restores the cards that the write barrier marked.
    Cards,
    /// A new instance from wasmtime's pool, whose pages go back to the system.
    Fresh,
    /// The same, with wasmtime resetting the pages that the kernel reports as dirty.
    FreshResident,
    /// Copies back all of the memory.
    CopyAll,
    /// Copies back the data and the used heap, trusting the engine to write nowhere else.
    CopyHeap,
    /// Keeps an instance for each code and resets nothing. No proof of statelessness is made, so this
    /// only shows what one could gain at best.
    Keep,
}

pub static STRATEGY: LazyLock<Strategy> =
    LazyLock::new(|| match std::env::var("TIDEWELL_CLEAN_STATE").as_deref() {
        Ok("fresh") => Strategy::Fresh,
        Ok("fresh-resident") => Strategy::FreshResident,
        Ok("copy-all") => Strategy::CopyAll,
        Ok("copy-heap") => Strategy::CopyHeap,
        Ok("keep") => Strategy::Keep,
        _ => Strategy::Cards,
    });
