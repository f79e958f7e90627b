//! Paces incoming handshakes, so that a crowd cannot take a node from the peers that it works with.
//!
//! This is a leaky bucket with a bounded wait. One that would wait longer is refused before it has cost anything, since
//! it would give up first.

use std::time::Duration;

const GAP: Duration = Duration::from_millis(10);
/// So many may pass at once after a rest.
const BURST: u32 = 64;
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub struct Turnstile {
    /// When the bucket will be empty.
    drained_at: Duration,
}

impl Turnstile {
    /// How long a handshake must wait, unless it is refused. Time is counted from any fixed moment.
    pub fn admit(&mut self, now: Duration) -> Option<Duration> {
        let drained_at = self.drained_at.max(now) + GAP;
        let wait =
            Some((drained_at - now).saturating_sub(BURST * GAP)).filter(|&wait| wait <= LONGEST_WAIT)?;
        self.drained_at = drained_at;
        Some(wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_let_in_at_a_steady_pace_and_those_refused_delay_nobody() {
        let mut turnstile = Turnstile::default();
        let waits = Vec::from_iter((0..5_000).filter_map(|_| turnstile.admit(Duration::ZERO)));
        assert_eq!((waits.len(), waits[63], waits[64], waits[163]), (164, Duration::ZERO, GAP, LONGEST_WAIT));
        assert_eq!(turnstile.admit(2 * LONGEST_WAIT), Some(Duration::ZERO));
    }
}
