//! `tidewell export`.
//!
//! Each page is a snapshot of its own. Pages of one seq are one snapshot together, so they are gathered
//! in a file, and printed only once all have turned out to be.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use anyhow::{Context, Result, bail, ensure};
use tidewell_model::Json;

use crate::commands::connection::InSpace;
use crate::commands::docs::{Page, each_page};
use crate::output;

const ATTEMPTS: usize = 5;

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

#[derive(Debug, thiserror::Error)]
#[error("the space changed between two pages")]
struct Changed;

impl Export {
    pub fn run(self) -> Result<()> {
        ensure!(
            !self.prefix.starts_with('@'),
            "derived values cannot be imported; see them with `tidewell list`"
        );
        if self.no_snapshot {
            return self.each_page(|page| lines(page).try_for_each(output::line));
        }
        for _ in 0..ATTEMPTS {
            match self.snapshot() {
                Err(error) if error.is::<Changed>() => {}
                file => return BufReader::new(file?).lines().try_for_each(|line| output::line(line?)),
            }
        }
        bail!(
            "nothing was exported: {Changed} in each of {ATTEMPTS} attempts. Pause its writers, or add \
             --no-snapshot to take pages from different moments"
        )
    }

    fn snapshot(&self) -> Result<File> {
        const NO_ROOM: &str = "cannot write a temporary file; TMPDIR chooses its folder";
        let (mut file, mut seq) = (BufWriter::new(tempfile::tempfile().context(NO_ROOM)?), None);
        self.each_page(|page| {
            ensure!(*seq.get_or_insert(page.seq) == page.seq, Changed);
            lines(page).try_for_each(|line| writeln!(file, "{line}")).context(NO_ROOM)
        })?;
        let mut file = file.into_inner().context(NO_ROOM)?;
        file.rewind()?;
        Ok(file)
    }

    fn each_page(&self, mut visit: impl FnMut(&Page) -> Result<()>) -> Result<()> {
        let progress = output::progress("Exporting", None);
        each_page(&self.place, &self.prefix, None, usize::MAX, |page| {
            ensure!(
                page.seq > 0,
                "there is no space {:?}: nothing has ever been written to it",
                self.place.space
            );
            progress.inc(page.docs.len() as u64);
            progress.suspend(|| visit(page))
        })
    }
}

fn lines(page: &Page) -> impl Iterator<Item = String> {
    page.docs.iter().map(|doc| format!(r#"{{"id":{},"value":{}}}"#, Json::of(&doc.id), Json::of(&doc.value)))
}
