//! Whose effects fill an outbox. Deliveries do not say whose they take away, so the leader counts now and then, a batch at each check.

use std::collections::BTreeMap;

use tidewell_model::backlog::ahead;
use tidewell_model::{HashMap, Millis, Name, limits};

use crate::format::rows::{OUTBOX, OUTBOX_ENDS, REQUESTS, RequestKey, TIMER_KEYS};
use crate::format::{Header, Reader, Span, name_in, pair_in};

const COUNT_LASTS: Millis = 60_000;
/// They lie evenly over the whole outbox, and each target has one at least.
const SAMPLES: u64 = 128;
const TARGETS_AT_ONCE: usize = 128;
const REQUEST_BYTES_AT_ONCE: usize = 4 << 20;
const LEAST_REQUEST_BYTES: usize = 1 << 10;
/// So many new effects of one program, while the first count goes on.
const OUTRUNS: u64 = 16_384;
/// A count for a holder reads so many batches of each kind, and takes the rest to be like them.
const BATCHES_FOR_A_HOLDER: usize = 32;

type Senders = HashMap<Name, u64>;

#[derive(Debug, Default)]
pub(super) struct EffectTally {
    /// About how many each program had at the last whole count, and all that it has sent since.
    senders: Senders,
    /// What the outbox would hold if nothing had left it since.
    total: u64,
    old_at: Millis,
    next: SenderCount,
}

#[derive(Debug, Default)]
struct SenderCount {
    senders: Senders,
    last_target: Option<Name>,
    last_request: Option<RequestKey>,
}

impl EffectTally {
    pub fn programs(&self) -> usize {
        self.senders.len() + self.next.senders.len()
    }

    pub fn add(&mut self, sender: &Name, effects: u64) {
        *self.senders.entry(sender.clone()).or_default() += effects;
        self.total += effects;
    }

    pub fn is_old(&self, now: Millis) -> bool {
        now >= self.old_at
    }

    /// Counts anew if the answer depends on whose effects have left. What cannot be read is left out.
    pub fn blames(&mut self, programs: &[Name], stored: Reader<'_>, header: &Header, now: Millis) -> bool {
        let pending = header.pending_effects();
        if self.old_at > 0
            && self.is_behind(programs, 0)
            && !self.is_behind(programs, self.total.saturating_sub(pending))
        {
            self.old_at = self.old_at.min(now);
        }
        if self.is_old(now)
            && self.next.add_letters(stored, header.outbox_rows)
            && self.next.add_requests(stored)
        {
            self.senders = std::mem::take(&mut self.next).senders;
            (self.total, self.old_at) = (pending, now + COUNT_LASTS);
        }
        if self.old_at == 0 {
            // What has yet to be counted is put down to those who could outrun the count.
            return programs
                .iter()
                .any(|program| self.senders.get(program).is_some_and(|&new| new >= OUTRUNS));
        }
        self.is_behind(programs, self.total.saturating_sub(pending))
    }

    /// Even if all the effects that are `gone` were theirs.
    fn is_behind(&self, programs: &[Name], gone: u64) -> bool {
        let own = programs.iter().filter_map(|program| self.senders.get(program).copied()).max().unwrap_or(0);
        let all: u64 = self.senders.values().sum();
        own > gone
            && ahead(own - gone, self.senders.values().copied())
                >= limits::OUTBOX_ROWS_FOR_POSTS.min(all - gone)
    }
}

impl Reader<'_> {
    /// The answer to a [`tidewell_model::load::Load::Senders`]. What cannot be read is left out.
    pub fn senders(self, header: &Header) -> Vec<(Name, u64)> {
        let [mut letters, mut requests, mut timers]: [SenderCount; 3] = Default::default();
        _ = (0..BATCHES_FOR_A_HOLDER).any(|_| letters.add_letters(self, header.outbox_rows));
        _ = (0..BATCHES_FOR_A_HOLDER).any(|_| requests.add_requests(self));
        timers.add_timers(self);
        let mut all = BTreeMap::<Name, u64>::new();
        for (count, rows) in [
            (letters, header.outbox_rows),
            (requests, header.pending_effects() - header.outbox_rows),
            (timers, header.cold.schedule.timers),
        ] {
            let seen = count.senders.values().sum::<u64>().max(1);
            for (sender, own) in count.senders {
                *all.entry(sender).or_default() += own.saturating_mul(rows) / seen;
            }
        }
        all.into_iter().collect()
    }
}

impl SenderCount {
    fn add_timers(&mut self, stored: Reader<'_>) {
        let mut runs = Vec::<(Vec<u8>, u64)>::new();
        _ = stored.scan(&TIMER_KEYS, &Span::all(), |key, _| {
            match runs.last_mut() {
                Some((program, timers)) if key.starts_with(program) => *timers += 1,
                _ => runs.extend(key.split_inclusive(|&byte| byte == 0).next().map(|it| (it.to_vec(), 1))),
            }
            Ok(true)
        });
        self.senders.extend(runs.iter().filter_map(|(program, timers)| Some((name_in(program)?, *timers))));
    }

    /// True once it has seen all.
    fn add_letters(&mut self, stored: Reader<'_>, outbox_rows: u64) -> bool {
        let (stride, mut targets) = (outbox_rows / SAMPLES + 1, 0);
        let heads = stored.outbox_heads(self.last_target.clone()).map_while(Result::ok);
        for (target, first) in heads.take(TARGETS_AT_ONCE) {
            let last =
                stored.get(&OUTBOX_ENDS, &target).ok().flatten().map_or(first, |ends| ends.last.number);
            let numbers = stored.outbox_numbers(&target, first..last + 1).unwrap_or_default();
            let mut left: u64 = numbers.iter().map(|run| run.end - run.start).sum();
            for number in numbers.into_iter().flatten().step_by(stride as usize) {
                if let Ok(Some(row)) = stored.get(&OUTBOX, &(target.clone(), number))
                    && let Some((sender, _)) = row.parcel.letter()
                {
                    *self.senders.entry(sender.clone()).or_default() += stride.min(left);
                }
                left = left.saturating_sub(stride);
            }
            (self.last_target, targets) = (Some(target), targets + 1);
        }
        targets < TARGETS_AT_ONCE
    }

    /// Their keys do not tell how many lie between two, so each is read.
    fn add_requests(&mut self, stored: Reader<'_>) -> bool {
        let mut bytes = 0;
        _ = stored.scan(&REQUESTS, &Span::all().after(self.last_request.as_ref()), |key, row| {
            if let Ok(pending) = REQUESTS.decode(row) {
                *self.senders.entry(pending.program).or_default() += 1;
            }
            self.last_request = pair_in(key).or(self.last_request);
            bytes += row.len().max(LEAST_REQUEST_BYTES);
            Ok(bytes < REQUEST_BYTES_AT_ONCE)
        });
        bytes < REQUEST_BYTES_AT_ONCE
    }
}
