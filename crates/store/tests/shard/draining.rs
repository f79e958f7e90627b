//! What a leader sends of its outboxes, and what that costs it.

use tidewell_model::Message;
use tidewell_model::request::Request;
use tidewell_model::storage::{HashRange, Table, Txn};
use tidewell_store::Courier;

use crate::shorthand::*;
use crate::world::*;

fn with_spaces(spaces: &[&str]) -> (World, Courier) {
    let mut world = World::new(Mode::Warm);
    spaces.iter().for_each(|space| world.install(space));
    let courier = world.courier();
    (world, courier)
}

fn emit(world: &mut World, source: &str, targets: &[&str]) {
    world.emit(source, targets.iter().map(|target| send(target, letter("p", "1"))).collect());
}

/// Takes a call to its target, and its answer back.
pub fn carry(world: &mut World, courier: &mut Courier, call: Message) {
    let (now, own_id) = (world.now.mono, world.call_id());
    let Message::Call { id, space, request, issued } = call else { unreachable!() };
    world.drive(|shard, context| {
        shard.handle(context, CLIENT, Message::Call { id: own_id, space, request, issued })
    });
    courier.on_reply(now, id, world.replies.remove(&own_id.number).unwrap());
    pass_on_acknowledgements(world, courier);
}

fn pass_on_acknowledgements(world: &mut World, courier: &mut Courier) {
    let now = world.now.mono;
    for (delivery, acknowledgement) in courier.take_acknowledged(now) {
        world.shard.on_acknowledged(now, delivery, acknowledgement);
    }
}

/// Gives the number of calls.
fn carry_all(world: &mut World, courier: &mut Courier) -> usize {
    let calls = world.dispatch(courier);
    calls.iter().for_each(|call| carry(world, courier, call.clone()));
    calls.len()
}

fn stored_rows(world: &World, space: &str) -> usize {
    world.keys(Table::Queues, space, 'o').len()
}

#[test]
fn the_effects_of_many_spaces_share_a_call_and_are_sent_and_trimmed_without_a_read() {
    let (world, courier) = &mut with_spaces(&["a", "b"]);
    for is_first in [true, false] {
        emit(world, "a", &["b", "b"]);
        emit(world, "b", &["a"]);
        emit(world, "a", &["b"]);
        let reads = world.disk.reads.get();
        assert_eq!(carry_all(world, courier), 1);
        assert_eq!((world.shard.stats().pending_effects, stored_rows(world, "a")), (0, 3));
        world.post("a");
        assert_eq!((stored_rows(world, "a"), stored_rows(world, "b")), (0, 1));
        world.pass(1_000);
        assert_eq!(stored_rows(world, "b"), 0);
        assert!(is_first || world.disk.reads.get() == reads);
    }
    assert_eq!(world.pending("b").len(), 6);
}

#[test]
fn rows_that_have_waited_a_while_are_trimmed_with_another_spaces_write() {
    let (world, courier) = &mut with_spaces(&["a", "b"]);
    emit(world, "a", &["b"]);
    carry_all(world, courier);
    world.dispatch(courier);
    world.pass(600);
    world.dispatch(courier);
    assert_eq!(stored_rows(world, "a"), 1);
    world.post("b");
    world.dispatch(courier);
    assert_eq!(stored_rows(world, "a"), 0);
}

#[test]
fn a_delivery_waits_for_no_earlier_one_and_its_acknowledgement_counts_for_those_too() {
    let (world, courier) = &mut with_spaces(&["a", "b"]);
    emit(world, "a", &["b"]);
    let Message::Call { request, .. } = world.dispatch(courier).remove(0) else { unreachable!() };
    world.ok("b", request);
    emit(world, "a", &["b"]);
    assert_eq!(world.status("a").pending_effects, 2);
    assert_eq!(carry_all(world, courier), 1);
    assert_eq!((world.pending("b").len(), world.status("a").pending_effects), (2, 0));
}

#[test]
fn deliveries_that_overtake_each_other_are_applied_in_order() {
    let (world, courier) = &mut with_spaces(&["a", "b"]);
    let calls = ["1", "2", "3"].map(|payload| {
        world.emit("a", vec![send("b", letter("p", payload))]);
        world.dispatch(courier).remove(0)
    });
    calls.into_iter().rev().for_each(|call| carry(world, courier, call));
    assert_eq!(world.status("a").pending_effects, 2);
    carry_all(world, courier);
    assert_eq!(Vec::from_iter(world.pending("b").iter().map(|it| it.payload.to_string())), ["1", "2", "3"]);
    assert_eq!(world.status("a").pending_effects, 0);
}

#[test]
fn a_delivery_whose_target_has_split_off_goes_on_in_a_call_of_its_own() {
    let mut spaces = ["a", "b", "c"];
    spaces.sort_by_key(|space| name(space).space_hash());
    let ([source, near, far], (world, courier)) = (spaces, &mut with_spaces(&spaces));
    world.route.range = HashRange { first: 0, last: name(near).space_hash() };
    world.change_leader();
    emit(world, source, &[near]);
    emit(world, source, &[far]);
    assert_eq!(carry_all(world, courier), 1);
    let calls = Vec::from_iter(courier.take_calls());
    assert!(
        matches!(&calls[..], [(_, _, Message::Call { space, .. })] if space.as_str() == far),
        "{calls:?}"
    );
    assert_eq!(world.keys(Table::Data, far, 'm'), []);
}

#[test]
fn a_new_leader_finds_the_rows_for_any_number_of_targets_however_little_it_may_remember() {
    for mode in [Mode::Warm, Mode::Uncached] {
        let world = &mut World::new(mode);
        let (courier, targets) = (&mut world.courier(), Vec::from_iter((0..300).map(|n| format!("t{n}"))));
        world.install("a");
        emit(world, "a", &Vec::from_iter(targets.iter().map(String::as_str)));
        world.change_leader();
        for _ in 0..400 {
            carry_all(world, courier);
            world.pass(1_000);
        }
        // None has a program, so each has bounced.
        assert_eq!(world.keys(Table::Data, "a", 'f').len(), 300);
        assert_eq!((stored_rows(world, "a"), world.shard.stats().pending_effects), (0, 0));
    }
}

#[test]
fn a_space_whose_target_has_long_taken_nothing_is_stuck_and_says_why() {
    let (world, courier) = &mut with_spaces(&["a", "b"]);
    emit(world, "a", &["b"]);
    for second in 0..32 {
        assert_eq!(world.status("a").stuck, second > 30);
        world.shard.on_nearly_full_disk(world.now.mono);
        assert_eq!(carry_all(world, courier), 1);
        world.pass(1_000);
    }
    assert!(format!("{:?}", world.ok("a", Request::OutboxWaits)).contains("another try, after 32"));
    assert_eq!(world.shard.stats().stuck_spaces, 1);
    world.pass(3_000);
    carry_all(world, courier);
    assert_eq!((world.status("a").stuck, world.pending("b").len()), (false, 1));
}

#[test]
fn new_partners_seldom_cost_a_read_and_no_old_one_is_taken_for_new() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    emit(world, "a", &["first"]);
    let row = world.outbox("a", "first");
    // Each is a new source, and by its bounce a new target.
    let meet = |world: &mut World, partners: std::ops::Range<usize>| {
        let reads = world.disk.reads.get();
        partners.for_each(|number| drop(world.deliver(&format!("s{number}"), "a", &row)));
        world.disk.reads.get() - reads
    };
    // Sixteen that cost a read pay for listing 64 old ones.
    for (first, paying) in [(0, 16), (200, 64)] {
        world.change_leader();
        assert!(meet(world, first..first + paying) > 0);
        // The list is a filter, which takes a few new ones for known.
        assert!(meet(world, first + paying..first + 200) <= 4);
    }
    world.change_leader();
    for step in 0..10 {
        meet(world, 400 + step * 16..400 + (step + 1) * 16);
        meet(world, step * 40..(step + 1) * 40);
    }
    assert_eq!(stored_rows(world, "a"), 1 + 560);
    emit(world, "a", &["s99"]);
    assert_eq!(stored_rows(world, "a"), 1 + 560 + 1);
}

#[test]
fn thousands_of_partners_are_listed_in_little_memory_and_none_is_forgotten_as_the_list_grows() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    emit(world, "a", &["first"]);
    let row = world.outbox("a", "first");
    world.shard.set_cache_bytes(48 << 10);
    // How many reads that took, and whether anything was new.
    let meet = |world: &mut World, partners: std::ops::Range<usize>| {
        let (seq, reads) = (world.status("a").seq, world.disk.reads.get());
        partners.for_each(|number| drop(world.deliver(&format!("s{number}"), "a", &row)));
        (world.disk.reads.get() - reads, world.status("a").seq > seq)
    };
    // Each gets a mark, and a counter for its bounce.
    assert!(matches!(meet(world, 0..3_000), (..1_200, true)));
    assert!(!meet(world, 0..3_000).1);
    world.change_leader();
    for step in 0..60 {
        assert!(meet(world, 3_000 + step * 16..3_000 + (step + 1) * 16).1);
        assert!(!meet(world, step * 50..(step + 1) * 50).1);
    }
}

#[test]
fn a_list_that_is_begun_in_an_edit_has_the_partners_that_the_edit_has_met() {
    use tidewell_model::request::{InjectedFault, Past};
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let past = Past { age: 0, events: 0, partners: 500, prefix: "t".into() };
    world.ok("a", Request::InjectFault(InjectedFault::Age(Box::new(past))));
    // It keeps the lists, and gives up the rows.
    world.shard.set_cache_bytes(12 << 10);
    (0..500).for_each(|number| emit(world, "a", &[&format!("t{number}")]));
    let second_rows =
        world.keys(Table::Queues, "a", 'o').into_iter().filter(|(_, key)| key.ends_with(&2u64.to_be_bytes()));
    assert_eq!(second_rows.count(), 500);
}

#[test]
fn a_send_to_its_own_space_joins_the_back_of_the_queue_with_its_sender_at_a_later_seq() {
    in_every_mode(|world| {
        world.install("a");
        let (sender, waiting) = (world.post("a").seq, world.post("a").seq);
        world.commit_wave("a", |wave| {
            wave.writes.push(write("doc", "1"));
            wave.handled.push(handled(sender, vec![send("a", letter("p", "1"))]));
        });
        let pending = world.pending("a");
        assert_eq!(Vec::from_iter(pending.iter().map(|event| event.seq)), [waiting, waiting + 2]);
        assert_eq!(pending[1].id.to_string(), format!("a~a~1-{}", leadership(1)));
        assert_eq!((stored_rows(world, "a"), world.status("a").pending_effects), (0, 0));
    });
}

#[test]
fn sends_to_their_own_space_beyond_its_budget_wait_and_no_later_one_overtakes_them() {
    for changes_leader in [false, true] {
        let (world, _) = &mut with_spaces(&["a"]);
        let emit = |world: &mut World, numbers: std::ops::Range<usize>| {
            world.pass(100);
            world.emit("a", numbers.map(|number| send("a", letter("p", &number.to_string()))).collect());
            stored_rows(world, "a")
        };
        assert_eq!((emit(world, 0..300), emit(world, 300..301)), (44, 45));
        // They have arrived, and the outbox has not heard.
        let rows = world.outbox("a", "a");
        world.deliver("a", "a", &rows);
        if changes_leader {
            world.change_leader();
        }
        assert_eq!(emit(world, 301..302), 46);
        world.drain("a", "a");
        assert_eq!(emit(world, 302..303), 0);
        let payloads = world.pending("a").into_iter().map(|event| event.payload.to_string());
        assert!(payloads.eq((0..303).map(|number| number.to_string())));
    }
}

#[test]
fn a_delivery_that_is_never_answered_frees_its_memory_and_keeps_its_rows() {
    let (world, courier) = &mut with_spaces(&["a", "b"]);
    emit(world, "a", &["b", "b"]);
    while !world.dispatch(courier).is_empty() {
        world.pass(3_000);
        courier.tick(world.now.mono);
        pass_on_acknowledgements(world, courier);
    }
    world.pass(2_000);
    assert_eq!((courier.weight(), stored_rows(world, "a")), (0, 2));
    // The first try has only one row.
    for taken in [1, 2] {
        carry_all(world, courier);
        assert_eq!(world.pending("b").len(), taken);
    }
}

#[test]
fn a_bad_block_in_the_rows_for_one_target_holds_up_no_other() {
    let (world, courier) = &mut with_spaces(&["a", "b", "c", "d"]);
    emit(world, "a", &["b", "c", "d"]);
    world.disk.unreadable = Some("a\0oc\0");
    world.change_leader();
    for _ in 0..3 {
        carry_all(world, courier);
        world.pass(500);
    }
    assert_eq!(["b", "c", "d"].map(|target| world.pending(target).len()), [1, 0, 1]);
    assert_eq!(world.status("a").unreadable.as_deref(), Some(r#"the effects for "c""#));
    assert!(world.read_errors > 0);
    world.disk.unreadable = None;
    carry_all(world, courier);
    assert_eq!((world.pending("c").len(), world.status("a").pending_effects), (1, 0));
}

#[test]
fn a_bad_block_where_a_target_has_no_rows_left_holds_up_none_of_its_new_ones() {
    let (world, courier) = &mut with_spaces(&["a", "b", "c"]);
    emit(world, "a", &["b", "c"]);
    let (_, key) = world.keys(Table::Queues, "a", 'o').remove(0);
    world.drain("a", "b");
    world.disk.tables.put(Table::Queues, &[&key[..], b"block"].concat(), b"");
    world.disk.unreadable = Some("block");
    world.change_leader();
    carry_all(world, courier);
    emit(world, "a", &["b"]);
    carry_all(world, courier);
    assert_eq!(["b", "c"].map(|target| world.pending(target).len()), [2, 1]);
}

#[test]
fn a_bad_block_in_one_partners_counter_or_mark_keeps_no_new_one_out() {
    for row in ["a\0sold", "a\0mold"] {
        let (world, courier) = &mut with_spaces(&["a", "old"]);
        // Enough of them for the space to list its partners.
        let new = Vec::from_iter((0..20).map(|number| format!("new{number}")));
        new.iter().for_each(|space| world.install(space));
        for (partners, unreadable) in [(&["old".into()][..], None), (&new, Some(row))] {
            world.disk.unreadable = unreadable;
            world.change_leader();
            for partner in partners {
                emit(world, partner, &["a"]);
                emit(world, "a", &[partner]);
            }
            while carry_all(world, courier) > 0 {}
        }
        assert_eq!(world.keys(Table::Data, "a", 'm').len(), 21);
        assert!(new.iter().all(|space| world.pending(space).len() == 1));
    }
}
