//! `tidewell feeds`.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_model::{Json, Millis, Name};
use ureq::http::Method;

use super::connection::Connection;
use crate::client::{Request, fresh_key};
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell feeds add warehouse --prefix t- --keep 7d")]
pub struct ChangeFeeds {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the feeds, as without a command
    List,
    /// Add a feed, or change how long one keeps its changes
    Add {
        name: Name,
        /// Only the spaces whose names start with this [default: all]
        #[arg(long, default_value = "", hide_default_value = true)]
        prefix: String,
        /// How far a consumer may fall behind before it gets the state again, as in 90m or 7d [default: 24h]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        keep: Option<Duration>,
    },
    /// Remove a feed. Its consumers then get 404
    Remove { name: Name },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Listed {
    name: Name,
    prefix: String,
    keep_ms: Millis,
}

impl Listed {
    fn cells(&self) -> [String; 3] {
        let spaces = if self.prefix.is_empty() { "all".into() } else { format!("{}*", self.prefix) };
        let keep = humantime::format_duration(Duration::from_millis(self.keep_ms));
        [self.name.to_string(), spaces, keep.to_string()]
    }
}

impl ChangeFeeds {
    pub fn run(self) -> Result<()> {
        let (client, as_json) = (self.connection.open()?, self.connection.json);
        let request =
            |method, name: &Name| Request::new(method, format!("/v1/feeds/{name}")).key(fresh_key());
        match self.action {
            Some(Action::Add { name, prefix, keep }) => {
                let keep = keep.map(|keep| Millis::try_from(keep.as_millis()).unwrap_or(Millis::MAX));
                let body = json!({ "prefix": prefix, "keepMs": keep }).to_string();
                let reply = client.call(&request(Method::PUT, &name).body(body))?;
                let [_, spaces, keep] = reply.parse::<Listed>()?.cells();
                output::line(match as_json {
                    true => reply.text,
                    false => format!("The feed {name} keeps changes for {keep}. Its spaces: {spaces}"),
                })
            }
            Some(Action::Remove { name }) => {
                let reply = client.call(&request(Method::DELETE, &name))?;
                let was_there = reply.parse::<serde_json::Value>()?["removed"] == true;
                output::line(match (as_json, was_there) {
                    (true, _) => reply.text,
                    (false, true) => format!("Removed the feed {name}"),
                    (false, false) => format!("There is no feed {name}"),
                })
            }
            Some(Action::List) | None => {
                #[derive(Deserialize)]
                struct List {
                    feeds: Vec<Listed>,
                }
                let List { feeds } = client.call(&Request::new(Method::GET, "/v1/feeds"))?.parse()?;
                if as_json {
                    return feeds.iter().map(Json::of).try_for_each(output::line);
                }
                let headings = ["FEED", "SPACES", "KEEPS"].map(String::from);
                output::table([headings].into_iter().chain(feeds.iter().map(Listed::cells)))
            }
        }
    }
}
