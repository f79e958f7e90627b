//! Lists the files that `tidewell init` writes: the template, and the SDK's sources.

use std::path::Path;
use std::{env, fs};

use walkdir::WalkDir;

/// Where files come from, and where they go in a new project.
const PLACES: [(&str, &str); 14] = [
    ("template/tidewell.json", "tidewell.json"),
    ("template/package.json", "package.json"),
    ("template/tsconfig.json", "tsconfig.json"),
    ("template/gitignore", ".gitignore"),
    ("template/README.md", "README.md"),
    ("template/programs", "programs"),
    ("template/web", "web"),
    ("template/test", "test"),
    ("../../sdk/package.json", "vendor/tidewell/package.json"),
    ("../../sdk/tsconfig.json", "vendor/tidewell/tsconfig.json"),
    ("../../sdk/globals.d.ts", "vendor/tidewell/globals.d.ts"),
    ("../../sdk/README.md", "vendor/tidewell/README.md"),
    ("../../sdk/src", "vendor/tidewell/src"),
    ("../../sdk/LICENSE", "vendor/tidewell/LICENSE"),
];

fn main() -> anyhow::Result<()> {
    let mut rows = String::new();
    for (from, to) in PLACES {
        println!("cargo::rerun-if-changed={from}");
        for entry in WalkDir::new(from).sort_by_file_name() {
            let entry = entry?;
            if entry.file_type().is_file() {
                let path = entry.path().to_string_lossy();
                let text = fs::read_to_string(entry.path())?;
                rows += &format!("({:?}, {text:?}),\n", path.replacen(from, to, 1));
            }
        }
    }
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("project_files.rs"), format!("&[{rows}]"))?)
}
