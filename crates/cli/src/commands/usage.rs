//! `tidewell usage`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use indicatif::HumanBytes;
use serde_json::Value;
use tidewell_model::{Name, UnixMs};

use super::connection::Connection;
use super::pages::{self, cell};
use crate::client::encode;
use crate::output;

const HEADINGS: [&str; 10] = [
    "SPACE",
    "PROGRAM",
    "HOUR",
    "CPU MS",
    "RUNS",
    "FAILED",
    "QUERIES",
    "FAILED QUERIES",
    "REQUESTS",
    "WRITTEN",
];

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tidewell usage --space demo
  tidewell usage --prefix '' --by space --from 2027-01-01 --to 2027-02-01 --json")]
pub struct Usage {
    /// The space. In a project's folder, the project's by default, and otherwise all
    #[arg(long, short, env = "TIDEWELL_SPACE")]
    space: Option<Name>,
    /// In its place, every space whose name starts with this, deleted ones too
    #[arg(long)]
    prefix: Option<String>,
    /// Only programs whose names start with this
    #[arg(long, value_name = "PREFIX", default_value = "", hide_default_value = true)]
    program_prefix: String,
    /// What gets a line. A table of programs or spaces begins with those that used the most CPU time
    #[arg(long, default_value = "program", value_parser = ["hour", "program", "space"])]
    by: String,
    /// Begin with the hour of this time: in UTC, as 2027-01-31 or 2027-01-31T09:00:00Z, or so long ago, as 7d
    #[arg(long, value_name = "TIME", default_value = "24h", value_parser = time)]
    from: UnixMs,
    /// End before the hour of this time
    #[arg(long, value_name = "TIME", value_parser = time)]
    to: Option<UnixMs>,
    #[command(flatten)]
    connection: Connection,
}

fn time(text: &str) -> Result<UnixMs> {
    let ago = humantime::parse_duration(text).ok().and_then(|ago| SystemTime::now().checked_sub(ago));
    let date = |rest| humantime::parse_rfc3339_weak(&format!("{text}{rest}")).ok();
    let time = ago
        .or(date(""))
        .or(date("T00:00:00Z"))
        .context("write it in UTC, as 2027-01-31, 2027-01-31T09:00:00Z or 7d")?;
    Ok(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as UnixMs)
}

impl Usage {
    pub fn run(self) -> Result<()> {
        let place = match (&self.prefix, &self.space) {
            (None, Some(space)) => format!("/v1/spaces/{space}/usage?"),
            (prefix, _) => format!("/v1/usage?prefix={}&", encode(prefix.as_deref().unwrap_or_default())),
        };
        let (to, programs) = (self.to.unwrap_or(UnixMs::MAX), encode(&self.program_prefix));
        let path =
            format!("{place}by={}&from={}&to={to}&programPrefix={programs}&limit=10000&", self.by, self.from);
        let mut rows = Vec::new();
        pages::for_each(&self.connection.open()?, (&path, "usage"), |line| {
            if self.connection.json {
                return output::line(line);
            }
            rows.push(row(&serde_json::from_str(line.get())?));
            Ok(())
        })?;
        if self.by != "hour" {
            rows.sort_by(|one, other| other.0.total_cmp(&one.0));
        }
        if rows.is_empty() {
            eprint!(
                "{}",
                if self.connection.json {
                    ""
                } else {
                    "no usage in that time; it takes up to 15 s to show\n"
                }
            );
            return Ok(());
        }
        output::table(
            [HEADINGS.map(String::from)].into_iter().chain(rows.into_iter().map(|(_, cells)| cells)),
        )
    }
}

/// Its CPU time, and its cells.
fn row(line: &Value) -> (f64, [String; 10]) {
    let cpu_ms = line["cpuMs"].as_f64().unwrap_or_default();
    let tenant = if line["tenant"] == 0 { String::new() } else { format!(" (tenant {})", line["tenant"]) };
    let hour = line["hour"]
        .as_u64()
        .map(|ms| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms)));
    let cells = [
        cell(&line["space"]) + &tenant,
        cell(&line["program"]),
        hour.map_or("-".into(), |hour| hour.to_string()),
        format!("{cpu_ms:.1}"),
        cell(&line["runs"]),
        cell(&line["failed"]),
        cell(&line["queries"]),
        cell(&line["failedQueries"]),
        cell(&line["requests"]),
        HumanBytes(line["bytesWritten"].as_u64().unwrap_or_default()).to_string(),
    ];
    (cpu_ms, cells)
}
