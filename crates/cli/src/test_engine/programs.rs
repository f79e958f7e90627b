//! A test's programs and secrets, and the spaces that they go to.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::{Name, Tenant};
use ureq::http::Method;

use crate::client::{Client, Request, encode, fresh_key};
use crate::project::{FILE, Origin, Program, Project};

#[derive(Deserialize)]
pub struct Setup {
    /// In place of the current folder's file.
    project: Option<Box<RawValue>>,
    secrets: BTreeMap<String, String>,
}

pub struct Programs {
    /// With only the programs that name no space.
    common: Project,
    /// What each was sent as, so that none is bundled twice.
    sources: BTreeMap<(Name, Name), String>,
    /// Those that stay deployed from the start.
    installed: BTreeSet<(Name, Name)>,
    secrets: BTreeMap<String, String>,
}

impl Programs {
    /// Does what `tidewell deploy` would, so a mistake in any program shows at the start.
    pub fn deploy(client: &Client, Setup { project, secrets }: Setup) -> Result<Self> {
        let names_no_space = project.is_some();
        let project = match project {
            Some(text) => Project::parse(text.get(), "the option `programs`")?,
            None => Project::find()?.with_context(|| {
                format!("the current folder has no {FILE}, so testCluster needs the option `programs`")
            })?,
        };
        let mut sources = BTreeMap::new();
        for program in project.programs(&project.space)?.into_iter().map(outright) {
            let source = program.source.install(|source| program.send(client, &source).map(|_| source));
            let source = source.with_context(|| format!("cannot deploy the program {}", program.name))?;
            sources.insert((program.space, program.name), source);
        }
        let (common, mut installed) =
            (project.without_other_spaces(), BTreeSet::from_iter(sources.keys().cloned()));
        if names_no_space {
            for Program { space, name, .. } in common.programs(&common.space)? {
                let removal = Request::new(Method::DELETE, format!("/v1/spaces/{space}/programs/{name}"));
                client.call(&removal.key(fresh_key()))?;
                installed.remove(&(space, name));
            }
        }
        let programs = Self { common, sources, installed, secrets };
        let spaces = BTreeSet::from_iter(programs.installed.iter().map(|(space, _)| space));
        spaces.into_iter().try_for_each(|space| programs.set_secrets(client, space))?;
        Ok(programs)
    }

    /// Only a space's first tenant has what was deployed at the start.
    pub fn open(&self, client: &Client, space: &Name, tenant: Tenant) -> Result<()> {
        self.set_secrets(client, space)?;
        for program in self.common.programs(space)?.into_iter().map(outright) {
            if tenant != 0 || !self.installed.contains(&(space.clone(), program.name.clone())) {
                program.send(client, &self.sources[&(self.common.space.clone(), program.name.clone())])?;
            }
        }
        Ok(())
    }

    pub fn secret(&self, name: &Name) -> Result<String> {
        self.secrets
            .get(name.as_str())
            .cloned()
            .with_context(|| format!("the option `secrets` has no {name:?}"))
    }

    fn set_secrets(&self, client: &Client, space: &Name) -> Result<()> {
        for (name, value) in &self.secrets {
            let request = Request::new(Method::PUT, format!("/v1/spaces/{space}/secrets/{}", encode(name)));
            let request = request.key(fresh_key()).body(json!(value).to_string());
            client.call(&request).with_context(|| format!("cannot set the secret {name:?}"))?;
        }
        Ok(())
    }
}

/// A new space has no settings of its own to ask for.
fn outright(program: Program) -> Program {
    Program { origin: Origin::ProjectReset, ..program }
}
