//! A model of the rules for votes among three copies, and a search of all its short runs with one old disk.
//!
//! It shares no code with the crate. An election or an append is one step of two copies, since two are a quorum of both
//! two voters and three. A copy that is dead, cut off or restarted with its marker just takes no step for a while.
//! A recovery gets its answers at one moment: late messages are left to the simulation.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

/// With the founding. A run that reaches the last term has one fewer.
const MAX_ENTRIES: usize = 5;
const MAX_TERM: u8 = 3;

/// In the scripted runs: the steady store, its partner, and the one that is demoted.
const S: usize = 0;
const B: usize = 1;
const A: usize = 2;

#[derive(Clone, Copy)]
struct Rules {
    /// Any two copies go on, although one has been demoted.
    counts_the_demoted: bool,
    /// A reboot waits for a demoted copy too.
    asks_the_demoted: bool,
    demotes_in_one_step: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Layout {
    #[default]
    AllVote,
    Demoted(u8),
    Learner(u8),
}

impl Layout {
    fn is_contender(self, copy: usize) -> bool {
        self != Self::Learner(copy as u8)
    }

    fn is_voter(self, copy: usize) -> bool {
        self.is_contender(copy) && self != Self::Demoted(copy as u8)
    }
}

/// A write repeats the layout before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Entry {
    term: u8,
    leader: u8,
    layout: Layout,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Log {
    entries: [Entry; MAX_ENTRIES],
    last: u8,
}

/// In one write, since the search does little else.
impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.entries().iter().fold(1, |digits, entry| {
            let layout = match entry.layout {
                Layout::AllVote => 0,
                Layout::Demoted(copy) => 1 + copy,
                Layout::Learner(copy) => 4 + copy,
            };
            digits << 8 | u64::from(entry.term << 5 | entry.leader << 3 | layout)
        }));
    }
}

impl Log {
    fn entries(&self) -> &[Entry] {
        &self.entries[..=self.last as usize]
    }

    fn end(&self) -> (u8, u8) {
        (self.entries[self.last as usize].term, self.last)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// Its vote in this term is spent.
    term: u8,
    log: Log,
    applied: u8,
}

impl Disk {
    fn layout(&self) -> Layout {
        self.log.entries[self.applied as usize].layout
    }

    fn append(&mut self, leader: usize, layout: Layout) -> Option<()> {
        self.log.last += 1;
        *self.log.entries.get_mut(self.log.last as usize)? =
            Entry { term: self.term, leader: leader as u8, layout };
        Some(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Follows,
    Leads,
    Recovers,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// With the vote of this copy.
    Win(usize),
    Propose(Layout),
    Append {
        to: usize,
        is_answered: bool,
    },
    Save,
    Reboot {
        is_old: bool,
    },
    /// With the answer of this copy, or else of both others.
    Recover(Option<usize>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct World {
    disks: [Disk; 3],
    phases: [Phase; 3],
    saved: Option<(u8, Disk)>,
    may_save: bool,
    acknowledged: Log,
    has_lost: bool,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl World {
    fn new(may_save: bool) -> Self {
        Self {
            disks: [Disk { term: 1, ..Disk::default() }; 3],
            phases: [Phase::Leads, Phase::Follows, Phase::Follows],
            saved: None,
            may_save,
            acknowledged: Log::default(),
            has_lost: false,
        }
    }

    fn is_active(&self, copy: usize) -> bool {
        self.phases[copy] != Phase::Recovers
    }

    /// `None` if the rules or the bounds forbid the step.
    fn after(mut self, rules: Rules, me: usize, step: Step) -> Option<Self> {
        let own = self.disks[me];
        let counts = |copy| rules.counts_the_demoted || own.layout().is_voter(copy);
        let leads = self.phases[me] == Phase::Leads && counts(me);
        match (step, self.phases[me]) {
            (Step::Win(voter), Phase::Follows | Phase::Leads) => {
                let term = own.term.max(self.disks[voter].term) + 1;
                require(term <= MAX_TERM && own.layout().is_voter(me) && counts(voter))?;
                require(self.is_active(voter) && own.log.end() >= self.disks[voter].log.end())?;
                (self.disks[me].term, self.disks[voter].term) = (term, term);
                (self.phases[me], self.phases[voter]) = (Phase::Leads, Phase::Follows);
                self.disks[me].append(me, own.log.entries().last()?.layout)?;
            }
            (Step::Propose(layout), _) if leads && own.applied == own.log.last => {
                require(match (own.layout(), layout) {
                    (Layout::AllVote, Layout::Demoted(copy)) => copy as usize != me,
                    (Layout::AllVote, Layout::Learner(copy)) => {
                        copy as usize != me && rules.demotes_in_one_step
                    }
                    (Layout::Demoted(copy), next) => next == Layout::Learner(copy),
                    (present, next) => next == present || next == Layout::AllVote,
                })?;
                self.disks[me].append(me, layout)?;
            }
            (Step::Append { to, is_answered }, _) if leads => {
                require(self.is_active(to) && self.disks[to].term <= own.term)?;
                let applied = self.disks[to].applied.clamp(own.applied, own.log.last);
                (self.disks[to], self.phases[to]) = (Disk { applied, ..own }, Phase::Follows);
                if is_answered && counts(to) {
                    self.disks[me].applied = own.log.last;
                    self.has_lost |= !own.log.entries().starts_with(self.acknowledged.entries());
                    self.acknowledged = own.log;
                }
            }
            (Step::Save, _) if self.may_save => (self.saved, self.may_save) = (Some((me as u8, own)), false),
            (Step::Reboot { is_old }, _) => {
                if is_old {
                    self.disks[me] = self.saved.take().filter(|&(copy, _)| copy as usize == me)?.1;
                }
                self.phases[me] = Phase::Recovers;
            }
            // From any other phase, this is a whole reboot with a sound disk.
            (Step::Recover(from), _) => {
                let has_answered = |copy| copy == me || from.is_none_or(|it| it == copy);
                let answers = [S, B, A].map(|copy| has_answered(copy).then_some(self.disks[copy]));
                let all = || answers.iter().flatten();
                let newest = all().map(|it| it.applied as usize).max()?;
                let is_needed = |copy| {
                    let mut entries = all().flat_map(|it| it.log.entries().iter().skip(newest));
                    rules.asks_the_demoted || entries.any(|it| it.layout.is_contender(copy))
                };
                require((0..3).all(|copy| answers[copy].is_some() || !is_needed(copy)))?;
                let (term, best) = (all().map(|it| it.term).max()?, all().max_by_key(|it| it.log.end())?);
                self.disks[me].term = term;
                if best.log.end() > own.log.end() {
                    self.disks[me] =
                        Disk { term, log: best.log, applied: own.applied.clamp(best.applied, best.log.last) };
                }
                self.phases[me] = Phase::Follows;
            }
            _ => return None,
        }
        let (term, last) =
            (self.disks.iter().map(|it| it.term).max()?, self.disks.iter().map(|it| it.log.last).max()?);
        (term < MAX_TERM || last as usize + 1 < MAX_ENTRIES).then_some(self)
    }

    fn play(self, rules: Rules, steps: &[(usize, Step)]) -> Self {
        steps
            .iter()
            .fold(self, |world, &(me, step)| world.after(rules, me, step).expect("the step is allowed"))
    }

    /// Whether any run of the `running` copies gets to the `goal`.
    fn can_reach(self, rules: Rules, running: &[usize], goal: impl Fn(&Self) -> bool) -> bool {
        let mut steps = Vec::new();
        for &me in running {
            let layouts =
                (0..3).flat_map(|it| [Layout::Demoted(it), Layout::Learner(it)]).chain([Layout::AllVote]);
            let mut own = Vec::from_iter(layouts.map(Step::Propose).chain([Step::Save]));
            own.extend((running.len() == 3).then_some(Step::Recover(None)));
            own.push(Step::Reboot { is_old: true });
            for &to in running.iter().filter(|&&it| it != me) {
                own.extend([
                    Step::Win(to),
                    Step::Recover(Some(to)),
                    commit(to),
                    Step::Append { to, is_answered: false },
                ]);
            }
            steps.extend(own.into_iter().map(|step| (me, step)));
        }
        let (mut seen, mut open) = (HashSet::new(), VecDeque::from([self]));
        while let Some(world) = open.pop_front() {
            if goal(&world) {
                return true;
            }
            let next = steps.iter().filter_map(|&(me, step)| world.after(rules, me, step));
            open.extend(next.filter(|it| *it != world && seen.insert(it.digest())));
        }
        println!("{} states", seen.len());
        false
    }

    /// The states themselves would take gigabytes.
    fn digest(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(self)
    }
}

fn commit(to: usize) -> Step {
    Step::Append { to, is_answered: true }
}

const TODAY: Rules = Rules { counts_the_demoted: false, asks_the_demoted: false, demotes_in_one_step: false };
const ANY_TWO: Rules = Rules { counts_the_demoted: true, ..TODAY };

fn after_demotion(rules: Rules) -> World {
    let change = |layout| [(S, Step::Propose(layout)), (S, commit(B)), (S, commit(B))];
    World::new(true).play(rules, &[Layout::Demoted(A as u8), Layout::Learner(A as u8)].map(change).concat())
}

/// Whether S goes on with A while B is dead, and whether it goes on with B after a reboot while A is dead.
fn serves(rules: Rules) -> (bool, bool) {
    let start = World { may_save: false, ..after_demotion(rules) };
    let has_written = |world: &World| world.acknowledged.last > start.acknowledged.last;
    let rebooted = start.play(rules, &[(S, Step::Reboot { is_old: false })]);
    (start.can_reach(rules, &[S, A], has_written), rebooted.can_reach(rules, &[S, B], has_written))
}

fn can_lose(rules: Rules, has_old_disk: bool) -> bool {
    World::new(has_old_disk).can_reach(rules, &[S, B, A], |world| world.has_lost)
}

#[test]
fn the_rules_lose_nothing_to_one_old_disk_and_survive_a_reboot_beside_a_dead_store() {
    assert!(!can_lose(TODAY, true));
    assert_eq!(serves(TODAY), (false, true));
}

#[test]
fn going_on_with_a_demoted_copy_loses_writes_to_one_old_disk() {
    assert_eq!(serves(ANY_TWO), (true, true));
    assert!(can_lose(ANY_TWO, true) && !can_lose(ANY_TWO, false));
}

#[test]
fn going_on_with_a_demoted_copy_is_safe_if_every_reboot_waits_for_a_dead_store() {
    let rules = Rules { asks_the_demoted: true, ..ANY_TWO };
    assert!(!can_lose(rules, true));
    assert_eq!(serves(rules), (true, false));
}

#[test]
fn a_demotion_in_one_step_loses_writes_to_one_old_disk() {
    assert!(can_lose(Rules { demotes_in_one_step: true, ..TODAY }, true));
}

/// This holds whatever S and A do in between, since B takes no part and S forgets it.
#[test]
fn a_harmless_reboot_looks_the_same_as_an_old_disk_that_has_gone_on_with_a_demoted_copy() {
    let start = after_demotion(ANY_TWO).play(ANY_TWO, &[(S, Step::Save)]);
    let harmless = start.play(ANY_TWO, &[(S, Step::Reboot { is_old: false })]);
    let harmful =
        start.play(ANY_TWO, &[(S, Step::Win(A)), (S, commit(A)), (S, Step::Reboot { is_old: true })]);
    let view = |world: World| [S, B].map(|copy| (world.disks[copy], world.phases[copy]));
    assert_eq!(view(harmless), view(harmful));
    let go_on = [(S, Step::Recover(Some(B))), (B, Step::Win(S)), (B, commit(S))];
    assert_eq!([harmless, harmful].map(|world| world.play(ANY_TWO, &go_on).has_lost), [false, true]);
}

/// The search above lets a leader propose this at any moment, whatever the learner holds, and loses nothing.
#[test]
fn a_vote_that_is_given_back_before_its_copy_has_caught_up_outlasts_the_partner() {
    let promotion = [(S, Step::Propose(Layout::AllVote)), (S, commit(B))];
    let start = World { may_save: false, ..after_demotion(TODAY).play(TODAY, &promotion) };
    assert_eq!(start.disks[A].log.last, 0);
    assert!(start.can_reach(TODAY, &[S, A], |world| world.acknowledged.last > start.acknowledged.last));
    assert!(!World { may_save: true, ..start }.can_reach(TODAY, &[S, B, A], |world| world.has_lost));
}
