//! Puts a guest's memory back as it was, at a cost in proportion to what was written.
//!
//! `hot/barrier.rs` sees to it that each of the guest's writes has the byte of its card set in a table at
//! address 0, and the host marks its own writes. That holds even if a program takes over the engine,
//! for WebAssembly cannot change its code. Such a program could write to the table, but that marks one
//! of the table's own cards, and clearing that marks a lower one, down to card 0, which marks itself.
//! So either every written card is marked, or one of the table's is, and the memory is thrown away.
//!
//! The guest can stop between a write and its mark in two ways: wasmtime checks the epoch before it fills
//! a range of marks, and on some processors a store across the memory's end writes a part before it traps.
//! A machine whose run is dropped after a yield, or ends with that trap, is thrown away too.

use tidewell_model::prefetch::prefetch;
use tidewell_model::trail::Needed;
use wide::u8x16;

use super::WASM_PAGE;
use crate::abi::{CARD_SHIFT, CARD_TABLE_BYTES, MARK_WINDOW, STACK_BYTES};
use crate::vectors::with_wide_vectors;

pub const CARD: usize = 1 << CARD_SHIFT;
pub type Card = [u8; CARD];
/// Between two calls nothing below this matters.
pub const HEAP_START: usize = CARD_TABLE_BYTES + STACK_BYTES;
/// A mark also covers this much of the next card: the rest of a window, and the longest write.
const OVERHANG: usize = MARK_WINDOW as usize + 16;
/// The grain of a snapshot.
const BLOCK: usize = 32;
/// The table is searched this many cards at a time, and where there are marks, a group at a time.
const STRETCH: usize = WASM_PAGE / CARD;
const GROUP: usize = u64::BITS as usize;
/// So many cards are found before any is copied, so that their lines are fetched side by side.
const BATCH: usize = 64;
const _: () = assert!(CARD_TABLE_BYTES.is_multiple_of(CARD * GROUP));

/// The guest wrote to the card table, so what else it wrote is unknown.
#[derive(Debug, PartialEq, Eq)]
pub struct Tampered;

/// Writes to the guest's memory on the host's behalf. `None` if the range is not in it.
pub fn write(memory: &mut [u8], at: usize, bytes: &[u8]) -> Option<()> {
    memory.get_mut(at..at + bytes.len())?.copy_from_slice(bytes);
    memory[at / CARD..=(at + bytes.len()) / CARD].fill(1);
    Some(())
}

/// Puts back all that is marked, from `original`, which gives a card by its number. Returns how many bytes that took.
pub fn reset<'a>(memory: &mut [u8], original: impl Fn(usize) -> &'a Card) -> Result<usize, Tampered> {
    let (mut batch, mut count) = ([0; BATCH], 0);
    with_wide_vectors(
        #[inline(always)]
        || {
            each_marked(
                memory,
                #[inline(always)]
                |memory, card| {
                    batch[count % BATCH] = card;
                    count += 1;
                    if count % BATCH == 0 {
                        put_back(memory, &batch, &original);
                    }
                },
            )?;
            put_back(memory, &batch[..count % BATCH], &original);
            Ok(())
        },
    )?;
    // A range that ends with the memory marks the card after it.
    memory[memory_cards(memory.len())] = 0;
    Ok(count * CARD)
}

#[inline(always)]
fn put_back<'a>(memory: &mut [u8], cards: &[usize], original: &impl Fn(usize) -> &'a Card) {
    for &card in cards {
        memory[card] = 0;
        let target: &mut Card = memory[card * CARD..].first_chunk_mut().expect("the card is in the memory");
        // Copies of half a card take a few instructions, and no call.
        let halves = target.as_chunks_mut::<{ CARD / 2 }>().0.iter_mut();
        halves.zip(original(card).as_chunks().0).for_each(|(half, original)| *half = *original);
        if let Some(overhang) = memory[(card + 1) * CARD..].first_chunk_mut::<OVERHANG>() {
            overhang.copy_from_slice(&original(card + 1)[..OVERHANG]);
        }
    }
}

/// `base` is whole cards, followed by zeros.
#[inline(always)]
pub fn base_card(base: &[u8], number: usize) -> &Card {
    original(base, number * CARD)
}

#[inline(always)]
fn original<const BYTES: usize>(base: &[u8], at: usize) -> &[u8; BYTES] {
    // The stack starts as zeros too. One run of them serves for all, and stays in the processor's cache.
    base.get(at..).filter(|_| at >= HEAP_START).and_then(<[u8]>::first_chunk).unwrap_or(&[0; BYTES])
}

fn memory_cards(bytes: usize) -> usize {
    bytes / CARD
}

/// Visits the marked cards, in order.
#[inline(always)]
fn each_marked(memory: &mut [u8], mut visit: impl FnMut(&mut [u8], usize)) -> Result<(), Tampered> {
    let (mut start, end) = (0, memory_cards(memory.len()));
    while let Some(clean) = memory[start..end].as_chunks().0.iter().position(has_marks) {
        start += clean * STRETCH;
        for first in (start..start + STRETCH).step_by(GROUP) {
            let mut marks = marks_of(memory[first..].first_chunk().expect("the table is in the memory"));
            if marks != 0 && first < memory_cards(CARD_TABLE_BYTES) {
                return Err(Tampered);
            }
            while marks != 0 {
                visit(memory, first + marks.trailing_zeros() as usize);
                marks &= marks - 1;
            }
        }
        start += STRETCH;
    }
    Ok(())
}

#[inline(always)]
fn has_marks(stretch: &[u8; STRETCH]) -> bool {
    stretch.as_chunks().0.iter().fold(0, |any, word| any | u64::from_ne_bytes(*word)) != 0
}

/// One bit for each card.
#[inline(always)]
fn marks_of(group: &[u8; GROUP]) -> u64 {
    let clean = |lane: &[u8; 16]| u64::from(u8x16::from_array(*lane).simd_eq(u8x16::splat(0)).to_bitmask());
    !group.as_chunks().0.iter().rev().fold(0, |bits, lane| bits << 16 | clean(lane))
}

/// How a memory differed from the base between two calls, when its stack held nothing.
pub struct Snapshot {
    pub memory_bytes: usize,
    /// Where each block goes.
    places: Box<[u32]>,
    /// How many of those lie within the base.
    in_base: usize,
    blocks: Box<[[u8; BLOCK]]>,
}

impl Snapshot {
    /// The memory beyond `heap_end` is left out if it holds nothing: an earlier run may have made it grow.
    pub fn take(memory: &mut [u8], base: &[u8], heap_end: usize) -> Result<Self, Tampered> {
        let (mut places, mut blocks) = (Vec::new(), Vec::new());
        let mut next = HEAP_START;
        each_marked(memory, |memory, card| {
            let end = ((card + 1) * CARD + OVERHANG).min(memory.len());
            for at in ((card * CARD).max(next)..end).step_by(BLOCK) {
                let block = memory[at..].first_chunk().expect("a memory is whole blocks");
                if block != original::<BLOCK>(base, at) {
                    places.push(at as u32);
                    blocks.push(*block);
                }
                next = at + BLOCK;
            }
        })?;
        let used = places.last().map_or(0, |&at| at as usize + BLOCK).max(heap_end) + BLOCK;
        Ok(Self {
            memory_bytes: used.next_multiple_of(WASM_PAGE).min(memory.len()),
            in_base: places.partition_point(|&at| (at as usize) < base.len()),
            places: places.into(),
            blocks: blocks.into(),
        })
    }

    /// `memory` must have been reset, and hold at least `memory_bytes`. This marks no cards, since most
    /// blocks are alone in theirs: the next reset must go with [`Self::undo`].
    pub fn restore(&self, memory: &mut [u8]) {
        for (at, block) in self.blocks() {
            *memory[at..].first_chunk_mut().expect("the memory is large enough") = *block;
        }
    }

    /// In the order of their places.
    pub fn blocks(&self) -> impl Iterator<Item = (usize, &[u8; BLOCK])> {
        self.places.iter().map(|&at| at as usize).zip(&self.blocks)
    }

    pub fn prefetch(&self) {
        prefetch(&*self.places);
        prefetch(&*self.blocks);
        Needed::ByProgram.note_parts(self, 64);
    }

    pub fn undo(&self, memory: &mut [u8], base: &[u8]) {
        let (in_base, beyond) = self.places.split_at(self.in_base);
        for at in in_base.iter().map(|&at| at as usize) {
            memory[at..][..BLOCK].copy_from_slice(&base[at..][..BLOCK]);
        }
        beyond.iter().for_each(|&at| memory[at as usize..][..BLOCK].fill(0));
    }

    pub fn byte_len(&self) -> usize {
        size_of_val(&*self.places) + size_of_val(&*self.blocks)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::machine::Image;

    const HEAP: usize = CARD_TABLE_BYTES + STACK_BYTES;
    const SIZE: usize = (HEAP + (256 << 10)).next_multiple_of(WASM_PAGE);

    fn base() -> Vec<u8> {
        (0..HEAP + 80 * CARD).map(|at| if at < HEAP { 0 } else { at as u8 | 1 }).collect()
    }

    fn clean() -> Vec<u8> {
        let mut memory = base();
        memory.resize(SIZE, 0);
        memory
    }

    fn reset_to_base(memory: &mut [u8]) -> Result<usize, Tampered> {
        let base = base();
        reset(memory, |card| base_card(&base, card))
    }

    /// What the build makes of one of the guest's stores.
    fn guest_store(memory: &mut [u8], at: usize, bytes: [u8; 16]) {
        memory[at..at + 16].copy_from_slice(&bytes);
        memory[at.saturating_sub(at % 61 % MARK_WINDOW as usize) / CARD] = 1;
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn a_snapshot_brings_back_all_that_a_reset_undoes(
            stores in vec((HEAP..HEAP + 40_000, any::<[u8; 16]>()), 0..300),
            (at, length) in (HEAP..SIZE - 3000, 0..3000usize),
        ) {
            let mut memory = clean();
            stores.into_iter().for_each(|(at, bytes)| guest_store(&mut memory, at, bytes));
            guest_store(&mut memory, SIZE - 16, [7; 16]);
            write(&mut memory, at, &vec![9; length]).unwrap();
            let written = memory[HEAP..].to_vec();
            let snapshot = Snapshot::take(&mut memory, &base(), 0).unwrap();
            reset_to_base(&mut memory).unwrap();
            prop_assert!(memory == clean());
            snapshot.restore(&mut memory);
            prop_assert!(memory[HEAP..] == written);
            guest_store(&mut memory, HEAP + 250, [5; 16]);
            snapshot.undo(&mut memory, &base());
            reset_to_base(&mut memory).unwrap();
            prop_assert!(memory == clean());
        }

        #[test]
        fn an_image_outlasts_its_runs_and_leaves_nothing_to_the_next(
            modules in vec(vec((HEAP..HEAP + 40_000, any::<[u8; 16]>()), 0..100), 1..4),
            run in vec((HEAP - 1000..HEAP + 50_000, any::<[u8; 16]>()), 0..100),
        ) {
            let (base, mut memory, mut held) = (base(), clean(), None);
            for stores in modules {
                let mut evaluated = clean();
                stores.into_iter().for_each(|(at, bytes)| guest_store(&mut evaluated, at, bytes));
                let image = Image::of(&Snapshot::take(&mut evaluated, &base, 0).unwrap(), &base);
                evaluated[..HEAP].fill(0);
                image.replace(held.as_ref(), &mut memory, &base);
                prop_assert!(memory == evaluated);
                run.iter().for_each(|&(at, bytes)| guest_store(&mut memory, at, bytes));
                reset(&mut memory, |card| image.card(card).unwrap_or(base_card(&base, card))).unwrap();
                prop_assert!(memory == evaluated);
                held = Some(image);
            }
        }
    }

    #[test]
    fn a_guest_that_clears_its_marks_is_found_out() {
        let mut memory = clean();
        let mut at = HEAP + 5000;
        for _ in 0..5 {
            guest_store(&mut memory, at, [0; 16]);
            at /= CARD;
            if at < memory_cards(CARD_TABLE_BYTES) {
                assert_eq!(reset_to_base(&mut memory.clone()), Err(Tampered));
            }
        }
    }
}
