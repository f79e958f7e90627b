//! Applying injected faults to executors' loads.

use tidewell_model::Millis;
use tidewell_model::load::Load;
use tidewell_model::request::LoadFault;
use tidewell_model::wave::{IdRange, is_under};

use super::Snapshot;
use crate::format::rows::{FAULTS, Fault};
use crate::problem::{Result, absent_if_malformed};

/// What happens to a load, from the mildest to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Injected {
    Delay(Millis),
    Outage,
    Fail,
}

/// The faults that are in force.
pub(super) struct Faults(Vec<Fault>);

/// Whether an id in the range could start with the prefix.
fn overlaps(range: &IdRange, prefix: &str) -> bool {
    let shared = prefix.max(&range.prefix);
    is_under(shared, prefix)
        && is_under(shared, &range.prefix)
        && range.above.as_ref().is_none_or(|above| above.as_str() < shared || above.starts_with(shared))
        && range.below.as_ref().is_none_or(|below| shared < below.as_str())
}

impl Faults {
    pub fn of(snapshot: &Snapshot<'_>) -> Result<Self> {
        if !snapshot.header.cold.setup.has_faults {
            return Ok(Self(Vec::new()));
        }
        let mut faults = absent_if_malformed(snapshot.rows.get(&FAULTS, &()))?.unwrap_or_default();
        faults.retain(|fault| match fault.mode {
            LoadFault::Flaky(length) => snapshot.now.wall < fault.injected_at.saturating_add(length),
            _ => true,
        });
        Ok(Self(faults))
    }

    pub fn on(&self, load: &Load) -> Injected {
        let matching = self.0.iter().filter(|fault| match load {
            Load::Doc(id) => is_under(id, &fault.prefix),
            Load::Range { range, .. } => overlaps(range, &fault.prefix),
            _ => false,
        });
        let effects = matching.map(|fault| match fault.mode {
            LoadFault::Delay(delay) => Injected::Delay(delay),
            LoadFault::Flaky(_) => Injected::Outage,
            LoadFault::Fail => Injected::Fail,
        });
        effects.max().unwrap_or(Injected::Delay(0))
    }

    /// The longest delay that all of these loads are to have.
    pub fn shared_delay(&self, loads: &[Load]) -> Millis {
        let delays = loads.iter().filter_map(|load| match self.on(load) {
            Injected::Delay(delay) => Some(delay),
            Injected::Outage => None,
            Injected::Fail => Some(0),
        });
        delays.min().unwrap_or(0)
    }
}
