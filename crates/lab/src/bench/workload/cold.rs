//! The cold space of `cold`: each program reads a tree of pages, four levels deep.

use std::ops::Range;

use serde_json::json;

use super::*;

const OUTLINE: &str = include_str!("../programs/outline.ts");

const PROGRAMS: u32 = 4_000;
const FAN_OUT: u32 = 3;
/// Pages are numbered level by level from the root, 0. From this one on they have no children.
const FIRST_LEAF: u32 = 1 + FAN_OUT + FAN_OUT * FAN_OUT;

pub struct Cold {
    spaces: Spaces,
    programs: u32,
}

impl Cold {
    pub fn new(shape: &Shape) -> Self {
        let programs = shape.count(PROGRAMS);
        Self { spaces: Spaces::new("cold", 1, shape, (programs, OUTLINE)), programs }
    }
}

/// 37.5 on average.
fn page_count(program: u32) -> u32 {
    37 + program % 2
}

/// Two leaves of a tree, or one in every eighth tree: 5% of all pages.
fn is_absent(program: u32, page: u32) -> bool {
    page == FIRST_LEAF + program % 11
        || (page == FIRST_LEAF + 11 + program % 13 && !program.is_multiple_of(8))
}

fn children(program: u32, page: u32) -> Range<u32> {
    page * FAN_OUT + 1..page_count(program).min((page + 1) * FAN_OUT + 1)
}

/// Scattered, so that a tree's pages are not neighbours in the store.
fn page_id(program: u32, page: u32) -> String {
    format!("pages/{:04x}-{program}-{page}", content::seed(program, &page.to_string()) as u16)
}

fn stamp(program: u32, page: u32) -> u32 {
    content::seed(0, &page_id(program, page)) as u32
}

fn page(program: u32, page: u32, fields: &str) -> Document {
    let id = page_id(program, page);
    let children: Vec<_> = children(program, page).map(|child| page_id(program, child)).collect();
    let fields = format!(r#"{fields},"children":{}"#, json!(children));
    Document { text: content::log_normal_document(&fields, content::seed(0, &id)), id }
}

fn name(program: u32) -> String {
    format!("outline-{program}")
}

impl Workload for Cold {
    fn spaces(&self) -> &Spaces {
        &self.spaces
    }

    fn size(&self) -> Size {
        let present = |program| (0..page_count(program)).filter(move |page| !is_absent(program, *page));
        let documents = (0..self.programs).flat_map(present).count() as u64;
        Size { spaces: 1, programs: self.programs.into(), documents }
    }

    fn programs(&self, _space: u32) -> Vec<Program> {
        let program = |program| Program {
            name: name(program),
            source: OUTLINE.to_owned(),
            config: json!({ "doc": page_id(program, 0) }),
            derived: None,
        };
        (0..self.programs).map(program).collect()
    }

    fn state(&self, _space: u32) -> Vec<Document> {
        (0..self.programs).map(|program| page(program, 0, &Chain::default().fields())).collect()
    }

    fn library(&self, _space: u32) -> Box<dyn Iterator<Item = Document> + Send + '_> {
        Box::new((0..self.programs).flat_map(|program| {
            let present = (1..page_count(program)).filter(move |n| !is_absent(program, *n));
            present.map(move |n| page(program, n, &format!(r#""stamp":{}"#, stamp(program, n))))
        }))
    }

    fn skew(&self) -> Skew {
        Skew::uniform(1)
    }

    /// Each program in turn, so that a burst reaches them all.
    fn next(&self, kind: Kind, draw: &mut Draw) -> Op {
        let op = draw.op(kind);
        Op { program: op.number % self.programs, ..op }
    }

    fn request(&self, op: &Op) -> Request {
        Request::event(&self.spaces.name(0), &name(op.program), "refresh").json(&json!({ "token": op.token }))
    }

    fn check(&self, history: &History, found: &mut Found) -> anyhow::Result<()> {
        let mut chains = vec![Chain::default(); self.programs as usize];
        for record in &history.records {
            let program = record.op.program;
            let input = |page| if is_absent(program, page) { 1 } else { stamp(program, page) };
            let inputs: Vec<_> = (1..page_count(program)).map(input).collect();
            chains[program as usize].replay(record, &inputs)?;
        }
        (0..).zip(chains).try_for_each(|(program, chain)| found.take(page(program, 0, &chain.fields())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_programs_reach_150_000_pages_of_which_5_percent_are_absent() {
        let mut reached = 0;
        for program in 0..PROGRAMS {
            let mut level = vec![0];
            for _ in 0..4 {
                reached += level.len();
                level = level.into_iter().flat_map(|page| children(program, page)).collect();
            }
            assert!(level.is_empty(), "no fifth level");
        }
        assert_eq!(reached, 150_000);
        assert_eq!(Cold::new(&Shape::scaled(1.0)).size().documents, 142_500);
    }
}
