//! Waiting for something that a backlog may hold up.
//!
//! It has two minutes, like all else. On slow simulated links and disks, a space can be left with more runs
//! than fit into those, and a wait for it goes on only while all of this holds:
//!
//! - No line, which is one program's events or the effects for one target, has stood still since the wait began.
//! - Some space is still working off a backlog so large that it needs this long at [`FLOOR_RATE`].
//! - That space has committed runs as fast as the seed's links and disks lead one to expect.
//! - No other space has an event that has been waiting.
//!
//! So whatever outlasts the two minutes and passes has had no stall, and no work slower than those rates. It is still
//! more than a fixed deadline allows, so [`Clients::needed_more_time`] tells of it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Error, Result, bail, ensure};
use futures_util::future::{try_join_all, try_join3};
use serde::Deserialize;
use tidewell_model::Text;
use tokio::time::{Instant, sleep, timeout};

use super::dice::ROOMS;
use super::{Clients, PATIENCE, POLL, until};
use crate::client::{Client, Limits, Method, Request};

/// How often the spaces are looked at.
const PERIOD: Duration = Duration::from_secs(1);
/// So that a node which is out does not take up a whole look.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than an election and the move of a lease together.
const STALL: Duration = Duration::from_secs(10);
/// Events and effects of a backlog a second. Each leads to about two runs.
const FLOOR_RATE: u32 = 4;
const LONGEST: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    Fixed,
    /// It is put off by steady work on a large backlog, with a run for each `pace` of the wait.
    Extensible {
        pace: Duration,
    },
}

/// Waits for a condition that depends on the work in these spaces.
pub async fn until_worked_off(
    clients: &Clients,
    spaces: &[Text],
    deadline: Deadline,
    what: &str,
    mut holds: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    let Deadline::Extensible { pace } = deadline else { return until(what, holds).await };
    let began = Instant::now();
    let wait = async {
        while !holds().await? {
            sleep(POLL).await;
        }
        clients.overtime.fetch_or(began.elapsed() > PATIENCE, Ordering::Relaxed);
        Ok(())
    };
    tokio::select! {
        biased;
        outcome = wait => outcome,
        reason = run_out_of_time(&clients.client, spaces, pace) => bail!("waited {:?} for {what}, and {reason}", began.elapsed()),
    }
}

async fn run_out_of_time(client: &Client, spaces: &[Text], pace: Duration) -> Error {
    let client = client.limited(Limits { attempt_timeout: ATTEMPT_TIMEOUT, ..Limits::default() });
    let (began, mut account) = (Instant::now(), Account::default());
    let stall = loop {
        sleep(PERIOD).await;
        let looks = timeout(STALL, try_join_all(spaces.iter().map(|space| look_at(&client, space)))).await;
        let Ok(Ok(looks)) = looks else { break Error::msg("a space did not answer") };
        if let Err(stall) = account.add(began.elapsed(), looks) {
            break stall;
        }
        if let Err(overdue) = account.excuse(began.elapsed(), pace) {
            return overdue;
        }
    };
    sleep(PATIENCE.saturating_sub(began.elapsed())).await;
    stall
}

#[derive(Clone, Debug, Default)]
struct Look {
    space: Text,
    backlog: u64,
    /// All that have ever committed.
    runs: u32,
    longest_wait: Duration,
    lines: Vec<Line>,
}

/// It stays equal for as long as nothing leaves it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(untagged)]
enum Line {
    Events { program: Text, oldest: Oldest },
    Outbox { space: Text, delivered: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Oldest {
    id: Text,
}

async fn look_at(client: &Client, space: &Text) -> Result<Look> {
    #[derive(Deserialize)]
    struct Queue {
        programs: Vec<Line>,
        targets: Vec<Line>,
    }
    let queue = Request::in_space(Method::GET, space, "queue");
    let counts = ROOMS.map(|room| format!("{room}/count"));
    let counts = counts.each_ref().map(String::as_str);
    let (status, queue, counts): (_, Queue, _) =
        try_join3(client.status(space), client.call(&queue), client.read(space, &counts)).await?;
    Ok(Look {
        space: space.clone(),
        backlog: status.pending_events + status.pending_effects,
        runs: counts.docs.iter().filter_map(|count| u32::deserialize(&count.value).ok()).sum(),
        longest_wait: Duration::from_millis(status.oldest_pending_ms),
        lines: [queue.programs, queue.targets].concat(),
    })
}

/// All times are since the wait began.
#[derive(Default)]
struct Account(BTreeMap<Text, Progress>);

#[derive(Default)]
struct Progress {
    last: Look,
    first_seen: BTreeMap<Line, Duration>,
    /// In the first two minutes, so that a backlog which keeps growing does not keep buying time.
    largest_backlog: u64,
    had_work_at: Duration,
    runs_at_first_look: Option<u32>,
}

impl Account {
    /// Fails at a stall.
    fn add(&mut self, now: Duration, looks: Vec<Look>) -> Result<()> {
        looks.into_iter().try_for_each(|look| self.0.entry(look.space.clone()).or_default().add(now, look))
    }

    /// Fails if the wait may not go on.
    fn excuse(&self, now: Duration, pace: Duration) -> Result<()> {
        if now < PATIENCE {
            return Ok(());
        }
        ensure!(now < LONGEST, "no backlog gets more time");
        let (excused, others): (Vec<_>, Vec<_>) =
            self.0.values().partition(|space| space.is_excused(now, pace));
        let work = Vec::from_iter(self.0.values().map(|space| (space.largest_backlog, space.runs())));
        ensure!(!excused.is_empty(), "backlogs and runs of {work:?} earn no more time at {pace:?} a run");
        for Progress { last: Look { space, longest_wait, .. }, .. } in others {
            ensure!(*longest_wait < STALL, "an event in {space} has waited for {longest_wait:?}");
        }
        Ok(())
    }
}

impl Progress {
    fn add(&mut self, now: Duration, look: Look) -> Result<()> {
        let first_seen = |line: &Line| (line.clone(), self.first_seen.get(line).copied().unwrap_or(now));
        self.first_seen = look.lines.iter().map(first_seen).collect();
        for (line, &since) in &self.first_seen {
            ensure!(now - since < STALL, "{line:?} in {} stood still from {since:?} to {now:?}", look.space);
        }
        if now < PATIENCE {
            self.largest_backlog = self.largest_backlog.max(look.backlog);
        }
        if look.backlog > 0 {
            self.had_work_at = now;
        }
        self.runs_at_first_look.get_or_insert(look.runs);
        self.last = look;
        Ok(())
    }

    fn runs(&self) -> u32 {
        self.runs_at_first_look.map_or(0, |first| self.last.runs.saturating_sub(first))
    }

    fn is_excused(&self, now: Duration, pace: Duration) -> bool {
        now <= pace * self.runs()
            && now < Duration::from_secs(self.largest_backlog) / FLOOR_RATE
            && now - self.had_work_at < STALL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: Duration = Duration::from_millis(100);
    const RUNS_BEFORE: u32 = 5_000;

    /// A space whose one program had `events` when the wait began, and has `handled` some, with two runs for each.
    fn space(name: &str, second: u64, events: u64, handled: u64) -> Look {
        let pending = events.saturating_sub(handled);
        let lines = Vec::from_iter((pending > 0).then(|| events_of("a.0", handled)));
        let longest_wait = Duration::from_secs(if pending > 0 { second } else { 0 });
        let runs = RUNS_BEFORE + 2 * (events - pending) as u32;
        Look { space: name.into(), backlog: pending, runs, longest_wait, lines }
    }

    /// It needs 200 s, and may take 240 s.
    fn busy(second: u64) -> Look {
        space("busy", second, 1_200, 6 * second)
    }

    fn events_of(program: &str, oldest: u64) -> Line {
        Line::Events { program: program.into(), oldest: Oldest { id: oldest.to_string().into() } }
    }

    fn with_line(mut look: Look, line: Line) -> Look {
        look.lines.push(line);
        look
    }

    /// The second in which a wait for something that never comes is given up.
    fn given_up_at(looks_at: impl Fn(u64) -> Vec<Look>) -> u64 {
        let mut account = Account::default();
        let ends = |&second: &u64| {
            let now = Duration::from_secs(second);
            account.add(now, looks_at(second)).and_then(|()| account.excuse(now, PACE)).is_err()
        };
        (0..).find(ends).unwrap().max(PATIENCE.as_secs())
    }

    #[test]
    fn a_large_backlog_has_the_time_that_it_needs_at_the_floor_rate_and_only_while_it_lasts() {
        assert_eq!(given_up_at(|second| vec![busy(second)]), 209);
        assert_eq!(given_up_at(|second| vec![space("small", second, 480 + 6 * second, 6 * second)]), 120);
        assert_eq!(given_up_at(|second| vec![space("growing", second, 12 * second, 6 * second)]), 179);
        assert_eq!(given_up_at(|second| vec![space("huge", second, 20_000, 6 * second)]), 300);
    }

    #[test]
    fn slow_work_earns_no_time_however_large_its_backlog() {
        assert_eq!(given_up_at(|second| vec![space("slow", second, 2_000, 49 * second / 10)]), 120);
        let slows_down = |second: u64| 5 * second.min(130) + second;
        assert_eq!(given_up_at(|second| vec![space("tired", second, 2_000, slows_down(second))]), 163);
    }

    #[test]
    fn a_stall_at_any_time_forfeits_all_beyond_two_minutes() {
        let stalls_at = |from: u64| {
            let handled = move |second: u64| 50 * (second.min(from) + second.saturating_sub(from + 10));
            given_up_at(|second| vec![space("busy", second, 20_000, handled(second))])
        };
        assert_eq!([0, 50, 200].map(stalls_at), [120, 120, 210]);
    }

    #[test]
    fn no_stall_or_crawl_hides_behind_a_backlog() {
        assert_eq!(given_up_at(|second| vec![busy(second), space("stalled", second, 1, 0)]), 120);
        assert_eq!(given_up_at(|second| vec![busy(second), space("crawling", second, 30, second / 5)]), 120);
        assert_eq!(given_up_at(|second| vec![with_line(busy(second), events_of("a.1", 7))]), 120);
        let outbox = |delivered| Line::Outbox { space: "target".into(), delivered };
        assert_eq!(given_up_at(|second| vec![with_line(busy(second), outbox(7))]), 120);
        assert_eq!(given_up_at(|second| vec![with_line(busy(second), outbox(second))]), 209);
    }
}
