//! Processes that cannot outlive their starter, and what the kernel says about them.

use std::fmt::Display;
use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, Signal, getpgid, kill_process, prlimit};
use rustix::thread::{CpuSet, sched_getaffinity};

const PATIENCE: Duration = Duration::from_secs(120);

/// A process group whose leader is a shell that waits for the end of its input and then kills the
/// group. The kernel closes that input however this process ends, `kill -9` included.
#[derive(Debug)]
pub struct Group {
    leader: Child,
    children: Vec<Child>,
}

impl Group {
    pub fn new() -> Result<Self> {
        let mut shell = Command::new("sh");
        // The kernel sends SIGHUP to an orphaned group that has a paused member.
        shell.args(["-c", "trap '' HUP; read _; kill -9 0"]).stdin(Stdio::piped()).process_group(0);
        Ok(Self { leader: shell.spawn().context("starting sh")?, children: Vec::new() })
    }

    pub fn spawn(&mut self, command: &mut Command) -> Result<u32> {
        self.children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        command.process_group(self.leader.id() as i32).stdin(Stdio::null());
        let child = command.spawn().with_context(|| format!("starting {:?}", command.get_program()))?;
        let pid = child.id();
        self.children.push(child);
        Ok(pid)
    }

    /// Whether the process still runs. A stranger that has inherited its id is in another group.
    pub fn is_running(&self, pid: u32) -> bool {
        let member = getpgid(Pid::from_raw(pid as i32)).is_ok_and(|id| id == Pid::from_child(&self.leader));
        member && !has_ended(pid)
    }

    pub fn signal(&self, pid: u32, signal: Signal) {
        if let Some(target) = Pid::from_raw(pid as i32).filter(|_| self.is_running(pid)) {
            // It fails only if the process has ended since.
            let _ = kill_process(target, signal);
        }
    }

    pub fn limit_file_size(&self, pid: u32, bytes: u64) -> Result<()> {
        if self.is_running(pid) {
            let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
            prlimit(Pid::from_raw(pid as i32), Resource::Fsize, limit)?;
        }
        Ok(())
    }

    /// Kills every member.
    pub fn end(&mut self) {
        // Waiting closes the leader's input first.
        for child in std::iter::once(&mut self.leader).chain(&mut self.children) {
            let _ = child.wait();
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.end();
    }
}

/// Whether its files and ports are free. The first thread may be a zombie while others still run.
pub fn has_ended(pid: u32) -> bool {
    let Some(fields) = stat(pid) else { return true };
    matches!(fields[0].as_str(), "Z" | "X") && fields[17] == "1"
}

pub fn is_stopped(pid: u32) -> bool {
    stat(pid).is_some_and(|fields| fields[0] == "T")
}

/// The CPU time of all its threads so far.
pub fn cpu_time(pid: impl Display) -> Option<Duration> {
    let fields = stat(pid)?;
    let ticks = fields[11].parse::<u64>().ok()? + fields[12].parse::<u64>().ok()?;
    Some(duration_of(ticks))
}

/// Converts the kernel's unit of CPU time.
pub fn duration_of(ticks: u64) -> Duration {
    Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

pub fn resident_bytes(pid: u32) -> Option<u64> {
    Some(stat(pid)?[21].parse::<u64>().ok()? * rustix::param::page_size() as u64)
}

/// Those that it may run on.
pub fn cores(pid: u32) -> Option<Vec<usize>> {
    let allowed = sched_getaffinity(Pid::from_raw(pid as i32)).ok()?;
    Some((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// How long the host of this virtual machine has withheld each core so far.
pub fn stolen_by_core() -> Vec<Duration> {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let cores = stat.lines().skip(1).take_while(|line| line.starts_with("cpu"));
    cores
        .map(|line| duration_of(line.split(' ').nth(8).and_then(|it| it.parse().ok()).unwrap_or(0)))
        .collect()
}

/// The fields of `/proc/PID/stat` from the third on, which follow the command's name.
fn stat(pid: impl Display) -> Option<Vec<String>> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(text.rsplit_once(") ")?.1.split(' ').map(String::from).collect())
}

/// Blocks until `probe` gives a value or an error.
pub fn wait_for<T>(what: &str, mut probe: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = probe()? {
            return Ok(value);
        }
        anyhow::ensure!(Instant::now() < deadline, "waited {PATIENCE:?} for {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropping_a_group_kills_its_members_even_paused_ones() {
        let mut group = Group::new().unwrap();
        let pid = group.spawn(Command::new("sleep").arg("600")).unwrap();
        group.signal(pid, Signal::STOP);
        assert!(group.is_running(pid));
        drop(group);
        assert!(has_ended(pid));
    }
}
