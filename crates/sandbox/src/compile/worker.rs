//! Strips types, or compiles hot functions, in a child process, which a hostile source may exhaust without harm to the node.
//!
//! The parser recurses without a bound, backtracks over `<` and `(`, and cannot be interrupted. No scan
//! short of parsing tells which sources will cost it gigabytes or hours. So the worker is this same
//! executable, started again with a variable that diverts it before `main`; that way every binary and
//! test that links this crate has one. It serves one source after another and ends with its input.

use std::io::{self, Read, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{self, Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{env, thread};

use parking_lot::{Condvar, Mutex};
use rustix::process::{Resource, Rlimit, Signal, setpriority_process, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::CompileError;
use super::strip::{self, Stripped};
use crate::hot;

const WORKER_VARIABLE: &str = "TIDEWELL_COMPILE_WORKER";
const MAX_WORKERS: usize = 4;
pub(super) const STACK_BYTES: usize = 64 << 20;
const CPU_LIMIT: Duration = Duration::from_secs(3);
const MEMORY_LIMIT_BYTES: u64 = 384 << 20;
/// A worker that has grown beyond this is not kept.
const KEPT_MEMORY_BYTES: u64 = 48 << 20;
const EXIT_EXHAUSTED: i32 = 3;

/// A run can go on without compiled code, so making that gives way to runs.
const HOT_NICENESS: i32 = 10;
const HOT_CPU_LIMIT: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
enum Request {
    Strip(String),
    Translate(hot::Assignment),
}

/// The encoded result, and whether the worker is fit for another request.
type Report = (Vec<u8>, bool);

#[derive(Default)]
pub struct Workers {
    state: Mutex<State>,
    freed: Condvar,
}

#[derive(Default)]
struct State {
    idle: Vec<Worker>,
    busy: usize,
}

impl Workers {
    /// Waits until fewer than `MAX_WORKERS` sources are being compiled.
    pub fn turn(&self) -> BorrowedWorker<'_> {
        let mut state = self.state.lock();
        self.freed.wait_while(&mut state, |state| state.busy == MAX_WORKERS);
        state.busy += 1;
        state.idle.retain_mut(|worker| matches!(worker.0.try_wait(), Ok(None)));
        BorrowedWorker { workers: self, worker: state.idle.pop() }
    }
}

pub struct BorrowedWorker<'a> {
    workers: &'a Workers,
    worker: Option<Worker>,
}

impl BorrowedWorker<'_> {
    pub fn strip(&mut self, source: &str) -> Result<Stripped, CompileError> {
        self.ask(&Request::Strip(source.into()))?
    }

    pub fn translate(&mut self, assignment: hot::Assignment) -> Result<Vec<u8>, CompileError> {
        match self.ask::<Result<_, String>>(&Request::Translate(assignment)) {
            Ok(answer) => answer.map_err(CompileError::new),
            Err(error) if error.retryable => Err(error),
            Err(_) => Err(CompileError::new("the compiler ran out of time or memory")),
        }
    }

    fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> Result<T, CompileError> {
        let mut worker = self.worker.take().map_or_else(Worker::start, Ok).map_err(unavailable)?;
        let Ok((result, is_fit)) = worker.ask(request) else {
            return Err(worker.0.wait().map_or_else(unavailable, cause_of_death));
        };
        self.worker = is_fit.then_some(worker);
        postcard::from_bytes(&result).map_err(unavailable)
    }
}

impl Drop for BorrowedWorker<'_> {
    fn drop(&mut self) {
        let mut state = self.workers.state.lock();
        state.busy -= 1;
        state.idle.extend(self.worker.take());
        self.workers.freed.notify_one();
    }
}

struct Worker(Child);

impl Worker {
    fn start() -> io::Result<Self> {
        // This name holds even after an upgrade has replaced the file.
        let executable =
            if cfg!(target_os = "linux") { PathBuf::from("/proc/self/exe") } else { env::current_exe()? };
        let mut command = Command::new(executable);
        command.arg0("tidewell-compiler").env(WORKER_VARIABLE, "1");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().map(Self)
    }

    fn ask(&mut self, request: &Request) -> io::Result<Report> {
        write_frame(self.0.stdin.as_mut().expect("it is piped"), &encode(request))?;
        let report = read_frame(self.0.stdout.as_mut().expect("it is piped"))?;
        postcard::from_bytes(&report).map_err(io::Error::other)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // This closes its input first, which ends it. A failure leaves nothing to do.
        let _ = self.0.wait();
    }
}

fn unavailable(cause: impl std::fmt::Display) -> CompileError {
    CompileError { retryable: true, ..CompileError::new(format!("the compiler is not available: {cause}")) }
}

fn cause_of_death(status: ExitStatus) -> CompileError {
    match (status.code(), status.signal().and_then(Signal::from_named_raw)) {
        (_, Some(Signal::SEGV | Signal::BUS)) => CompileError::new(strip::too_deep()),
        (Some(EXIT_EXHAUSTED), _) => CompileError::new(format!(
            "parsing the source exceeds the limit of {} s or {} MiB; is it nested too deeply?",
            CPU_LIMIT.as_secs(),
            MEMORY_LIMIT_BYTES >> 20
        )),
        (_, Some(Signal::ABORT)) => CompileError::new("the compiler cannot handle this source"),
        _ => unavailable(status),
    }
}

// SAFETY: outside a worker this only reads the environment. A worker uses threads, files and the
// allocator, which the C library has set up by the time it calls constructors.
#[ctor::ctor(unsafe)]
fn divert_if_worker() {
    if env::var_os(WORKER_VARIABLE).is_some() {
        process::exit(if serve().is_ok() { EXIT_EXHAUSTED } else { 0 });
    }
}

/// Returns when a source has cost too much, and fails when the node has gone.
fn serve() -> io::Result<()> {
    // SAFETY: before `main` nothing in this process owns a descriptor. Those that are open are the node's, such as its log's.
    unsafe { close_fds::close_open_fds(3, &[]) };
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    let (requests, inbox) = mpsc::channel();
    let (outbox, results) = mpsc::channel();
    thread::Builder::new()
        .stack_size(STACK_BYTES)
        .spawn(move || inbox.iter().try_for_each(|request| outbox.send(answer(request)).ok()))?;
    loop {
        let request = postcard::from_bytes(&read_frame(&mut io::stdin())?).map_err(io::Error::other)?;
        let is_source = matches!(request, Request::Strip(_));
        requests.send(request).map_err(io::Error::other)?;
        let deadline = cpu_time() + if is_source { CPU_LIMIT } else { HOT_CPU_LIMIT };
        let result = loop {
            match results.recv_timeout(Duration::from_millis(5)) {
                Ok(result) => break result,
                Err(RecvTimeoutError::Disconnected) => process::abort(),
                Err(_) if cpu_time() > deadline || resident_bytes() > MEMORY_LIMIT_BYTES => return Ok(()),
                Err(_) => {}
            }
        };
        let report: Report = (result, is_source && resident_bytes() <= KEPT_MEMORY_BYTES);
        write_frame(&mut io::stdout(), &encode(&report))?;
    }
}

fn answer(request: Request) -> Vec<u8> {
    match request {
        Request::Strip(source) => encode(&strip::strip(&source)),
        Request::Translate(assignment) => {
            // That cannot be undone, so the worker ends afterwards.
            give_way();
            encode(&hot::machine_code(&assignment).map_err(|error| format!("{error:#}")))
        }
    }
}

/// Lowers the calling thread's priority. Elsewhere than on Linux that would lower the whole process's.
pub fn give_way() {
    if cfg!(target_os = "linux") {
        // If it fails, the work only has the usual priority.
        setpriority_process(None, HOT_NICENESS).ok();
    }
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("memory takes any write")
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn resident_bytes() -> u64 {
    memory_stats::memory_stats().map_or(0, |usage| usage.physical_mem as u64)
}

fn write_frame(to: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    to.write_all(&[&(bytes.len() as u32).to_le_bytes(), bytes].concat())?;
    to.flush()
}

fn read_frame(from: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    from.read_exact(&mut bytes)?;
    Ok(bytes)
}
