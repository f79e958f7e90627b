//! How busy the node's cores are, with the work of all processes.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity};

pub(crate) struct Crowding {
    window: Duration,
    share: f32,
    last: (Duration, Counts),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counts {
    busy: u64,
    all: u64,
}

impl Crowding {
    /// The kernel counts in hundredths of a second.
    pub fn over(window: Duration) -> Self {
        Self { window, share: 0.0, last: (Duration::ZERO, read_counts().unwrap_or_default()) }
    }

    /// From 0 to 1. It is 0 where the system does not tell.
    pub fn at(&mut self, now: Duration) -> f32 {
        let (then, before) = self.last;
        if now >= then + self.window {
            let counts = read_counts().unwrap_or_default();
            let all = counts.all.saturating_sub(before.all).max(1);
            self.share = counts.busy.saturating_sub(before.busy).min(all) as f32 / all as f32;
            self.last = (now, counts);
        }
        self.share
    }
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
        is_ours(core as usize).then_some((busy, busy + idle + on_disk))
    };
    let add = |sum: Counts, (busy, all): (u64, u64)| Counts { busy: sum.busy + busy, all: sum.all + all };
    stat.lines().filter_map(of_core).fold(Counts::default(), add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_own_cores_count_and_a_wait_for_the_disk_is_idle() {
        let stat = "cpu  1 9 9 9 9 9 9 9 0 0\ncpu0 500 0 0 0 0 0 0 0 0 0\ncpu1 10 1 2 40 7 0 3 4 0 0\n\
                    cpu2 5 0 0 28 0 0 0 0 0 0\nintr 1 2 3 4 5 6 7 8 9\n";
        assert_eq!(count(stat, |core| core > 0), Counts { busy: 25, all: 100 });
        assert!(read_counts().unwrap().all > 0);
    }
}
