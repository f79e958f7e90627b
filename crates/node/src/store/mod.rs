//! The threads of a store: one drives the core, one writes the log, one reads snapshots, and a few answer reads.

pub mod inbox;
mod readers;
mod requests;
mod resolver;
mod responses;
mod rounds;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_model::Millis;
use tidewell_model::time::TICK;
use tidewell_replica::disk::{Disk, DiskEngine, DiskLog};
use tidewell_replica::{LogBatch, SnapshotJob, WriteError};

use self::inbox::{Input, StoreInbox};
use self::readers::Readers;
pub use self::requests::AllowedHost;
use self::requests::Requester;
use self::rounds::Rounds;
use crate::Options;
use crate::clock::Clock;
use crate::cores::store_host::{Config, StoreHost};
use crate::mailbox::Mailbox;
use crate::stop::Stop;
use crate::switchboard::{Switchboard, open};

/// About half a millisecond's work.
const CALLS_PER_SLICE: usize = 32;
const READINGS_INTERVAL: Millis = 200;

pub(crate) fn start(
    switchboard: &Arc<Switchboard>,
    stop: &Stop,
    clock: Clock,
    config: Config,
    disk: Disk,
    options: &Options,
) -> anyhow::Result<Arc<StoreInbox>> {
    let mut host = StoreHost::open(config, disk.log.clone(), disk.engine, clock.now())?;
    let held_copies = host.replicas().status().iter().any(|copy| copy.has_state);
    let inbox = Arc::new(StoreInbox { held_copies, ..StoreInbox::default() });
    let log_queue = Arc::new(Mailbox::default());
    let snapshot_queue = Arc::new(Mailbox::default());
    let driver = Driver {
        host,
        clock,
        inbox: inbox.clone(),
        switchboard: switchboard.clone(),
        log_queue: log_queue.clone(),
        snapshot_queue: snapshot_queue.clone(),
        // Readers mostly wait for the disk.
        readers: Readers::start(2 * options.cores() + 2, switchboard, &inbox, clock)?,
        requester: Requester::new(options.allowed_hosts.clone()),
        sync_gap: Duration::ZERO,
        has_map: false,
    };
    let (log_inbox, snapshot_inbox) = (inbox.clone(), inbox.clone());
    stop.spawn("log", move || write_log(&disk.log, &log_queue, &log_inbox))?;
    stop.spawn("snapshots", move || -> anyhow::Result<()> {
        read_snapshots(&snapshot_queue, &snapshot_inbox)
    })?;
    stop.spawn("store", move || driver.run())?;
    Ok(inbox)
}

struct LogJob {
    batch: LogBatch,
    /// The least time from the start of its sync to that of the next.
    gap: Duration,
}

/// Everything that gathers during one fsync, and the gap after it, shares the next.
fn write_log(log: &DiskLog, queue: &Mailbox<LogJob>, inbox: &StoreInbox) -> Result<(), WriteError> {
    let (mut jobs, mut batches) = (Vec::new(), Vec::new());
    loop {
        queue.take(&mut jobs, Duration::from_secs(3_600));
        let Some(last) = jobs.last() else { continue };
        let (token, next_at) = (last.batch.token, Instant::now() + last.gap);
        batches.extend(jobs.drain(..).map(|job| job.batch));
        log.write(&batches)?;
        inbox.mailbox.put(Input::LogSynced(token));
        batches.clear();
        std::thread::sleep(next_at.saturating_duration_since(Instant::now()));
    }
}

fn read_snapshots(queue: &Mailbox<SnapshotJob>, inbox: &StoreInbox) -> ! {
    let mut jobs = Vec::new();
    loop {
        queue.take(&mut jobs, Duration::from_secs(3_600));
        jobs.drain(..)
            .filter_map(SnapshotJob::run)
            .for_each(|read| inbox.mailbox.put(Input::ChunkRead(read)));
    }
}

struct Driver {
    host: StoreHost<DiskEngine>,
    clock: Clock,
    inbox: Arc<StoreInbox>,
    switchboard: Arc<Switchboard>,
    log_queue: Arc<Mailbox<LogJob>>,
    snapshot_queue: Arc<Mailbox<SnapshotJob>>,
    readers: Arc<Readers>,
    requester: Arc<Requester>,
    sync_gap: Duration,
    has_map: bool,
}

impl Driver {
    fn run(mut self) -> Result<(), WriteError> {
        let (mut urgent, mut calls, mut rounds) = (Vec::new(), Vec::new(), Rounds::new(Instant::now()));
        let (mut readings_at, mut patience) = (0, TICK);
        let (mut measured_since, mut busy) = (Instant::now(), Duration::ZERO);
        loop {
            self.inbox.mailbox.take_sorted(&mut urgent, &mut calls, rounds.next_at(), patience);
            let woke = Instant::now();
            if !calls.is_empty() {
                rounds.begin(woke, calls.len());
            }
            self.sync_gap = rounds.gap_between_syncs(woke);
            self.work_through(&mut urgent, &mut calls)?;
            patience = self.host.end_round();
            busy += woke.elapsed();
            let now = self.clock.now();
            if self.has_map && now.mono >= readings_at {
                readings_at = now.mono + READINGS_INTERVAL;
                self.host.replicas().set_busy((1e3 * busy.div_duration_f32(measured_since.elapsed())) as u16);
                (measured_since, busy) = (Instant::now(), Duration::ZERO);
                let readings = self.host.readings();
                *self.inbox.readings.lock() = Some((now.mono, readings));
            }
        }
    }

    /// A commit visits a store's thread four times, and should queue behind calls only once. So urgent inputs
    /// are handled, and what follows from them is sent, before the calls and between slices of them.
    fn work_through(&mut self, urgent: &mut Vec<Input>, calls: &mut Vec<Input>) -> Result<(), WriteError> {
        let mut calls = calls.drain(..);
        loop {
            let had_urgent = !urgent.is_empty();
            self.host.set_time(self.clock.now());
            urgent.drain(..).try_for_each(|input| self.take_in(input))?;
            if had_urgent && calls.len() > 0 {
                self.carry_out_work()?;
            }
            calls.by_ref().take(CALLS_PER_SLICE).try_for_each(|input| self.take_in(input))?;
            if calls.len() == 0 {
                return self.carry_out_work();
            }
            self.inbox.mailbox.take_urgent(urgent);
        }
    }

    fn take_in(&mut self, input: Input) -> Result<(), WriteError> {
        match input {
            Input::Message(from, sealed) => {
                open(from, sealed).into_iter().for_each(|message| self.host.receive(from, message))
            }
            Input::Map(change) => {
                self.has_map = true;
                self.host.on_map(&change);
            }
            Input::Absent(node) => self.host.on_absent(node),
            Input::LogSynced(token) => self.host.replicas().log_synced(token),
            Input::EngineFlushed => self.host.replicas().engine_flushed(),
            Input::ChunkRead(read) => self.host.replicas().chunk_read(read),
            Input::WriteFailed(error) => return Err(error),
            Input::ReadError(hash, error) => self.host.on_read_error(hash, &error),
            Input::HttpDone(done) => self.host.on_http(done.0, done.1),
            Input::HandOver => self.host.begin_stopping(),
        }
        Ok(())
    }

    fn carry_out_work(&mut self) -> Result<(), WriteError> {
        let work = self.host.flush()?;
        work.log.into_iter().for_each(|batch| self.log_queue.put(LogJob { batch, gap: self.sync_gap }));
        self.switchboard.send_all(work.messages);
        work.reads.into_iter().for_each(|(snapshot, jobs)| self.readers.read(Arc::new(snapshot), jobs));
        work.snapshot_jobs.into_iter().for_each(|job| self.snapshot_queue.put(job));
        work.requests.into_iter().for_each(|job| self.requester.start(job, &self.inbox));
        if work.flush_engine {
            let inbox = self.inbox.clone();
            self.host.replicas().engine_mut().flush(move |result| {
                inbox.mailbox.put(result.map_or_else(Input::WriteFailed, |()| Input::EngineFlushed));
            });
        }
        Ok(())
    }
}
