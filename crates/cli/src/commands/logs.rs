//! `tidewell logs`.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewell_model::{Json, Name, UnixMs};
use ureq::http::Method;

use crate::client::InSpace;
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
struct Line {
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
        let mut after = 0;
        loop {
            let page: Page =
                client.call(&self.place.request(Method::GET, format!("logs?after={after}")))?.parse()?;
            after = page.logs.last().map_or(after, |line| line.number);
            page.logs.iter().try_for_each(|line| self.print(line))?;
            match page.next {
                Some(_) => {}
                None if self.follow => std::thread::sleep(POLL),
                None => return Ok(()),
            }
        }
    }

    fn print(&self, line: &Line) -> Result<()> {
        if self.program.as_ref().is_some_and(|program| *program != line.program) {
            return Ok(());
        }
        if self.place.connection.json {
            return output::line(Json::of(line));
        }
        // Further lines are indented, so that none can pass for an entry of its own.
        let text = output::printable(&line.text).replace('\n', "\n    ");
        output::line(format!("{} {:5} {}: {text}", output::time(line.at), line.level, line.program))
    }
}
