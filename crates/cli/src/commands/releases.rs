//! `tidewell releases`, and what `deploy` and `rollback` do with `--prefix`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_model::UnixMs;
use ureq::http::Method;

use super::connection::Connection;
use crate::client::{Client, Request, encode, fresh_key};
use crate::output;
use crate::project::{Batch, Bodies, Program};

const POLL: Duration = Duration::from_millis(200);
/// With no space moving for so long, the command stops waiting.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewell releases\n  tidewell releases --prefix t-")]
pub struct Releases {
    /// What the spaces' names start with [default: list the prefixes that have releases or secrets]
    #[arg(long)]
    prefix: Option<String>,
    /// Put none in force there any more. Its spaces keep their programs, and new ones get none
    #[arg(long, requires = "prefix")]
    end: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Progress {
    releases: Vec<Release>,
    others: u64,
    moving: u64,
    refused: u64,
    refusals: Vec<Refused>,
    patched_spaces: Vec<String>,
    secrets: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Release {
    release: u64,
    percent: f64,
    created_at: UnixMs,
    spaces: u64,
    patched: u64,
    failures: u64,
    programs: BTreeMap<String, String>,
}

#[derive(Deserialize, Serialize)]
struct Refused {
    space: String,
    message: String,
}

#[derive(Deserialize, Serialize)]
pub struct Stranded {
    space: String,
    kind: String,
    program: String,
    stream: String,
    count: u64,
}

/// What a dry run has found.
#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Preview {
    spaces: u64,
    picked: u64,
    pub stranded: Vec<Stranded>,
    refusals: Vec<Refused>,
    pub partial: Vec<String>,
    #[serde(skip_serializing)]
    next: Option<String>,
}

fn status_request(method: Method, prefix: &str) -> Request {
    Request::new(method, format!("/v1/releases?prefix={}", encode(prefix)))
}

fn print_refusals(refusals: &[Refused], verb: &str) {
    for Refused { space, message } in refusals {
        eprintln!("{space} {verb} it: {}", output::one_line(message));
    }
}

impl Releases {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let request = match &self.prefix {
            Some(prefix) if self.end => status_request(Method::DELETE, prefix).key(fresh_key()),
            Some(prefix) => status_request(Method::GET, prefix),
            None => Request::new(Method::GET, "/v1/prefixes"),
        };
        let reply = client.call(&request)?;
        match &self.prefix {
            _ if self.connection.json => output::line(reply.text),
            Some(prefix) if self.end => {
                output::line(format!("No release is in force under {prefix:?} any more"))
            }
            Some(prefix) => reply.parse::<Progress>()?.print(prefix),
            None => print_prefixes(reply.parse()?),
        }
    }
}

#[derive(Deserialize)]
struct Prefixes {
    prefixes: Vec<Prefix>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Prefix {
    prefix: String,
    in_force: Vec<Release>,
    secrets: Vec<String>,
}

fn print_prefixes(Prefixes { prefixes }: Prefixes) -> Result<()> {
    if prefixes.is_empty() {
        eprintln!("no prefix has a release: `tidewell deploy --prefix` makes one");
        return Ok(());
    }
    let row = |Prefix { prefix, in_force, secrets }| {
        let shares = Vec::from_iter(in_force.iter().map(|it| format!("{} ({}%)", it.release, it.percent)));
        [format!("{prefix:?}"), shares.join(", "), secrets.join(", ")]
    };
    output::table(
        [["PREFIX", "IN FORCE", "SECRETS"].map(String::from)]
            .into_iter()
            .chain(prefixes.into_iter().map(row)),
    )
}

impl Progress {
    fn print(self, prefix: &str) -> Result<()> {
        let row = |Release { release, percent, created_at, spaces, failures, programs, .. }: &Release| {
            let share = if *percent > 0.0 { format!("{percent}%") } else { String::new() };
            let [release, spaces, failures] = [release, spaces, failures].map(u64::to_string);
            [release, share, spaces, failures, programs.len().to_string(), output::time(*created_at)]
        };
        if self.releases.is_empty() {
            eprintln!("the prefix {prefix:?} has no release");
        } else {
            let head = ["RELEASE", "IN FORCE", "SPACES", "FAILURES", "PROGRAMS", "CREATED"].map(String::from);
            output::table([head].into_iter().chain(self.releases.iter().map(row)))?;
        }
        let counts =
            [("Still moving", self.moving), ("Refused", self.refused), ("With none of these", self.others)];
        for (what, count) in counts.into_iter().filter(|it| it.1 > 0) {
            output::line(format!("{what}: {}", spaces(count)))?;
        }
        if let patched @ 1.. = self.releases.iter().map(|it| it.patched).sum() {
            let more = if patched > self.patched_spaces.len() as u64 { ", …" } else { "" };
            let (count, names) = (spaces(patched), self.patched_spaces.join(", "));
            output::line(format!("With a program replaced or removed since: {count} ({names}{more})"))?;
        }
        if !self.secrets.is_empty() {
            output::line(format!("Secrets: {}", self.secrets.join(", ")))?;
        }
        print_refusals(&self.refusals, "has refused");
        Ok(())
    }
}

fn spaces(count: u64) -> String {
    format!("{count} {}", if count == 1 { "space" } else { "spaces" })
}

impl Preview {
    pub fn print_stranded(&self) -> Result<()> {
        for Stranded { space, kind, program, stream, count } in &self.stranded {
            let kind = match (kind.as_str(), count) {
                (kind, 1) => kind.to_owned(),
                ("reply", _) => "replies".into(),
                (kind, _) => format!("{kind}s"),
            };
            let stream = output::one_line(stream);
            output::line(format!(
                "{space}: {count} pending {kind} for {program}/{stream} would be left without a handler"
            ))?;
        }
        self.partial.iter().try_for_each(|space| {
            output::line(format!("{space}: it has more pending work than was looked at"))
        })
    }
}

/// A release or a rollback that a command is to make.
pub struct Rollout<'a> {
    pub connection: &'a Connection,
    pub prefix: &'a str,
    pub dry_run: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Wish<'a, T> {
    prefix: &'a str,
    dry_run: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    after: Option<&'a str>,
    #[serde(flatten)]
    what: T,
}

impl Rollout<'_> {
    pub fn deploy(&self, programs: &[Program], percent: Option<f64>) -> Result<()> {
        #[derive(Serialize)]
        struct What<'a> {
            programs: Bodies<'a>,
            #[serde(skip_serializing_if = "Option::is_none")]
            percent: Option<f64>,
        }
        let (client, mut batch) = (self.connection.open()?, Batch::new(programs.iter().collect())?);
        self.carry_out(&client, |after| {
            batch.send(|batch| {
                let programs = batch.bodies(|at, source| programs[at].body_for_a_release(source));
                self.ask(&client, "/v1/releases", after, What { programs, percent })
            })
        })
    }

    pub fn roll_back(&self, to: u64) -> Result<()> {
        let client = self.connection.open()?;
        self.carry_out(&client, |after| {
            self.ask(&client, "/v1/releases/rollback", after, json!({ "to": to }))
        })
    }

    fn ask(&self, client: &Client, path: &str, after: Option<&str>, what: impl Serialize) -> Result<String> {
        let body = serde_json::to_vec(&Wish { prefix: self.prefix, dry_run: self.dry_run, after, what })?;
        Ok(client.call(&Request::new(Method::POST, path).body(body).write_unless(self.dry_run))?.text)
    }

    fn carry_out(&self, client: &Client, mut ask: impl FnMut(Option<&str>) -> Result<String>) -> Result<()> {
        if !self.dry_run {
            let Release { release, percent, .. } = serde_json::from_str(&ask(None)?)?;
            let context =
                || format!("release {release} is in force, and its rollout goes on: see `tidewell releases`");
            return self.report(release, percent, self.await_spaces(client).with_context(context)?);
        }
        let mut all = Preview::default();
        loop {
            let page: Preview = serde_json::from_str(&ask(all.next.as_deref())?)?;
            (all.spaces, all.picked, all.next) =
                (all.spaces + page.spaces, all.picked + page.picked, page.next);
            all.stranded.extend(page.stranded);
            all.refusals.extend(page.refusals);
            all.partial.extend(page.partial);
            if all.next.is_none() {
                break;
            }
        }
        if self.connection.json {
            return output::line(serde_json::to_string(&all)?);
        }
        all.print_stranded()?;
        print_refusals(&all.refusals, "would refuse");
        let (picked, all, prefix) = (all.picked, spaces(all.spaces), self.prefix);
        output::line(format!(
            "The release would be for {picked} of the {all} under {prefix:?}. Nothing was changed"
        ))
    }

    fn await_spaces(&self, client: &Client) -> Result<Progress> {
        let (bar, mut fewest, mut since) =
            (output::progress("Spaces left to move:", None), u64::MAX, Instant::now());
        loop {
            let progress: Progress = client.call(&status_request(Method::GET, self.prefix))?.parse()?;
            if progress.moving < fewest {
                (fewest, since) = (progress.moving, Instant::now());
            }
            if progress.moving == 0 || since.elapsed() > PATIENCE {
                return Ok(progress);
            }
            bar.set_position(progress.moving);
            std::thread::sleep(POLL);
        }
    }

    fn report(&self, release: u64, percent: f64, progress: Progress) -> Result<()> {
        let (Progress { releases, moving, refused, refusals, .. }, prefix) = (progress, self.prefix);
        let own = releases.into_iter().find(|it| it.release == release).unwrap_or_default();
        ensure!(own.percent > 0.0, "release {release} was put in force, but another has replaced it since");
        output::line(match self.connection.json {
            true => json!({ "prefix": prefix, "release": release, "spaces": own.spaces, "refused": refused + moving }).to_string(),
            false => format!("Release {release} is in force for {percent}% of {prefix:?}, and runs in {}", spaces(own.spaces)),
        })?;
        print_refusals(&refusals, "has refused");
        if refused + moving > 0 {
            bail!(
                "{} still without it. The cluster keeps trying: see `tidewell releases`",
                spaces(refused + moving)
            );
        }
        Ok(())
    }
}
