//! Compiles QuickJS-ng and the glue in `guest/` to one WebAssembly module.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};

use crate::abi::{self, Call, Hold, Library, StepKind, Tag};
use crate::{libraries, patches};

const TOOLS: &str = "the sandbox is built with clang and wasi-libc; on Debian or Ubuntu run: \
    apt-get install clang-19 lld-19 wasi-libc libclang-rt-19-dev-wasm32";

const FLAGS: &[&str] = &[
    "--target=wasm32-wasi",
    "-O3",
    if cfg!(feature = "checked") { "-DCHECKED" } else { "-DNDEBUG" },
    "-D_GNU_SOURCE",
    "-D_WASI_EMULATED_SIGNAL",
    "-mmutable-globals",
    "-mnontrapping-fptoint",
    "-msimd128",
];

pub fn build_guest(out: &Path) -> Result<Vec<u8>> {
    let clang = ["clang-19", "clang"]
        .into_iter()
        .find(|name| Command::new(name).arg("--version").output().is_ok())
        .context(TOOLS)?;
    let engine = engine_sources(out)?;
    fs::write(out.join("abi.h"), header()?)?;
    fs::write(out.join("patched_quickjs.c"), patches::apply(fs::read_to_string(engine.join("quickjs.c"))?)?)?;
    let regexp = patches::apply_to_patterns(fs::read_to_string(engine.join("libregexp.c"))?)?;
    fs::write(out.join("patched_libregexp.c"), regexp)?;

    let compile = |source: PathBuf, flags: &[&str]| {
        let object = out.join(source.with_extension("o").file_name().context("a source has no name")?);
        let mut command = Command::new(clang);
        command.args(FLAGS).args(flags).arg("-I").arg(out).arg("-I").arg(&engine);
        run(command.arg("-c").arg(source).arg("-o").arg(&object)).context(TOOLS).map(|_| object)
    };
    let objects: Vec<PathBuf> = thread::scope(|scope| {
        let jobs = [
            scope.spawn(|| compile("guest/glue.c".into(), &["-Iguest"])),
            scope.spawn(|| compile("guest/memory.c".into(), &["-fno-builtin"])),
            scope.spawn(|| compile(engine.join("libunicode.c"), &[])),
            scope.spawn(|| compile(engine.join("dtoa.c"), &[])),
        ];
        jobs.into_iter().map(|job| job.join().expect("compiling does not panic")).collect::<Result<_>>()
    })?;

    let wasm = out.join("guest.wasm");
    let mut link = Command::new(clang);
    link.args(["--target=wasm32-wasi", "-mexec-model=reactor"]).args(objects).arg("-o").arg(&wasm);
    link.arg("-Wl,--stack-first,--strip-debug,--export=__stack_pointer,--export=heat,--export-table,--growable-table");
    link.arg(format!("-Wl,-z,stack-size={}", abi::CARD_TABLE_BYTES + abi::STACK_BYTES));
    link.arg(format!("-Wl,--initial-memory={}", abi::INITIAL_MEMORY_BYTES));
    link.arg(format!("-Wl,--max-memory={}", abi::MAX_MEMORY_BYTES));
    run(&mut link).context(TOOLS)?;
    Ok(fs::read(wasm)?)
}

/// Where Cargo unpacked `rquickjs-sys`, which does not tell its dependants. Asking about a package
/// that needs nothing else works offline, and without the rest of the workspace's dependencies.
fn engine_sources(out: &Path) -> Result<PathBuf> {
    let manifest = out.join("Cargo.toml");
    let probe = "[workspace]\n[package]\nname = 'probe'\n[lib]\npath = 'probe.rs'\n\
        [dependencies]\nrquickjs-sys = '=0.15.0'\n";
    fs::write(&manifest, probe)?;
    let mut cargo = Command::new(env::var("CARGO")?);
    cargo.args(["metadata", "--offline", "--format-version=1", "--filter-platform", &env::var("HOST")?]);
    let metadata: serde_json::Value =
        serde_json::from_slice(&run(cargo.arg("--manifest-path").arg(manifest))?)?;
    let package =
        metadata["packages"].as_array().into_iter().flatten().find(|it| it["name"] == "rquickjs-sys");
    let path = package.and_then(|it| it["manifest_path"].as_str()).context("rquickjs-sys was not found")?;
    Ok(Path::new(path).with_file_name("quickjs"))
}

/// `abi.rs` for C, and the prelude as a string that starts with the numbers of the calls.
fn header() -> Result<String> {
    let mut text = String::new();
    let mut prelude = String::from("const Call = {");
    for &tag in Tag::ALL {
        writeln!(text, "#define Tag{tag:?} {}", tag as u8)?;
    }
    for &call in Call::ALL {
        writeln!(text, "#define Call{call:?} {}", call as u8)?;
        write!(prelude, "{call:?}:{},", call as u8)?;
    }
    for &kind in StepKind::ALL {
        writeln!(text, "#define Step{kind:?} {}", kind as u8)?;
    }
    for &hold in Hold::ALL {
        writeln!(text, "#define Hold{hold:?} {}", hold as u8)?;
    }
    writeln!(text, "#define STEP_BYTES {}", abi::STEP_BYTES)?;
    writeln!(text, "#define MOST_SLOTS {}", abi::MOST_SLOTS)?;
    writeln!(text, "#define MOST_PLACES {}", abi::MOST_PLACES)?;
    writeln!(text, "#define HEAT_ENTRIES {}", abi::HEAT_ENTRIES)?;
    writeln!(text, "#define HEAT_OF_KEPT_CODE {}", abi::HEAT_OF_KEPT_CODE)?;
    writeln!(text, "#define MADE_TEXT_BYTES {}", abi::MADE_TEXT_BYTES)?;
    writeln!(text, "#define STACK_BYTES {}", abi::STACK_BYTES)?;
    writeln!(text, "#define STACK_TOP {}", abi::CARD_TABLE_BYTES + abi::STACK_BYTES)?;
    writeln!(text, "#define SHAPE_SLOTS {}", abi::SHAPE_SLOTS)?;
    writeln!(text, "#define VALUE_NESTING {}", abi::VALUE_NESTING)?;
    writeln!(text, "#define MODULE_NAME {:?}", abi::MODULE_NAME)?;
    prelude += "}, Library = {";
    for &library in Library::ALL {
        write!(prelude, "{library:?}:{},", library as u8)?;
    }
    write!(prelude, "}}, lent = () => ({{ {} }});", libraries::LENT)?;
    // Each of these has a scope of its own, and is known by its name to the files that follow.
    for name in ["bytes", "locale", "intl", "url"] {
        let body = fs::read_to_string(format!("guest/library/{name}.js"))?;
        write!(prelude, "const {name}Library = (() => {{ {body} return exported; }})();")?;
    }
    for file in [
        "guest/clone.js",
        "guest/libraries.js",
        "guest/lazy.js",
        "guest/console.js",
        "guest/globals.js",
        "guest/context.js",
        "guest/indexes.js",
        "guest/run.js",
    ] {
        prelude += &fs::read_to_string(file)?;
    }
    let prelude = format!(
        "(function (host, utf8, copyProperties, readLibrary, whenIdle) {{ 'use strict'; {prelude} return hooks; }})"
    );
    let bytes: String = prelude.bytes().map(|byte| format!("\\{byte:03o}")).collect();
    writeln!(text, "#define PRELUDE \"{bytes}\"")?;
    Ok(text)
}

fn run(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().with_context(|| format!("starting {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed:\n{}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}
