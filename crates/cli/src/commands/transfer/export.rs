//! `tidewell export`.
//!
//! A store keeps one snapshot for all pages. It may be lost half way, so the pages are gathered in a file, and
//! printed only once all have come.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewell_model::Json;
use ureq::http::Method;

use crate::client::{NoAnswer, Request, is_refusal};
use crate::commands::connection::InSpace;
use crate::commands::docs::{Page, each_page};
use crate::output;

const ATTEMPTS: usize = 3;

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
        let mut attempts = 1;
        let file = loop {
            match self.snapshot() {
                Err(error)
                    if attempts < ATTEMPTS && (error.is::<NoAnswer>() || is_refusal(&error, "not_found")) =>
                {
                    attempts += 1
                }
                file => break file?,
            }
        };
        BufReader::new(file).lines().try_for_each(|line| output::line(line?))
    }

    fn snapshot(&self) -> Result<File> {
        const NO_ROOM: &str = "cannot write a temporary file; TMPDIR chooses its folder";
        let mut file = BufWriter::new(tempfile::tempfile().context(NO_ROOM)?);
        self.each_page(Some("new".into()), |page| {
            lines(page).try_for_each(|line| writeln!(file, "{line}")).context(NO_ROOM)
        })?;
        let mut file = file.into_inner().context(NO_ROOM)?;
        file.rewind()?;
        Ok(file)
    }

    fn each_page(&self, snapshot: Option<String>, mut visit: impl FnMut(&Page) -> Result<()>) -> Result<()> {
        let (progress, mut is_empty) = (output::progress("Exporting", None), true);
        each_page(&self.place, &self.prefix, None, usize::MAX, snapshot, |page| {
            ensure!(
                page.seq > 0,
                "there is no space {:?}: nothing has ever been written to it",
                self.place.space
            );
            is_empty &= page.docs.is_empty();
            progress.inc(page.docs.len() as u64);
            progress.suspend(|| visit(page))
        })?;
        if is_empty { self.require_listed() } else { Ok(()) }
    }

    /// A deleted space keeps its seq, and so reads like one that holds no documents.
    fn require_listed(&self) -> Result<()> {
        let space = &self.place.space;
        let request = Request::new(Method::GET, format!("/v1/spaces?prefix={space}&limit=1"));
        let listing: Value = match self.place.connection.open()?.call(&request) {
            // Only the admin may list, and only the admin's token outlasts a deletion.
            Err(error) if is_refusal(&error, "forbidden") => return Ok(()),
            reply => {
                reply.context("found no documents, and cannot tell whether the space exists")?.parse()?
            }
        };
        ensure!(listing["spaces"][0]["name"] == space.as_str(), "there is no space {space:?}");
        Ok(())
    }
}

fn lines(page: &Page) -> impl Iterator<Item = String> {
    page.docs.iter().map(|doc| format!(r#"{{"id":{},"value":{}}}"#, Json::of(&doc.id), Json::of(&doc.value)))
}
