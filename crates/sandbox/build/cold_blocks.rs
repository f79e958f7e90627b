//! Moves the machine code that ordinary runs do not reach to the ends of its functions.
//!
//! A short run goes through most of its code once, so its time goes into fetching that. The build rehearses a run with
//! a probe in each basic block, and then tells Cranelift that the others are cold. That changes only where they lie.

use std::fs;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use wasm_encoder::{CodeSection, InstructionSink, MemArg, RawSection};
use wasmparser::{CodeSectionReader, Operator, Parser, Payload};
use wasmtime::{Caller, Linker, Module, Store};

use crate::abi::{CARD_TABLE_BYTES, Call, STACK_BYTES, Tag};
use crate::libraries;

/// A byte for each block, at the far end of the stack, which nothing in the build reaches.
const PROBES: std::ops::Range<usize> = CARD_TABLE_BYTES..CARD_TABLE_BYTES + STACK_BYTES / 4;

/// Blocks are numbered through the whole module.
struct Block {
    number: usize,
    first_of_function: usize,
}

pub fn with_probes(wasm: &[u8]) -> Result<Vec<u8>> {
    rewrite(wasm, |block, code| {
        assert!(block.number < PROBES.len());
        let place = MemArg { offset: (PROBES.start + block.number) as u64, align: 0, memory_index: 0 };
        InstructionSink::new(code).i32_const(0).i32_const(1).i32_store8(place);
    })
}

/// Each block that was not reached gets a `nop`, which the barrier's pass turns into a hint.
pub fn with_nops(wasm: &[u8], reached: &[u8]) -> Result<Vec<u8>> {
    rewrite(wasm, |block, code| {
        if reached[block.first_of_function] > reached[block.number] {
            InstructionSink::new(code).nop();
        }
    })
}

/// `start` may add code to the start of each block.
fn rewrite(wasm: &[u8], start: impl Fn(Block, &mut Vec<u8>)) -> Result<Vec<u8>> {
    let (mut module, mut number) = (wasm_encoder::Module::new(), 0);
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload?;
        let Some((id, range)) = payload.as_section() else { continue };
        let Payload::CodeSectionStart { .. } = payload else {
            module.section(&RawSection { id, data: &wasm[range] });
            continue;
        };
        let mut section = CodeSection::new();
        let bodies =
            CodeSectionReader::new(wasmparser::BinaryReader::new(&wasm[range.clone()], range.start))?;
        for body in bodies {
            let (body, first_of_function) = (body?, number);
            let mut operators = body.get_operators_reader()?;
            let mut code = wasm[body.range().start..operators.original_position()].to_vec();
            let mut starts_block = true;
            while !operators.eof() {
                if starts_block {
                    start(Block { number, first_of_function }, &mut code);
                    number += 1;
                }
                use Operator::{BrIf, Else, End, If, Loop};
                let (operator, at) = operators.read_with_offset()?;
                starts_block = matches!(operator, BrIf { .. } | Else | End | If { .. } | Loop { .. });
                code.extend(&wasm[at..operators.original_position()]);
            }
            section.raw(&code);
        }
        module.section(&section);
    }
    Ok(module.finish())
}

/// Runs `guest/rehearsal.js` in the module with probes. Gives 1 for each block that its handler reached.
pub fn rehearse(module: &Module) -> Result<Vec<u8>> {
    let mut linker = Linker::new(module.engine());
    linker.func_wrap("tidewell", "call", answer)?;
    let mut store = Store::new(module.engine(), [fs::read("guest/rehearsal.js")?, vec![0]].concat());
    let instance = crate::initialise(module, linker, &mut store)?;
    let memory = instance.get_memory(&mut store, "memory").context("the guest exports no memory")?;
    for name in ["compile", "load", "run"] {
        memory.data_mut(&mut store)[PROBES].fill(0);
        instance.get_typed_func::<(), ()>(&mut store, name)?.call(&mut store, ())?;
    }
    Ok(memory.data(&store)[PROBES].to_vec())
}

fn answer(
    mut caller: Caller<'_, Vec<u8>>,
    call: u32,
    arguments: u32,
    length: u32,
    reply: u32,
    capacity: u32,
) -> wasmtime::Result<u32> {
    let document = json!({
        "name": "a name", "text": "some words ".repeat(8), "number": 7, "large": 3e9, "flag": true, "none": null,
        "list": [1, "two", { "three": false }], "long": "view",
    });
    let value = match Call::from_number(call as usize) {
        Some(Call::Begin) => json!([0, "go", document]),
        Some(Call::Config | Call::Event | Call::Get | Call::OpenView) => document,
        Some(Call::Index) => json!([1, 2]),
        Some(Call::Loaded | Call::Set | Call::Delete | Call::Send | Call::Return) => return Ok(0),
        _ => return libraries::answer(caller, call, arguments, length, reply, capacity),
    };
    let mut tape = Vec::from(16u32.to_le_bytes());
    write(&value, &mut tape);
    tape.push(Tag::End as u8);
    *caller.data_mut() = tape;
    libraries::answer(caller, Call::Input as u32, arguments, length, reply, capacity)
}

fn write(value: &Value, tape: &mut Vec<u8>) {
    let counted = |tag: Tag, count: usize| [tag as u8].into_iter().chain((count as u32).to_le_bytes());
    match value {
        Value::Null => tape.push(Tag::Null as u8),
        Value::Bool(flag) => tape.push(if *flag { Tag::True } else { Tag::False } as u8),
        Value::Number(number) => match number.as_u64() {
            Some(small) => tape.extend(counted(Tag::Int, small as usize)),
            None => tape
                .extend([Tag::Float as u8].into_iter().chain(number.as_f64().unwrap_or(0.0).to_le_bytes())),
        },
        _ if value == "view" => tape.extend(counted(Tag::View, 0)),
        Value::String(text) => tape.extend(counted(Tag::Latin1, text.len()).chain(text.bytes())),
        Value::Array(elements) => {
            elements.iter().for_each(|element| write(element, tape));
            tape.extend(counted(Tag::Array, elements.len()));
        }
        Value::Object(members) => {
            members.values().for_each(|member| write(member, tape));
            tape.extend([Tag::Keys as u8, 0, members.len() as u8, 0, 0, 0]);
            for (key, member) in members {
                tape.push((member == "view").into());
                write(&json!(key), tape);
            }
            tape.extend([Tag::Object as u8, 0]);
        }
    }
}
