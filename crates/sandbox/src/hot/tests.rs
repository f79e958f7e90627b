use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_model::program::Code;
use tidewell_model::request::QueryCall;
use tidewell_model::{Json, Name};

use super::*;
use crate::course::Prepared;
use crate::machine::Image;
use crate::{Config, Sandbox};

const SOURCE: &str = r"
    const rows = (count) => Array.from({ length: count }, (_, id) => ({ id, tags: [`t${id % 7}`, id / 3] }));
    const copy = (it) => JSON.parse(JSON.stringify(it));
    function it(_, word) {
        const made = new Function('row', `return { ${word}: row.id + '${word}' }`), found = new RegExp(word + '|t[1-3]');
        const sorted = copy(rows(400)).sort((a, b) => b.tags[1] - a.tags[1]).filter((row) => found.test(row.tags[0]));
        return sorted.map((row) => made(row)[word].replace(/(\d)(?=\w)/g, '$1.')).length;
    }
    export default { query: { it } };";

fn start(compiling: Compiling, source: &str) -> (Sandbox, SandboxRunner, Arc<Code>) {
    let sandbox = Sandbox::new(Config { compiling, ..Config::new([3; 32], 1) }).unwrap();
    let (runner, code) = (sandbox.runner().without_cpu_limit(), Arc::new(sandbox.compile(source).unwrap()));
    (sandbox, runner, code)
}

fn ask(runner: &mut SandboxRunner, code: &Arc<Code>, word: &str) -> String {
    let name = Name::new("it").unwrap();
    let call = QueryCall { program: name.clone(), name, args: Json::of(&word), user: "ann".into() };
    compile::run_alone(runner, code.clone(), Task::Query(call)).unwrap().to_string()
}

fn image_of(sandbox: &Sandbox, code: &Code) -> Option<Arc<Image>> {
    match sandbox.0.modules.prepared(&code.hash)? {
        Prepared::Resident(image) => Some(image),
        _ => None,
    }
}

#[test]
fn a_hot_module_is_compiled_while_its_runs_go_on() {
    let (sandbox, mut runner, code) = start(Compiling::WhenHot, SOURCE);
    let deadline = Instant::now() + Duration::from_secs(120);
    while image_of(&sandbox, &code).is_none() {
        assert_eq!(ask(&mut runner, &code, "word"), "171");
        assert!(Instant::now() < deadline);
    }
    let image = image_of(&sandbox, &code).unwrap();
    assert!(image.compiled.len() == 1 && image.made.byte_len() > 0);
    assert_eq!(ask(&mut runner, &code, "word"), "171");
}

#[test]
fn short_runs_of_a_small_module_are_never_compiled() {
    let source = "export default { query: { it() { let sum = 0; for (let n = 0; n < 300; n++) sum += n; return sum } } }";
    let (sandbox, mut runner, code) = start(Compiling::WhenHot, source);
    (0..2000).for_each(|_| assert_eq!(ask(&mut runner, &code, ""), "44850"));
    assert!(sandbox.0.hot.heats.is_empty());
}

#[test]
fn after_a_compiled_run_the_memory_is_the_image_and_has_no_text_of_any_run() {
    let (sandbox, mut runner, code) = start(Compiling::AtOnce, SOURCE);
    ask(&mut runner, &code, "aTenantsSecret");
    let image = image_of(&sandbox, &code).unwrap();
    for _ in 0..3 {
        assert_eq!(ask(&mut runner, &code, "aTenantsSecret"), "171");
    }
    // Nothing was left to compile, so those runs had compiled code for all of it.
    assert!(Arc::ptr_eq(&image, &image_of(&sandbox, &code).unwrap()));
    let machine = runner.pool().lend_for(&image);
    let mut expected = machine.base().to_vec();
    expected.resize(machine.memory().len(), 0);
    image.replace(None, &mut expected, machine.base());
    assert!(machine.memory() == expected);
    assert!(!expected.windows(7).any(|it| it == b"Tenants"));
}

#[test]
fn steps_that_make_no_sense_are_refused() {
    use crate::abi::{STEP_BYTES, StepKind::*};
    for kinds in [
        &[Body][..],
        &[Function],
        &[Function, Body],
        &[Function, Body, Return],
        &[Function, Body, Jump],
        &[Pattern, Apply],
    ] {
        let steps = Vec::from_iter(
            kinds.iter().flat_map(|&kind| [kind as u8].into_iter().chain([0; STEP_BYTES - 1])),
        );
        assert!(machine_code(&steps, 1000).is_err(), "{kinds:?}");
    }
}

/// Each body writes to two addresses, and the number is how many marks that needs.
#[test]
fn a_write_goes_without_a_mark_only_if_every_path_has_marked_its_window() {
    use wasm_encoder::{BlockType::Empty, InstructionSink, MemArg, ValType};
    fn put<'a, 'b>(code: &'a mut InstructionSink<'b>, offset: u64) -> &'a mut InstructionSink<'b> {
        code.local_get(0).i32_const(7).i32_store(MemArg { offset, align: 0, memory_index: 0 })
    }
    type Write = fn(&mut InstructionSink<'_>);
    let cases: [(Write, usize); 9] = [
        (|it| _ = put(put(it, 40), 0), 1),
        (|it| _ = put(put(it, 0), 48), 2),
        (|it| _ = put(put(it, 0).local_get(1).local_set(0), 0), 2),
        (|it| _ = put(put(it, 0).local_get(1).if_(Empty), 4).end(), 1),
        (|it| _ = put(put(it.local_get(1).if_(Empty), 0).end(), 0), 2),
        (|it| _ = put(put(it.local_get(1).if_(Empty), 0).else_(), 0).end(), 2),
        (|it| _ = put(put(it.block(Empty).local_get(1).br_if(0), 0).end(), 0), 2),
        (|it| _ = put(put(it, 0).loop_(Empty), 0).local_get(1).local_tee(0).br_if(0).end(), 2),
        // The first address is the local's old value.
        (
            |it| {
                _ = put(
                    it.local_get(0).local_get(1).local_tee(0).i32_store(MemArg {
                        offset: 0,
                        align: 0,
                        memory_index: 0,
                    }),
                    0,
                )
            },
            2,
        ),
    ];
    for (number, (write, expected)) in cases.into_iter().enumerate() {
        let (mut module, mut function) = (wasm_encoder::Module::new(), wasm_encoder::Function::new([]));
        write(&mut function.instructions());
        function.instructions().end();
        let mut types = wasm_encoder::TypeSection::new();
        types.ty().function([ValType::I32; 2], []);
        let memory = wasm_encoder::MemoryType {
            minimum: 1,
            maximum: None,
            memory64: false,
            shared: false,
            page_size_log2: None,
        };
        module.section(&types).section(wasm_encoder::FunctionSection::new().function(0));
        module
            .section(wasm_encoder::MemorySection::new().memory(memory))
            .section(wasm_encoder::CodeSection::new().function(&function));
        let wasm = barrier::with_marks(&module.finish()).unwrap();
        let marks = wasmparser::Parser::new(0).parse_all(&wasm).flatten().map(|payload| match payload {
            wasmparser::Payload::CodeSectionEntry(body) => {
                let operators = body.get_operators_reader().unwrap().into_iter().flatten();
                operators.filter(|it| matches!(it, wasmparser::Operator::I32Store8 { .. })).count()
            }
            _ => 0,
        });
        assert_eq!(marks.sum::<usize>(), expected, "case {number}");
    }
}
