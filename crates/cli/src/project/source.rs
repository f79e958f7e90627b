//! A program's file, on its way to the cluster.

use std::path::{Path, PathBuf};

use anyhow::Result;

use super::bundler::Bundler;
use super::{Project, inputs};
use crate::client::Refusal;
use crate::input;

/// How the compiler's refusal of an import starts.
pub(super) const IMPORT_REFUSAL: &str = "cannot import ";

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
    pub fn install<T>(&self, mut send: impl FnMut(String) -> Result<T>) -> Result<T> {
        let refused = match send(self.text()?) {
            Err(error) if is_import_refusal(&error) => self.locate(error, false),
            sent => return sent.map_err(|error| self.locate(error, false)),
        };
        send(self.bundle(&refused)?).map_err(|error| self.locate(error, true))
    }

    pub(super) fn bundle(&self, refused: &anyhow::Error) -> Result<String> {
        Bundler::of(&self.path).map_err(|missing| missing.context(format!("{refused:#}")))?.program()
    }

    /// Points at the source in the form that editors follow.
    pub(super) fn locate(&self, error: anyhow::Error, is_bundle: bool) -> anyhow::Error {
        let Some(Refusal { file, line: Some(line), column: Some(column), .. }) = error.downcast_ref() else {
            return error;
        };
        let sent = format!("{}{}", if is_bundle { "the bundle of " } else { "" }, self.path.display());
        let place = format!("{}:{line}:{column}", file.as_deref().unwrap_or(&sent));
        error.context(place)
    }

    /// The process goes to the project's folder and stays there, since the files' paths are part of the code.
    pub(super) fn text(&self) -> Result<String> {
        self.folder.iter().try_for_each(std::env::set_current_dir)?;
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

fn is_import_refusal(error: &anyhow::Error) -> bool {
    error
        .downcast_ref()
        .is_some_and(|it: &Refusal| it.code == "compile_error" && it.message.starts_with(IMPORT_REFUSAL))
}
