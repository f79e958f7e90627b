//! The layouts of format 2 that have changed since.

use serde::Deserialize;
use tidewell_model::backup::Restoring;
use tidewell_model::wave::ALL_STALE;
use tidewell_model::{Leadership, UnixMs};

use super::format_3::OldDeletion;
use super::header::HeaderStart;
use crate::format::rows::Size;
use crate::format::{Barrier, ColdParts, Deletion, Header, Secrets, Side, whole};

#[derive(Deserialize)]
#[cfg_attr(test, derive(Default, serde::Serialize))]
struct OldHeader {
    start: HeaderStart,
    skips_triggers: bool,
    rollback: Option<(UnixMs, Leadership)>,
    secrets: Secrets,
    restoring: Option<u64>,
    is_in_use: bool,
    listed_failures: u64,
    derived_errors: u64,
    failures_uncounted: bool,
    deletion: Option<OldDeletion>,
}

/// Earlier releases computed some programs wrongly, so a space's next executor computes all its values and indexes anew.
pub fn stale_count(deriving_programs: u64, marked: u64) -> u64 {
    if deriving_programs > 0 { ALL_STALE } else { marked }
}

pub fn header(bytes: &[u8]) -> Option<Header> {
    let old: OldHeader = whole(bytes)?;
    let mut header = Header::from(old.start);
    // The flag outlasted the changes that it was for.
    header.barrier = match old.skips_triggers && !old.start.derived_values_were_current() {
        true => Barrier::default().after(Side::Unknown, header.seq),
        false => Barrier { is_closed: true, ..Barrier::default() },
    };
    let ColdParts { life, setup, trouble, .. } = &mut *header.cold;
    (life.rollback, life.inquired) = (old.rollback, Some(Default::default()));
    (life.is_in_use, life.deletion) = (old.is_in_use, old.deletion.map(Deletion::from));
    life.restoring = old.restoring.map(Restoring::Begun);
    (trouble.listed_failures, trouble.derived_errors) = (old.listed_failures, old.derived_errors);
    trouble.failures_uncounted = old.failures_uncounted || setup.deriving_programs > 0;
    // So its leader looks, and keeps their key before the cluster's secret can be lost.
    header.cold.setup.secrets = if header.may_have_fingerprints() { Secrets::Unknown } else { old.secrets };
    Some(header)
}

pub fn size(bytes: &[u8]) -> Option<Size> {
    whole(bytes).map(|(counted, written)| Size { counted, written, outbox: 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrected_values_fire_triggers_unless_an_import_was_still_being_derived() {
        let followed = |skips_triggers, derived_change, stale_count| {
            let mut old = OldHeader { skips_triggers, ..OldHeader::default() };
            // One program derives, and one has triggers.
            old.start.counts.0[4..8].copy_from_slice(&[derived_change, stale_count, 1, 1]);
            header(&postcard::to_stdvec(&old).unwrap()).unwrap().barrier().side
        };
        assert_eq!([followed(true, 0, 0), followed(false, 0, 0), followed(false, 9, 0)], [Side::Firing; 3]);
        assert_eq!([followed(true, 9, 0), followed(true, 0, 1)], [Side::Unknown; 2]);
        assert_eq!(followed(true, 0, ALL_STALE), Side::Unknown);
    }
}
