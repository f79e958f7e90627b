//! Clients that record all they send and get, while faults are done to the cluster's real processes.

mod backlog;
mod bulk;
mod callers;
mod clients;
mod consumers;
mod dice;
mod faults;
mod growth;
mod injected;
mod injector;
mod keys;
mod links;
mod mock;
mod outside;
mod query_calls;
mod query_watch;
mod query_watchers;
mod questions;
mod readout;
mod recorder;
mod rollouts;
mod rounds;
mod run;
mod trial;
mod users;
mod watch;
mod watchers;
mod whole;
mod workload;

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};

pub use self::backlog::{Deadline, until_worked_off};
pub use self::callers::{Api, Callers, Performance};
pub use self::clients::{Clients, Effort};
pub use self::faults::{Damage, Fault, Kind, LoadMode, Round};
pub use self::injected::{disturb_loads, end_load_faults, evict};
pub use self::injector::Injector;
pub use self::links::Links;
pub use self::mock::Mock;
pub use self::outside::Outside;
pub use self::recorder::Recorder;
pub use self::rollouts::Releaser;
pub use self::rounds::{await_secret_state, change_secret, restart_each};
pub use self::run::{Args, run};
pub use self::trial::{Load, Trial};
pub use self::users::Users;
pub use self::whole::wait_until_whole;
pub use self::workload::burst;

/// A cluster that has healed and still makes no headway for this long is stuck.
pub const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

/// Waits for a condition.
pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await? {
        ensure!(Instant::now() < deadline, "waited {PATIENCE:?} for {what}");
        sleep(POLL).await;
    }
    Ok(())
}
