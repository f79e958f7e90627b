//! The project's own esbuild.

use std::collections::BTreeMap;
use std::io::Seek;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, anyhow, bail};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewell_sandbox::{Enums, assigns_to_a_literal};

use super::inputs::{note, note_complaint, own_file};
use crate::input;

const DRIVER: &str = include_str!("bundler.cjs");
const TYPESCRIPT: [&str; 4] = ["ts", "tsx", "mts", "cts"];

#[derive(Deserialize)]
struct Bundle {
    text: String,
    inputs: BTreeMap<String, Input>,
    /// Those of which the text has something.
    kept: Vec<String>,
}

#[derive(Deserialize)]
struct Input {
    #[serde(default)]
    with: BTreeMap<String, String>,
    format: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("esbuild failed:\n{complaint}")]
struct Failure {
    complaint: String,
    /// The files that it had read.
    loaded: Vec<PathBuf>,
}

/// Where a bundle is to differ from the files on the disk.
#[derive(Default, PartialEq, Serialize)]
struct Changes<'a> {
    /// Those with enums or namespaces, as the compiler gives them.
    texts: BTreeMap<&'a Path, String>,
    /// These must not become strict by being put into a module.
    scripts: Vec<&'a str>,
}

impl Changes<'_> {
    fn text(&self, path: &Path) -> Option<String> {
        let on_disk = || Some(String::from_utf8_lossy(&std::fs::read(path).ok()?).into_owned());
        self.texts.get(path).cloned().or_else(on_disk)
    }
}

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
        self.bundle(&json!({
            // A program has no DOM, so it takes a package's build for workers where there is one. Naming any
            // condition drops esbuild's own `module`.
            "conditions": ["workerd", "worker", "production", "module"],
            "define": { "process.env.NODE_ENV": "\"production\"" },
            "external": ["tidewell"],
            "keepNames": true,
            "sourcesContent": false,
        }))
    }

    pub fn page_script(&self) -> Result<String> {
        self.bundle(&json!({}))
    }

    /// The first run names the files. If some need changes, there is a second. A third finds the declarations
    /// in files that have maps of their own.
    fn bundle(&self, options: &Value) -> Result<String> {
        let mut changes = Changes::default();
        let first = self.run(options, &changes);
        // esbuild takes a namespace's alias of another file's type for a value, and finds no such export.
        let loaded =
            first.as_ref().err().and_then(|it| it.downcast_ref::<Failure>()).map(|it| it.loaded.clone());
        let texts =
            lowered(loaded.iter().flatten().map(PathBuf::as_path), Enums::Inlined).unwrap_or_default();
        let bundle = if texts.is_empty() {
            first
        } else {
            self.run(options, &Changes { texts, scripts: Vec::new() })
        }?;
        let is_script =
            |name: &&str| name.ends_with("js") && bundle.inputs[*name].format.as_deref() != Some("esm");
        changes.scripts.extend(bundle.kept.iter().map(String::as_str).filter(is_script));
        let is_assigned = assigns_to_a_literal(&bundle.text).map_err(|it| anyhow!(it.message))?;
        let enums = if is_assigned { Enums::Objects } else { Enums::Inlined };
        changes.texts = lowered(bundle.inputs.keys().map(Path::new), enums)?;
        let text =
            if changes == Changes::default() { bundle.text } else { self.run(options, &changes)?.text };

        // The last such comment counts, and esbuild follows none of this scheme.
        let modules = bundle.inputs.iter().filter(|(_, input)| input.format.as_deref() == Some("esm"));
        let unmapped = Vec::from_iter(modules.map(|(name, _)| Path::new(name)).filter_map(|path| {
            let text = changes.text(path).filter(|it| it.contains("sourceMappingURL="))?;
            Some((path, text + "\n//# sourceMappingURL=none:none"))
        }));
        let has_maps = !unmapped.is_empty();
        changes.texts.extend(unmapped);
        let plain = if has_maps { &self.run(options, &changes)?.text } else { &text };
        let read = |url: &str| {
            let (name, _) = bundle.inputs.get_key_value(&*percent_decode_str(url).decode_utf8_lossy())?;
            changes.text(Path::new(name))
        };
        tidewell_sandbox::with_dead_zones(&text, plain, &read).map_err(|it| anyhow!(it.message))
    }

    /// esbuild reads the files itself, and puts U+FFFD for bytes that are not UTF-8.
    fn run(&self, options: &Value, changes: &Changes<'_>) -> Result<Bundle> {
        let mut order = tempfile::tempfile()?;
        serde_json::to_writer(&order, &(&self.esbuild, &self.entry, options, changes))?;
        order.rewind()?;
        let output =
            Command::new("node").args(["--input-type=commonjs", "--eval", DRIVER]).stdin(order).output();
        let output = output.context("cannot run Node.js, which bundling needs")?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        note_complaint(&complaint);
        if !output.status.success() {
            let loaded = serde_json::from_slice(&output.stdout).unwrap_or_default();
            bail!(Failure { complaint: complaint.trim().into(), loaded });
        }
        let bundle: Bundle = serde_json::from_slice(&output.stdout)?;
        let own =
            Vec::from_iter(bundle.inputs.iter().filter_map(|(name, input)| Some((own_file(name)?, input))));
        own.iter().for_each(|(path, _)| note(path));
        let mut texts = own.iter().filter(|(_, input)| input.with.get("type").is_none_or(|it| it != "bytes"));
        texts.try_for_each(|(path, _)| input::require_utf_8(path))?;
        Ok(bundle)
    }
}

/// The texts of those among the files that have enums or namespaces, as the compiler gives them.
fn lowered<'a>(files: impl Iterator<Item = &'a Path>, enums: Enums) -> Result<BTreeMap<&'a Path, String>> {
    let is_typescript =
        |path: &&Path| path.extension().is_some_and(|it| TYPESCRIPT.iter().any(|ts| it == *ts));
    let mut texts = BTreeMap::new();
    for path in files.filter(is_typescript).filter(|path| path.is_file()) {
        let lowered = tidewell_sandbox::for_bundler(path, &input::text(path)?, enums)
            .map_err(|it| anyhow!("{}:{}:{}: {}", path.display(), it.line, it.column, it.message))?;
        texts.extend(lowered.map(|text| (path, text)));
    }
    Ok(texts)
}
