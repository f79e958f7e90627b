//! A step, as `guest/hot/steps.h` writes it.

use anyhow::{Context, Result};

use crate::abi::{Hold, STEP_BYTES, StepKind};

#[derive(Clone, Copy)]
pub struct Step {
    pub kind: StepKind,
    pub pops: usize,
    /// How many of the operands stay on the stack, from the first on.
    pub keeps: usize,
    /// How many the stencil takes over, from the last on.
    pub takes: usize,
    pub result: Hold,
    /// It may run the program's code, change a variable or an object, or collect garbage.
    pub has_effects: bool,
    pub stencil: u32,
    pub detail: u32,
    /// In a function, the address after its instruction. In a pattern, the label of its choice.
    pub next: u32,
    /// In a pattern, the label of its jump.
    pub target: u32,
    pub operand: u64,
}

impl Step {
    pub fn read(bytes: &[u8; STEP_BYTES]) -> Result<Self> {
        let words = bytes.as_chunks::<4>().0;
        let word = |at: usize| u32::from_le_bytes(words[at]);
        Ok(Self {
            kind: StepKind::from_number(bytes[0].into()).context("a step is of no kind")?,
            pops: bytes[1].into(),
            keeps: bytes[2].into(),
            takes: bytes[3].into(),
            result: Hold::from_number(bytes[4].into()).context("a result is of no kind")?,
            has_effects: bytes[5] != 0,
            stencil: word(2),
            detail: word(3),
            next: word(4),
            target: word(5),
            operand: u64::from(word(7)) << 32 | u64::from(word(6)),
        })
    }
}
