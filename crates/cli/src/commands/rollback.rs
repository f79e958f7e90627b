//! `tidewell rollback`.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use tidewell_model::Name;
use ureq::http::Method;

use super::connection::Connection;
use super::pages;
use super::releases::Rollout;
use crate::client::{Client, Refusal, Request, encode, fresh_key, is_refusal};
use crate::output;

const SPACES_AT_ONCE: usize = 16;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tidewell rollback --space demo tracker
  tidewell rollback --prefix t- --to 41
  tidewell rollback --prefix canary- --from 3fa85f6457b2")]
pub struct Rollback {
    /// Programs' names [default: all that run the code of --from]
    #[arg(required_unless_present_any = ["from", "to"])]
    programs: Vec<Name>,
    /// Only those that run this code: at least 8 digits of its hash. With it, the command can be repeated safely
    #[arg(long, value_name = "CODE", group = "what", value_parser = start_of_hash)]
    from: Option<String>,
    /// The space to work in. In a project's folder, the project's by default
    #[arg(long, short, env = "TIDEWELL_SPACE")]
    space: Option<Name>,
    /// In its place, every space whose name starts with this; '' for all
    #[arg(long, requires = "what")]
    prefix: Option<String>,
    /// Put this release of the prefix in force for all its spaces
    #[arg(long, value_name = "RELEASE", group = "what", requires = "prefix", conflicts_with = "programs")]
    to: Option<u64>,
    /// Change nothing, but say what would be refused, and which pending events and timers would lose their handler
    #[arg(long, requires = "to", conflicts_with_all = ["programs", "from"])]
    dry_run: bool,
    #[command(flatten)]
    connection: Connection,
}

fn start_of_hash(text: &str) -> Result<String> {
    let is_valid = (8..=64).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    ensure!(is_valid, "give at least 8 digits of a code's hash, as `tidewell programs` shows it");
    Ok(text.to_ascii_lowercase())
}

/// What is needed of a space, a program, its previous version or a deploy's answer.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Item {
    name: String,
    code: String,
    previous: Option<Box<Item>>,
}

#[derive(Default)]
struct Tally {
    done: usize,
    refused: usize,
}

impl Tally {
    /// One refusal must not leave all later programs with the bad code.
    fn go_on_after(&mut self, place: &str, result: Result<()>) -> Result<()> {
        match result {
            Err(error) if error.is::<Refusal>() => self.refuse(place, &format!("{error:#}")),
            result => result.with_context(|| format!("stopped at {place}"))?,
        }
        Ok(())
    }

    fn refuse(&mut self, place: &str, reason: &str) {
        eprintln!("{place}: {}", output::printable(reason));
        self.refused += 1;
    }
}

impl Rollback {
    pub fn run(mut self) -> Result<()> {
        if let Some((to, prefix)) = self.to.zip(self.prefix.as_ref()) {
            return Rollout { connection: &self.connection, prefix, dry_run: self.dry_run }.roll_back(to);
        }
        // A name that is given twice must not go back and forth.
        self.programs.sort();
        self.programs.dedup();
        let (client, mut tally) = (self.connection.open()?, Tally::default());
        match &self.prefix {
            Some(prefix) => self.in_spaces(&client, prefix, &mut tally)?,
            None => {
                self.in_space(&client, self.space.as_ref().context("give --space or --prefix")?, &mut tally)?
            }
        }
        let Tally { done, refused } = tally;
        ensure!(refused == 0, "{done} went back, and {refused} could not");
        if done == 0 {
            eprintln!("no such program runs that code");
        }
        Ok(())
    }

    fn in_spaces(&self, client: &Client, prefix: &str, tally: &mut Tally) -> Result<()> {
        let (path, mut spaces) = (format!("/v1/spaces?prefix={}&limit=1000&", encode(prefix)), Vec::new());
        pages::for_each(client, (&path, "spaces"), |space| {
            spaces.push(serde_json::from_str::<Item>(space.get())?.name);
            Ok(())
        })?;
        let work = |spaces: &[String]| {
            let (client, mut tally) = (self.connection.open()?, Tally::default());
            for space in spaces {
                let result = self.in_space(&client, space, &mut tally);
                tally.go_on_after(space, result)?;
            }
            anyhow::Ok(tally)
        };
        std::thread::scope(|threads| {
            let shares = spaces.chunks(spaces.len() / SPACES_AT_ONCE + 1);
            for worker in Vec::from_iter(shares.map(|share| threads.spawn(move || work(share)))) {
                let Tally { done, refused } = worker.join().expect("it does not panic")?;
                (tally.done, tally.refused) = (tally.done + done, tally.refused + refused);
            }
            Ok(())
        })
    }

    fn in_space(&self, client: &Client, space: &str, tally: &mut Tally) -> Result<()> {
        let mut go_back = |program: &str| {
            let result = self.go_back(client, space, program, tally);
            tally.go_on_after(&format!("{space}/{program}"), result)
        };
        let Some(from) = self.from.as_ref().filter(|_| self.programs.is_empty()) else {
            return self.programs.iter().try_for_each(|program| go_back(program));
        };
        pages::for_each(
            client,
            (&format!("/v1/spaces/{space}/programs?limit=1000&"), "programs"),
            |program| {
                let Item { name, code, .. } = serde_json::from_str(program.get())?;
                if code.starts_with(from) { go_back(&name) } else { Ok(()) }
            },
        )
    }

    fn go_back(&self, client: &Client, space: &str, program: &str, tally: &mut Tally) -> Result<()> {
        let path = format!("/v1/spaces/{space}/programs/{program}");
        let (Item { code: before, previous, .. }, version) =
            match client.call(&Request::new(Method::GET, &path)) {
                Ok(reply) => (reply.parse()?, reply.version),
                Err(error) if self.from.is_some() && is_refusal(&error, "not_found") => return Ok(()),
                // A token may be allowed to change a program that it may not read.
                Err(error) if self.from.is_none() && is_refusal(&error, "forbidden") => Default::default(),
                Err(error) => return Err(error),
            };
        if let Some(from) = &self.from {
            if !before.starts_with(from) {
                return Ok(());
            } else if previous.is_some_and(|it| it.code == before) {
                let reason = "its config has changed since it got that code, so deploy the old source";
                tally.refuse(&format!("{space}/{program}"), reason);
                return Ok(());
            }
        }
        let request = Request::new(Method::PUT, &path).key(fresh_key()).if_match(version);
        let Item { code, .. } =
            client.call(&request.body(json!({ "code": "previous" }).to_string()))?.parse()?;
        tally.done += 1;
        output::line(match (self.connection.json, (!before.is_empty()).then(|| code == before)) {
            (true, is_same) => {
                json!({ "space": space, "program": program, "code": code, "sameCode": is_same }).to_string()
            }
            (false, None) => format!(
                "Undid the last change of {space}/{program}'s source or config. It runs code {code:.12}"
            ),
            (false, Some(false)) => format!("Rolled {space}/{program} back to code {code:.12}"),
            (false, Some(true)) => format!(
                "Rolled back only the config of {space}/{program}, which was its last change. It still runs code \
                 {code:.12}: for earlier code, deploy its source"
            ),
        })
    }
}
