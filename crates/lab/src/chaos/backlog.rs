//! Waiting for something that a backlog may hold up.
//!
//! It has two minutes, like all else. Some simulated spaces are offered more than they can handle, and those may
//! take longer, but only if the backlog is being worked off all along. A cluster that stands still gets no more time.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::{try_join, try_join_all};
use tidewell_model::Text;
use tokio::time::{Instant, sleep, timeout};

use super::dice::ROOMS;
use super::{PATIENCE, POLL, until};
use crate::client::{Client, Limits};

/// How often the spaces are looked at.
const PERIOD: Duration = Duration::from_secs(5);
/// So that a node which is out does not take up a whole look.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// How much of a wait that outlasts the patience may have been idle.
const MOST_IDLE: Duration = Duration::from_secs(30);
const LONGEST: Duration = Duration::from_secs(900);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    Fixed,
    /// It is put off by steady work on a backlog.
    Extensible,
}

/// Waits for a condition that depends on the work in these spaces.
pub async fn until_worked_off(
    client: &Client,
    spaces: &[Text],
    deadline: Deadline,
    what: &str,
    mut holds: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    if deadline == Deadline::Fixed {
        return until(what, holds).await;
    }
    let wait = async {
        while !holds().await? {
            sleep(POLL).await;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        outcome = wait => outcome,
        (waited, idle) = run_out_of_time(client, spaces) => bail!("waited {waited:?} for {what}, {idle:?} of it idle"),
    }
}

async fn run_out_of_time(client: &Client, spaces: &[Text]) -> (Duration, Duration) {
    let client = client.limited(Limits { attempt_timeout: ATTEMPT_TIMEOUT, ..Limits::default() });
    let (began, mut account) = (Instant::now(), Account::default());
    while !account.is_overdue(began.elapsed()) {
        sleep(PERIOD).await;
        let looks = try_join_all(spaces.iter().map(|space| look_at(&client, space)));
        if let Ok(Ok(looks)) = timeout(PERIOD, looks).await {
            account.add(began.elapsed(), looks);
        }
    }
    (began.elapsed(), account.idle(began.elapsed()))
}

#[derive(Clone, Copy)]
struct Look {
    backlog: u64,
    /// How many have committed.
    runs: u64,
}

async fn look_at(client: &Client, space: &str) -> Result<Look> {
    let counts = ROOMS.map(|room| format!("{room}/count"));
    let (status, counts) = try_join(client.status(space), client.read(space, &counts)).await?;
    Ok(Look {
        backlog: status.pending_events,
        runs: counts.docs.iter().filter_map(|doc| doc.value.as_u64()).sum(),
    })
}

/// Time counts as busy if the space with the longest backlog commits a run a second in it.
#[derive(Default)]
struct Account {
    busy: Duration,
    looked_at: Duration,
    looks: Vec<Look>,
}

impl Account {
    fn add(&mut self, waited: Duration, looks: Vec<Look>) {
        let period = waited - self.looked_at;
        let fullest = self.looks.iter().zip(&looks).max_by_key(|(_, now)| now.backlog);
        if fullest.is_some_and(|(before, now)| now.backlog > 0 && now.runs >= before.runs + period.as_secs())
        {
            self.busy += period;
        }
        (self.looked_at, self.looks) = (waited, looks);
    }

    fn idle(&self, waited: Duration) -> Duration {
        waited - self.busy
    }

    fn is_overdue(&self, waited: Duration) -> bool {
        waited >= LONGEST || (waited >= PATIENCE && self.idle(waited) > MOST_IDLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the wait for two spaces is given up, given each one's backlog and runs over time.
    fn given_up_after(state_at: impl Fn(u64) -> [(u64, u64); 2]) -> u64 {
        let mut account = Account::default();
        let is_overdue = |&seconds: &u64| {
            let looks = state_at(seconds).map(|(backlog, runs)| Look { backlog, runs });
            account.add(Duration::from_secs(seconds), looks.into());
            account.is_overdue(Duration::from_secs(seconds))
        };
        (5..).step_by(5).find(is_overdue).unwrap()
    }

    #[test]
    fn only_steady_work_on_the_longest_backlog_earns_more_than_two_minutes() {
        assert_eq!(given_up_after(|_| [(1, 0), (2, 0)]), 120);
        assert_eq!(given_up_after(|time| [(1, 0), (2, time / 2)]), 120);
        assert_eq!(given_up_after(|time| [(1, 100 * time), (2, 0)]), 120);
        assert_eq!(given_up_after(|time| [(0, 100 * time), (0, 100 * time)]), 120);
        assert_eq!(given_up_after(|time| [(1, 0), (2, 100 * time.min(60))]), 120);
        assert_eq!(given_up_after(|time| [(1, 0), (2, 100 * time.saturating_sub(60))]), 120);
        assert_eq!(given_up_after(|time| [(1, 0), (2, 10 * time.min(200))]), 230);
        assert_eq!(given_up_after(|time| [(1, 0), (2, 10 * time)]), 900);
    }
}
