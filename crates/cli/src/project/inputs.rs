//! The user's files that any program or script was made of, or has failed for. `tidewell dev` watches them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

/// Those of the files that count wherever they are in a project, and that an import may leave out.
pub const EXTENSIONS: [&str; 12] =
    ["ts", "tsx", "mts", "cts", "js", "jsx", "mjs", "cjs", "json", "html", "css", "svg"];

static INPUTS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

pub fn all() -> BTreeSet<PathBuf> {
    INPUTS.lock().clone()
}

/// The file need not exist.
pub(super) fn note(path: &Path) {
    INPUTS.lock().extend(std::path::absolute(path));
}

/// A run of esbuild that fails lists no inputs, but each error has a line `FILE:LINE:COLUMN:`.
pub(super) fn note_complaint(complaint: &str) {
    let mut unresolved = None;
    for line in complaint.lines() {
        if let Some((_, import)) = line.split_once("[ERROR] Could not resolve ") {
            unresolved = Some(import.trim_matches('"')).filter(|it| it.starts_with(['.', '/']));
        } else if let Some(file) = line.trim_start().rsplitn(4, ':').nth(3).and_then(own_file) {
            note(file);
            if let Some(import) = unresolved.take().map(|import| file.with_file_name(import)) {
                note(&import);
                for extension in EXTENSIONS {
                    note(&import.with_added_extension(extension));
                    note(&import.join("index").with_extension(extension));
                }
            }
        }
    }
}

/// The file behind one of esbuild's names, which may end in `?raw` or ` with { … }`.
/// A package's files are left out, since Node.js reads them as esbuild does.
pub(super) fn own_file(name: &str) -> Option<&Path> {
    let ends = [name.len()].into_iter().chain(name.rmatch_indices(['?', '#', ' ']).map(|(at, _)| at));
    let path = ends.map(|end| Path::new(&name[..end])).find(|path| path.is_file())?;
    path.iter().all(|part| part != "node_modules").then_some(path)
}
