//! What a shard tells the node, for metrics, readiness and placement.

use tidewell_model::{Millis, SpaceHash};

macro_rules! counters {
    ($($name:ident: $help:literal,)*) => {
        /// Counts since the shard was opened. They include work that has yet to commit.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Counters {
            $(#[doc = $help] pub $name: u64,)*
        }

        impl Counters {
            /// Each counter's name, description and value.
            pub fn named(&self) -> [(&'static str, &'static str, u64); [$($help),*].len()] {
                [$((stringify!($name), $help, self.$name)),*]
            }
        }

        impl std::ops::AddAssign<&Self> for Counters {
            fn add_assign(&mut self, other: &Self) {
                $(self.$name += other.$name;)*
            }
        }

        impl std::ops::Add for Counters {
            type Output = Self;

            fn add(self, other: Self) -> Self {
                Self { $($name: self.$name + other.$name),* }
            }
        }
    };
}

counters! {
    events_posted: "Events accepted from clients",
    events_done: "Events that their handlers completed or rejected",
    events_failed: "Events and effects that were listed as failures",
    effects_accepted: "Outbox rows taken in by their target space",
    effects_repeated: "Outbox rows that came again, and that their target space ignored",
    effects_delivered: "Outbox rows that their target acknowledged",
    key_reads: "Idempotency keys that had to be looked for among the stored ones",
    disk_waits: "Calls that waited for a key, a mark or another row to come from the disk",
    direct_commits: "Direct writes by clients",
    waves_committed: "Waves that committed",
    waves_refused: "Waves refused for a conflict or as invalid",
    turns_taken: "Times that an executor made direct writes wait",
    leases_granted: "Leases granted",
    leases_revoked: "Leases taken from their holders",
    overload_refusals: "Requests refused because of a backlog",
    rollbacks_noticed: "Times that a space was found to have lost commits",
    timers_due: "Timers and schedules' ticks that have been taken up",
    timers_late: "Those that were taken up over a second after they were due",
    timer_lateness_milliseconds: "The sum of all their delays",
}

impl Counters {
    pub(crate) fn count_timer(&mut self, lateness: Millis) {
        self.timers_due += 1;
        self.timers_late += u64::from(lateness > 1_000);
        self.timer_lateness_milliseconds += lateness;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub counters: Counters,
    pub spaces: u64,
    pub leases: u64,
    pub pending_events: u64,
    pub pending_effects: u64,
    /// Spaces with work that no executor takes, or that has not moved for half a minute.
    pub stuck_spaces: u64,
    /// Spaces whose posts are refused as soon as their events wait. The lane's admission knows them.
    pub strained_spaces: u64,
    /// Spaces that may have secrets in plain text, or under another key than the current one.
    pub spaces_to_reencrypt: u64,
    /// Requests a second, over the last few seconds.
    pub load: u64,
    /// The first hash of the upper part of a split that would halve the load.
    pub split_at: Option<SpaceHash>,
    pub cache_bytes: u64,
    /// As [`crate::Shard::timer_wait`] gives it.
    pub timer_wait: Millis,
}

impl Stats {
    /// Those of a whole shard, from those of its lanes.
    pub fn of_parts(parts: impl Iterator<Item = Self> + Clone) -> Self {
        let sum = |of: fn(Self) -> u64| parts.clone().map(of).sum();
        // The median of the parts' medians, weighted by their loads.
        let mut medians = Vec::from_iter(parts.clone().filter_map(|part| Some((part.split_at?, part.load))));
        medians.sort_unstable();
        let (total, mut below) = (medians.iter().map(|(_, load)| load).sum::<u64>(), 0);
        let median = medians.into_iter().find(|(_, load)| {
            below += load;
            2 * below >= total
        });
        Self {
            counters: parts.clone().fold(Counters::default(), |sum, part| sum + part.counters),
            spaces: sum(|part| part.spaces),
            leases: sum(|part| part.leases),
            pending_events: sum(|part| part.pending_events),
            pending_effects: sum(|part| part.pending_effects),
            stuck_spaces: sum(|part| part.stuck_spaces),
            strained_spaces: sum(|part| part.strained_spaces),
            spaces_to_reencrypt: sum(|part| part.spaces_to_reencrypt),
            load: sum(|part| part.load),
            split_at: median.map(|(hash, _)| hash),
            cache_bytes: sum(|part| part.cache_bytes),
            timer_wait: parts.clone().map(|part| part.timer_wait).max().unwrap_or(0),
        }
    }
}
