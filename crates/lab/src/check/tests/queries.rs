//! Queries and their watches. In the sound story the hot cell is absent until seq 3, then 7, and from seq 5 on a digest.

use super::*;
use crate::check::query::{Ending, Entries, Probe, Question, Report};

const FIRST: Via = Via::Update { after: None };
const WRONG: [Violation; 1] = [Violation::WrongQueryAnswer];

fn hot() -> Probe {
    Probe::Read(Step::Get(HOT.into()))
}

fn last_value() -> Cell {
    Some(run_digest(10, &[Some(7)]))
}

fn report(saw: &[Cell]) -> Report {
    Report { release: installation(1, 1), saw: saw.into(), user: None, ending: Ending::Return }
}

fn upgraded(saw: &[Cell]) -> Report {
    Report { release: installation(1, 2), ..report(saw) }
}

/// Ada's request lasts as long as the story, so any seq is in time.
fn asked(probes: &[Probe], via: Via, seq: Seq, report: Report) -> Story {
    let mut story = Story::sound();
    let question = Question { program: "a.0".into(), user: "ada".into(), probes: probes.into() };
    story.add("query", "one", Entry::Query { question, via, seq, report });
    story.record("query").sent = 0;
    story
}

#[test]
fn each_kind_of_read_must_give_the_state_at_the_answers_seq() {
    let entries = |parity, start: &str| {
        Probe::Entries(Entries { parity, starts_with: Some(start.into()), limit: 2, reverse: false })
    };
    let (empty, listed) = (Some(1), Some(mix(1, Some(7))));
    for via in [Via::Call, FIRST] {
        let found = |probe: &Probe, seq, cell| {
            asked(std::slice::from_ref(probe), via, seq, report(&[cell])).violations()
        };
        for (probe, before, after) in [
            (hot(), None, Some(7)),
            (Probe::Read(Step::List(Range::first(2, HOT))), empty, listed),
            (Probe::Read(Step::Get("@a.1/all".into())), empty, listed),
            (entries(1, "fi"), empty, listed),
            (Probe::Count(1), Some(0), Some(1)),
            (Probe::Sum(1), Some(0), Some(7)),
        ] {
            assert_eq!([found(&probe, 2, before), found(&probe, 3, after)], [[], []], "{probe:?}");
            assert_eq!([found(&probe, 3, before), found(&probe, 2, after)], [WRONG, WRONG], "{probe:?}");
        }
        for elsewhere in [entries(0, "fi"), entries(1, "s")] {
            assert_eq!(found(&elsewhere, 3, empty), []);
            assert_eq!(found(&elsewhere, 3, listed), WRONG);
        }
    }
}

#[test]
fn an_answer_from_two_states_is_found() {
    for seq in 1..6 {
        let torn = report(&[Some(7), Some(0)]);
        assert_eq!(asked(&[hot(), Probe::Count(1)], Via::Call, seq, torn).violations(), WRONG);
    }
}

#[test]
fn code_and_config_must_be_those_at_the_answers_seq() {
    let found = |seq, report| asked(&[Probe::Release], Via::Call, seq, report).violations();
    let [old, new, other] = [(1, 1), (1, 2), (2, 1)].map(|(config, code)| installation(config, code));
    assert_eq!([found(18, report(&[Some(old)])), found(19, upgraded(&[Some(new)]))], [[], []]);
    assert_eq!(found(19, report(&[Some(old)])), WRONG);
    assert_eq!(found(18, upgraded(&[Some(new)])), WRONG);
    assert_eq!(found(19, upgraded(&[Some(old)])), WRONG);
    assert_eq!(found(18, Report { release: other, ..report(&[Some(other)]) }), WRONG);
}

#[test]
fn an_answer_that_is_older_than_its_call_or_watch_is_found() {
    for via in [Via::Call, FIRST] {
        let mut story = asked(&[hot()], via, 2, report(&[None]));
        story.record("query").sent = story.record("commit").answered + 1;
        assert_eq!(story.violations(), [Violation::RealTimeOrder]);
    }
}

#[test]
fn an_answer_that_shows_what_has_not_committed_is_found() {
    assert_eq!(asked(&[hot()], Via::Call, 4, report(&[last_value()])).violations(), WRONG);
    let mut story = asked(&[hot()], Via::Call, 5, report(&[last_value()]));
    assert_eq!(story.clone().violations(), []);
    story.record("query").answered = story.record("post").sent - 1;
    assert_eq!(story.violations(), [Violation::RealTimeOrder]);
}

#[test]
fn a_watch_that_goes_back_is_found() {
    let found =
        |after| asked(&[hot()], Via::Update { after: Some(after) }, 3, report(&[Some(7)])).violations();
    assert_eq!(found(2), []);
    assert_eq!([found(3), found(5)], [[Violation::WatchWentBack]; 2]);
}

#[test]
fn a_watch_that_misses_the_last_write_or_deploy_is_found() {
    let found = |report| asked(&[hot()], Via::LastUpdate, 21, report).violations();
    assert_eq!(found(upgraded(&[last_value()])), []);
    assert_eq!(found(upgraded(&[Some(7)])), [Violation::WatchLeftBehind]);
    assert_eq!(found(report(&[last_value()])), [Violation::WatchLeftBehind]);
}

/// The fewest reads of the hot cell at seq 3 that take a query's digest from `saw` to one that fits.
fn reads_until(saw: &[Cell], fits: fn(u32) -> bool) -> (Vec<Probe>, Vec<Cell>) {
    let (mut probes, mut saw) = (Vec::new(), saw.to_vec());
    while !fits(saw.iter().copied().fold(1, mix)) {
        probes.push(hot());
        saw.push(Some(7));
    }
    (probes, saw)
}

#[test]
fn another_users_result_or_error_is_found() {
    let (reads, saw) = reads_until(&[Some(b'a'.into())], |digest| digest % 3 == 0);
    for ending in [Ending::Return, Ending::Reject, Ending::Throw] {
        let probes = [&[Probe::MaybeUser], &reads[..], &[Probe::MaybeEnd(ending), hot()]].concat();
        let found = |user: &str, ending| {
            asked(&probes, FIRST, 3, Report { user: Some(user.into()), ending, ..report(&saw) }).violations()
        };
        assert_eq!(found("ada", ending), []);
        assert_eq!(found("bob", ending), [Violation::OtherUsersAnswer]);
        assert_eq!(found("ada", if ending == Ending::Throw { Ending::Return } else { Ending::Throw }), WRONG);
    }
}

#[test]
fn a_result_for_all_users_is_right_only_on_a_state_where_the_user_is_not_read() {
    let (mut probes, saw) = reads_until(&[], |digest| digest % 2 == 0);
    probes.push(Probe::MaybeUser);
    assert_eq!(asked(&probes, Via::Call, 3, report(&saw)).violations(), []);
    assert_eq!(asked(&probes[1..], Via::Call, 3, report(&saw[1..])).violations(), WRONG);
}

#[test]
fn a_restore_excuses_only_the_answers_that_it_overlaps() {
    for (sent, expected) in [(1_001, &[][..]), (1_003, &[Violation::WatchLeftBehind])] {
        let mut story = asked(&[hot()], Via::LastUpdate, 21, upgraded(&[Some(8)]));
        (story.record("query").sent, story.record("query").answered) = (sent, 1_004);
        story.0.push(("", Record { space: "".into(), sent: 1_000, answered: 1_002, entry: Entry::Restored }));
        assert_eq!(story.violations(), expected);
    }
}

#[test]
fn a_full_space_must_answer_queries() {
    finds(Violation::UnexpectedAnswer, |story| {
        let request = "POST /v1/spaces/one/programs/a.0/queries/probe".into();
        story.add("", "one", Entry::Surprise { request, code: SPACE_FULL.into(), answer: String::new() });
        story.add("limit", "", Entry::SizesLimited);
        story.record("limit").sent = 0;
    });
}
