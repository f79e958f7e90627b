//! Compiles the files in `guest/lazy/` to bytecode, with the engine itself.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;
use wasmtime::{Caller, Linker, Module, Store};

use crate::abi::{Call, Library};

/// The names in the prelude that a library can use.
pub const LENT: &str =
    "host, Call, Library, load, utf8, bytesOf, eachChunk, whenIdle, define, expose, tagged";

/// Writes `libraries.rs`, an array of each one's bytecode.
pub fn compile(module: &Module, out: &Path) -> Result<()> {
    let mut linker = Linker::new(module.engine());
    linker.func_wrap("tidewell", "call", answer)?;
    let mut store = Store::new(module.engine(), Vec::new());
    let instance = crate::initialise(module, linker, &mut store)?;
    let mut list = String::new();
    for library in Library::ALL {
        let name = format!("{library:?}").to_lowercase();
        let body = fs::read_to_string(format!("guest/lazy/{name}.js"))?;
        *store.data_mut() = format!("'use strict'; ({{ {LENT} }}) => {{ {body} return exported; }}\0").into();
        instance.get_typed_func::<(), ()>(&mut store, "compile_library")?.call(&mut store, ())?;
        let path = out.join(format!("{name}.bytecode"));
        fs::write(&path, store.data())?;
        write!(list, "include_bytes!({path:?}),")?;
    }
    Ok(fs::write(out.join("libraries.rs"), format!("[{list}]"))?)
}

/// The store holds the source, and then the bytecode.
pub fn answer(
    mut caller: Caller<'_, Vec<u8>>,
    call: u32,
    arguments: u32,
    length: u32,
    reply: u32,
    capacity: u32,
) -> wasmtime::Result<u32> {
    let memory = caller.get_export("memory").and_then(|it| it.into_memory()).expect("the guest has a memory");
    let (memory, held) = memory.data_and_store_mut(&mut caller);
    let arguments = &memory[arguments as usize..][..length as usize];
    match Call::from_number(call as usize) {
        Some(Call::Bytecode) => {
            *held = arguments.to_vec();
            return Ok(0);
        }
        Some(Call::Input) if held.len() > capacity as usize => {}
        Some(Call::Input | Call::TakeReply) => memory[reply as usize..][..held.len()].copy_from_slice(held),
        _ => wasmtime::bail!("the guest has failed: {}", String::from_utf8_lossy(arguments)),
    }
    Ok(held.len() as u32)
}
