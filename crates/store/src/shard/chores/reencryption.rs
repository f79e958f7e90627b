//! Brings every space's secrets under the current key, from plain text or from the old key.

use tidewell_model::Millis;

use super::RETRY_AFTER;
use crate::Context;
use crate::admission::Chore;
use crate::shard::{Shard, report};

use crate::rules::Reencryption;

const SPACES_PER_TICK: usize = 16;
const BYTES_PER_STEP: usize = 256 << 10;
/// By then its secrets may have been set anew.
const LOOK_AGAIN_AFTER: Millis = 60_000;

impl Shard {
    pub(in crate::shard) fn reencrypt_secrets(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        for _ in 0..SPACES_PER_TICK {
            let Some(space) = self.chores.reencryptions.first_due(now) else { return };
            if !context.admission.has_time_for(Chore::Upkeep) {
                return;
            }
            let written = self.written_bytes;
            // An interrupted restore leaves its space closed for as long as nobody looks.
            let step = self.edit_in_any_state(context, &space, |edit| {
                edit.quota().waive();
                edit.secrets().reencrypt_secrets(BYTES_PER_STEP)
            });
            context.admission.on_upkeep(self.written_bytes - written);
            let wait = match step.map_err(|problem| report(context, &space, problem)).ok() {
                Some(Reencryption::Done) => None,
                Some(Reencryption::Unfinished) => Some(1),
                Some(Reencryption::Lacks(key)) => {
                    tracing::error!(
                        %space, %key, own_key = %self.config.keyring.current(),
                        "secrets were stored under another secret of the cluster, so the requests that carry them wait: \
                         give the stores that one as --secret-file or --old-secret-file, or set the space's secrets again"
                    );
                    Some(LOOK_AGAIN_AFTER)
                }
                None => Some(RETRY_AFTER),
            };
            self.chores.reencryptions.set(&space, wait.map(|wait| now + wait));
        }
    }
}
