//! `tidewell cluster give-up`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewell_model::Name;

use super::connection::Connection;
use super::remedy::{Remedy, Survey};
use crate::client::is_refusal;
use crate::output;

const TIME_TO_BEGIN: Duration = Duration::from_secs(60);
const UNFINISHED: &str = "some of the shards may not have begun again: run the command again";

const WHAT_IS_LOST: &str = "\
Every space of such a shard is lost for good, with its documents, programs, secrets and pending work. A disk that
turns up later cannot bring it back, so try `tidewell cluster recover` first, and make sure that the lost stores are off.

Each name in the shard, used before or not, gets a new tenant, so no earlier token or request is accepted for it.
Afterwards retire the lost stores with `tidewell cluster remove`, and put spaces back with `tidewell restore --space`.";

const CONTROL_ALONE: &str = "\
The control group is rebuilt from the other stores, and no space is given up. The lost stores are fenced, so make sure
that they are off. Afterwards run `tidewell cluster recover` for the shards that they held.";

#[derive(clap::Args)]
#[command(after_help = WHAT_IS_LOST)]
pub struct GiveUp {
    /// The shards that `cluster recover` lists as having no usable copy left, separated by commas, and `control` if
    /// it lists that. The control group is rebuilt from the other stores, and loses no space
    #[arg(long, value_name = "IDS", value_delimiter = ',', required = true)]
    shards: Vec<String>,
    /// The stores that are gone for good, separated by commas. All others must be running
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    lost: Vec<Name>,
    /// Give the shards up. Without it, the command only shows what it would do
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    connection: Connection,
}

impl GiveUp {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let body = json!({ "shards": self.shards, "lost": self.lost });
        let remedy = Remedy { path: "/v1/cluster/give-up", body, consent: "acceptDataLoss" };
        let (reply, deadline) = (remedy.ask(&client, self.accept_data_loss)?, Instant::now() + TIME_TO_BEGIN);
        let mut left = reply.parse::<Survey>()?.groups;
        let names = Vec::from_iter(left.iter().map(|it| it.group.as_str())).join(", ");
        while self.accept_data_loss && !left.is_empty() {
            ensure!(Instant::now() < deadline, UNFINISHED);
            match remedy.ask(&client, true) {
                // While the new shard gains copies, a survey can miss its leader. A refused one changes nothing.
                Err(error) if is_refusal(&error, "node_needed") && Instant::now() < deadline => {}
                reply => left = reply.context(UNFINISHED)?.parse::<Survey>()?.groups,
            }
        }
        if self.accept_data_loss && !names.is_empty() {
            // Whatever is sent sooner may count as sent to a former tenant.
            std::thread::sleep(Duration::from_millis(tidewell_store::CLEAR_GAP));
        }
        let effects = if names == "control" { CONTROL_ALONE } else { WHAT_IS_LOST };
        output::line(if self.connection.json {
            reply.text
        } else if names.is_empty() {
            "Each of those shards has a copy. Nothing was changed.".into()
        } else if self.accept_data_loss {
            format!("Given up, and begun again: {names}.\n\n{effects}")
        } else {
            format!(
                "This would give up {names}.\n\n{effects}\n\nNothing was changed. To go on, add --accept-data-loss."
            )
        })
    }
}
