//! The project's own esbuild.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::inputs::{note, note_complaint, own_file};
use crate::input;

/// The platform is a browser, which like the sandbox has none of Node's modules.
const COMMON_FLAGS: [&str; 6] = [
    "--bundle",
    "--format=esm",
    "--platform=browser",
    "--sourcemap=inline",
    "--log-level=error",
    "--color=false",
];
/// A program has no DOM either, so it takes a package's build for workers where there is one. Naming any condition
/// drops esbuild's own `module`.
const PROGRAM_FLAGS: [&str; 4] = [
    "--conditions=workerd,worker,production,module",
    "--define:process.env.NODE_ENV=\"production\"",
    "--external:tidewell",
    "--sources-content=false",
];
/// Where npm has not run esbuild's install script, a wrapper adds a stack of its own to each error.
const WRAPPER_STACK: &str = "\nnode:child_process:";

pub struct Bundler {
    esbuild: PathBuf,
    entry: PathBuf,
}

impl Bundler {
    /// Finds the esbuild that Node.js would find from `entry`.
    pub fn of(entry: &Path) -> Result<Self> {
        let entry = std::path::absolute(entry)?;
        let mut candidates = entry.ancestors().map(|folder| folder.join("node_modules/.bin/esbuild"));
        let esbuild = candidates.find(|path| path.exists()).context(
            "imports are bundled by esbuild, which is not installed: run `npm install` in a project of \
             `tidewell init`, or else `npm install --save-dev esbuild`",
        )?;
        Ok(Self { esbuild, entry })
    }

    /// One module that imports only "tidewell", with a map back to its files.
    pub fn program(&self) -> Result<String> {
        self.run(&PROGRAM_FLAGS)
    }

    pub fn page_script(&self) -> Result<String> {
        self.run(&[])
    }

    /// esbuild reads the imports itself, and puts U+FFFD for bytes that are not UTF-8. It names them only in a run
    /// that writes files, whose map would have other paths.
    fn run(&self, flags: &[&str]) -> Result<String> {
        #[derive(Deserialize)]
        struct Metafile {
            inputs: BTreeMap<String, Input>,
        }
        #[derive(Deserialize)]
        struct Input {
            #[serde(default)]
            with: BTreeMap<String, String>,
        }
        let (bundle, folder) = (self.esbuild(flags)?, tempfile::tempdir()?);
        let metafile = folder.path().join("meta.json");
        let files =
            [format!("--outdir={}", folder.path().display()), format!("--metafile={}", metafile.display())];
        self.esbuild(&[flags, &files.each_ref().map(String::as_str)].concat())?;
        let Metafile { inputs } = serde_json::from_str(&input::text(&metafile)?)?;
        let own: Vec<_> = inputs.iter().filter_map(|(name, input)| Some((own_file(name)?, input))).collect();
        own.iter().for_each(|(path, _)| note(path));
        let mut texts = own.iter().filter(|(_, input)| input.with.get("type").is_none_or(|it| it != "bytes"));
        texts.try_for_each(|(path, _)| input::require_utf_8(path))?;
        Ok(bundle)
    }

    fn esbuild(&self, flags: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.esbuild);
        command.arg(&self.entry).args(COMMON_FLAGS).args(flags).stdin(Stdio::null());
        let output = command.output().with_context(|| format!("cannot run {}", self.esbuild.display()))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        let complaint = complaint.split(WRAPPER_STACK).next().unwrap_or_default();
        note_complaint(complaint);
        ensure!(output.status.success(), "esbuild failed:\n{}", complaint.trim());
        Ok(String::from_utf8(output.stdout)?)
    }
}
