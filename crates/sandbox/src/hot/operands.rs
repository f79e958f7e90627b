//! What the translation of a function knows of its stack and its variables, and the code that counts references.
//!
//! The interpreter counts every value that it pushes. Here a value stays uncounted for as long as something else is
//! known to hold it, and stays out of memory until the engine may want it there.

use anyhow::{Context, Result};
use wasm_encoder::{MemArg, ValType};

use super::stencils::Body;
use crate::abi::Hold;

/// The tag of a boolean, in the engine's 64 bits.
const BOOLEAN: i64 = 1 << 32;
const VALUE_BYTES: u32 = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// Only its place in the frame has it.
    Memory,
    Local(u32),
    /// A local that is 0 or 1.
    Flag(u32),
    Constant(u64),
}

#[derive(Clone, Copy)]
pub struct Operand {
    pub source: Source,
    pub hold: Hold,
    /// The variable that holds it, for as long as nothing is assigned to that.
    pub slot: Option<u32>,
    /// Its place in the frame has it.
    pub is_stored: bool,
}

impl Operand {
    /// As every operand is where paths meet.
    pub const SETTLED: Self = Self { source: Source::Memory, hold: Hold::Owned, slot: None, is_stored: true };

    pub fn new(source: Source, hold: Hold) -> Self {
        Self { source, hold, slot: None, is_stored: false }
    }
}

/// Variables of which something is known. It forgets all but the first few, so that must only ever cost speed.
#[derive(Clone, Copy)]
pub struct Slots {
    members: u128,
    width: u32,
}

impl Slots {
    pub const WIDEST: u32 = u128::BITS;

    fn none(width: u32) -> Self {
        Self { members: 0, width: width.min(Self::WIDEST) }
    }

    pub fn has(self, slot: u32) -> bool {
        slot < self.width && self.members >> slot & 1 == 1
    }

    pub fn set(&mut self, slot: u32, is_in: bool) {
        if slot < self.width {
            self.members = self.members & !(1 << slot) | u128::from(is_in) << slot;
        }
    }
}

#[derive(Clone)]
pub struct Knowledge {
    pub stack: Vec<Operand>,
    /// Their declarations have run.
    pub declared: Slots,
    /// Their values have no count.
    pub plain: Slots,
}

impl Knowledge {
    pub fn meet(&mut self, other: &Self) {
        self.declared.members &= other.declared.members;
        self.plain.members &= other.plain.members;
    }
}

pub struct Operands<'m, 'a> {
    pub body: Body<'m, 'a>,
    pub known: Knowledge,
    /// The local with the frame's address.
    pub frame: u32,
    slots_offset: u32,
    slot_count: u32,
    /// The locals that operands can be in.
    locals: Vec<Source>,
}

impl<'m, 'a> Operands<'m, 'a> {
    pub fn new(mut body: Body<'m, 'a>, slots_offset: u32, slot_count: u32, known_slots: u32) -> Self {
        let none = Slots::none(known_slots);
        let known = Knowledge { stack: Vec::new(), declared: none, plain: none };
        Self {
            frame: body.new_local(ValType::I32),
            body,
            known,
            slots_offset,
            slot_count,
            locals: Vec::new(),
        }
    }

    pub fn height(&self) -> usize {
        self.known.stack.len()
    }

    /// The place of the first of the last `count` operands.
    pub fn below(&self, count: usize) -> Result<usize> {
        self.height().checked_sub(count).context("a step lacks operands")
    }

    /// A bit for each of these operands that has a count of its own, from the lowest.
    pub fn owned_among(&self, places: std::ops::Range<usize>) -> u64 {
        self.known.stack[places].iter().rfold(0, |bits, it| bits << 1 | u64::from(it.hold == Hold::Owned))
    }

    pub fn slot_offset(&self, slot: u32) -> u32 {
        self.slots_offset + slot * VALUE_BYTES
    }

    pub fn offset(&self, place: usize) -> u32 {
        self.slot_offset(self.slot_count + place as u32)
    }

    pub fn load(&mut self, offset: u32) {
        self.body.code().local_get(self.frame).i64_load(value_at(offset));
    }

    pub fn store(&mut self, offset: u32, place: usize) {
        self.body.code().local_get(self.frame);
        self.get(place);
        self.body.code().i64_store(value_at(offset));
    }

    /// Puts the operand's value on WebAssembly's stack.
    pub fn get(&mut self, place: usize) {
        match self.known.stack[place].source {
            Source::Memory => self.load(self.offset(place)),
            Source::Local(local) => _ = self.body.code().local_get(local),
            Source::Flag(local) => {
                _ = self.body.code().local_get(local).i64_extend_i32_u().i64_const(BOOLEAN).i64_or()
            }
            Source::Constant(value) => _ = self.body.code().i64_const(value as i64),
        }
    }

    /// Moves the top of WebAssembly's stack to a local that no operand is in.
    pub fn keep(&mut self, is_flag: bool) -> Source {
        let is_free = |it: &Source| {
            matches!(it, Source::Flag(_)) == is_flag && self.known.stack.iter().all(|used| used.source != *it)
        };
        let source = self.locals.iter().copied().find(is_free).unwrap_or_else(|| {
            let local = self.body.new_local(if is_flag { ValType::I32 } else { ValType::I64 });
            self.locals.push(if is_flag { Source::Flag(local) } else { Source::Local(local) });
            self.locals[self.locals.len() - 1]
        });
        if let Source::Local(local) | Source::Flag(local) = source {
            self.body.code().local_set(local);
        }
        source
    }

    pub fn push(&mut self, hold: Hold) {
        let source = self.keep(hold == Hold::Flag);
        self.known.stack.push(Operand::new(source, if hold == Hold::Flag { Hold::Plain } else { hold }));
    }

    /// So that it can move to another place.
    pub fn fetch(&mut self, place: usize) {
        if self.known.stack[place].source == Source::Memory {
            self.get(place);
            self.known.stack[place].source = self.keep(false);
        }
    }

    pub fn put_in_memory(&mut self, place: usize) {
        if !std::mem::replace(&mut self.known.stack[place].is_stored, true) {
            self.store(self.offset(place), place);
        }
    }

    /// Afterwards the operand has a count of its own, if it needs one.
    pub fn own(&mut self, place: usize) -> Result<()> {
        if let Hold::Stable | Hold::Lent = self.known.stack[place].hold {
            self.get(place);
            self.paste_own("count")?;
            let operand = &mut self.known.stack[place];
            (operand.hold, operand.slot) = (Hold::Owned, None);
        }
        Ok(())
    }

    pub fn own_where(&mut self, end: usize, is_at_risk: impl Fn(&Operand) -> bool) -> Result<()> {
        (0..end)
            .try_for_each(|place| if is_at_risk(&self.known.stack[place]) { self.own(place) } else { Ok(()) })
    }

    /// Takes these operands off the stack. Freeing one can free what it lends to those that stay.
    pub fn discard(&mut self, places: std::ops::Range<usize>) -> Result<()> {
        let owned = Vec::from_iter(places.clone().filter(|&it| self.known.stack[it].hold == Hold::Owned));
        for place in (0..self.height()).filter(|it| !places.contains(it)) {
            if !owned.is_empty() && self.known.stack[place].hold == Hold::Lent {
                self.own(place)?;
            }
            if place >= places.end && !places.is_empty() {
                self.fetch(place);
                self.known.stack[place].is_stored = false;
            }
        }
        for place in owned {
            self.get(place);
            self.paste_own("drop")?;
        }
        self.known.stack.drain(places);
        Ok(())
    }

    pub fn settle(&mut self) -> Result<()> {
        for place in 0..self.height() {
            self.own(place)?;
            self.put_in_memory(place);
            self.known.stack[place] = Operand::SETTLED;
        }
        Ok(())
    }

    /// Pastes one of the stencils that have no holes.
    pub fn paste_own(&mut self, name: &str) -> Result<()> {
        self.body.paste(self.body.stencils().named(name)?, |_| None)
    }
}

fn value_at(offset: u32) -> MemArg {
    MemArg { offset: offset.into(), align: 3, memory_index: 0 }
}
