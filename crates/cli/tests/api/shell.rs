//! A space, and a folder that commands run in.

use std::fs;
use std::process::Output;

use serde_json::Value;
use tempfile::TempDir;

use crate::support::{Space, stdout};

pub struct Shell {
    pub space: Space,
    pub folder: TempDir,
}

impl Shell {
    pub fn new() -> Self {
        Self::at(Space::new())
    }

    pub fn alone() -> Self {
        Self::at(Space::alone())
    }

    fn at(space: Space) -> Self {
        Self { space, folder: TempDir::new().unwrap() }
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.folder.path().join(name), content).unwrap();
    }

    pub fn run(&self, line: &str) -> Output {
        self.space.command(&line.split(' ').collect::<Vec<_>>()).current_dir(&self.folder).output().unwrap()
    }

    #[track_caller]
    pub fn prints(&self, line: &str) -> String {
        stdout(&self.run(line))
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.prints(&format!("{line} --json"))).unwrap()
    }
}
