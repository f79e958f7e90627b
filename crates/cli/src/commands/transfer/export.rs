//! `tidewell export`.
//!
//! A store keeps one snapshot for all pages. It may be lost half way, so the pages are gathered in a file, and
//! printed only once all have come.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use anyhow::{Context, Result, ensure};
use tidewell_model::Json;
use ureq::http::Method;

use crate::client::{NoAnswer, encode, is_refusal};
use crate::commands::connection::InSpace;
use crate::commands::docs::{Page, each_page};
use crate::output;

/// An attempt that loses its snapshot half way has met a change of leader, and a rolling restart has several for each copy.
const RESTARTS: usize = 30;
/// In a row, of those that get no page at all.
const FRUITLESS_ATTEMPTS: usize = 3;

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell export --space demo > demo.jsonl")]
pub struct Export {
    /// Only documents whose ids start with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Print each page as it is then, although the pages together may show no state that the space had
    #[arg(long)]
    no_snapshot: bool,
    #[command(flatten)]
    place: InSpace,
}

impl Export {
    pub fn run(self) -> Result<()> {
        ensure!(
            !self.prefix.starts_with('@'),
            "derived values cannot be imported; see them with `tidewell list`"
        );
        if self.no_snapshot {
            return self.each_page(None, |page| lines(page).try_for_each(output::line));
        }
        let (mut restarts, mut fruitless) = (0, 0);
        let file = loop {
            let mut has_begun = false;
            let error = match self.snapshot(&mut has_begun) {
                Err(error) if error.is::<NoAnswer>() || is_refusal(&error, "not_found") => error,
                file => break file?,
            };
            (restarts, fruitless) = if has_begun { (restarts + 1, 0) } else { (restarts, fruitless + 1) };
            if restarts > RESTARTS || fruitless == FRUITLESS_ATTEMPTS {
                return Err(error);
            }
            if has_begun {
                eprintln!("Starting again with a new snapshot: {error:#}");
            }
        };
        BufReader::new(file).lines().try_for_each(|line| output::line(line?))
    }

    fn snapshot(&self, has_begun: &mut bool) -> Result<File> {
        const NO_ROOM: &str = "cannot write a temporary file; TMPDIR chooses its folder";
        let mut file = BufWriter::new(tempfile::tempfile().context(NO_ROOM)?);
        self.each_page(Some("new".into()), |page| {
            *has_begun |= !page.docs.is_empty();
            lines(page).try_for_each(|line| writeln!(file, "{line}")).context(NO_ROOM)
        })?;
        let mut file = file.into_inner().context(NO_ROOM)?;
        file.rewind()?;
        Ok(file)
    }

    fn each_page(&self, snapshot: Option<String>, mut visit: impl FnMut(&Page) -> Result<()>) -> Result<()> {
        let (progress, mut is_empty) = (output::progress("Exporting", None), true);
        each_page(&self.place, &self.prefix, None, usize::MAX, snapshot, |page| {
            is_empty &= page.docs.is_empty();
            progress.inc(page.docs.len() as u64);
            progress.suspend(|| visit(page))
        })?;
        if is_empty { self.require_space() } else { Ok(()) }
    }

    fn require_space(&self) -> Result<()> {
        let path = format!("docs?prefix={}&limit=1&mustExist=true", encode(&self.prefix));
        self.place.connection.open()?.call(&self.place.request(Method::GET, path)).map(drop)
    }
}

fn lines(page: &Page) -> impl Iterator<Item = String> {
    page.docs.iter().map(|doc| format!(r#"{{"id":{},"value":{}}}"#, Json::of(&doc.id), Json::of(&doc.value)))
}
