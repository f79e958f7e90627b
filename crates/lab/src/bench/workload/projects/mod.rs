//! `projects`: an application of boards and issues, with indexes, triggers, timers and replies.
//! `edits`: its edits of boards alone, all of one size.

mod data;
mod event;
mod model;
#[cfg(test)]
mod tests;

use anyhow::ensure;
use rand::Rng;
use uuid::Builder;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use self::event::{BOARD_SUBJECTS, DELAYS_MS, Event, SUBJECTS};
use self::model::Model;
use super::*;

/// Each one's name, source and derived value. Clients post to the first two.
const PROGRAMS: [(&str, &str, Option<&str>); 3] = [
    ("boards", include_str!("../../programs/project-boards.ts"), None),
    ("issues", include_str!("../../programs/project-issues.ts"), Some("waiting")),
    ("feed", include_str!("../../programs/project-feed.ts"), None),
];
const WAITING: &str = "@issues/waiting";
const AUDIT: &str = "programs/issues/queries/audit";

const SPACES: u32 = 2_000;
const SPACES_FOR_EDITS: u32 = 200;
const ZIPF: f64 = 0.9;

pub struct Projects {
    spaces: Spaces,
    /// The size of every board, in `edits`.
    only_edits_of: Option<usize>,
}

impl Projects {
    pub fn new(shape: &Shape) -> Self {
        Self { spaces: Spaces::new("projects", shape.count(SPACES), shape, PROGRAMS), only_edits_of: None }
    }

    /// Edits that cause nothing else, spread so evenly that two of one board seldom share a commit.
    pub fn edits(shape: &Shape, doc_bytes: usize) -> Self {
        let spaces = Spaces::new("edits", shape.count(SPACES_FOR_EDITS), shape, PROGRAMS);
        Self { spaces, only_edits_of: Some(doc_bytes) }
    }

    fn is_whole(&self) -> bool {
        self.only_edits_of.is_none()
    }

    fn event(&self, op: &Op) -> Event {
        // A trigger follows board 0.
        Event::of(op, if self.is_whole() { 0 } else { 1 })
    }
}

fn receipt_id(op: &Op) -> String {
    format!("{LOG_PREFIX}receipts/{}", op.number)
}

impl Workload for Projects {
    fn spaces(&self) -> &Spaces {
        &self.spaces
    }

    fn size(&self) -> Size {
        let in_all = |each: usize| u64::from(self.spaces.count) * each as u64;
        Size {
            spaces: self.spaces.count,
            programs: in_all(PROGRAMS.len()),
            documents: in_all(self.state(0).len()),
        }
    }

    fn programs(&self, _space: u32) -> Vec<Program> {
        let program = |(name, source, derived): (&str, &str, _)| Program {
            name: name.into(),
            source: source.into(),
            config: json!({}),
            derived,
        };
        PROGRAMS.map(program).into()
    }

    fn state(&self, space: u32) -> Vec<Document> {
        Model::loaded(space, self.only_edits_of).into_documents()
    }

    fn skew(&self) -> Skew {
        if self.is_whole() { Skew { per_space: 1, exponent: ZIPF, rotates: true } } else { Skew::uniform(1) }
    }

    fn next(&self, kind: Kind, draw: &mut Draw) -> Op {
        let mut op = draw.op(kind);
        op.subject = draw.rng.random_range(0..if self.is_whole() { SUBJECTS } else { BOARD_SUBJECTS });
        op.program = u32::from(op.subject >= BOARD_SUBJECTS);
        op.targets[0] = (self.is_whole() && self.event(&op).notifies()).then(|| draw.partner(op.space));
        op
    }

    fn request(&self, op: &Op) -> Request {
        let (stream, mut payload) = self.event(op).post();
        payload["token"] = json!(op.token);
        if let Some(target) = op.targets[0] {
            payload["notify"] = json!(format!("{}/feed/notify", self.spaces.name(target)));
        }
        if op.probed {
            payload["receipt"] = json!(receipt_id(op));
        }
        Request::event(&self.spaces.name(op.space), PROGRAMS[op.program as usize].0, stream).json(&payload)
    }

    fn key(&self, op: &Op, tag: u32, due_unix_ms: u64) -> String {
        let random = xxh3_128_with_seed(&op.number.to_le_bytes(), tag.into()).to_le_bytes();
        let [_, _, _, _, _, _, tail @ ..] = random;
        match op.number % 10 {
            0 => format!("webhook:{:08x}:{tag:08x}:{}", op.token, op.number),
            1 => Builder::from_random_bytes(random).into_uuid().to_string(),
            _ => Builder::from_unix_timestamp_millis(due_unix_ms, &tail).into_uuid().to_string(),
        }
    }

    fn receipt(&self, op: &Op) -> Option<(u32, String)> {
        Some((op.targets[0]?, receipt_id(op)))
    }

    fn timers(&self) -> Option<Timers> {
        let longest = Duration::from_millis(DELAYS_MS.end.into());
        self.is_whole().then_some(Timers { longest, waiting: WAITING })
    }

    fn audit(&self) -> Option<&'static str> {
        Some(AUDIT)
    }

    fn check(&self, history: &History, found: &mut Found) -> anyhow::Result<()> {
        let mut model = Model::loaded(history.space, self.only_edits_of);
        for record in &history.records {
            let result = model.handle(record, self.event(&record.op));
            ensure!(record.result == result, "expected the result {result:?} in {record:?}");
        }
        history.arrivals.iter().for_each(|(sender, _)| model.receive(sender));
        model.check_replaced_timers(found)?;
        let computed = model.computed();
        model.into_documents().into_iter().chain(computed).try_for_each(|document| found.take(document))
    }
}
