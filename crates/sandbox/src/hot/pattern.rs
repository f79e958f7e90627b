//! Translates the steps of one regular expression to WebAssembly.
//!
//! Each label ends a block, so a jump forward is a branch. A jump back, and the return to a choice, go round one loop
//! that dispatches on a number.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use wasm_encoder::{BlockType, ValType};

use super::stencils::{Assembly, Filling, Label};
use super::step::Step;
use crate::abi::{Hole, StepKind};

/// The holes that are a matcher's parameters, in order.
const PARAMETERS: [Hole; 5] = [Hole::Search, Hole::Captures, Hole::Position, Hole::TextEnd, Hole::Undo];
const POSITION: u32 = 2;
const UNDO: u32 = 4;

/// `steps` are its `Pattern`, and the rest.
pub fn translate(assembly: &mut Assembly<'_>, steps: &[Step]) -> Result<()> {
    let (width, steps) = (steps[0].detail, &steps[1..]);
    let used = HashSet::<_>::from_iter(steps.iter().flat_map(|step| [step.target, step.next]));
    let is_label = |step: &Step| step.kind == StepKind::Label && used.contains(&step.detail);
    // The start has the number 0.
    let numbers =
        HashMap::<_, _>::from_iter(steps.iter().filter(|it| is_label(it)).map(|it| it.detail).zip(1..));
    let mut is_dispatched = vec![false; numbers.len() + 1];
    let mut passed = 0;
    for step in steps {
        passed += usize::from(is_label(step));
        let back = numbers.get(&step.target).filter(|&&target| target <= passed);
        back.into_iter().chain(numbers.get(&step.next)).for_each(|&number| is_dispatched[number] = true);
    }

    let mut body = assembly.begin("like_a_pattern")?;
    let label = body.new_local(ValType::I32);
    body.open(Label::Left).block(BlockType::Result(ValType::I32));
    body.open(Label::Again(0)).loop_(BlockType::Empty);
    body.open(Label::Failed).block(BlockType::Empty);
    for number in (0..is_dispatched.len()).rev() {
        body.open(Label::Before(number)).block(BlockType::Empty);
    }
    let table =
        is_dispatched.iter().enumerate().map(|(number, &is_in)| if is_in { number as u32 } else { 0 });
    body.code().local_get(label).br_table(table, 0);
    body.close();
    let mut passed = 0;
    let fill = |step: &Step, passed, hole| {
        Some(match hole {
            Hole::SetPosition => Filling::Assign(POSITION),
            Hole::SetUndo => Filling::Assign(UNDO),
            Hole::SetLabel => Filling::Assign(label),
            Hole::Width => Filling::I32(width),
            Hole::Detail => Filling::I32(step.detail),
            Hole::Operand => Filling::I64(step.operand),
            Hole::Choice => Filling::I32(*numbers.get(&step.next)? as u32),
            Hole::Jump => match *numbers.get(&step.target)? {
                number if number > passed => Filling::Branch(Label::Before(number)),
                number => Filling::Dispatch(label, number as u32),
            },
            Hole::Fail => Filling::Branch(Label::Failed),
            Hole::Answer => Filling::Branch(Label::Left),
            other => Filling::Local(PARAMETERS.iter().position(|it| *it == other)? as u32),
        })
    };
    for step in steps {
        if is_label(step) {
            passed += 1;
            body.close();
        } else if step.kind != StepKind::Label {
            body.paste(body.stencils().at(step.stencil)?, |hole| fill(step, passed, hole))?;
        }
    }
    body.close();
    let last = steps.last().context("a pattern has no steps")?;
    body.paste(body.stencils().named("backtrack")?, |hole| fill(last, passed, hole))?;
    body.branch(Label::Again(0))?;
    body.close().unreachable();
    body.close();
    body.finish();
    Ok(())
}
