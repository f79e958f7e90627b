//! An order can be held back on its way, until the same stores are away again. So it may name the outage that it is for.
//!
//! No control group is there to number outages, and no clock may be known. But a group that is taken over or given up gets
//! a new generation, one whose stores return gets a new term, and one that waits to be resumed has stores that have booted
//! anew. No term begins without a majority.

use tidewell_model::cluster::Stranded;
use tidewell_model::routing::Route;
use tidewell_model::{ApiError, ErrorCode};
use xxhash_rust::xxh3::xxh3_64;

use super::Salvage;
use crate::atlas::Atlas;

impl Salvage {
    pub fn at(self, planned_from: Option<u64>) -> Self {
        Self { planned_from, ..self }
    }

    /// Fails unless the order was planned from the same. One that finds no such group can do no harm.
    pub fn revision_of(&self, atlas: &Atlas, stranded: &[Stranded]) -> Result<u64, ApiError> {
        let (copies, age_of) = (self.copies_by_group(atlas), |route: &Route| (route.generation, route.term));
        let states = Vec::from_iter(stranded.iter().map(|&Stranded { group, .. }| {
            let copies = copies.get(&group).into_iter().flatten();
            let copies = Vec::from_iter(copies.map(|(store, it)| (store, age_of(&it.route), it.boot)));
            // A node's map may be behind the copies, and catch up at any moment.
            (group, atlas.route(group).filter(|_| copies.is_empty()).map(age_of), copies)
        }));
        let revision = xxh3_64(&postcard::to_allocvec(&states).expect("numbers encode"));
        if self.planned_from.is_some_and(|it| it != revision) && !stranded.is_empty() {
            let message =
                "the cluster has changed since that revision, and nothing was done: look at it again";
            return Err(ApiError::new(ErrorCode::Outdated, message));
        }
        Ok(revision)
    }
}
