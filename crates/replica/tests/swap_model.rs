//! A model of a swap among four copies, and a search of all its runs with an election and one old disk.
//!
//! As in `votes.rs`, a recovery gets its answers at one moment. Each leader's first entry stands for its writes.

use std::collections::HashSet;

/// With 3, the search is too large.
const MAX_TERM: u8 = 2;

/// Sets of copies are bits. Copy 3 replaces copy 2.
#[derive(Clone, Copy)]
struct Layout {
    /// A quorum has two of each.
    voters: [u8; 2],
    contenders: u8,
}

const BEFORE: Layout = Layout { voters: [0b0111; 2], contenders: 0b0111 };
const JOINT: Layout = Layout { voters: [0b0111, 0b1011], contenders: 0b1111 };
const LEAVING: Layout = Layout { voters: [0b1011; 2], contenders: 0b1111 };
const AFTER: Layout = Layout { voters: [0b1011; 2], contenders: 0b1011 };

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// Its vote in this term is spent.
    term: u8,
    /// Each entry's term and leader, and the number of its layout, in two bits each.
    log: [u8; 6],
    last: u8,
    applied: u8,
}

impl Disk {
    fn entries(&self) -> &[u8] {
        &self.log[..=self.last as usize]
    }

    fn end(&self) -> (u8, u8) {
        (self.log[self.last as usize] >> 4, self.last)
    }

    fn stage(&self, index: u8) -> usize {
        usize::from(self.log[index as usize] & 3)
    }

    fn append(&mut self, leader: usize, stage: usize) {
        self.last += 1;
        self.log[self.last as usize] = self.term << 4 | (leader << 2 | stage) as u8;
    }
}

#[derive(Clone, Copy)]
enum Step {
    Win(u8),
    Propose,
    Append {
        to: u8,
        commits: bool,
    },
    Save,
    Restore,
    /// A whole reboot, with the answers of these.
    Recover(u8),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    disks: [Disk; 4],
    leaders: u8,
    recovering: u8,
    saved: Option<(u8, Disk)>,
    has_saved: bool,
    acknowledged: Disk,
    has_lost: bool,
}

fn copies(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..4).filter(move |copy| set >> copy & 1 == 1)
}

impl World {
    /// `None` if the rules or the bounds forbid the step. Each set includes `me`.
    fn after(mut self, layouts: &[Layout], me: usize, step: Step) -> Option<Self> {
        let (disks, own, bit) = (self.disks, self.disks[me], 1 << me);
        let (layout, all) = (layouts[own.stage(own.applied)], |set| copies(set).map(|copy| disks[copy]));
        let votes = (layout.voters[0] | layout.voters[1]) & bit > 0;
        let leads = votes && self.leaders & bit > 0;
        let is_quorum = |set: u8| layout.voters.iter().all(|voters| (voters & set).count_ones() >= 2);
        match step {
            Step::Win(set) if votes && is_quorum(set) && set & self.recovering == 0 => {
                let term = all(set).map(|it| it.term).max()? + 1;
                (term <= MAX_TERM && all(set).all(|it| it.end() <= own.end())).then_some(())?;
                copies(set).for_each(|copy| self.disks[copy].term = term);
                self.leaders = self.leaders & !set | bit;
                self.disks[me].append(me, own.stage(own.last));
            }
            Step::Propose if leads && own.applied == own.last && own.stage(own.last) + 1 < layouts.len() => {
                self.disks[me].append(me, own.stage(own.last) + 1);
            }
            Step::Append { to, commits }
                if leads && to & self.recovering == 0 && (!commits || is_quorum(to)) =>
            {
                all(to).all(|it| it.term <= own.term).then_some(())?;
                for copy in copies(to) {
                    self.disks[copy] =
                        Disk { applied: disks[copy].applied.clamp(own.applied, own.last), ..own };
                }
                self.leaders = self.leaders & !to | bit;
                if commits {
                    self.disks[me].applied = own.last;
                    self.has_lost |= !own.entries().starts_with(self.acknowledged.entries());
                    self.acknowledged = self.disks[me];
                }
            }
            Step::Save if !self.has_saved => (self.saved, self.has_saved) = (Some((bit, own)), true),
            Step::Restore => {
                self.disks[me] = self.saved.take().filter(|it| it.0 == bit)?.1;
                (self.leaders, self.recovering) = (self.leaders & !bit, bit);
            }
            Step::Recover(set) => {
                let newest = all(set).map(|it| it.stage(it.applied)).max()?;
                let latest = all(set).map(|it| it.stage(it.last)).max()?;
                layouts[newest..=latest].iter().all(|it| it.contenders & !set == 0).then_some(())?;
                let (term, best) = (all(set).map(|it| it.term).max()?, all(set).max_by_key(Disk::end)?);
                if best.end() > own.end() {
                    self.disks[me] = Disk { applied: own.applied.clamp(best.applied, best.last), ..best };
                }
                self.disks[me].term = term;
                (self.leaders, self.recovering) = (self.leaders & !bit, self.recovering & !bit);
            }
            _ => return None,
        }
        Some(self)
    }
}

fn can_lose(layouts: &[Layout], has_old_disk: bool) -> bool {
    let mut steps =
        Vec::from_iter((0..4).flat_map(|me| [Step::Propose, Step::Save, Step::Restore].map(|it| (me, it))));
    for set in 1..16 {
        let appends = [false, true].map(|commits| Step::Append { to: set, commits });
        for step in appends.into_iter().chain([Step::Win(set), Step::Recover(set)]) {
            steps.extend(copies(set).map(|me| (me, step)));
        }
    }
    let disks = [Disk { term: 1, ..Disk::default() }; 4];
    let mut open = vec![World { disks, leaders: 1, has_saved: !has_old_disk, ..World::default() }];
    let mut seen = HashSet::new();
    while let Some(world) = open.pop() {
        if world.has_lost {
            return true;
        }
        let next = steps.iter().filter_map(|&(me, step)| world.after(layouts, me, step));
        open.extend(next.filter(|it| *it != world && seen.insert(*it)));
    }
    println!("{} states", seen.len());
    false
}

#[test]
fn a_swap_loses_nothing_to_one_old_disk() {
    assert!(!can_lose(&[BEFORE, JOINT, LEAVING, AFTER], true));
}

#[test]
fn a_swap_without_joint_consensus_loses_writes() {
    assert!(can_lose(&[BEFORE, LEAVING, AFTER], false));
}
