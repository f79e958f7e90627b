//! What the kernel has counted for a process and its machine. Where it does not tell, counts are 0.

use std::collections::{BTreeMap, HashMap};
use std::fs;

/// Totals for a thread, or for all of a kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scheduling {
    pub running_nanos: u64,
    /// Ready to run, but without a core.
    pub waiting_nanos: u64,
    /// How often it has got a core.
    pub switches: u64,
}

/// Sums a process's threads up by kind. Those that end keep what they had when they were last read.
#[derive(Debug, Default)]
pub struct ThreadMeter {
    last: HashMap<u32, Scheduling>,
    totals: BTreeMap<String, Scheduling>,
}

impl ThreadMeter {
    pub fn read(&mut self, pid: u32) -> &BTreeMap<String, Scheduling> {
        self.add(threads(pid))
    }

    /// A thread's kind is its name without the number at its end.
    fn add(
        &mut self,
        threads: impl Iterator<Item = (u32, String, Scheduling)>,
    ) -> &BTreeMap<String, Scheduling> {
        let last = std::mem::take(&mut self.last);
        for (id, name, now) in threads {
            let kind =
                name.trim_end().trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '-');
            let (total, before) =
                (self.totals.entry(kind.to_owned()).or_default(), last.get(&id).copied().unwrap_or_default());
            total.running_nanos += now.running_nanos.saturating_sub(before.running_nanos);
            total.waiting_nanos += now.waiting_nanos.saturating_sub(before.waiting_nanos);
            total.switches += now.switches.saturating_sub(before.switches);
            self.last.insert(id, now);
        }
        &self.totals
    }
}

fn threads(pid: u32) -> impl Iterator<Item = (u32, String, Scheduling)> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().filter_map(|task| {
        let read = |file: &str| fs::read_to_string(task.path().join(file)).ok();
        let counts = Vec::from_iter(read("schedstat")?.split_whitespace().map_while(|it| it.parse().ok()));
        let &[running_nanos, waiting_nanos, switches] = counts.first_chunk()?;
        let id = task.file_name().to_str()?.parse().ok()?;
        Some((id, read("comm")?, Scheduling { running_nanos, waiting_nanos, switches }))
    })
}

/// What the process has had written to disks, in whole pages.
pub fn written_bytes(pid: u32) -> u64 {
    let text = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    text.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok()).unwrap_or(0)
}

/// Those that all processes in this network namespace have sent and received.
pub fn tcp_segments() -> u64 {
    let text = fs::read_to_string("/proc/net/snmp").unwrap_or_default();
    let mut rows = text.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let columns = rows.next().zip(rows.next()).into_iter().flat_map(|(names, values)| names.zip(values));
    columns.filter(|(name, _)| ["InSegs", "OutSegs"].contains(name)).flat_map(|it| it.1.parse::<u64>()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kinds_totals_only_rise_while_threads_come_and_go() {
        let mut meter = ThreadMeter::default();
        let mut read = |threads: &[(u32, &str, u64)]| {
            let thread = |&(id, name, switches): &(u32, &str, u64)| {
                (id, format!("{name}\n"), Scheduling { switches, ..Scheduling::default() })
            };
            let totals = meter.add(threads.iter().map(thread));
            ["lane", "raft"].map(|kind| totals[kind].switches)
        };
        assert_eq!(read(&[(1, "lane-0", 10), (2, "lane-1", 5), (3, "raft", 30)]), [15, 30]);
        assert_eq!(read(&[(1, "lane-0", 12), (4, "lane-11", 1)]), [18, 30]);
        assert!(ThreadMeter::default().read(std::process::id()).values().any(|it| it.running_nanos > 0));
    }
}
