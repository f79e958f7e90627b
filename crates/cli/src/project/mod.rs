//! A project: a folder whose `tidewell.json` lists its programs.

mod batch;
mod bundler;
pub mod init;
pub mod inputs;
mod program;
mod settings;
mod source;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_gateway::{Pairs, present};
use tidewell_model::bounds::Limits;
use tidewell_model::{Json, Name, Text, limits};

pub use self::batch::{Batch, Bodies};
pub use self::bundler::Bundler;
pub use self::program::{Deployed, Origin, Program, send_together};
pub use self::settings::Bounds;
pub use self::source::Source;
use crate::input;

pub const FILE: &str = "tidewell.json";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ProjectFile {
    space: String,
    page: Option<PathBuf>,
    programs: Pairs<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Entry {
    source: PathBuf,
    #[serde(default, deserialize_with = "present")]
    config: Option<Box<RawValue>>,
    #[serde(default)]
    accept_from: Vec<String>,
    #[serde(default, deserialize_with = "present")]
    can: Option<Option<Vec<String>>>,
    #[serde(default, deserialize_with = "present")]
    limits: Option<Limits>,
}

pub struct Project {
    pub space: Name,
    /// The folder that `tidewell dev` serves.
    pub page: Option<PathBuf>,
    /// Where its paths start, unless that is the current folder.
    pub folder_above: Option<PathBuf>,
    programs: Vec<(Text, Entry)>,
    /// What messages call its text.
    label: &'static str,
}

impl Project {
    /// That of the current folder, or else of the nearest folder above it that has one.
    pub fn find() -> Result<Option<Self>> {
        if Path::new(FILE).exists() {
            return Self::parse(&input::text(Path::new(FILE))?, FILE).map(Some);
        }
        let Ok(here) = std::env::current_dir() else { return Ok(None) };
        let Some(folder) = here.ancestors().find(|it| it.join(FILE).exists()) else { return Ok(None) };
        let project = Self::parse(&input::text(&folder.join(FILE))?, FILE)?;
        Ok(Some(Self { folder_above: Some(folder.into()), ..project }))
    }

    pub fn load() -> Result<Self> {
        Self::find()?.with_context(|| {
            format!("this folder has no {FILE}: go to a project, or make one with `tidewell init`")
        })
    }

    pub fn parse(text: &str, label: &'static str) -> Result<Self> {
        let ProjectFile { space, page, programs: Pairs(mut programs) } =
            serde_json::from_str(text).context(label)?;
        programs.sort_by(|a, b| a.0.as_str().cmp(b.0.as_str()));
        Ok(Self {
            space: Name::new(&space).context("`space`").context(label)?,
            page,
            folder_above: None,
            programs,
            label,
        })
    }

    /// That file as it spells its path, if that is a program's source.
    fn source_of(&self, file: &Path) -> Option<Source> {
        let (real, folder) = (file.canonicalize().ok()?, self.folder_above.clone().unwrap_or_default());
        let sources = self.programs.iter().map(|(_, entry)| &entry.source);
        let same = sources.filter(|it| folder.join(it).canonicalize().is_ok_and(|it| it == real));
        Some(Source::in_project(self, same.min_by_key(|it| *it != file)?))
    }

    /// The programs that name a space of their own.
    pub fn elsewhere(&self) -> impl Iterator<Item = &Text> {
        self.programs.iter().map(|(address, _)| address).filter(|address| address.contains('/'))
    }

    /// Without the programs that name a space of their own.
    pub fn without_other_spaces(mut self) -> Self {
        self.programs.retain(|(address, _)| !address.contains('/'));
        self
    }

    /// Those that name no space of their own go to `space`. A config or sender that is taken out of the
    /// file is gone after the next deploy, but `can` and `limits` stay.
    pub fn programs(&self, space: &Name) -> Result<Vec<Program>> {
        let program = |address: &str, entry: &Entry| {
            let (space, name) = address.split_once('/').unwrap_or((space, address));
            let config = entry.config.as_deref().map_or("{}", RawValue::get);
            anyhow::Ok(Program {
                space: Name::new(space)?,
                name: Name::new(name)?,
                source: Source::in_project(self, &entry.source),
                config: Some(Json::parse(config.as_bytes(), "the config", limits::PAYLOAD_BYTES)?),
                accept_from: Some(entry.accept_from.clone()),
                bounds: Bounds::new(entry.can.clone(), entry.limits)?,
                origin: Origin::Project,
            })
        };
        let programs = self.programs.iter().map(|(address, entry)| {
            program(address, entry).with_context(|| format!("{}: the program {address:?}", self.label))
        });
        let (programs, mut seen) = (programs.collect::<Result<Vec<_>>>()?, BTreeSet::new());
        for Program { space, name, .. } in &programs {
            ensure!(seen.insert((space, name)), "{}: the program {space}/{name} is named twice", self.label);
        }
        Ok(programs)
    }
}
