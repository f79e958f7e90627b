//! `fleet faults`: kills and pauses of the nodes that `fleet nodes` keeps on this machine.

use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use humantime::parse_duration;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use rustix::process::{Pid, Signal, kill_process};

use super::logbook::{Logbook, Note};
use super::nodes::{Process, Roster};
use super::{UnixMs, millis, parse_time, time_until};

const PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Faults {
    /// The --dir of `fleet nodes`
    #[arg(long)]
    pub dir: PathBuf,
    /// When to begin, in seconds since 1970
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub start: UnixMs,
    /// How long to go on
    #[arg(long, value_parser = parse_duration)]
    pub duration: Duration,
    /// The mean time between faults on this machine. Half are kills, and half pauses of two seconds
    #[arg(long, value_parser = parse_duration)]
    pub gap: Duration,
    /// Decides the faults and their times, together with the machine's index [default: the start]
    #[arg(long)]
    pub seed: Option<u64>,
}

impl Faults {
    pub fn run(&self) -> Result<()> {
        ensure!(self.gap >= Duration::from_secs(1), "the gap between faults must be at least a second");
        let Roster { machine, out, .. } = Roster::read(&self.dir)?;
        let logbook = Logbook::open(&out, machine)?;
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed.unwrap_or(self.start));
        rng.set_stream(machine as u64);
        let mut offset = Duration::ZERO;
        loop {
            offset += self.gap.mul_f64(rng.sample(Exp1));
            if offset >= self.duration {
                return Ok(());
            }
            let wait = time_until(self.start + millis(offset));
            sleep(wait);
            let nodes = Roster::read(&self.dir)?.nodes;
            let (victim, kills) = (nodes.choose(&mut rng), rng.random());
            // Faults whose time has passed would all come at once.
            if let Some(victim) = victim.filter(|_| !wait.is_zero()) {
                strike(victim, kills, &logbook)?;
            }
        }
    }
}

fn strike(victim: &Process, kills: bool, logbook: &Logbook) -> Result<()> {
    let node = victim.name.clone();
    if kills && signal(victim, Signal::KILL) {
        logbook.write(Note::Killed { node })
    } else if !kills && signal(victim, Signal::STOP) {
        let noted = logbook.write(Note::Paused { node });
        sleep(PAUSE);
        signal(victim, Signal::CONT);
        noted
    } else {
        Ok(())
    }
}

/// False if the node is down. Its id may then be a stranger's, who has another command line.
fn signal(node: &Process, signal: Signal) -> bool {
    let command = std::fs::read_to_string(format!("/proc/{}/cmdline", node.pid)).unwrap_or_default();
    command.split_terminator('\0').eq(&node.command)
        && Pid::from_raw(node.pid as i32).is_some_and(|pid| kill_process(pid, signal).is_ok())
}
