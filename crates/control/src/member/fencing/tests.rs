use tidewell_model::Message;
use tidewell_model::cluster::{CONTROL_GROUP, ClusterMessage, NodeInfo, Question, Role};
use tidewell_model::routing::Route;

use super::*;
use crate::atlas::{Atlas, Delta, Entry};
use crate::protocol::{Activity, Holding, ToForeman};
use crate::salvage::tests::{copy_of, store};

const LOW: Ground = Ground::Hashes(0, 99);
const HIGH: Ground = Ground::Hashes(100, u64::MAX);

fn map() -> Atlas {
    crate::genesis::lay_out(&["a", "b", "c"].map(store), Some(ClusterId::of_a_new_cluster(1)))
}

fn holding(name: &str, held: &[Ground]) -> Member {
    let mut member = Member::new(store(name), 0, map(), true, 1);
    member.note_held(held.to_vec());
    member
}

fn emptied(name: &str) -> Member {
    let mut member = Member::new(store(name), 0, Atlas::default(), false, 2);
    member.learn(map().news_for(0));
    member
}

fn tell(member: &mut Member, message: &ToMember) {
    member.receive(0, member.info.id(), &postcard::to_stdvec(message).unwrap());
}

fn heir(name: &str, stamp: u64, lost: &[&str], ground: Ground) -> Member {
    let (mut heir, lost) =
        (holding(name, &[ground]), lost.iter().map(|it| (store(it).id(), ground)).collect());
    heir.note_wall_time(stamp as UnixMs);
    tell(&mut heir, &ToMember::Fence { stamp, lost, once_saved: ToForeman::Fenced(stamp) });
    heir
}

fn admit(member: &mut Member) {
    tell(member, &ToMember::Admitted { boot: member.boot, map_version: GENESIS_VERSION });
}

/// Whether a second handshake succeeds, and both still run.
fn meet(one: &mut Member, other: &mut Member) -> bool {
    let shown = |member: &Member| Badge::from_bytes(&member.badge().to_bytes()).unwrap();
    let (first, second) = (shown(one), shown(other));
    one.shown(other.info.id(), &second);
    other.shown(one.info.id(), &first);
    let objection = one.badge().objection_to(one.info.id(), other.info.id(), &shown(other));
    objection.is_none() && !one.is_fenced() && !other.is_fenced()
}

#[test]
fn a_fence_is_saved_before_it_is_shown_or_the_takeover_goes_on() {
    let actions = heir("a", 1, &["b"], LOW).take_actions();
    assert!(matches!(actions[..], [.., MemberAction::Save, MemberAction::Badge(_), MemberAction::Send(..)]));
}

#[test]
fn a_fence_stops_a_named_store_only_for_a_copy_on_its_ground() {
    let cases = [
        (LOW, LOW, true),
        (LOW, Ground::Hashes(99, 500), true),
        (LOW, HIGH, false),
        (Ground::Control, HIGH, true),
    ];
    for (taken, held, stops) in cases {
        let (mut heir, mut named) = (heir("a", 1, &["b"], taken), holding("b", &[held]));
        assert_eq!((meet(&mut heir, &mut named), named.is_fenced()), (!stops, stops));
        assert!(meet(&mut heir, &mut holding("c", &[held])));
    }
}

#[test]
fn a_store_that_has_yet_to_look_at_its_copies_is_neither_stopped_nor_let_in() {
    for (held, stops) in [(LOW, true), (HIGH, false)] {
        let (mut heir, mut named) = (heir("a", 1, &["b"], LOW), Member::new(store("b"), 0, map(), true, 1));
        assert!(!meet(&mut heir, &mut named) && !named.is_fenced());
        named.note_held(vec![held]);
        assert_eq!((meet(&mut heir, &mut named), named.is_fenced()), (!stops, stops));
    }
}

#[test]
fn the_fence_of_an_heir_that_was_cut_off_spares_a_store_that_has_since_got_other_copies() {
    for ground in [LOW, Ground::Control] {
        let mut named = emptied("b");
        assert!(meet(&mut heir("c", 2, &["b"], HIGH), &mut named));
        named.note_held(vec![HIGH]);
        assert!(meet(&mut heir("a", 1, &["b"], ground), &mut named));
    }
}

#[test]
fn an_heir_that_was_itself_given_up_stops_nobody() {
    let (mut first, mut second, mut named) =
        (heir("a", 1, &["b"], LOW), heir("c", 2, &["a", "b"], LOW), emptied("b"));
    assert!(meet(&mut second, &mut named));
    named.note_held(vec![LOW]);
    assert!(!meet(&mut first, &mut named) && !meet(&mut first, &mut second));
    assert!(first.is_fenced() && meet(&mut second, &mut named));
}

#[test]
fn of_two_heirs_that_have_fenced_each_other_the_earlier_stops() {
    for (early, late) in [("a", "b"), ("b", "a")] {
        let [mut first, mut second] = [(early, late, 1), (late, early, 2)].map(|(name, other, at)| {
            let mut heir = holding(name, &[LOW]);
            heir.note_wall_time(at);
            heir.make_fences(store(name).id().0, &[other, "c"].map(|it| (store(it).id(), LOW)));
            heir
        });
        assert!(!meet(&mut first, &mut second));
        assert_eq!([first.is_fenced(), second.is_fenced()], [true, false]);
    }
}

#[test]
fn a_fast_clock_gives_an_heir_that_was_given_up_no_say_over_another_heirs_stores() {
    let (mut given_up, mut named) = (heir("a", 9, &["b"], LOW), emptied("b"));
    assert!(meet(&mut heir("c", 2, &["a", "b"], LOW), &mut named));
    named.note_held(vec![LOW]);
    assert!(!meet(&mut given_up, &mut named) && !named.is_fenced());
}

#[test]
fn a_repeated_request_makes_no_second_fence() {
    let mut heir = heir("a", 1, &["b"], LOW);
    heir.note_wall_time(2);
    heir.make_fences(1, &[(store("b").id(), LOW)]);
    assert_eq!(heir.atlas.fences.len(), 1);
}

/// A handshake takes 1 MiB.
#[test]
fn a_badge_stays_small_when_many_heirs_have_each_fenced_many_stores() {
    let one = heir("a", 1, &["b"], LOW).atlas.fences.pop_first().unwrap();
    let fence = |stamp: u64, named: u64| Fence {
        store: store(&format!("store-{named}")),
        stamp,
        ground: vec![Ground::Hashes(stamp, u64::MAX - u64::from((stamp, named) == (7, 7)))],
        ..one.clone()
    };
    let fences = (0..200).flat_map(|stamp| (0..200).map(move |named| (stamp, named)));
    let badge =
        Badge { fences: fences.map(|(stamp, named)| fence(stamp, named)).collect(), ..Badge::default() };
    let bytes = badge.to_bytes();
    assert!(bytes.len() < 64 << 10, "{}", bytes.len());
    assert!(Badge::from_bytes(&bytes).unwrap() == badge);
}

/// Both takeovers begin the same generation, so only the stamp tells their histories apart.
#[test]
fn an_heir_from_a_snapshot_stops_a_store_that_has_followed_its_first_takeover() {
    let mut named = emptied("b");
    assert!(meet(&mut heir("a", 1, &["b"], LOW), &mut named));
    named.note_held(vec![LOW]);
    assert!(!meet(&mut heir("a", 2, &["b"], LOW), &mut named) && named.is_fenced());
}

#[test]
fn a_fence_in_the_map_stops_a_store_that_another_controller_has_admitted() {
    for is_admitted in [false, true] {
        let mut named = emptied("b");
        if is_admitted {
            admit(&mut named);
        }
        let fence = heir("a", 1, &["b"], Ground::Control).atlas.fences.pop_first().unwrap();
        named.learn(Some(Delta { since: 1, entries: vec![(2, Entry::Fence(fence))] }));
        assert_eq!((named.is_fenced(), named.badge().has_fences()), (is_admitted, !is_admitted));
    }
}

/// From what it has last saved.
fn restarted(mut member: Member) -> Member {
    assert!(member.take_actions().iter().any(|it| matches!(it, MemberAction::Save)));
    let saved = Atlas::from_bytes(&member.atlas.to_bytes()).unwrap();
    let mut member = Member::new(member.info, 0, saved, false, 3);
    member.note_held(Vec::new());
    member
}

#[test]
fn an_emptied_store_may_restart_before_a_slow_heir_tells_it_unless_a_controller_has_admitted_it() {
    for is_admitted in [false, true] {
        let mut named = emptied("b");
        named.learn(Some(Delta { since: 1, entries: vec![(2, Entry::Control(map().control().to_vec()))] }));
        named = restarted(named);
        if is_admitted {
            admit(&mut named);
            named.tick(0, Activity::default);
            named = restarted(named);
        }
        let links = meet(&mut heir("a", 1, &["b"], Ground::Control), &mut named);
        assert_eq!((links, named.is_fenced()), (!is_admitted, is_admitted));
    }
}

#[test]
fn a_founder_that_restarts_holds_the_control_groups_ground_although_nobody_has_admitted_it() {
    let mut founder = restarted(emptied("b"));
    assert!(!meet(&mut heir("a", 1, &["b"], Ground::Control), &mut founder) && founder.is_fenced());
}

#[test]
fn the_map_and_the_label_stay_small_when_many_heirs_have_each_fenced_many_stores() {
    let mut member = heir("a", 1, &["b"], LOW);
    let one = member.atlas.fences.pop_first().unwrap();
    for (stamp, named) in (0..16).flat_map(|stamp| (0..32).map(move |named| (stamp, named))) {
        member.atlas.fences.insert(Fence { store: store(&format!("store-{named}")), stamp, ..one.clone() });
    }
    let (map, label) = (member.atlas.to_bytes(), serde_json::to_string(&member.allegiance()).unwrap());
    assert!(map.len() < 4 << 10 && label.len() < 8 << 10, "{} {}", map.len(), label.len());
    assert!(Atlas::from_bytes(&map).unwrap() == member.atlas);
    assert!(serde_json::from_str::<Allegiance>(&label).unwrap() == member.allegiance());
}

/// Only a fence tells the timekeepers to do without its clock.
#[test]
fn the_last_store_of_a_shard_with_no_copy_gets_one_fence_which_does_not_stop_it() {
    let mut survivor = holding("a", &[]);
    for (run, accepts_loss) in [false, true, true].into_iter().enumerate() {
        let (now, route) = (run as Millis * 2_000, map().route(1).unwrap().clone());
        survivor.ask(now, 1, Question::Recover { lost: vec![store("c").name], accepts_loss, revision: None });
        let control = Holding { leads: true, ..copy_of(&Route { shard: CONTROL_GROUP, ..route }) };
        survivor.surveyed(store("a").id(), vec![control]);
        survivor.conclude_salvage(now + 2_000);
        for action in survivor.take_actions() {
            if let MemberAction::Send(to, Message::Cluster(ClusterMessage::ToMember(bytes))) = action {
                assert_eq!(to, store("a").id());
                survivor.receive(now, to, &bytes);
            }
        }
        let expected = Vec::from_iter(accepts_loss.then(|| store("c").id()));
        assert_eq!(Vec::from_iter(survivor.atlas.fenced_stores()), expected);
    }
    assert!(meet(&mut survivor, &mut holding("c", &[LOW, HIGH])));
}

fn pass_on(from: &mut Member, to: &mut Member) {
    for action in from.take_actions() {
        if let MemberAction::Send(node, Message::Cluster(ClusterMessage::ToMember(bytes))) = action
            && node == to.info.id()
        {
            to.receive(0, from.info.id(), &bytes);
        }
    }
}

#[test]
fn an_executor_refuses_a_named_store_until_an_admitted_one_lacks_the_fence() {
    for (is_restored, is_admitted) in [(false, true), (true, false), (true, true)] {
        let mut executor = Member::new(NodeInfo { role: Role::Executor, ..store("x") }, 0, map(), false, 1);
        let (mut survivor, mut named) = (heir("a", 1, &["b"], LOW), holding("b", &[LOW]));
        assert!(meet(&mut survivor, &mut executor));
        if is_restored {
            survivor = holding("a", &[LOW]);
            assert!(meet(&mut survivor, &mut executor) && !survivor.badge().has_fences());
        }
        if is_admitted {
            admit(&mut survivor);
        }
        assert!(!meet(&mut executor, &mut named) && !named.is_fenced());
        for round in 0..40 {
            executor.tick(round * SEEK_EVERY, Activity::default);
            pass_on(&mut executor, &mut survivor);
            pass_on(&mut survivor, &mut executor);
        }
        assert_eq!(meet(&mut executor, &mut named), is_restored && is_admitted);
    }
}

#[test]
fn an_executor_keeps_its_fence_against_a_store_that_has_never_heard_of_it() {
    let mut executor = Member::new(NodeInfo { role: Role::Executor, ..store("x") }, 0, map(), false, 1);
    let (mut named, mut cut_off) = (holding("b", &[LOW]), holding("c", &[HIGH]));
    admit(&mut cut_off);
    assert!(meet(&mut heir("a", 1, &["b"], LOW), &mut executor));
    // It has witnessed another.
    cut_off.make_fences(2, &[(store("b").id(), HIGH)]);
    assert!(meet(&mut cut_off, &mut named));
    for round in 0..40 {
        assert!(meet(&mut executor, &mut cut_off) && !meet(&mut executor, &mut named));
        executor.tick(round * SEEK_EVERY, Activity::default);
        pass_on(&mut executor, &mut cut_off);
        pass_on(&mut cut_off, &mut executor);
    }
}

/// Both files are a survivor's, which 0.3.0 wrote after it had gone on without `node-2`.
#[test]
fn a_fence_of_format_3_holds_against_the_whole_store_from_the_map_or_the_label_alone() {
    let saved = Atlas::from_bytes(include_bytes!("../../../tests/format-3/map")).unwrap();
    let from_map = Member::new(store("node-1"), 0, saved.clone(), true, 1);
    let mut from_label = Member::new(store("node-1"), 0, Atlas::default(), true, 1);
    from_label.recall(serde_json::from_str(include_str!("../../../tests/format-3/allegiance")).unwrap());
    assert_eq!(from_map.allegiance(), from_label.allegiance());
    assert_eq!(Atlas::from_bytes(&saved.to_bytes()).unwrap(), saved);
    for mut survivor in [from_map, from_label] {
        let mut named = Member::new(store("node-2"), 0, Atlas::default(), true, 1);
        assert!(!meet(&mut survivor, &mut named) && named.is_fenced());
    }
}
