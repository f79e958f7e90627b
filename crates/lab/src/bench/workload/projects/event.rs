//! What an operation asks for. The request and the model both draw it from the operation's numbers.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use super::data::*;
use crate::bench::workload::Op;

/// An operation's `subject` is below this, and says what it does. Each value is a hundredth of the mix.
pub const SUBJECTS: u32 = 100;
/// The subjects below this edit boards.
pub const BOARD_SUBJECTS: u32 = 50;
pub const DELAYS_MS: std::ops::Range<u32> = 2_000..6_000;

pub enum Event {
    Board { number: usize, at: usize, edit: Edit },
    Issue(Change),
}

pub enum Edit {
    Insert(Card),
    Remove,
    Move { to: usize, column: &'static str },
    Rewrite(String),
}

pub struct Change {
    pub number: usize,
    /// The handler reads the indexes under this and the label.
    pub assignee: &'static str,
    pub label: &'static str,
    pub delay_ms: u32,
    pub step: Step,
}

pub enum Step {
    File(Issue),
    Assign,
    Close,
}

impl Event {
    /// It edits no board below `first_board`.
    pub fn of(op: &Op, first_board: usize) -> Self {
        let rng = &mut SmallRng::seed_from_u64(op.token.into());
        if op.subject < BOARD_SUBJECTS {
            let edit = match op.subject {
                ..12 => Edit::Insert(Card::new(rng)),
                12..20 => Edit::Remove,
                20..35 => Edit::Move { to: rng.random::<u16>().into(), column: pick(rng, &COLUMNS) },
                _ => Edit::Rewrite(prose(rng, Card::WORDS)),
            };
            let number = rng.random_range(first_board..BOARDS);
            return Self::Board { number, at: rng.random::<u16>().into(), edit };
        }
        Self::Issue(Change {
            number: rng.random_range(0..ISSUES),
            assignee: pick(rng, &PEOPLE),
            label: pick(rng, &LABELS),
            delay_ms: rng.random_range(DELAYS_MS),
            step: match op.subject {
                ..65 => Step::File(Issue::new(rng)),
                65..95 => Step::Assign,
                _ => Step::Close,
            },
        })
    }

    pub fn notifies(&self) -> bool {
        matches!(
            self,
            Self::Board { edit: Edit::Rewrite(_), .. } | Self::Issue(Change { step: Step::Assign, .. })
        )
    }

    /// Its stream and payload.
    pub fn post(&self) -> (&'static str, Value) {
        match self {
            Self::Board { number, at, edit } => {
                let (stream, mut payload) = match edit {
                    Edit::Insert(card) => ("insert", json!({ "card": card })),
                    Edit::Remove => ("remove", json!({})),
                    Edit::Move { to, column } => ("move", json!({ "to": to, "column": column })),
                    Edit::Rewrite(text) => ("rewrite", json!({ "text": text })),
                };
                (payload["board"], payload["at"]) = (json!(Board::id(*number)), json!(at));
                (stream, payload)
            }
            Self::Issue(Change { number, assignee, label, delay_ms, step }) => {
                let id = Issue::id(*number);
                let mut payload =
                    json!({ "id": id, "assignee": assignee, "label": label, "delayMs": delay_ms });
                let stream = match step {
                    Step::File(issue) => {
                        payload["issue"] = json!(issue);
                        "file"
                    }
                    Step::Assign => "assign",
                    Step::Close => "close",
                };
                (stream, payload)
            }
        }
    }
}
