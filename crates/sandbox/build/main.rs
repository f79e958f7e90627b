//! Builds the guest: compiles the engine and its glue to WebAssembly, runs its initialisation, adds
//! the write barrier, and compiles the result to machine code.

#[path = "../src/abi.rs"]
mod abi;
#[path = "../src/hot/barrier.rs"]
mod barrier;
mod clang;
mod cold_blocks;
mod corrections;
mod initialised;
mod libraries;
mod patches;
mod short_cuts;
mod tiers;

use std::path::PathBuf;
use std::{env, fs};

use anyhow::{Context, Result};
use wasmtime::{Config, Engine, Instance, Linker, Module, OptLevel, RegallocAlgorithm, Store};

fn main() -> Result<()> {
    println!("cargo::rerun-if-changed=guest");
    let out = PathBuf::from(env::var("OUT_DIR")?);
    let wasm = clang::build_guest(&out)?;
    let module = compile_quickly(&cold_blocks::with_probes(&wasm)?)?;
    let image = initialised_memory(&module).context("initialising the engine")?;
    libraries::compile(&module, &out)?;
    let wasm = cold_blocks::with_nops(&wasm, &cold_blocks::rehearse(&module).context("rehearsing a run")?)?;
    let wasm = barrier::with_marks(&initialised::rewrite(&wasm, &image)?)?;
    Ok(fs::write(out.join("guest.cwasm"), precompile(&wasm)?)?)
}

fn compile_quickly(wasm: &[u8]) -> Result<Module> {
    let mut config = Config::new();
    config.cranelift_opt_level(OptLevel::None).cranelift_regalloc_algorithm(RegallocAlgorithm::SinglePass);
    Ok(Module::new(&Engine::new(&config)?, wasm)?)
}

/// Sets the engine up, and runs the prelude.
fn initialise<T>(module: &Module, mut linker: Linker<T>, store: &mut Store<T>) -> Result<Instance> {
    linker.define_unknown_imports_as_traps(module)?;
    let instance = linker.instantiate(&mut *store, module)?;
    for name in ["_initialize", "initialize"] {
        instance.get_typed_func::<(), ()>(&mut *store, name)?.call(&mut *store, ())?;
    }
    Ok(instance)
}

fn initialised_memory(module: &Module) -> Result<Vec<u8>> {
    let mut store = Store::new(module.engine(), ());
    let instance = initialise(module, Linker::new(module.engine()), &mut store)?;
    let memory = instance.get_memory(&mut store, "memory").context("the guest exports no memory")?;
    Ok(memory.data(&store).to_vec())
}

fn precompile(wasm: &[u8]) -> Result<Vec<u8>> {
    let mut config = abi::engine_config();
    // Naming the target keeps this machine's own CPU features out, for the binary may run elsewhere.
    config.target(&env::var("TARGET")?)?;
    if env::var("CARGO_CFG_TARGET_ARCH")? == "x86_64" {
        for feature in ["has_sse3", "has_ssse3", "has_sse41", "has_sse42", "has_popcnt"] {
            // SAFETY: loading the module checks these (x86-64-v2) against the CPU that will run it.
            unsafe { config.cranelift_flag_enable(feature) };
        }
    }
    Ok(Engine::new(&config)?.precompile_module(wasm)?)
}
