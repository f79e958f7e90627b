//! The free disk that a store keeps: what its compactions need, and a reserve for its log and the work that it has accepted.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use tidewell_model::message::Room;
use tidewell_replica::disk::{DataFolder, DiskEngine};

const MOST_BY_DEFAULT: u64 = 4 << 30;
/// With more to spare, no leader could write it all between two measurements.
const AMPLE_SPARE: u64 = 2 << 30;
const FIRST_RELIEF_WAIT: Duration = Duration::from_millis(250);
const LONGEST_RELIEF_WAIT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
struct Volume {
    free: u64,
    size: u64,
}

impl Volume {
    fn at(place: &Path) -> Option<Self> {
        let about = rustix::fs::statvfs(place).ok()?;
        Some(Self { free: about.f_bavail * about.f_frsize, size: about.f_blocks * about.f_frsize })
    }

    /// The fullest, if parts of the folder are links to others.
    fn of(folder: &Path) -> Option<Self> {
        DataFolder::places_in(folder).iter().filter_map(|it| Self::at(it)).min_by_key(|volume| volume.free)
    }

    fn usual_reserve(self) -> u64 {
        MOST_BY_DEFAULT.min(self.size / 10)
    }
}

#[derive(Clone)]
pub struct Reserve {
    folder: PathBuf,
    bytes: Option<ByteSize>,
    is_touched: bool,
    room_to_fetch: u64,
    offer: Option<Room>,
    /// The buffered rows may not fit on the disk.
    cannot_flush: bool,
    /// The disk is short only of what the write buffers claim.
    awaits_flush: bool,
    /// While the disk is nearly full: when the store last freed what it could, and how long it waits after that.
    relief: Option<(Duration, Duration)>,
}

impl Reserve {
    pub fn new(folder: &Path, bytes: Option<ByteSize>) -> Self {
        Self {
            folder: folder.into(),
            bytes,
            is_touched: false,
            room_to_fetch: u64::MAX,
            offer: None,
            cannot_flush: false,
            awaits_flush: false,
            relief: None,
        }
    }

    fn bytes_on(&self, volume: Volume) -> u64 {
        self.bytes.map_or(volume.usual_reserve(), |bytes| bytes.as_u64())
    }

    /// The part that even fetches and wipes leave alone.
    fn least_on(&self, volume: Volume) -> u64 {
        self.bytes_on(volume).min(volume.usual_reserve()) / 2
    }

    /// The free bytes beyond that part, for work that is itself a compaction.
    pub fn room_to_rewrite(&self) -> Option<u64> {
        Volume::of(&self.folder).map(|volume| volume.free.saturating_sub(self.least_on(volume)))
    }

    /// The free bytes beyond the reserve and the engine's lasting claims. A disk that cannot be measured is left to fail a write.
    pub fn room(&mut self, engine: &mut DiskEngine) -> Option<u64> {
        self.room_on(engine, Volume::at)
    }

    fn room_on(&mut self, engine: &mut DiskEngine, measure: impl Fn(&Path) -> Option<Volume>) -> Option<u64> {
        // In this order, so that rows which reach the disk meanwhile are not missed.
        let (buffered, for_compactions) = (engine.buffered_bytes(), engine.room_to_compact());
        let [folder, log, state] = DataFolder::places_in(&self.folder).map(|place| measure(&place));
        let Some(state) = state else { return self.is_touched.then_some(0) };
        engine.note_free_disk(state.free.saturating_sub(2 * self.least_on(state)));
        engine.fit_buffers_to(state.free);
        // A new row takes its bytes twice: in its file, and while that is compacted.
        let claimed = for_compactions + 2 * buffered;
        let room_to_fetch = state.free.saturating_sub(claimed).saturating_sub(self.least_on(state)) / 2;
        if room_to_fetch == 0 && self.room_to_fetch > 0 {
            tracing::error!(free = state.free, claimed, "the disk is too full for its copies to fetch rows");
        }
        self.room_to_fetch = room_to_fetch;
        // Rows claim room only on the state's volume. The one with the least left over decides.
        let others = [folder, log].into_iter().flatten().map(|volume| (volume, 0));
        let left = |&(volume, claimed): &(Volume, u64)| {
            i128::from(volume.free) - i128::from(claimed) - i128::from(self.bytes_on(volume))
        };
        let (volume, claimed) = [(state, claimed)].into_iter().chain(others).min_by_key(left)?;
        let (free, reserve) = (volume.free, self.bytes_on(volume));
        let unclaimed = free.saturating_sub(claimed);
        match (std::mem::replace(&mut self.is_touched, unclaimed <= reserve), self.is_touched) {
            (false, true) => tracing::error!(
                free,
                reserve,
                for_compactions = claimed,
                "the disk is nearly full, so its shards refuse new data"
            ),
            (true, false) => tracing::info!(free, reserve, "the disk has room again"),
            _ => {}
        }
        self.awaits_flush = self.is_touched && claimed > 0 && free.saturating_sub(for_compactions) > reserve;
        self.cannot_flush = state.free < buffered;
        engine.set_short_of_room(self.is_touched);
        // Each kind of work stops a quarter of the reserve above the next, which can then still free room.
        let quarter = self.least_on(volume) / 2;
        let (spare, may_grow) = (unclaimed.saturating_sub(quarter), unclaimed > 3 * quarter);
        let offer = Room { spare, leaders: 1, may_grow, takes_arrivals: unclaimed > reserve / 2 };
        self.offer = (self.is_touched || spare < AMPLE_SPARE).then_some(offer);
        Some(unclaimed.saturating_sub(reserve))
    }

    /// What leaders may write, as last measured. `None` if they need not mind.
    pub fn offer(&self) -> Option<Room> {
        self.offer
    }

    pub fn cannot_flush(&self) -> bool {
        self.cannot_flush
    }

    /// Whether the store should now free what it can. That is ever rarer while the disk stays nearly full, unless there
    /// are rows to flush and compactions are ready for them.
    pub fn is_relief_due(&mut self, engine: &DiskEngine, now: Duration) -> bool {
        let (at, wait) = self.relief.unwrap_or_default();
        let is_ready = engine.buffered_bytes() > 0 && !engine.has_new_files();
        let wait = if is_ready { wait.min(FIRST_RELIEF_WAIT) } else { wait };
        let is_due = now >= at + wait;
        let next =
            if is_due { (now, (2 * wait).clamp(FIRST_RELIEF_WAIT, LONGEST_RELIEF_WAIT)) } else { (at, wait) };
        self.relief = self.is_touched.then_some(next);
        self.is_touched && is_due
    }

    /// The bytes that copies may take to catch up, as last measured.
    pub fn room_to_fetch(&self) -> u64 {
        self.room_to_fetch
    }

    /// The bytes of missed entries that copies may take, as last measured. Each takes disk in the log too.
    pub fn room_for_entries(&self) -> u64 {
        self.offer.map_or(AMPLE_SPARE, |offer| offer.spare) / 3
    }

    /// Whether a flush may make room, as last measured. It leaves out the rows that have been written over.
    pub fn awaits_flush(&self) -> bool {
        self.awaits_flush
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::RecvTimeoutError;
    use std::time::{Duration, Instant};

    use tidewell_model::storage::Table;
    use tidewell_replica::disk::Disk;
    use tidewell_replica::{Engine, EngineWrite};

    use super::*;

    const DISK_BYTES: u64 = 50_000_000;
    const ROW_BYTES: usize = 100_000;
    /// In one wait for room: as many as 30 s have looks at the files.
    const MOST_CHANGES: u32 = 1_500;

    /// A real engine, on a small disk that holds nothing else.
    struct Store(DiskEngine, Reserve, tempfile::TempDir);

    impl Store {
        fn open(folder: tempfile::TempDir) -> Self {
            let disk = Disk::open(&DataFolder::lock(folder.path(), "store").unwrap().into(), 16 << 20);
            Self(disk.unwrap().engine, Reserve::new(folder.path(), None), folder)
        }

        fn used(folder: &Path) -> u64 {
            Self::sizes(folder).sum()
        }

        fn sizes(folder: &Path) -> impl Iterator<Item = u64> {
            let files = std::fs::read_dir(folder.join("state")).unwrap();
            // A new file has two names for a moment.
            let files = files.flatten().filter(|file| file.path().extension().is_some());
            files.flat_map(|file| file.metadata()).map(|about| about.len())
        }

        fn room(&mut self) -> u64 {
            let measure = |it: &Path| {
                let used = || Self::used(self.2.path());
                it.ends_with("state")
                    .then(|| Volume { free: DISK_BYTES.saturating_sub(used()), size: DISK_BYTES })
            };
            self.1.room_on(&mut self.0, measure).unwrap()
        }

        fn room_to_fetch(&mut self) -> u64 {
            self.room();
            self.1.room_to_fetch()
        }

        fn put(&mut self, key: [u8; 16]) {
            self.0
                .write(&[EngineWrite::Put { table: Table::Data, key: &key, value: &[7; ROW_BYTES] }])
                .unwrap();
        }

        fn flush(&mut self) {
            let (done, flushed) = std::sync::mpsc::channel();
            self.0.flush(move |result| done.send(result).unwrap());
            flushed.recv().unwrap().and_then(|()| self.0.retire_buffers()).unwrap();
        }
    }

    #[test]
    fn a_store_takes_rows_for_three_quarters_of_its_disk_and_no_compaction_fills_it() {
        fill_three_quarters(Store::room);
    }

    #[test]
    fn an_emptied_store_is_refilled_to_three_quarters_of_its_disk_and_no_compaction_fills_it() {
        fill_three_quarters(Store::room_to_fetch);
    }

    /// And on from there, until it first has no room.
    fn fill_three_quarters(room: fn(&mut Store) -> u64) {
        let mut store = Store::open(tempfile::tempdir().unwrap());
        let (folder, (running, ended)) = (store.2.path().to_owned(), std::sync::mpsc::channel::<()>());
        let peak = std::thread::spawn(move || {
            let goes_on = || ended.recv_timeout(Duration::from_millis(10)) == Err(RecvTimeoutError::Timeout);
            std::iter::from_fn(|| goes_on().then(|| Store::used(&folder))).max().unwrap()
        });
        'filling: for taken in (0..DISK_BYTES).step_by(ROW_BYTES) {
            let (mut last_change, mut changes) = ((0, Instant::now()), 0);
            while room(&mut store) == 0 {
                if taken >= DISK_BYTES * 3 / 4 {
                    break 'filling;
                }
                // Compactions give way to all other threads, so on a crowded machine they take any time.
                let used = Store::used(store.2.path());
                if used != last_change.0 {
                    (last_change, changes) = ((used, Instant::now()), changes + 1);
                }
                let goes_on = last_change.1.elapsed() < Duration::from_secs(30) && changes < MOST_CHANGES;
                assert!(goes_on, "{taken} taken, {used} used, {} claimed", store.0.room_to_compact());
                store.flush();
                std::thread::sleep(Duration::from_millis(20));
            }
            for _ in 0..100 {
                let (key, value): ([u8; 16], [u8; ROW_BYTES / 100]) = rand::random();
                store.0.write(&[EngineWrite::Put { table: Table::Data, key: &key, value: &value }]).unwrap();
            }
            store.0.write(&[EngineWrite::Record { group: 1, record: b"record" }]).unwrap();
        }
        store.flush();
        let settled_by = Instant::now() + Duration::from_secs(3);
        while store.room() == 0 && Instant::now() < settled_by {
            std::thread::sleep(Duration::from_millis(20));
        }
        drop(running);
        let peak = peak.join().unwrap();
        assert!(peak < DISK_BYTES, "{peak}");
        drop(store.0);
        let store = Store::open(store.2);
        let largest_file = Store::sizes(store.2.path()).max().unwrap();
        assert!(
            store.0.room_to_compact() >= largest_file,
            "a start claims room before the first measurement"
        );
    }

    #[test]
    fn a_part_that_is_a_link_to_a_fuller_volume_is_measured_there() {
        let folder = tempfile::tempdir().unwrap();
        assert!(Volume::of(folder.path()).unwrap().free > 0);
        std::os::unix::fs::symlink("/proc", folder.path().join("state")).unwrap();
        assert_eq!(Volume::of(folder.path()).unwrap().free, 0);
    }

    #[test]
    fn rows_claim_no_room_on_a_volume_that_holds_only_the_log() {
        let mut store = Store::open(tempfile::tempdir().unwrap());
        (0..20).for_each(|key| store.put([key; 16]));
        let rooms = [DISK_BYTES / 10 + 1_000, DISK_BYTES / 10].map(|free| {
            let (log, large) = (Volume { free, size: DISK_BYTES }, Volume { free: 1 << 40, size: 1 << 40 });
            store.1.room_on(&mut store.0, |it| Some(if it.ends_with("log") { log } else { large }))
        });
        assert_eq!(rooms, [Some(1_000), Some(0)]);
        assert!(store.0.fitting_bytes() > Some(1 << 30));
    }

    #[test]
    fn a_store_on_a_full_disk_ends_its_buffers_early() {
        let mut store = Store::open(tempfile::tempdir().unwrap());
        store.1.room_on(&mut store.0, |_| Some(Volume { free: 10_000_000, size: DISK_BYTES }));
        let ended_after = (0..100).find(|&key| {
            store.put([key; 16]);
            store.0.is_ready_for_flush()
        });
        assert!(ended_after.is_some_and(|rows| rows < 15), "{ended_after:?}");
    }

    #[test]
    fn each_kind_of_work_stops_above_the_next_and_none_gets_the_last_quarter_of_the_reserve() {
        let mut store = Store::open(tempfile::tempdir().unwrap());
        let offers = [9, 7, 5, 3, 1].map(|eighths| {
            let free = eighths * DISK_BYTES / 80;
            let room = store.1.room_on(&mut store.0, |_| Some(Volume { free, size: DISK_BYTES }));
            let offer = store.1.offer().unwrap();
            [room > Some(0), offer.may_grow, offer.takes_arrivals, offer.spare > 0].map(u8::from)
        });
        assert_eq!(offers, [[1, 1, 1, 1], [0, 1, 1, 1], [0, 0, 1, 1], [0, 0, 0, 1], [0, 0, 0, 0]]);
    }

    #[test]
    fn rows_that_were_written_over_claim_room_only_until_a_flush() {
        let mut store = Store::open(tempfile::tempdir().unwrap());
        store.1.bytes = Some(ByteSize(DISK_BYTES - 10 * ROW_BYTES as u64));
        (0..6).for_each(|_| store.put([1; 16]));
        assert!(store.room() == 0 && store.1.awaits_flush());
        store.flush();
        assert!(store.room() > 0 && !store.1.awaits_flush());
    }
}
