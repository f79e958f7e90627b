//! `fleet rehearse`: every command of a run, with a loopback address for each "machine".

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use humantime::parse_duration;
use tempfile::TempDir;

use super::faults::Faults;
use super::layout::{Crew, Host, Layout, machine_name};
use super::load::{Conduct, Generator, Load, Size};
use super::nodes::{Machine, Settings};
use super::status::Wait;
use super::{Report, UnixMs, block_on, millis, now, time_until};
use crate::local::{Ports, find_binary};

const GROWTH: Duration = Duration::from_secs(300);
/// For the generators to find their spaces as they left them. A slow cluster gets more.
const LEAD: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Rehearsal {
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..=200))]
    machines: u16,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=200))]
    generators: u32,
    #[command(flatten)]
    crew: Crew,
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    conduct: Conduct,
    /// The mean time between kills and pauses on each machine, during the last rate [default: none]
    #[arg(long, value_parser = parse_duration)]
    fault_gap: Option<Duration>,
    /// Ends the last machine for good, a quarter into the last rate
    #[arg(long)]
    lose_machine: bool,
    /// A new folder that keeps the data, logs and results [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Prints each second too
    #[arg(long)]
    pub(super) timeline: bool,
    #[command(flatten)]
    settings: Settings,
}

impl Rehearsal {
    pub fn run(&self) -> Result<Report> {
        ensure!(self.machines > 3 || !self.lose_machine, "three copies need three machines to be left");
        find_binary(self.settings.binary.clone())?;
        let temporary = TempDir::with_prefix("tidewell-fleet-")?;
        let dir = self.dir.clone().unwrap_or_else(|| temporary.path().join("fleet"));
        fs::create_dir(&dir).with_context(|| format!("creating {}", dir.display()))?;
        let ports = Ports::reserve((self.machines * self.crew.ports()).into())?;
        let (layout, out) = (self.layout(&dir, ports.first)?, dir.join("results"));
        let machine = |index| Machine {
            layout: layout.clone(),
            index,
            dir: dir.join(machine_name(index)),
            out: out.clone(),
            settings: self.settings.clone(),
        };
        let machines: Vec<_> = (0..layout.machines()).map(|index| (machine(index), false.into())).collect();
        thread::scope(|scope| {
            let keep = |(machine, stop): &(Machine, AtomicBool)| {
                machine.run(stop).inspect_err(|_| stop.store(true, Ordering::Relaxed))
            };
            let keepers: Vec<_> = machines.iter().map(|machine| scope.spawn(move || keep(machine))).collect();
            let played = self.play(&machines, &layout, &out);
            machines.iter().for_each(|(_, stop)| stop.store(true, Ordering::Relaxed));
            join(keepers).and(played)
        })?;
        Report::read(&[out])
    }

    fn layout(&self, dir: &Path, first_port: u16) -> Result<Layout> {
        let secret_file = dir.join("secret");
        fs::write(&secret_file, format!("{:032x}", rand::random::<u128>()))?;
        let host = |index| Host {
            name: format!("127.0.0.{}", index + 1),
            first_port: first_port + index * self.crew.ports(),
        };
        Ok(Layout { hosts: (0..self.machines).map(host).collect(), crew: self.crew, secret_file })
    }

    fn play(&self, machines: &[(Machine, AtomicBool)], layout: &Layout, out: &Path) -> Result<()> {
        let generator = |index| Generator {
            layout: layout.clone(),
            index,
            of: self.generators,
            in_this_process: self.generators,
            size: self.size,
        };
        let generators: Vec<_> = (0..self.generators).map(generator).collect();
        block_on(grow(machines, layout))?;
        let began = Instant::now();
        block_on(try_join_all(generators.iter().map(Generator::prepare)))?;

        let start = now() + millis(LEAD + began.elapsed() / 2);
        let schedule = &self.conduct.schedule;
        let (from, to) = schedule.window(start, schedule.rates.len() - 1);
        let load = |generator| Load {
            generator,
            start,
            conduct: self.conduct.clone(),
            out: out.into(),
            dir: out.with_file_name("histories"),
        };
        thread::scope(|scope| {
            let faults = machines.iter().filter_map(|(machine, _)| self.faults(machine, from));
            let faults = faults.map(|faults| scope.spawn(move || faults.run())).collect();
            if let Some((_, stop)) = machines.last().filter(|_| self.lose_machine) {
                scope.spawn(move || {
                    thread::sleep(time_until(from + (to - from) / 4));
                    stop.store(true, Ordering::Relaxed);
                });
            }
            block_on(try_join_all(generators.into_iter().map(load).map(measure)))?;
            join(faults)
        })
    }

    fn faults(&self, machine: &Machine, start: UnixMs) -> Option<Faults> {
        let duration = self.conduct.schedule.duration;
        Some(Faults { dir: machine.dir.clone(), start, duration, gap: self.fault_gap?, seed: None })
    }
}

async fn grow(machines: &[(Machine, AtomicBool)], layout: &Layout) -> Result<()> {
    let wait = Wait { layout: layout.clone(), missing: 0, timeout: GROWTH };
    let failure = async {
        while !machines.iter().any(|(_, stop)| stop.load(Ordering::Relaxed)) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        grown = wait.run() => grown,
        () = failure => bail!("a machine did not start"),
    }
}

/// Here the generators are one process, and each has counted the CPU time of all.
async fn measure(load: Load) -> Result<()> {
    let mut share = load.measure().await?;
    share.stages.iter_mut().for_each(|stage| stage.generator_cores /= f64::from(load.generator.of));
    share.write(&load.out)
}

fn join(threads: Vec<thread::ScopedJoinHandle<Result<()>>>) -> Result<()> {
    threads.into_iter().try_for_each(|thread| thread.join().expect("a machine's thread panicked"))
}
