//! The secrets of prefixes. They lie in the cluster's settings, encrypted as the library's would be.

use bytes::Bytes;
use tidewell_model::Name;
use tidewell_model::release::{Rollout, Rollouts};
use tidewell_model::request::Secret;
use tidewell_model::settings::Settings;

use crate::Keyring;
use crate::format::rows::{SECRETS, StoredSecret};
use crate::format::{Reader, encode};
use crate::problem::Result;

impl Reader<'_> {
    /// The space's own, or else that of its longest prefix with one of this name.
    pub fn secret(&self, name: &Name, keyring: &Keyring, rollouts: &Rollouts) -> Result<Option<Secret>> {
        match self.get(&SECRETS, name)? {
            Some(own) => keyring.decrypt(self.space, &own).map(Some),
            None => rollouts.secret_for(self.space, name).map(|row| keyring.open_for_prefix(row)).transpose(),
        }
    }
}

impl Keyring {
    pub(crate) fn encrypt_for_prefix(&self, secret: &Secret) -> Bytes {
        encode(&self.encrypt(&Name::library(), secret))
    }

    fn open_for_prefix(&self, row: &[u8]) -> Result<Secret> {
        self.decrypt(&Name::library(), &SECRETS.decode(row)?)
    }

    pub(crate) fn is_behind(&self, row: &[u8]) -> bool {
        SECRETS.decode(row).is_ok_and(|stored: StoredSecret| !self.is_current(&stored))
    }

    /// Brings all that it can open under the current key.
    pub fn reencrypt(&self, settings: &mut Settings) {
        for (prefix, mut rollout) in Vec::from_iter(settings.all::<Rollout>()) {
            for (name, row) in rollout.secrets.iter_mut().filter(|(_, row)| self.is_behind(row)) {
                match self.open_for_prefix(row) {
                    Ok(secret) => *row = self.encrypt_for_prefix(&secret),
                    Err(_) => tracing::error!(
                        %prefix, %name,
                        "a prefix's secret was stored under another secret of the cluster: give the stores that one \
                         as --secret-file or --old-secret-file, or set the prefix's secret again"
                    ),
                }
            }
            settings.set(&prefix, Some(&rollout));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::settings::SETTINGS_BYTES;

    use super::*;

    #[test]
    fn settings_fit_their_limit_during_a_change_of_the_secret_if_and_only_if_they_did_before() {
        let (one, both) = (Keyring::new(b"old", None), Keyring::new(b"new", None).accepting(Some(b"old")));
        let with_prefix = |length: usize| {
            let (mut settings, mut rollout) = (Settings::default(), Rollout::default());
            for bytes in [1, 60, 4_000, 10_000, 300_000] {
                let name = Name::new(&format!("s{bytes}")).unwrap();
                rollout.secrets.insert(name, one.encrypt_for_prefix(&Secret("x".repeat(bytes))));
            }
            settings.set(&"p".repeat(length), Some(&rollout));
            settings
        };
        let lengths = Vec::from_iter(0..SETTINGS_BYTES);
        let too_long = lengths.partition_point(|&it| with_prefix(it).check_size().is_ok());
        for (length, fits) in [(too_long - 1, true), (too_long, false)] {
            let mut settings = with_prefix(length);
            both.reencrypt(&mut settings);
            assert!(settings != with_prefix(length));
            assert_eq!(settings.check_size().is_ok(), fits);
        }
    }
}
