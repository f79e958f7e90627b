//! What all the groups of a process share.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::storage::HashRange;
use tidewell_model::version::{FIRST, Version};
use tidewell_model::{Millis, NodeId, ShardId, SpaceHash};

use crate::followed::Followers;
use crate::group_log::StoredEntries;
use crate::layout::{Contents, Layout, Record, Rumour};
use crate::marker::Stamper;
use crate::pace::Pace;
use crate::peers::{AT_ONCE, Peers};
use crate::refetch::{LoggedRecords, RECORDS};
use crate::starts::{STARTS, Start, Starts};
use crate::strain::Strain;
use crate::tickets::{TICKETS, Ticket, Tickets};
use crate::window::Window;
use crate::wire::Message;
use crate::writes::{EngineQueue, LogQueue};
use crate::{Clocks, Config, Event, Referees, Reluctance};

/// The clock's first reading, so that 0 is long ago and spans can be subtracted.
const CLOCK_START: Millis = 1 << 40;

/// One group's effect on another.
pub(crate) enum Offspring {
    /// The engine holds the group's first state.
    Born(Birth),
    /// A snapshot or removal has skipped the split, so this node lacks the group without having lost it.
    Missed,
    /// The parent has been proved current, and has forgotten nothing since before the split.
    Proved,
    /// A takeover has left it the rows in the record's range.
    Inherited(Record),
}

pub(crate) struct Birth {
    pub layout: Layout,
    /// No earlier start of this process can have known the group, so it has nothing to recover.
    pub is_first: bool,
    /// The disk may have been emptied since this node last took part in the group.
    pub lost: bool,
    /// The parent's. Its damage may be in either half.
    pub contents: Contents,
    pub campaigns: bool,
    pub followers: Followers,
}

/// A recovering copy's request for the entries after an index.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fetch {
    pub from: NodeId,
    pub group: ShardId,
    pub nonce: u64,
    pub after: u64,
    pub window: Window,
}

pub(crate) struct Context<T> {
    pub config: Config,
    /// Stands still while the process does, so that a pause does not look like others' silence.
    pub now: Millis,
    /// What it has may be sent and stored.
    pub version: Version,
    pub clocks: Clocks,
    pub referees: Referees,
    /// See [`Replicas::set_wants_echoes`](crate::Replicas::set_wants_echoes).
    pub wants_echoes: bool,
    pub rng: ChaCha8Rng,
    pub peers: Peers,
    pub log: LogQueue,
    pub tickets: Tickets,
    /// For the copies that ask all voters. The boot id, unless this start has had to take another number.
    pub new_ticket: Ticket,
    pub starts: Starts,
    /// The last batch that held either.
    tickets_token: u64,
    pub records: LoggedRecords,
    /// The operator has had these fenced, and attests that this start's disk was not restored.
    pub excused: BTreeSet<NodeId>,
    pub engine: EngineQueue,
    pub strain: Strain,
    pub pace: Pace,
    /// For another thread to read.
    pub fetches: Vec<(Fetch, StoredEntries)>,
    pub events: Vec<Event<T>>,
    /// The groups with work for the next flush.
    pub dirty: Vec<ShardId>,
    pub offspring: Vec<(ShardId, Offspring)>,
    pub rumours: BTreeMap<ShardId, Rumour>,
    /// Where each shard in the map begins, which never changes.
    pub first_hashes: BTreeMap<ShardId, SpaceHash>,
    /// The rumours include all that the control group knew at some moment after this start.
    pub is_map_current: bool,
    /// Every store has told this one what it knows of the control group, since that last had a leader.
    pub is_roll_called: bool,
    /// By the map. `None` while that has yet to be given.
    pub has_other_stores: Option<bool>,
    /// The shards of which no store had a copy when the control group last heard them all, and that nobody has led since.
    pub orphans: BTreeMap<ShardId, HashRange>,
    /// Some group's members, range or contents have changed.
    pub reshaped: bool,
    /// The process is about to stop, and wants to lead nothing.
    pub draining: bool,
    /// One of the threads that write its groups has stopped.
    pub is_stalled: bool,
    /// For reasons that only its host knows.
    pub host_reluctance: Reluctance,
    /// Its disk has no room for new copies.
    pub is_nearly_full: bool,
    /// How many more bytes of snapshots the disk takes.
    pub room_to_fetch: u64,
    /// And of entries that its copies have missed.
    pub room_for_entries: u64,
    /// See [`Group::is_fetching_scarce_rows`](crate::group::Group::is_fetching_scarce_rows).
    pub fetches_scarce_rows: bool,
    /// The copies that a bad file of this store is known to spare.
    pub readable_copies: BTreeSet<ShardId>,
    /// Until then, this node's disk counts as slower than its peers'.
    pub slow_until: Millis,
    /// This node has kept the last group that it won beside each of these from a lost leader.
    pub owed_a_group: BTreeSet<NodeId>,
}

impl<T> Context<T> {
    pub fn new(config: Config) -> Self {
        Self {
            now: CLOCK_START,
            version: FIRST,
            clocks: Clocks::default(),
            referees: Referees::default(),
            wants_echoes: true,
            rng: ChaCha8Rng::seed_from_u64(config.seed ^ config.boot.rotate_left(32)),
            peers: Peers::new(Start { number: 0, boot: config.boot }),
            log: LogQueue::new(Stamper::new(config.marker.clone(), config.boot)),
            tickets: Tickets::default(),
            new_ticket: Ticket { boot: config.boot, is_claim: false },
            starts: Starts::default(),
            tickets_token: 0,
            records: LoggedRecords::default(),
            excused: BTreeSet::new(),
            engine: EngineQueue::default(),
            strain: Strain::default(),
            pace: Pace::default(),
            fetches: Vec::new(),
            events: Vec::new(),
            dirty: Vec::new(),
            offspring: Vec::new(),
            rumours: BTreeMap::new(),
            first_hashes: BTreeMap::new(),
            is_map_current: false,
            is_roll_called: false,
            has_other_stores: Some(false),
            orphans: BTreeMap::new(),
            reshaped: true,
            draining: false,
            is_stalled: false,
            host_reluctance: Reluctance::Willing,
            is_nearly_full: false,
            room_to_fetch: u64::MAX,
            room_for_entries: u64::MAX,
            fetches_scarce_rows: false,
            readable_copies: BTreeSet::new(),
            slow_until: 0,
            owed_a_group: BTreeSet::new(),
            config,
        }
    }

    pub fn me(&self) -> NodeId {
        self.config.node
    }

    pub fn start(&self) -> Start {
        Start { number: self.starts.own_number(), boot: self.config.boot }
    }

    pub fn have_tickets_changed(&self) -> bool {
        self.tickets.has_changed() || self.starts.has_changed()
    }

    /// The batch with which the tickets and the starts, as they are now, are on the disk.
    pub fn tickets_token(&self) -> u64 {
        if self.have_tickets_changed() { self.log.token() } else { self.tickets_token }
    }

    pub fn write_tickets(&mut self) {
        self.records.take_change().into_iter().for_each(|state| self.log.push_state(RECORDS, state, 0));
        for (id, change) in [(TICKETS, self.tickets.take_change()), (STARTS, self.starts.take_change())] {
            if let Some(state) = change {
                self.tickets_token = self.log.token();
                self.log.push_state(id, state, 0);
            }
        }
    }

    pub fn reluctance(&self) -> Reluctance {
        // In a bulk load the engines are full in turn, and must not pass the leaderships around.
        let was_full = self.strain.was_full_within(self.config.stall_ms(), self.now);
        let reasons = [
            (self.draining || self.is_stalled).then_some(Reluctance::Unable),
            (was_full || self.is_engine_stuck()).then_some(Reluctance::Full),
            // Scans of a leader meet a bad block even among rows that have been replaced.
            (self.now < self.slow_until || self.peers.has_own_bad_file()).then_some(Reluctance::Slow),
        ];
        reasons.into_iter().flatten().fold(self.host_reluctance, Ord::max)
    }

    /// Whether it has lately given its disk so much that slow syncs say nothing against that.
    pub fn is_in_bulk(&self) -> bool {
        self.strain.was_busy_within(self.config.quiet_ms, self.now)
    }

    /// Whether the groups that this node leads get nowhere: its engine stands still, or has taken no new work for very long.
    pub fn is_engine_stuck(&self) -> bool {
        self.strain.is_stuck_for(self.config.stall_ms(), self.now)
            || self.strain.is_behind_for(self.config.quiet_ms, self.now)
    }

    pub fn rumour(&self, group: ShardId) -> Rumour {
        self.rumours.get(&group).cloned().unwrap_or_default()
    }

    /// The members of the shards in the map that have split off from `range`.
    pub fn members_of_later_shards(&self, range: HashRange) -> BTreeSet<NodeId> {
        let later = self.first_hashes.iter().filter(|&(_, &first)| range.is_divided_at(first));
        later.flat_map(|(&shard, _)| self.rumour(shard).members).collect()
    }

    /// True if it is news.
    pub fn note_rumour(&mut self, group: ShardId, generation: u64, members: &[NodeId]) -> bool {
        let is_news = generation > self.rumours.get(&group).map_or(0, |known| known.generation);
        if is_news {
            self.rumours.insert(group, Rumour { generation, members: members.to_vec() });
        }
        is_news
    }

    /// Between `least` and one and a half times that.
    pub fn jittered(&mut self, least: Millis) -> Millis {
        least + self.rng.random_range(0..=least / 2)
    }

    /// Sends a message once the log batch `token` is synced.
    pub fn send_after(&mut self, token: u64, to: NodeId, group: ShardId, message: Message) {
        self.send_after_by(token, AT_ONCE, to, group, message);
    }

    /// It may then wait until `due`, as in [`Peers::send_by`].
    pub fn send_after_by(&mut self, token: u64, due: Millis, to: NodeId, group: ShardId, message: Message) {
        if self.log.is_synced(token) {
            self.peers.send_by(due, to, group, &message);
        } else {
            self.peers.defer(token, due, to, group, message);
        }
    }
}
