//! When the log's files are purged.
//!
//! A purge that finds a long log in the oldest files frees nothing, and the tenth in a row copies that log at full
//! speed. Such a log is being kept for a copy that catches up, and will soon be cut. So after such a purge the next
//! waits, until the files have grown by a third or much of that log is gone.

use raft_engine::Engine;
use raft_engine::env::FileSystem;
use tidewell_model::ShardId;

use super::entries::{ENTRY_BYTES, Entries};

/// Logs that take less of the files than one part in this many are cheap to copy.
const CHEAP_SHARE: usize = 16;
const SAMPLE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Purges {
    /// The logs that were in the last purge's way.
    kept: Vec<Span>,
    /// What that purge left.
    file_bytes: usize,
}

impl Purges {
    /// Frees the files that hold only cut entries, and moves idle groups' few entries out of the way.
    pub fn run_if_due(&mut self, engine: &Engine<impl FileSystem>) -> raft_engine::Result<()> {
        self.kept.retain(|span| engine.first_index(span.group).is_some_and(|first| first <= span.middle));
        let is_dear = self.kept.iter().map(|span| span.bytes).sum::<usize>() > self.file_bytes / CHEAP_SHARE;
        if is_dear && engine.get_used_size() < self.file_bytes + self.file_bytes / 3 {
            return Ok(());
        }
        let in_the_way = engine.purge_expired_files()?;
        self.kept = in_the_way.into_iter().filter_map(|group| Span::of(engine, group)).collect();
        self.file_bytes = engine.get_used_size();
        Ok(())
    }
}

/// Of the entries that have not been cut. `None` if that is over `most`, or one cannot be read.
pub fn live_bytes(engine: &Engine<impl FileSystem>, most: u64) -> Option<u64> {
    let mut bytes = 0;
    for group in engine.raft_groups() {
        let Some((mut next, last)) = engine.first_index(group).zip(engine.last_index(group)) else {
            continue;
        };
        while next <= last {
            let mut read = Vec::new();
            engine.fetch_entries_to::<Entries>(group, next, last + 1, Some(SAMPLE_BYTES), &mut read).ok()?;
            next = read.last()?.index + 1;
            bytes += read.iter().map(|entry| ENTRY_BYTES + entry.data.len() as u64).sum::<u64>();
            if bytes > most {
                return None;
            }
        }
    }
    Some(bytes)
}

/// One group's log.
struct Span {
    group: ShardId,
    middle: u64,
    /// Estimated from the entries in its middle.
    bytes: usize,
}

impl Span {
    /// `None` if it is cut meanwhile.
    fn of(engine: &Engine<impl FileSystem>, group: ShardId) -> Option<Self> {
        let (first, last) = engine.first_index(group).zip(engine.last_index(group))?;
        let (middle, mut sample) = (first.midpoint(last), Vec::new());
        engine.fetch_entries_to::<Entries>(group, middle, last + 1, Some(SAMPLE_BYTES), &mut sample).ok()?;
        let mean = sample.iter().map(|entry| entry.data.len()).sum::<usize>().checked_div(sample.len())?;
        Some(Self { group, middle, bytes: mean * first.abs_diff(last + 1) as usize })
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::Entry;
    use raft_engine::{Command, Config, LogBatch, ReadableSize};

    use super::*;

    const KEPT: ShardId = 1;
    const CUT: ShardId = 2;
    const THRESHOLD: usize = 1 << 20;
    const ENTRIES_PER_FLUSH: u64 = 64;

    struct Scene {
        engine: Engine,
        purges: Purges,
        next: u64,
        _folder: tempfile::TempDir,
    }

    impl Scene {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            let config = Config {
                dir: folder.path().to_str().unwrap().into(),
                batch_compression_threshold: ReadableSize(0),
                target_file_size: ReadableSize(THRESHOLD as u64 / 16),
                purge_threshold: ReadableSize(THRESHOLD as u64),
                ..Config::default()
            };
            Self {
                engine: Engine::open(config).unwrap(),
                purges: Purges::default(),
                next: 1,
                _folder: folder,
            }
        }

        /// Writes about half of the threshold, and cuts all of it but `KEPT`'s.
        fn flush(&mut self, kept_entry_bytes: usize) {
            for index in self.next..self.next + ENTRIES_PER_FLUSH {
                let mut batch = LogBatch::default();
                for (group, bytes) in [(KEPT, kept_entry_bytes), (CUT, 8192 - kept_entry_bytes)] {
                    let entry = Entry { index, data: vec![0; bytes].into(), ..Entry::default() };
                    batch.add_entries::<Entries>(group, &[entry]).unwrap();
                }
                self.engine.write(&mut batch, false).unwrap();
            }
            self.next += ENTRIES_PER_FLUSH;
            self.cut(CUT, self.next);
        }

        fn cut(&mut self, group: ShardId, index: u64) {
            let mut batch = LogBatch::default();
            batch.add_command(group, Command::Compact { index });
            self.engine.write(&mut batch, false).unwrap();
            self.purges.run_if_due(&self.engine).unwrap();
        }

        fn has_copied(&self) -> bool {
            let files = std::fs::read_dir(self.engine.path()).unwrap().map(Result::unwrap);
            let copies = files.filter(|file| file.path().extension().is_some_and(|it| it == "rewrite"));
            copies
                .map(|file| std::fs::read(file.path()).unwrap())
                .any(|bytes| bytes.iter().skip(4096).any(|&it| it != 0))
        }
    }

    #[test]
    fn a_log_that_is_kept_for_a_copy_is_not_copied_and_its_files_go_when_it_is_cut() {
        let mut scene = Scene::new();
        (0..24).for_each(|_| scene.flush(4096));
        assert!(!scene.has_copied());
        scene.cut(KEPT, scene.next - ENTRIES_PER_FLUSH);
        assert!(scene.engine.get_used_size() < THRESHOLD);
    }

    #[test]
    fn a_log_that_trails_by_many_flushes_is_never_copied() {
        let mut scene = Scene::new();
        for _ in 0..60 {
            scene.flush(4096);
            scene.cut(KEPT, scene.next.saturating_sub(8 * ENTRIES_PER_FLUSH));
            assert!(!scene.has_copied() && scene.engine.get_used_size() < 7 * THRESHOLD);
        }
    }

    #[test]
    fn a_small_log_that_is_never_cut_does_not_keep_the_files() {
        let mut scene = Scene::new();
        for _ in 0..40 {
            scene.flush(64);
            assert!(scene.engine.get_used_size() < 8 * THRESHOLD);
        }
    }
}
