//! The snapshot of a large module, which stays in its machine from run to run.
//!
//! A reset puts the cards that a run wrote back to the image's, so the run pays nothing for the rest. The image
//! depends on the source alone, as any snapshot does, so the argument in [`super::cards`] holds as it is.

use std::sync::Arc;

use bytes::Bytes;

use super::cards::{self, CARD, Card, HEAP_START, Snapshot, base_card};
use crate::hot::Compiled;

const FIRST_CARD: usize = HEAP_START / CARD;
const AS_BASE: u32 = u32::MAX;

pub struct Image {
    pub memory_bytes: usize,
    /// For each card from `FIRST_CARD`, its place in `cards`.
    places: Box<[u32]>,
    cards: Box<[Card]>,
    /// The functions that this memory has places of the table for.
    pub compiled: Vec<Arc<Compiled>>,
    /// The bytecode, if the module has only been read because each run must evaluate it.
    pub unevaluated: Option<Bytes>,
}

impl Image {
    pub fn of(snapshot: &Snapshot, base: &[u8]) -> Self {
        let (mut places, mut cards) = (Vec::new(), Vec::<Card>::new());
        for (at, block) in snapshot.blocks() {
            if places.len() <= at / CARD - FIRST_CARD {
                places.resize(at / CARD - FIRST_CARD, AS_BASE);
                places.push(cards.len() as u32);
                cards.push(*base_card(base, at / CARD));
            }
            cards.last_mut().expect("one was just pushed")[at % CARD..][..block.len()].copy_from_slice(block);
        }
        Self {
            memory_bytes: snapshot.memory_bytes,
            places: places.into(),
            cards: cards.into(),
            compiled: Vec::new(),
            unevaluated: None,
        }
    }

    /// `None` if it is as in the base.
    #[inline]
    pub fn card(&self, number: usize) -> Option<&Card> {
        self.cards.get(*self.places.get(number.wrapping_sub(FIRST_CARD))? as usize)
    }

    /// `memory` must have been reset to `old`, or to the base, and hold at least `memory_bytes`.
    pub fn replace(&self, old: Option<&Self>, memory: &mut [u8], base: &[u8]) {
        let count = self.places.len().max(old.map_or(0, |old| old.places.len()));
        for (number, target) in (FIRST_CARD..).zip(&mut memory.as_chunks_mut().0[FIRST_CARD..][..count]) {
            if let Some(card) = self.card(number) {
                *target = *card;
            } else if old.is_some_and(|old| old.card(number).is_some()) {
                *target = *base_card(base, number);
            }
        }
    }

    /// Writes it over the base with marks, so that another snapshot can be taken.
    pub fn write(&self, memory: &mut [u8]) {
        for number in (FIRST_CARD..).take(self.places.len()) {
            self.card(number).and_then(|card| cards::write(memory, number * CARD, card));
        }
    }

    /// Of what all machines share.
    pub fn code_bytes(&self) -> usize {
        self.compiled.iter().map(|it| it.bytes).sum()
    }

    pub fn byte_len(&self) -> usize {
        size_of_val(&*self.places)
            + size_of_val(&*self.cards)
            + self.unevaluated.as_ref().map_or(0, Bytes::len)
    }
}
