//! `tidewell`: a shared-workspace service of counters, inboxes and approval flows.
//!
//! Besides each program's own document, a space has 16 shared documents, which handlers read all the
//! time and clients write directly, and thousands of files. An event that must miss the cache names
//! a file that no event has named before.

mod check;

use std::ops::Range;

use parking_lot::Mutex;
use rand::Rng;
use serde_json::json;

use super::draw::ZIPF;
use super::*;

const DOCS_PER_SPACE: f64 = 40e6 / Tidewell::SPACES as f64;
const UNCACHED_ONE_IN: u32 = 10;
const WRITES_PER_EVENT: f64 = 0.1;
const TEXT_LETTERS: usize = 48;

/// Subjects below this are the shared documents, in four groups; the rest are files.
const SHARED: u32 = 4 * GROUP;
const GROUP: u32 = 4;
const TOPICS: u32 = 0;
const AUTHORS: u32 = GROUP;
const POLICIES: u32 = 2 * GROUP;
const APPROVERS: u32 = 3 * GROUP;

/// One of the three kinds of program.
struct Family {
    name: &'static str,
    stream: &'static str,
    template: &'static str,
    derived: Option<&'static str>,
    /// The numbers of its programs in a space.
    programs: Range<u32>,
    /// Its distinct sources at full size.
    sources: u32,
}

const APPROVAL: Family = Family {
    name: "approval",
    stream: "decide",
    template: include_str!("../../programs/approval.ts"),
    derived: None,
    programs: 0..7,
    sources: 1_000,
};
const INBOX: Family = Family {
    name: "inbox",
    stream: "deliver",
    template: include_str!("../../programs/inbox.ts"),
    derived: Some("total"),
    programs: 7..17,
    sources: 1_500,
};
/// Only every third space has the last one.
const COUNTER: Family = Family {
    name: "counter",
    stream: "add",
    template: include_str!("../../programs/counter.ts"),
    derived: Some("total"),
    programs: 17..34,
    sources: 2_500,
};

pub struct Tidewell {
    spaces: Spaces,
    shape: Shape,
    files: u32,
    unnamed: Mutex<Unnamed>,
}

/// The files that no event has named yet.
struct Unnamed {
    /// For each space, how many have been named.
    named: Vec<u32>,
    /// Where in each space's files this run begins, so that runs on a live cluster differ.
    start: Option<u32>,
    events: u32,
    /// A popular space runs out of files, and others then make up for it.
    owed: u32,
}

impl Tidewell {
    /// At full size.
    pub const SPACES: u32 = 9_000;

    pub fn new(shape: &Shape) -> Self {
        let count = shape.count(Self::SPACES);
        let documents = (DOCS_PER_SPACE * shape.doc_scale).ceil() as u32;
        let files = documents.saturating_sub(SHARED + program_count(1)).max(1);
        let templates = [APPROVAL.template, INBOX.template, COUNTER.template];
        Self {
            spaces: Spaces::new("tidewell", count, shape, (files, shape.scale, templates)),
            shape: shape.clone(),
            files,
            unnamed: Mutex::new(Unnamed { named: vec![0; count as usize], start: None, events: 0, owed: 0 }),
        }
    }

    /// The share of events so far that named a file for the first time. It falls short of a tenth
    /// once a scaled-down library has been used up.
    pub fn uncached_share(&self) -> f64 {
        let unnamed = self.unnamed.lock();
        f64::from(unnamed.named.iter().sum::<u32>()) / f64::from(unnamed.events.max(1))
    }

    /// Tells the sources of a family apart. Shares have different ones, until all are in use.
    fn salt(&self, space: u32, program: u32) -> u32 {
        let family = family(program);
        let sources = self.shape.count(family.sources);
        let own = (space * family.programs.len() as u32 + program) % sources;
        self.shape.share.wrapping_mul(sources).wrapping_add(own) % sources.max(family.sources)
    }

    fn next_subject(&self, op: &Op, draw: &mut Draw) -> u32 {
        let unnamed = &mut *self.unnamed.lock();
        unnamed.events += 1;
        unnamed.owed += u32::from(unnamed.events.is_multiple_of(UNCACHED_ONE_IN));
        let named = &mut unnamed.named[op.space as usize];
        if unnamed.owed == 0 || *named == self.files || COUNTER.programs.contains(&op.program) {
            return TOPICS + draw.rng.random_range(0..GROUP);
        }
        unnamed.owed -= 1;
        *named += 1;
        let start = *unnamed.start.get_or_insert_with(|| draw.rng.random_range(0..self.files));
        SHARED + (start + *named) % self.files
    }
}

fn program_count(space: u32) -> u32 {
    COUNTER.programs.end - u32::from(!space.is_multiple_of(3))
}

fn family(program: u32) -> &'static Family {
    [&APPROVAL, &INBOX].into_iter().find(|family| family.programs.contains(&program)).unwrap_or(&COUNTER)
}

/// Also the id of its document.
fn name(program: u32) -> String {
    format!("{}-{program}", family(program).name)
}

fn state(space: u32, program: u32, chain: Chain) -> Document {
    let id = name(program);
    Document { text: content::log_normal_document(&chain.fields(), content::seed(space, &id)), id }
}

fn policy(program: u32) -> u32 {
    POLICIES + program % GROUP
}

fn owner(subject: u32) -> u32 {
    subject % GROUP + if (POLICIES..APPROVERS).contains(&subject) { APPROVERS } else { AUTHORS }
}

/// Files are scattered, so that naming them in turn does not read the store in order.
fn subject_id(subject: u32) -> String {
    if subject < SHARED {
        format!("shared/{subject}")
    } else {
        format!("files/{:08x}", subject.reverse_bits())
    }
}

fn first_stamp(space: u32, subject: u32) -> u32 {
    content::seed(space, &subject_id(subject)) as u32
}

/// A direct write changes a document's stamp and text, but not its size.
fn subject(space: u32, subject: u32, stamp: u32) -> Document {
    let id = subject_id(subject);
    let seed = content::seed(space, &id);
    let fields = format!(r#""stamp":{stamp},"owner":"{}""#, subject_id(owner(subject)));
    Document { text: content::document(&fields, seed ^ u64::from(stamp), content::log_normal_size(seed)), id }
}

/// The inbox that one of an approval's effects goes to.
fn target_inbox(op: &Op, effect: usize) -> u32 {
    INBOX.programs.start + (op.token >> (8 + 8 * effect)) % INBOX.programs.len() as u32
}

/// The entry that an event's handler leaves, or the handler of one of its effects.
fn entry_id(op: &Op, effect: Option<usize>) -> String {
    match effect {
        Some(index) => format!("{LOG_PREFIX}{}.{index}", op.number),
        None => format!("{LOG_PREFIX}{}", op.number),
    }
}

impl Workload for Tidewell {
    fn spaces(&self) -> &Spaces {
        &self.spaces
    }

    fn size(&self) -> Size {
        let spaces = self.spaces.count;
        let programs = (0..spaces).map(|space| u64::from(program_count(space))).sum();
        Size { spaces, programs, documents: programs + u64::from(spaces) * u64::from(SHARED + self.files) }
    }

    fn programs(&self, space: u32) -> Vec<Program> {
        let program = |program| Program {
            name: name(program),
            source: family(program)
                .template
                .replace("SALT = 0", &format!("SALT = {}", self.salt(space, program))),
            config: json!({ "doc": name(program), "policy": subject_id(policy(program)) }),
            derived: family(program).derived,
        };
        (0..program_count(space)).map(program).collect()
    }

    fn state(&self, space: u32) -> Vec<Document> {
        let shared = (0..SHARED).map(|n| subject(space, n, first_stamp(space, n)));
        (0..program_count(space))
            .map(|program| state(space, program, Chain::default()))
            .chain(shared)
            .collect()
    }

    fn library(&self, space: u32) -> Box<dyn Iterator<Item = Document> + Send + '_> {
        Box::new((SHARED..SHARED + self.files).map(move |n| subject(space, n, first_stamp(space, n))))
    }

    fn skew(&self) -> Skew {
        Skew { per_space: 1, exponent: ZIPF, rotates: true }
    }

    fn write_rate(&self, event_rate: f64) -> f64 {
        event_rate * WRITES_PER_EVENT
    }

    fn next(&self, kind: Kind, draw: &mut Draw) -> Op {
        let mut op = draw.op(kind);
        if kind == Kind::Write {
            return Op { subject: draw.rng.random_range(0..SHARED), ..op };
        }
        let programs = match draw.rng.random_range(0..10) {
            0..5 => COUNTER.programs.start..program_count(op.space),
            5..8 => INBOX.programs,
            _ => APPROVAL.programs,
        };
        op.program = draw.rng.random_range(programs);
        op.subject = self.next_subject(&op, draw);
        if APPROVAL.programs.contains(&op.program) {
            op.targets = [(); 2].map(|()| Some(draw.partner(op.space)));
        }
        op
    }

    fn request(&self, op: &Op) -> Request {
        if op.kind == Kind::Write {
            return self.spaces.commit(op.space, &subject(op.space, op.subject, op.token));
        }
        let mut payload = json!({
            "id": op.number.to_string(),
            "token": op.token,
            "about": subject_id(op.subject),
            "text": content::letters(op.token, TEXT_LETTERS),
        });
        if let [Some(first), Some(second)] = op.targets {
            let address = |space, effect| {
                format!("{}/{}/{}", self.spaces.name(space), name(target_inbox(op, effect)), INBOX.stream)
            };
            payload["notify"] = json!([address(first, 0), address(second, 1)]);
        }
        Request::event(&self.spaces.name(op.space), &name(op.program), family(op.program).stream)
            .json(&payload)
    }

    fn receipt(&self, op: &Op) -> Option<(u32, String)> {
        let effect = op.number as usize % 2;
        Some((op.targets[effect]?, entry_id(op, Some(effect))))
    }

    /// Each has a view of its own: one program of each family, and one shared document.
    fn view(&self, space: u32, nth: u32) -> Option<View> {
        let watched = |family: &Family| {
            let programs = family.programs.start..family.programs.end.min(program_count(space));
            let number = programs.start + nth % programs.len() as u32;
            let total = family.derived.map(|derived| format!("@{}/{derived}", name(number)));
            WatchedProgram { number, doc: name(number), total }
        };
        Some(View {
            programs: [&APPROVAL, &INBOX, &COUNTER].map(watched).into(),
            shared: subject_id(nth % SHARED),
        })
    }

    fn check(&self, history: &History, found: &mut Found) -> anyhow::Result<()> {
        check::space(self, history, found)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn the_full_size_is_as_stated() {
        let workload = Tidewell::new(&Shape::scaled(1.0));
        let size = workload.size();
        assert_eq!((size.spaces, size.programs, size.documents / 100_000), (9_000, 300_000, 400));
        let programs = (0..size.spaces).flat_map(|space| workload.programs(space));
        assert_eq!(programs.map(|program| program.source).collect::<HashSet<_>>().len(), 5_000);
    }

    #[test]
    fn a_tenth_of_the_mix_names_a_new_file_even_when_popular_spaces_run_out() {
        let workload = Tidewell::new(&Shape { doc_scale: 0.02, ..Shape::scaled(1.0) });
        let mut draw = Draw::new(1, workload.spaces(), workload.skew());
        let ops: Vec<_> = (0..100_000).map(|_| workload.next(Kind::Event, &mut draw)).collect();
        for (family, percent) in [(COUNTER, 50), (INBOX, 30), (APPROVAL, 20)] {
            let count = ops.iter().filter(|op| family.programs.contains(&op.program)).count();
            assert_eq!((count + 500) / 1_000, percent, "{}", family.name);
        }
        let files = ops.iter().filter(|op| op.subject >= SHARED).map(|op| (op.space, op.subject));
        assert!((9_990..=10_000).contains(&files.collect::<HashSet<_>>().len()));
        assert!(ops.iter().all(|op| !op.targets.contains(&Some(op.space))));
    }
}
