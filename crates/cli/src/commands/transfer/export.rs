//! `tidewell export`.

use anyhow::{Result, ensure};
use tidewell_model::Json;

use crate::commands::connection::InSpace;
use crate::commands::docs::each_page;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell export --space demo > demo.jsonl")]
pub struct Export {
    /// Only documents whose ids start with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    #[command(flatten)]
    place: InSpace,
}

impl Export {
    pub fn run(self) -> Result<()> {
        ensure!(
            !self.prefix.starts_with('@'),
            "derived values cannot be imported; see them with `tidewell list`"
        );
        let progress = output::progress("Exporting", None);
        let mut seqs = None;
        each_page(&self.place, &self.prefix, None, usize::MAX, |page| {
            seqs.get_or_insert((page.seq, page.seq)).1 = page.seq;
            progress.inc(page.docs.len() as u64);
            progress.suspend(|| {
                page.docs.iter().try_for_each(|doc| {
                    output::line(format!(
                        r#"{{"id":{},"value":{}}}"#,
                        Json::of(&doc.id),
                        Json::of(&doc.value)
                    ))
                })
            })
        })?;
        drop(progress);
        if let Some((first, last)) = seqs.filter(|(first, last)| first != last) {
            eprintln!(
                "warning: the space moved from seq {first} to {last} meanwhile, so this is not one snapshot"
            );
        }
        Ok(())
    }
}
