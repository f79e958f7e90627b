//! What a deletion leaves, whichever leaders carry it out.

use tidewell_model::ErrorCode;
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;

use crate::shorthand::*;
use crate::world::*;

#[test]
fn a_deletion_waits_for_the_outbox_and_leaves_only_a_tombstone_through_any_change_of_leader() {
    in_every_mode(|world| {
        ["gone", "b"].into_iter().for_each(|space| world.install(space));
        world.put("b", "doc", "1");
        for batch in 0..10 {
            let ids = Vec::from_iter((0..500).map(|n| format!("doc/{batch}/{n}")));
            let writes = Vec::from_iter(ids.iter().map(|id| (id.as_str(), Some("\"private\""))));
            world.ok("gone", Request::Commit(commit(&writes)));
        }
        world.emit("gone", vec![send("b", letter("p", "1")), send_later("\"private\"", 500, Some("k"))]);
        world.ok("gone", post("\"private\"", Some("key"), 0));
        let seen = world.status("gone").seq;
        let delete = || Request::Delete { tenant: None, seen, key: None };

        for pause in [0, 10, 10, 20, 2_000] {
            assert!(matches!(world.ok("gone", delete()), Response::Deleted { is_complete: false, .. }));
            assert_eq!(code_of(world.call("gone", read(&["doc/9/1"]))), ErrorCode::NotFound);
            world.change_leader();
            world.pass(pause);
        }
        assert_eq!(world.outbox("gone", "b").len(), 1, "the timer must not fire");
        world.drain("gone", "b");
        world.pass(200);
        assert!(matches!(world.ok("gone", delete()), Response::Deleted { is_complete: true, .. }));

        let own = world.disk.tables.0.keys().filter(|(_, key)| key[8..].starts_with(b"gone\0"));
        let left = Vec::from_iter(own.map(|(table, key)| (*table, key.get(13).copied())));
        // The hot row, the deletion, the periods, the last timer's number, and the account for its last holder's usage.
        let header = [None, Some(1), Some(3), Some(4), Some(7)].map(|tag| (Table::Spaces, tag));
        let of_key = (world.aging_keys("gone", 'f')[0].0, Some(b'f'));
        assert_eq!(
            left,
            [
                &header[..],
                &[(Table::Data, Some(b'D')), (Table::Data, Some(b's')), (Table::History, Some(b'p')), of_key]
            ]
            .concat()
        );
        assert_eq!(world.get("b", "doc").as_deref(), Some("1"));

        assert!(world.put("gone", "doc", "2") > seen);
        assert!(matches!(world.ok("gone", delete()), Response::Deleted { is_complete: true, .. }));
        assert_eq!(world.get("gone", "doc").as_deref(), Some("2"), "a late copy spares the next tenant");
    });
}

#[test]
fn a_deletion_that_saw_an_empty_space_spares_its_next_tenant() {
    in_every_mode(|world| {
        // At first the name has never been used, and then it has a tombstone.
        for key in ["first", "second"] {
            let late = Request::Delete {
                tenant: None,
                seen: world.status("a").seq,
                key: Some(format!("late {key}").into()),
            };
            world.put("a", "doc", "1");
            world.change_leader();
            assert_eq!(code_of(world.call("a", late)), ErrorCode::VersionMismatch);
            assert!(!world.status("a").is_being_deleted);
            assert!(!crate::keys::delete(world, "a", key));
            world.pass(5_000);
            assert!(crate::keys::delete(world, "a", key));
        }
    });
}
