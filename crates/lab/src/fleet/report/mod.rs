//! `fleet report`: the shares and logbooks of a run, merged.

mod incidents;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Formatter};
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use walkdir::WalkDir;

pub use self::incidents::Incident;
use self::usage::FleetUsage;
use super::UnixMs;
use super::logbook::{self, Note};
use super::share::{self, Share, Terms};
use super::status::Status;
use crate::bench::{Second, Stage, row, write_latencies};

const PROBLEMS_SHOWN: usize = 10;
const NUMBERS_SHOWN: usize = 20;
/// A node that ends this soon after it was killed did not end by itself.
const KILL_NOTICED_MS: u64 = 10_000;

/// Each machine's notes, by its index.
type Logbooks = BTreeMap<usize, Vec<(UnixMs, Note)>>;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Folders that hold the machines' --out folders, at any depth. The latest run in them is reported
    #[arg(required = true)]
    pub folders: Vec<PathBuf>,
    /// Prints each second too
    #[arg(long)]
    pub timeline: bool,
}

#[derive(Debug)]
pub struct Report {
    terms: Terms,
    shares: BTreeMap<u32, Share>,
    logbooks: Logbooks,
    /// For each rate, the sum of all shares.
    pub stages: Vec<Stage>,
}

impl Report {
    pub fn read(folders: &[PathBuf]) -> Result<Self> {
        let (mut shares, mut logbooks) = (Vec::new(), Logbooks::new());
        let mut read = |path: &Path| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if name.starts_with(share::PREFIX) && name.ends_with(".json.gz") {
                shares.push(Share::read(path)?);
            } else if name.starts_with(logbook::PREFIX) && name.ends_with(".jsonl") {
                // A machine may have been fetched twice, or replaced.
                let (machine, more) = logbook::read(path)?;
                let notes = logbooks.entry(machine).or_default();
                notes.extend(more);
                notes.sort_by_key(|(time, _)| *time);
                notes.dedup();
            }
            anyhow::Ok(())
        };
        for entry in folders.iter().flat_map(WalkDir::new) {
            let path = entry?.into_path();
            read(&path).with_context(|| format!("reading {}", path.display()))?;
        }
        Self::merge(shares, logbooks)
    }

    fn merge(mut shares: Vec<Share>, logbooks: Logbooks) -> Result<Self> {
        shares.sort_by_key(|share| (share.terms.start, share.finished, share.statuses.len()));
        let terms = shares.last().context("found no generator's result")?.terms.clone();
        shares.retain(|share| share.terms.start == terms.start);
        ensure!(shares.iter().all(|share| share.terms == terms), "the generators were given different flags");
        let mut shares: BTreeMap<_, _> = shares.into_iter().map(|share| (share.index, share)).collect();
        let stage = |number| {
            let parts = shares.values_mut().filter_map(|share| share.stages.get_mut(number));
            sum_of(parts, terms.schedule.window(terms.start, number))
        };
        let stages = (0..terms.schedule.rates.len()).map(stage).collect();
        Ok(Self { terms, shares, logbooks, stages })
    }

    /// Fails unless the run counts.
    pub fn print(&self, timeline: bool) -> Result<()> {
        print!("{self}{}", if timeline { self.timeline() } else { String::new() });
        ensure!(self.problems().is_empty(), "the run does not count: its figures serve only to find out why");
        Ok(())
    }

    /// All that keeps the run from counting.
    pub fn problems(&self) -> Vec<String> {
        let generators = 0..self.terms.generators;
        let missing = list(generators.filter(|index| !self.shares.contains_key(index)));
        let unchecked = list(self.shares.values().filter(|share| !share.finished).map(|share| share.index));
        let mut problems = Vec::new();
        problems.extend(missing.map(|list| format!("generators without a result: {list}")));
        problems.extend(unchecked.map(|list| format!("generators whose checks did not end: {list}")));
        for (index, share) in &self.shares {
            problems.extend(share.problems.iter().map(|problem| format!("generator {index}: {problem}")));
        }
        problems.extend(self.crashes(self.terms.start..));
        problems
    }

    /// The endings of nodes that nobody killed.
    fn crashes(&self, times: impl RangeBounds<UnixMs>) -> Vec<String> {
        let all = self.logbooks.values().flat_map(|notes| crashes(notes));
        all.filter(|(time, _)| times.contains(time)).map(|(_, text)| text).collect()
    }

    /// How many of each thing were held against the promises.
    pub fn checked(&self) -> BTreeMap<&str, u64> {
        let mut checked = BTreeMap::new();
        for (what, count) in self.shares.values().flat_map(|share| &share.checked) {
            *checked.entry(what.as_str()).or_default() += count;
        }
        checked
    }

    pub fn incidents(&self) -> Vec<Incident> {
        incidents::find(&self.terms, &self.stages, &self.logbooks, self.statuses())
    }

    fn statuses(&self) -> &[(UnixMs, Status)] {
        self.shares.get(&0).map_or(&[], |share| &share.statuses)
    }

    fn write_head(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Terms { start, machines, generators, .. } = self.terms;
        writeln!(f, "run {}: {machines} machines, {generators} generators", start / 1_000)?;
        let sum = |of: fn(&Share) -> u64| HumanCount(self.shares.values().map(of).sum());
        let (spaces, programs) = (sum(|share| share.spaces.into()), sum(|share| share.programs));
        let documents = sum(|share| share.documents);
        row(f, "size", format_args!("spaces {spaces}, programs {programs}, documents {documents}"))?;
        let uncached =
            self.shares.values().map(|share| share.uncached).sum::<f64>() / self.shares.len() as f64;
        row(f, "uncached", format_args!("{:.1}% of events named a new document", 100.0 * uncached))?;
        for (name, status) in [("at first", self.statuses().first()), ("at last", self.statuses().last())] {
            status.map_or(Ok(()), |(_, status)| row(f, name, status))?;
        }
        self.crashes(..start).iter().take(PROBLEMS_SHOWN).try_for_each(|crash| row(f, "EARLIER", crash))?;
        let unheard = list((0..machines).filter(|machine| !self.logbooks.contains_key(machine)));
        unheard.map_or(Ok(()), |list| row(f, "no logbook", format_args!("machines {list}")))
    }

    fn write_stage(&self, f: &mut Formatter<'_>, number: usize) -> fmt::Result {
        let Terms { start, schedule, .. } = &self.terms;
        let (stage, rate) = (&self.stages[number], schedule.rates[number]);
        writeln!(f, "\n{rate} events/s a machine, {:.0} in all, for {:.0} s", stage.rate, stage.seconds)?;
        let is_late = |it: &&Share| it.stages.get(number).is_none_or(|it| it.seconds < 0.98 * stage.seconds);
        if let Some(list) = list(self.shares.values().filter(is_late).map(|share| share.index)) {
            row(f, "LATE", format_args!("generators {list}"))?;
        }
        let verdict = if stage.completed > 0 && stage.is_within_limits() { "within" } else { "OUTSIDE" };
        row(f, "completed", format_args!("{:.0} events/s, {verdict} the limits", stage.throughput()))?;
        row(f, "backlog", format_args!("{:+.0} events/s", stage.backlog_growth()))?;
        write_latencies(f, stage)?;
        let (cores, lag) = (stage.generator_cores, stage.lag.quantile(0.99).unwrap_or(0.0));
        row(f, "generators", format_args!("{cores:.2} cores, p99 {lag:.1} ms late"))?;
        let (from, to) = schedule.window(*start, number);
        let Some(usage) = FleetUsage::within(&self.logbooks, (from, to)) else { return Ok(()) };
        usage.write(f, self.terms.machines, stage.throughput())?;
        let status = self.statuses().iter().rfind(|(time, _)| *time <= to);
        status.map_or(Ok(()), |(_, status)| usage.write_control(f, &status.control))
    }

    fn write_verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let checked: Vec<_> = self.checked().iter().map(|(what, count)| format!("{count} {what}")).collect();
        if !checked.is_empty() {
            writeln!(f, "\nthe recorded clients' checks covered {}", checked.join(", "))?;
        }
        let resumed = list(self.shares.values().filter(|share| share.is_resumed).map(|share| share.index));
        if let Some(list) = &resumed {
            writeln!(f, "generators that were cut short, and checked only their recorded clients: {list}")?;
        }
        let problems = self.problems();
        if problems.is_empty() && resumed.is_some() {
            return writeln!(f, "\nevery answer that was checked was right, and no promise was broken");
        } else if problems.is_empty() {
            return writeln!(f, "\nevery answer was right, and no promise was broken");
        }
        writeln!(f, "\nPROBLEMS: {}", problems.len())?;
        problems.iter().take(PROBLEMS_SHOWN).try_for_each(|problem| writeln!(f, "  {problem}"))
    }

    /// A line for each second, and for each change of the cluster's status.
    fn timeline(&self) -> String {
        let second = |it: &Second| {
            let Second { completed, missed, backlog, .. } = it;
            (it.unix_ms, format!("{completed:9} {missed:7} {:8.0} {backlog:8}", it.max_ms.unwrap_or(0.0)))
        };
        let mut lines: Vec<_> = self.stages.iter().flat_map(|stage| &stage.timeline).map(second).collect();
        lines.extend(self.statuses().iter().map(|(time, status)| (*time, format!("  {status}"))));
        lines.sort_by_key(|(time, _)| *time);
        let line = |(time, text)| format!("{:8.0} {text}\n", self.seconds_at(time));
        "\n  second completed  missed   max ms  backlog\n".to_owned()
            + &String::from_iter(lines.into_iter().map(line))
    }

    fn seconds_at(&self, time: UnixMs) -> f64 {
        (time as f64 - self.terms.start as f64) / 1e3
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_head(f)?;
        (0..self.stages.len()).try_for_each(|number| self.write_stage(f, number))?;
        for incident in self.incidents() {
            let [from, to] = [incident.from, incident.to].map(|time| self.seconds_at(time));
            write!(f, "\nincident from {from:.0} s to {to:.0} s\n{incident}")?;
        }
        self.write_verdict(f)
    }
}

fn sum_of<'a>(parts: impl Iterator<Item = &'a mut Stage>, (from, to): (UnixMs, UnixMs)) -> Stage {
    let mut sum = Stage { seconds: (to - from) as f64 / 1e3, ..Stage::default() };
    let mut seconds = BTreeMap::<UnixMs, Second>::new();
    for part in parts {
        sum.rate += part.rate;
        sum.completed += part.completed;
        sum.generator_cores += part.generator_cores;
        sum.latencies_mut().into_iter().zip(part.latencies_mut()).for_each(|(sum, part)| sum.merge(part));
        for part in &part.timeline {
            // The last one of a stage ends early, and joins the nearest whole second.
            let unix_ms = from + (part.unix_ms.saturating_sub(from) + 500) / 1_000 * 1_000;
            let second = seconds.entry(unix_ms).or_insert_with(|| Second { unix_ms, ..Second::default() });
            second.completed += part.completed;
            second.missed += part.missed;
            second.backlog += part.backlog;
            second.max_ms = second.max_ms.into_iter().chain(part.max_ms).reduce(f64::max);
        }
    }
    Stage { timeline: seconds.into_values().collect(), ..sum }
}

fn crashes(notes: &[(UnixMs, Note)]) -> impl Iterator<Item = (UnixMs, String)> {
    notes.iter().filter_map(|(ended, note)| {
        let Note::Ended { node, log } = note else { return None };
        let kill = Note::Killed { node: node.clone() };
        let was_killed =
            notes.iter().any(|(time, it)| *it == kill && time.abs_diff(*ended) < KILL_NOTICED_MS);
        (!was_killed).then(|| (*ended, format!("{node} ended by itself at {}: {log}", ended / 1_000)))
    })
}

/// The first few, and how many more there are. `None` if there is none.
fn list<T: Ord + ToString>(items: impl Iterator<Item = T>) -> Option<String> {
    let items: BTreeSet<T> = items.collect();
    let mut words: Vec<_> = items.iter().take(NUMBERS_SHOWN).map(T::to_string).collect();
    if items.len() > NUMBERS_SHOWN {
        words.push(format!("and {} more", items.len() - NUMBERS_SHOWN));
    }
    (!words.is_empty()).then(|| words.join(", "))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::fleet::share::Schedule;

    fn share(index: u32, wait_ms: u64) -> Share {
        let schedule = Schedule { rates: vec![1], duration: Duration::from_secs(10), ..Schedule::default() };
        let mut stage = Stage { completed: 100, seconds: 10.0, ..Stage::default() };
        stage.commit.record(Duration::from_millis(wait_ms));
        let terms = Terms { start: 1_000, schedule, machines: 3, generators: 2 };
        Share { terms, index, stages: vec![stage], finished: true, ..Share::default() }
    }

    #[test]
    fn shares_add_up_once_each_and_earlier_runs_are_left_out() {
        let mut earlier = share(1, 9_000);
        earlier.terms.start = 0;
        let shares = vec![share(0, 1), share(1, 2), earlier, Share { finished: false, ..share(1, 2) }];
        let report = Report::merge(shares, Logbooks::new()).unwrap();
        let stage = &report.stages[0];
        assert_eq!((stage.throughput(), stage.commit.count()), (20.0, 2));
        assert_eq!((stage.commit.quantile(1.0), report.problems()), (Some(2.0), Vec::new()));
    }

    #[test]
    fn a_missing_unchecked_or_wrong_share_and_a_crash_each_void_the_run() {
        let problems = |shares, notes| Report::merge(shares, [(0, notes)].into()).unwrap().problems();
        assert_eq!(problems(vec![share(0, 1)], vec![]), ["generators without a result: 1"]);
        let unchecked = Share { finished: false, ..share(0, 1) };
        let wrong = Share { problems: vec!["wrong".into()], ..share(1, 1) };
        let expected = ["generators whose checks did not end: 0", "generator 1: wrong"];
        assert_eq!(problems(vec![unchecked, wrong], vec![]), expected);

        let ended = |node: &str| (2_000, Note::Ended { node: node.into(), log: "why".into() });
        let notes = vec![(1_900, Note::Killed { node: "a".into() }), ended("a"), ended("b")];
        assert_eq!(problems(vec![share(0, 1), share(1, 1)], notes), ["b ended by itself at 2: why"]);
    }
}
