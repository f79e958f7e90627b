//! A space in memory, and short ways to run a handler in it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tidewell_model::bounds::Bounds;
use tidewell_model::event::{Event, EventId, Source};
use tidewell_model::hops::Hops;
use tidewell_model::index::IndexQuery;
use tidewell_model::program::Code;
use tidewell_model::run::{Blocked, Entry, Host, ListQuery, RunOutput, RunSpec, Runner, Step};
use tidewell_model::wave::{DerivedValue, is_under};
use tidewell_model::{DocId, Epoch, EventError, Json, Name};
use tidewell_sandbox::{Compiling, Config, Paused, Sandbox, SandboxRunner};

pub static SANDBOX: LazyLock<Sandbox> = LazyLock::new(|| Sandbox::new(Config::new([7; 32], 2)).unwrap());

pub static COMPILING: LazyLock<Sandbox> = LazyLock::new(|| {
    Sandbox::new(Config { compiling: Compiling::AtOnce, ..Config::new([7; 32], 2) }).unwrap()
});

static BLIND: LazyLock<Sandbox> = LazyLock::new(|| {
    Sandbox::new(Config { compiling: Compiling::Blindly, ..Config::new([7; 32], 2) }).unwrap()
});

pub fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

pub fn json(text: &str) -> Json {
    Json::parse(text.as_bytes(), "a test's value", usize::MAX).unwrap()
}

pub fn compile(source: &str) -> Arc<Code> {
    Arc::new(SANDBOX.compile(source).unwrap_or_else(|error| panic!("{error} in {source}")))
}

/// A program whose stream `go` and derived value `it` have this body.
pub fn program(body: &str) -> Arc<Code> {
    compile(&format!(
        "function go(ctx, payload) {{ {body} }}\nexport default {{ on: {{ go }}, derive: {{ it: go }} }};"
    ))
}

#[derive(Clone, Default)]
pub struct Documents {
    pub values: BTreeMap<DocId, DerivedValue>,
    /// Reading one of these blocks.
    pub loading: BTreeSet<&'static str>,
    pub cpu_per_read: Duration,
    /// Only the reads that block take that long.
    pub answers_at_once: bool,
    /// That time goes into loading.
    pub loads_in_place: bool,
    pub slow_reads: u32,
    pub lease: Epoch,
    time_loading: Duration,
}

impl Host for Documents {
    fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Blocked> {
        let blocks = self.loading.contains(id.as_str());
        if !self.cpu_per_read.is_zero() && (blocks || !self.answers_at_once) {
            let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
            let (began, end) = (Instant::now(), cpu() + self.cpu_per_read);
            while cpu() < end {}
            self.time_loading += began.elapsed() * u32::from(self.loads_in_place);
            self.slow_reads += 1;
        }
        if blocks { Err(Blocked) } else { Ok(self.values.get(id).cloned()) }
    }

    fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Blocked> {
        ids.iter().map(|id| self.get(id)).collect()
    }

    fn list(&mut self, query: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Blocked> {
        let mut found: Vec<_> =
            self.values.clone().into_iter().filter(|(id, _)| is_under(id, &query.prefix)).collect();
        if let Some(after) = query.after.as_deref() {
            found.retain(|(id, _)| if query.reverse { id.as_str() < after } else { id.as_str() > after });
        }
        if query.reverse {
            found.reverse();
        }
        found.truncate(query.limit.unwrap_or(u32::MAX) as usize);
        Ok(found)
    }

    fn index(&mut self, _: &IndexQuery) -> Result<DerivedValue, Blocked> {
        unreachable!("no program here has an index")
    }

    fn write(&mut self, id: DocId, value: Option<Json>) {
        match value {
            Some(value) => self.values.insert(id, Ok(value)),
            None => self.values.remove(&id),
        };
    }

    fn note_user_read(&mut self) {}

    fn lease(&self) -> Option<Epoch> {
        Some(self.lease)
    }

    fn time_loading(&self) -> Duration {
        self.time_loading
    }
}

pub struct Space {
    pub name: Name,
    pub runner: SandboxRunner,
    pub docs: Documents,
    /// What the next handler gets.
    pub event: Event,
    pub bounds: Bounds,
    /// Each run is first made on a copy of the documents, so that all which it calls is compiled.
    pub rehearses: bool,
}

impl Space {
    pub fn new() -> Self {
        let event = Event {
            id: EventId::Local { space: name("acme"), seq: 5, leadership: Default::default() },
            seq: 5,
            program: name("main"),
            stream: "go".into(),
            payload: Json::NULL,
            source: Source::User { user: "ann".into() },
            key: Some("k1".into()),
            accepted_at: 1_700_000_000_123,
            doubt: Default::default(),
            moment: None,
            attempt: 1,
            hops: Hops::NONE,
            reply_to: None,
            cause: Default::default(),
        };
        Self {
            name: name("acme"),
            runner: SANDBOX.runner(),
            docs: Documents::default(),
            event,
            bounds: Bounds::default(),
            rehearses: false,
        }
    }

    /// Its runs have no limit of CPU time.
    pub fn unhurried() -> Self {
        Self { runner: SANDBOX.runner().without_cpu_limit(), ..Self::new() }
    }

    /// Its runs are of compiled code, and have no limit of CPU time.
    pub fn compiled() -> Self {
        Self { runner: COMPILING.runner().without_cpu_limit(), rehearses: true, ..Self::new() }
    }

    /// The same, by a compiler that knows nothing about any variable.
    pub fn compiled_blindly() -> Self {
        Self { runner: BLIND.runner().without_cpu_limit(), ..Self::compiled() }
    }

    pub fn put(&mut self, id: &str, value: &str) {
        self.docs.write(DocId::new(id).unwrap(), Some(json(value)));
    }

    pub fn doc(&self, id: &str) -> String {
        self.docs.values[id].as_ref().unwrap().to_string()
    }

    pub fn start(&mut self, code: &Arc<Code>, derived: Option<&Name>) -> Step<Paused> {
        let entry = derived.map_or(Entry::Handler(&self.event), Entry::Derived);
        let config = &json(r#"{"doc":"count"}"#);
        let spec = || RunSpec {
            space: &self.name,
            program: &self.event.program,
            config,
            code,
            entry,
            bounds: &self.bounds,
        };
        if self.rehearses {
            let mut docs = Documents { loading: BTreeSet::new(), ..self.docs.clone() };
            let mut step = self.runner.start(spec(), &mut docs);
            while let Step::Preempted(run) = step {
                step = self.runner.resume(run, &mut docs);
            }
        }
        self.runner.start(spec(), &mut self.docs)
    }

    pub fn finish(&mut self, mut step: Step<Paused>) -> RunOutput {
        loop {
            match step {
                Step::Finished(output) => return output,
                Step::Preempted(run) => step = self.runner.resume(run, &mut self.docs),
                Step::Blocked(_) => panic!("the run is blocked"),
            }
        }
    }

    pub fn handle(&mut self, code: &Arc<Code>) -> RunOutput {
        let step = self.start(code, None);
        self.finish(step)
    }

    pub fn derive(&mut self, code: &Arc<Code>) -> RunOutput {
        let step = self.start(code, Some(&name("it")));
        self.finish(step)
    }

    /// The entries of these documents in the index `by`.
    pub fn index(&mut self, code: &Arc<Code>, ids: &[DocId]) -> RunOutput {
        let entry = Entry::Index(&name("by"), ids);
        let spec = RunSpec {
            space: &self.name,
            program: &self.event.program,
            config: &Json::NULL,
            code,
            entry,
            bounds: Bounds::NONE,
        };
        let step = self.runner.start(spec, &mut self.docs);
        self.finish(step)
    }

    /// The result of a handler with this body.
    #[track_caller]
    pub fn result(&mut self, body: &str) -> String {
        self.handle(&program(body))
            .outcome
            .unwrap_or_else(|error| panic!("{error:?} from {body}"))
            .to_string()
    }

    /// The error of a handler with this body.
    #[track_caller]
    pub fn error(&mut self, body: &str) -> EventError {
        let output = self.handle(&program(body));
        assert_eq!(output.effects, []);
        *output.outcome.expect_err(body)
    }
}
