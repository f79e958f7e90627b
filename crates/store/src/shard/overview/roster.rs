//! The names of a lane's spaces, so that listing them reads no disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use tidewell_model::backup::{Restoring, being_restored};
use tidewell_model::request::Response;
use tidewell_model::roster::{Filter, Listed, Surveyed};
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, Millis, Name};

use crate::format::Header;
use crate::shard::Shard;

#[derive(Debug, Default)]
pub struct Roster {
    pub(super) all: BTreeSet<Name>,
    with_usage: BTreeSet<Name>,
    pub(in crate::shard) failing: BTreeSet<Name>,
    /// Of those, with their failed queries.
    failures: BTreeMap<Name, u64>,
}

impl Roster {
    pub fn track(&mut self, space: &Name, old: &Header, new: &Header) {
        let follow =
            |list: &mut BTreeSet<Name>, belongs: fn(&Header) -> bool| match (belongs(old), belongs(new)) {
                (false, true) => drop(list.insert(space.clone())),
                (true, false) => drop(list.remove(space)),
                _ => {}
            };
        follow(&mut self.all, |header| header.cold.life.is_in_use || header.is_being_deleted());
        follow(&mut self.failing, |header| {
            header.failures() > 0
                || header.cold.trouble.failures_uncounted
                || !header.cold.usage.failing.is_empty()
        });
        match new.failures() + new.cold.usage.failed_queries() {
            0 => _ = self.failures.remove(space),
            count => _ = self.failures.insert(space.clone(), count),
        }
        follow(&mut self.with_usage, |header| header.cold.usage.oldest_hour.is_some());
    }
}

/// The first of a list that the filter's prefix and cursor admit.
fn first_of<'a>(list: &'a BTreeSet<Name>, filter: &'a Filter) -> impl Iterator<Item = Name> + 'a {
    let (prefix, after) = (Name::new(&filter.prefix).ok(), filter.after.clone());
    let start = match after >= prefix {
        true => after.map_or(Bound::Unbounded, Bound::Excluded),
        false => prefix.map_or(Bound::Unbounded, Bound::Included),
    };
    let admitted =
        list.range((start, Bound::Unbounded)).take_while(|name| name.starts_with(filter.prefix.as_str()));
    admitted.take(filter.limit as usize + 1).cloned()
}

impl Shard {
    pub(in crate::shard) fn survey(&self, filter: &Filter, now: Millis) -> Result<Response, ApiError> {
        // No list has the spaces whose headers are still to come.
        if let Some((Restoring::Begun(_) | Restoring::Sealed(_), space)) = self.life.restores().furthest() {
            return Err(being_restored(&space));
        }
        let Roster { all, failing, failures, with_usage } = &self.overview.roster;
        let list = if filter.only_failing {
            failing
        } else if filter.with_usage {
            with_usage
        } else {
            all
        };
        let mut names = Vec::from_iter(first_of(list, filter));
        if filter.by_attention {
            // Only a space with a lease can be busy.
            let leased = self.leases.leased().into_iter();
            names.extend(
                leased.filter(|name| list.contains(name) && name.starts_with(filter.prefix.as_str())),
            );
            names.extend(first_of(failing, filter));
            let mut worst =
                Vec::from_iter(failures.iter().filter(|(name, _)| name.starts_with(filter.prefix.as_str())));
            worst.sort_by_key(|(_, count)| Reverse(**count));
            names.extend(worst.into_iter().take(filter.limit as usize + 1).map(|(name, _)| name.clone()));
        }
        let listed = |name| Listed {
            may_fail: failing.contains(&name),
            failures: failures.get(&name).copied().unwrap_or(0),
            events_in_1000_s: self.leases.events_in_1000_s(&name, now),
            name,
        };
        let mut spaces = names.into_iter().map(listed).collect();
        filter.keep_best(&mut spaces);
        let surveyed = Surveyed { spaces, layout: (self.range.last, self.config.lane.count) };
        if filter.by_attention && self.version >= SIXTH {
            let failures = surveyed.spaces.iter().map(|it| it.failures).collect();
            return Ok(Response::RankedSpaces(surveyed, failures));
        }
        Ok(Response::Spaces(surveyed))
    }
}
