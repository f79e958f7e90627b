//! Finished runs on their way to the store.
//!
//! The `journal` holds them until `waves` has taken them there. `oversize` makes the next wave smaller than one that did not fit,
//! `causes` counts a run's hops, and `quota` fails a run that the space has no room for, or with `no_disk` puts it off.

pub mod causes;
pub mod journal;
mod no_disk;
mod oversize;
pub mod quota;
pub mod waves;
