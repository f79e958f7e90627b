//! Gives each busy lane a core that no other lane has, while the cores are crowded.
//!
//! Linux then hardly looks for an idle core when a thread wakes, and leaves two lanes on one for a long time. Each gets
//! half of it, which is too little for the busiest. See `journal/a-core-for-each-lane.md`.

use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// A lane that runs for less of the time can share a core.
const LEAST_CPU_SHARE: f32 = 0.2;
/// One that runs for less of its rounds' time has a rival on its core that it does not know of, and lets the kernel move it.
const LEAST_RUNNING_SHARE: f32 = 0.5;

/// For the calling thread. A thread that this one starts would inherit its core.
pub(super) struct Seat {
    family: String,
    /// A socket that is never read. Its name tells the machine's other nodes that the core is taken, and ends with the process.
    claim: Option<UnixDatagram>,
    /// Under a CPU quota, the cores are shared with other containers, whose claims do not show here.
    has_whole_cores: bool,
}

impl Seat {
    /// Seats of one `family` avoid each other.
    pub fn among(family: &str) -> Self {
        let usable = std::thread::available_parallelism().map_or(0, usize::from);
        let has_whole_cores = cores_of_the_process().is_some_and(|cores| cores.count() as usize <= usable);
        Self { family: family.into(), claim: None, has_whole_cores }
    }

    /// Several times a second, with the shares of that time which the lane has spent in rounds, and on a core.
    pub fn review(&mut self, is_crowded: bool, [busy, on_a_core]: [f32; 2]) {
        let is_wanted = self.has_whole_cores && is_crowded && on_a_core >= LEAST_CPU_SHARE;
        if self.claim.is_none() {
            self.claim = is_wanted.then(|| self.take()).flatten();
        } else if !is_wanted || on_a_core < LEAST_RUNNING_SHARE * busy {
            self.claim = None;
            cores_of_the_process().and_then(|cores| sched_setaffinity(None, &cores).ok());
        }
    }

    /// The core that it is on, or else the next free one.
    fn take(&self) -> Option<UnixDatagram> {
        let (cores, present) = (cores_of_the_process()?, sched_getcpu());
        let all = (0..CpuSet::MAX_CPU).map(|step| (present + step) % CpuSet::MAX_CPU);
        let (core, claim) = all.filter(|&core| cores.is_set(core)).find_map(|core| {
            let name = SocketAddr::from_abstract_name(format!("{}-core-{core}", self.family)).ok()?;
            Some((core, UnixDatagram::bind_addr(&name).ok()?))
        })?;
        claim.shutdown(Shutdown::Both).ok();
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only).is_ok().then_some(claim)
    }
}

/// They may change while it runs.
fn cores_of_the_process() -> Option<CpuSet> {
    sched_getaffinity(Some(getpid())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: [f32; 2] = [0.8, 0.6];

    fn seat(family: u64) -> Seat {
        Seat { has_whole_cores: true, ..Seat::among(&format!("tidewell-test-{family}")) }
    }

    fn own_cores() -> Vec<usize> {
        let cores = sched_getaffinity(None).unwrap();
        Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)))
    }

    fn on_a_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| scope.spawn(work).join()).unwrap()
    }

    #[test]
    fn busy_lanes_get_different_cores_and_one_too_many_roams_until_another_has_gone() {
        let (family, all) = (rand::random(), own_cores());
        let sit = || {
            on_a_thread(|| {
                let mut seat = seat(family);
                seat.review(true, BUSY);
                (own_cores(), seat)
            })
        };
        let mut seated = Vec::from_iter(all.iter().map(|_| sit()));
        seated.sort_by_key(|(cores, _)| cores[0]);
        assert_eq!(Vec::from_iter(seated.iter().flat_map(|(cores, _)| cores.clone())), all);
        assert_eq!(sit().0, all);
        let (freed, gone) = seated.swap_remove(0);
        drop(gone);
        assert_eq!(sit().0, freed);
    }

    #[test]
    fn a_lane_keeps_its_core_only_while_it_is_busy_the_cores_are_crowded_and_it_has_no_rival() {
        on_a_thread(|| {
            let (mut seat, all) = (seat(rand::random()), own_cores());
            let mut count_after = |is_crowded, shares| {
                seat.review(is_crowded, shares);
                own_cores().len()
            };
            for (is_crowded, shares) in [(false, BUSY), (true, [0.1, 0.1]), (true, [1.0, 0.4])] {
                assert_eq!([count_after(true, BUSY), count_after(true, BUSY)], [1, 1]);
                assert_eq!(count_after(is_crowded, shares), all.len());
            }
            assert_eq!([count_after(false, BUSY), count_after(true, [0.1, 0.1])], [all.len(); 2]);
            seat.has_whole_cores = false;
            seat.review(true, BUSY);
            assert_eq!(own_cores(), all);
        });
    }
}
