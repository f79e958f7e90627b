//! A program's file, on its way to the cluster.

use std::path::{Path, PathBuf};

use anyhow::Result;

use super::bundler::Bundler;
use super::{Project, inputs};
use crate::client::Refusal;
use crate::input;

/// How the compiler's refusal of an import starts.
const IMPORT_REFUSAL: &str = "cannot import ";

pub struct Source {
    path: PathBuf,
    /// Whether the source is to name its file, for stacks and for its language. Its path is then part of the code.
    is_named: bool,
    /// Where `path` starts, unless that is the current folder.
    folder: Option<PathBuf>,
}

impl Source {
    /// A file of the folder's project is named as there, so that it has the same code however it is deployed.
    pub fn alone(path: &Path) -> Result<Self> {
        if let Some(listed) = Project::find()?.and_then(|project| project.source_of(path)) {
            return Ok(listed);
        }
        let is_javascript = path.extension().is_some_and(|it| it == "js" || it == "mjs");
        Ok(Self { path: path.into(), is_named: is_javascript, folder: None })
    }

    pub fn in_project(project: &Project, path: &Path) -> Self {
        Self { path: path.into(), is_named: true, folder: project.folder_above.clone() }
    }

    /// Sends the file as it is, and a bundle if the cluster finds that it imports others. So a file
    /// that stands alone needs no Node.js, and has the same code whatever is installed.
    ///
    /// The process goes to the project's folder and stays there, since the files' paths are part of the code.
    pub fn install<T>(&self, mut send: impl FnMut(String) -> Result<T>) -> Result<T> {
        self.folder.iter().try_for_each(std::env::set_current_dir)?;
        let refused = match send(self.text()?) {
            Err(error) if is_import_refusal(&error) => locate(error, &self.path.to_string_lossy()),
            sent => return sent.map_err(|error| locate(error, &self.path.to_string_lossy())),
        };
        let bundler = Bundler::of(&self.path).map_err(|missing| missing.context(format!("{refused:#}")))?;
        let bundle = format!("the bundle of {}", self.path.display());
        send(bundler.program()?).map_err(|error| locate(error, &bundle))
    }

    fn text(&self) -> Result<String> {
        inputs::note(&self.path);
        let text = input::text(&self.path)?;
        let last_line = text.trim_end().lines().next_back().unwrap_or_default();
        let names_itself =
            ["//# sourceURL=", "//# sourceMappingURL=data:"].iter().any(|it| last_line.starts_with(it));
        if names_itself || !self.is_named {
            return Ok(text);
        }
        Ok(format!("{text}\n//# sourceURL={}\n", self.path.to_string_lossy().replace(char::is_control, " ")))
    }
}

/// Points at the source in the form that editors follow.
fn locate(error: anyhow::Error, sent: &str) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Refusal { file, line: Some(line), column: Some(column), .. }) => {
            let place = format!("{}:{line}:{column}", file.as_deref().unwrap_or(sent));
            error.context(place)
        }
        _ => error,
    }
}

fn is_import_refusal(error: &anyhow::Error) -> bool {
    error
        .downcast_ref()
        .is_some_and(|it: &Refusal| it.code == "compile_error" && it.message.starts_with(IMPORT_REFUSAL))
}
