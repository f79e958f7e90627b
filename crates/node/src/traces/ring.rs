//! The latest notes, within a bound on their memory. Writers only ever copy bytes under its lock, and wait for no reader.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_model::event::EventId;
use tidewell_model::trace::{MOST_STEPS, Note, Noted, Notes, Offspring, Search, tag_of};
use tidewell_model::{Millis, NodeId, UnixMs};

const CHUNK_BYTES: usize = 64 << 10;
/// What a chunk takes besides its notes.
const CHUNK_WEIGHT: usize = 128;

pub(crate) struct Ring {
    node: NodeId,
    most_bytes: usize,
    /// That may have moved on by the time of a commit, which takes none of it.
    has_fake_time: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    sealed: VecDeque<Arc<Chunk>>,
    sealed_bytes: usize,
    open: Chunk,
    slowest: Option<Box<(Millis, EventId)>>,
}

#[derive(Default)]
pub(super) struct Chunk {
    /// How many notes the ring had been given before its first, and after its last.
    pub numbers: std::ops::Range<u64>,
    /// Each time that notes were added: the time, their length, and their bytes.
    bytes: Vec<u8>,
}

impl Chunk {
    fn batches(&self) -> impl Iterator<Item = (UnixMs, &[u8])> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let (at, after) = rest.split_first_chunk()?;
            let (length, after) = after.split_first_chunk()?;
            let batch;
            (batch, rest) = after.split_at(u32::from_le_bytes(*length) as usize);
            Some((UnixMs::from_le_bytes(*at), batch))
        })
    }

    /// Each with the time at which it was added.
    pub fn notes(&self, tag: Option<u32>) -> impl Iterator<Item = (UnixMs, Note)> {
        self.batches().flat_map(move |(at, batch)| Notes::read(batch, tag).map(move |note| (at, note)))
    }

    fn weight(&self) -> usize {
        CHUNK_WEIGHT + self.bytes.capacity()
    }
}

impl State {
    fn seal(&mut self, most_bytes: usize) {
        let end = self.open.numbers.end;
        let mut chunk = std::mem::replace(&mut self.open, Chunk { numbers: end..end, bytes: Vec::new() });
        if chunk.bytes.is_empty() {
            return;
        }
        if chunk.bytes.len() < chunk.bytes.capacity() / 4 * 3 {
            chunk.bytes = chunk.bytes.to_vec();
        }
        self.sealed_bytes += chunk.weight();
        self.sealed.push_back(chunk.into());
        while let Some(oldest) = self.sealed.pop_front_if(|_| self.sealed_bytes > most_bytes) {
            self.sealed_bytes -= oldest.weight();
        }
    }
}

impl Ring {
    pub fn new(node: NodeId, most_bytes: usize, has_fake_time: bool) -> Self {
        Self { node, most_bytes, has_fake_time, state: Mutex::default() }
    }

    pub fn add(&self, now: UnixMs, batches: &[Notes]) {
        let state = &mut *self.state.lock();
        for Notes { bytes, count, slowest } in batches {
            let head = [&now.to_le_bytes()[..], &(bytes.len() as u32).to_le_bytes()];
            let length = head[0].len() + head[1].len() + bytes.len();
            if state.open.bytes.len() + length > state.open.bytes.capacity() {
                state.seal(self.most_bytes);
                state.open.bytes.reserve_exact(length.max(CHUNK_BYTES));
            }
            head.into_iter().chain([&bytes[..]]).for_each(|part| state.open.bytes.extend_from_slice(part));
            state.open.numbers.end += count;
            if *slowest > state.slowest {
                state.slowest.clone_from(slowest);
            }
        }
    }

    /// The slowest event since the last call, if any was slow.
    pub fn take_slowest(&self) -> Option<(Millis, EventId)> {
        self.state.lock().slowest.take().map(|it| *it)
    }

    /// Those that are left of the notes from this number on, and the number of the next note.
    pub(super) fn chunks_from(&self, number: u64) -> (Vec<Arc<Chunk>>, u64) {
        let mut state = self.state.lock();
        state.seal(self.most_bytes);
        let first = state.sealed.partition_point(|chunk| chunk.numbers.start < number);
        (state.sealed.range(first..).cloned().collect(), state.open.numbers.end)
    }

    pub fn search(&self, Search { root, only, since }: &Search) -> Vec<Noted> {
        self.steps(root, |noted| noted.at >= *since && only.as_ref().is_none_or(|id| *id == noted.step.id))
    }

    pub fn offspring(&self, Offspring { root, of }: &Offspring) -> Vec<Noted> {
        self.steps(root, |Noted { step, .. }| {
            of.contains(&step.id) || step.cause().parent().is_some_and(|parent| of.contains(parent))
        })
    }

    /// It reads the whole ring, and gives one more than [`MOST_STEPS`] if there are that many.
    fn steps(&self, root: &EventId, is_wanted: impl Fn(&Noted) -> bool) -> Vec<Noted> {
        let ((chunks, _), tag) = (self.chunks_from(0), Some(tag_of(root)));
        let notes = chunks.iter().flat_map(|chunk| chunk.notes(tag));
        let steps = notes.filter_map(|(at, note)| match note {
            Note::Step(step) | Note::Spoilt(step) => {
                let at = if self.has_fake_time { step.judged_at() } else { at };
                Some(Noted { node: self.node, at, step })
            }
            Note::Line(_) => None,
        });
        let is_of_chain = |Noted { step, .. }: &Noted| step.cause().root(&step.id) == root;
        steps.filter(is_wanted).filter(is_of_chain).take(MOST_STEPS + 1).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::Cause;
    use tidewell_model::trace::{Fact, Step};

    use super::*;

    fn add(ring: &Ring, id: &str, at: UnixMs) {
        let (address, mut notes) = (("p".parse().unwrap(), "s".into()), Notes::default());
        notes.push(&Note::Step(Step::new((id.parse().unwrap(), &Cause::NONE), 0, address, at, Fact::Posted)));
        ring.add(at, &[notes]);
    }

    fn times_of(ring: &Ring, root: &str) -> Vec<UnixMs> {
        let search = Search { root: root.parse().unwrap(), only: None, since: 0 };
        ring.search(&search).iter().map(|it| it.at).collect()
    }

    #[test]
    fn the_oldest_notes_make_way_and_a_reader_can_count_what_it_has_missed() {
        let ring = Ring::new(NodeId(1), 1 << 20, false);
        (0..100_000).for_each(|seq| add(&ring, &format!("a~{seq}"), seq));
        assert_eq!((times_of(&ring, "a~7"), times_of(&ring, "a~99999")), (vec![], vec![99_999]));
        let (chunks, next) = ring.chunks_from(0);
        let kept = chunks.iter().flat_map(|chunk| chunk.notes(None)).count() as u64;
        assert_eq!((next, chunks[0].numbers.start + kept), (100_000, 100_000));
        assert!((900_000..=1 << 20).contains(&chunks.iter().map(|it| it.weight()).sum::<usize>()));
        assert!(ring.chunks_from(next).0.is_empty());
    }

    #[test]
    fn a_chain_with_the_same_tag_is_not_mistaken_and_searches_displace_next_to_nothing() {
        let ring = Ring::new(NodeId(1), 1 << 20, false);
        add(&ring, "a~1", 0);
        for at in 1..2_000 {
            add(&ring, "b~1", at);
            assert_eq!(times_of(&ring, "a~1"), [0]);
        }
    }
}
