//! How long envelopes to a peer and back wait in queues, on the link or at either end.
//!
//! Each envelope names the last batch that its sender has synced, and repeats the last that it has heard from the receiver.
//! So this takes no message, and says nothing while nothing is written.

use std::collections::VecDeque;

use tidewell_model::Millis;

const SAMPLE_EVERY: Millis = 50;
const MOST_SAMPLES: usize = 256;
/// A peer is stale while its envelopes keep coming, but so late.
const STALE_FROM: Millis = 1_200;
/// One long envelope explains that, and any other sender's would take as long.
const LONG_ENVELOPE_BYTES: usize = 256 << 10;
const LONG_ENVELOPE_COUNTS_FOR: Millis = 10_000;
/// A peer is stale only for so long in each minute. So where all links are too slow, leaders still get their entries across.
const STALE_FOR: Millis = 10_000;
const STALE_EVERY: Millis = 60_000;

#[derive(Default)]
pub(crate) struct Lateness {
    /// Batches that the peer has yet to repeat, and when it was first told of each.
    told: VecDeque<(u64, Millis)>,
    last_told: (u64, Millis),
    /// The shortest round trip so far, which is the peer's distance.
    least: Option<Millis>,
    excused_until: Millis,
    stale_since: Option<Millis>,
    is_stale: bool,
}

impl Lateness {
    pub fn on_sent(&mut self, synced: u64, now: Millis) {
        let (token, at) = self.last_told;
        if synced > token && now >= at + SAMPLE_EVERY && self.told.len() < MOST_SAMPLES {
            self.last_told = (synced, now);
            self.told.push_back(self.last_told);
        }
    }

    /// An envelope of so many bytes has come. A peer that does not follow this start's batches has `repeated` none.
    pub fn on_heard(&mut self, repeated: Option<u64>, bytes: usize, now: Millis) {
        if repeated.is_none() {
            self.told.clear();
        }
        while let Some((_, at)) = self.told.pop_front_if(|(token, _)| Some(*token) <= repeated) {
            self.least = Some(self.least.unwrap_or(Millis::MAX).min(now - at));
        }
        if bytes >= LONG_ENVELOPE_BYTES {
            self.excused_until = now + LONG_ENVELOPE_COUNTS_FOR;
        }
        self.stale_since.take_if(|since| now >= *since + STALE_EVERY);
        self.is_stale = self.at(now) >= STALE_FROM
            && now >= self.excused_until
            && now < *self.stale_since.get_or_insert(now) + STALE_FOR;
    }

    /// As of its last envelope.
    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    pub fn at(&self, now: Millis) -> Millis {
        self.told.front().zip(self.least).map_or(0, |((_, at), least)| (now - at).saturating_sub(least))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_distant_peer_is_late_only_by_what_exceeds_its_distance() {
        let mut lateness = Lateness::default();
        lateness.on_sent(1, 1_000);
        assert_eq!(lateness.at(1_500), 0);
        lateness.on_heard(Some(1), 0, 1_600);
        (2..5).for_each(|token| lateness.on_sent(token, 1_000 * token));
        assert_eq!([lateness.at(2_600), lateness.at(4_600)], [0, 2_000]);
        lateness.on_heard(Some(3), 0, 4_700);
        assert_eq!(lateness.at(4_700), 100);
        lateness.on_heard(None, 0, 4_800);
        assert_eq!(lateness.at(9_000), 0);
    }

    #[test]
    fn a_peer_is_stale_for_a_part_of_each_minute_unless_its_envelopes_are_long() {
        let stale_seconds = |bytes| {
            let mut lateness = Lateness::default();
            lateness.on_sent(1, 100);
            lateness.on_heard(Some(1), 0, 100);
            lateness.on_sent(2, 200);
            let is_stale = |second: &Millis| {
                lateness.on_heard(Some(1), bytes, 1_000 * second);
                lateness.is_stale()
            };
            Vec::from_iter((1..100).filter(is_stale))
        };
        assert_eq!(stale_seconds(1_000), Vec::from_iter((2..12).chain(62..72)));
        assert!(stale_seconds(LONG_ENVELOPE_BYTES).is_empty());
    }
}
