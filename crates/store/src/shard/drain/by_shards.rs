//! A trial of bookkeeping for each pair of shards, or rather of their lanes: `TIDEWELL_EFFECTS_BY_SHARDS=1`.
//!
//! It saves a counter and a mark for each effect, and writes one of each for a call. It is off because it is right only
//! while nothing fails: see `journal/effects-in-bulk.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use tidewell_model::outbox::{Acknowledgement, Delivery, RowPlace};
use tidewell_model::request::Response;
use tidewell_model::storage::Table;
use tidewell_model::wire::LaneId;
use tidewell_model::{HashMap, Leadership, Millis, Name};

use crate::format::encode;
use crate::shard::Shard;
use crate::{Context, Courier};

pub static BY_SHARDS: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("TIDEWELL_EFFECTS_BY_SHARDS").is_some());

/// A link is named as a leadership is. A call's number goes where its first delivery would name the row before.
#[derive(Debug, Default)]
pub struct Links {
    sent: HashMap<Leadership, u64>,
    taken: HashMap<Leadership, u64>,
}

fn record(context: &mut Context<'_>, tag: u8, call: RowPlace) {
    let key =
        [&context.route.range.first.to_be_bytes()[..], b"_links\0", &[tag], call.leadership.bytes()].concat();
    context.txn.put(Table::Data, &key, &encode(&call.number));
}

impl Shard {
    pub(super) fn dispatch_by_shards(&mut self, context: &mut Context<'_>, courier: &mut Courier) {
        let mut calls = BTreeMap::<_, Vec<Delivery>>::new();
        for delivery in self.drain.fresh.drain(..) {
            let lane = LaneId::of(delivery.target.space_hash(), self.config.lane.count).index;
            calls.entry((courier.destination(&delivery.target), lane as u64)).or_default().push(delivery);
        }
        for ((destination, lane), mut deliveries) in calls {
            let link =
                Leadership::draw(&[self.leadership.bits(), self.config.lane.index as u64, destination, lane]);
            let number = self.drain.links.sent.entry(link).or_default();
            *number += 1;
            deliveries[0].after = RowPlace { number: *number, leadership: link };
            record(context, b's', deliveries[0].after);
            let weight = deliveries.iter().map(Delivery::weight).sum();
            courier.call(context.now.mono, destination, (deliveries, weight));
        }
    }

    pub(super) fn take_by_shards(&mut self, context: &mut Context<'_>, all: Arc<Vec<Delivery>>) -> Response {
        let (call, acknowledgements) = (all[0].after, vec![Acknowledgement::Taken; all.len()]);
        let taken = self.drain.links.taken.entry(call.leadership).or_default();
        assert!(call.number <= *taken + 1, "a call was lost or overtaken, which this trial cannot mend");
        if call.number > *taken {
            *taken = call.number;
            for Delivery { source, target, rows, .. } in Arc::unwrap_or_clone(all) {
                self.chore(context, &target, |edit| {
                    rows.into_iter().try_for_each(|row| edit.receive(&source, row))
                });
            }
            record(context, b'm', call);
        }
        Response::Delivered { acknowledgements, lanes: (self.config.node, self.config.lane.count) }
    }

    pub(super) fn trim_by_shards(&mut self, now: Millis, Delivery { source, target, rows, .. }: Delivery) {
        for number in rows.iter().map(|row| row.place.number) {
            self.drain.trims.add(&source, (Name::clone(&target), number..number + 1), now);
        }
    }
}
