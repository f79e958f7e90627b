//! `tidewell deploy` and `tidewell upgrade`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use tidewell_model::release::Share;
use tidewell_model::{CodeHash, Name, limits};
use ureq::http::Method;

use super::bounds::{BoundsFlags, items};
use super::connection::InSpace;
use super::releases::{Preview, Rollout};
use crate::client::{Client, fresh_key, is_refusal};
use crate::project::{Batch, Deployed, Origin, Program, Project, Source, send_together};
use crate::{input, output};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tidewell deploy
  tidewell deploy --prefix t- --percent 5 --dry-run
  tidewell deploy --space demo counter.ts --config '{\"doc\": \"count\"}'")]
#[command(mut_group("bounds", |flags| flags.requires("file")))]
pub struct Deploy {
    /// One program's source [default: every program in this folder's tidewell.json]
    file: Option<PathBuf>,
    /// The program's name [default: the file's, without its extension]
    #[arg(long, visible_alias = "name", requires = "file")]
    program: Option<Name>,
    /// Its config: JSON, @FILE or - [default: what it has now]
    #[arg(long, value_name = "JSON", requires = "file")]
    config: Option<String>,
    /// Other spaces whose effects it takes: SPACE, SPACE/PROGRAM or *, separated by commas; '' for none
    /// [default: what it has now]
    #[arg(long, value_name = "SENDERS", requires = "file")]
    accept_from: Option<String>,
    #[command(flatten)]
    bounds: BoundsFlags,
    /// Give the project's config, senders, rights and limits even to programs whose space has set others
    #[arg(long, conflicts_with = "file")]
    reset: bool,
    /// Release the project to every space whose name starts with this, and to those that begin later; '' for all
    #[arg(long, conflicts_with_all = ["file", "reset", "tenant"])]
    prefix: Option<String>,
    /// Only to this part of them, from 0.01 to 100. A larger part includes a smaller one's spaces
    #[arg(long, requires = "prefix", value_parser = parse_percent)]
    percent: Option<f64>,
    /// Change nothing, but say what would be refused, and which pending events and timers would lose their handler
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    place: InSpace,
}

/// JSON would turn one that is not finite into `null`, which means all spaces.
fn parse_percent(text: &str) -> Result<f64> {
    Ok(Share::of_percent(text.parse()?)?.percent())
}

impl Deploy {
    pub fn run(self) -> Result<()> {
        let mut programs = match &self.file {
            Some(file) => vec![self.program(file)?],
            None if self.prefix.is_some() => self.programs_of_a_release()?,
            None => Project::load()?.programs(&self.place.space)?,
        };
        ensure!(!programs.is_empty(), "the project lists no programs");
        if self.reset {
            programs.iter_mut().for_each(|program| program.origin = Origin::ProjectReset);
        }
        let connection = &self.place.connection;
        if let Some(prefix) = &self.prefix {
            return Rollout { connection, prefix, dry_run: self.dry_run }.deploy(&programs, self.percent);
        }
        let client = connection.open()?;
        if self.file.is_some() && !self.dry_run {
            return self.one_by_one(&client, &programs);
        }
        match self.space_by_space(&client, &programs) {
            // A cluster has no such request until its upgrade has been finalized.
            Err(error)
                if !self.dry_run
                    && ["outdated", "method_not_allowed"].iter().any(|it| is_refusal(&error, it)) =>
            {
                self.one_by_one(&client, &programs)
            }
            done => done,
        }
    }

    fn programs_of_a_release(&self) -> Result<Vec<Program>> {
        let project = Project::load()?;
        project
            .elsewhere()
            .for_each(|it| eprintln!("{it} names its space, so it is not part of the release"));
        project.without_other_spaces().programs(&self.place.space)
    }

    /// No space is changed unless all would take their programs.
    fn space_by_space(&self, client: &Client, programs: &[Program]) -> Result<()> {
        let mut spaces = BTreeMap::<_, Vec<_>>::new();
        programs.iter().for_each(|program| spaces.entry(&program.space).or_default().push(program));
        let mut batches = spaces.into_values().map(Batch::new).collect::<Result<Vec<_>>>()?;
        let (as_json, must_ask_first) = (self.place.connection.json, self.dry_run || batches.len() > 1);
        for batch in batches.iter_mut().filter(|_| must_ask_first) {
            let (_, reply) = batch.send(|batch| send_together(client, batch, true))?;
            match (self.dry_run, as_json) {
                (true, true) => output::line(reply.text)?,
                (true, false) => reply.parse::<Preview>()?.print_stranded()?,
                (false, _) => {}
            }
        }
        if self.dry_run {
            return if as_json {
                Ok(())
            } else {
                output::line("Every program would be deployed. Nothing was changed")
            };
        }
        for batch in &mut batches {
            let (deployed, _) = batch.send(|batch| send_together(client, batch, false))?;
            batch.programs.iter().zip(deployed).try_for_each(|(program, it)| program.report(&it, as_json))?;
        }
        Ok(())
    }

    fn one_by_one(&self, client: &Client, programs: &[Program]) -> Result<()> {
        for (done, program) in programs.iter().enumerate() {
            let deployed = program.source.install(|source| program.send(client, &source));
            let deployed = deployed.map_err(|error| match programs.len() {
                1 => error,
                all => error.context(format!("stopped at {}, after {done} of {all} programs", program.name)),
            })?;
            program.report(&deployed, self.place.connection.json)?;
        }
        Ok(())
    }

    fn program(&self, file: &Path) -> Result<Program> {
        let stem = file.file_stem().unwrap_or_default().to_string_lossy();
        let name = self.program.clone().map_or_else(|| Name::new(&stem), Ok);
        let config =
            self.config.as_deref().map(|text| input::json(text, "the config", limits::PAYLOAD_BYTES));
        Ok(Program {
            space: self.place.space.clone(),
            name: name.context("name the program with --program")?,
            source: Source::alone(file)?,
            config: config.transpose()?,
            accept_from: self.accept_from.as_deref().map(items),
            bounds: self.bounds.bounds()?,
            origin: Origin::CommandLine,
        })
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell upgrade --space demo --from inbox-1 inbox.ts")]
pub struct Upgrade {
    /// The new source
    file: PathBuf,
    /// The code to replace: the name of any program that runs it, or its whole hash
    #[arg(long, value_name = "PROGRAM|CODE")]
    from: Name,
    #[command(flatten)]
    place: InSpace,
}

impl Upgrade {
    pub fn run(self) -> Result<()> {
        let client = self.place.connection.open()?;
        let from = self.old_code(&client)?;
        let reply = Source::alone(&self.file)?.install(|source| {
            let body = json!({ "from": from, "source": source }).to_string();
            client.call(&self.place.request(Method::POST, "upgrade").body(body).key(fresh_key()))
        })?;
        if self.place.connection.json {
            return output::line(reply.text);
        }
        let Deployed { code, .. } = reply.parse()?;
        output::line(format!("Moved the programs of {} from code {from:.12} to {code:.12}", self.place.space))
    }

    fn old_code(&self, client: &Client) -> Result<String> {
        #[derive(Deserialize)]
        struct Installed {
            code: String,
        }
        if self.from.parse::<CodeHash>().is_ok() {
            return Ok(self.from.to_string());
        }
        let reply = client.call(&self.place.request(Method::GET, format!("programs/{}", self.from)));
        Ok(reply.context("--from takes a program's name, or a whole hash")?.parse::<Installed>()?.code)
    }
}
