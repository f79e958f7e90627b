//! A node's own last quarter of an hour: its traffic, and its troubles.

use std::collections::VecDeque;
use std::ops::Range;

use tidewell_model::traffic::{Findings, STEPS, Sign, Tally, Traffic, Trouble};
use tidewell_model::{NodeId, UnixMs};

#[derive(Default)]
pub(crate) struct Step {
    pub during: Range<UnixMs>,
    pub traffic: Tally,
    pub signs: Vec<Sign>,
}

/// The newest step comes first.
#[derive(Default)]
pub(super) struct Past(VecDeque<Step>);

impl Past {
    pub fn add_step(&mut self, step: Step) {
        self.0.truncate(STEPS - 1);
        self.0.push_front(step);
    }

    /// A kind of sign in steps that follow each other is one trouble, with its worst.
    pub fn findings(&self, node: NodeId) -> Findings {
        let mut troubles = Vec::<Trouble>::new();
        for Step { during, signs, .. } in &self.0 {
            for sign in signs {
                let later = troubles.iter_mut().rfind(|it| it.worst.kind == sign.kind);
                match later.filter(|it| it.during.start == during.end) {
                    Some(trouble) => {
                        trouble.during.start = during.start;
                        if sign.amount > trouble.worst.amount {
                            trouble.worst = sign.clone();
                        }
                    }
                    None => troubles.push(Trouble { node, during: during.clone(), worst: sign.clone() }),
                }
            }
        }
        let traffic =
            Traffic { steps: self.0.iter().map(|step| step.traffic).collect(), ..Traffic::default() };
        Findings { troubles, ..Findings::of_nodes(1, traffic) }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::traffic::SignKind::{Disk, Queue};

    use super::*;

    #[test]
    fn signs_in_a_row_are_one_trouble_with_the_worst_of_them() {
        let mut past = Past::default();
        let steps = [&[(Disk, 1)][..], &[], &[(Disk, 2)], &[(Queue, 5), (Disk, 9)], &[(Disk, 3)], &[]];
        for (at, signs) in (0..).zip(steps) {
            let signs = signs.iter().map(|&(kind, amount)| Sign { kind, amount, event: None }).collect();
            past.add_step(Step { during: at..at + 1, signs, ..Step::default() });
        }
        let troubles = past.findings(NodeId(1)).troubles.into_iter();
        assert_eq!(
            Vec::from_iter(troubles.map(|it| (it.worst.kind, it.during, it.worst.amount))),
            [(Disk, 2..5, 9), (Queue, 3..4, 5), (Disk, 0..1, 1)]
        );
    }
}
