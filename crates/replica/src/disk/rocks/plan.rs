//! Which files to merge. See `journal/stacks.md`.
//!
//! Every new file spans all keys. A batch of them is merged into the second level, and cut into one file for each [`Stack`].
//! Each of those then moves down onto its stack, which has room for five runs. When there is none, or sooner if the
//! [`Forecast`] says so, the newest runs are merged. So a row is rewritten a few times, no job is much larger than a batch, and sections never share a file.

use itertools::Itertools;

use super::files::{File, Files, Stack, bytes_of, work_of};
use super::forecast::{Forecast, Shape};
use super::keys::{is_of_a_period, is_of_keys, section_of};
use crate::disk::tuning::{BATCH_FILES, HURRIED_FILL, LAST_LEVEL, Limits};

/// Where a batch arrives. It is emptied for the next.
pub const LANDING: i32 = 1;
/// A stack is merged whole once one in so many of its rows is a deletion.
const ROWS_PER_DELETION: u64 = 4;
/// A stack that has had no row of so many new files has ended.
const QUIET_FILES: u64 = 3 * BATCH_FILES as u64;

#[derive(Debug)]
pub struct Job {
    pub files: Vec<String>,
    pub level: i32,
    /// The files only change their level.
    pub is_move: bool,
    /// Keys that must not lie within a new file.
    pub cuts: Vec<Vec<u8>>,
    pub file_bytes: u64,
    pub work: u64,
}

pub struct Planner<'a> {
    pub files: &'a Files,
    pub limits: Limits,
}

impl Planner<'_> {
    /// How many batches wait in the first level.
    pub fn fill(&self) -> f64 {
        let by_bytes = bytes_of(&self.files.new) as f64 / self.batch_bytes() as f64;
        by_bytes.max(self.files.new.len() as f64 / BATCH_FILES as f64)
    }

    /// A batch has at least one file.
    fn batch_bytes(&self) -> u64 {
        self.files.new.iter().map(|file| file.bytes).fold(self.limits.batch_bytes.max(1), u64::max)
    }

    /// Two batches that wait go as one, since most of a small batch's cost is in its job for each stack.
    /// Only what is fitted to the free disk is doubled. Nobody has kept room for a second file that is larger.
    fn most_merged_bytes(&self) -> u64 {
        self.batch_bytes().max(self.limits.batch_bytes * if self.fill() >= 2.0 { 2 } else { 1 })
    }

    /// The oldest new files.
    pub fn batch(&self) -> Option<Job> {
        let sums =
            self.files.new.iter().scan(0, |sum, file| Some(*sum + file.bytes).inspect(|it| *sum = *it));
        let count = sums.take_while(|&sum| sum <= self.most_merged_bytes()).count().min(2 * BATCH_FILES);
        // Small neighbours get one file, and so become one stack.
        let mut joined_bytes = 0;
        let cuts = self.files.stacks.iter().filter_map(|stack| {
            let is_apart = joined_bytes + stack.bytes > self.limits.file_bytes;
            joined_bytes = if is_apart { stack.bytes } else { joined_bytes + stack.bytes };
            is_apart.then(|| stack.first.clone())
        });
        (count > 0).then(|| Job { cuts: cuts.collect(), ..self.job(&self.files.new[..count], LANDING) })
    }

    pub fn is_hurried(&self) -> bool {
        self.fill() > HURRIED_FILL
    }

    /// A step toward an empty landing level, and the work that merges need for each batch from now on.
    pub fn settling(&self, may_merge_early: bool) -> (Vec<Job>, f64) {
        let unsettled = self.files.stacks.iter().filter(|stack| stack.files[0].level == LANDING);
        let (spoilt, stacks): (Vec<_>, Vec<_>) =
            unsettled.partition(|it| it.spans_sections() || is_thinned(it));
        let shape =
            |stack: &&Stack| Shape(stack.runs().map(|run| (run[0].level, work_of(run) as f64)).collect());
        let shapes = stacks.iter().map(shape).collect_vec();
        let is_hurried = self.is_hurried();
        let Forecast { counts, work_per_batch } =
            Forecast::of(&shapes, is_hurried, may_merge_early && !is_hurried);
        let settled = itertools::izip!(stacks, shapes, counts).flat_map(|(stack, shape, count)| {
            let job = self.job(&stack.runs().take(count).collect_vec().concat(), shape.level_for(count));
            match count {
                1 => vec![Job { is_move: true, work: 0, ..job }],
                _ => self.splitting(stack).unwrap_or_else(|| vec![job]),
            }
        });
        (spoilt.into_iter().flat_map(|it| self.whole(it)).chain(settled).collect(), work_per_batch)
    }

    /// The merges that drop deleted ranges, once no snapshot from before `oldest_read` needs their rows.
    pub fn dropping(&self, oldest_read: u64) -> Vec<Job> {
        let is_due = |stack: &&Stack| {
            let tombstones = stack.files.iter().filter(|file| file.deletes_a_range);
            tombstones.map(|file| file.sequence).max().is_some_and(|sequence| sequence <= oldest_read)
        };
        self.files.stacks.iter().filter(is_due).flat_map(|stack| self.whole(stack)).collect()
    }

    /// The stack whose merge may free most for its size, if outdated rows take more of the disk than it can spare.
    /// `outdating` is the share of newer runs' bytes that hide older ones.
    pub fn bloated(&self, outdating: f64) -> Option<&Stack> {
        // A period's rows are not written over.
        let stacks = || self.files.stacks.iter().filter(|stack| !is_of_a_period(&stack.first));
        let (bytes, newer) = stacks().fold((0, 0), |sums, it| (sums.0 + it.bytes, sums.1 + it.newer_bytes()));
        let best = stacks().max_by_key(|stack| (stack.newer_bytes() << 16) / stack.bytes.max(1));
        best.filter(|_| outdating * newer as f64 > self.limits.outdated_bytes(bytes) as f64)
    }

    /// A stack of a period's keys that gets no more rows. A look for a new key asks each of its runs.
    pub fn ended(&self) -> Option<&Stack> {
        let now = self.files.all().map(|file| file.sequence).max()?;
        let has_ended = |stack: &&Stack| stack.files.iter().all(|file| file.sequence + QUIET_FILES < now);
        self.files.stacks.iter().filter(|it| is_of_keys(&it.first) && it.newer_bytes() > 0).find(has_ended)
    }

    /// Merges a stack into the last level. One that is too large is only split.
    pub fn whole(&self, stack: &Stack) -> Vec<Job> {
        self.splitting(stack).unwrap_or_else(|| vec![self.job(&stack.files, LAST_LEVEL)])
    }

    /// Cuts the files of a large stack where those of its largest run of several begin. A deleted range cannot be cut.
    pub fn splitting(&self, stack: &Stack) -> Option<Vec<Job>> {
        if stack.bytes <= self.limits.stack_bytes() {
            return None;
        }
        let starts = stack
            .runs()
            .max_by_key(|run| (run.len() > 1, bytes_of(*run)))?
            .iter()
            .skip(1)
            .map(|file| &file.first);
        let jobs = stack.files.iter().filter(|file| !file.deletes_a_range).filter_map(|file| {
            let cuts =
                starts.clone().filter(|&it| file.first < *it && *it <= file.last).cloned().collect_vec();
            let must_be_cut = !cuts.is_empty() || section_of(&file.first) != section_of(&file.last);
            must_be_cut.then(|| Job { cuts, ..self.in_place(file) })
        });
        Some(jobs.collect_vec()).filter(|jobs| !jobs.is_empty())
    }

    pub fn in_place(&self, file: &File) -> Job {
        self.job(std::slice::from_ref(file), file.level)
    }

    fn job(&self, files: &[File], level: i32) -> Job {
        // Equal parts, so that no sliver begins a stack of its own.
        let (bytes, work) = (bytes_of(files), work_of(files));
        let parts = (bytes / self.limits.file_bytes).max(1);
        let (files, file_bytes) = (files.iter().map(|it| it.name.clone()).collect(), bytes / parts * 9 / 8);
        Job {
            files,
            level,
            is_move: false,
            cuts: Vec::new(),
            file_bytes: file_bytes.max(self.limits.file_bytes),
            work,
        }
    }

    /// The most that jobs add to the disk. They run in turn, but a batch's old files may still be being given back.
    pub fn claim(&self) -> u64 {
        let stacks = self.files.stacks.iter().map(|stack| {
            let after_a_split = stack.runs().flat_map(|run| run.iter().map(|file| file.bytes).max()).sum();
            let merged = stack.bytes.min(self.limits.stack_bytes().max(after_a_split));
            // Rows may compress worse among new neighbours, and more files have more indexes. A small lone file gets neither.
            let may_grow = stack.files.len() > 1 || stack.bytes > self.limits.file_bytes;
            merged + if may_grow { merged / 16 } else { 0 }
        });
        let new = bytes_of(&self.files.new);
        new.min(self.most_merged_bytes()).max(new.min(self.batch_bytes()) + stacks.max().unwrap_or(0))
    }
}

fn is_thinned(stack: &Stack) -> bool {
    let sum = |count: fn(&File) -> u64| stack.files.iter().map(count).sum::<u64>();
    ROWS_PER_DELETION * sum(|file| file.deletions) > sum(|file| file.rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A store keeps no more for its buffered rows than their file, and as much again.
    #[test]
    fn on_a_tight_disk_a_new_file_raises_the_claim_and_the_batch_by_no_more_than_its_size() {
        let (mut files, limits) = (Files::default(), Limits::fitting(4_000_000, 0));
        let mut claimed = 0;
        for (sequence, bytes) in (1_u64..).zip([6_800_000, 6_500_000, 400_000, 100_000, 6_900_000]) {
            files.new.push(File {
                name: sequence.to_string(),
                level: 0,
                bytes,
                first: vec![0],
                last: vec![1],
                sequence,
                rows: 1,
                deletions: 0,
                deletes_a_range: false,
            });
            let planner = Planner { files: &files, limits };
            let merged = bytes_of(&files.new[..planner.batch().unwrap().files.len()]);
            assert!(merged <= planner.claim() && planner.claim() <= claimed + bytes, "with file {sequence}");
            claimed = planner.claim();
        }
    }
}
