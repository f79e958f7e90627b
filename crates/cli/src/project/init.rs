//! `tidewell init`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewell_model::Name;

use crate::output;

/// Each file's path in a new project, and its text. The SDK is among them, as sources that `npm install`
/// compiles, since whatever the npm registry has under its name is not ours.
const FILES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/project_files.rs"));
const SDK_FOLDER: &str = "vendor/tidewell";
const SPACE_PLACEHOLDER: &str = "{space}";

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell init team && cd team && npm install && tidewell dev")]
pub struct Init {
    /// The project's folder. No file in it is overwritten
    #[arg(default_value = ".")]
    folder: PathBuf,
    /// The space that its programs go to
    #[arg(long, short, default_value = "demo")]
    space: Name,
    /// Write only the npm package, to vendor/tidewell, in place of the one that is there
    #[arg(long, conflicts_with = "space")]
    sdk_only: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let is_wanted = |path: &str| !self.sdk_only || path.starts_with(SDK_FOLDER);
        let files: Vec<_> = FILES.iter().copied().filter(|(path, _)| is_wanted(path)).collect();
        let paths: Vec<_> = files.iter().map(|(path, _)| *path).collect();
        if !self.sdk_only {
            self.check_room(&paths)?;
        }
        for (path, text) in files {
            match path {
                super::FILE => self.write(path, &text.replace(SPACE_PLACEHOLDER, &self.space))?,
                _ => self.write(path, text)?,
            }
        }
        if self.json {
            return output::line(json!({ "folder": self.folder.to_string_lossy(), "files": paths }));
        }
        output::line(output::printable(&self.next_steps()))
    }

    fn check_room(&self, paths: &[&str]) -> Result<()> {
        let is_taken = |path: &&str| self.folder.join(path).symlink_metadata().is_ok();
        let taken = paths.iter().copied().find(is_taken);
        ensure!(
            taken.is_none(),
            "{} exists already, so nothing was written: name a new folder, as in `tidewell init team`, \
             or add just the npm package with --sdk-only",
            self.folder.join(taken.unwrap_or_default()).display()
        );
        Ok(())
    }

    fn write(&self, path: &str, text: &str) -> Result<()> {
        let path = self.folder.join(path);
        fs::create_dir_all(path.parent().unwrap_or(&self.folder))
            .and_then(|()| fs::write(&path, text))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn next_steps(&self) -> String {
        let folder = self.folder.display();
        let place = if self.folder == Path::new(".") { "here".into() } else { format!("in {folder}") };
        if self.sdk_only {
            return format!(
                "Wrote the npm package to {SDK_FOLDER} {place}. In a project of `tidewell init`, run `npm install`.\n\
                 For any other, see docs/sdk.md."
            );
        }
        format!("Made a project {place}. In its folder, run:\n\n  npm install\n  npm test\n  tidewell dev")
    }
}
