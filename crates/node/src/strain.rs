//! How hard this machine is working, for the placement of shards.
//!
//! The share of time that cores are busy stops rising when they are full. The share in which threads wait for
//! one goes on, so the two are added. Time that a virtual machine's host withholds counts as busy.

use std::fs::read_to_string;

use tidewell_model::Millis;

const WINDOW: Millis = 2_000;

/// The kernel's totals since it started. What it does not show stays at 0.
#[derive(Clone, Copy, Default)]
struct Totals {
    at: Millis,
    ticks: u64,
    idle_ticks: u64,
    waited_micros: u64,
}

impl Totals {
    fn parse(at: Millis, stat: &str, pressure: &str) -> Self {
        // User, nice, system, idle, waiting for a disk, interrupts, soft interrupts, stolen.
        let ticks: Vec<u64> =
            stat.split_whitespace().skip(1).take(8).map_while(|it| it.parse().ok()).collect();
        let waited = pressure.split_whitespace().find_map(|word| word.strip_prefix("total=")?.parse().ok());
        let idle_ticks = ticks.iter().skip(3).take(2).sum();
        Self { at, ticks: ticks.iter().sum(), idle_ticks, waited_micros: waited.unwrap_or(0) }
    }

    fn strain_since(self, earlier: Self) -> u16 {
        let ticks = self.ticks.saturating_sub(earlier.ticks);
        let busy_ticks = ticks.saturating_sub(self.idle_ticks.saturating_sub(earlier.idle_ticks));
        let waited = self.waited_micros.saturating_sub(earlier.waited_micros) / (self.at - earlier.at).max(1);
        (1_000 * busy_ticks / ticks.max(1) + waited.min(1_000)) as u16
    }
}

#[derive(Default)]
pub(crate) struct Strain {
    last: Option<Totals>,
    strain: u16,
}

impl Strain {
    /// See [`tidewell_control::Activity::strain`].
    pub fn at(&mut self, now: Millis) -> u16 {
        if self.last.is_none_or(|last| now >= last.at + WINDOW) {
            let read = |path| read_to_string(path).unwrap_or_default();
            let totals = Totals::parse(now, &read("/proc/stat"), &read("/proc/pressure/cpu"));
            self.strain = self.last.replace(totals).map_or(0, |last| totals.strain_since(last));
        }
        self.strain
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_busy_a_disk_wait_is_not_and_waiting_threads_add_to_it() {
        let pressure =
            |total| format!("some avg10=1.00 avg60=0 avg300=0 total={total}\nfull avg10=0 total=7\n");
        let before = Totals::parse(0, "cpu  10 0 10 100 0 0 0 0 5 0\ncpu0 1 1", &pressure(1_000));
        let stat = "cpu  70 0 50 140 20 0 10 30 55 0\ncpu0 9 9";
        assert_eq!(Totals::parse(2_000, stat, &pressure(501_000)).strain_since(before), 700 + 250);
        assert_eq!(Totals::parse(2_000, stat, "").strain_since(before), 700);
    }
}
