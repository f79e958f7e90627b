//! Cuts a function's steps into basic blocks, and finds how WebAssembly's nested blocks and loops can express their jumps.
//!
//! The method is that of Norman Ramsey's "Beyond Relooper": a block goes inside the one that dominates it.

use std::collections::HashMap;

use anyhow::{Context, Result};

use super::step::Step;
use crate::abi::StepKind;

/// Blocks are numbered in reverse postorder, so a jump to a number that is not greater closes a loop.
pub struct Block<'a> {
    pub steps: &'a [Step],
    /// Where its jump leads, and then where it goes on otherwise.
    pub exits: Vec<usize>,
    pub starts_loop: bool,
    /// More than one forward jump leads to it.
    pub is_merge: bool,
    /// The merges that it dominates directly, in order.
    pub merges: Vec<usize>,
}

/// Those that can be reached. `None` if a loop has two entries.
pub fn blocks_of(steps: &[Step]) -> Result<Option<Vec<Block<'_>>>> {
    use StepKind::{Branch, Jump, Label, Return, Unreachable};
    let ends_block = |step: &Step| matches!(step.kind, Branch | Jump | Return | Unreachable);
    let pieces = Vec::from_iter(steps.chunk_by(|step, next| !ends_block(step) && next.kind != Label));
    let labels = pieces.iter().enumerate().filter(|(_, piece)| piece[0].kind == Label);
    let labels = HashMap::<_, _>::from_iter(labels.map(|(at, piece)| (piece[0].detail, at)));
    let exits_of = |at: usize| -> Result<Vec<usize>> {
        let last = pieces.get(at).and_then(|piece| piece.last()).context("the steps do not end")?;
        let target = || labels.get(&last.detail).copied().context("a jump leads nowhere");
        Ok(match last.kind {
            Return | Unreachable => vec![],
            Jump => vec![target()?],
            Branch => vec![target()?, at + 1],
            _ => vec![at + 1],
        })
    };

    let (mut order, mut is_seen, mut path) =
        (Vec::new(), vec![false; pieces.len() + 1], vec![(0, exits_of(0)?, 0)]);
    is_seen[0] = true;
    while let Some((at, exits, taken)) = path.last_mut() {
        *taken += 1;
        match exits.get(*taken - 1).copied() {
            Some(next) if !std::mem::replace(&mut is_seen[next], true) => {
                path.push((next, exits_of(next)?, 0))
            }
            Some(_) => {}
            None => {
                order.push((*at, std::mem::take(exits)));
                path.pop();
            }
        }
    }
    let numbers =
        HashMap::<_, _>::from_iter(order.iter().rev().enumerate().map(|(number, it)| (it.0, number)));
    let mut blocks = Vec::from_iter(order.iter().rev().map(|(at, exits)| Block {
        steps: pieces[*at],
        exits: exits.iter().map(|exit| numbers[exit]).collect(),
        starts_loop: false,
        is_merge: false,
        merges: Vec::new(),
    }));

    let mut dominators: Vec<Option<usize>> = vec![None; blocks.len()];
    for from in 0..blocks.len() {
        if let Some(dominator) = dominators[from].filter(|_| blocks[from].is_merge) {
            blocks[dominator].merges.push(from);
        }
        for to in blocks[from].exits.clone() {
            if to > from {
                blocks[to].is_merge = dominators[to].is_some();
                dominators[to] = Some(dominators[to].map_or(from, |other| common(&dominators, from, other)));
            } else if common(&dominators, from, to) == to {
                blocks[to].starts_loop = true;
            } else {
                return Ok(None);
            }
        }
    }
    Ok(Some(blocks))
}

/// The last block that dominates both.
fn common(dominators: &[Option<usize>], mut a: usize, mut b: usize) -> usize {
    while a != b {
        (a, b) = (a.min(b), dominators[a.max(b)].unwrap_or(0));
    }
    a
}
