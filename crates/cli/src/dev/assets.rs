//! The files of the project's page.

use std::path::{Path, PathBuf};

use hyper::body::Bytes;
use percent_encoding::percent_decode_str;
use serde_json::json;

use crate::output;
use crate::project::Bundler;

const RELOAD_SCRIPT: &str = include_str!("reload.js");
/// The script that a page loads as `main.js` is bundled from the first of these that exists.
const SCRIPT_SOURCES: [&str; 2] = ["ts", "tsx"];

pub struct Asset {
    pub media_type: &'static str,
    pub content: Bytes,
}

/// A page is given a script that reloads it once `build` is no longer the last.
pub fn find(folder: &Path, url_path: &str, build: u32) -> Option<Asset> {
    let way_to_root = "../".repeat(url_path.matches('/').skip(1).count());
    read(&resolve(folder, url_path)?, build, &way_to_root)
}

/// Nothing hidden is served, which also rules out `..` and the cluster's usual folder.
fn resolve(folder: &Path, url_path: &str) -> Option<PathBuf> {
    let decoded = percent_decode_str(url_path).decode_utf8().ok()?;
    let mut path = folder.to_owned();
    for part in decoded.split('/').filter(|part| !part.is_empty()) {
        path.push(Some(part).filter(|part| !part.starts_with('.'))?);
    }
    Some(if path.is_dir() { path.join("index.html") } else { path })
}

fn read(path: &Path, build: u32, root: &str) -> Option<Asset> {
    let media_type = mime_guess::from_path(path).first_raw().unwrap_or("application/octet-stream");
    let mut sources = SCRIPT_SOURCES.iter().map(|extension| path.with_extension(extension));
    let source = sources.find(|source| path.extension().is_some_and(|it| it == "js") && source.is_file());
    let mut content = match source {
        Some(source) => script(&source).into_bytes(),
        None => std::fs::read(path).ok()?,
    };
    if media_type == "text/html" {
        content.extend(
            format!(
                "<script type=\"module\" data-build=\"{build}\" data-root=\"{root}\">{RELOAD_SCRIPT}</script>"
            )
            .bytes(),
        );
    }
    Some(Asset { media_type, content: content.into() })
}

/// A script that cannot be bundled shows why, in the terminal and on the page.
fn script(source: &Path) -> String {
    Bundler::of(source).and_then(|bundler| bundler.page_script()).unwrap_or_else(|error| {
        let problem = format!("{}: {error:#}", source.display());
        eprintln!("error: {}", output::printable(&problem));
        format!("(globalThis.tidewellProblems ??= []).push({});", json!(problem))
    })
}
