//! Translates the steps of one function to WebAssembly.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use wasm_encoder::{BlockType, ValType};

use super::blocks::{Block, blocks_of};
use super::operands::{Knowledge, Operand, Operands, Source};
use super::stencils::{Assembly, Filling, Label};
use super::step::Step;
use crate::abi::{Hold, Hole, MOST_PLACES, MOST_SLOTS, StepKind};

/// The holes that are a compiled function's parameters, in order.
const PARAMETERS: [Hole; 6] =
    [Hole::Callee, Hole::This, Hole::NewTarget, Hole::ArgumentCount, Hole::Arguments, Hole::Spare];
const STACK_POINTER: u32 = 0;

/// `steps` are its `Function`, those of its return, `Body`, and the rest. `known_slots` is the width of [`Slots`].
///
/// [`Slots`]: super::operands::Slots
pub fn translate(assembly: &mut Assembly<'_>, steps: &[Step], known_slots: u32) -> Result<()> {
    let start =
        steps.iter().skip(1).position(|it| it.kind == StepKind::Body).context("a function has no body")? + 1;
    let (head, ending, mut body) = (steps[0], &steps[1..start], assembly.begin("like_a_function")?);
    let (slots, places) = ((head.operand >> 32) as u32, head.keeps);
    ensure!(slots <= MOST_SLOTS && places <= MOST_PLACES as usize, "a frame is too large");
    let uses_a_slot =
        |it: &&Step| matches!(it.kind, StepKind::Get | StepKind::Init | StepKind::Put | StepKind::Release);
    ensure!(steps.iter().filter(uses_a_slot).all(|it| it.detail < slots), "a slot is not in the frame");
    let Some(blocks) = blocks_of(&steps[start..])? else {
        body.paste(body.stencils().named("decline")?, parameter)?;
        body.finish();
        return Ok(());
    };
    let (owned, result) = (body.new_local(ValType::I64), body.new_local(ValType::I64));
    let stack = Operands::new(body, head.operand as u32, slots, known_slots);
    let mut it = Translation {
        stack,
        blocks: &blocks,
        waiting: HashMap::new(),
        at_return: None,
        owned,
        result,
        places,
    };

    let (frame, frame_bytes) = (it.stack.frame, head.detail.next_multiple_of(16) as i32);
    let body = &mut it.stack.body;
    body.code()
        .global_get(STACK_POINTER)
        .i32_const(frame_bytes)
        .i32_sub()
        .local_tee(frame)
        .global_set(STACK_POINTER);
    body.open(Label::Left).block(BlockType::Result(ValType::I64));
    body.open(Label::Returned).block(BlockType::Empty);
    body.open(Label::Failed).block(BlockType::Empty);
    it.tree(0)?;
    it.stack.body.close().nop().local_get(owned);
    it.stack.paste_own("unwind")?;
    it.stack.body.branch(Label::Left)?;
    it.stack.body.close();
    if let Some(known) = it.at_return.take() {
        it.stack.known = known;
        ending.iter().try_for_each(|step| it.step(step))?;
    }
    it.stack.body.code().local_get(result);
    it.stack.body.close().local_get(frame).i32_const(frame_bytes).i32_add().global_set(STACK_POINTER);
    it.stack.body.finish();
    Ok(())
}

fn parameter(hole: Hole) -> Option<Filling> {
    PARAMETERS.iter().position(|it| *it == hole).map(|at| Filling::Local(at as u32))
}

struct Translation<'t, 'm, 'a> {
    stack: Operands<'m, 'a>,
    blocks: &'t [Block<'t>],
    /// What is known on all the jumps so far to each merge.
    waiting: HashMap<usize, Knowledge>,
    at_return: Option<Knowledge>,
    /// The local that tells a failure which operands to free.
    owned: u32,
    result: u32,
    /// How many operands the frame has room for.
    places: usize,
}

impl Translation<'_, '_, '_> {
    /// The block, and all that it dominates.
    fn tree(&mut self, number: usize) -> Result<()> {
        let block = &self.blocks[number];
        if block.starts_loop {
            self.stack.settle()?;
            self.forget_what_changes_from(number);
            self.stack.body.open(Label::Again(number)).loop_(BlockType::Empty);
            self.stack.paste_own("end_loan")?;
        }
        for &merge in block.merges.iter().rev() {
            self.stack.body.open(Label::Before(merge)).block(BlockType::Empty);
        }
        block.steps.iter().try_for_each(|step| self.step(step))?;
        if let [target, _] = block.exits[..] {
            let known = self.stack.known.clone();
            self.stack.body.open(Label::None).if_(BlockType::Empty);
            self.go(number, target)?;
            self.stack.body.close();
            self.stack.known = known;
        }
        block.exits.last().map(|&next| self.go(number, next)).transpose()?;
        for &merge in &block.merges {
            self.stack.body.close();
            self.stack.known = self.waiting.remove(&merge).context("no jump leads to a merge")?;
            self.tree(merge)?;
        }
        if block.starts_loop {
            self.stack.body.close().unreachable();
        }
        Ok(())
    }

    fn go(&mut self, from: usize, to: usize) -> Result<()> {
        if to > from && !self.blocks[to].is_merge {
            return self.tree(to);
        }
        self.stack.settle()?;
        if to <= from {
            return self.stack.body.branch(Label::Again(to));
        }
        let known = &self.stack.known;
        self.waiting.entry(to).or_insert_with(|| known.clone()).meet(known);
        self.stack.body.branch(Label::Before(to))
    }

    /// A loop's blocks are among those from its first on.
    fn forget_what_changes_from(&mut self, number: usize) {
        for step in self.blocks[number..].iter().flat_map(|block| block.steps) {
            match step.kind {
                StepKind::Init | StepKind::Put => self.stack.known.plain.set(step.detail, false),
                StepKind::Undeclare => self.stack.known.declared.set(step.detail, false),
                _ => {}
            }
        }
    }

    fn step(&mut self, step: &Step) -> Result<()> {
        let stack = &mut self.stack;
        match step.kind {
            StepKind::Label | StepKind::Body | StepKind::Jump => {}
            StepKind::Constant => {
                stack.known.stack.push(Operand::new(Source::Constant(step.operand), step.result))
            }
            StepKind::Get => self.get(step)?,
            StepKind::Init | StepKind::Put => self.put(step)?,
            StepKind::Undeclare => stack.known.declared.set(step.detail, false),
            StepKind::Release if stack.known.plain.has(step.detail) => {}
            StepKind::Release => {
                stack.load(stack.slot_offset(step.detail));
                stack.paste_own("drop")?;
            }
            StepKind::Shuffle => self.shuffle(step)?,
            StepKind::Apply => self.apply(step)?,
            StepKind::Call => {
                stack.own_where(stack.height(), |it| it.hold == Hold::Lent)?;
                self.apply(&Step { result: Hold::Owned, ..*step })?;
            }
            StepKind::InMemory => {
                stack.settle()?;
                self.paste(step)?;
                self.stack.known.stack.resize(step.keeps, Operand::SETTLED);
            }
            StepKind::Not => {
                self.take_flag()?;
                self.stack.body.code().i32_eqz();
                self.stack.push(Hold::Flag);
            }
            StepKind::Branch => {
                self.take_flag()?;
                if step.operand == 0 {
                    self.stack.body.code().i32_eqz();
                }
            }
            StepKind::Return => {
                let last = stack.below(1)?;
                stack.own(last)?;
                stack.get(last);
                stack.body.code().local_set(self.result);
                stack.known.stack.pop();
                stack.discard(0..last)?;
                self.at_return.get_or_insert_with(|| stack.known.clone()).meet(&stack.known);
                stack.body.branch(Label::Returned)?;
            }
            StepKind::Unreachable => _ = stack.body.code().unreachable(),
            _ => bail!("a function has a step of another kind"),
        }
        ensure!(self.stack.height() <= self.places, "the operands do not fit in the frame");
        Ok(())
    }

    fn take_flag(&mut self) -> Result<()> {
        let Some(Operand { source: Source::Flag(local), .. }) = self.stack.known.stack.pop() else {
            bail!("a branch follows no test")
        };
        self.stack.body.code().local_get(local);
        Ok(())
    }

    fn get(&mut self, step: &Step) -> Result<()> {
        let (stack, slot) = (&mut self.stack, step.detail);
        stack.load(stack.slot_offset(slot));
        stack.push(if stack.known.plain.has(slot) { Hold::Plain } else { step.result });
        let last = stack.below(1)?;
        stack.known.stack[last].slot = Some(slot);
        if step.stencil != 0 && !stack.known.declared.has(slot) {
            stack.known.declared.set(slot, true);
            self.apply(&Step { pops: 1, keeps: 1, result: Hold::Nothing, ..*step })?;
        }
        Ok(())
    }

    /// `result` says whether the variable counts its value, and `has_effects` whether other code can assign to it.
    fn put(&mut self, step: &Step) -> Result<()> {
        let (stack, slot) = (&mut self.stack, step.detail);
        let last = stack.below(1)?;
        let frees = step.kind == StepKind::Put && step.result == Hold::Owned && !stack.known.plain.has(slot);
        stack.own_where(last, |it| it.slot == Some(slot) || frees && it.hold == Hold::Lent)?;
        if step.result == Hold::Owned {
            stack.own(last)?;
        }
        if frees {
            stack.load(stack.slot_offset(slot));
        }
        stack.store(stack.slot_offset(slot), last);
        if frees {
            stack.paste_own("drop")?;
        }
        let is_plain = stack.known.stack.pop().is_some_and(|it| it.hold == Hold::Plain);
        stack.known.plain.set(slot, is_plain && !step.has_effects);
        stack.known.declared.set(slot, true);
        Ok(())
    }

    fn shuffle(&mut self, step: &Step) -> Result<()> {
        let stack = &mut self.stack;
        let (first, end) = (stack.below(step.pops)?, stack.height());
        for &from in step.operand.to_le_bytes().iter().take(step.detail as usize) {
            let from = first + usize::from(from);
            ensure!(from < end, "a shuffle lacks operands");
            stack.fetch(from);
            let operand = &mut stack.known.stack[from];
            let copy = Operand { is_stored: false, ..*operand };
            // The first copy gets its count, and any other needs one more.
            let is_counted = operand.hold == Hold::Owned;
            let needs_count = operand.hold == Hold::Nothing;
            if is_counted {
                operand.hold = Hold::Nothing;
            }
            stack.known.stack.push(if needs_count { Operand { hold: Hold::Stable, ..copy } } else { copy });
            if needs_count {
                stack.own(stack.height() - 1)?;
            }
        }
        stack.discard(first..end)
    }

    fn apply(&mut self, step: &Step) -> Result<()> {
        let stack = &mut self.stack;
        let stencils = stack.body.stencils();
        let stencil = stencils.at(step.stencil)?;
        let (first, taken, end) = (stack.below(step.pops)?, stack.below(step.takes)?, stack.height());
        let in_memory = first + stencils.parameters(stencil);
        ensure!(first + step.keeps <= taken && in_memory <= end, "a stencil has other operands");
        if step.has_effects {
            stack.own_where(first + step.keeps, |it| it.hold == Hold::Lent)?;
        }
        (taken..end).try_for_each(|place| stack.own(place))?;
        (in_memory..end).for_each(|place| stack.put_in_memory(place));
        if stencils.has_hole(stencil, Hole::Fail)? {
            let owned = stack.owned_among(0..taken);
            (0..taken).filter(|place| owned >> place & 1 == 1).for_each(|place| stack.put_in_memory(place));
            stack.body.code().i64_const(owned as i64).local_set(self.owned);
        }
        (first..in_memory).for_each(|place| stack.get(place));
        let is_call = step.kind == StepKind::Call;
        let operand = if is_call { stack.owned_among(in_memory..end) } else { step.operand };
        self.paste(&Step { operand, ..*step })?;
        let stack = &mut self.stack;
        stack.known.stack.truncate(taken);
        // The arguments may have been replaced. What else has been stored need not be kept through a call.
        for (place, operand) in
            stack.known.stack.iter_mut().enumerate().filter(|it| is_call && it.1.is_stored)
        {
            if place >= in_memory || matches!(operand.source, Source::Local(_)) {
                operand.source = Source::Memory;
            }
        }
        if step.result != Hold::Nothing {
            stack.push(step.result);
        }
        stack.discard(first + step.keeps..taken)
    }

    fn paste(&mut self, step: &Step) -> Result<()> {
        let (frame, top) = (self.stack.frame, self.stack.offset(self.stack.height()));
        let body = &mut self.stack.body;
        body.paste(body.stencils().at(step.stencil)?, |hole| match hole {
            Hole::Frame => Some(Filling::Local(frame)),
            Hole::Top => Some(Filling::Offset(frame, top)),
            Hole::Operand => Some(Filling::I64(step.operand)),
            Hole::Detail => Some(Filling::I32(step.detail)),
            Hole::Next => Some(Filling::I32(step.next)),
            Hole::Fail => Some(Filling::Branch(Label::Failed)),
            Hole::Leave => Some(Filling::Branch(Label::Left)),
            other => parameter(other),
        })
    }
}
