//! `packages`: a handler that validates, sums and renders with common packages. The model writes each page again.

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use super::draw::ZIPF;
use super::*;

const INVOICES: &str = include_str!("../programs/invoices.ts");
const SPACES: u32 = 200;
const ITEMS: [&str; 7] =
    ["anchor", "brass-lantern", "chart", "hemp-rope", "oar", "signal-flag-set", "tide-table"];
const INVALID_SHARE: f64 = 0.1;
/// The first three months of 2027.
const MONTHS: [(&str, u32); 3] = [("January", 31), ("February", 28), ("March", 31)];

pub struct Packages {
    spaces: Spaces,
    bundle: String,
}

impl Packages {
    pub fn new(shape: &Shape) -> Result<Self> {
        let bundle =
            bundle().context("bundling the workload's program, which needs `npm ci` in the repository")?;
        Ok(Self { spaces: Spaces::new("packages", shape.count(SPACES), shape, &bundle), bundle })
    }
}

/// With the esbuild and the packages of the current folder, or of one above it.
fn bundle() -> Result<String> {
    let here = std::env::current_dir()?;
    let esbuild = here.ancestors().map(|it| it.join("node_modules/.bin/esbuild")).find(|it| it.exists());
    let mut command = Command::new(esbuild.context("esbuild was not found")?);
    command.args(["--bundle", "--format=esm", "--loader=ts", "--keep-names", "--external:tidewell"]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    child.stdin.take().expect("it is piped").write_all(INVOICES.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "esbuild failed");
    Ok(String::from_utf8(output.stdout)? + "//# sourceURL=invoices.js\n")
}

struct Order {
    token: u32,
    email: String,
    /// In January or February.
    month: usize,
    day: u32,
    /// An item, a count and a price in cents. A count of 0 is invalid.
    lines: Vec<(&'static str, u32, u32)>,
}

impl Order {
    fn of(token: u32) -> Self {
        let mut rng = SmallRng::seed_from_u64(token.into());
        let mut lines = Vec::from_iter((0..rng.random_range(1..=5)).map(|_| {
            (ITEMS[rng.random_range(0..ITEMS.len())], rng.random_range(1..=12), rng.random_range(5..50_000))
        }));
        if rng.random_bool(INVALID_SHARE) {
            lines.last_mut().expect("there is one").1 = 0;
        }
        let email = format!("buyer{}@example.com", rng.random_range(0..100_000));
        Self { token, email, month: rng.random_range(0..2), day: rng.random_range(1..=28), lines }
    }

    fn payload(&self) -> Value {
        let line = |&(item, count, cents): &(_, _, _)| json!({ "item": item, "count": count, "price": amount(cents) });
        let placed_at = format!("2027-{:02}-{:02}T12:00:00Z", self.month + 1, self.day);
        json!({ "token": self.token, "email": self.email, "placedAt": placed_at, "lines": Vec::from_iter(self.lines.iter().map(line)) })
    }

    fn page(mut self) -> String {
        if let Some(at) = self.lines.iter().position(|line| line.1 == 0) {
            return format!("Check lines.{at}.count");
        }
        self.lines.sort_by_key(|line| line.0);
        let rows = String::from_iter(self.lines.iter().map(|(item, count, cents)| {
            let words = Vec::from_iter(item.split('-').map(|word| word[..1].to_uppercase() + &word[1..]));
            format!("<li>{count} <em>{}</em>: {}</li>\n", words.join(" "), amount(count * cents))
        }));
        let total = amount(self.lines.iter().map(|(_, count, cents)| count * cents).sum());
        let (day, length) = (self.day + 14, MONTHS[self.month].1);
        let (day, month) = if day > length { (day - length, self.month + 1) } else { (day, self.month) };
        format!(
            "<h1>Invoice for <code>{}</code></h1>\n<ul>\n{rows}</ul>\n<p>Pay <strong>{total}</strong> by {day} {} 2027.</p>\n",
            self.email, MONTHS[month].0
        )
    }
}

fn amount(cents: u32) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

fn ledger(chain: Chain, last: Option<String>) -> Document {
    let last = last.map_or(String::new(), |page| format!(r#","last":{}"#, json!(page)));
    Document { id: "ledger".into(), text: format!("{{{}{last}}}", chain.fields()) }
}

impl Workload for Packages {
    fn spaces(&self) -> &Spaces {
        &self.spaces
    }

    fn size(&self) -> Size {
        Size {
            spaces: self.spaces.count,
            programs: self.spaces.count.into(),
            documents: self.spaces.count.into(),
        }
    }

    fn programs(&self, _space: u32) -> Vec<Program> {
        vec![Program {
            name: "invoices".into(),
            source: self.bundle.clone(),
            config: Value::Null,
            derived: None,
        }]
    }

    fn state(&self, _space: u32) -> Vec<Document> {
        vec![ledger(Chain::default(), None)]
    }

    fn skew(&self) -> Skew {
        Skew { exponent: ZIPF / 2.0, ..Skew::uniform(1) }
    }

    fn next(&self, kind: Kind, draw: &mut Draw) -> Op {
        draw.op(kind)
    }

    fn request(&self, op: &Op) -> Request {
        Request::event(&self.spaces.name(op.space), "invoices", "order")
            .body(Order::of(op.token).payload().to_string())
    }

    fn check(&self, history: &History, found: &mut Found) -> Result<()> {
        let (mut chain, mut last) = (Chain::default(), None);
        for record in &history.records {
            let page = last.insert(Order::of(record.op.token).page());
            chain.replay(
                record,
                &[page.bytes().zip(1..).map(|(byte, place)| u32::from(byte) * place).sum()],
            )?;
        }
        found.take(ledger(chain, last))
    }
}
