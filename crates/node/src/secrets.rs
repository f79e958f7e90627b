//! The cluster's secrets as one node has them, and every key that derives from them.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tidewell_gateway::TokenKey;
use tidewell_model::Text;
use tidewell_store::Keyring;
use tokio::time::{Duration, Instant};

use crate::Options;
use crate::files::read_secret;

/// A seed is dialled at least twice in this time.
const MISMATCH_COUNTS_FOR: Duration = Duration::from_secs(60);

pub(crate) struct Secrets {
    /// The transport derives the links' keys from these two, and a store the name of its marker.
    pub own: Vec<u8>,
    pub accepted: Option<Vec<u8>>,
    /// It opens only what is stored.
    old: Option<Vec<u8>>,
}

impl Secrets {
    pub fn only(own: Vec<u8>) -> Self {
        Self { own, accepted: None, old: None }
    }

    pub fn read(options: &Options) -> Result<Self> {
        let read = |file: &Option<PathBuf>| file.as_deref().map(read_secret).transpose();
        let (own, accepted) = (read_secret(&options.secret_file)?, read(&options.accept_secret_file)?);
        ensure!(
            accepted.as_ref() != Some(&own),
            "--secret-file and --accept-secret-file hold the same secret: give the new one as --secret-file, and the \
             one that it replaces as --accept-secret-file"
        );
        let old = if options.role.stores() { read(&options.old_secret_file)? } else { None };
        Ok(Self { own, accepted, old })
    }

    pub fn token_key(&self) -> TokenKey {
        TokenKey::from_cluster_secret(&self.own).accepting(self.accepted.as_deref())
    }

    pub fn keyring(&self) -> Keyring {
        Keyring::new(&self.own, self.old.as_deref()).accepting(self.accepted.as_deref())
    }

    pub fn random_seed(&self) -> [u8; 32] {
        blake3::derive_key("tidewell 2027-01 seeds of programs' random numbers", &self.own)
    }

    /// As an operator is shown them, which is also how a store names a key that it lacks.
    pub fn ids(&self) -> Vec<Text> {
        self.keyring().ids().map(|id| id.to_string().into()).collect()
    }
}

/// The last node that this one has dialled, and found to have none of its secrets.
#[derive(Default)]
pub(crate) struct Mismatch(Mutex<Option<(Instant, String)>>);

impl Mismatch {
    pub fn note(&self, address: &str) {
        let complaint = format!(
            "this node and the one at {address} share no secret; to change the secret, first restart every node with \
             the new one as --secret-file and the former as --accept-secret-file"
        );
        if self.complaint().is_none() {
            tracing::error!("{complaint}");
        }
        *self.0.lock() = Some((Instant::now(), complaint));
    }

    pub fn complaint(&self) -> Option<String> {
        let (at, complaint) = self.0.lock().clone()?;
        (at.elapsed() < MISMATCH_COUNTS_FOR).then_some(complaint)
    }
}
