//! `tidewell logs`.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewell_model::{Json, Name, UnixMs};
use ureq::http::Method;

use super::connection::InSpace;
use crate::client::{Reply, Request};
use crate::output;

const POLL: Duration = Duration::from_millis(500);
/// While lines come. A space keeps only its last thousand.
const BUSY_POLL: Duration = Duration::from_millis(20);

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

#[derive(PartialEq, Serialize, Deserialize)]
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
        let (space, mut reader) = (&self.place.space, Reader::default());
        reader.read(|request| client.call(request), space, print)?;
        if !self.follow {
            return Ok(());
        }
        loop {
            let before = reader.last.as_ref().map(|it| it.number);
            reader.read(|request| client.call_through_outages(request), space, print)?;
            std::thread::sleep(if reader.last.as_ref().map(|it| it.number) == before {
                POLL
            } else {
                BUSY_POLL
            });
        }
    }
}

/// How far a space's lines have been read.
#[derive(Default)]
pub struct Reader {
    last: Option<Line>,
    has_read: bool,
}

impl Reader {
    /// Visits the new lines.
    pub fn read(
        &mut self,
        call: impl Fn(&Request) -> Result<Reply>,
        space: &Name,
        visit: impl Fn(&Line) -> Result<()>,
    ) -> Result<()> {
        output::check_reader()?;
        let page_after = |number: u64| -> Result<Page> {
            call(&Request::new(Method::GET, format!("/v1/spaces/{space}/logs?after={number}")))?.parse()
        };
        // The last line is asked for again. If it is gone or another, the numbers may have started over.
        let mut page = page_after(self.last.as_ref().map_or(0, |last| last.number.saturating_sub(1)))?;
        let mut shown = None;
        // Before the first read nobody was following.
        let has_read = std::mem::replace(&mut self.has_read, true);
        let mut expected = has_read.then(|| self.last.as_ref().map_or(1, |last| last.number + 1));
        if let Some(last) = &self.last {
            if page.logs.first() == Some(last) {
                page.logs.remove(0);
            } else {
                page = page_after(0)?;
                shown = self.last.take();
            }
        }
        loop {
            for line in page.logs {
                let line = self.last.insert(line);
                // Some lines outlast later ones.
                if shown.as_ref().is_none_or(|shown| line.number >= shown.number || line.at > shown.at) {
                    let missed =
                        expected.replace(line.number + 1).map_or(0, |it| line.number.saturating_sub(it));
                    if missed > 0 {
                        eprintln!("{missed} of {space}'s lines were overwritten before they could be read");
                    }
                    visit(line)?;
                }
            }
            let Some(next) = page.next else { return Ok(()) };
            page = page_after(next)?;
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
