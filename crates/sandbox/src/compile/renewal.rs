//! Compiles again what an earlier release has compiled, so that deployed programs get the compiler's fixes.
//!
//! That can take seconds, so it has threads of its own, and the run that asked keeps giving way meanwhile.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tidewell_model::program::Code;
use tidewell_model::{CodeHash, EventError, EventErrorCode, HashMap};

use super::strip::Stripped;
use super::{CompileError, Workers};

/// Deploys keep the other workers.
const AT_ONCE: usize = 2;
/// How long a run waits before it gives way. Most sources need less.
const PATIENCE: Duration = Duration::from_millis(1);
const PAUSE_WITHOUT_A_WORKER: Duration = Duration::from_millis(200);

/// Ends the JavaScript that this release makes. No source can cause it, since comments are not printed.
/// Raise its number whenever the compiler's output changes in meaning.
pub const STAMP: &str = "//# edition=3\n";

#[derive(Default)]
pub struct Renewals {
    /// `None` while it is under way. A result stays until it is taken, and a refusal for good.
    by_hash: Mutex<HashMap<CodeHash, Option<Result<Stripped, CompileError>>>>,
    done: Condvar,
}

impl Renewals {
    pub async fn renew(
        self: &Arc<Self>,
        workers: &Arc<Workers>,
        code: Arc<Code>,
    ) -> Result<Arc<Code>, Box<EventError>> {
        if code.javascript.ends_with(STAMP) {
            return Ok(code);
        }
        let result = poll_fn(|_| self.take(workers, &code).map_or(Poll::Pending, Poll::Ready)).await;
        let Stripped { javascript, source_map } = result.map_err(|error| {
            let message =
                format!("this release refuses the program's source, so it must be deployed again: {error}");
            Box::new(EventError::new(EventErrorCode::HandlerThrew, message))
        })?;
        let (hash, manifest) = (code.hash, code.manifest.clone());
        Ok(Arc::new(Code { hash, source: String::new(), javascript, source_map, manifest }))
    }

    fn take(
        self: &Arc<Self>,
        workers: &Arc<Workers>,
        code: &Arc<Code>,
    ) -> Option<Result<Stripped, CompileError>> {
        let mut by_hash = self.by_hash.lock();
        if !by_hash.contains_key(&code.hash) && by_hash.values().filter(|it| it.is_none()).count() < AT_ONCE {
            let (this, workers, owned) = (self.clone(), workers.clone(), code.clone());
            // If the system has no thread to give, the next turn asks again.
            if thread::Builder::new().spawn(move || this.compile(&workers, &owned)).is_ok() {
                by_hash.insert(code.hash, None);
            }
        }
        if !matches!(by_hash.get(&code.hash), Some(Some(_))) {
            self.done.wait_for(&mut by_hash, PATIENCE);
        }
        match by_hash.get(&code.hash)?.as_ref()? {
            Ok(_) => by_hash.remove(&code.hash)?,
            Err(refusal) => Some(Err(refusal.clone())),
        }
    }

    fn compile(&self, workers: &Workers, code: &Code) {
        let result = loop {
            let result = workers.turn().strip(&code.source);
            // The node's own fault must not become an event's outcome.
            if !result.as_ref().is_err_and(|error| error.retryable) {
                break result;
            }
            thread::sleep(PAUSE_WITHOUT_A_WORKER);
        };
        self.by_hash.lock().insert(code.hash, Some(result));
        self.done.notify_all();
    }
}
