//! Accepting a webhook's delivery, once.
//!
//! Its key outlasts any period, so it has rows of its own: one to find it by, and one in the order of age, by
//! which a sweep forgets it.

use tidewell_model::event::{EventId, EventStatus, Source};
use tidewell_model::hook::{Delivery, Scheme, Verified, unverified};
use tidewell_model::limits::{HOOK_KEY_MS, HOOK_TOLERANCE_MS};
use tidewell_model::release::{Release, Rollouts};
use tidewell_model::{Cause, ErrorCode, Millis, Now, Text, UnixMs, mark};

use super::idempotency::KeyClaim;
use crate::Keyring;
use crate::format::rows::{FAILURE_NUMBERS, HOOK_KEY_AGES, HOOK_KEYS, HookKey, RECEIPTS};
use crate::format::{Reader, Span, number_in};
use crate::known_keys::Digest;
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// Covers what lanes' age clocks differ by. A sweep waits as long again, so that it takes many keys at once.
const MARGIN: Millis = 3_600_000;

/// Shows that a delivery's signature and time are right.
pub struct Genuine {
    pub scheme: Scheme,
    key: Text,
}

/// The age at which a space whose oldest key has this stamp is swept.
pub(super) fn due(oldest: Millis) -> Millis {
    oldest.saturating_add(super::periods::surely(HOOK_KEY_MS) + 2 * MARGIN)
}

/// The hook's name, and what the delivery is known by.
pub fn hook_and_digest(delivery: &Delivery, key: &Text) -> (Text, Digest) {
    let hook = format!("{}/{}", delivery.program, delivery.stream).into();
    let digest = KeyClaim::with_fingerprint(&hook, key, 0).digest;
    (hook, digest)
}

fn check_time(signed_at: UnixMs, now: Now) -> Result<()> {
    let distance = signed_at.abs_diff(now.wall);
    if distance <= HOOK_TOLERANCE_MS {
        let may_be_stale = now.doubt.is_disputed() && signed_at + HOOK_TOLERANCE_MS < now.latest();
        return if may_be_stale { Err(Problem::time_in_doubt()) } else { Ok(()) };
    }
    // A sender takes a refusal as final, and the clock that is outvoted may be the right one.
    let earliest = now.floor().min(now.wall.saturating_sub(now.rivals.0));
    let latest = now.doubt.ceiling(now.wall).max(now.wall.saturating_add(now.rivals.1));
    if signed_at.abs_diff(signed_at.clamp(earliest, latest)) <= HOOK_TOLERANCE_MS {
        return Err(Problem::time_in_doubt());
    }
    let message = format!(
        "the signature is right, but its time is {} s from the cluster's; the limit is {} s",
        distance.div_ceil(1_000),
        HOOK_TOLERANCE_MS / 1_000
    );
    Err(Problem::refused(ErrorCode::Unauthorized, message))
}

impl Reader<'_> {
    /// It comes before any edit, so a stranger can neither write, nor get a space a lease or a place in the cache.
    pub fn verify(
        &self,
        delivery: &Delivery,
        released: Option<&Release>,
        keyring: &Keyring,
        rollouts: &Rollouts,
        now: Now,
    ) -> Result<Genuine> {
        let refusal = || Problem::Refused(unverified());
        let hooks = match released {
            Some(release) => {
                release.programs.get(&delivery.program).map(|it| it.program.manifest.hooks.clone())
            }
            None => self.program(&delivery.program)?.map(|it| it.program.manifest.hooks),
        };
        let hooks = hooks.ok_or_else(refusal)?;
        let hook = hooks.iter().find(|hook| hook.stream == delivery.stream).ok_or_else(refusal)?;
        let secret = self.secret(&hook.secret, keyring, rollouts)?.ok_or_else(refusal)?;
        let Verified { key, signed_at } =
            hook.scheme.verify(&secret, &delivery.headers, &delivery.body).ok_or_else(refusal)?;
        signed_at.map_or(Ok(()), |at| check_time(at, now)).map(|()| Genuine { scheme: hook.scheme, key })
    }
}

impl Edit<'_, part::Posts> {
    /// A repeat is answered as the first was.
    pub fn take_webhook(&mut self, delivery: &Delivery, Genuine { key, .. }: Genuine) -> Result<EventStatus> {
        let Delivery { program, stream, .. } = delivery;
        let (hook, digest) = hook_and_digest(delivery, &key);
        let HookKey(seq, leadership) = match self.stored.get(&HOOK_KEYS, &digest)? {
            Some(first) => {
                mark!("a webhook is delivered again");
                first
            }
            None => {
                self.queue().check_backlog(std::slice::from_ref(program), &hook, Some(&key))?;
                self.quota().check_room_for_event(program)?;
                let mut event =
                    self.new_event(program.clone(), stream.as_str().into(), delivery.payload(), Source::Hook);
                event.key = Some(key);
                let first = HookKey(event.seq, self.setting.leadership);
                self.keep_hook_key(digest, &first);
                self.queue().accept(event)?;
                self.counters.events_posted += 1;
                first
            }
        };
        let id = EventId::Local { space: self.space().clone(), seq, leadership };
        Ok(EventStatus { id, seq, finished: None, cause: Cause::NONE })
    }

    fn keep_hook_key(&mut self, digest: Digest, first: &HookKey) {
        let age = self.setting.age;
        self.put(&HOOK_KEYS, &digest, first);
        self.put(&HOOK_KEY_AGES, &(age, digest), &());
        if self.header.cold.expiry.oldest_hook_key.is_none_or(|oldest| oldest > age) {
            *self.header.oldest_hook_key_mut() = Some(age);
        }
    }

    /// Its stamp was of another age clock, so it begins its seven days anew, unless the space still has it.
    pub(in crate::rules) fn restore_hook_key(&mut self, key: &[u8], row: &[u8]) -> Result<()> {
        let Ok(digest) = key.try_into() else { return Ok(()) };
        if absent_if_malformed(self.stored.get(&HOOK_KEYS, &digest))?.is_none() {
            // One that has lost its event's id still stops a repeat.
            self.keep_hook_key(digest, &HOOK_KEYS.decode(row).unwrap_or_default());
        }
        Ok(())
    }

    /// Its event is queued, listed as a failure, or being retried.
    fn may_still_run(&self, HookKey(seq, leadership): HookKey) -> Result<bool> {
        let id = EventId::Local { space: self.space().clone(), seq, leadership };
        Ok(self.stored_event(seq)?.is_some_and(|event| event.source == Source::Hook)
            || absent_if_malformed(self.stored.get(&FAILURE_NUMBERS, &id))?.is_some()
            || absent_if_malformed(self.stored.get(&RECEIPTS, &id))?.is_some_and(|it| it.finished.is_none()))
    }

    /// For a restore, which erases what they wrote. Forgets up to `budget` keys, and says whether those were all.
    pub(in crate::rules) fn forget_handled_webhooks(&mut self, mut budget: usize) -> Result<bool> {
        let (stored, mut oldest_left) = (self.stored, None);
        let Some(oldest) = self.header.cold.expiry.oldest_hook_key else { return Ok(true) };
        stored.scan(&HOOK_KEY_AGES, &Span::all().from(&oldest), |key, _| {
            let Some((stamp, digest)) = number_in(key).zip(key.last_chunk()) else { return Ok(true) };
            let first = absent_if_malformed(stored.get(&HOOK_KEYS, digest))?.unwrap_or_default();
            if self.may_still_run(first)? {
                oldest_left.get_or_insert(stamp);
                return Ok(true);
            }
            self.delete(&HOOK_KEYS, digest);
            self.delete_scanned(&HOOK_KEY_AGES, key);
            budget -= 1;
            if budget == 0 {
                oldest_left.get_or_insert(stamp);
            }
            Ok(budget > 0)
        })?;
        *self.header.oldest_hook_key_mut() = oldest_left;
        Ok(budget > 0)
    }

    /// Forgets up to `budget` keys, and takes them off it.
    pub(in crate::rules) fn sweep_hook_keys(&mut self, budget: &mut usize) -> Result<()> {
        let (stored, age, mut oldest_left) = (self.stored, self.setting.age, None);
        let Some(oldest) = self.header.cold.expiry.oldest_hook_key.filter(|&it| due(it) <= age) else {
            return Ok(());
        };
        stored.scan(&HOOK_KEY_AGES, &Span::all().from(&oldest), |key, _| {
            let Some(stamp) = number_in(key) else { return Ok(true) };
            if *budget == 0 || due(stamp) - MARGIN > age {
                oldest_left = Some(stamp);
                return Ok(false);
            }
            *budget -= 1;
            self.delete_scanned(&HOOK_KEYS, &key[size_of::<Millis>()..]);
            self.delete_scanned(&HOOK_KEY_AGES, key);
            Ok(true)
        })?;
        *self.header.oldest_hook_key_mut() = oldest_left;
        Ok(())
    }
}
