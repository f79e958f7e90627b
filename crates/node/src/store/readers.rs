//! The threads that answer reads from snapshots, so that a cold disk never holds up the core.
//!
//! Most reads take microseconds, which is less than waking a thread. So threads are woken one after another,
//! each by the one before and only if reads still wait by then. For the same reason a lane answers its own small
//! loads, if their rows are in memory.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewell_gateway::FIRST_LANE;
use tidewell_model::budget::Budget;
use tidewell_model::load::{self, Load::Doc};
use tidewell_model::message::ReadJob;
use tidewell_model::near::IfQuick;
use tidewell_model::request::Request;
use tidewell_model::storage::{SharedView as Snapshot, View};
use tidewell_model::time::TICK;
use tidewell_model::{Message, Millis, NodeId, Now, SpaceHash, wire};
use tidewell_replica::disk::{DiskSnapshot, from_memory};
use tidewell_store::{Pins, Served, serve, serve_within};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::inbox::StoreInbox;
use super::read_lines::{EXPECTED_BYTES, LineId, Read, ReadLines};
use crate::clock::Clock;
use crate::cores::delegation::Report;
use crate::cores::leaders::Load;
use crate::switchboard::Switchboard;

/// Replies beyond these that an injected fault holds back are dropped, and their callers ask again.
const DELAYED_REPLIES: usize = 4_096;

const SMALL_LOAD: usize = 8;
/// Within the time that a snapshot may lie unread.
const PIN_CHECKS: u32 = 12;

type Job = (Snapshot, ReadJob);

#[derive(Default)]
struct Queue {
    lines: ReadLines<Job>,
    first_used: Option<Instant>,
    /// A thread has been woken, and has yet to run.
    is_waking: bool,
    sleepers: usize,
}

#[derive(Default)]
pub(crate) struct Readers {
    queue: Mutex<Queue>,
    wanted: Condvar,
    delays: OnceLock<(Handle, Arc<Semaphore>)>,
}

impl Queue {
    fn now(&mut self) -> Millis {
        self.first_used.get_or_insert_with(Instant::now).elapsed().as_millis() as Millis
    }
}

/// Counts a client's read against its line, until the answer has left.
struct Unsent {
    inbox: Arc<StoreInbox>,
    line: LineId,
    bytes: usize,
}

impl Unsent {
    fn recount(&mut self, bytes: usize) {
        let mut queue = self.inbox.readers.queue.lock();
        queue.lines.recount(&self.line, std::mem::replace(&mut self.bytes, bytes), bytes);
        self.inbox.readers.call_for_help(queue);
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.recount(0);
    }
}

pub(super) fn start(
    count: usize,
    node: NodeId,
    switchboard: &Arc<Switchboard>,
    inbox: &Arc<StoreInbox>,
    clock: Clock,
    snapshot_idle: Duration,
) -> std::io::Result<()> {
    let delay_slots = Arc::new(Semaphore::new(DELAYED_REPLIES));
    inbox.readers.delays.get_or_init(|| (Handle::current(), delay_slots));
    let pins = Arc::new(Pins::new(node));
    let lapsing = pins.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(snapshot_idle / PIN_CHECKS).await;
            lapsing.drop_lapsed(clock.now().mono, snapshot_idle.as_millis() as u64);
        }
    });
    for _ in 0..count {
        let (switchboard, inbox, pins) = (switchboard.clone(), inbox.clone(), pins.clone());
        std::thread::Builder::new().name("reader".into()).spawn(move || {
            loop {
                let mut read = inbox.readers.next(&switchboard.budget);
                match serve_in_budget(&mut read, &switchboard.budget, &pins, clock.now()) {
                    Ok((served, bytes)) => inbox.send(&switchboard, read, served, bytes),
                    Err(bytes) => inbox.readers.queue.lock().lines.put_off(read, &switchboard.budget, bytes),
                }
            }
        })?;
    }
    Ok(())
}

/// Gives the answer and its size, or the bytes that the read must wait for.
fn serve_in_budget(
    read: &mut Read<Job>,
    budget: &Budget,
    pins: &Pins,
    now: Now,
) -> Result<(Served, usize), usize> {
    let Read { line, job: (snapshot, job), grant, .. } = read;
    let mut fits = |bytes| line.cover(grant, budget, bytes);
    let size_of = |it: &Served| if line.is_of_clients { wire::size_of(&it.message) } else { 0 };
    if let Request::Pinned(pinned) = &job.request {
        // It changes its pin, so its answer is not dropped.
        fits(EXPECTED_BYTES).then_some(()).ok_or(EXPECTED_BYTES)?;
        let served = pins.serve(job, pinned, snapshot.clone(), now);
        let bytes = size_of(&served);
        return Ok((served, bytes));
    }
    let served = serve_within(job, &**snapshot, now, &mut fits)?;
    let bytes = size_of(&served);
    if fits(bytes) { Ok((served, bytes)) } else { Err(bytes) }
}

fn is_small_load(job: &ReadJob) -> bool {
    let is_one_row = |load: &load::Load| matches!(load, Doc(_));
    matches!(&job.request, Request::Load(it) if it.loads.len() <= SMALL_LOAD && it.loads.iter().all(is_one_row))
}

pub(crate) fn if_quick() -> IfQuick {
    Box::new(|read| {
        let began = Instant::now();
        from_memory(read);
        began.elapsed()
    })
}

impl StoreInbox {
    fn send(self: &Arc<Self>, switchboard: &Arc<Switchboard>, read: Read<Job>, served: Served, bytes: usize) {
        let Read { line, job: (_, job), mut grant, .. } = read;
        let unsent = line.is_of_clients.then(|| Unsent { inbox: self.clone(), line, bytes: EXPECTED_BYTES });
        match (self.answer(switchboard, job.hash(), served), unsent) {
            (Some((to, reply)), Some(mut unsent)) => {
                grant.iter_mut().for_each(|grant| grant.set(bytes));
                unsent.recount(bytes);
                switchboard.send_read(to, reply, grant, unsent);
            }
            (Some((to, reply)), None) => switchboard.send(to, reply),
            (None, _) => {}
        }
    }

    /// Adds the answers to those loads that need no other thread to `replies`.
    pub fn load(
        &self,
        switchboard: &Arc<Switchboard>,
        loads: Vec<Load<DiskSnapshot>>,
        clock: Clock,
        replies: &mut Vec<(NodeId, Message)>,
    ) {
        let mut others = Vec::new();
        for (space, job) in loads {
            let serve_here = || from_memory(|| serve(job.clone(), &space, clock.now()));
            match is_small_load(&job).then(serve_here).flatten() {
                Some(served) => replies.extend(self.answer(switchboard, job.space.space_hash(), served)),
                None => others.push((Arc::new(space) as Snapshot, job)),
            }
        }
        if !others.is_empty() {
            self.readers.add(others.into_iter());
        }
    }

    /// `None` if an injected fault holds the reply back.
    fn answer(
        &self,
        switchboard: &Arc<Switchboard>,
        hash: SpaceHash,
        Served { to, message, delay, read_error }: Served,
    ) -> Option<(NodeId, Message)> {
        self.report(Vec::from_iter(read_error.map(|error| Report::ReadError(hash, error))));
        if delay == 0 {
            return Some((to, message));
        }
        let (runtime, slots) = self.readers.delays.wait();
        let (slot, switchboard) = (slots.clone().try_acquire_owned().ok()?, switchboard.clone());
        runtime.spawn(async move {
            tokio::time::sleep(Duration::from_millis(delay)).await;
            switchboard.send(to, message);
            drop(slot);
        });
        None
    }
}

impl Readers {
    pub fn read(&self, snapshot: impl View + Send + Sync + 'static, jobs: Vec<ReadJob>) {
        let snapshot: Snapshot = Arc::new(snapshot);
        self.add(jobs.into_iter().map(|job| (snapshot.clone(), job)));
    }

    fn add(&self, jobs: impl Iterator<Item = Job>) {
        let mut queue = self.queue.lock();
        let now = queue.now();
        for (snapshot, job) in jobs {
            let line = LineId {
                space: job.space.clone(),
                asker: job.asker,
                is_of_clients: job.id.lane >= FIRST_LANE,
            };
            queue.lines.add(line, (snapshot, job), now);
        }
        self.call_for_help(queue);
    }

    fn next(&self, budget: &Budget) -> Read<Job> {
        let mut queue = self.queue.lock();
        loop {
            let now = queue.now();
            if let Some(job) = queue.lines.next(budget, now) {
                self.call_for_help(queue);
                return job;
            }
            queue.sleepers += 1;
            match queue.lines.has_claims() {
                true => _ = self.wanted.wait_for(&mut queue, TICK),
                false => self.wanted.wait(&mut queue),
            }
            queue.sleepers -= 1;
            queue.is_waking = false;
        }
    }

    /// Unlocks first: the woken thread may take this one's core, and would then find the queue locked.
    fn call_for_help(&self, mut queue: MutexGuard<'_, Queue>) {
        if queue.lines.has_work() && !queue.is_waking && queue.sleepers > 0 {
            queue.is_waking = true;
            drop(queue);
            self.wanted.notify_one();
        }
    }
}
