//! The limits that users meet. Each refusal names the one it rests on.

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

pub const NAME_BYTES: usize = 128;
pub const DOC_ID_BYTES: usize = 512;
/// Idempotency keys, the keys of delayed sends, and user names.
pub const KEY_BYTES: usize = 256;

/// Documents and derived values.
pub const DOC_BYTES: usize = MIB;
/// Payloads, results, reply contexts and a program's config.
pub const PAYLOAD_BYTES: usize = 256 * KIB;
/// The entries of a program's `hooks`.
pub const PROGRAM_HOOKS: usize = 32;
/// How far a webhook's signed time may be from the cluster's.
pub const HOOK_TOLERANCE_MS: u64 = 5 * 60 * 1_000;
/// For how long a webhook's repeat is recognized.
pub const HOOK_KEY_MS: u64 = 7 * 24 * 3_600 * 1_000;
pub const SECRET_BYTES: usize = 8 * KIB;
/// Of the URL and the headers of a program's request together, with the values of its secrets.
pub const REQUEST_HEAD_BYTES: usize = 32 << 10;
/// How long a program's request waits for a silent server, unless it gives `timeoutMs`.
pub const REQUEST_TIMEOUT_MS: u64 = 120_000;
/// The longest attempt at a program's request, and so the greatest `timeoutMs`.
pub const REQUEST_ATTEMPT_MS: u64 = 600_000;
/// The greatest `retry.forMs`: a week.
pub const REQUEST_RETRY_MS: u64 = 7 * 86_400_000;
/// The greatest `retry.attempts` and `limit.atOnce`.
pub const REQUEST_COUNTS: u32 = 10_000;
/// Of `limit.perSecond`. A new leader waits for as long as one attempt counts, so that must be short.
pub const REQUEST_RATES: std::ops::RangeInclusive<f64> = 1.0 / 60.0..=10_000.0;
pub const VALUE_NESTING: usize = 64;
/// Not counting its source map.
pub const SOURCE_BYTES: usize = 8 * MIB;
pub const SOURCE_MAP_BYTES: usize = 8 * MIB;
pub const SOURCE_NESTING: usize = 256;

/// What a space's programs declare together, beyond each one's first [`USUAL_DECLARATIONS`]. Its executor holds all of it.
pub const SPACE_DECLARATIONS: u64 = 1_500_000;
pub const USUAL_DECLARATIONS: usize = 16;
/// Those that one upgrade adds, changes or removes. Each has rows of its own.
pub const UPGRADED_SCHEDULES: usize = 32_000;
/// The same for their `config` and `acceptFrom`, beyond each one's first [`USUAL_SETTINGS_BYTES`].
pub const SPACE_SETTINGS_BYTES: u64 = 256 << 20;
pub const USUAL_SETTINGS_BYTES: usize = KIB;
/// Each of them takes in every write under its prefix.
pub const SPACE_INDEXES: u64 = 20_000;

pub const RUN_CPU_MS: u64 = 1_000;
/// The entries of a program's `can`.
pub const PROGRAM_RIGHTS: usize = 256;
/// The entries of a program's `schedule`.
pub const PROGRAM_SCHEDULES: usize = 32;
pub const CRON_BYTES: usize = 256;
pub const RUN_MEMORY_BYTES: usize = 64 * MIB;
pub const RUN_READS: usize = 100_000;
/// The values that a run reads, which its executor must hold at once.
pub const RUN_READ_BYTES: usize = 256 * MIB;
/// The ids that one derived value reads, which are stored with it.
pub const DERIVED_INPUT_BYTES: usize = 8 * MIB;
pub const RUN_WRITES: usize = 10_000;
pub const RUN_EFFECTS: usize = 10_000;
pub const RUN_OUTPUT_BYTES: usize = 8 * MIB;

pub const KEY_PARTS: usize = 8;
pub const INDEX_KEY_BYTES: usize = 512;
/// Of one document in one index.
pub const INDEX_KEYS: usize = 256;
/// So far from the largest float that no sum overflows.
pub const INDEX_AMOUNT: f64 = 1e200;

/// The events of one post, and their payloads together.
pub const BATCH_EVENTS: usize = 1_000;
pub const BATCH_BYTES: usize = 8 * MIB;

pub const COMMIT_DOCS: usize = 10_000;
pub const COMMIT_BYTES: usize = 8 * MIB;

/// A body that is sent in parts, and all those that one store keeps.
pub const UPLOAD_BYTES: usize = 64 * MIB;
pub const UPLOAD_PART_BYTES: usize = MIB;

/// The `onChange` events of one commit, which share its log entry.
pub const TRIGGER_BYTES: usize = 32 * MIB;

/// The ids and prefixes of one watch.
pub const WATCH_TARGETS: usize = 1_000;
/// The state of one watch.
pub const WATCH_DOCS: usize = 10_000;
pub const WATCH_BYTES: usize = 8 * MIB;

/// Of a cluster. Each commit's space is compared with all their prefixes.
pub const CHANGE_FEEDS: usize = 64;
pub const CHANGE_FEED_KEEP_MS: std::ops::RangeInclusive<u64> = 1_000..=366 * 24 * 3_600 * 1_000;

/// Events that cause events: see [`crate::hops`].
pub const CHANGE_HOPS: u8 = 64;
pub const SEND_HOPS: u16 = 10_000;

/// Posts are refused at or above these two. They and the next count what is [`crate::backlog::ahead`].
pub const PENDING_EVENTS_FOR_POSTS: u64 = 100_000;
pub const OUTBOX_ROWS_FOR_POSTS: u64 = 500_000;
/// Above this, other spaces' effects wait at their source, and runs fail that multiply their own space's events.
pub const PENDING_EVENTS_FOR_EFFECTS: u64 = 1_000_000;
/// A run that would take the outbox past this fails.
pub const OUTBOX_ROWS: u64 = 1_000_000;

/// Why a space that is over `--space-size` takes nothing more.
pub const SPACE_IS_FULL: &str = "the space is full: it stores more than the limit";
/// Follows "the limit".
pub const CONFINED_SHARE: &str = "for confined programs, which is three quarters of --space-size";
/// Follows the name of a derived value or index.
pub const NO_ROOM_TO_GROW: &str = "has no room to grow: the space is full, or a store's disk nearly is";

/// The rows that one request or wave may write. They commit together, so they share a log entry.
pub const EDIT_BYTES: usize = 80 * MIB;
/// The largest encoded message between nodes. Logs of 0.2.0 may hold entries of any size below this.
pub const MESSAGE_BYTES: usize = 2_000 * MIB;

/// The most that a row takes besides the users' values: its key, with a space's name, and an id or some names in it.
const ROW_BYTES: usize = 2 * NAME_BYTES + DOC_ID_BYTES + 64;
/// A thousand lines of 8 KiB.
const LOG_BYTES: usize = 9 * MIB;
const _: () = {
    // A change row names each document again.
    assert!(COMMIT_BYTES + 2 * COMMIT_DOCS * ROW_BYTES + TRIGGER_BYTES <= EDIT_BYTES);
    // A delayed send has two rows.
    let rows = RUN_WRITES + 2 * RUN_EFFECTS;
    assert!(
        RUN_OUTPUT_BYTES + rows * ROW_BYTES + LOG_BYTES + TRIGGER_BYTES + 4 * PAYLOAD_BYTES <= EDIT_BYTES
    );
    // An entry and a message take other rows along until they are full, and a change log has their documents again.
    assert!(4 * EDIT_BYTES <= MESSAGE_BYTES);
};

/// Its leader's map is behind.
pub const SHARD_IS_NOT_FINALIZED: &str = "a shard has yet to hear that the upgrade has been finalized";
