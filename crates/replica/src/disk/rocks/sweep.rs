//! While a store is short of room, every stack that has taken rows is merged in turn.
//!
//! No file tells how many bytes its rows hide in older ones, so no estimate can say which merges are not worth it.

use std::time::{Duration, Instant};

use super::Rocks;
use super::files::Stack;
use super::keys::is_of_a_period;

/// Then the other compactions have their turn.
const TURN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Sweeps {
    /// No row is left that a write up to this sequence hides.
    clean_through: u64,
    under_way: Option<Sweep>,
}

struct Sweep {
    /// No snapshot is older, and all writes up to it have reached their stacks.
    through: u64,
    next_key: Vec<u8>,
    has_failed: bool,
}

fn may_hide_rows(stack: &Stack, clean_through: u64) -> bool {
    // A period's rows are not written over.
    let can_hide =
        !is_of_a_period(&stack.first) || stack.files.iter().any(|it| it.deletions > 0 || it.deletes_a_range);
    can_hide && stack.files.iter().any(|file| file.sequence > clean_through)
}

impl Rocks {
    /// Merges the next few stacks, and says whether more are left. A sweep that has begun goes on to its end, or a store
    /// would stay on the brink. A stack whose merge fails is passed over, since the others may make room for it.
    pub(super) fn sweep(&self) -> bool {
        let (_planning, sweeps) = (self.compaction.planning.lock(), &mut *self.compaction.sweeps.lock());
        if sweeps.under_way.is_none() && self.is_short_of_room() {
            let oldest_read = self.oldest_read();
            let through = self
                .files()
                .new
                .first()
                .map_or(oldest_read, |it| oldest_read.min(it.sequence.saturating_sub(1)));
            let sweep = Sweep { through, next_key: Vec::new(), has_failed: false };
            sweeps.under_way = (through > sweeps.clean_through).then_some(sweep);
        }
        let began_at = Instant::now();
        while let Some(sweep) = &mut sweeps.under_way {
            let files = self.files();
            let mut left = files.stacks.iter().filter(|stack| stack.last >= sweep.next_key);
            let Some(stack) = left.find(|stack| may_hide_rows(stack, sweeps.clean_through)) else {
                if !sweep.has_failed {
                    sweeps.clean_through = sweep.through;
                }
                sweeps.under_way = None;
                break;
            };
            let (jobs, only_split) = self.plan(|it| (it.whole(stack), it.splitting(stack).is_some()));
            let has_failed = self.run(&jobs).is_err();
            sweep.has_failed |= has_failed;
            if has_failed || !only_split {
                sweep.next_key = [&stack.last[..], &[0]].concat();
            }
            if began_at.elapsed() >= TURN {
                return true;
            }
        }
        false
    }
}
