//! Which release of each program may have been installed at a seq.

use std::collections::BTreeMap;

use tidewell_model::Seq;

use super::history::{Entry, Record};
use super::timeline::Timeline;

#[derive(Debug, Default)]
pub struct Releases<'a> {
    acknowledged: BTreeMap<(&'a str, Seq), u32>,
    /// Deploys that got no answer, each with a seq that it came after, if it came at all.
    unanswered: BTreeMap<(&'a str, u32), Seq>,
}

impl<'a> Releases<'a> {
    pub fn new(records: &[&'a Record], timeline: &Timeline) -> Self {
        let mut releases = Self::default();
        for record in records {
            let Entry::Deploy { program, release, seq } = &record.entry else { continue };
            if let Some(seq) = seq {
                releases.acknowledged.insert((program, *seq), *release);
            } else {
                releases.unanswered.insert((program, *release), timeline.floor(record.sent));
            }
        }
        releases
    }

    pub fn allows(&self, program: &'a str, release: u32, seq: Seq) -> bool {
        let last = self.acknowledged.range((program, 0)..=(program, seq)).next_back();
        last.is_some_and(|(_, &installed)| installed == release)
            || self.unanswered.get(&(program, release)).is_some_and(|&after| after < seq)
    }
}
