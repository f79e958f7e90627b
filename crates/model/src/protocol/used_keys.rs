//! The idempotency keys of the last changes of the cluster's settings. They lie in those settings, so that a change and its
//! key are stored together.

use serde::{Deserialize, Serialize};

use crate::settings::{Setting, Settings, Topic};
use crate::version::{SEVENTH, Version};
use crate::{ApiError, ErrorCode, UnixMs};

const KEPT: usize = 1_000;
/// Their names in the topic.
const ANSWERS: &str = "";
const KEYS: &str = "keys";
const RESTORED: &str = "restored";

/// Oldest first, each under its request's digest. Version 6 keeps no more of a key than this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answers(Vec<(u64, u64)>);

impl Setting for Answers {
    const TOPIC: Topic = Topic::Answers;
}

/// From version 7.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedKeys {
    /// Oldest first.
    kept: Vec<UsedKey>,
    /// The latest date among those that have been dropped.
    forgotten_through: Option<UnixMs>,
}

impl Setting for UsedKeys {
    const TOPIC: Topic = Topic::Answers;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct UsedKey {
    key: u64,
    request: u64,
    answer: u64,
    date: Option<UnixMs>,
}

/// A key, and the request that it came with.
#[derive(Clone, Debug)]
pub struct Claim {
    /// Its digest.
    pub key: u64,
    /// The digest of both.
    pub request: u64,
    /// What that may have been under other secrets of the cluster.
    pub former_requests: Vec<u64>,
    pub made_at: Option<UnixMs>,
}

impl Claim {
    /// `None` if the change has yet to be made.
    pub fn first_answer(&self, settings: &Settings) -> Result<Option<u64>, ApiError> {
        let is_own = |request: u64| request == self.request || self.former_requests.contains(&request);
        let UsedKeys { kept, forgotten_through } = settings.get(KEYS).unwrap_or_default();
        if let Some(used) = kept.iter().find(|it| it.key == self.key) {
            return if is_own(used.request) { Ok(Some(used.answer)) } else { Err(key_reused()) };
        }
        let Answers(earlier) = settings.get(ANSWERS).unwrap_or_default();
        match earlier.iter().find(|it| is_own(it.0)) {
            None if self.made_at.is_some() && self.made_at <= forgotten_through => Err(ApiError::new(
                ErrorCode::KeyExpired,
                format!(
                    "this idempotency key is older than the last {KEPT} changes, so it may have been used"
                ),
            )),
            found => Ok(found.map(|it| it.1)),
        }
    }

    /// In a copy that is to be proposed. `version` is the cluster's.
    pub fn keep_answer(&self, settings: &mut Settings, answer: u64, version: Version, now: UnixMs) {
        if version < SEVENTH {
            let Answers(mut all) = settings.get(ANSWERS).unwrap_or_default();
            all.push((self.request, answer));
            all.drain(..all.len().saturating_sub(KEPT));
            return settings.set(ANSWERS, Some(&Answers(all)));
        }
        let mut keys: UsedKeys = settings.get(KEYS).unwrap_or_default();
        // One client whose clock is ahead must not make all others' keys look old.
        let date = self.made_at.map(|it| it.min(now));
        keys.kept.push(UsedKey { key: self.key, request: self.request, answer, date });
        for dropped in keys.kept.drain(..keys.kept.len().saturating_sub(KEPT)) {
            keys.forgotten_through = keys.forgotten_through.max(dropped.date);
        }
        settings.set(KEYS, Some(&keys));
    }
}

/// Takes all values of a backup into a copy that is to be proposed, unless that has been done before.
pub fn restore_once(settings: &mut Settings, saved: &Settings, digest: u64) {
    let mark = Answers(vec![(digest, 0)]);
    if settings.get(RESTORED).as_ref() != Some(&mark) {
        settings.take_all_from(saved);
        settings.set(RESTORED, Some(&mark));
    }
}

pub fn key_reused() -> ApiError {
    ApiError::new(ErrorCode::KeyReused, "this idempotency key has been used for a different request")
}

/// The time at which an idempotency key was made, if it is a UUIDv7.
pub fn date_of(key: &str) -> Option<UnixMs> {
    let uuid = uuid::Uuid::try_parse(key).ok().filter(|uuid| uuid.get_variant() == uuid::Variant::RFC4122)?;
    // Any 32 hex digits parse, but only the hyphenated form was surely meant as a UUID.
    (key.contains('-') && uuid.get_version_num() == 7).then(|| (uuid.as_u128() >> 80) as UnixMs)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::version::SIXTH;

    fn claim(key: u64, made_at: Option<UnixMs>) -> Claim {
        Claim { key, request: key, former_requests: Vec::new(), made_at }
    }

    #[test]
    fn a_dated_key_that_has_been_forgotten_is_refused_and_a_clock_ahead_shuts_nobody_out() {
        let mut settings = Settings::default();
        claim(0, Some(u64::MAX)).keep_answer(&mut settings, 0, SEVENTH, 0);
        for key in 1..=KEPT as u64 + 1 {
            claim(key, Some(key)).keep_answer(&mut settings, 10 * key, SEVENTH, key);
        }
        let answer = |key, made_at| claim(key, made_at).first_answer(&settings).map_err(|it| it.code);
        assert_eq!(answer(1, Some(1)), Err(ErrorCode::KeyExpired));
        assert_eq!(
            [answer(2, Some(2)), answer(5_000, Some(2)), answer(5_000, None)],
            [Ok(Some(20)), Ok(None), Ok(None)]
        );
    }

    #[test]
    fn a_key_from_before_the_upgrade_keeps_its_answer() {
        let mut settings = Settings::default();
        claim(1, None).keep_answer(&mut settings, 10, SIXTH, 0);
        assert!(settings.since::<UsedKeys>(KEYS).is_none());
        claim(2, None).keep_answer(&mut settings, 20, SEVENTH, 0);
        assert_eq!([1, 2].map(|key| claim(key, None).first_answer(&settings)), [Ok(Some(10)), Ok(Some(20))]);
    }
}
