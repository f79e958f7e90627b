//! Which config and code each program may have had at a seq.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::{Seq, Text};

use super::history::{CommitAnswer, Entry, Record};
use super::script::{Upgrade, installation};
use super::timeline::Timeline;
use super::verdict::{Verdict, Violation};

/// Of [`installation`]s.
type Possible = BTreeSet<u32>;

#[derive(Clone, Copy, Debug)]
enum Change<'a> {
    Deploy(u32),
    Upgrade(&'a Upgrade),
}

#[derive(Debug, Default)]
struct Career<'a> {
    /// What each acknowledged change left.
    acknowledged: BTreeMap<Seq, Possible>,
    /// Changes that got no answer, each with a seq that it came after, if it came at all.
    unanswered: Vec<(Seq, Change<'a>)>,
}

#[derive(Debug, Default)]
pub struct Releases<'a>(BTreeMap<Text, Career<'a>>);

impl<'a> Releases<'a> {
    pub fn new(records: &[&'a Record], timeline: &Timeline) -> Self {
        let (mut releases, mut acknowledged) = (Self::default(), BTreeMap::new());
        for record in records {
            for (program, seq, change) in changes_in(record) {
                match seq {
                    Some(seq) => _ = acknowledged.insert((seq, program), change),
                    None => releases.career(program).unanswered.push((timeline.floor(record.sent), change)),
                }
            }
        }
        for ((seq, program), change) in acknowledged {
            let career = releases.career(program);
            let left = change.apply(&career.possible(seq, seq));
            career.acknowledged.insert(seq, left);
        }
        releases
    }

    fn career(&mut self, program: Text) -> &mut Career<'a> {
        self.0.entry(program).or_default()
    }

    pub fn allows(&self, program: &str, installed: u32, seq: Seq) -> bool {
        self.0.get(program).is_some_and(|career| {
            career.last_left(seq).is_some_and(|left| left.contains(&installed))
                || career.possible(seq, seq).contains(&installed)
        })
    }

    /// At either of those seqs, or any between them.
    pub fn allows_within(&self, program: &str, installed: u32, [from, to]: [Seq; 2]) -> bool {
        let changes = self.0.get(program).into_iter().flat_map(|career| career.acknowledged.range(from..=to));
        let last_seqs = changes.filter(|(seq, _)| **seq > from).map(|(seq, _)| seq - 1);
        last_seqs.chain([to]).any(|seq| self.allows(program, installed, seq))
    }

    /// An upgrade is taken if a program has the old code, and refused if none has.
    pub fn check_upgrade(&self, record: &Record, timeline: &Timeline, verdict: &mut Verdict) {
        let Entry::Upgrade { upgrade, answer } = &record.entry else { return };
        let mut careers = upgrade.programs().filter_map(|program| self.0.get(&program));
        let is_moved = |installed: &u32| upgrade.apply(*installed) != *installed;
        let is_right = match *answer {
            CommitAnswer::Committed(seq) => {
                verdict.count("upgrades");
                careers.any(|career| career.possible(seq.saturating_sub(1), seq).iter().any(is_moved))
            }
            CommitAnswer::Mismatch => {
                verdict.count("refused upgrades");
                let (floor, ceiling) = (timeline.floor(record.sent), timeline.ceiling(record.answered));
                careers.all(|career| {
                    let changes = career.acknowledged.range(floor..).map(|(&seq, _)| seq);
                    let mut seqs = changes.take_while(|&seq| seq < ceiling).chain([floor]);
                    seqs.any(|seq| !career.possible(seq, ceiling).iter().all(is_moved))
                })
            }
            CommitAnswer::Unknown => true,
        };
        if !is_right {
            verdict.flag(Violation::WrongUpgrade, &record.space, format_args!("{record:?}"));
        }
    }
}

/// Each with its program, and its seq if it was acknowledged.
fn changes_in(record: &Record) -> Vec<(Text, Option<Seq>, Change<'_>)> {
    let (upgrade, seq) = match &record.entry {
        Entry::Deploy { program, release, seq } => {
            return vec![(program.clone(), *seq, Change::Deploy(installation(*release, *release)))];
        }
        Entry::Upgrade { upgrade, answer: CommitAnswer::Committed(seq) } => (upgrade, Some(*seq)),
        Entry::Upgrade { upgrade, answer: CommitAnswer::Unknown } => (upgrade, None),
        _ => return Vec::new(),
    };
    upgrade.programs().map(|program| (program, seq, Change::Upgrade(upgrade))).collect()
}

impl Change<'_> {
    fn apply(self, before: &Possible) -> Possible {
        match self {
            Self::Deploy(installed) => [installed].into(),
            Self::Upgrade(upgrade) => before.iter().map(|&installed| upgrade.apply(installed)).collect(),
        }
    }
}

impl Career<'_> {
    fn last_left(&self, seq: Seq) -> Option<&Possible> {
        self.acknowledged.range(..=seq).next_back().map(|(_, left)| left)
    }

    /// After the acknowledged changes up to `seq`, and any unanswered ones that can have come by `horizon`.
    fn possible(&self, seq: Seq, horizon: Seq) -> Possible {
        let mut possible = self.last_left(seq).cloned().unwrap_or_default();
        loop {
            let known = possible.len();
            for (_, change) in self.unanswered.iter().filter(|&&(after, _)| after < horizon) {
                possible.extend(change.apply(&possible));
            }
            if possible.len() == known {
                return possible;
            }
        }
    }
}
