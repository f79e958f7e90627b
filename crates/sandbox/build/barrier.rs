//! Rewrites the guest so that every write to its memory also marks the card that it starts in, and so
//! that its memory starts out initialised. `src/machine/cards.rs` says why the marks can be trusted.

use std::convert::Infallible;

use anyhow::Result;
use wasm_encoder::reencode::{Error, Reencode};
use wasm_encoder::{CodeSection, ConstExpr, DataSection, Function, InstructionSink, MemArg, Module, ValType};
use wasmparser::{
    CompositeInnerType, DataSectionReader, FunctionBody, GlobalType, Operator, Parser, Validator,
    WasmFeatures,
};

use crate::abi::{CARD_SHIFT, CARD_TABLE_BYTES, INITIAL_MEMORY_BYTES, STACK_BYTES};

/// The locals that each function gains: one for a stored value of each type, then an address and a length.
const SCRATCH: [ValType; 7] =
    [ValType::I32, ValType::I64, ValType::F32, ValType::F64, ValType::V128, ValType::I32, ValType::I32];

pub fn rewrite(wasm: &[u8], image: &[u8]) -> Result<Vec<u8>> {
    assert_eq!(image.len(), INITIAL_MEMORY_BYTES, "initialising must not grow the memory");
    // Later proposals have ways to write that `classify` does not know.
    let types = Validator::new_with_features(WasmFeatures::WASM2).validate_all(wasm)?;
    let types = types.as_ref();
    let parameters = (0..types.function_count())
        .map(|index| match &types[types.core_function_at(index)].composite_type.inner {
            CompositeInnerType::Func(function) => function.params().len() as u32,
            _ => unreachable!("a function has a function type"),
        })
        .collect();
    let mut barrier = Barrier { image, parameters, next_function: 0, mutable_globals: 0 };
    let mut module = Module::new();
    barrier.parse_core_module(&mut module, Parser::new(0), wasm)?;
    assert_eq!(barrier.mutable_globals, 1, "a reset restores the stack pointer and no other global");
    Ok(module.finish())
}

struct Barrier<'a> {
    image: &'a [u8],
    /// How many parameters each function has, imported ones first.
    parameters: Vec<u32>,
    next_function: usize,
    mutable_globals: usize,
}

impl Reencode for Barrier<'_> {
    type Error = Infallible;

    fn global_type(&mut self, global: GlobalType) -> Result<wasm_encoder::GlobalType, Error> {
        self.mutable_globals += usize::from(global.mutable);
        wasm_encoder::reencode::utils::global_type(self, global)
    }

    fn parse_code_section(
        &mut self,
        code: &mut CodeSection,
        section: wasmparser::CodeSectionReader<'_>,
    ) -> Result<(), Error> {
        self.next_function = self.parameters.len() - section.count() as usize;
        wasm_encoder::reencode::utils::parse_code_section(self, code, section)
    }

    fn parse_function_body(&mut self, code: &mut CodeSection, body: FunctionBody<'_>) -> Result<(), Error> {
        let mut locals = Vec::new();
        for local in body.get_locals_reader()? {
            let (count, kind) = local?;
            locals.push((count, self.val_type(kind)?));
        }
        let scratch = self.parameters[self.next_function] + locals.iter().map(|local| local.0).sum::<u32>();
        self.next_function += 1;
        locals.extend(SCRATCH.map(|kind| (1, kind)));
        let mut function = Function::new(locals);
        let (address, length) = (scratch + 5, scratch + 6);
        for operator in body.get_operators_reader()? {
            let operator = operator?;
            let write = classify(&operator);
            let instruction = self.instruction(operator)?;
            match write {
                None => _ = function.instruction(&instruction),
                Some(Write::Value(kind, offset)) => {
                    let value = scratch + SCRATCH.iter().position(|it| *it == kind).expect("listed") as u32;
                    function.instructions().local_set(value).local_tee(address).local_get(value);
                    mark_card(function.instruction(&instruction).instructions(), address, offset);
                }
                Some(Write::Range) => {
                    function.instructions().local_set(length).local_set(scratch).local_tee(address);
                    function.instructions().local_get(scratch).local_get(length);
                    mark_range(function.instruction(&instruction).instructions(), address, length);
                }
            }
        }
        code.function(&function);
        Ok(())
    }

    fn parse_data_section(&mut self, data: &mut DataSection, _: DataSectionReader<'_>) -> Result<(), Error> {
        let start = CARD_TABLE_BYTES + STACK_BYTES;
        let end = self.image.iter().rposition(|&byte| byte != 0).expect("the engine has data") + 1;
        data.active(0, &ConstExpr::i32_const(start as i32), self.image[start..end].iter().copied());
        Ok(())
    }

    fn data_count(&mut self, _: u32) -> Result<u32, Error> {
        Ok(1)
    }
}

enum Write {
    /// Of at most 16 bytes, with a constant offset.
    Value(ValType, u64),
    Range,
}

fn classify(operator: &Operator<'_>) -> Option<Write> {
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
        MemoryCopy { .. } | MemoryFill { .. } => return Some(Write::Range),
        MemoryInit { .. }
        | DataDrop { .. }
        | ElemDrop { .. }
        | TableInit { .. }
        | TableCopy { .. }
        | TableSet { .. }
        | TableGrow { .. }
        | TableFill { .. } => {
            panic!("a reset would not undo {operator:?}")
        }
        _ => return None,
    };
    Some(Write::Value(kind, place.offset))
}

fn mark_card(mut code: InstructionSink<'_>, address: u32, offset: u64) {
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
