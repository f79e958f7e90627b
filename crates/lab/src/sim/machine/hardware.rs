//! The state of a simulated machine that its process shares with the world outside.

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tidewell_model::{BootId, Millis};
use tidewell_node::cores::store_work::StoreReadings;
use tidewell_node::cores::time::{Note, Reading};
use tidewell_replica::Marker;
use tokio::io::DuplexStream;
use tokio::sync::mpsc::UnboundedSender;

use super::EPOCH_MS;
use super::copies::Copies;

/// What is wrong with a machine at the moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub paused: bool,
    /// The process has been asked to stop.
    pub stopping: bool,
    /// It has left the cluster for good.
    pub retired: bool,
    /// The process has stopped, and asked the operator for that.
    pub must_be_emptied: bool,
    /// One lane stands still.
    pub thread_stalled: bool,
    /// It will as soon as it is to hand in its last proposal before a split.
    pub stalls_at_a_split: bool,
    /// It gets too little CPU time.
    pub is_starved: bool,
    /// Of its core's time, which leaves it enough.
    pub neighbours_share: f32,
    /// Its disk is down to the reserve.
    pub is_nearly_full: bool,
    pub clock_error_ms: i64,
    /// Time for which the machine was suspended, which its monotonic clock has not counted.
    pub slept: Millis,
    /// When it last lost its power, by [`Self::awake`].
    pub booted_at: Millis,
    /// Time that the clock for timeouts has skipped.
    pub aged: Millis,
    /// Added to all of the disk's work.
    pub disk_delay: Millis,
    pub log_is_full: bool,
    /// The engine has used up its memory, since the disk does not keep up.
    pub engine_is_clogged: bool,
    /// The limit on a space's size that the process gets when it starts.
    pub space_bytes: Option<u64>,
}

impl Conditions {
    pub fn awake(self, elapsed: Millis) -> Millis {
        elapsed - self.slept
    }

    /// What the clocks show to a process that started then.
    pub fn reading(self, elapsed: Millis, boot: BootId, started: Millis) -> Reading {
        let mono = self.awake(elapsed) - started;
        Reading { line: boot as u32, mono, own: (EPOCH_MS + elapsed - mono) as i64 + self.clock_error_ms }
    }
}

/// What the process, its clients and the fault injector all reach.
#[derive(Default)]
pub struct Hardware {
    pub conditions: Mutex<Conditions>,
    pub marker: Mutex<Marker>,
    pub note: Mutex<Option<Note>>,
    pub readings: Mutex<Option<StoreReadings>>,
    pub copies: Mutex<Option<Copies>>,
    pub(super) listener: Mutex<Option<UnboundedSender<DuplexStream>>>,
    pub(super) resumed: AtomicWaker,
}

impl Hardware {
    pub fn set_paused(&self, paused: bool) {
        self.conditions.lock().paused = paused;
        self.resumed.wake();
    }
}
