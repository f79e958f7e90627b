//! `tidewell programs`.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::Name;
use ureq::http::Method;

use super::bounds::BoundsFlags;
use super::connection::InSpace;
use crate::client::{Client, fresh_key};
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell programs --space demo remove counter")]
pub struct Programs {
    /// What to do with the programs named [default: list them all]
    #[arg(requires = "names")]
    action: Option<Action>,
    /// Programs' names
    names: Vec<Name>,
    #[command(flatten)]
    bounds: BoundsFlags,
    #[command(flatten)]
    place: InSpace,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Remove it, with its derived values and delayed sends. Its documents stay
    Remove,
    /// List its events as failures, in place of running them
    Pause,
    /// Run its new events again. Those that are listed wait for `tidewell failures retry`
    Resume,
    /// Change its rights or its limit, and keep its source
    Set,
}

#[derive(Deserialize)]
struct Page {
    programs: Vec<Box<RawValue>>,
    next: Option<String>,
}

#[derive(Deserialize)]
struct Program {
    name: String,
    code: String,
    streams: Vec<String>,
    derived: Vec<String>,
    can: Option<Vec<String>>,
    #[serde(default)]
    paused: bool,
}

impl Programs {
    pub fn run(self) -> Result<()> {
        let bounds = self.bounds.bounds()?;
        ensure!(
            matches!(self.action, Some(Action::Set)) != bounds.is_empty(),
            "`programs set NAME` goes with --can, --unconfined or --cpu-ms, and they with it"
        );
        let client = self.place.connection.open()?;
        let (method, body, done) = match self.action {
            Some(Action::Remove) => (Method::DELETE, String::new(), "Removed"),
            Some(Action::Pause) => (Method::PUT, json!({ "paused": true }).to_string(), "Paused"),
            Some(Action::Resume) => (Method::PUT, json!({ "paused": false }).to_string(), "Resumed"),
            Some(Action::Set) => (Method::PUT, json!(bounds).to_string(), "Changed"),
            None => return self.list(&client),
        };
        self.names.iter().try_for_each(|name| {
            let request = self.place.request(method.clone(), format!("programs/{name}")).key(fresh_key());
            let reply = client.call(&request.body(body.clone())).with_context(|| name.clone())?;
            output::line(if self.place.connection.json { reply.text } else { format!("{done} {name}") })
        })
    }

    fn list(&self, client: &Client) -> Result<()> {
        let mut next = Some(String::new());
        while let Some(after) = next {
            let request = self.place.request(Method::GET, format!("programs?after={after}"));
            let page: Page = client.call(&request)?.parse()?;
            if self.place.connection.json {
                page.programs.iter().try_for_each(output::line)?;
            } else if page.programs.is_empty() && after.is_empty() {
                eprintln!("{} has no programs", self.place.space);
            } else {
                output::table(page.programs.iter().map(|program| row(program)).collect::<Result<Vec<_>>>()?)?;
            }
            next = page.next;
        }
        Ok(())
    }
}

fn row(program: &RawValue) -> Result<[String; 3]> {
    let Program { name, code, streams, derived, can, paused } = serde_json::from_str(program.get())?;
    let derived = derived.iter().map(|value| format!("@{name}/{value}"));
    let states = [paused.then(|| "(paused)".to_owned()), can.map(|_| "(confined)".to_owned())];
    let parts: Vec<_> = streams.into_iter().chain(derived).chain(states.into_iter().flatten()).collect();
    Ok([name.clone(), format!("{code:.12}"), parts.join(" ")])
}
