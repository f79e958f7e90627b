use std::cmp::Reverse;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tidewell_model::program::Code;
use tidewell_model::request::QueryCall;
use tidewell_model::{Json, Name};

use super::*;
use crate::calls::{Job, Task};
use crate::course::Prepared;
use crate::machine::{Export, Image};
use crate::{CompileError, Config, Sandbox, SandboxRunner};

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
    assert_eq!(image.compiled.len(), 1);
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
fn no_code_is_made_from_the_text_of_a_run() {
    let source = "export default { query: { it: (_, word) => new Function(`return '${word}'`)() } }";
    let (sandbox, mut runner, code) = start(Compiling::AtOnce, source);
    ask(&mut runner, &code, "first");
    let image = image_of(&sandbox, &code).unwrap();
    assert_eq!(ask(&mut runner, &code, "second"), r#""second""#);
    assert!(Arc::ptr_eq(&image, &image_of(&sandbox, &code).unwrap()));
}

#[test]
fn a_module_that_each_run_evaluates_is_compiled_too() {
    let source =
        "const seen = [], add = (word) => seen.push(/./.exec(word)[0]); add('top'); console.log('ready');
        export default { query: { it: (_, word) => (add(word), seen.join()) } }";
    let (sandbox, mut runner, code) = start(Compiling::AtOnce, source);
    for word in ["a", "b", "c"] {
        assert_eq!(ask(&mut runner, &code, word), format!(r#""t,{word}""#));
    }
    assert_eq!(image_of(&sandbox, &code).unwrap().compiled.len(), 1);
    assert_eq!(heat_of(&sandbox, &code), [[0; 2]; 0]);
}

/// The addresses of what one run of the module interprets, hottest first, with their counts.
fn heat_of(sandbox: &Sandbox, code: &Arc<Code>) -> Vec<[u32; 2]> {
    let name = Name::new("it").unwrap();
    let call = QueryCall { program: name.clone(), name, args: Json::NULL, user: "ann".into() };
    let job = Job {
        code: code.clone(),
        space: call.program.clone(),
        program: call.program.clone(),
        config: Json::NULL,
        bounds: Default::default(),
        task: Task::Query(call),
    };
    let runner = sandbox.runner();
    let counts = async {
        let (mut machine, _) = crate::course::load(runner.pool(), job, Arc::default()).await.unwrap();
        machine.call(Export::Run).await.unwrap();
        Vec::from_iter(machine.heat().unwrap().1.iter().map(|it| it.map(u32::from_le_bytes)))
    };
    let Poll::Ready(mut counts) = pin!(counts).poll(&mut Context::from_waker(Waker::noop())) else {
        panic!("the run has paused")
    };
    counts.sort_by_key(|&[_, count]| Reverse(count));
    counts
}

#[test]
fn every_kind_of_loop_is_counted() {
    let long = "sum += n;".repeat(40);
    for body in ["", &long] {
        for turns in [
            format!("for (; n < 1000; n++) {{ {body} }}"),
            format!("do {{ {body} }} while (++n < 1000)"),
            format!("do {{ {body} }} while (!(++n >= 1000))"),
            format!("while (n++ < 1000) {{ {body} if (n < 0) sum++ }}"),
            format!("while (n++ < 1000) {{ {body} if (n > 0) continue; sum++ }}"),
        ] {
            let source = format!("export default {{ query: {{ it() {{ let n = 0, sum = 0; {turns} }} }} }}");
            let (sandbox, _, code) = start(Compiling::Never, &source);
            assert!(heat_of(&sandbox, &code)[0][1] >= 1000, "{turns}");
        }
    }
}

/// Five functions, of which `long` runs least.
fn beside_a_long_function() -> String {
    format!(
        "const long = (n) => {{ {} return n }}, a = (n) => n + 1, b = (n) => n * 2, c = (n) => n - 3;
        export default {{ query: {{ it() {{ let n = long(0); for (let i = 0; i < 9; i++) n = a(b(c(n))) % 99; return n }} }} }}",
        "if (n % 7 < 5) n++;".repeat(50)
    )
}

fn compile_with(
    sandbox: &Sandbox,
    code: &Arc<Code>,
    translate: impl FnMut(Assignment) -> Result<Vec<u8>, CompileError>,
) -> Result<round::Outcome> {
    let addresses = heat_of(sandbox, code).iter().map(|it| it[0]).collect();
    round::compile(&sandbox.0, code, addresses, translate)
}

#[test]
fn a_function_that_is_too_much_for_the_compiler_fails_alone() {
    let (sandbox, mut runner, code) = start(Compiling::Never, &beside_a_long_function());
    let expected = ask(&mut runner, &code, "");
    let outcome = compile_with(&sandbox, &code, |assignment| {
        if translate::units_in(&assignment.steps).unwrap().iter().any(|it| it.steps > 300) {
            return Err(CompileError::new("too much"));
        }
        Ok(machine_code(&assignment).unwrap())
    });
    let outcome = outcome.unwrap();
    assert_eq!((outcome.compiled, outcome.given_up), (4, vec!["too much".into()]));
    assert_eq!(heat_of(&sandbox, &code), [[0; 2]; 0]);
    assert_eq!(ask(&mut runner, &code, ""), expected);
}

#[test]
fn a_compiler_that_was_killed_is_asked_again() {
    let (sandbox, _, code) = start(Compiling::Never, &beside_a_long_function());
    let killed = |_| Err(CompileError { retryable: true, ..CompileError::new("killed") });
    assert!(compile_with(&sandbox, &code, killed).is_err());
    let outcome = compile_with(&sandbox, &code, |assignment| Ok(machine_code(&assignment).unwrap()));
    assert_eq!(outcome.unwrap().compiled, 5);
}

#[test]
fn redeploys_keep_to_a_number_of_pieces_of_code() {
    let config = Config { compiling: Compiling::AtOnce, pieces_of_code: 4, ..Config::new([3; 32], 1) };
    let sandbox = Sandbox::new(config).unwrap();
    let (mut runner, mut pieces) = (sandbox.runner().without_cpu_limit(), Vec::new());
    for version in 0..12 {
        let source = format!("export default {{ query: {{ it: () => {version} }} }}");
        let code = Arc::new(sandbox.compile(&source).unwrap());
        (0..2).for_each(|_| assert_eq!(ask(&mut runner, &code, ""), version.to_string()));
        pieces.push(Arc::downgrade(&image_of(&sandbox, &code).unwrap().compiled[0]));
        assert!(pieces.iter().filter(|it| it.strong_count() > 0).count() <= 4);
    }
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
        assert!(machine_code(&Assignment { steps, first_place: 1000, known_slots: 0 }).is_err(), "{kinds:?}");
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
