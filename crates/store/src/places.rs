//! Shares a bounded number of attempts in flight among hosts, so that those which hang cannot take all.
//!
//! By dynamic thresholds, as switches share their buffers (Choudhury and Hahne): a host may take a place while it
//! holds fewer than are free. Hosts that hang one after another would still halve the rest down to nothing until
//! their attempts time out, so a host's first place is granted beyond the bound, to as many hosts as there are places.

use std::collections::BTreeMap;

use crate::Host;

#[derive(Debug)]
pub struct Places {
    total: usize,
    taken: usize,
    by_host: BTreeMap<Host, usize>,
}

impl Places {
    pub fn new(total: usize) -> Self {
        Self { total, taken: 0, by_host: BTreeMap::new() }
    }

    /// How many the host may take now.
    pub fn room(&self, host: Host) -> usize {
        let held = self.by_host.get(&host).copied().unwrap_or(0);
        let first = usize::from(held == 0 && self.by_host.len() < self.total);
        self.total.saturating_sub(self.taken + held).div_ceil(2).max(first)
    }

    pub fn take(&mut self, host: Host) {
        *self.by_host.entry(host).or_default() += 1;
        self.taken += 1;
    }

    pub fn give_back(&mut self, host: Host) {
        let held = self.by_host.get_mut(&host).expect("the host holds a place");
        *held -= 1;
        self.taken -= 1;
        if *held == 0 {
            self.by_host.remove(&host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_hosts_leave_a_place_for_the_next_up_to_a_bound() {
        let (mut places, host) = (Places::new(16), |port| Host::of(&format!("http://hooks.test:{port}")));
        let mut take_all = |host| {
            let room = places.room(host);
            (0..room).for_each(|_| places.take(host));
            assert_eq!(places.room(host), 0);
            room
        };
        let taken: Vec<_> = (1..=18).map(host).map(&mut take_all).collect();
        assert_eq!(taken, [8, 4, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0]);
        places.give_back(host(5));
        assert_eq!(places.room(host(17)), 1);
    }
}
