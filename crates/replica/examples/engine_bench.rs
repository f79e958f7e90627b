//! What applying client events costs one copy: its core thread, and flushes and compactions behind it.
//!
//! `cargo run --release -p tidewell-replica --example engine_bench -- --help`

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use hdrhistogram::Histogram;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::Zipf;
use rustix::time::{ClockId, clock_gettime};
use tidewell_model::storage::{HashRange, Scan, Table, View};
use tidewell_replica::disk::{DataFolder, Disk, DiskEngine};
use tidewell_replica::{Engine, EngineWrite};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SPACES: u64 = 9_000;
const BATCHES_PER_S: u64 = 1_000;
/// How many batches later an event's wave is applied, and then its outbox row's deletion.
const LAG_BATCHES: usize = 3;
/// As the replica's default.
const FLUSH_BYTES: usize = 256 << 20;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 4_000_000)]
    docs: u64,
    #[arg(long, default_value_t = 35_000)]
    events_per_s: u64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 1_024)]
    memory_mib: usize,
    /// Make the batches but do not apply them, to see what the generator itself costs.
    #[arg(long)]
    dry: bool,
}

#[derive(Clone, Copy)]
struct Event {
    number: u64,
    space: u64,
    doc: u64,
}

impl Event {
    fn key(self, kind: &[u8], id: u64) -> impl Iterator<Item = u8> {
        let space = xxh3_64(&self.space.to_le_bytes()).to_be_bytes();
        space.into_iter().chain(kind.iter().copied()).chain(id.to_be_bytes())
    }

    fn idempotency_key(self) -> impl Iterator<Item = u8> {
        self.key(b"k/user/0123456789abcdef01234567", xxh3_64(&self.number.to_le_bytes()))
    }
}

/// Writes whose keys lie in one buffer, and whose values in text that compresses about two to one.
struct Batch {
    keys: Vec<u8>,
    text: Vec<u8>,
    writes: Vec<(Table, Range<usize>, Option<Range<usize>>)>,
    rng: rand_chacha::ChaCha8Rng,
}

impl Batch {
    fn new() -> Batch {
        let mut rng = rand_chacha::ChaCha8Rng::from_os_rng();
        let mut text = vec![b' '; 1 << 20];
        text.chunks_mut(32).for_each(|chunk| rng.fill_bytes(&mut chunk[..14]));
        Batch { keys: Vec::new(), text, writes: Vec::new(), rng }
    }

    /// Puts a value of that many bytes, or deletes.
    fn push(&mut self, table: Table, key: impl Iterator<Item = u8>, value_bytes: Option<usize>) {
        let start = self.keys.len();
        self.keys.extend(key);
        let at = self.rng.random_range(0..self.text.len() - 1_000);
        self.writes.push((table, start..self.keys.len(), value_bytes.map(|bytes| at..at + bytes)));
    }

    fn accept(&mut self, event: Event) {
        self.push(Table::Spaces, event.key(b"", 0), Some(60));
        self.push(Table::Queues, event.key(b"e", event.number), Some(200));
        self.push(Table::History, event.idempotency_key(), Some(30));
    }

    fn commit(&mut self, event: Event) {
        self.push(Table::Spaces, event.key(b"", 0), Some(60));
        self.push(Table::Queues, event.key(b"e", event.number), None);
        self.push(Table::Queues, event.key(b"o", event.number), Some(150));
        self.push(Table::Data, event.key(b"d/counters/", event.doc), Some(500));
        self.push(Table::Data, event.key(b"d@counter/even/", event.doc % 33), Some(30));
        self.push(Table::History, event.key(b"r", event.number), Some(50));
    }

    /// Returns the bytes written.
    fn apply(&mut self, engine: &mut DiskEngine, dry: bool) -> usize {
        let mut bytes = self.keys.len();
        let mut writes = vec![EngineWrite::Record { group: 1, record: &self.text[..100] }];
        writes.extend(self.writes.drain(..).map(|(table, key, value)| match value {
            Some(value) => {
                bytes += value.len();
                EngineWrite::Put { table, key: &self.keys[key], value: &self.text[value] }
            }
            None => EngineWrite::Delete { table, key: &self.keys[key] },
        }));
        engine.write(if dry { &[] } else { &writes }).unwrap();
        self.keys.clear();
        bytes
    }
}

fn preload(engine: &mut DiskEngine, options: &Options) {
    let mut batch = Batch::new();
    let mut spaces: Vec<_> = (0..SPACES).map(|space| Event { number: 0, space, doc: 0 }).collect();
    spaces.sort_by_cached_key(|space| space.key(b"", 0).collect::<Vec<_>>());
    for space in spaces {
        (0..options.docs / SPACES)
            .for_each(|doc| batch.push(Table::Data, space.key(b"d/counters/", doc), Some(500)));
        batch.apply(engine, options.dry);
    }
    let (done, flushed) = std::sync::mpsc::channel();
    engine.flush(move |result| done.send(result).unwrap());
    flushed.recv().unwrap().unwrap();
}

/// A copy leads a third of the events. For those it looks up the key, and now and then loads a document or
/// reads a queue from its cursor.
fn read(engine: &DiskEngine, event: Event) {
    if event.number.is_multiple_of(3) {
        black_box(engine.get(Table::History, &event.idempotency_key().collect::<Vec<_>>()).unwrap());
    }
    if event.number.is_multiple_of(30) {
        let key: Vec<_> = event.key(b"d/counters/", event.doc).collect();
        black_box(engine.snapshot().get(Table::Data, &key).unwrap());
    }
    if event.number.is_multiple_of(100) {
        let [start, end] = [event.number, u64::MAX].map(|number| event.key(b"e", number).collect::<Vec<_>>());
        let scan = Scan { table: Table::Queues, start: &start, end: Some(&end), reverse: false };
        engine.snapshot().scan(scan, &mut |_, _| true).unwrap();
    }
}

/// Returns how many microseconds each batch took on the core thread.
fn run(engine: &mut DiskEngine, options: &Options) -> Histogram<u64> {
    let [spaces, docs] = [SPACES, options.docs / SPACES].map(|count| Zipf::new(count as f64, 0.99).unwrap());
    let mut batch = Batch::new();
    let mut recent = VecDeque::from(vec![Vec::<Event>::new(); 2 * LAG_BATCHES]);
    let mut snapshots = VecDeque::from([engine.snapshot(), engine.snapshot()]);
    let mut times = Histogram::new(2).unwrap();
    let (started, per_batch, mut unflushed) = (Instant::now(), options.events_per_s / BATCHES_PER_S, 0);
    for round in 0..options.seconds * BATCHES_PER_S {
        let due = started + Duration::from_secs(round) / BATCHES_PER_S as u32;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let events: Vec<_> = (round * per_batch..(round + 1) * per_batch)
            .map(|number| Event {
                number,
                space: batch.rng.sample(spaces) as u64 - 1,
                doc: batch.rng.sample(docs) as u64 - 1,
            })
            .collect();
        events.iter().for_each(|event| batch.accept(*event));
        recent[LAG_BATCHES].iter().for_each(|event| batch.commit(*event));
        for event in recent.pop_front().unwrap() {
            batch.push(Table::Queues, event.key(b"o", event.number), None);
        }

        let began = Instant::now();
        events.iter().filter(|_| !options.dry).for_each(|event| read(engine, *event));
        unflushed += batch.apply(engine, options.dry);
        snapshots.pop_front();
        snapshots.push_back(engine.snapshot());
        if unflushed >= FLUSH_BYTES {
            unflushed = 0;
            engine.flush(Result::unwrap);
        }
        times.record(began.elapsed().as_micros() as u64).unwrap();
        recent.push_back(events);
    }
    times
}

fn cpu_seconds() -> [f64; 2] {
    [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime]
        .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap().as_secs_f64())
}

fn main() {
    let options = Options::parse();
    let path = tempfile::tempdir().unwrap();
    let folder = Arc::new(DataFolder::lock(path.path(), "bench").unwrap());
    let mut engine = Disk::open(&folder, options.memory_mib << 20).unwrap().engine;
    preload(&mut engine, &options);

    let (before, started) = (cpu_seconds(), Instant::now());
    let times = run(&mut engine, &options);
    let (after, elapsed) = (cpu_seconds(), started.elapsed().as_secs_f64());
    let events = (options.events_per_s * options.seconds) as f64;
    let [all, core] = [0, 1].map(|clock| (after[clock] - before[clock]) * 1e6 / events);
    println!(
        "{:.0} events/s; CPU per event {all:.1} µs, {core:.1} of them on the core thread; \
         batch p50 {} µs, p99 {} µs, p99.9 {} µs, longest {} µs; {} MiB stored",
        events / elapsed,
        times.value_at_quantile(0.5),
        times.value_at_quantile(0.99),
        times.value_at_quantile(0.999),
        times.max(),
        engine.size(HashRange::ALL) >> 20,
    );
}
