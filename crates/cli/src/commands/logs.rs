//! `tidewell logs`.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewell_model::{Json, Name, UnixMs};
use ureq::http::Method;

use super::connection::InSpace;
use crate::client::{Client, Request};
use crate::output;

const POLL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Logs {
    /// Only this program's lines
    #[arg(long)]
    program: Option<Name>,
    /// Go on printing new lines until Ctrl-C
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    place: InSpace,
}

#[derive(Deserialize)]
struct Page {
    logs: Vec<Line>,
    next: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    number: u64,
    at: UnixMs,
    program: Name,
    origin: String,
    level: String,
    text: String,
}

impl Logs {
    pub fn run(self) -> Result<()> {
        let client = self.place.connection.open()?;
        let print = |line: &Line| match &self.program {
            Some(program) if *program != line.program => Ok(()),
            _ => line.print(self.place.connection.json),
        };
        let mut after = 0;
        loop {
            after = read(&client, &self.place.space, after, print)?;
            if !self.follow {
                return Ok(());
            }
            std::thread::sleep(POLL);
        }
    }
}

/// Visits the lines after that number, and returns the number of the last.
pub fn read(
    client: &Client,
    space: &Name,
    mut after: u64,
    visit: impl Fn(&Line) -> Result<()>,
) -> Result<u64> {
    loop {
        let request = Request::new(Method::GET, format!("/v1/spaces/{space}/logs?after={after}"));
        let page: Page = client.call(&request)?.parse()?;
        after = page.logs.last().map_or(after, |line| line.number);
        page.logs.iter().try_for_each(&visit)?;
        if page.next.is_none() {
            return Ok(after);
        }
    }
}

impl Line {
    pub fn print(&self, as_json: bool) -> Result<()> {
        if as_json {
            return output::line(Json::of(self));
        }
        let text = output::indented(&self.text);
        output::line(format!("{} {:5} {}: {text}", output::time(self.at), self.level, self.program))
    }
}
