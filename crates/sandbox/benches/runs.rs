//! What one run costs, clean state included: `cargo bench -p tidewell-sandbox [-- CASE]`.
//! With `-- FILE SOURCES HANDLER...` it times handlers of that program, in that many variants.
//! `COMPILING=never` times the interpreter alone. `WARM_S=3` first runs each handler for that many seconds.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use tidewell_model::event::{Event, EventId, Source};
use tidewell_model::hops::Hops;
use tidewell_model::index::IndexQuery;
use tidewell_model::program::Code;
use tidewell_model::run::{Blocked, Entry, Host, ListQuery, RunSpec, Runner, Step};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, Epoch, Json, Name};
use tidewell_sandbox::{Compiling, Config, Sandbox};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SOURCES: usize = 5000;
const ROUNDS: usize = 49;
const ROUND: Duration = Duration::from_millis(20);

/// The handler or derived value in `small.ts`, how many sources take turns, and how many threads run.
const CASES: [(&str, usize, usize); 9] = [
    ("small", 1, 1),
    ("small", SOURCES, 1),
    ("small", SOURCES, 8),
    ("total", 1, 1),
    ("total", SOURCES, 1),
    ("touch", 1, 1),
    ("edit", 1, 1),
    ("review", 1, 1),
    ("compute", 1, 1),
];

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1).filter(|argument| !argument.starts_with('-')));
    let start = Instant::now();
    let compiling = if env::var("COMPILING").is_ok_and(|it| it == "never") {
        Compiling::Never
    } else {
        Compiling::WhenHot
    };
    let sandbox = Sandbox::new(Config { code_cache_bytes: 16 << 30, compiling, ..Config::new([0; 32], 8) })?;
    if let [file, sources, handlers @ ..] = &arguments[..] {
        return time_program(&sandbox, &fs::read_to_string(file)?, sources.parse()?, handlers);
    }
    println!("start: {:.1?}", start.elapsed());
    let source = |variant| include_str!("small.ts").replace("VARIANT = 0", &format!("VARIANT = {variant}"));
    let codes = (0..SOURCES).map(|variant| sandbox.compile(&source(variant)).map(Arc::new));
    let codes = codes.collect::<Result<Vec<_>, _>>()?;
    println!("compile: {:.0?} a source", start.elapsed() / SOURCES as u32);
    let resident = memory_stats::memory_stats().map_or(0, |usage| usage.physical_mem);
    println!("resident with {SOURCES} sources: {} MiB", resident >> 20);

    let only = arguments.first();
    for (entry, sources, threads) in CASES.into_iter().filter(|case| only.is_none_or(|it| it == case.0)) {
        let rounds: Vec<f64> = thread::scope(|scope| {
            let (sandbox, codes) = (&sandbox, &codes[..sources]);
            let spawn =
                |index| scope.spawn(move || measure(sandbox, codes, entry, index * sources / threads));
            let workers: Vec<_> = (0..threads).map(spawn).collect();
            workers.into_iter().flat_map(|worker| worker.join().expect("no run fails")).collect()
        });
        report(entry, sources, threads, rounds);
    }
    Ok(())
}

fn time_program(sandbox: &Sandbox, source: &str, sources: usize, handlers: &[String]) -> anyhow::Result<()> {
    let variant = |n| sandbox.compile(&format!("globalThis.variant = {n};{source}")).map(Arc::new);
    let codes = (0..sources).map(variant).collect::<Result<Vec<_>, _>>()?;
    handlers.iter().for_each(|handler| report(handler, sources, 1, measure(sandbox, &codes, handler, 0)));
    Ok(())
}

fn report(entry: &str, sources: usize, threads: usize, mut rounds: Vec<f64>) {
    rounds.sort_by(f64::total_cmp);
    let (best, median) = (rounds[0], rounds[rounds.len() / 2]);
    println!("{entry:8} {sources:4} sources, {threads} threads: median {median:6.1} µs, best {best:6.1} µs");
}

/// The mean microseconds of CPU time for a run, in each round.
fn measure(sandbox: &Sandbox, codes: &[Arc<Code>], entry: &str, first: usize) -> Vec<f64> {
    let name = Name::new(entry).expect("a valid name");
    let event = event(&name);
    let entry = if entry == "total" { Entry::Derived(&name) } else { Entry::Handler(&event) };
    let config = &Json::of(&json!({ "doc": "requests/42" }));
    let mut host = Documents { small: document(500), board: document(50_000) };
    let mut runner = sandbox.runner();
    let mut turns = codes.iter().cycle().skip(first);
    let mut run = || {
        let code = turns.next().expect("it cycles");
        let mut step = runner.start(
            RunSpec {
                space: &name,
                program: &name,
                config,
                code,
                entry,
                bounds: tidewell_model::bounds::Bounds::NONE,
            },
            &mut host,
        );
        while let Step::Preempted(run) = step {
            step = runner.resume(run, &mut host);
        }
        assert!(matches!(&step, Step::Finished(output) if output.outcome.is_ok()), "{step:?}");
    };
    codes.iter().for_each(|_| run());
    let warm_at = Instant::now()
        + Duration::from_secs(env::var("WARM_S").map_or(0, |it| it.parse().expect("a number")));
    while Instant::now() < warm_at {
        run();
    }
    let round = |_| {
        let (start, cpu_before, mut runs) = (Instant::now(), cpu_time(), 0);
        while start.elapsed() < ROUND {
            run();
            runs += 1;
        }
        (cpu_time() - cpu_before).as_secs_f64() * 1e6 / f64::from(runs)
    };
    (0..ROUNDS).map(round).collect()
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn event(name: &Name) -> Event {
    Event {
        id: EventId::Local { space: name.clone(), seq: 1, leadership: Default::default() },
        seq: 1,
        program: name.clone(),
        stream: name.as_str().into(),
        payload: Json::of(&json!({ "token": 12345, "amount": 99.5, "user": "u17", "memo": "m".repeat(145) })),
        source: Source::User { user: "u17".into() },
        key: None,
        accepted_at: 0,
        doubt: Default::default(),
        moment: None,
        attempt: 1,
        hops: Hops::NONE,
        reply_to: None,
        cause: Default::default(),
    }
}

/// Eight fields, and notes of about 100 bytes up to the size.
fn document(bytes: usize) -> Json {
    let note = |n: usize| {
        let text = format!("note {n} about the plans for the third quarter's end");
        json!({ "author": format!("user-{n}"), "text": text, "done": n.is_multiple_of(3), "votes": n })
    };
    Json::of(&json!({
        "count": 7, "digest": 3_000_000_000u32, "title": "Travel to the autumn conference", "owner": "user-17",
        "createdAt": 1_700_000_000_000u64, "amount": 1250.75, "tags": ["travel", "finance", "urgent"],
        "notes": (0..(bytes - 180) / 104).map(note).collect::<Vec<_>>(),
    }))
}

struct Documents {
    small: Json,
    board: Json,
}

impl Host for Documents {
    fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        Ok(Some(Ok(if id.as_str() == "board" { &self.board } else { &self.small }.clone())))
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        ids.iter().map(|id| self.get(id)).collect()
    }

    fn list(&mut self, _: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked> {
        Ok(Vec::new())
    }

    fn index(&mut self, _: &IndexQuery) -> Result<DerivedValue, Blocked> {
        unreachable!("no program here has an index")
    }

    fn write(&mut self, id: DocId, value: Option<Json>) {
        if let ("board", Some(value)) = (id.as_str(), value) {
            self.board = value;
        }
    }

    fn note_user_read(&mut self) {}

    fn lease(&self) -> Option<Epoch> {
        Some(Epoch::default())
    }
}
