//! What `tidewell dev` does and shows while it runs: deploys, logs and failures.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use serde_json::json;
use tidewell_model::{Json, Name};
use ureq::http::Method;

use super::page::Page;
use crate::client::{Client, Request, is_refusal};
use crate::commands::{failures, logs};
use crate::output;
use crate::project::{Program, Project};

pub struct Session {
    client: Client,
    as_json: bool,
    /// What each program was last deployed with, and the code that it got, by space and name.
    deployed: BTreeMap<(Name, Name), (Json, String)>,
    seen: BTreeMap<Name, Seen>,
    pub had_problems: bool,
}

#[derive(Deserialize)]
struct Running {
    code: String,
}

/// How far a space's logs and failures have been shown.
#[derive(Default)]
struct Seen {
    logs: logs::Reader,
    failures: failures::Seen,
}

impl Session {
    pub fn new(client: Client, as_json: bool) -> Self {
        Self { client, as_json, deployed: BTreeMap::new(), seen: BTreeMap::new(), had_problems: false }
    }

    /// Deploys what has changed. A program with an error keeps its last good code.
    pub fn deploy(&mut self, page: &Page) -> Result<()> {
        // A developer deletes a space in order to start it afresh.
        self.client.tenants.forget();
        let mut problems = Vec::new();
        match Project::load().and_then(|project| Ok((project.programs(&project.space)?, project))) {
            Ok((programs, project)) => {
                problems.extend(programs.iter().filter_map(|program| self.update(program).err()));
                page.set_project(project);
            }
            Err(error) => problems.push(error),
        }
        let problems: Vec<_> = problems.iter().map(|error| format!("{error:#}")).collect();
        for problem in &problems {
            match self.as_json {
                true => output::line(json!({ "error": { "message": problem } }))?,
                false => eprintln!("error: {}", output::printable(problem)),
            }
        }
        if std::mem::replace(&mut self.had_problems, !problems.is_empty()) && problems.is_empty() {
            eprintln!("No more errors.");
        }
        page.reload(problems);
        Ok(())
    }

    fn update(&mut self, program: &Program) -> Result<()> {
        self.follow(&program.space)?;
        let address = (program.space.clone(), program.name.clone());
        program.source.install(|source| {
            let body = program.body(&source);
            let last = self.deployed.get(&address).filter(|last| last.0 == body);
            if !last.map_or(Ok(false), |(_, code)| self.runs(program, code))? {
                let deployed = program.send(&self.client, &source)?;
                self.deployed.insert(address.clone(), (body, deployed.code.clone()));
                program.report(&deployed, self.as_json)?;
            }
            Ok(())
        })
    }

    /// It may have been rolled back or removed, or its space deleted.
    fn runs(&self, Program { space, name, .. }: &Program, code: &str) -> Result<bool> {
        let request = Request::new(Method::GET, format!("/v1/spaces/{space}/programs/{name}"));
        match self.client.call(&request) {
            Err(error) if is_refusal(&error, "not_found") => Ok(false),
            reply => Ok(reply?.parse::<Running>()?.code == code),
        }
    }

    /// Passes over what earlier runs have left.
    fn follow(&mut self, space: &Name) -> Result<()> {
        if !self.seen.contains_key(space) {
            let mut logs = logs::Reader::default();
            logs.read(|request| self.client.call(request), space, |_| Ok(()))?;
            let mut failures = failures::Seen::default();
            failures.update(&self.client, space, |_| Ok(()))?;
            self.seen.insert(space.clone(), Seen { logs, failures });
        }
        Ok(())
    }

    pub fn print_news(&mut self) -> Result<()> {
        for (space, seen) in &mut self.seen {
            match seen.print_news(&self.client, space, self.as_json) {
                // The space is being deleted.
                Err(error) if is_refusal(&error, "not_found") => *seen = Seen::default(),
                printed => printed?,
            }
        }
        Ok(())
    }
}

impl Seen {
    fn print_news(&mut self, client: &Client, space: &Name, as_json: bool) -> Result<()> {
        self.logs.read(|request| client.call(request), space, |line| line.print(as_json))?;
        self.failures.update(client, space, |failure| failures::print_in_full(failure, as_json))
    }
}
