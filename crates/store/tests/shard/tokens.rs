//! Tokens of a deleted tenant, and its watches, when a clock is ahead.

use tidewell_model::message::Issued;
use tidewell_model::request::Request;
use tidewell_model::storage::Table;
use tidewell_model::{Doubt, ErrorCode, Message, UnixMs};

use crate::keys::delete;
use crate::shorthand::*;
use crate::world::*;

const HOUR: u64 = 3_600_000;

pub fn admits(world: &mut World, issued: UnixMs) -> bool {
    holds_for(world, Issued::At(issued))
}

fn check(world: &mut World, issued: Issued) -> Answer {
    let id = world.call_id();
    let call = Message::Call { id, space: name("a"), request: Request::CheckIssued, issued: Some(issued) };
    world.drive(|shard, context| shard.handle(context, CLIENT, call));
    world.replies.remove(&id.number).unwrap()
}

fn holds_for(world: &mut World, issued: Issued) -> bool {
    let answer = check(world, issued);
    answer.is_ok() || {
        assert_eq!(code_of(answer), ErrorCode::Unauthorized);
        false
    }
}

fn pass_name_on(world: &mut World) {
    delete(world, "a", &world.now.wall.to_string());
    world.pass(2_000);
    world.put("a", "doc", "2");
}

#[test]
fn a_token_that_was_shown_before_its_time_never_opens_the_next_tenant() {
    in_every_mode(|world| {
        world.put("a", "doc", "1");
        let [used, slightly_ahead, unused] = [HOUR, 2_500, 2 * HOUR].map(|lead| world.now.wall + lead);
        assert!(admits(world, used) && admits(world, slightly_ahead));
        pass_name_on(world);
        let next = world.now.wall + 1_000 + 3_000;
        world.pass(3_000);
        assert!(admits(world, next), "a signer may be a little ahead");
        assert!(!admits(world, unused));
        world.change_leader();
        world.jump(3 * HOUR);
        let minute_ahead = world.now.wall + 60_000;
        assert!(admits(world, minute_ahead) && admits(world, next));
        assert_eq!([used, slightly_ahead, unused].map(|token| admits(world, token)), [false; 3]);
    });
}

#[test]
fn a_signer_that_stays_ahead_leaves_few_rows() {
    let world = &mut World::new(Mode::Warm);
    world.put("a", "doc", "1");
    for _ in 0..100 {
        world.jump(1_000);
        assert!(admits(world, world.now.wall + 5_000));
    }
    assert_eq!(world.keys(Table::Data, "a", 'e').len(), 6);
}

#[test]
#[should_panic(expected = "known issue: a token that is first shown after its time opens the next tenant")]
fn known_issue_an_unused_token_from_a_clock_that_is_ahead() {
    let world = &mut World::new(Mode::Warm);
    world.put("a", "doc", "1");
    let token = world.now.wall + HOUR;
    pass_name_on(world);
    world.jump(HOUR);
    assert!(
        !admits(world, token),
        "known issue: a token that is first shown after its time opens the next tenant"
    );
}

/// The leader that begins it is an hour ahead, and its successor is right.
fn delete_under_a_fast_clock(world: &mut World) {
    world.now.wall += HOUR;
    delete(world, "a", "key");
    world.now.wall -= HOUR;
    world.change_leader();
    world.pass(2_000);
}

#[test]
fn no_clock_holds_up_a_deletion_or_decides_which_watches_it_ends() {
    let world = &mut World::new(Mode::Warm);
    let before = world.put("a", "doc", "1");
    delete_under_a_fast_clock(world);
    assert!(delete(world, "a", "key"));
    let after = world.status("a").seq;
    assert_eq!([before, after].map(|seq| holds_for(world, Issued::AtSeq(seq))), [false, true]);
}

#[test]
fn a_deletion_waits_while_its_leader_doubts_the_time() {
    let world = &mut World::new(Mode::Warm);
    let seen = world.put("a", "doc", "1");
    (world.now.wall, world.now.doubt.earlier) = (world.now.wall + HOUR, HOUR);
    let deletion = Request::Delete { seen, key: Some("key".into()) };
    assert_eq!(code_of(world.call("a", deletion)), ErrorCode::Unavailable);
    (world.now.wall, world.now.doubt) = (world.now.wall - HOUR, Doubt::NONE);
    pass_name_on(world);
    assert!(admits(world, world.now.wall));
}

#[test]
fn a_leader_that_may_be_behind_bars_no_token_for_good() {
    let world = &mut World::new(Mode::Warm);
    world.put("a", "doc", "1");
    pass_name_on(world);
    let fresh = world.now.wall;
    (world.now.wall, world.now.doubt.later) = (fresh - HOUR, HOUR);
    assert_eq!(code_of(check(world, Issued::At(fresh))), ErrorCode::Unavailable);
    (world.now.wall, world.now.doubt) = (fresh, Doubt::NONE);
    assert!(admits(world, fresh));
}

#[test]
fn a_slow_clock_in_a_doubt_locks_out_no_fresh_token_and_lets_in_no_former_one() {
    let world = &mut World::new(Mode::Warm);
    world.put("a", "doc", "1");
    let [old, ahead] = [0, 5_000].map(|lead| world.now.wall + lead);
    assert!(admits(world, old) && admits(world, ahead));
    pass_name_on(world);
    world.jump(10_000);
    world.now.doubt.earlier = HOUR;
    let fresh = world.now.wall;
    assert_eq!([old, ahead, fresh].map(|token| admits(world, token)), [false, false, true]);
    assert_eq!(code_of(check(world, Issued::At(fresh + HOUR))), ErrorCode::Unavailable);

    // The likeliest time is the wrong one now, so this token is from a signer that is ahead.
    (world.now.wall, world.now.doubt.earlier) = (fresh + HOUR, HOUR);
    assert!(admits(world, fresh + HOUR));
    (world.now.wall, world.now.doubt) = (fresh, Doubt::NONE);
    pass_name_on(world);
    world.jump(2 * HOUR);
    assert_eq!([fresh, fresh + HOUR].map(|token| admits(world, token)), [false; 2]);
}

#[test]
#[should_panic(expected = "known issue: a deletion under a fast clock bars fresh tokens")]
fn known_issue_fresh_tokens_after_a_deletion_under_a_fast_clock() {
    let world = &mut World::new(Mode::Warm);
    world.put("a", "doc", "1");
    delete_under_a_fast_clock(world);
    assert!(admits(world, world.now.wall), "known issue: a deletion under a fast clock bars fresh tokens");
}
