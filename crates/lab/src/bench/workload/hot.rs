//! `hot`: many programs and a client all write one document.

use std::collections::HashMap;

use anyhow::ensure;
use serde::Deserialize;
use serde_json::json;

use super::*;

const BOARD: &str = include_str!("../programs/board.ts");

const PROGRAMS: u32 = 100;
const WRITES_PER_SECOND: u32 = 100;

pub struct Hot {
    spaces: Spaces,
    programs: u32,
    write_rate: u32,
    doc_bytes: usize,
    read_all: bool,
}

impl Hot {
    pub fn new(shape: &Shape, doc_bytes: usize, read_all: bool) -> Self {
        let programs = shape.count(PROGRAMS);
        let spaces = Spaces::new("hot", 1, shape, (programs, BOARD));
        Self { spaces, programs, write_rate: shape.count(WRITES_PER_SECOND), doc_bytes, read_all }
    }

    /// A direct write replaces all of the board with notes drawn from its token.
    fn board(&self, token: u32, chain: Chain) -> Document {
        Document {
            id: "board".into(),
            text: content::document(&chain.fields(), token.into(), self.doc_bytes),
        }
    }

    /// What a handler adds to its token, on the board of that write.
    fn weight(&self, token: u32) -> anyhow::Result<u32> {
        #[derive(Deserialize)]
        struct Board<'a> {
            title: &'a str,
            notes: Vec<HashMap<&'a str, &'a str>>,
        }
        if !self.read_all {
            return Ok(0);
        }
        let text = self.board(token, Chain::default()).text;
        let Board { title, notes } = serde_json::from_str(&text)?;
        let lengths: usize = notes.iter().flat_map(HashMap::values).map(|field| field.len()).sum();
        let initials: usize = notes.iter().map(|note| usize::from(note["text"].as_bytes()[0])).sum();
        Ok((title.len() + lengths + initials) as u32)
    }
}

fn written(token: u32) -> Chain {
    Chain { count: 0, digest: token }
}

fn name(program: u32) -> String {
    format!("editor-{program}")
}

impl Workload for Hot {
    fn spaces(&self) -> &Spaces {
        &self.spaces
    }

    fn size(&self) -> Size {
        Size { spaces: 1, programs: self.programs.into(), documents: 1 }
    }

    fn programs(&self, _space: u32) -> Vec<Program> {
        let program =
            |n| Program { name: name(n), source: BOARD.to_owned(), config: json!({}), derived: None };
        (0..self.programs).map(program).collect()
    }

    fn state(&self, _space: u32) -> Vec<Document> {
        vec![self.board(0, written(0))]
    }

    fn skew(&self) -> Skew {
        Skew::uniform(self.programs)
    }

    fn write_rate(&self, event_rate: f64) -> f64 {
        if event_rate > 0.0 { self.write_rate.into() } else { 0.0 }
    }

    fn next(&self, kind: Kind, draw: &mut Draw) -> Op {
        draw.op(kind)
    }

    fn request(&self, op: &Op) -> Request {
        let stream = if self.read_all { "review" } else { "touch" };
        match op.kind {
            Kind::Write => self.spaces.commit(0, &self.board(op.token, written(op.token))),
            Kind::Event => Request::event(&self.spaces.name(0), &name(op.program), stream)
                .json(&json!({ "token": op.token })),
        }
    }

    fn check(&self, history: &History, found: &mut Found) -> anyhow::Result<()> {
        // Programs may overtake each other, so within a commit the results tell the order.
        let mut records: Vec<_> = history.records.iter().collect();
        records.sort_by_key(|record| (record.commit_seq, record.result.count));
        let (mut token, mut chain, mut weight) = (0, written(0), self.weight(0)?);
        let mut latest = vec![0; self.programs as usize];
        for record in records {
            if record.op.kind == Kind::Write {
                token = record.op.token;
                (chain, weight) = (written(token), self.weight(token)?);
                continue;
            }
            chain.replay(record, &[weight])?;
            let earlier = std::mem::replace(&mut latest[record.op.program as usize], record.seq);
            ensure!(earlier < record.seq, "ran after its program's later event {earlier}: {record:?}");
        }
        found.take(self.board(token, chain))
    }
}
