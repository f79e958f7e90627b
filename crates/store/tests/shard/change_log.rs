//! The change log, as its scribe writes it and a consumer reads it.

use std::sync::Arc;

use tidewell_model::backup::{PutBack, RestoreStep};
use tidewell_model::change_feed::records::{Kind, Record};
use tidewell_model::change_feed::{Ask, ChangeFeed, Conditions, Stride, Track};
use tidewell_model::era::Era;
use tidewell_model::message::ReadJob;
use tidewell_model::request::{Request, Response};
use tidewell_model::settings::Settings;
use tidewell_model::storage::{HashRange, Table};
use tidewell_model::version::SEVENTH;
use tidewell_model::{Message, NodeId};
use tidewell_store::{Scribe, serve};

use crate::world::*;

/// With a feed of the spaces that start with `t-`.
fn world() -> World {
    let mut world = World::new(Mode::Warm);
    world.drive(|shard, context| shard.raise_version(context, SEVENTH));
    set_feeds(&mut world, 1, &[("all", 1, "t-")]);
    world.disk.annexes.clear();
    world
}

/// As a gateway tells them, before it confirms a change or makes a cursor.
fn set_feeds(world: &mut World, revision: u64, feeds: &[(&str, u64, &str)]) {
    let mut settings = Settings::default();
    for &(name, id, prefix) in feeds {
        settings.set(name, Some(&ChangeFeed { id, prefix: prefix.into(), keep: 60_000 }));
    }
    let settle =
        Message::Settle { id: world.call_id(), hash: 0, settings: Arc::new(settings.at_revision(revision)) };
    world.drive(|shard, context| shard.handle(context, NodeId(9), settle));
}

/// One stride, which ends with its first row or document. `None` if the track is astray.
fn stride(world: &mut World, track: &mut Track) -> Option<Vec<String>> {
    stride_with(world, track, false)
}

fn write_log(world: &mut World) {
    let (mut scribe, _) = Scribe::open(&world.disk, HashRange::ALL, leadership(world.route.term), 0);
    scribe.hear(world.shard.change_log_terms());
    std::mem::take(&mut world.disk.annexes).iter().for_each(|it| scribe.append(&mut world.disk, it, 0));
}

fn stride_with(world: &mut World, track: &mut Track, is_hasty: bool) -> Option<Vec<String>> {
    write_log(world);
    let conditions = Some(Conditions { revision: 1, feed: ("all".into(), 1), most_weight: usize::MAX });
    let ask = Box::new(Ask { prefix: "t-".into(), track: track.clone(), weight: 1, is_hasty, conditions });
    let request = Request::Changes(ask, Some((HashRange::ALL, Era::of(world.route.generation))));
    let job = ReadJob::on_this_copy(NodeId(9), world.call_id(), None, request);
    let Message::Reply { result: Ok(Response::Changes(stride)), .. } =
        serve(job, &world.disk, world.now).message
    else {
        return Some(vec!["Refused".into()]);
    };
    if *stride == Stride::Unsure {
        return Some(vec!["Unsure".into()]);
    }
    let Stride::Taken { records, mut tracks, .. } = *stride else { return None };
    *track = tracks.remove(0).0;
    let describe = |record: Record<'_>| {
        let ids = Vec::from_iter(record.docs().map(|doc| doc.unwrap().id));
        (record.subject.kind == Kind::Reset || !ids.is_empty())
            .then(|| format!("{:?} {ids:?}", record.subject.kind))
    };
    Some(Record::all_in(&records).filter_map(|record| describe(record.unwrap())).collect())
}

/// The first records that ten strides give, up to `most`.
fn strides(world: &mut World, track: &mut Track, most: usize) -> String {
    let records = (0..10).flat_map(|_| stride(world, track).unwrap());
    Vec::from_iter(records.take(most)).join(", ").replace('"', "")
}

#[test]
fn a_space_that_no_feed_covers_adds_nothing() {
    let world = &mut world();
    world.put("other", "a", "1");
    assert!(world.disk.annexes.is_empty());
    world.put("t-1", "a", "1");
    assert_eq!(world.disk.annexes.len(), 1);
}

#[test]
fn a_consumer_that_has_been_shown_a_seq_which_was_rolled_back_begins_again() {
    let (world, track) = (&mut world(), &mut Track::unread(HashRange::ALL, None, false));
    world.install("t-1");
    ["a", "b"].into_iter().for_each(|id| _ = world.put("t-1", id, "1"));
    stride(world, &mut track.clone());
    let (snapshot, start) = (world.disk.clone(), Era::after(world.route.term).start());
    (world.route.term, world.route.generation) = (start, start);
    world.change_leader();
    // Its seq leaps, and no document changes.
    world.post("t-1");
    assert_eq!(strides(world, track, 1), "State [a]");
    world.disk = snapshot;
    world.change_leader();
    assert_eq!(stride(world, track), None);
}

#[test]
fn a_space_that_is_restored_while_its_state_is_being_read_is_waited_for_and_comes_again() {
    let (world, track) = (&mut world(), &mut Track::unread(HashRange::ALL, None, false));
    ["a", "b", "c"].into_iter().for_each(|id| _ = world.put("t-1", id, "1"));
    assert_eq!(strides(world, track, 1), "State [a]");
    let step = |world: &mut World, step| world.ok("t-1", Request::Restore(7, RestoreStep::PutBack(step)));
    step(world, PutBack::Close);
    let documents = vec![("b".parse().unwrap(), tidewell_model::Json::NULL)];
    step(world, PutBack::Documents { after: None, documents, is_last: true });
    let late = &mut Track::unread(HashRange::ALL, None, false);
    assert_eq!([strides(world, track, 1), strides(world, late, 1)], ["Refused"; 2]);
    step(world, PutBack::Open);
    assert_eq!(strides(world, track, 10), "Reset [], State [b]");
    assert_eq!(strides(world, late, 10), "State [b]");
}

#[test]
fn a_hasty_ask_gets_only_rows_of_the_log_and_a_copy_that_is_behind_resets_nothing() {
    let (world, track) = (&mut world(), &mut Track::unread(HashRange::ALL, None, false));
    let hasty = |world: &mut World, track: &mut Track| stride_with(world, track, true).unwrap().concat();
    world.put("t-1", "a", "1");
    assert_eq!(hasty(world, track), "Unsure");
    assert_eq!(strides(world, track, 10), "State [a]");
    let behind = world.disk.clone();
    world.put("t-1", "b", "1");
    assert_eq!(hasty(world, track), r#"Commit ["b"]"#);
    world.disk = behind;
    assert_eq!(hasty(world, track), "Unsure");
    assert_eq!(stride(world, track), None);
}

#[test]
fn a_consumer_whose_state_was_never_logged_and_is_rolled_back_begins_again() {
    let (world, track) = (&mut World::new(Mode::Warm), &mut Track::unread(HashRange::ALL, None, false));
    world.drive(|shard, context| shard.raise_version(context, SEVENTH));
    set_feeds(world, 2, &[("audit", 2, "audit-")]);
    world.put("audit-1", "a", "1");
    write_log(world);
    let snapshot = world.disk.clone();
    world.put("t-1", "lost", "1");
    let both = [("audit", 2, "audit-"), ("all", 1, "t-")];
    set_feeds(world, 3, &both);
    assert_eq!(strides(world, track, 9), "State [lost]");
    world.disk = snapshot;
    world.route.term += 1;
    world.change_leader();
    set_feeds(world, 3, &both);
    assert_eq!(stride(world, track), None);
}

#[test]
fn an_ask_that_older_settings_allowed_gets_nothing_once_its_feed_has_been_removed_or_added_anew() {
    for later in [&[("mirror", 2, "")][..], &[("mirror", 2, ""), ("all", 3, "t-partner")], &[]] {
        let (world, track) = (&mut world(), &mut Track::unread(HashRange::ALL, None, false));
        set_feeds(world, 2, &[("all", 1, "t-"), ("mirror", 2, "")]);
        world.put("t-rival", "open", "1");
        assert_eq!(strides(world, track, 9), "State [open]");
        set_feeds(world, 3, later);
        world.put("t-rival", "secret", "1");
        assert_eq!(stride_with(world, track, true).unwrap(), ["Unsure"]);
        assert_eq!(stride(world, track), None);
        assert_eq!(stride(world, &mut Track::unread(HashRange::ALL, None, false)), None);
    }
}

#[test]
fn a_space_that_is_being_restored_or_has_a_malformed_document_holds_up_no_other() {
    let (world, track) = (&mut world(), &mut Track::unread(HashRange::ALL, None, true));
    let mut spaces = ["t-1", "t-2", "t-3", "t-4"];
    spaces.sort_by_key(|it| tidewell_model::ids::hash_of_name(it));
    let [closed, damaged, sound, _] = spaces;
    for (space, id) in [(closed, "a"), (damaged, "b"), (damaged, "spoilt"), (sound, "c")] {
        world.put(space, id, "1");
    }
    let step = |world: &mut World, step| world.ok(closed, Request::Restore(7, RestoreStep::PutBack(step)));
    step(world, PutBack::Close);
    let rows = &mut world.disk.tables.0;
    let (key, row) =
        rows.iter().find(|((table, key), _)| *table == Table::Data && holds(key, b"spoilt")).unwrap();
    let (key, row) = (key.clone(), row.clone());
    rows.insert(key.clone(), row.slice(..1));
    assert_eq!(strides(world, track, 5), "Reset [], State [b], Reset [], State [c], Refused");
    world.disk.tables.0.insert(key, row);
    assert_eq!(strides(world, track, 2), "State [spoilt], Refused");
    step(world, PutBack::Open);
    assert_eq!(strides(world, track, 9), "Reset [], State [a]");
}
