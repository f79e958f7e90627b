//! Clients' idempotency keys.
//!
//! A key is forgotten after the retention. A UUIDv7 key tells its own age, so a repeat that comes
//! later than that is refused instead of being run again.

use serde::Serialize;
use smallvec::SmallVec;
use tidewell_model::bulk::Batch;
use tidewell_model::request::{Commit, Expect, Guard, Request};
use tidewell_model::{ErrorCode, Json, Millis, Seq, Text, UnixMs, used_keys};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::periods::Periods;
use super::refusals::kept_refusal;
use crate::format::rows::{FORMER_KEYS, FirstAnswer, KEYS, KeyUse, STAMPED_KEYS};
use crate::format::{append, period_of_keys};
use crate::known_keys::{Digest, KeyTime};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

const USUAL_REQUEST_BYTES: usize = 1_024;
const FRESH_FOR: Millis = 60_000;
/// A key may be this far ahead even under a shorter retention.
const MOST_AHEAD: Millis = 24 * 3_600_000;

/// A user's key, and the request that it came with.
#[derive(Clone)]
pub struct KeyClaim {
    user: Text,
    key: Text,
    /// Stands for those two. It is cryptographic, so that no user can find a key that is taken for another's.
    pub digest: Digest,
    pub fingerprint: u64,
    pub made_at: Option<UnixMs>,
}

/// A length and the bytes, written at once.
struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl KeyClaim {
    /// For a request that its key says all about.
    pub fn bare(key: &Text) -> Self {
        Self::new(&Text::default(), key, &())
    }

    pub fn of_post(user: &Text, key: &Text, program: &str, stream: &str, payload: &Json) -> Self {
        Self::new(user, key, &("post", program, stream, Raw(payload.as_bytes())))
    }

    pub fn of_batch(Batch { events, user, key, .. }: &Batch) -> Option<Self> {
        let key = key.as_ref()?;
        let events = events
            .iter()
            .map(|it| (&*it.program, &*it.stream, Raw(it.payload.as_bytes()), it.key.as_deref()));
        Some(Self::new(user, key, &("batch", Vec::from_iter(events))))
    }

    pub fn of_commit(Commit { expect, writes, user, key, skips_triggers }: &Commit) -> Option<Self> {
        #[derive(Serialize)]
        enum Expected {
            Version(u64),
            Present,
        }
        let key = key.as_ref()?;
        let kind = if *skips_triggers { "commit without triggers" } else { "commit" };
        let expect = Vec::from_iter(expect.iter().filter_map(|(id, expect)| match *expect {
            Expect::Version(seq) => Some((id.as_str(), Expected::Version(seq))),
            Expect::Present => Some((id.as_str(), Expected::Present)),
            // An import that has stopped may go on under the same key with leave to fire them.
            Expect::NoTrigger => None,
        }));
        let writes =
            writes.iter().map(|(id, value)| (id.as_str(), value.as_ref().map(|it| Raw(it.as_bytes()))));
        Some(Self::new(user, key, &(kind, expect, Vec::from_iter(writes))))
    }

    /// Another release must arrive at the same hash, so `request` has no type that a message or row also has.
    fn new(user: &Text, key: &Text, request: &impl Serialize) -> Self {
        // Stored fingerprints have this 1 in front, and must go on matching.
        let mut bytes = Vec::with_capacity(USUAL_REQUEST_BYTES);
        append(&mut bytes, &(1u8, request));
        Self::with_fingerprint(user, key, xxh3_64(&bytes))
    }

    pub fn with_fingerprint(user: &Text, key: &Text, fingerprint: u64) -> Self {
        let mut both = SmallVec::<[u8; 128]>::from_slice(&(user.len() as u16).to_be_bytes());
        both.extend_from_slice(user.as_bytes());
        both.extend_from_slice(key.as_bytes());
        let digest = *blake3::hash(&both).as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self { user: user.clone(), key: key.clone(), digest, fingerprint, made_at: used_keys::date_of(key) }
    }
}

pub(super) fn key_reused() -> Problem {
    Problem::Refused(used_keys::key_reused())
}

impl<P> Edit<'_, P> {
    fn most_ahead(&self) -> Millis {
        self.setting.retention.max(MOST_AHEAD)
    }

    /// For a key that is not known.
    pub(in crate::rules) fn check_is_young(&self, claim: &KeyClaim) -> Result<()> {
        let (Some(made_at), now) = (claim.made_at, self.setting.now) else { return Ok(()) };
        // It would be forgotten while it still looks young.
        let kept_from = made_at.saturating_sub(self.most_ahead());
        if kept_from > now.doubt.ceiling(now.wall) {
            let message = "this idempotency key is dated over a day ahead: set its maker's clock right";
            return Err(Problem::refused(ErrorCode::KeyExpired, message));
        } else if kept_from > now.latest() || now.is_unwitnessed {
            return Err(Problem::time_in_doubt());
        }
        let is_young_at = |time: UnixMs| made_at.saturating_add(self.reach_of_keys()) > time;
        if is_young_at(now.latest()) {
            return Ok(());
        }
        if is_young_at(now.floor()) {
            // A key that was just made by the time that was last proved shows that the client's clock sides with
            // that. By a clock that is far behind, any old key looks so for a while.
            let is_fresh =
                !now.is_guess && made_at.abs_diff(now.wall) <= FRESH_FOR.min(self.reach_of_keys() / 10);
            return if is_fresh { Ok(()) } else { Err(Problem::time_in_doubt()) };
        }
        let message = "this idempotency key is older than the retention, so it may have been used already";
        Err(Problem::refused(ErrorCode::KeyExpired, message))
    }
}

impl Edit<'_, part::Keys> {
    pub fn has_used_key_of(&mut self, write: &Request) -> Result<bool> {
        let (Request::Commit(Commit { user, key, .. }) | Request::Guarded(_, Guard { user, key, .. })) =
            write
        else {
            return Ok(false);
        };
        self.has_used_key(user, key.as_ref())
    }

    pub(in crate::rules) fn has_used_key(&mut self, user: &Text, key: Option<&Text>) -> Result<bool> {
        let Some(key) = key else { return Ok(false) };
        Ok(self.earlier_use(&KeyClaim::with_fingerprint(user, key, 0))?.is_some())
    }

    /// The seq that an earlier request with this key got.
    pub(in crate::rules) fn earlier_answer(&mut self, claim: Option<&KeyClaim>) -> Result<Option<Seq>> {
        match self.first_answer(claim)? {
            None => Ok(None),
            Some(FirstAnswer::Seq(seq)) => Ok(Some(seq)),
            Some(FirstAnswer::Mismatch(text)) => Err(Problem::Refused(kept_refusal(&text))),
            Some(_) => Err(STAMPED_KEYS.malformed()),
        }
    }

    pub(in crate::rules) fn first_answer(&mut self, claim: Option<&KeyClaim>) -> Result<Option<FirstAnswer>> {
        let Some(claim) = claim else { return Ok(None) };
        match self.earlier_use(claim)? {
            Some(earlier) if earlier.fingerprint != claim.fingerprint => Err(key_reused()),
            Some(KeyUse { answer, .. }) => Ok(Some(answer)),
            None => {
                self.check_is_young(claim).and_then(|()| self.check_is_no_former_key(claim)).map(|()| None)
            }
        }
    }

    /// The next tenant may choose a key such as "order-17" again, but a random one can only be a late repeat.
    fn check_is_no_former_key(&mut self, claim @ KeyClaim { key, digest, .. }: &KeyClaim) -> Result<()> {
        let is_random = || Uuid::try_parse(key).is_ok_and(|uuid| matches!(uuid.get_version_num(), 4 | 7));
        if self.header.cold.life.deletion.is_some() && is_random() {
            let periods = self.periods_to_read(claim)?;
            if self.stored.find(&FORMER_KEYS, &periods, digest)?.is_some() {
                return Err(Problem::not_found(
                    "the space has been deleted since this idempotency key was used",
                ));
            }
        }
        Ok(())
    }

    pub(in crate::rules) fn earlier_use(
        &mut self,
        claim @ KeyClaim { user, key, digest, .. }: &KeyClaim,
    ) -> Result<Option<KeyUse>> {
        let periods = self.periods_to_read(claim)?;
        let mut rows =
            periods.iter().filter_map(|&period| self.stored.get(&KEYS.of(period), digest).transpose());
        let found = rows.next().transpose()?;
        if found.is_some() || self.header.cold.expiry.oldest_stamp.is_none() {
            return Ok(found);
        }
        let stamped = self.stored.get(&STAMPED_KEYS, &(user.len() as u16, (user.clone(), key.clone())))?;
        Ok(stamped.map(|(_, earlier)| earlier))
    }

    fn periods_to_read(&mut self, claim: &KeyClaim) -> Result<Periods> {
        let mut periods = self.expiry().periods()?;
        self.known_keys.all_mut().narrow(
            (self.stored.space, self.before),
            (&claim.digest, claim.made_at),
            &mut periods,
        );
        self.counters.key_reads += u64::from(!periods.is_empty());
        Ok(periods)
    }

    pub(in crate::rules) fn remember_answer(
        &mut self,
        claim: Option<KeyClaim>,
        answer: std::result::Result<Seq, String>,
    ) {
        self.keep_first_answer(claim, answer.map_or_else(FirstAnswer::Mismatch, FirstAnswer::Seq));
    }

    pub(in crate::rules) fn keep_first_answer(&mut self, claim: Option<KeyClaim>, answer: FirstAnswer) {
        let Some(KeyClaim { digest, fingerprint, made_at, .. }) = claim else { return };
        // The key of a client whose clock is ahead looks young for longer, and is kept for longer.
        let ahead = made_at.map_or(0, |made_at| made_at.saturating_sub(self.setting.now.earliest()));
        let (ahead, age) = (ahead.min(self.most_ahead()), self.setting.age);
        // Each period has tables of its own, so far ones are few.
        let step = if ahead > self.setting.retention { MOST_AHEAD / 4 } else { 1 };
        let period =
            self.expiry().enter_period((age + super::periods::surely(ahead)).next_multiple_of(step) - age);
        self.put(&KEYS.of(period), &digest, &KeyUse { fingerprint, answer });
        *self.gathered.key_time_mut() = made_at.map_or(KeyTime::None, KeyTime::MadeAt);
    }

    /// Every edit ends with this, so no rule can put a key's row behind the back of a filter or of the header's mark.
    pub(in crate::rules) fn note_written_keys(&mut self) {
        let rows = self.writes.puts().filter_map(|(table, key)| Some((period_of_keys(table)?, key)));
        let time = match rows.clone().count() {
            0 => return,
            1 => self.gathered.key_time,
            _ => KeyTime::Unknown,
        };
        self.known_keys.all_mut().add((self.stored.space, self.before), rows, time);
        // A mark from the far future would be of no use for longer than its key is kept.
        let furthest = self.setting.now.wall.saturating_add(self.setting.retention);
        let mark = match time {
            KeyTime::None => Some(0),
            KeyTime::MadeAt(made_at) if made_at <= furthest => Some(made_at),
            KeyTime::MadeAt(_) | KeyTime::Unknown => None,
        };
        *self.header.key_mark_mut() = self.before.key_mark.max(mark.unwrap_or(0));
        let marked_after = mark.map(|_| self.before.last_unmarked_period());
        if self.header.cold.expiry.marked_after != marked_after {
            *self.header.marked_after_mut() = marked_after;
        }
    }
}
