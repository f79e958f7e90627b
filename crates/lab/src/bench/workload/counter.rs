//! `counter`: small handlers that rewrite one document, some of which send one effect.

use rand::Rng;
use serde_json::json;

use super::draw::ZIPF;
use super::*;

const TALLY: &str = include_str!("../programs/tally.ts");
const INBOX: &str = include_str!("../programs/tally-inbox.ts");

const SPACES: u32 = 9_000;
/// In each space, beside one inbox.
const TALLIES: u32 = 32;
const DOC_BYTES: usize = 500;
const PAYLOAD_BYTES: usize = 100;
const EFFECT_SHARE: f64 = 0.3;

pub struct Counter {
    spaces: Spaces,
    zipf: bool,
}

impl Counter {
    pub fn new(shape: &Shape, zipf: bool) -> Self {
        Self { spaces: Spaces::new("counter", shape.count(SPACES), shape, [TALLY, INBOX]), zipf }
    }
}

fn name(program: u32) -> String {
    if program == TALLIES { "inbox".to_owned() } else { format!("tally-{program}") }
}

fn state(space: u32, program: u32, chain: Chain) -> Document {
    let id = name(program);
    Document { text: content::document(&chain.fields(), content::seed(space, &id), DOC_BYTES), id }
}

fn receipt_id(op: &Op) -> String {
    format!("{LOG_PREFIX}{}", op.number)
}

impl Workload for Counter {
    fn spaces(&self) -> &Spaces {
        &self.spaces
    }

    fn size(&self) -> Size {
        let programs = u64::from(self.spaces.count * (TALLIES + 1));
        Size { spaces: self.spaces.count, programs, documents: programs }
    }

    fn programs(&self, _space: u32) -> Vec<Program> {
        let program = |program| Program {
            name: name(program),
            source: if program == TALLIES { INBOX } else { TALLY }.to_owned(),
            config: json!({ "doc": name(program) }),
            derived: None,
        };
        (0..=TALLIES).map(program).collect()
    }

    fn state(&self, space: u32) -> Vec<Document> {
        (0..=TALLIES).map(|program| state(space, program, Chain::default())).collect()
    }

    fn skew(&self) -> Skew {
        Skew { exponent: if self.zipf { ZIPF } else { 0.0 }, ..Skew::uniform(TALLIES) }
    }

    fn next(&self, kind: Kind, draw: &mut Draw) -> Op {
        let mut op = draw.op(kind);
        op.targets[0] = draw.rng.random_bool(EFFECT_SHARE).then(|| draw.partner(op.space));
        op
    }

    fn request(&self, op: &Op) -> Request {
        let mut payload = format!(r#"{{"token":{}"#, op.token);
        if let Some(target) = op.targets[0] {
            payload += &format!(r#","notify":"{}/inbox/notify""#, self.spaces.name(target));
        }
        if op.probed {
            payload += &format!(r#","receipt":"{}""#, receipt_id(op));
        }
        let padding = PAYLOAD_BYTES.saturating_sub(payload.len() + r#","text":""}"#.len());
        payload += &format!(r#","text":"{}"}}"#, content::letters(op.token, padding));
        Request::event(&self.spaces.name(op.space), &name(op.program), "add").body(payload)
    }

    fn receipt(&self, op: &Op) -> Option<(u32, String)> {
        Some((op.targets[0]?, receipt_id(op)))
    }

    fn check(&self, history: &History, found: &mut Found) -> anyhow::Result<()> {
        let mut chains = [Chain::default(); TALLIES as usize + 1];
        for record in &history.records {
            chains[record.op.program as usize].replay(record, &[])?;
        }
        let inbox = &mut chains[TALLIES as usize];
        for (sender, _) in &history.arrivals {
            inbox.count += 1;
            inbox.digest = inbox.digest.wrapping_add(sender.result.digest);
            if sender.op.probed {
                found
                    .take(Document { id: receipt_id(&sender.op), text: sender.result.digest.to_string() })?;
            }
        }
        (0..).zip(chains).try_for_each(|(program, chain)| found.take(state(history.space, program, chain)))
    }
}
