//! Where in memory the last events of a space and of a program found their data, so that the next fetches it all at once.
//!
//! An event follows over a hundred pointers into memory that the processor's caches have lost, one after another. Fetched side by side,
//! each takes a tenth of the time. A *trail* has their addresses, which are only ever prefetched and never read. So one that is out of date
//! costs a little time, and nothing that a core does depends on it. See `journal/trails.md`.

use std::cell::{Cell, RefCell};
use std::hash::Hash;
use std::ptr;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::prefetch::{LINE, prefetch, prefetch_line};
use crate::{HashMap, Name};

const SPANS: usize = 40;
const PASSING_SPANS: usize = 6;
/// Most of a trail is the same for every event. So that is noted only in a *survey*: by the first two events, and then after so many fetches.
const FETCHES_PER_SURVEY: u8 = 4;
const MOST_LINES: usize = 64;
/// With fewer, more trails would take each other's places.
const PLACES_PER_TRAIL: usize = 8;
const FIRST_PLACES: usize = 1024;
/// What a trail has fetched is still there after this many others.
const STILL_FETCHED: u32 = 56;
/// Where programs' memory lies on the usual systems.
const ADDRESSES: std::ops::Range<u64> = 1 << 32..1 << 47;
/// An address that is this near to one of the program's constants is of another, which all spaces share.
const PROGRAM_BYTES: usize = 128 << 20;
static A_CONSTANT: u8 = 1;
const COUNTS_BYTES: usize = 24;

/// Who will probably use a value again.
#[derive(Clone, Copy, PartialEq)]
pub enum Needed {
    /// Any event of the space that was last followed.
    BySpace,
    /// Any event of the program that was last followed.
    ByProgram,
    /// The space's next event, which may well replace it.
    OnceBySpace,
    /// The same for the program.
    OnceByProgram,
}

/// Adjacent cache lines: the number of the first, their count in a byte, and in the lowest byte how many surveys they outlast.
#[derive(Clone, Copy)]
struct Span(u64);

impl Span {
    /// In the lowest byte, until a second survey has found it too. What only one event has used is not worth a fetch.
    const UNPROVED: u64 = 0x80;

    fn new(address: usize, bytes: usize, surveys: u64) -> Self {
        let lines = (address % LINE + bytes).div_ceil(LINE).min(MOST_LINES);
        Self(((address / LINE) as u64) << 16 | (lines as u64) << 8 | surveys)
    }

    fn lines(self) -> std::ops::Range<usize> {
        let first = (self.0 >> 16) as usize;
        first..first + usize::from((self.0 >> 8) as u8)
    }

    fn is_proved(self) -> bool {
        self.0 & Self::UNPROVED == 0
    }

    fn surveys(self) -> u64 {
        self.0 % Self::UNPROVED
    }

    fn fetch(self) {
        self.lines().for_each(|line| prefetch_line(ptr::without_provenance(line * LINE)));
    }
}

#[repr(C)]
struct Trail {
    key: u64,
    followed_at: u32,
    /// How many fetches are left until the next survey. `NEW` before the first.
    fetches_left: u8,
    len: u8,
    next: u8,
    /// How many passing spans have been noted since the last fetch. The last few are kept.
    passed: u8,
    passing: [Span; PASSING_SPANS],
    spans: [Span; SPANS],
}

impl Trail {
    const NEW: u8 = u8::MAX;

    fn new(key: u64, followed_at: u32) -> Self {
        let (passing, spans) = ([Span(0); _], [Span(0); _]);
        Self { key, followed_at, fetches_left: Self::NEW, len: 0, next: 0, passed: 0, passing, spans }
    }

    fn is_surveyed(&self) -> bool {
        matches!(self.fetches_left, 0 | Self::NEW)
    }

    fn fetch(&mut self) {
        prefetch(self);
        let passed = usize::from(std::mem::take(&mut self.passed)).min(PASSING_SPANS);
        let proved = self.spans[..self.len.into()].iter().filter(|span| span.is_proved());
        proved.chain(&self.passing[..passed]).for_each(|span| span.fetch());
        self.fetches_left = match self.fetches_left {
            Self::NEW => 0,
            0 => FETCHES_PER_SURVEY - 1,
            left => left - 1,
        };
        if self.is_surveyed() {
            self.age();
        }
    }

    fn age(&mut self) {
        let mut kept = 0;
        for at in 0..self.len.into() {
            let span = self.spans[at];
            self.spans[kept] = Span(span.0 - 1);
            kept += usize::from(span.surveys() > 1);
        }
        (self.len, self.next) = (kept as u8, 0);
    }

    fn add(&mut self, span: Span) {
        let len = self.len as usize;
        let is_same = |other: &Span| (other.0 ^ span.0) >> 16 == 0;
        // Notes mostly come in the same order as the last time.
        let at = match self.spans[..len].get(usize::from(self.next)) {
            Some(next) if is_same(next) => self.next.into(),
            _ => self.spans[..len].iter().position(is_same).unwrap_or(len),
        };
        self.next = at as u8 + 1;
        if at < len {
            let old = self.spans[at];
            let is_of_this_survey = old.surveys() == span.surveys();
            self.spans[at].0 =
                old.0.max(span.0) & !0xff | if is_of_this_survey { old } else { span }.0 & 0xff;
        } else if at < SPANS {
            // A new trail has nothing else to go by.
            let doubt = if self.fetches_left == Self::NEW { 0 } else { Span::UNPROVED };
            (self.spans[at], self.len) = (Span(span.0 | doubt), self.len + 1);
        }
    }

    fn add_passing(&mut self, span: Span) {
        let count = usize::from(self.passed);
        self.passing[count % PASSING_SPANS] = span;
        self.passed = if count + 1 < 2 * PASSING_SPANS { count + 1 } else { PASSING_SPANS } as u8;
    }
}

struct Trails {
    /// By the low bits of their keys.
    places: Vec<Option<Box<Trail>>>,
    count: usize,
    most: usize,
    /// Where the last trail was taken for another key.
    hand: usize,
    clock: u32,
    /// The keys of the space and the program that were last followed, and of those last expected.
    followed: [u64; 2],
    expected: [u64; 2],
}

impl Trails {
    fn new(bytes: usize) -> Self {
        let most = (bytes / (size_of::<Trail>() + 2 * PLACES_PER_TRAIL * size_of::<usize>())).max(2);
        let places = Vec::from_iter((0..FIRST_PLACES).map(|_| None));
        Self { places, count: 0, most, hand: 0, clock: 0, followed: [0; 2], expected: [0; 2] }
    }

    fn place(&mut self, key: u64) -> &mut Option<Box<Trail>> {
        let at = key as usize & (self.places.len() - 1);
        &mut self.places[at]
    }

    fn follow(&mut self, which: usize, key: u64) {
        self.followed[which] = key;
        let now = self.clock;
        let (is_new, is_surveyed) = match self.place(key) {
            Some(trail) if trail.key != key => {
                **trail = Trail::new(key, now);
                (true, true)
            }
            Some(trail) if now.wrapping_sub(trail.followed_at) <= STILL_FETCHED => {
                (false, trail.is_surveyed())
            }
            Some(trail) => {
                trail.followed_at = now;
                trail.fetch();
                (true, trail.is_surveyed())
            }
            None => {
                self.begin(key);
                (true, true)
            }
        };
        self.clock = now.wrapping_add(is_new.into());
        SURVEYED.with(|surveyed| surveyed[which].set(is_surveyed));
    }

    #[cold]
    fn begin(&mut self, key: u64) {
        while self.count >= self.most {
            self.hand = (self.hand + 1) % self.places.len();
            self.count -= usize::from(self.places[self.hand].take().is_some());
        }
        if self.count * PLACES_PER_TRAIL > self.places.len() {
            let doubled = Vec::from_iter((0..2 * self.places.len()).map(|_| None));
            for trail in std::mem::replace(&mut self.places, doubled).into_iter().flatten() {
                let key = trail.key;
                *self.place(key) = Some(trail);
            }
        }
        self.count += 1;
        *self.place(key) = Some(Box::new(Trail::new(key, self.clock)));
    }
}

thread_local! {
    static TRAILS: RefCell<Option<Trails>> = const { RefCell::new(None) };
    /// Whether the trails that were last followed take notes that last.
    static SURVEYED: [Cell<bool>; 2] = const { [const { Cell::new(false) }; 2] };
}

#[inline]
fn with_trails(step: impl FnOnce(&mut Trails)) {
    TRAILS.with_borrow_mut(|trails| trails.as_mut().map(step));
}

fn key_of(space: u64, program: &str) -> u64 {
    xxh3_64_with_seed(program.as_bytes(), space)
}

/// Has this thread keep trails, in this much memory at most. On other threads, all else here does nothing.
pub fn keep(bytes: usize) {
    TRAILS.set(Some(Trails::new(bytes)));
}

/// Fetches what the space's last events needed. Notes are of this space from now on.
pub fn follow(space: &Name) {
    with_trails(|trails| {
        let key = space.space_hash();
        if trails.followed[0] != key {
            trails.followed[1] = 0;
            SURVEYED.with(|surveyed| surveyed[1].set(false));
            trails.follow(0, key);
        }
    });
}

/// The same for one of that space's programs.
pub fn follow_program(program: &str) {
    with_trails(|trails| trails.follow(1, key_of(trails.followed[0], program)));
}

/// Fetches the trails themselves, in two steps. So it is best called two events ahead.
pub fn expect(space: &Name, program: &str) {
    with_trails(|trails| {
        let keys = [space.space_hash(), key_of(space.space_hash(), program)];
        for (key, earlier) in keys.into_iter().zip(std::mem::replace(&mut trails.expected, keys)) {
            prefetch(trails.place(key));
            trails.place(earlier).as_deref().into_iter().for_each(prefetch);
        }
    });
}

impl Needed {
    /// Whether a note would be taken now.
    #[inline]
    pub fn is_noted(self) -> bool {
        match self {
            Self::BySpace => SURVEYED.with(|surveyed| surveyed[0].get()),
            Self::ByProgram => SURVEYED.with(|surveyed| surveyed[1].get()),
            Self::OnceBySpace | Self::OnceByProgram => true,
        }
    }

    #[inline]
    pub fn note<T: ?Sized>(self, value: &T) {
        if size_of_val(value) > 0 && self.is_noted() {
            self.note_at(ptr::from_ref(value).addr(), size_of_val(value));
        }
    }

    /// For the value of an `Arc`, whose counts lie before it.
    #[inline]
    pub fn note_shared<T>(self, value: &T) {
        let counts = size_of::<[usize; 2]>();
        if self.is_noted() {
            self.note_at(ptr::from_ref(value).addr().saturating_sub(counts), counts + size_of::<T>());
        }
    }

    /// For a container that hides its memory: the first `bytes` of each part that it points to.
    #[inline]
    pub fn note_parts<T>(self, container: &T, bytes: usize) {
        if self.is_noted() {
            pointers_in(container).for_each(|address| self.note_at(address, bytes));
        }
    }

    /// For one that shows only its `content`, but also counts its copies somewhere.
    #[inline]
    pub fn note_counted<T>(self, container: &T, content: &[u8]) {
        if self.is_noted() {
            let others = pointers_in(container).filter(|&address| address != content.as_ptr().addr());
            others.for_each(|address| self.note_at(address, COUNTS_BYTES));
            self.note(content);
        }
    }

    /// Looks a key up, and notes what that reads.
    #[inline]
    pub fn get<'a, K: Hash + Eq, V>(self, table: &'a HashMap<K, V>, key: &K) -> Option<&'a V> {
        let (key, value) = table.get_key_value(key)?;
        self.note_entry(table, key, size_of::<(K, V)>());
        Some(value)
    }

    /// For `part` of an entry of this size. A hash table points to the end of its entries, which a byte for each follows.
    #[inline]
    pub fn note_entry<T, P>(self, table: &T, part: &P, size: usize) {
        if !self.is_noted() {
            return;
        }
        let address = ptr::from_ref(part).addr();
        for end in pointers_in(table).filter(|&end| end > address) {
            let place = (end - address - 1) / size;
            self.note_at(end + place, 16);
            self.note_at(end - (place + 1) * size, size);
        }
    }

    fn note_at(self, address: usize, bytes: usize) {
        // A survey may fall on a follow that runs no event, and those are more common for a space.
        let (which, surveys) = match self {
            Self::BySpace => (0, 3),
            Self::ByProgram => (1, 2),
            Self::OnceBySpace => (0, 0),
            Self::OnceByProgram => (1, 0),
        };
        with_trails(|trails| {
            let (key, span) = (trails.followed[which], Span::new(address, bytes, surveys));
            if let Some(trail) = trails.place(key).as_mut().filter(|trail| trail.key == key) {
                if surveys > 0 { trail.add(span) } else { trail.add_passing(span) }
            }
        });
    }
}

/// The words of a value that may be addresses.
#[inline]
fn pointers_in<T>(value: &T) -> impl Iterator<Item = usize> {
    (0..size_of::<T>() / size_of::<usize>()).map(move |at| word_of(value, at)).filter(|&word| {
        ADDRESSES.contains(&(word as u64)) && word.abs_diff(ptr::from_ref(&A_CONSTANT).addr()) > PROGRAM_BYTES
    })
}

/// Rust itself may not read a value's padding.
#[inline]
#[cfg(target_arch = "x86_64")]
fn word_of<T>(value: &T, at: usize) -> usize {
    assert!(at < size_of::<T>() / size_of::<usize>());
    let (place, word) = (ptr::from_ref(value).cast::<usize>().wrapping_add(at), &mut 0);
    // SAFETY: it only reads, within the value.
    unsafe {
        std::arch::asm!("mov {}, [{}]", out(reg) *word, in(reg) place, options(nostack, preserves_flags, readonly));
    }
    *word
}

/// Nothing is prefetched there.
#[cfg(not(target_arch = "x86_64"))]
fn word_of<T>(_: &T, _: usize) -> usize {
    0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(number: usize) -> Name {
        Name::new(&format!("s{number}")).unwrap()
    }

    fn follow_others() {
        (0..=STILL_FETCHED as usize).for_each(|number| follow(&name(1 + number)));
        with_trails(|trails| trails.clock += STILL_FETCHED);
    }

    fn is_noted(which: usize, address: usize) -> bool {
        let mut is_noted = false;
        with_trails(|trails| {
            let trail = trails.place(trails.followed[which]).as_ref().unwrap();
            let passing = trail.passing.iter().take(trail.passed.into());
            let mut spans = trail.spans[..trail.len.into()].iter().chain(passing);
            is_noted = spans.any(|span| span.lines().contains(&(address / LINE)));
        });
        is_noted
    }

    #[test]
    fn any_number_of_spaces_programs_and_notes_stay_within_the_memory() {
        const BYTES: usize = 1 << 20;
        keep(BYTES);
        let large = vec![0u8; 1 << 20];
        for number in 0..20_000 {
            follow(&name(number / 4));
            follow_program(&name(number));
            large.chunks(16 << 10).for_each(|part| Needed::ByProgram.note(part));
            assert!(is_noted(1, large.as_ptr().addr()));
        }
        with_trails(|trails| {
            assert_eq!(trails.count, trails.places.iter().flatten().count());
            let bytes = trails.count * size_of::<Trail>() + size_of_val(&*trails.places);
            assert!((BYTES / 2..=BYTES).contains(&bytes), "{bytes}");
        });
    }

    #[test]
    fn only_what_is_noted_again_stays_in_a_trail() {
        keep(1 << 20);
        let values = [[0u8; 256]; 3];
        let [lasting, _, replaced] = values.each_ref().map(|value| &value[..]);
        follow(&name(0));
        Needed::BySpace.note(replaced);
        let noted = [(); 16].map(|()| {
            Needed::BySpace.note(lasting);
            follow_others();
            follow(&name(0));
            [lasting, replaced].map(|value| is_noted(0, value.as_ptr().addr() + 255))
        });
        assert!(noted.iter().all(|[lasting, _]| *lasting));
        assert_eq!(
            noted.iter().position(|[_, replaced]| !replaced),
            Some(2 * usize::from(FETCHES_PER_SURVEY))
        );
    }

    #[test]
    fn between_surveys_only_the_last_few_passing_notes_are_taken_and_each_is_fetched_once() {
        keep(1 << 20);
        let values = vec![[0u8; 256]; 1_000];
        let is_in_trail = |at: usize| is_noted(0, values[at].as_ptr().addr() + 128);
        let come_again = || {
            follow_others();
            follow(&name(0));
            Needed::BySpace.is_noted()
        };
        assert_eq!([(); 7].map(|()| come_again()), [true, true, false, false, false, true, false]);
        Needed::BySpace.note(&values[0]);
        values[1..].iter().for_each(|value| Needed::OnceBySpace.note(value));
        assert!((0..1_000).filter(|at| is_in_trail(*at)).eq(1_000 - PASSING_SPANS..1_000));
        come_again();
        assert!(!(0..1_000).any(is_in_trail));
    }

    #[test]
    fn what_is_new_to_a_trail_is_fetched_only_once_a_later_survey_has_found_it_too() {
        let span = |line| Span::new(line * LINE, 1, 2);
        let mut trail = Trail::new(0, 0);
        let mut survey = |lines: &[usize]| {
            lines.iter().for_each(|line| trail.add(span(*line)));
            let proved = trail.spans[..trail.len.into()].iter().filter(|span| span.is_proved());
            let proved = Vec::from_iter(proved.map(|span| span.lines().start));
            trail.fetch();
            while !trail.is_surveyed() {
                trail.fetch();
            }
            proved
        };
        assert_eq!(survey(&[1, 2]), [1, 2]);
        assert_eq!(survey(&[1, 3, 3, 4]), [1, 2]);
        assert_eq!(survey(&[1, 4, 5]), [1, 4]);
        assert_eq!(survey(&[3, 4]), [1, 4]);
    }

    /// Nothing else would show that a new version of Rust has laid its tables out anew.
    #[test]
    #[cfg(target_arch = "x86_64")]
    fn the_entries_of_a_hash_table_and_the_items_of_a_queue_are_found() {
        let table = HashMap::from_iter((0..500).map(|number| (name(number), [number; 20])));
        for key in table.keys() {
            keep(1 << 20);
            follow(key);
            let value = Needed::BySpace.get(&table, key).unwrap();
            assert!(value.iter().all(|item| is_noted(0, ptr::from_ref(item).addr())));
        }
        // So large that it is mapped, as all of a node's memory is. The C library's small blocks may lie beside the constants.
        let mut queue = std::collections::VecDeque::with_capacity(1 << 20);
        queue.push_back(7u64);
        Needed::BySpace.note_parts(&queue, 8);
        assert!(is_noted(0, ptr::from_ref(&queue[0]).addr()));
    }
}
