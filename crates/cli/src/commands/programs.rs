//! `tidewell programs`.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::Name;
use ureq::http::Method;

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
    place: InSpace,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Remove it, with its derived values and delayed sends. Its documents stay
    Remove,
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
}

impl Programs {
    pub fn run(self) -> Result<()> {
        let client = self.place.connection.open()?;
        match self.action {
            Some(Action::Remove) => self.names.iter().try_for_each(|name| self.remove(&client, name)),
            None => self.list(&client),
        }
    }

    fn remove(&self, client: &Client, name: &Name) -> Result<()> {
        let request = self.place.request(Method::DELETE, format!("programs/{name}")).key(fresh_key());
        let reply = client.call(&request).with_context(|| name.clone())?;
        output::line(if self.place.connection.json { reply.text } else { format!("Removed {name}") })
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
    let Program { name, code, streams, derived } = serde_json::from_str(program.get())?;
    let derived = derived.iter().map(|value| format!("@{name}/{value}"));
    let parts: Vec<_> = streams.into_iter().chain(derived).collect();
    Ok([name.clone(), format!("{code:.12}"), parts.join(" ")])
}
