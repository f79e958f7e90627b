//! Sends from the store the rows of pairs that have fallen behind: one delivery at a time for each, until it has
//! caught up, and in turns among the target shards.

use tidewell_model::outbox::{Delivery, Mark, OutboxRow};
use tidewell_model::version::SEVENTH;
use tidewell_model::{Millis, Name, ShortCause, Text, mark};

use super::{MAX_RETRY, Pair};
use crate::courier::Weight;
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::shard::{Shard, report};
use crate::{Context, Courier};

/// What one round may read, by weight, and what starting on a pair counts for.
const WEIGHT_PER_ROUND: usize = 2 * Delivery::FULL_WEIGHT;
const COST_OF_A_PAIR: usize = WEIGHT_PER_ROUND / 128;
/// The line for one target shard may have a pair for this many bytes of the cache.
const CACHE_PER_PAIR: usize = 4_096;
/// After so many knocks their row is read again, since it may have been set aside or replaced.
const KNOCKS_PER_READ: u32 = 32;

/// `None` if the delivery is as cheap, or of a kind that does not wait for room.
fn knock_for(delivery: &Delivery) -> Option<Delivery> {
    let row = delivery.rows.first().filter(|row| row.weight() > Delivery::LIGHT_WEIGHT)?;
    let rows = vec![OutboxRow { parcel: row.parcel.knock()?, cause: ShortCause::None, ..*row }];
    Some(Delivery { source: delivery.source.clone(), target: delivery.target.clone(), rows, ..*delivery })
}

impl Shard {
    /// For each round. It does a bounded amount.
    pub fn send_backlog(&mut self, context: &mut Context<'_>, courier: &mut Courier) {
        let now = context.now.mono;
        if !self.drain.has_backlog(now) {
            return;
        }
        self.list_outboxes(context);
        self.line_up(courier, now);
        let mut ready = std::mem::take(&mut self.drain.ready);
        let share = WEIGHT_PER_ROUND / ready.len().max(1);
        ready.retain(|&destination, line| {
            let (mut deliveries, mut weight, mut cost) = (Vec::new(), Weight::default(), 0);
            while cost <= share
                && courier.has_room(destination, weight, false)
                && let Some(pair) = line.pop_front()
            {
                let (next, read) = self.next_delivery_or_knock(context, pair);
                cost += COST_OF_A_PAIR + read;
                deliveries.extend(next.inspect(|it| weight.add(Weight::of(it))));
            }
            courier.send(now, deliveries);
            !line.is_empty()
        });
        self.drain.ready = ready;
    }

    /// A pair that finds its line full is forgotten, until its source is listed again.
    fn line_up(&mut self, courier: &Courier, now: Millis) {
        let drain = &mut self.drain;
        drain.find_stuck(now);
        drain.resting.extend(std::iter::from_fn(|| drain.refused.next(now)).map(|pair| (now, pair)));
        while drain.resting.first().is_some_and(|(due, _)| *due <= now) {
            let (_, pair) = drain.resting.pop_first().expect("it was just seen");
            let line = drain.ready.entry(courier.destination(&pair.1)).or_default();
            if line.len() <= self.config.cache_bytes / CACHE_PER_PAIR {
                line.push_back(pair);
            } else {
                mark!("a pair that is behind is forgotten");
                drain.forget(&pair);
                drain.unlisted.add(&pair.0, now + MAX_RETRY);
            }
        }
    }

    /// With the weight that it has read.
    fn next_delivery_or_knock(&mut self, context: &mut Context<'_>, pair: Pair) -> (Option<Delivery>, usize) {
        let flow = self.drain.flow(&pair);
        let knocks = !std::mem::take(&mut flow.is_welcome) && flow.failures > 0 && self.version >= SEVENTH;
        flow.knock.take_if(|_| !knocks || flow.failures.is_multiple_of(KNOCKS_PER_READ));
        if let Some(knock) = &flow.knock {
            flow.under_way = 1;
            return (Some(Delivery::clone(knock)), 0);
        }
        let Some(delivery) = self.next_delivery(context, pair.clone()) else { return (None, 0) };
        let (knock, read) = (knock_for(&delivery).filter(|_| knocks), delivery.weight());
        self.drain.flow(&pair).knock = knock.clone().map(Box::new);
        (knock.or(Some(delivery)), read)
    }

    fn next_delivery(&mut self, context: &mut Context<'_>, pair: Pair) -> Option<Delivery> {
        let (source, target) = pair.clone();
        let flow = self.drain.flow(&pair);
        flow.under_way = 1;
        let (above, mark, is_probe) = (flow.delivered, flow.mark.take(), flow.failures > 0);
        // One row is enough to find out whether a target is back.
        let most = if is_probe { 1 } else { Delivery::FULL_WEIGHT };
        let records = || format!("the effects for {target:?}").into();
        let is_damaged = self.unreadable.has_lasted(&source);
        let resumed = mark.as_ref().map_or(Some(true), |mark| {
            self.read_outbox(context, &source, records, |edit| {
                edit.outbox().resume(&target, above, mark, is_damaged)
            })
        });
        if resumed != Some(true) {
            self.drain.flow(&pair).mark = resumed.and(mark);
            self.drain.land(pair, true, resumed.is_none().then_some(context.now.mono));
            return None;
        }
        let read =
            self.read_outbox(context, &source, records, |edit| edit.stored.outbox_rows(&target, above, most));
        let is_lost = mark.as_ref().is_some_and(Mark::is_lost);
        let Some((rows, more)) = read.filter(|_| !is_lost) else {
            if !is_damaged && !is_lost {
                self.drain.land(pair, true, Some(context.now.mono));
                return None;
            }
            // A delivery without rows asks for the mark.
            let rows = mark.as_ref().and_then(|mark| {
                self.read_outbox(context, &source, records, |edit| {
                    edit.outbox().fillers(&target, above, mark)
                })
            });
            let (after, rows) = (mark.unwrap_or_default().head(), rows.unwrap_or_default());
            return Some(Delivery { source, target, after, rows });
        };
        let flow = self.drain.flow(&pair);
        let Some(follows) = rows.first().map(|row| row.follows()) else {
            self.drain.forget(&pair);
            return None;
        };
        mark!("effects are sent from the store");
        (flow.delivered, flow.is_behind) = (follows.number, more || is_probe);
        flow.sent = follows.number + rows.len() as u64;
        Some(Delivery { source, target, after: mark.map_or(follows, |mark| mark.head()), rows })
    }

    /// Runs a rule on an outbox that has only undelivered rows. If it fails, the space shows as stuck.
    pub(super) fn read_outbox<T>(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        records: impl FnOnce() -> Text,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<T>,
    ) -> Option<T> {
        let read =
            self.try_to_trim(context, space).and_then(|()| self.edit_in_any_state(context, space, rule));
        if matches!(read, Err(Problem::Disk(_) | Problem::Malformed(_) | Problem::LaterFormat(_))) {
            mark!("outbox rows cannot be read");
            self.unreadable.report(space, records(), context.now.mono);
        }
        read.map_err(|problem| report(context, space, problem)).ok()
    }
}
