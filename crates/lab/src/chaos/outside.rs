//! The server that programs' HTTP requests go to. It records every attempt, is often slow, fails as many
//! as a call asks it to, and gives each of the others an answer of its own, which repeats
//! the secrets of all attempts at that call, and its URL if that is one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::clients::Clients;
use crate::check::history::{Attempt, Entry};
use crate::check::script::{CallBody, SECRET, Tag, mix};

const SLOWEST_MS: u64 = 1_500;

pub struct Outside {
    clients: Arc<Clients>,
    /// How many attempts at each call have been failed.
    failed: Mutex<BTreeMap<Tag, u32>>,
    /// By a call's key, the secrets that its attempts have carried.
    secrets: Mutex<BTreeMap<String, String>>,
}

/// What the server does with one attempt.
pub struct Treatment {
    pub delay: Duration,
    /// Without one it hangs up.
    pub status: Option<u16>,
    pub body: String,
}

impl Outside {
    pub fn new(clients: Arc<Clients>) -> Self {
        Self { clients, failed: Mutex::default(), secrets: Mutex::default() }
    }

    pub fn treat<'a>(&self, url: &str, header: impl Fn(&str) -> Option<&'a str>, body: &[u8]) -> Treatment {
        let (key, secret) = (header("idempotency-key"), header(SECRET));
        let (recorder, number) = (&self.clients.recorder, self.clients.new_tag());
        let Some((key, call)) = key.zip(serde_json::from_slice::<CallBody>(body).ok()) else {
            let request = format!("to the outside, under {key:?}: {}", String::from_utf8_lossy(body));
            recorder.record(
                "",
                recorder.now(),
                Entry::Surprise { request, code: "".into(), answer: "400".into() },
            );
            return Treatment { delay: Duration::ZERO, status: Some(400), body: String::new() };
        };
        let fails = self.is_to_fail(&call);
        let mut rng = ChaCha8Rng::seed_from_u64(number.into());
        let statuses: &[_] =
            if fails { &[None, Some(408), Some(429), Some(503)] } else { &[Some(200), Some(201), Some(404)] };
        let status = *statuses.choose(&mut rng).expect("there are statuses");
        let answer = status.filter(|_| !fails).map(|status| mix(status.into(), Some(number)));
        let attempt = Attempt {
            tag: call.tag,
            stamp: call.stamp,
            key: key.into(),
            secret: secret.map(Into::into),
            path: url.rsplit('/').next().unwrap_or_default().into(),
            answer,
            is_refusal: status == Some(404),
        };
        recorder.record(&call.space, recorder.now(), Entry::Attempt(attempt));
        let slowest = if rng.random_ratio(1, 5) { SLOWEST_MS } else { 30 };
        Treatment {
            delay: Duration::from_millis(rng.random_range(1..=slowest)),
            status,
            body: format!(
                "{number}{}{}",
                secret.map(|secret| self.with_earlier_secrets(key, secret)).unwrap_or_default(),
                if url.ends_with('/') { "" } else { url },
            ),
        }
    }

    fn with_earlier_secrets(&self, key: &str, secret: &str) -> String {
        let mut secrets = self.secrets.lock();
        let all = secrets.entry(key.into()).or_default();
        *all += secret;
        all.clone()
    }

    fn is_to_fail(&self, call: &CallBody) -> bool {
        call.mishaps > 0 && {
            let mut failed = self.failed.lock();
            let count = failed.entry(call.tag).or_default();
            *count += 1;
            *count <= call.mishaps
        }
    }
}
