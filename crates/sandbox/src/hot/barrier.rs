//! Rewrites a module so that every write to its memory also marks a card. The build does that to the engine, and the
//! compiler to what it makes of a program. `machine/cards.rs` says why the marks can be trusted.
//!
//! A mark covers a little more than its card. So of the writes near one address, only the first needs one.

use anyhow::{Result, bail, ensure};
use wasm_encoder::{
    BlockType, BranchHint, BranchHints, CodeSection, Encode, InstructionSink, MemArg, RawSection, ValType,
};
use wasmparser::{
    FuncValidator, FunctionBody, Operator, Parser, Payload, ValidPayload, Validator, ValidatorResources,
    WasmFeatures,
};

use crate::abi::{CARD_SHIFT, MARK_WINDOW};

/// The locals that each function gains: one for a stored value of each type, then an address and a length.
const SCRATCH: [ValType; 7] =
    [ValType::I32, ValType::I64, ValType::F32, ValType::F64, ValType::V128, ValType::I32, ValType::I32];
/// Forgetting a mark costs only a second one.
const REMEMBERED_MARKS: usize = 12;

/// A `nop` in the module says that the code after it is seldom reached, and becomes a hint to lay that out of the way.
pub fn with_marks(wasm: &[u8]) -> Result<Vec<u8>> {
    // Later proposals have ways to write that `classify` does not know.
    let mut validator = Validator::new_with_features(WasmFeatures::WASM2);
    let mut module = wasm_encoder::Module::new();
    let (mut code, mut hints, mut functions) = (CodeSection::new(), BranchHints::new(), 0);
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload?;
        if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
            let index = function.index;
            let (bytes, own_hints) = mark_writes(&body, function.into_validator(Default::default()))?;
            hints.function_hints(index, own_hints);
            if code.raw(&bytes).len() == functions {
                module.section(&hints).section(&code);
            }
        } else if let Payload::CodeSectionStart { count, .. } = payload {
            functions = count;
        } else if let Some((id, range)) = payload.as_section() {
            module.section(&RawSection { id, data: &wasm[range] });
        }
    }
    Ok(module.finish())
}

fn mark_writes(
    body: &FunctionBody<'_>,
    mut validator: FuncValidator<ValidatorResources>,
) -> Result<(Vec<u8>, Vec<BranchHint>)> {
    let (source, origin) = (body.as_bytes(), body.range().start);
    validator.read_locals(&mut body.get_binary_reader())?;
    let scratch = validator.len_locals();
    let (address, length) = (scratch + 5, scratch + 6);
    let (mut code, mut hints) = (Vec::new(), Vec::new());
    let (locals, mut operators) = (body.get_locals_reader()?, body.get_operators_reader()?);
    (locals.get_count() + SCRATCH.len() as u32).encode(&mut code);
    code.extend(&source[locals.original_position() - origin..operators.original_position() - origin]);
    for kind in SCRATCH {
        1u32.encode(&mut code);
        kind.encode(&mut code);
    }
    let mut marks = Marks::new(body, scratch)?;
    while !operators.eof() {
        let (operator, at) = operators.read_with_offset()?;
        let own = &source[at - origin..operators.original_position() - origin];
        match classify(&operator)? {
            Some(Write::Value(kind, offset)) if !marks.covers_write(window_of(offset)) => {
                let value = scratch + SCRATCH.iter().position(|it| *it == kind).expect("listed") as u32;
                InstructionSink::new(&mut code).local_set(value).local_tee(address).local_get(value);
                code.extend(own);
                mark_card(InstructionSink::new(&mut code), address, window_of(offset));
            }
            Some(Write::Range) => {
                let mut sink = InstructionSink::new(&mut code);
                sink.local_set(length)
                    .local_set(scratch)
                    .local_tee(address)
                    .local_get(scratch)
                    .local_get(length);
                code.extend(own);
                mark_range(InstructionSink::new(&mut code), address, length);
            }
            // A hint can only make a branch's target cold, so this gets a branch, which compiles to nothing.
            None if matches!(operator, Operator::Nop) => {
                InstructionSink::new(&mut code).block(BlockType::Empty).i32_const(1);
                hints.push(BranchHint { branch_func_offset: code.len() as u32, branch_hint_value: 0 });
                InstructionSink::new(&mut code).br_if(0).unreachable().end();
            }
            _ => code.extend(own),
        }
        validator.op(at, &operator)?;
        marks.follow(&operator, validator.operand_stack_height() as usize)?;
    }
    Ok((code, hints))
}

fn window_of(offset: u64) -> u32 {
    offset as u32 / MARK_WINDOW * MARK_WINDOW
}

/// What an address is known to be.
#[derive(Clone, Copy, PartialEq)]
enum Base {
    Local(u32),
    Constant(i32),
}

/// The windows that have been marked on every path to a place. `None` if no path leads there.
type Known = Option<Vec<(Base, u32)>>;

struct Marks {
    known: Known,
    /// The operands.
    stack: Vec<Option<Base>>,
    /// For each open block, what is known on the branches to its end so far. And on entering it, for an `if`.
    blocks: Vec<(Known, Known)>,
    /// How often the rest of the function assigns to each local.
    assignments_left: Vec<u32>,
}

impl Marks {
    fn new(body: &FunctionBody<'_>, locals: u32) -> Result<Self> {
        let mut assignments_left = vec![0; locals as usize];
        for operator in body.get_operators_reader()? {
            if let Operator::LocalSet { local_index } | Operator::LocalTee { local_index } = operator? {
                assignments_left.get_mut(local_index as usize).into_iter().for_each(|left| *left += 1);
            }
        }
        Ok(Self { known: Some(Vec::new()), stack: Vec::new(), blocks: vec![(None, None)], assignments_left })
    }

    /// For the write whose operands are on the stack. If it is not covered, it is taken to be marked.
    fn covers_write(&mut self, window: u32) -> bool {
        let base = self.stack.len().checked_sub(2).and_then(|at| self.stack[at]);
        let (Some(base), Some(known)) = (base, &mut self.known) else { return false };
        if known.contains(&(base, window)) {
            return true;
        }
        if known.len() == REMEMBERED_MARKS {
            known.remove(REMEMBERED_MARKS / 2);
        }
        known.push((base, window));
        false
    }

    /// `height` is that of the stack after the operator.
    fn follow(&mut self, operator: &Operator<'_>, height: usize) -> Result<()> {
        use Operator::*;
        let mut top = None;
        match *operator {
            LocalGet { local_index } => top = Some(Base::Local(local_index)),
            I32Const { value } => top = Some(Base::Constant(value)),
            LocalSet { local_index } | LocalTee { local_index } => {
                let local = Base::Local(local_index);
                self.assignments_left[local_index as usize] -= 1;
                self.known.iter_mut().for_each(|known| known.retain(|it| it.0 != local));
                self.stack.iter_mut().for_each(|it| _ = it.take_if(|it| *it == local));
                top = matches!(operator, LocalTee { .. }).then_some(local);
            }
            Block { .. } => self.blocks.push((None, None)),
            If { .. } => self.blocks.push((None, self.known.clone())),
            Loop { .. } => {
                let lasts = |base| !matches!(base, Base::Local(it) if self.assignments_left[it as usize] > 0);
                self.known.iter_mut().for_each(|known| known.retain(|it| lasts(it.0)));
                // Branches to its start count as to its end, which only forgets more.
                self.blocks.push((None, None));
            }
            Else => {
                self.branch(0);
                self.known = self.blocks.last_mut().and_then(|block| block.1.take());
            }
            End => {
                self.branch(0);
                let (at_end, without_else) = self.blocks.pop().expect("the function is valid so far");
                self.known = at_end;
                meet(&mut self.known, &without_else);
            }
            Br { relative_depth } | BrIf { relative_depth } => self.branch(relative_depth),
            BrTable { ref targets } => {
                for depth in targets.targets().chain([Ok(targets.default())]) {
                    self.branch(depth?);
                }
            }
            _ => {}
        }
        if let Br { .. } | BrTable { .. } | Return | Unreachable = operator {
            self.known = None;
        }
        self.stack.resize(height, None);
        // Only blocks and calls can give more than one value. Forgetting an operand that is no result does no harm.
        if let Block { .. } | If { .. } | Loop { .. } | Else | End | Call { .. } | CallIndirect { .. } =
            operator
        {
            self.stack.fill(None);
        } else if let Some(last) = self.stack.last_mut().filter(|_| !matches!(operator, LocalSet { .. })) {
            *last = top;
        }
        Ok(())
    }

    fn branch(&mut self, depth: u32) {
        let at = self.blocks.len() - 1 - depth as usize;
        meet(&mut self.blocks[at].0, &self.known);
    }
}

fn meet(known: &mut Known, other: &Known) {
    match (known, other) {
        (Some(known), Some(other)) => known.retain(|it| other.contains(it)),
        (known @ None, other) => known.clone_from(other),
        (_, None) => {}
    }
}

enum Write {
    /// Of at most 16 bytes, with a constant offset.
    Value(ValType, u64),
    Range,
}

fn classify(operator: &Operator<'_>) -> Result<Option<Write>> {
    use Operator::*;
    let (kind, place) = match operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => (ValType::I32, memarg),
        I64Store { memarg } | I64Store8 { memarg } | I64Store16 { memarg } | I64Store32 { memarg } => {
            (ValType::I64, memarg)
        }
        F32Store { memarg } => (ValType::F32, memarg),
        F64Store { memarg } => (ValType::F64, memarg),
        V128Store { memarg }
        | V128Store8Lane { memarg, .. }
        | V128Store16Lane { memarg, .. }
        | V128Store32Lane { memarg, .. }
        | V128Store64Lane { memarg, .. } => (ValType::V128, memarg),
        MemoryCopy { .. } | MemoryFill { .. } => return Ok(Some(Write::Range)),
        MemoryInit { .. }
        | DataDrop { .. }
        | ElemDrop { .. }
        | TableInit { .. }
        | TableCopy { .. }
        | TableSet { .. }
        | TableGrow { .. }
        | TableFill { .. } => bail!("a reset would not undo {operator:?}"),
        GlobalSet { global_index } => {
            ensure!(*global_index == 0, "each call starts by setting the stack pointer and no other global");
            return Ok(None);
        }
        _ => return Ok(None),
    };
    Ok(Some(Write::Value(kind, place.offset)))
}

fn mark_card(mut code: InstructionSink<'_>, address: u32, offset: u32) {
    code.local_get(address);
    if offset != 0 {
        code.i32_const(offset as i32).i32_add();
    }
    code.i32_const(CARD_SHIFT as i32).i32_shr_u();
    code.i32_const(1).i32_store8(MemArg { offset: 0, align: 0, memory_index: 0 });
}

fn mark_range(mut code: InstructionSink<'_>, address: u32, length: u32) {
    let shift = CARD_SHIFT as i32;
    code.local_get(address).i32_const(shift).i32_shr_u().i32_const(1);
    // One card for the start, and one for each boundary that the range reaches.
    code.local_get(address).i32_const((1 << shift) - 1).i32_and().local_get(length).i32_add();
    code.i32_const(shift).i32_shr_u().i32_const(1).i32_add().memory_fill(0);
}
