//! The executor against the real store core, on a seeded wire and a simulated clock.
//!
//! Every test that loses no commit ends in [`world::World::finish`], which replays all commits one at a time and checks each
//! result, write, derived value, read, `onChange` of a derived value and effect against that.

mod budget;
mod conflicts;
mod crowds;
mod derived;
mod fairness;
mod followers;
mod full_space;
mod gaps;
mod handover;
mod holdings;
mod hops;
mod imports;
mod index_versions;
mod indexes;
mod language;
mod large_values;
mod loads;
mod long_runs;
mod lost_commits;
mod many_readers;
mod memory;
mod metered;
mod oracle;
mod outbox;
mod own_writes;
mod pacing;
mod queries;
mod random;
mod reference;
mod scale;
mod slow_neighbours;
mod split_waves;
mod stale;
mod starvation;
mod steps;
mod strained;
mod told;
mod unreadable;
mod usage;
mod user;
mod watched;
mod watchers;
mod wave_size;
mod withdrawn;
mod world;
