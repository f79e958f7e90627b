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
use tidewell_model::{CodeHash, HashMap};

use super::language::AMBIGUOUS;
use super::strip::Stripped;
use super::{CompileError, Workers};
use crate::stack::SOURCE_NAME;

/// Deploys keep the other workers.
const AT_ONCE: usize = 2;
/// How long a run waits before it gives way. Most sources need less.
const PATIENCE: Duration = Duration::from_millis(1);
const PAUSE_WITHOUT_A_WORKER: Duration = Duration::from_millis(200);

/// Ends the JavaScript that this release makes. No source can cause it, since comments are not printed.
/// Output with another meaning needs another number: see `docs/storage-format.md`.
/// It ends with the stamp of the release before, whose nodes then run this output during an upgrade, and not their own.
pub const STAMP: &str = "//# edition=4\n//# edition=3\n";

#[derive(Default)]
pub struct Renewals {
    /// `None` while it is under way. A result stays until it is taken.
    by_hash: Mutex<HashMap<CodeHash, Option<Stripped>>>,
    done: Condvar,
}

impl Renewals {
    pub async fn renew(self: &Arc<Self>, workers: &Arc<Workers>, code: Arc<Code>) -> Arc<Code> {
        if code.javascript.ends_with(STAMP) {
            return code;
        }
        let Stripped { javascript, source_map } =
            poll_fn(|_| self.take(workers, &code).map_or(Poll::Pending, Poll::Ready)).await;
        let (hash, manifest) = (code.hash, code.manifest.clone());
        Arc::new(Code { hash, source: String::new(), javascript, source_map, manifest })
    }

    fn take(self: &Arc<Self>, workers: &Arc<Workers>, code: &Arc<Code>) -> Option<Stripped> {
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
        by_hash.get(&code.hash)?.as_ref()?;
        by_hash.remove(&code.hash)?
    }

    /// A deployed program never stops for a refusal: its values would turn absent, and their followers act on that.
    fn compile(&self, workers: &Workers, code: &Code) {
        let stripped = match strip(workers, &code.source) {
            // Earlier releases read it as TypeScript.
            Err(refusal) if refusal.message == AMBIGUOUS => {
                strip(workers, &format!("{}\n//# sourceURL={SOURCE_NAME}", code.source))
            }
            result => result,
        };
        let stripped = stripped.unwrap_or_else(|_| Stripped {
            // With the stamp, since the copy in the cache has no source to try again.
            javascript: format!("{}\n{STAMP}", code.javascript),
            source_map: code.source_map.clone(),
        });
        self.by_hash.lock().insert(code.hash, Some(stripped));
        self.done.notify_all();
    }
}

fn strip(workers: &Workers, source: &str) -> Result<Stripped, CompileError> {
    loop {
        let result = workers.turn().strip(source);
        // The node's own fault must not decide which code runs.
        if !result.as_ref().is_err_and(|error| error.retryable) {
            return result;
        }
        thread::sleep(PAUSE_WITHOUT_A_WORKER);
    }
}
