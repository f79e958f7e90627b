//! All that a new leader needs to know about a space, and the floors from which its queues are read.

use serde::{Deserialize, Serialize};
use tidewell_model::backup::{Restoring, being_restored};
use tidewell_model::era::Era;
use tidewell_model::feed::Holder;
use tidewell_model::storage::Period;
use tidewell_model::time::Moment;
use tidewell_model::wave::WaveFate;
use tidewell_model::{Epoch, Leadership, Millis, Name, Seq, Tenant, UnixMs};

use super::header_rows::{ColdParts, CopyOnWrite, StoredParts};
use crate::executors::Lessee;
use crate::keyring::KeyId;
use crate::problem::{Problem, Result};

/// The default is a space that has never been written. The hot fields are reached as its own.
/// A backup has it in one row, as formats 1 to 3 stored it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub hot: HotPart,
    pub cold: CopyOnWrite<ColdParts>,
}

/// What an ordinary event changes. One that wakes its space brings a lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotPart {
    pub seq: Seq,
    pub epoch: Epoch,
    pub lease: Option<Lessee>,
    /// The last wave of this epoch.
    pub last_wave: Option<WaveFate>,
    pub pending_events: u64,
    /// The seq of the oldest pending event, if there is one.
    pub first_event: Seq,
    /// The weight of the change rows that no wave has consumed.
    pub change_weight: u64,
    /// No change row is left at or below this seq.
    pub change_floor: Seq,
    /// The last unconsumed change that may bear on derived values, or 0.
    pub derived_change: Seq,
    pub stale_count: u64,
    pub outbox_rows: u64,
    /// The last number given to a log line.
    pub last_log: u64,
    /// The shard's age clock at the last write.
    pub age: Millis,
    /// It counts only while derived values are not all current: see [`Header::barrier`].
    pub barrier: Barrier,
    /// Bytes written that the row of its size does not include yet.
    pub unsaved_growth: u64,
    /// For its pending events, from its last two leaders. The newer comes first.
    pub checks: [Option<TimeCheck>; 2],
    /// No UUIDv7 key beyond [`Header::last_unmarked_period`] has a later time.
    pub key_mark: UnixMs,
    pub stored: StoredParts,
}

/// Its tenants, restores and eras.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LifePart {
    /// It has been given something to store since it was last deleted.
    pub is_in_use: bool,
    /// While it is in use: its last seq before that.
    pub vacant_until: Seq,
    pub deletion: Option<Deletion>,
    pub restoring: Option<Restoring>,
    /// The era of its seq.
    pub era: Era,
    /// The seqs within each pair were leapt over at a change of era, so whoever has seen one shows a rollback. The newest
    /// comes first. One restore can bring several.
    pub leapt: [Option<(Seq, Seq)>; 3],
    /// When, and by whom, it was last found to have lost commits.
    pub rollback: Option<(UnixMs, Leadership)>,
    /// The last era in which it has asked the targets of its effects whether they lack any. `None` if it has no targets.
    pub inquired: Option<Era>,
}

/// What it has been given besides documents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetupPart {
    pub deriving_programs: u64,
    pub triggering_programs: u64,
    /// It has had a gap at some time, so a followed value's change may outdate one.
    pub has_had_gaps: bool,
    pub secrets: Secrets,
    pub has_faults: bool,
    /// `None` if no program is owed an event: see `rules/direct/deferred.rs`.
    pub deferral: Option<Deferral>,
}

/// The place of the next event that is to be made of a deferred change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferral {
    pub commit: u64,
    pub change: u64,
    /// Among those that match it, by prefix and program.
    pub trigger: u64,
    /// How many have been given a number.
    pub commits: u64,
}

/// What a sweep will have to delete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryPart {
    /// The oldest and the newest of the periods in which it has keys or outcomes.
    pub periods: Option<(Period, Period)>,
    /// `None` once no key or outcome of format 1 is left. None of them has an earlier stamp.
    pub oldest_stamp: Option<Millis>,
    /// The age at which it first stored keys or last forgot some, and how far back those reached that it kept.
    pub keys_forgotten: Option<(Millis, Millis)>,
    pub notes: Notes,
    /// The `key_mark` holds for the periods beyond this one. If `None`, it holds for none, which is always safe.
    pub marked_after: Option<Period>,
    /// No key of a webhook has an earlier stamp. `None` if it has none.
    pub oldest_hook_key: Option<Millis>,
}

/// Its delayed sends, and its programs' schedules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchedulePart {
    /// Those that are due and wait for their marker included.
    pub timers: u64,
    /// No timer is due before this.
    pub next_timer: Option<UnixMs>,
    /// The last number given to a timer.
    pub last_timer: u64,
    /// `None` if no timer is held.
    pub stopwatch: Option<Stopwatch>,
    /// The seq at which it first set a timer with a key, or got code that may. Referees check the times of all later events.
    pub refereed_from: Option<Seq>,
    /// No schedule needs a look before this. `None` only if none is running.
    pub next_tick: Option<UnixMs>,
    /// The last number given to a schedule.
    pub last_schedule: u64,
    /// When one last ticked.
    pub ticked_at: UnixMs,
}

impl SchedulePart {
    pub fn next_due(&self) -> Option<UnixMs> {
        self.next_timer.into_iter().chain(self.next_tick).min()
    }
}

/// Its requests to other servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpPart {
    /// HTTP requests that have no answer yet.
    pub requests: u64,
    /// None of them is due before this.
    pub request_floor: UnixMs,
}

/// What has failed in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TroublePart {
    /// The last number given to a failure.
    pub last_failure: u64,
    pub listed_failures: u64,
    pub derived_errors: u64,
    /// One for each index and each document that it has failed on.
    pub index_errors: u64,
    /// Format 1 kept none of these counts, and formats 2 and 3 not the last.
    pub failures_uncounted: bool,
}

/// Half of the machines' clocks have shown that it was no later than `latest` at this moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeCheck {
    pub moment: Moment,
    pub latest: UnixMs,
}

/// Times the delays whose start is not known for sure, by the monotonic clocks of the space's leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stopwatch {
    /// It showed `reading` at this moment, which its leader took for `wall`.
    pub read_at: Moment,
    pub wall: UnixMs,
    pub reading: Millis,
    /// No held timer is due before it shows this.
    pub next: Millis,
    pub batch: Batch,
}

/// The held timers that are the next to get dates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub last_timer: u64,
    /// A moment of the stopwatch's line.
    pub held_by: Millis,
}

impl Stopwatch {
    /// A guess at when it will show `reading`.
    pub fn date_of(self, reading: Millis) -> UnixMs {
        (self.wall + reading).saturating_sub(self.reading)
    }

    pub fn reading_at(self, date: UnixMs) -> Millis {
        self.reading.saturating_add(date).saturating_sub(self.wall)
    }
}

/// Keeps the changes that skip triggers apart from those that fire them: see `rules/direct/barrier.rs`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barrier {
    pub side: Side,
    /// Some followed value is neither current nor stuck.
    pub is_closed: bool,
    /// The seq that last changed the side, or 0 if all derived values have been current since.
    pub crossed_at: Seq,
    /// The first wave that had seen all changes that skip triggers. No value that was stored since is behind one.
    pub skips_seen_at: Option<Seq>,
}

/// Whether a space has notes of its writes: see `rules/direct/notes.rs`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notes {
    #[default]
    None,
    /// They are left for a sweep, which also takes the rows that only format 3 had.
    Spent,
    Taken,
}

/// The kind of change that followed values are catching up with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    #[default]
    Firing,
    Skipping,
    /// As `Firing`, but the values that the last deploy was the first to follow fire nothing, if they may be behind a
    /// change that skips triggers. If its old or new code `derives`, it may have changed them too, so they have gaps.
    Joining {
        derives: bool,
    },
    /// An earlier release, or a change that could wait no longer, has left them behind both kinds, so each has a gap.
    Unknown,
}

impl Side {
    pub fn of(skips_triggers: bool) -> Self {
        if skips_triggers { Self::Skipping } else { Self::Firing }
    }

    pub fn is_joining(self) -> bool {
        matches!(self, Self::Joining { .. })
    }
}

impl Barrier {
    pub fn keeps_off(self, skips_triggers: bool) -> bool {
        self.is_closed && self.side != Side::of(skips_triggers)
    }

    /// As the change at `seq` leaves it.
    pub fn after(self, side: Side, seq: Seq) -> Self {
        let crossed_at = if side == self.side { self.crossed_at } else { seq };
        let skips_seen_at = self.skips_seen_at.filter(|_| side != Side::Skipping);
        Self { side, is_closed: true, crossed_at, skips_seen_at }
    }
}

/// The space's last deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    pub stage: Stage,
    /// The seq at which it began, or 0 if the former tenants were lost with their shard or cluster.
    pub seq: Seq,
    /// A keyed hash of the idempotency key of the last deletion in format 2. Later ones have rows.
    pub key: Option<u64>,
    /// The name's next tenant. It is 0 after a deletion in format 2 or 3, which named none.
    pub tenant: Tenant,
    /// Tokens that were signed before this may be a former tenant's: after such a deletion, or a whole restore.
    pub tokens_from: UnixMs,
}

impl Deletion {
    /// Stands for those that were lost with a shard or cluster.
    pub const UNKNOWN: Self = Self { stage: Stage::Complete, seq: 0, key: None, tenant: 0, tokens_from: 0 };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Its rows are being deleted, and no executor may see them.
    Erasing,
    /// Its committed effects are being delivered.
    Draining,
    Complete,
}

/// How a space's secrets are stored, so that a new leader need not look.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Secrets {
    #[default]
    None,
    AllUnder(KeyId),
    Unknown,
}

impl Secrets {
    pub fn need_reencryption(self, current: KeyId) -> bool {
        self != Self::None && self != Self::AllUnder(current)
    }
}

impl Header {
    /// An event's row below the queue has been set aside.
    pub fn may_be_queued(&self, seq: Seq) -> bool {
        self.pending_events > 0 && seq >= self.first_event
    }

    pub fn is_blank(&self) -> bool {
        self.seq == 0 && (*self == Self::default() || self.has_only_keys())
    }

    /// Clients have asked it for what it does not have, as they may ask a cluster that is about to be restored.
    pub fn has_only_keys(&self) -> bool {
        let of_keys = ColdParts { expiry: self.cold.expiry, ..ColdParts::default() };
        self.seq == 0 && of_keys.expiry != ExpiryPart::default() && *self.cold == of_keys
    }

    pub fn check_is_open(&self, space: &Name) -> Result<()> {
        self.cold.life.restoring.map_or(Ok(()), |_| Err(Problem::Refused(being_restored(space))))
    }

    /// It is in a whole restore, which brings its real header last.
    pub fn is_stand_in(&self) -> bool {
        matches!(self.cold.life.restoring, Some(Restoring::Begun(_) | Restoring::Sealed(_)))
    }

    /// Its rows are in no state that an executor may see.
    pub fn is_off_limits(&self) -> bool {
        self.is_erasing() || self.cold.life.restoring.is_some()
    }

    /// Whether the space must have a lease holder.
    pub fn has_work(&self) -> bool {
        // No reader may come to ask for a stale value that a trigger follows.
        let must_derive =
            self.derived_change > 0 || (self.stale_count > 0 && self.cold.setup.triggering_programs > 0);
        (self.pending_events > 0 || must_derive) && !self.is_off_limits()
    }

    pub fn has_leapt_over(&self, seq: Seq) -> bool {
        self.cold.life.leapt.into_iter().flatten().any(|(from, to)| from < seq && seq < to)
    }

    /// `era` is that of its shard.
    pub fn tenant(&self, era: Era) -> Tenant {
        let first = if self.seq == 0 { era.first_tenant() } else { 0 };
        self.cold.life.deletion.map_or(first, |it| it.tenant)
    }

    /// The same for a space that has been written, which has noted its first.
    pub fn written_tenant(&self) -> Tenant {
        self.tenant(Era::default())
    }

    pub fn is_erasing(&self) -> bool {
        self.cold.life.deletion.is_some_and(|it| it.stage == Stage::Erasing)
    }

    pub fn is_being_deleted(&self) -> bool {
        self.cold.life.deletion.is_some_and(|it| it.stage != Stage::Complete)
    }

    pub fn last_unmarked_period(&self) -> Period {
        let ExpiryPart { marked_after, periods, .. } = self.cold.expiry;
        marked_after.or(periods.map(|(_, newest)| newest)).unwrap_or(0.into())
    }

    pub fn may_have_fingerprints(&self) -> bool {
        self.cold.expiry.periods.is_some() || self.cold.life.deletion.is_some_and(|it| it.key.is_some())
    }

    pub fn failures(&self) -> u64 {
        let trouble = &self.cold.trouble;
        trouble.listed_failures + trouble.derived_errors + trouble.index_errors
    }

    /// Whether the holder has something left to do. In a space without triggers, it may give up stale
    /// values that it cannot compute.
    pub fn is_busy(&self) -> bool {
        self.has_work() || (self.lease.is_some() && self.stale_count > 0)
    }

    pub fn pending_effects(&self) -> u64 {
        self.outbox_rows + self.cold.http.requests
    }

    pub fn derived_values_are_current(&self) -> bool {
        self.derived_change == 0 && self.stale_count == 0
    }

    pub fn barrier(&self) -> Barrier {
        if self.derived_values_are_current() { Barrier::default() } else { self.barrier }
    }

    pub fn is_leased_at(&self, epoch: Epoch) -> bool {
        self.lease.is_some() && self.epoch == epoch
    }

    pub fn holder(&self) -> Option<Holder> {
        self.lease.map(|Lessee { node, boot }| Holder { node, boot, epoch: self.epoch, seq: self.seq })
    }
}
