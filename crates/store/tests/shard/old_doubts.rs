//! The rows that 0.5.0 stored while clocks disagreed.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_model::event::{Event, EventId, Source};
use tidewell_model::outbox::{Effect, Letter, Parcel};
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::time::Moment;
use tidewell_model::{Doubt, Millis, Seq, UnixMs};

use crate::shorthand::*;
use crate::timers::{HOUR, cancel, run_next, sent};
use crate::world::*;

type Stamp = (UnixMs, Doubt, Option<Moment>, bool);
type NamedTimer = ((UnixMs, u64), Option<(Seq, Stamp, Millis, Option<Stamp>)>);

const OPEN: u64 = 3 << 62;
const AN_HOUR_LATER: Doubt = Doubt { later: HOUR, ..Doubt::NONE };

fn rewrite<T: Serialize + DeserializeOwned>(
    world: &mut World,
    table: Table,
    tag: char,
    change: impl Fn(&mut T),
) {
    let key = world.keys(table, "a", tag).remove(0);
    let (format, mut row): (u8, T) = postcard::from_bytes(&world.disk.tables.0[&key]).unwrap();
    change(&mut row);
    world.disk.tables.0.insert(key, postcard::to_stdvec(&(format, row)).unwrap().into());
    world.reopen();
}

/// Its stamp is now, but another clock was an hour ahead.
fn post_in_a_dispute(world: &mut World) {
    world.post("a");
    rewrite(world, Table::Queues, 'e', |event: &mut Event| {
        (event.doubt, event.moment) = (AN_HOUR_LATER, Some(Moment { line: 7, ms: 0 }))
    });
}

/// Nothing is sent before the retry.
pub fn retry_the_undecided_send(world: &mut World) {
    let [failure] = &world.failures("a")[..] else { panic!("{:?}", world.failures("a")) };
    assert!(failure.error.message.contains("cancelled in time") && sent(world).is_empty());
    let retried = crate::expect!(Response::Event, world.ok("a", Request::RetryFailure(failure.id.clone())));
    let [placeholder, row] = world.outbox("a", "b").try_into().unwrap();
    let Parcel::Retry { first, attempt: 2, letter, .. } = row.parcel else { panic!("{row:?}") };
    assert_eq!((placeholder.parcel, placeholder.place, letter.payload), (Parcel::Inquiry, first, json("1")));
    assert_eq!(retried.id, EventId::Effect { source: name("a"), target: name("b"), place: first });
    assert_eq!(world.failures("a"), []);
}

#[test]
fn a_disputed_events_timer_counts_from_its_run() {
    in_every_mode(|world| {
        world.install("a");
        post_in_a_dispute(world);
        world.now.wall += HOUR;
        run_next(world, vec![send_later("1", 1_000, None)]);
        world.pass(900);
        assert_eq!(sent(world), [""; 0]);
        world.pass(200);
        assert_eq!(sent(world), ["1"]);
    });
}

#[test]
fn a_disputed_cancel_counts_if_it_was_surely_in_time_and_is_otherwise_left_to_an_operator() {
    for delay in [HOUR / 2, 2 * HOUR] {
        in_every_mode(|world| {
            world.install("a");
            world.emit("a", vec![send_later("1", delay, Some("k"))]);
            post_in_a_dispute(world);
            run_next(world, vec![cancel()]);
            world.jump(3 * HOUR);
            world.pass(100);
            if delay < HOUR {
                retry_the_undecided_send(world);
            }
            assert!(world.failures("a").is_empty() && world.keys(Table::Queues, "a", 't').is_empty());
        });
    }
}

#[test]
fn a_cancel_that_was_left_open_is_settled_by_its_stamps() {
    for (after, doubt, expected) in
        [(0, Doubt::NONE, Some(&[][..])), (HOUR, Doubt::NONE, Some(&["1"])), (0, AN_HOUR_LATER, None)]
    {
        in_every_mode(|world| {
            world.install("a");
            world.now.unchecked_from = Some(0);
            world.emit("a", vec![send_later("1", HOUR / 2, None)]);
            let (now, date) = (world.now.wall, OPEN + world.now.wall + HOUR / 2);
            let (table, key) = world.keys(Table::Queues, "a", 't').remove(0);
            let (start, number) = (&key[..key.len() - 16], &key[key.len() - 8..]);
            let moved = [start, &date.to_be_bytes(), number].concat();
            let timer = world.disk.tables.0.remove(&(table, key.clone())).unwrap();
            world.disk.tables.0.insert((table, moved.into()), timer);
            rewrite(world, Table::Data, 'k', |named: &mut NamedTimer| {
                let [start, cancel] = [(now, Doubt::NONE, None, false), (now + after, doubt, None, false)];
                *named = ((date, named.0.1), Some((1, start, HOUR / 2, Some(cancel))));
            });
            world.now.unchecked_from = None;
            world.pass(100);
            let Some(expected) = expected else { return retry_the_undecided_send(world) };
            assert_eq!(sent(world), expected);
            assert_eq!(
                world.load("a", vec![]).outbox_rows,
                expected.len() as u64,
                "a timer is still counted"
            );
        });
    }
}

#[test]
fn a_removed_programs_successor_gets_the_reply_to_its_own_retried_timer() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.ok("a", Request::RemoveProgram(name("p")));
    world.install("a");
    let letter = Letter { reply_to: reply_to(), ..letter("p", "1") };
    world.emit("a", vec![Effect::Send { target: name("a"), letter, delay_ms: 500, key: Some("k".into()) }]);
    post_in_a_dispute(world);
    run_next(world, vec![cancel()]);
    world.pass(1_000);
    let undecided = world.failures("a").remove(0);
    world.ok("a", Request::RetryFailure(undecided.id));
    world.pass(100);
    run_next(world, Vec::new());
    world.pass(100);
    assert_eq!(world.failures("a"), []);
    assert_eq!(world.pending("a")[0].source, Source::Reply);
}
