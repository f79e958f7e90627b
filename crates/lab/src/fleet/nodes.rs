//! `fleet nodes`: one machine's nodes, kept running and measured.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use humantime::parse_duration;
use serde::{Deserialize, Serialize};

use super::layout::{Layout, Seat, machine_name};
use super::logbook::{Logbook, NodeUsage, Note, Usage};
use super::millis;
use super::traffic::TrafficMeter;
use crate::local::process::{self, Group};
use crate::local::{find_binary, tail};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const RESTART_AFTER: Duration = Duration::from_secs(2);
const STALL: Duration = Duration::from_millis(1_500);
/// Only the first few endings are noted with their log, so that the logbook stays small.
const LOGS_NOTED: u32 = 8;
const LOG_CHARACTERS: usize = 400;
const MACHINE_MIB: u16 = 2_800;
const ROSTER: &str = "roster.json";

/// How each machine runs its nodes.
#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    /// Each node's budget for caches and buffers [default: its part of 2800MiB]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<String>,
    /// The cores that a machine counts as, and its nodes plan threads for
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub cores: u16,
    /// How often to note the use of CPU, memory and files. Each note is about 100 bytes
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    pub sample_every: Duration,
    /// Stops the nodes after this long
    #[arg(long, default_value = "2h", value_parser = parse_duration)]
    pub lifetime: Duration,
    /// The `tidewell` to start [default: the one beside this program]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// More flags for `tidewell node`
    #[arg(last = true)]
    pub flags: Vec<String>,
}

#[derive(Debug, clap::Args)]
pub struct Machine {
    #[command(flatten)]
    pub layout: Layout,
    /// This machine's place among the hosts, from 0
    #[arg(long)]
    pub index: usize,
    /// For the nodes' data and logs. What is there is reopened
    #[arg(long)]
    pub dir: PathBuf,
    /// For this machine's logbook
    #[arg(long)]
    pub out: PathBuf,
    #[command(flatten)]
    pub settings: Settings,
}

/// The machine's present processes, for `fleet faults`.
#[derive(Serialize, Deserialize)]
pub struct Roster {
    pub machine: usize,
    pub out: PathBuf,
    pub nodes: Vec<Process>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub pid: u32,
    pub command: Vec<String>,
}

impl Roster {
    pub fn read(dir: &Path) -> Result<Self> {
        let bytes = fs::read(dir.join(ROSTER));
        Ok(serde_json::from_slice(&bytes.with_context(|| format!("no nodes run in {}", dir.display()))?)?)
    }
}

struct Kept {
    process: Process,
    /// Set while it is down.
    starts_at: Option<Instant>,
    cpu_noted: Duration,
}

struct Keeper<'a> {
    machine: &'a Machine,
    logbook: Logbook,
    group: Group,
    nodes: Vec<Kept>,
    traffic: TrafficMeter,
    endings: u32,
    sampled_at: Instant,
    busy_noted: Duration,
}

impl Machine {
    /// Blocks for the nodes' lifetime, or until `stop` is set. They end with this process.
    pub fn run(&self, stop: &AtomicBool) -> Result<()> {
        ensure!(self.index < self.layout.machines(), "--index must be below the number of hosts");
        tidewell_node::read_secret(&self.layout.secret_file)?;
        fs::create_dir_all(&self.dir).with_context(|| format!("creating {}", self.dir.display()))?;
        let lock = File::create(self.dir.join("lock"))?;
        lock.try_lock().with_context(|| format!("nodes already run in {}", self.dir.display()))?;

        let (mut keeper, began) = (Keeper::new(self)?, Instant::now());
        while began.elapsed() < self.settings.lifetime && !stop.load(Ordering::Relaxed) {
            let looked_at = Instant::now();
            keeper.look()?;
            std::thread::sleep(LOOK_EVERY);
            if looked_at.elapsed() > STALL {
                keeper.logbook.write(Note::Stalled { ms: millis(looked_at.elapsed()) })?;
            }
        }
        Ok(())
    }

    fn command(&self, seat: &Seat) -> Result<Vec<String>> {
        let (settings, [http, listen]) = (&self.settings, seat.listeners());
        let mut flags = vec![
            ("--role", seat.role.name().to_owned()),
            ("--name", seat.name.clone()),
            ("--machine", machine_name(self.index)),
            ("--http", http),
            ("--listen", listen),
            ("--advertise", seat.address()),
            ("--seed", Vec::from_iter(self.layout.seeds()?.iter().map(Seat::address)).join(",")),
            ("--secret-file", self.layout.secret_file.display().to_string()),
            ("--threads", settings.cores.to_string()),
            (
                "--memory",
                settings.memory.clone().unwrap_or(format!("{}MiB", MACHINE_MIB / self.layout.crew.size())),
            ),
        ];
        if seat.role.stores() {
            flags.push(("--data", self.dir.join(&seat.name).display().to_string()));
        }
        let mut words = vec![find_binary(settings.binary.clone())?.display().to_string(), "node".into()];
        // The lab's client speaks no TLS.
        words.push("--plain-http".into());
        words.extend(flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]));
        words.extend(settings.flags.iter().cloned());
        Ok(words)
    }

    fn log_path(&self, node: &Process) -> PathBuf {
        self.dir.join(format!("{}.log", node.name))
    }
}

impl<'a> Keeper<'a> {
    fn new(machine: &'a Machine) -> Result<Self> {
        let kept = |seat: Seat| {
            let process = Process { command: machine.command(&seat)?, name: seat.name, pid: 0 };
            Ok(Kept { process, starts_at: Some(Instant::now()), cpu_noted: Duration::ZERO })
        };
        let nodes = machine.layout.seats(machine.index).map(kept).collect::<Result<_>>()?;
        let logbook = Logbook::open(&machine.out, machine.index)?;
        logbook.write(Note::Started { cores: machine.settings.cores })?;
        let (sampled_at, busy_noted) = (Instant::now(), machine_busy_time()?);
        let traffic = TrafficMeter::new(&machine.layout, machine.index)?;
        Ok(Self {
            machine,
            logbook,
            group: Group::new()?,
            nodes,
            traffic,
            endings: 0,
            sampled_at,
            busy_noted,
        })
    }

    fn look(&mut self) -> Result<()> {
        for index in 0..self.nodes.len() {
            match self.nodes[index].starts_at {
                Some(time) if time <= Instant::now() => self.start(index)?,
                None if !self.group.is_running(self.nodes[index].process.pid) => self.note_ending(index)?,
                _ => {}
            }
        }
        if self.sampled_at.elapsed() >= self.machine.settings.sample_every {
            self.sample()?;
        }
        Ok(())
    }

    fn start(&mut self, index: usize) -> Result<()> {
        let (machine, node) = (self.machine, &mut self.nodes[index]);
        let log = File::options().create(true).append(true).open(machine.log_path(&node.process))?;
        let mut command = Command::new(&node.process.command[0]);
        command.args(&node.process.command[1..]).stdout(log.try_clone()?).stderr(log);
        (node.process.pid, node.starts_at, node.cpu_noted) =
            (self.group.spawn(&mut command)?, None, Duration::ZERO);
        self.traffic.note_start(index);

        let nodes = self.nodes.iter().map(|node| node.process.clone()).collect();
        let roster = Roster { machine: machine.index, out: std::path::absolute(&machine.out)?, nodes };
        let draft = machine.dir.join("roster.new");
        fs::write(&draft, serde_json::to_vec(&roster)?)?;
        Ok(fs::rename(draft, machine.dir.join(ROSTER))?)
    }

    fn note_ending(&mut self, index: usize) -> Result<()> {
        let node = &mut self.nodes[index];
        node.starts_at = Some(Instant::now() + RESTART_AFTER);
        self.endings += 1;
        let mut log = String::new();
        if self.endings <= LOGS_NOTED {
            log = tail(&self.machine.log_path(&node.process));
            let from = log.rfind("panicked at").unwrap_or(log.len().saturating_sub(LOG_CHARACTERS));
            log = log[log.floor_char_boundary(from)..].chars().take(LOG_CHARACTERS).collect();
        }
        self.logbook.write(Note::Ended { node: node.process.name.clone(), log })
    }

    fn sample(&mut self) -> Result<()> {
        let usage = |(node, traffic): (&mut Kept, _)| {
            let pid = node.process.pid;
            let cpu = process::cpu_time(pid).unwrap_or(node.cpu_noted);
            let spent = cpu.saturating_sub(std::mem::replace(&mut node.cpu_noted, cpu));
            let files = fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count);
            NodeUsage(millis(spent), process::resident_bytes(pid).unwrap_or(0) >> 20, files as u64, traffic)
        };
        let nodes = self.nodes.iter_mut().zip(self.traffic.read()).map(usage).collect();
        let (time, busy) = (Instant::now(), machine_busy_time()?);
        let usage =
            Usage(millis(time - self.sampled_at), millis(busy.saturating_sub(self.busy_noted)), nodes);
        (self.sampled_at, self.busy_noted) = (time, busy);
        self.logbook.write(Note::Used(usage))
    }
}

/// The time that all cores have spent on processes, the kernel and interrupts.
fn machine_busy_time() -> Result<Duration> {
    const BUSY_COLUMNS: [usize; 5] = [1, 2, 3, 6, 7];
    let stat = fs::read_to_string("/proc/stat")?;
    let columns: Vec<_> = stat.split_whitespace().collect();
    let ticks = BUSY_COLUMNS.iter().map(|&column| columns.get(column)?.parse::<u64>().ok());
    Ok(process::duration_of(ticks.sum::<Option<u64>>().context("/proc/stat has an unknown form")?))
}
