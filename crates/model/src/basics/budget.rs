//! A node's one budget for the bytes that its work holds, beside its caches. See `journal/one-budget.md`.
//!
//! Work takes a [`Grant`] from its space's [`Account`], and gives the bytes back by dropping that. They count at four levels: the
//! node, their [`Kind`], that kind in a range of spaces, which stands in for a shard, and that kind in the space. Each level has a
//! smaller limit than the last. The larger a grant, the more of each it must leave free, so small work passes large.
//!
//! Work that gets none lets go of what it holds of that kind, and makes a [`Claim`]. The oldest claim of each kind may overdraw,
//! one at a time. So nothing starves, no kind waits for another to end, and work of any size gets through.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::SpaceHash;

/// Work that holds one kind waits only for later ones, or lets go when it has waited long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Events whose handlers have begun.
    Events,
    /// What unfinished runs have loaded, if that is much and their lane's cache has no room for it.
    Loads,
    /// What handlers have made, until their waves have been accepted.
    Runs,
    /// Results of queries, until the state that they tell of has committed.
    Answers,
    /// Derived values and rows of indexes, until their waves have been accepted.
    Values,
    /// What builds of indexes have loaded and made.
    Builds,
    /// A store's answers to clients' reads, until a link or the node's own gateway has them.
    Reads,
    /// Answers for clients, until their connections have had their turn.
    Replies,
    /// What leaders have written, until it has been applied.
    Writes,
    /// Bodies of programs' requests, until they have been sent.
    Requests,
}

const KINDS: usize = Kind::Requests as usize + 1;
const RANGES: usize = 16;
/// One part in so many of the budget is the limit of the node, of a kind, of a range and of a space.
const PARTS: [usize; 4] = [1, 2, 4, 5];
const SMALLEST_CLASS: usize = 1 << 10;
/// With each doubling of its size, a grant leaves one more such part of each limit to smaller ones.
const PARTS_FOR_CLASSES: usize = 48;
const PETTY_BYTES: usize = 8 << 10;

/// Sizes that round up to the same power of two wait in one line.
pub fn class_of(bytes: usize) -> u32 {
    bytes.div_ceil(SMALLEST_CLASS).next_power_of_two().ilog2()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A clone is the same budget.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    bytes: usize,
    used: AtomicUsize,
    kinds: [OfKind; KINDS],
}

#[derive(Debug, Default)]
struct OfKind {
    used: AtomicUsize,
    by_range: [AtomicUsize; RANGES],
    is_overdrawn: AtomicBool,
    /// A bit for each class that has a line.
    awaited_classes: AtomicUsize,
    lines: Mutex<Lines>,
}

/// Each claim has a number that tells its age.
type Line = VecDeque<(u64, Weak<Wish>)>;

#[derive(Debug, Default)]
struct Lines {
    /// By class and range.
    claims: BTreeMap<(u32, usize), Line>,
    made: u64,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Shared { bytes, ..Shared::default() }))
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes
    }

    /// Without overdrafts.
    pub fn used(&self) -> usize {
        self.0.used.load(Relaxed)
    }

    /// What a space may hold of a kind without a grant, as an open space takes about as much anyway. So most events need none.
    pub fn petty_bytes(&self) -> usize {
        PETTY_BYTES.min(self.0.bytes / PETTY_BYTES)
    }

    pub fn account(&self, space: SpaceHash) -> Account {
        let range = (space >> (SpaceHash::BITS - RANGES.ilog2())) as usize;
        Account(Arc::new(OfSpace { budget: self.clone(), range, used: Default::default() }))
    }

    pub fn is_awaited(&self, kind: Kind) -> bool {
        self.0.kinds[kind as usize].awaited_classes.load(Relaxed) != 0
    }

    /// Meets the claims that fit. Dropping a grant does not, so whoever waits calls this now and then.
    pub fn serve(&self) {
        self.0.kinds.iter().filter(|kind| kind.awaited_classes.load(Relaxed) != 0).for_each(OfKind::serve);
    }
}

impl OfKind {
    fn serve(&self) {
        let claims = &mut lock(&self.lines).claims;
        loop {
            let mut fronts = Vec::new();
            claims.retain(|key, line| {
                let mut at = 0;
                while let Some((_, wish)) = line.get(at) {
                    match wish
                        .upgrade()
                        .map(|wish| (wish.account.levels_with_room(wish.kind, wish.bytes), wish))
                    {
                        Some(([true, true, true, true], wish)) => wish.meet(false),
                        // One that only its own space's share keeps waiting holds up no other.
                        Some(([true, true, true, false], _)) => {
                            at += 1;
                            continue;
                        }
                        Some(_) => break,
                        None => {}
                    }
                    line.remove(at);
                }
                fronts.extend(line.front().map(|(number, _)| (*number, *key)));
                !line.is_empty()
            });
            let oldest = fronts.into_iter().min().filter(|_| !self.is_overdrawn.load(Relaxed));
            let Some((_, wish)) = oldest.and_then(|(_, key)| claims.get_mut(&key)?.pop_front()) else {
                break;
            };
            wish.upgrade().inspect(|wish| wish.meet(true));
        }
        self.awaited_classes.store(claims.keys().fold(0, |bits, (class, _)| bits | 1 << class), Relaxed);
    }
}

/// One space's part in a budget. A clone is the same account.
#[derive(Clone, Debug)]
pub struct Account(Arc<OfSpace>);

#[derive(Debug)]
struct OfSpace {
    budget: Budget,
    range: usize,
    used: [AtomicUsize; KINDS],
}

impl Account {
    fn of_kind(&self, kind: Kind) -> &OfKind {
        &self.0.budget.0.kinds[kind as usize]
    }

    fn levels(&self, kind: Kind) -> [&AtomicUsize; 4] {
        let (OfSpace { budget, range, used }, of_kind) = (&*self.0, self.of_kind(kind));
        [&budget.0.used, &of_kind.used, &of_kind.by_range[*range], &used[kind as usize]]
    }

    fn levels_with_room(&self, kind: Kind, bytes: usize) -> [bool; 4] {
        self.levels_with_room_as(class_of(bytes), kind, bytes)
    }

    fn levels_with_room_as(&self, class: u32, kind: Kind, bytes: usize) -> [bool; 4] {
        let levels = self.levels(kind);
        std::array::from_fn(|at| {
            let limit = self.0.budget.bytes() / PARTS[at];
            levels[at].load(Relaxed) + bytes + limit / PARTS_FOR_CLASSES * class as usize <= limit
        })
    }

    /// For work that cannot get in line, and [sets](Grant::set) its grant. Other kinds may be waiting for it, so they give way to
    /// it. A level that holds nothing has room for any size.
    pub fn has_room_in_kind(&self, kind: Kind, class: u32, bytes: usize) -> bool {
        let levels = self.levels_with_room_as(class, kind, bytes).into_iter().zip(self.levels(kind));
        levels.skip(1).all(|(has_room, used)| has_room || used.load(Relaxed) == 0)
    }

    /// Takes the bytes if they [have room in their kind](Self::has_room_in_kind), as those of that class would.
    pub fn take_ahead(&self, kind: Kind, class: u32, bytes: usize) -> Option<Grant> {
        let mut grant = self.has_room_in_kind(kind, class, bytes).then(|| self.empty(kind))?;
        grant.set(bytes);
        Some(grant)
    }

    pub fn empty(&self, kind: Kind) -> Grant {
        Grant { account: self.clone(), kind, bytes: 0, is_overdraft: false }
    }

    pub fn take(&self, kind: Kind, bytes: usize) -> Option<Grant> {
        let mut grant = self.empty(kind);
        grant.cover(bytes).then_some(grant)
    }

    /// Gets in line for the most bytes of the class. Once they are granted, `token` can be taken from the bell.
    pub fn claim(&self, kind: Kind, class: u32, bell: &Bell, token: u64) -> Claim {
        let (account, bytes, bell) = (self.clone(), SMALLEST_CLASS << class, bell.clone());
        let wish = Arc::new(Wish { account, kind, bytes, bell, token, grant: Mutex::default() });
        let of_kind = self.of_kind(kind);
        let Lines { claims, made } = &mut *lock(&of_kind.lines);
        *made += 1;
        claims.entry((class, self.0.range)).or_default().push_back((*made, Arc::downgrade(&wish)));
        of_kind.awaited_classes.fetch_or(1 << class, Relaxed);
        Claim(wish)
    }
}

/// Bytes that have been taken from a budget. Dropping it gives them back.
#[derive(Debug)]
#[must_use]
pub struct Grant {
    account: Account,
    kind: Kind,
    bytes: usize,
    /// It counts at no level, and may grow as far as its work's own limits allow.
    is_overdraft: bool,
}

impl Grant {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn kind(&self) -> Kind {
        self.kind
    }

    pub fn is_overdraft(&self) -> bool {
        self.is_overdraft
    }

    /// Grows to at least so many bytes, if they fit and no claim comes first.
    pub fn cover(&mut self, bytes: usize) -> bool {
        if bytes <= self.bytes {
            return true;
        }
        if !self.is_overdraft {
            let (class, of_kind) = (class_of(bytes), self.account.of_kind(self.kind));
            if of_kind.awaited_classes.load(Relaxed).trailing_zeros() <= class {
                of_kind.serve();
            }
            if self.account.levels_with_room_as(class, self.kind, bytes - self.bytes).contains(&false) {
                return false;
            }
        }
        self.set(bytes);
        true
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        self.set(bytes.min(self.bytes));
    }

    /// Takes over the bytes of another of its account and kind. Neither may be an overdraft.
    pub fn absorb(&mut self, mut other: Self) {
        debug_assert!(!self.is_overdraft && !other.is_overdraft && self.kind == other.kind);
        self.bytes += std::mem::take(&mut other.bytes);
    }

    /// Whether they fit or not, for bytes that are there already. Their holder must [`Self::cover`] them before it makes more.
    pub fn set(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        if change != 0 && !self.is_overdraft {
            self.account.levels(self.kind).iter().for_each(|level| _ = level.fetch_add(change, Relaxed));
        }
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.set(0);
        if self.is_overdraft {
            self.account.of_kind(self.kind).is_overdrawn.store(false, Relaxed);
        }
    }
}

/// A place in line, which is given up by dropping it.
#[derive(Debug)]
pub struct Claim(Arc<Wish>);

#[derive(Debug)]
struct Wish {
    account: Account,
    kind: Kind,
    bytes: usize,
    bell: Bell,
    token: u64,
    grant: Mutex<Option<Grant>>,
}

impl Wish {
    fn meet(&self, is_overdraft: bool) {
        let mut grant = self.account.empty(self.kind);
        grant.is_overdraft = is_overdraft;
        self.account.of_kind(self.kind).is_overdrawn.fetch_or(is_overdraft, Relaxed);
        grant.set(self.bytes);
        *lock(&self.grant) = Some(grant);
        lock(&self.bell.0).push(self.token);
    }
}

impl Claim {
    /// Gives the grant once, if it has come.
    pub fn take(&self) -> Option<Grant> {
        lock(&self.0.grant).take()
    }
}

/// Tells a thread which of its claims have been met, by whichever thread.
#[derive(Clone, Debug, Default)]
pub struct Bell(Arc<Mutex<Vec<u64>>>);

impl Bell {
    pub fn has_claims(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn take_tokens(&self) -> Vec<u64> {
        std::mem::take(&mut lock(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;
    const BYTES: usize = 240 * MIB;

    /// They go round the ranges.
    fn space(budget: &Budget, number: u64) -> Account {
        budget.account(number << 60)
    }

    fn take_all(accounts: impl IntoIterator<Item = Account>, kind: Kind, bytes: usize) -> Vec<Grant> {
        accounts.into_iter().flat_map(|it| std::iter::from_fn(move || it.take(kind, bytes))).collect()
    }

    fn fill(budget: &Budget, kind: Kind, bytes: usize) -> Vec<Grant> {
        take_all((0..100).map(|number| space(budget, number)), kind, bytes)
    }

    #[test]
    fn no_space_range_or_kind_takes_it_all_and_dropped_grants_give_all_back() {
        let budget = Budget::new(BYTES);
        let mut grants = take_all([space(&budget, 0)], Kind::Runs, 1_000);
        assert_eq!(budget.used().div_ceil(MIB), BYTES / 5 / MIB);
        grants.extend(take_all((0..9).map(|_| space(&budget, 0)), Kind::Runs, 1_000));
        assert_eq!(budget.used().div_ceil(MIB), BYTES / 4 / MIB);
        grants.extend(fill(&budget, Kind::Runs, 1_000));
        assert_eq!(budget.used().div_ceil(MIB), BYTES / 2 / MIB);
        grants.extend([Kind::Events, Kind::Values].into_iter().flat_map(|kind| fill(&budget, kind, 1_000)));
        assert_eq!(budget.used().div_ceil(MIB), BYTES / MIB);
        drop(grants);
        assert_eq!(budget.used(), 0);
    }

    #[test]
    fn smaller_work_passes_what_waits_for_more_even_in_the_same_space() {
        let (budget, bell) = (Budget::new(BYTES), Bell::default());
        let account = space(&budget, 0);
        let mut held = Vec::new();
        for bytes in [8 * MIB, 256 << 10, 16 << 10, 500] {
            let own = take_all([account.clone()], Kind::Runs, bytes);
            assert!(!own.is_empty(), "{bytes} bytes fit");
            let claims = [(); 2].map(|()| account.claim(Kind::Runs, class_of(bytes), &bell, 0));
            held.push((own, fill(&budget, Kind::Runs, bytes), claims));
        }
    }

    #[test]
    fn what_comes_free_goes_to_the_claims_in_their_order_and_not_to_newcomers() {
        let (budget, bell) = (Budget::new(BYTES), Bell::default());
        let mut grants = fill(&budget, Kind::Runs, MIB);
        let claim = |token| space(&budget, 15).claim(Kind::Runs, class_of(MIB), &bell, token);
        let mut claims = Vec::from_iter((0..5).map(claim));
        budget.serve();
        assert_eq!(bell.take_tokens(), [0], "one overdraws");
        claims.remove(1);
        grants.truncate(grants.len() - 2);
        assert!(space(&budget, 14).take(Kind::Runs, MIB).is_none());
        assert_eq!(bell.take_tokens(), [2, 3]);
        drop(claims);
        budget.serve();
        assert!(!bell.has_claims() && !budget.is_awaited(Kind::Runs));
        assert_eq!(budget.used(), grants.len() * MIB);
    }

    #[test]
    fn a_space_at_its_share_holds_up_no_claim_behind_its_own() {
        let (budget, bell) = (Budget::new(BYTES), Bell::default());
        let greedy = space(&budget, 0);
        let _grants = take_all([greedy.clone()], Kind::Runs, MIB);
        let accounts = [&greedy, &greedy, &space(&budget, 0)];
        let _claims = [0, 1, 2].map(|at| accounts[at].claim(Kind::Runs, class_of(MIB), &bell, at as u64));
        budget.serve();
        assert_eq!(bell.take_tokens(), [2, 0]);
    }

    #[test]
    fn work_of_any_size_gets_through_one_at_a_time_whatever_the_others_hold() {
        let (budget, bell) = (Budget::new(BYTES), Bell::default());
        let _others = [Kind::Events, Kind::Runs, Kind::Answers].map(|kind| fill(&budget, kind, 1_000));
        let claim = |token| space(&budget, token).claim(Kind::Values, class_of(2 * BYTES), &bell, token);
        for (token, claim) in (0..).zip([0, 1, 2].map(claim)) {
            budget.serve();
            assert_eq!(bell.take_tokens(), [token]);
            assert!(claim.take().unwrap().cover(8 * BYTES));
        }
    }
}
