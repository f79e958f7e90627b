//! How busy the node's cores are, with the work of all processes.

use std::time::Duration;

use rustix::process::getpriority_process;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::usage::process_cpu_time;

pub(crate) struct Crowding {
    window: Duration,
    shares: Shares,
    /// When they were read, and the process's CPU time then.
    last: (Duration, Counts, Duration),
}

/// Of the cores' time, each from 0 to 1. They are 0 where the system does not tell.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Shares {
    pub busy: f32,
    /// Without the work of low priority, which would give way, unless this node has a low priority too.
    pub pressing: f32,
    /// This process's part of that.
    pub own: f32,
    /// The part that the host of a virtual machine has withheld.
    pub stolen: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counts {
    busy: u64,
    stolen: u64,
    niced: u64,
    all: u64,
}

const COUNT: Duration = Duration::from_millis(10);

impl Crowding {
    /// The kernel counts in hundredths of a second.
    pub fn over(window: Duration) -> Self {
        let last = (Duration::ZERO, read_counts().unwrap_or_default(), process_cpu_time());
        Self { window, shares: Shares::default(), last }
    }

    pub fn at(&mut self, now: Duration) -> Shares {
        let (then, before, used_before) = self.last;
        if now >= then + self.window {
            let (counts, used) = (read_counts().unwrap_or_default(), process_cpu_time());
            let all = counts.all.saturating_sub(before.all).max(1);
            let share =
                |of: fn(Counts) -> u64| of(counts).saturating_sub(of(before)).min(all) as f32 / all as f32;
            let is_niced = getpriority_process(None).is_ok_and(|nice| nice > 0);
            let pressing = if is_niced { share(|it| it.busy) } else { share(|it| it.busy - it.niced) };
            let own = used.saturating_sub(used_before).div_duration_f32(COUNT) / all as f32;
            let (busy, stolen) = (share(|it| it.busy), share(|it| it.stolen));
            self.shares = Shares { busy, pressing, own: own.min(pressing), stolen };
            self.last = (now, counts, used);
        }
        self.shares
    }
}

/// For how long the node's cores have been busy since the machine started, and how much of that their host has taken.
pub(crate) fn busy_and_stolen_time() -> [Duration; 2] {
    let Counts { busy, stolen, .. } = read_counts().unwrap_or_default();
    [busy, stolen].map(|count| COUNT.mul_f64(count as f64))
}

fn read_counts() -> Option<Counts> {
    let (cores, stat) = (sched_getaffinity(None).ok()?, std::fs::read_to_string("/proc/stat").ok()?);
    Some(count(&stat, |core| core < CpuSet::MAX_CPU && cores.is_set(core)))
}

fn count(stat: &str, is_ours: impl Fn(usize) -> bool) -> Counts {
    let of_core = |line: &str| {
        let numbers =
            Vec::from_iter(line.strip_prefix("cpu")?.split(' ').map_while(|it| it.parse::<u64>().ok()));
        let &[core, user, nice, system, idle, on_disk, irq, soft_irq, stolen] = numbers.first_chunk()?;
        let busy = user + nice + system + irq + soft_irq + stolen;
        is_ours(core as usize).then_some(Counts { busy, stolen, niced: nice, all: busy + idle + on_disk })
    };
    let add = |a: Counts, b: Counts| Counts {
        busy: a.busy + b.busy,
        stolen: a.stolen + b.stolen,
        niced: a.niced + b.niced,
        all: a.all + b.all,
    };
    stat.lines().filter_map(of_core).fold(Counts::default(), add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_own_cores_count_and_a_wait_for_the_disk_is_idle() {
        let stat = "cpu  1 9 9 9 9 9 9 9 0 0\ncpu0 500 0 0 0 0 0 0 0 0 0\ncpu1 10 1 2 40 7 0 3 4 0 0\n\
                    cpu2 5 0 0 28 0 0 0 0 0 0\nintr 1 2 3 4 5 6 7 8 9\n";
        assert_eq!(count(stat, |core| core > 0), Counts { busy: 25, stolen: 4, niced: 1, all: 100 });
        assert!(read_counts().unwrap().all > 0);
    }
}
