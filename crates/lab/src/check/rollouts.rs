//! Holds what runs saw of their programs against the releases and rollbacks that an operator asked for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_model::release::Share;
use tidewell_model::{Name, Seq};

use super::history::{Entry, Micros, Record};
use super::verdict::{Verdict, Violation};

/// A release or a rollback. Each is sent once the one before has been confirmed, and the first is for all spaces.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wish {
    pub version: u32,
    pub percent: f64,
    pub sent: Micros,
    pub confirmed: Micros,
    /// When the cluster had said that no space was left to move, if it was asked until then.
    pub settled: Option<Micros>,
}

/// What one run or query has seen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub space: Name,
    pub sent: Micros,
    pub answered: Micros,
    pub seq: Seq,
    /// By its own code and config, and by other programs' derived values and indexes.
    pub versions: Vec<u32>,
    /// Of the program that only even versions have.
    pub extra: Option<u32>,
    /// It lacks a config that its space had been given.
    pub lacks_own: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rollouts {
    pub wishes: Vec<Wish>,
    pub sightings: Vec<Sighting>,
    /// When the first request for each space was sent.
    pub births: BTreeMap<Name, Micros>,
    pub failures: Vec<(Name, String)>,
}

pub(super) fn check(history: &[Record], verdict: &mut Verdict) {
    for record in history {
        if let Entry::Rollouts(rollouts) = &record.entry {
            rollouts.check(verdict);
        }
    }
}

impl Rollouts {
    /// The space's version once it has followed the wishes up to this one.
    fn version_after(&self, last: usize, space: &Name) -> u32 {
        let is_picked = Share::of_percent(self.wishes[last].percent).is_ok_and(|share| share.has(space));
        let wishes = self.wishes[..=last].iter().rev();
        wishes.into_iter().find(|it| is_picked || it.percent == 100.0).map_or(0, |it| it.version)
    }

    pub fn check(&self, verdict: &mut Verdict) {
        self.wishes.iter().for_each(|_| verdict.count("releases and rollbacks"));
        for (space, failure) in &self.failures {
            verdict.flag(Violation::HalfARelease, space, format_args!("{failure}"));
        }
        let mut sightings = Vec::from_iter(&self.sightings);
        sightings.sort_by_key(|it| (&it.space, it.seq));
        for own in sightings.chunk_by(|one, other| one.space == other.space) {
            let space = &own[0].space;
            // The earliest wish that explains all that the space has shown so far.
            let mut reached =
                self.wishes.iter().rposition(|it| it.confirmed < self.births[space]).unwrap_or(0);
            for sighting @ Sighting { sent, answered, versions, extra, .. } in own {
                verdict.count("runs under a release");
                let version = versions[0];
                if versions.iter().any(|&it| it != version)
                    || *extra != version.is_multiple_of(2).then_some(version)
                {
                    verdict.flag(Violation::HalfARelease, space, format_args!("{sighting:?}"));
                    continue;
                }
                let settled = self.wishes.iter().rposition(|it| it.settled.is_some_and(|at| at < *sent));
                let mut possible = (reached.max(settled.unwrap_or(0))..self.wishes.len())
                    .take_while(|&at| self.wishes[at].sent <= *answered);
                match possible.find(|&at| self.version_after(at, space) == version) {
                    Some(at) if !sighting.lacks_own => reached = at,
                    _ => verdict.flag(
                        Violation::WrongRelease,
                        space,
                        format_args!("{sighting:?}, after {:?}", self.wishes[reached]),
                    ),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Version 1 is wished for at 0, and 2 at 100, which has settled at 150. Each sighting is a time, versions and `extra`.
    fn violations(born: Micros, sightings: &[(Micros, [u32; 2], Option<u32>)]) -> Vec<Violation> {
        let space = Name::new("a").unwrap();
        let wish = |version, sent| Wish {
            version,
            percent: 100.0,
            sent,
            confirmed: sent + 5,
            settled: Some(sent + 50),
        };
        let sighting = |&(sent, versions, extra): &(_, [u32; 2], _)| {
            let (space, versions) = (space.clone(), versions.into());
            Sighting { space, sent, answered: sent + 1, seq: sent, versions, extra, lacks_own: false }
        };
        let (wishes, sightings) = (vec![wish(1, 0), wish(2, 100)], sightings.iter().map(sighting).collect());
        let mut verdict = Verdict::default();
        Rollouts { wishes, sightings, births: [(space, born)].into(), failures: Vec::new() }
            .check(&mut verdict);
        verdict.violations.into_keys().collect()
    }

    #[test]
    fn a_space_may_move_at_any_time_of_a_rollout_but_only_whole_and_only_forwards() {
        let (old, new) = (|at| (at, [1, 1], None), |at| (at, [2, 2], Some(2)));
        assert_eq!(violations(10, &[old(20), old(120), new(130), new(200)]), []);
        for half in [(120, [1, 2], None), (120, [2, 2], None), (120, [1, 1], Some(2))] {
            assert_eq!(violations(10, &[half]), [Violation::HalfARelease]);
        }
        for (born, wrong) in
            [(10, vec![new(90)]), (10, vec![new(110), old(120)]), (10, vec![old(160)]), (110, vec![old(110)])]
        {
            assert_eq!(violations(born, &wrong), [Violation::WrongRelease]);
        }
    }
}
