//! The tokens, writes and watches of a name's tenants, whatever the clocks say.

use std::sync::Arc;

use tidewell_model::backup::PinnedRead;
use tidewell_model::message::{Issued, ReadJob};
use tidewell_model::request::{Request, Response, Selection};
use tidewell_model::{Doubt, ErrorCode, Message, Tenant, UnixMs};
use tidewell_store::{Pins, serve};

use crate::keys::delete;
use crate::shorthand::*;
use crate::world::*;

const HOUR: u64 = 3_600_000;

pub fn admits(world: &mut World, tenant: Tenant, signed_at: UnixMs) -> bool {
    holds_for(world, Issued::Token(tenant, signed_at))
}

fn call_as(world: &mut World, issued: Issued, request: Request) -> Answer {
    let id = world.call_id();
    let call = Message::Call { id, space: name("a"), request, issued: Some(issued) };
    world.drive(|shard, context| shard.handle(context, CLIENT, call));
    world.replies.remove(&id.number).unwrap()
}

fn holds_for(world: &mut World, issued: Issued) -> bool {
    let answer = call_as(world, issued, Request::CheckIssued);
    answer.is_ok() || {
        assert_eq!(code_of(answer), ErrorCode::Unauthorized);
        false
    }
}

pub fn pass_name_on(world: &mut World) -> Tenant {
    delete(world, "a", &world.now.wall.to_string());
    world.pass(500);
    world.put("a", "doc", "2");
    world.status("a").tenant
}

#[test]
fn no_token_opens_another_tenant_whether_used_or_not_and_whatever_its_signers_clock() {
    in_every_mode(|world| {
        world.put("a", "doc", "1");
        let times @ [used, slightly_ahead, ..] = [HOUR, 2_500, 0, 2 * HOUR].map(|lead| world.now.wall + lead);
        assert!(admits(world, 0, used) && admits(world, 0, slightly_ahead) && !admits(world, 1, used));
        let [second, third] = [0; 2].map(|_| pass_name_on(world));
        for pause in [0, 3_000, 3 * HOUR] {
            world.jump(pause);
            for at in times.into_iter().chain([0]) {
                let admitted = [0, second, third, third + 1].map(|tenant| admits(world, tenant, at));
                assert_eq!(admitted, [false, false, true, false]);
            }
            world.change_leader();
        }
    });
}

#[test]
fn a_signer_that_stays_ahead_costs_no_read_or_write() {
    let world = &mut World::new(Mode::Warm);
    world.put("a", "doc", "1");
    for _ in 0..2 {
        let tenant = world.status("a").tenant;
        let before = (world.disk.reads.get(), world.disk.writes);
        (0..100).for_each(|seconds| assert!(admits(world, tenant, world.now.wall + 1_000 * seconds)));
        assert_eq!((world.disk.reads.get(), world.disk.writes), before);
        pass_name_on(world);
    }
}

#[test]
fn an_admins_request_that_first_arrives_after_a_deletion_misses_the_next_tenant() {
    in_every_mode(|world| {
        world.install("a");
        let next = pass_name_on(world);
        world.install("a");
        let seq = world.status("a").seq;
        for late in [post("1", Some("new"), 0), Request::Commit(commit(&[("doc", None)]))] {
            assert_eq!(code_of(call_as(world, Issued::For(0), late)), ErrorCode::WrongTenant);
        }
        let deletion = Request::Delete { tenant: Some(0), seen: seq, key: Some("new".into()) };
        assert_eq!(code_of(world.call("a", deletion)), ErrorCode::WrongTenant);
        assert_eq!(world.status("a").seq, seq);
        call_as(world, Issued::For(next), post("1", Some("new"), 0)).unwrap();
        assert_eq!(world.pending("a").len(), 1);
    });
}

#[test]
fn a_read_that_a_deletion_overtakes_sees_nothing_of_the_next_tenant() {
    let world = &mut World::new(Mode::Warm);
    let (min_seq, request) = (world.put("a", "doc", "1"), read(&["doc"]));
    let job = ReadJob {
        asker: CLIENT,
        id: world.call_id(),
        space: name("a"),
        request,
        min_seq,
        other_copies: Vec::new(),
    };
    pass_name_on(world);
    let first_page = PinnedRead::FirstDocs(Selection::Ids(vec![id("doc")]));
    let pinned = Pins::new(STORE).serve(&job, &first_page, Arc::new(world.disk.tables.clone()), world.now);
    for served in [serve(job, &world.disk, world.now), pinned] {
        let Message::Reply { result, .. } = served.message else { panic!("{served:?}") };
        assert_eq!(code_of(result), ErrorCode::NotFound);
    }
}

#[test]
fn deleting_a_former_tenant_again_ends_no_token_of_the_next() {
    let world = &mut World::new(Mode::Warm);
    delete(world, "a", "key");
    world.pass(500);
    let (seen, next) = (world.status("a").seq, world.status("a").tenant);
    let deletion_of = |tenant| Request::Delete { tenant: Some(tenant), seen, key: None };
    assert_eq!(world.ok("a", deletion_of(0)), Response::Deleted { next, is_complete: true });
    assert_eq!(code_of(world.call("a", deletion_of(next + 1))), ErrorCode::WrongTenant);
    assert!(next > 0 && admits(world, next, 0));
}

#[test]
fn a_deletion_under_a_fast_clock_ends_only_the_former_tenants_watches_and_tokens() {
    let world = &mut World::new(Mode::Warm);
    world.put("a", "doc", "1");
    world.now.wall += HOUR;
    delete(world, "a", "key");
    world.now.wall -= HOUR;
    world.change_leader();
    world.pass(500);
    assert!(delete(world, "a", "key"));
    let after = world.status("a");
    let watch = || Request::Watch { targets: Vec::new(), stamp: 1, seen: 0 };
    assert_eq!(code_of(call_as(world, Issued::For(0), watch())), ErrorCode::WrongTenant);
    let next = call_as(world, Issued::For(after.tenant), watch());
    assert!(matches!(next, Ok(Response::Watching(_, tenant)) if tenant == after.tenant));
    assert_eq!([0, after.tenant].map(|tenant| admits(world, tenant, world.now.wall)), [false, true]);
}

#[test]
fn a_leader_that_doubts_the_time_deletes_and_tells_the_tenants_apart() {
    for doubt in [Doubt { earlier: HOUR, ..Doubt::NONE }, Doubt { later: HOUR, ..Doubt::NONE }] {
        let world = &mut World::new(Mode::Warm);
        world.put("a", "doc", "1");
        let right = world.now.wall;
        (world.now.wall, world.now.doubt) = (right + doubt.earlier - doubt.later, doubt);
        let next = pass_name_on(world);
        for _ in ["in doubt", "sure again"] {
            for at in [right - HOUR, right, right + HOUR] {
                assert_eq!([0, next].map(|tenant| admits(world, tenant, at)), [false, true]);
            }
            (world.now.wall, world.now.doubt) = (right, Doubt::NONE);
        }
    }
}

#[test]
fn a_token_is_refused_as_a_former_tenants_from_the_start_of_a_deletion() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![send("b", letter("p", "1"))]);
        assert!(!delete(world, "a", "key"));
        for request in [read(&["doc"]), post("1", None, 0), Request::CheckIssued] {
            assert_eq!(code_of(call_as(world, Issued::Token(0, 0), request)), ErrorCode::Unauthorized);
        }
    });
}
