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
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SPACES: u64 = 9_000;
const BATCHES_PER_S: u64 = 200;
/// How many batches later an event's effect is handled.
const LAG_BATCHES: usize = 3;
/// As the replica's default.
const FLUSH_BYTES: usize = 256 << 20;
const PERIODS: u32 = 5;
const LEADERSHIP: [u8; 5] = [0x3a, 0x91, 0x5c, 0xe7, 0x08];
const TEXT_BYTES: usize = 1 << 20;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 2_000_000)]
    docs: u64,
    #[arg(long, default_value_t = 25_000)]
    events_per_s: u64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 1_024)]
    memory_mib: usize,
    /// Loads the keys and outcomes of this many events first, evenly over five periods.
    #[arg(long, default_value_t = 0)]
    kept: u64,
    /// Make the batches but do not apply them, to see what the generator itself costs.
    #[arg(long)]
    dry: bool,
}

#[derive(Clone, Copy)]
struct Event {
    number: u64,
    space: u64,
    seq: u64,
    doc: u64,
}

fn noise(number: u64, salt: u64) -> [u8; 8] {
    xxh3_64_with_seed(&number.to_le_bytes(), salt).to_be_bytes()
}

/// Its tables of keys and of outcomes.
fn period(number: u32) -> [Table; 2] {
    [0, 1].map(|table| Table::Period((number * 21_600 + table).into()))
}

impl Event {
    fn key(self, parts: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(80);
        key.extend(noise(self.space, 0));
        key.extend(b"space-1234\0");
        parts.iter().for_each(|part| key.extend(*part));
        key
    }

    fn idempotency_key(self) -> Vec<u8> {
        self.key(&[b"k", &noise(self.number, 1), &noise(self.number, 2)])
    }
}

/// Writes whose values lie in text that compresses about two to one, or else after it.
struct Batch {
    text: Vec<u8>,
    writes: Vec<(Table, Vec<u8>, Option<Range<usize>>)>,
    rng: rand_chacha::ChaCha8Rng,
    seqs: Vec<u64>,
    events: u64,
    zipfs: [Zipf<f64>; 2],
}

impl Batch {
    fn new(options: &Options) -> Batch {
        let mut rng = rand_chacha::ChaCha8Rng::from_os_rng();
        let mut text = vec![b' '; TEXT_BYTES];
        text.chunks_mut(32).for_each(|chunk| rng.fill_bytes(&mut chunk[..14]));
        let zipfs =
            [SPACES, options.docs / SPACES].map(|count| Zipf::new(count.max(1) as f64, 0.99).unwrap());
        Batch { text, writes: Vec::new(), rng, seqs: vec![100_000; SPACES as usize], events: 0, zipfs }
    }

    fn draw(&mut self) -> Event {
        let [space, doc] = self.zipfs.map(|zipf| self.rng.sample(zipf) as u64 - 1);
        self.seqs[space as usize] += 2;
        self.events += 1;
        Event { number: self.events, space, seq: self.seqs[space as usize], doc }
    }

    /// Puts a value of that many bytes, or deletes.
    fn push(&mut self, table: Table, key: Vec<u8>, value_bytes: Option<usize>) {
        let at = self.rng.random_range(0..TEXT_BYTES - 1_000);
        self.writes.push((table, key, value_bytes.map(|bytes| at..at + bytes)));
    }

    fn put(&mut self, table: Table, key: Vec<u8>, row: &impl serde::Serialize) {
        let start = self.text.len();
        postcard::to_io(&(2u8, row), &mut self.text).unwrap();
        self.writes.push((table, key, Some(start..self.text.len())));
    }

    /// An event's key and outcome, byte for byte as the store writes them.
    fn keep(&mut self, event: Event, [keys, outcomes]: [Table; 2]) {
        let (user, result) = (format!("user-{:05}", event.doc), self.rng.random_range(0..10_000).to_string());
        self.put(keys, event.idempotency_key(), &(noise(event.number, 3), 4u8, event.seq, LEADERSHIP));
        let id = event.key(&[b"r\0", &event.seq.to_be_bytes(), &LEADERSHIP]);
        self.put(outcomes, id, &(0u8, 1u8, Some(user), 0u8, result));
    }

    fn handle(&mut self, event: Event) {
        self.push(Table::Spaces, event.key(&[]), Some(60));
        self.push(Table::Data, event.key(&[b"d/counters/", &event.doc.to_be_bytes()]), Some(550));
    }

    /// A client's event, which writes a document and a derived value, and sends an effect.
    fn commit(&mut self, event: Event) {
        self.handle(event);
        self.keep(event, period(PERIODS));
        self.push(Table::Data, event.key(&[b"v@counter/", &[event.doc as u8 % 33]]), Some(30));
        self.push(Table::Queues, event.key(&[b"o", &event.seq.to_be_bytes()]), Some(150));
        self.push(Table::Data, event.key(&[b"s", &noise(event.number % 100, 4)]), Some(12));
    }

    /// Its effect is handled, and the outbox row deleted.
    fn deliver(&mut self, source: Event) {
        let (event, from) = (self.draw(), format!("space-{}\0", source.space));
        self.handle(event);
        self.push(Table::Data, event.key(&[b"m", from.as_bytes()]), Some(12));
        let id = event.key(&[b"r", from.as_bytes(), b"space-1234\0", &source.seq.to_be_bytes(), &LEADERSHIP]);
        self.put(period(PERIODS)[1], id, &(event.seq, 1u8, 0u8, 0u8, "null"));
        self.push(Table::Queues, source.key(&[b"o", &source.seq.to_be_bytes()]), None);
    }

    /// Returns the bytes written.
    fn apply(&mut self, engine: &mut DiskEngine, dry: bool) -> usize {
        let mut bytes = 0;
        let mut writes = vec![EngineWrite::Record { group: 1, record: &self.text[..100] }];
        writes.extend(self.writes.iter().map(|&(table, ref key, ref value)| {
            bytes += key.len() + value.as_ref().map_or(0, Range::len);
            match value.clone() {
                Some(value) => EngineWrite::Put { table, key, value: &self.text[value] },
                None => EngineWrite::Delete { table, key },
            }
        }));
        engine.write(if dry { &[] } else { &writes }).unwrap();
        engine.snapshot().index_rows_of(0);
        self.writes.clear();
        self.text.truncate(TEXT_BYTES);
        bytes
    }
}

fn flush(engine: &mut DiskEngine) {
    let (done, flushed) = std::sync::mpsc::channel();
    engine.flush(move |result| done.send(result).unwrap());
    flushed.recv().unwrap().unwrap();
}

fn preload(engine: &mut DiskEngine, batch: &mut Batch, options: &Options) {
    let mut spaces: Vec<_> = (0..SPACES).map(|space| Event { number: 0, space, seq: 0, doc: 0 }).collect();
    spaces.sort_by_cached_key(|space| space.key(&[]));
    for space in spaces {
        for doc in 0..options.docs / SPACES {
            batch.push(Table::Data, space.key(&[b"d/counters/", &doc.to_be_bytes()]), Some(550));
        }
        batch.apply(engine, options.dry);
    }
    for number in 0..options.kept {
        let event = batch.draw();
        batch.keep(event, period(1 + (number * u64::from(PERIODS) / options.kept) as u32));
        if number % 1_000 == 0 {
            batch.apply(engine, options.dry);
        }
    }
    flush(engine);
    // Until compaction has caught up.
    let mut before = f64::MIN;
    while cpu_seconds()[0] > std::mem::replace(&mut before, cpu_seconds()[0]) + 0.05 {
        std::thread::sleep(Duration::from_secs(2));
    }
}

/// A copy leads a third of the shards. For their events it looks the key up in each period, and now and then loads a
/// document or reads a queue from its cursor.
fn read(engine: &DiskEngine, event: Event, periods: u32) {
    if (noise(event.space, 0)[0] / 22).is_multiple_of(3) {
        let key = event.idempotency_key();
        (0..periods).for_each(|age| assert_eq!(engine.get(period(PERIODS - age)[0], &key), Ok(None)));
    }
    if event.number.is_multiple_of(30) {
        let key = event.key(&[b"d/counters/", &event.doc.to_be_bytes()]);
        black_box(engine.snapshot().get(Table::Data, &key).unwrap());
    }
    if event.number.is_multiple_of(100) {
        let [start, end] = [event.seq, u64::MAX].map(|seq| event.key(&[b"e", &seq.to_be_bytes()]));
        let scan = Scan { table: Table::Queues, start: &start, end: Some(&end), reverse: false };
        engine.snapshot().scan(scan, &mut |_, _| true).unwrap();
    }
}

/// Returns how many microseconds each batch took on the core thread, and its seconds of CPU for reads and for writes.
fn run(engine: &mut DiskEngine, batch: &mut Batch, options: &Options) -> (Histogram<u64>, [f64; 2]) {
    let mut recent = VecDeque::from(vec![Vec::<Event>::new(); LAG_BATCHES]);
    let mut snapshots = VecDeque::from([engine.snapshot(), engine.snapshot()]);
    let (mut times, mut cpu) = (Histogram::new(2).unwrap(), [0.0; 2]);
    let periods = if options.kept > 0 { PERIODS } else { 1 };
    let (started, per_batch, mut unflushed) = (Instant::now(), options.events_per_s / BATCHES_PER_S, 0);
    for round in 0..options.seconds * BATCHES_PER_S {
        let due = started + Duration::from_secs(round) / BATCHES_PER_S as u32;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let events: Vec<_> = (0..per_batch).map(|_| batch.draw()).collect();
        events.iter().for_each(|event| batch.commit(*event));
        recent.pop_front().unwrap().into_iter().for_each(|event| batch.deliver(event));

        let (began, [_, before]) = (Instant::now(), cpu_seconds());
        events.iter().filter(|_| !options.dry).for_each(|event| read(engine, *event, periods));
        let [_, between] = cpu_seconds();
        unflushed += batch.apply(engine, options.dry);
        snapshots.pop_front();
        snapshots.push_back(engine.snapshot());
        if unflushed >= FLUSH_BYTES / 2 && engine.is_ready_for_flush() {
            unflushed = 0;
            engine.flush(Result::unwrap);
        }
        cpu = [cpu[0] + between - before, cpu[1] + cpu_seconds()[1] - between];
        times.record(began.elapsed().as_micros() as u64).unwrap();
        recent.push_back(events);
    }
    (times, cpu)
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
    let mut batch = Batch::new(&options);
    preload(&mut engine, &mut batch, &options);
    println!("loaded {} bytes with {:.0} s of CPU", engine.size(HashRange::ALL), cpu_seconds()[0]);

    let (before, started) = (cpu_seconds(), Instant::now());
    let (times, cpu) = run(&mut engine, &mut batch, &options);
    let (after, elapsed) = (cpu_seconds(), started.elapsed().as_secs_f64());
    let events = (options.events_per_s * options.seconds) as f64;
    let [all, core] = [0, 1].map(|clock| (after[clock] - before[clock]) * 1e6 / events);
    let ([reads, writes], background) = (cpu.map(|seconds| seconds * 1e6 / events), all - core);
    println!(
        "{:.0} events/s; µs of CPU per event: {reads:.1} reading, {writes:.1} applying, {background:.1} in the background; \
         batch p50 {} µs, p99 {} µs, p99.9 {} µs, longest {} µs; {} MiB stored",
        events / elapsed,
        times.value_at_quantile(0.5),
        times.value_at_quantile(0.99),
        times.value_at_quantile(0.999),
        times.max(),
        engine.size(HashRange::ALL) >> 20,
    );
}
