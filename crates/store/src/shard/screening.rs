//! Tells forged deliveries from real ones as they arrive, so that they wait in different lines.
//!
//! Nothing rations this, so it costs one keyed hash, by secrets that are read once a second, and one read if that is
//! right and new. It decides no answer.

use tidewell_model::hook::{Delivery, Hook, Verified};
use tidewell_model::limits::HOOK_TOLERANCE_MS;
use tidewell_model::request::Secret;
use tidewell_model::{HashMap, HashSet, Millis, Name, SpaceHash};

use super::Shard;
use crate::Context;
use crate::format::rows::HOOK_KEYS;
use crate::format::{Reader, SpacePrefix};
use crate::known_keys::Digest;
use crate::rules::hook_and_digest;

const KEPT_FOR: Millis = 1_000;
const KEPT_BYTES: usize = 1 << 20;
const ENTRY_BYTES: usize = 128;

#[derive(Debug, Default)]
pub struct Screening {
    /// By space and program, with their secrets.
    hooks: HashMap<(Name, Name), Vec<(Hook, Secret)>>,
    /// The deliveries whose signatures were right. They may still wait, or have been refused.
    seen: HashSet<(SpaceHash, Digest)>,
    bytes: usize,
    since: Millis,
}

impl Screening {
    pub fn forget_if_due(&mut self, now: Millis) {
        if now >= self.since + KEPT_FOR || self.bytes >= KEPT_BYTES {
            *self = Self { since: now, ..Self::default() };
        }
    }
}

impl Shard {
    /// A repeat counts too, since anyone who has a copy can send it. It may be wrong for a moment after a deploy or a new secret.
    pub fn seems_forged(&mut self, context: &Context<'_>, space: &Name, delivery: &Delivery) -> bool {
        self.screening.forget_if_due(context.now.mono);
        let (Screening { hooks, seen, bytes, .. }, key) =
            (&mut self.screening, (space.clone(), delivery.program.clone()));
        let stored = Reader { view: context.txn, space, prefix: &SpacePrefix::of(space) };
        if !hooks.contains_key(&key) {
            let Ok(Some(row)) = stored.program(&delivery.program) else { return true };
            let found = Vec::from_iter(row.program.manifest.hooks.into_iter().filter_map(|hook| {
                let secret =
                    stored.secret(&hook.secret, &self.config.keyring, &self.rollout.rollouts).ok()??;
                Some((hook, secret))
            }));
            *bytes += found.iter().fold(ENTRY_BYTES, |sum, (_, secret)| sum + ENTRY_BYTES + secret.0.len());
            hooks.insert(key.clone(), found);
        }
        let hook = hooks[&key].iter().find(|(hook, _)| hook.stream == delivery.stream);
        let verified =
            hook.and_then(|(hook, secret)| hook.scheme.verify(secret, &delivery.headers, &delivery.body));
        let Some(Verified { key, signed_at }) = verified else { return true };
        let (_, digest) = hook_and_digest(delivery, &key);
        let is_outdated = signed_at.is_some_and(|at| at.abs_diff(context.now.wall) > HOOK_TOLERANCE_MS);
        if is_outdated || !seen.insert((space.space_hash(), digest)) {
            return true;
        }
        *bytes += size_of::<(SpaceHash, Digest)>();
        matches!(stored.get(&HOOK_KEYS, &digest), Ok(Some(_)))
    }
}
