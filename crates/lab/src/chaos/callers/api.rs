//! The server that the callers call. It is at times slow, sends its bodies in pieces, and fails as many attempts as a plan asks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use crate::check::calls::{Plan, Visit};
use crate::check::history::Micros;
use crate::check::script::Tag;

pub struct Api {
    start: Instant,
    pub(super) visits: Mutex<BTreeMap<Tag, Vec<Visit>>>,
    pub(super) freezes: Mutex<Vec<(Micros, Micros)>>,
}

/// What the server does with one attempt. That is under way until this is dropped, or its last piece is due.
pub struct Performance {
    pub delay: Duration,
    pub status: u16,
    /// Each comes so long after the one before. They may end within a character or a secret.
    pub pieces: VecDeque<(Duration, Vec<u8>)>,
    pub is_cut_off: bool,
    pub presence: Presence,
}

pub struct Presence {
    api: Arc<Api>,
    tag: Tag,
    number: usize,
}

impl Drop for Presence {
    fn drop(&mut self) {
        let mut visits = self.api.visits.lock();
        let visit = &mut visits.get_mut(&self.tag).expect("it has begun")[self.number];
        visit.ended = visit.ended.min(self.api.now());
    }
}

impl Api {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { start: Instant::now(), visits: Mutex::default(), freezes: Mutex::default() })
    }

    fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    /// A store has stood still for so long, until now.
    pub fn note_freeze(&self, length: Duration) {
        self.freezes.lock().push((self.now().saturating_sub(length.as_micros() as Micros), self.now()));
    }

    pub fn treat<'a>(
        self: &Arc<Self>,
        header: impl Fn(&str) -> Option<&'a str>,
        body: &[u8],
    ) -> serde_json::Result<Performance> {
        let Plan { tag, streams, mishaps, .. } = serde_json::from_slice(body)?;
        let mut visits = self.visits.lock();
        let visits = visits.entry(tag).or_default();
        let (number, succeeds) = (visits.len(), visits.len() >= mishaps);
        let mut rng = ChaCha8Rng::seed_from_u64(u64::from(tag) << 16 | number as u64);
        let slowest = [30, 30, 30, 30, 30, 30, 300, 300, 1_500, 6_000][rng.random_range(0..10)];
        let delay = Duration::from_millis(rng.random_range(1..=slowest));
        let line =
            |at| format!("<{tag}.{number}.{at}: marée 🌊 {}>", header("authorization").unwrap_or_default());
        let body = String::from_iter((0..if streams { rng.random_range(1..12) } else { 1 }).map(line));
        let (mut rest, mut pieces) = (body.as_bytes(), VecDeque::new());
        while let Some(piece) =
            rest.split_off(..rng.random_range(1..80).min(rest.len())).filter(|it| !it.is_empty())
        {
            pieces.push_back((
                Duration::from_millis(if streams { rng.random_range(0..120) } else { 0 }),
                piece.to_vec(),
            ));
        }
        let is_cut_off = !succeeds && rng.random();
        if is_cut_off {
            pieces.truncate(rng.random_range(0..pieces.len()));
        } else if !succeeds {
            pieces.clear();
        }
        let (began, length) = (self.now(), delay + pieces.iter().map(|(pause, _)| *pause).sum());
        visits.push(Visit {
            key: header("idempotency-key").unwrap_or_default().into(),
            began,
            ended: began + length.as_micros() as Micros,
            text: header("authorization").map_or(body.clone(), |secret| body.replace(secret, "[secret]")),
            succeeds,
        });
        let (status, presence) =
            (if succeeds || is_cut_off { 200 } else { 503 }, Presence { api: self.clone(), tag, number });
        Ok(Performance { delay, status, pieces, is_cut_off, presence })
    }
}
