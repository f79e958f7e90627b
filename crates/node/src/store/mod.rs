//! The threads of a store beside its lanes: one drives Raft, one writes the log, one reads snapshots, one scrubs, and a few answer reads.

mod codings;
pub mod inbox;
mod read_lines;
mod readers;
mod requests;
mod reserve;
mod resolver;
mod responses;
mod scrub;
mod warmers;
mod wipe;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_model::Millis;
use tidewell_model::message::Room;
use tidewell_model::time::TICK;
use tidewell_replica::disk::{
    BadFiles, CompactionGauge, Disk, DiskEngine, DiskLog, Rechecker, Scrubber, Voucher, Wiper,
};
use tidewell_replica::{Engine, LogBatch, SnapshotJob, WriteError};
use tidewell_sandbox::Sandbox;

use self::inbox::{Input, StoreInbox};
pub(crate) use self::readers::if_quick;
pub use self::requests::AllowedHost;
use self::requests::Requester;
pub(crate) use self::reserve::Reserve;
use self::warmers::Warmers;
pub(crate) use self::wipe::check_room_to_wipe;
use crate::Options;
use crate::clock::Clock;
use crate::cores::store_host::{Config, StoreHost};
use crate::cores::store_work::StoreReadings;
use crate::cores::vitals;
use crate::mailbox::{InboxMemory, Mailbox, Urgency};
use crate::space_limit::SpaceLimit;
use crate::stop::Stop;
use crate::switchboard::Switchboard;
use crate::test_engine::Fakes;
use crate::time_slice;
use crate::usage::thread_cpu_time;

const READINGS_INTERVAL: Millis = Room::EVERY;

pub(crate) fn start(
    switchboard: &Arc<Switchboard>,
    stop: &Stop,
    clock: Clock,
    config: Config,
    mut disk: Disk,
    (reserve, inbox_memory): (Reserve, InboxMemory),
    (options, fakes, sandbox): (&Options, Option<Fakes>, &Sandbox),
) -> anyhow::Result<Arc<StoreInbox>> {
    let (node, warmers) = (config.replica.node, config.warmers());
    let (scrub, folder) = (Arc::default(), Some(disk.log.folder()));
    let (scrubber, period) = (Scrubber::new(&disk, Arc::clone(&scrub)), options.scrub_every);
    let (bad_files, voucher, mut rechecker) = (BadFiles::of(&disk), Voucher::of(&disk), Rechecker::of(&disk));
    let compaction = Some(CompactionGauge::of(&disk));
    let wiper = Wiper::of(&disk, tidewell_store::holds_plain_secret)?;
    disk.engine.divide_among(config.lanes);
    let is_copied = config.replica.is_copied;
    let mut host = StoreHost::open(config, disk.log.clone(), disk.engine, clock.elapsed())?;
    let held_copies = host.replicas().holds_copies();
    let start_number = host.replicas().start_number();
    let mailbox = Mailbox::sharing(inbox_memory);
    let inbox = Arc::new(StoreInbox {
        held_copies,
        start_number,
        mailbox,
        scrub,
        folder,
        compaction,
        ..StoreInbox::default()
    });
    // Readers mostly wait for the disk.
    readers::start(2 * options.cores() + 2, node, switchboard, &inbox, clock, options.snapshot_idle)?;
    let log_queue = Arc::new(Mailbox::default());
    let snapshot_queue = Arc::new(Mailbox::default());
    let driver = Driver {
        host,
        clock,
        inbox: inbox.clone(),
        switchboard: switchboard.clone(),
        log: disk.log.clone(),
        log_queue: log_queue.clone(),
        snapshot_queue: snapshot_queue.clone(),
        requester: Requester::new(options.allowed_hosts.clone(), fakes, clock)?,
        warmers: warmers::start(warmers, &inbox, options.role.executes().then_some(sandbox))?,
        reserve: reserve.clone(),
        space_limit: SpaceLimit::new(options, disk.log.folder().path()),
        space_bytes: None,
        bad_files: bad_files.clone(),
        has_map: false,
        is_copied,
    };
    let (log_inbox, snapshot_inbox) = (inbox.clone(), inbox.clone());
    stop.spawn("log", move || write_log(&disk.log, &log_queue, &log_inbox))?;
    stop.spawn("snapshots", move || -> anyhow::Result<()> {
        read_snapshots(&snapshot_queue, &snapshot_inbox)
    })?;
    let scrub_inbox = inbox.clone();
    stop.spawn("scrub", move || scrub::keep_scrubbing(scrubber, period, &scrub_inbox))?;
    let watch_inbox = inbox.clone();
    stop.spawn("bad files", move || {
        bad_files.watch(&*watch_inbox, |intent| watch_inbox.mailbox.put(Input::Intent(intent)))
    })?;
    let vouch_inbox = inbox.clone();
    stop.spawn("vouch", move || -> anyhow::Result<()> { voucher.watch(&*vouch_inbox) })?;
    let recheck_inbox = inbox.clone();
    stop.spawn("recheck", move || {
        rechecker.watch(&*recheck_inbox, |group| recheck_inbox.mailbox.put(Input::Readable(group)))
    })?;
    if let Some((wiper, inbox)) = wiper.zip(Some(inbox.clone())) {
        stop.spawn("wipe", move || wipe::wipe(wiper, &inbox, &reserve))?;
    }
    stop.spawn("raft", move || driver.run())?;
    Ok(inbox)
}

/// Everything that gathers during one sync shares the next, unless it is a backlog.
fn write_log(log: &DiskLog, queue: &Mailbox<LogBatch>, inbox: &StoreInbox) -> Result<(), WriteError> {
    time_slice::shorten();
    let (mut batches, mut cpu_time) = (Vec::new(), Duration::ZERO);
    loop {
        queue.take(&mut batches, Duration::from_secs(3_600));
        while !batches.is_empty() {
            let (began, count) = (Instant::now(), LogBatch::next_sync(&batches));
            log.write(&batches[..count])?;
            let took = began.elapsed();
            inbox.syncs.observe(took);
            inbox.mailbox.put(Input::LogSynced(batches[count - 1].token, took));
            let bytes: usize = batches.drain(..count).map(|batch| batch.bytes()).sum();
            let before = std::mem::replace(&mut cpu_time, thread_cpu_time());
            // A byte takes about a nanosecond.
            let in_writes = Duration::from_nanos(bytes as u64);
            *inbox.time_in_syncs.lock() += (cpu_time - before).saturating_sub(in_writes);
        }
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
    log: Arc<DiskLog>,
    log_queue: Arc<Mailbox<LogBatch>>,
    snapshot_queue: Arc<Mailbox<SnapshotJob>>,
    requester: Arc<Requester>,
    warmers: Warmers,
    reserve: Reserve,
    space_limit: SpaceLimit,
    /// As the lanes were last told.
    space_bytes: Option<u64>,
    bad_files: BadFiles,
    has_map: bool,
    is_copied: bool,
}

impl Driver {
    fn run(mut self) -> anyhow::Result<()> {
        time_slice::shorten();
        let (mut batch, mut readings_at, mut patience) = (Vec::new(), 0, TICK);
        let (mut vitals_at, mut delay) = (Duration::ZERO, Duration::ZERO);
        let (mut stalled_at, mut rest) = (None, None);
        loop {
            let overdue = match rest {
                Some(rest) => self.inbox.mailbox.take_after_rest(&mut batch, patience.min(rest)),
                None => self.inbox.mailbox.take(&mut batch, patience),
            };
            let woke = self.clock.elapsed();
            self.host.set_time(woke, self.switchboard.parts().transport.period());
            self.host
                .replicas()
                .set_clocks(self.clock.for_copies(), self.switchboard.parts().timekeeper.referees());
            batch.drain(..).try_for_each(|input| self.take_in(input))?;
            self.host.replicas().ousted().map_or(Ok(()), Err)?;
            self.carry_out_work()?;
            let ended = self.clock.elapsed();
            (patience, rest) = (self.host.patience(ended), self.host.rest(ended));
            delay = delay.max(overdue + ended - woke);
            if let Some(since) = stalled_at {
                *self.inbox.time_stalled.lock() += ended - since;
            }
            stalled_at = self.host.replicas().engine_mut().is_behind().then_some(ended);
            if ended >= vitals_at {
                vitals_at = ended + vitals::INTERVAL;
                crate::allocator::renew_spares();
                let (lanes, delay) = (&self.switchboard.parts().duty.lanes, std::mem::take(&mut delay));
                self.host.note_vitals(
                    delay.as_millis() as Millis,
                    &lanes.vitals(),
                    *self.inbox.stolen.lock(),
                );
                if self.host.has_let_go() {
                    lanes.begin_stopping();
                }
            }
            let now = ended.as_millis() as Millis;
            if self.has_map && now >= readings_at {
                readings_at = now + READINGS_INTERVAL;
                let awaits_reads = self.host.replicas().engine_mut().awaits_reads();
                self.host
                    .replicas()
                    .set_stalled(awaits_reads || self.switchboard.parts().duty.lanes.is_stuck());
                self.host.replicas().engine_mut().retire_buffers()?;
                if self.measure_room() == Some(0) || self.reserve.offer().is_some() {
                    patience = Duration::ZERO;
                }
                let readings = self.readings();
                if readings.has_rejoined && std::mem::take(&mut self.is_copied) {
                    self.log.folder().note_identity()?;
                }
                *self.inbox.readings.lock() = Some((now, readings));
            }
        }
    }

    fn measure_room(&mut self) -> Option<u64> {
        let has_asked_for_flush = self.reserve.awaits_flush();
        let room = self.reserve.room(self.host.replicas().engine_mut());
        self.host.set_room(room);
        self.reserve.offer().into_iter().for_each(|offer| self.host.offer_room(offer));
        if let Ok(bytes) = self.space_limit.measure_disk()
            && let bytes = self.space_limit.by(self.host.note_disk_bytes(bytes))
            && self.space_bytes.replace(bytes) != Some(bytes)
        {
            self.host.set_space_bytes(bytes);
        }
        self.host.replicas().set_room_to_fetch(self.reserve.room_to_fetch());
        self.host.replicas().set_room_for_entries(self.reserve.room_for_entries());
        if self.reserve.awaits_flush() && !has_asked_for_flush {
            self.host.replicas().want_engine_flush();
        }
        if self.reserve.is_relief_due(self.host.replicas().engine_mut(), self.clock.elapsed()) {
            if self.reserve.cannot_flush() {
                self.host.replicas().cut_all_flushed();
            }
            // Logs are cut, and deleted rows compacted, only after flushes, which refused writes do not bring.
            self.host.replicas().want_engine_flush();
            self.log.shrink();
        }
        room
    }

    /// A repaired copy counts as damaged for as long as its bad file is there.
    fn readings(&mut self) -> StoreReadings {
        let mut readings = self.host.readings();
        if self.bad_files.await_removal(|| self.host.replicas().status()) {
            readings.damaged = readings.damaged.max(1);
        }
        readings
    }

    fn take_in(&mut self, input: Input) -> Result<(), WriteError> {
        match input {
            Input::Mail(from, mail) => mail.open(from).into_iter().for_each(|it| self.host.receive(from, it)),
            Input::Report(report) => self.host.on_report(report),
            Input::Map(change) => {
                self.has_map = true;
                self.host.on_map(&change);
            }
            Input::Clogged(node) => self.host.replicas().on_clogged(node),
            Input::Absent(node) => self.host.replicas().on_absent(node),
            Input::LogSynced(token, took) => self.host.on_synced(token, took),
            Input::EngineFlushed => {
                self.host.replicas().engine_mut().retire_buffers()?;
                self.host.replicas().engine_flushed()
            }
            Input::ChunkRead(read) => self.host.replicas().chunk_read(read),
            Input::WriteFailed(error) => return Err(error),
            Input::Http(news) => self.host.on_http(news),
            Input::HandOver => self.host.begin_stopping(),
            Input::Warmed(shard) => self.host.on_warmed(shard),
            Input::ListCopies(answer) => drop(answer.send(self.host.replicas().status())),
            Input::FlushEngine => self.host.replicas().want_engine_flush(),
            Input::Intent(intent) => self.host.replicas().announce(intent),
            Input::Readable(group) => self.host.replicas().report_readable(group),
            Input::Damaged(group) => self.host.replicas().report_corrupt(group),
        }
        Ok(())
    }

    fn carry_out_work(&mut self) -> Result<(), WriteError> {
        let work = self.host.flush()?;
        if work.has_alarm {
            *self.inbox.readings.lock() = Some((self.clock.now().mono, self.readings()));
        }
        if !work.log.is_empty() {
            self.log.set_only_copy(self.host.replicas().is_an_only_voter());
            self.log_queue.put_all(work.log, Urgency::Now);
        }
        // Whoever has an answer can then trace its event.
        self.switchboard.parts().traces.keep(&work.notes);
        // A lane must know that it leads before a reply sends anyone to it.
        work.news.into_iter().for_each(|(lane, news)| self.switchboard.parts().duty.lanes.tell(lane, news));
        self.switchboard.send_now(work.messages);
        work.reads.into_iter().for_each(|(snapshot, jobs)| self.inbox.readers.read(snapshot, jobs));
        work.log_reads.into_iter().for_each(|(view, job)| self.inbox.readers.read(view, vec![job]));
        work.snapshot_jobs.into_iter().for_each(|job| self.snapshot_queue.put(job));
        work.warmups.into_iter().for_each(|job| self.warmers.send(job).expect("warmers never end"));
        work.requests
            .into_iter()
            .for_each(|order| self.requester.carry_out(order, &self.inbox, &self.switchboard.parts().traces));
        if work.flush_engine {
            let inbox = self.inbox.clone();
            self.host.replicas().engine_mut().flush(move |result| {
                inbox.mailbox.put(result.map_or_else(Input::WriteFailed, |()| Input::EngineFlushed));
            });
        }
        Ok(())
    }
}
