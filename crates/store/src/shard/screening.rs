//! Tells forged deliveries from real ones as they arrive, so that they wait in different lines.
//!
//! Nothing rations this, so it costs one keyed hash, by secrets that are read once a second. It decides no answer.

use tidewell_model::hook::{Delivery, Hook};
use tidewell_model::request::Secret;
use tidewell_model::{HashMap, Millis, Name};

use super::Shard;
use crate::Context;
use crate::format::rows::SECRETS;
use crate::format::{Reader, SpacePrefix};

const KEPT_FOR: Millis = 1_000;
const KEPT_BYTES: usize = 1 << 20;
const ENTRY_BYTES: usize = 128;

#[derive(Debug, Default)]
pub struct Screening {
    /// By space and program, with their secrets.
    hooks: HashMap<(Name, Name), Vec<(Hook, Secret)>>,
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
    /// It may be wrong for a moment after a deploy or a new secret.
    pub fn seems_forged(&mut self, context: &Context<'_>, space: &Name, delivery: &Delivery) -> bool {
        self.screening.forget_if_due(context.now.mono);
        let (Screening { hooks, bytes, .. }, key) =
            (&mut self.screening, (space.clone(), delivery.program.clone()));
        if !hooks.contains_key(&key) {
            let stored = Reader { view: context.txn, space, prefix: &SpacePrefix::of(space) };
            let Ok(Some(row)) = stored.program(&delivery.program) else { return true };
            let found = Vec::from_iter(row.program.manifest.hooks.into_iter().filter_map(|hook| {
                let secret = stored.get(&SECRETS, &hook.secret).ok()??;
                Some((hook, self.config.keyring.decrypt(space, &secret).ok()?))
            }));
            *bytes += found.iter().fold(ENTRY_BYTES, |sum, (_, secret)| sum + ENTRY_BYTES + secret.0.len());
            hooks.insert(key.clone(), found);
        }
        let hook = hooks[&key].iter().find(|(hook, _)| hook.stream == delivery.stream);
        hook.and_then(|(hook, secret)| hook.scheme.verify(secret, &delivery.headers, &delivery.body))
            .is_none()
    }
}
