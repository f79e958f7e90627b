//! One small history that keeps every promise, and each way of breaking it.

mod queries;

use std::collections::BTreeMap;

use tidewell_model::Seq;

use super::history::*;
use super::script::*;
use super::{Violation, check};

const HOT: &str = "a/cell/hot/0";
const WATCHED: &str = "a/cell/watched/0";

/// Entries by name, one after another in time.
#[derive(Clone)]
struct Story(Vec<(&'static str, Record)>);

fn script(tag: Tag, steps: Vec<Step>, end: End) -> Script {
    Script { tag, steps, end }
}

fn send(tag: Tag, change: impl FnOnce(&mut Send)) -> Step {
    let mut send = Send::at_once("two", "a.0", script(tag, vec![], End::Return));
    change(&mut send);
    Step::Send(send.into())
}

fn post(script: Script, seq: Seq, outcome: Outcome) -> Entry {
    let answer = Accepted { id: format!("one-{seq}").into(), seq, outcome };
    Entry::Post { program: "a.0".into(), script, answer: Some(answer) }
}

fn commit(tag: Tag, expect: &[(&str, Seq)], id: &str, answer: CommitAnswer) -> Entry {
    let expect = expect.iter().map(|&(id, version)| (id.into(), version)).collect();
    Entry::Commit {
        commit: Commit { tag, expect, writes: BTreeMap::from([(id.into(), Some(7))]), skips_triggers: false },
        answer,
    }
}

fn read(seq: Seq, id: &str, version: Seq, value: u32) -> Entry {
    let docs = vec![SeenDoc(id.into(), version, Some(value))];
    Entry::Read { selection: Selection::Ids(vec![id.into()]), seq, docs }
}

fn failure(id: &str, tag: Tag, code: &str) -> Failure {
    Failure {
        id: id.into(),
        tag: Some(tag),
        code: code.into(),
        message: String::new(),
        gap: None,
        failed_at: 0,
    }
}

fn attempt(tag: Tag, key: &str, answer: Option<u32>) -> Entry {
    Entry::Attempt(Attempt {
        tag,
        stamp: run_digest(40, &[]),
        key: key.into(),
        secret: Some("second".into()),
        path: "".into(),
        answer,
        is_refusal: false,
    })
}

fn upgrade(from: u32, to: u32, answer: CommitAnswer) -> Entry {
    Entry::Upgrade { upgrade: Upgrade { room: "a".into(), from, to }, answer }
}

impl Story {
    fn sound() -> Self {
        let mut story = Self(Vec::new());
        let deploy =
            |program: &str, seq| Entry::Deploy { program: program.into(), release: 1, seq: Some(seq) };
        story.add("deploy", "one", deploy("a.0", 1));
        story.add("", "one", deploy("a.1", 2));
        story.add("", "two", deploy("a.0", 1));
        story.add("secret", "one", Entry::Secret { value: "second".into(), seq: None });
        story.add("commit", "one", commit(1, &[(HOT, 0)], HOT, CommitAnswer::Committed(3)));
        story.add("commit receipt", "one", Entry::CommitReceipt { committed: 3, tag: 1 });
        story.add("read", "one", read(3, HOT, 3, 7));
        story.add("mismatch", "one", commit(2, &[(HOT, 0)], HOT, CommitAnswer::Mismatch));

        let digest = run_digest(10, &[Some(7)]);
        let sends = [
            send(11, |send| send.wants_reply = true),
            send(12, |_| {}),
            send(13, |send| (send.delay_ms, send.key) = (900, Some("k".into()))),
        ];
        let steps = [Step::Get(HOT.into()), Step::Set(HOT.into())].into_iter().chain(sends).collect();
        let done = Outcome::Done { result: digest, committed: 5 };
        story.add("post", "one", post(script(10, steps, End::Return), 4, done));
        story.run("run", "one", 4, 1, Cause::Script { tag: 10, stamp: None }).saw = vec![Some(7)];
        story.add("derived read", "one", read(5, "@a.1/all", 5, mix(1, Some(digest))));
        for (name, tag, number) in [("effect", 11, 1), ("second effect", 12, 2), ("delayed effect", 13, 3)] {
            let receipt = story.run(
                name,
                "two",
                2 * Seq::from(number),
                number,
                Cause::Script { tag, stamp: Some(digest) },
            );
            (receipt.sender, receipt.accepted_at) = ("one/a.0".into(), 900);
        }
        story.run("reply", "one", 6, 2, Cause::Reply { tag: 11, result: Some(run_digest(11, &[])) });

        story.add("second post", "one", post(script(20, vec![], End::Return), 8, Outcome::Pending));
        story.run("second run", "one", 8, 3, Cause::Script { tag: 20, stamp: None });
        let thrower = script(30, vec![send(31, |_| {})], End::ThrowOnce);
        story.add("thrower", "one", post(thrower, 10, Outcome::Failed { code: "handler_threw".into() }));
        story.add("failure", "one", Entry::FailureLeft(failure("one-10", 30, "handler_threw")));

        story.add("", "one", commit(3, &[], WATCHED, CommitAnswer::Unknown));
        story.add("", "one", Entry::CommitReceipt { committed: 12, tag: 3 });
        let change = Cause::Change { id: WATCHED.into(), before: None, after: Some(7), merged: false };
        story.run("", "one", 13, 4, change.clone());
        story.run("trigger", "one", 15, 5, change).program = "a.1".into();

        let call = Call { tag: 41, url: Some("".into()), mishaps: 1, wants_reply: true, with_secret: true };
        story.add("", "one", post(script(40, vec![Step::Request(call)], End::Return), 17, Outcome::Pending));
        story.run("caller", "one", 17, 6, Cause::Script { tag: 40, stamp: None });
        story.add("", "one", attempt(41, "key", None));
        story.add("attempt", "one", attempt(41, "key", Some(5)));
        story.add("late attempt", "one", attempt(41, "key", Some(6)));
        story.add("upgrade", "one", upgrade(1, 2, CommitAnswer::Committed(19)));
        story.add("refused upgrade", "one", upgrade(1, 0, CommitAnswer::Mismatch));
        story.run("answer", "one", 20, 7, Cause::Reply { tag: 41, result: Some(5) }).release =
            installation(1, 2);
        story.add("complete", "", Entry::Complete);
        story
    }

    fn add(&mut self, name: &'static str, space: &str, entry: Entry) {
        let sent = 10 * self.0.len() as Micros;
        self.0.push((name, Record { space: space.into(), sent, answered: sent + 5, entry }));
    }

    /// A run that commits right after its event is accepted.
    fn run(&mut self, name: &'static str, space: &str, seq: Seq, number: u32, cause: Cause) -> &mut Receipt {
        let (program, id, sender) = ("a.0".into(), format!("{space}-{seq}").into(), "user".into());
        let receipt = Receipt {
            program,
            release: installation(1, 1),
            number,
            cause,
            saw: vec![],
            id,
            seq,
            attempt: 1,
            accepted_at: 0,
            sender,
            failed: None,
        };
        self.add(name, space, Entry::RunReceipt { committed: seq + 1, receipt });
        self.receipt(name)
    }

    fn record(&mut self, name: &str) -> &mut Record {
        &mut self.0.iter_mut().rfind(|(known, _)| *known == name).unwrap().1
    }

    fn set(&mut self, name: &str, entry: Entry) {
        self.record(name).entry = entry;
    }

    fn receipt(&mut self, name: &str) -> &mut Receipt {
        let Entry::RunReceipt { receipt, .. } = &mut self.record(name).entry else {
            panic!("{name} is no run")
        };
        receipt
    }

    fn remove(&mut self, name: &str) {
        self.0.retain(|(known, _)| *known != name);
    }

    /// The same event runs once more, after everything else.
    fn run_again(&mut self, name: &str, number: u32) {
        let (space, receipt) = (self.record(name).space.clone(), self.receipt(name).clone());
        self.add("", &space, Entry::RunReceipt { committed: 99, receipt: Receipt { number, ..receipt } });
    }

    fn violations(self) -> Vec<Violation> {
        let history: Vec<_> = self.0.into_iter().map(|(_, record)| record).collect();
        check(&history).violations.into_keys().collect()
    }
}

#[track_caller]
fn finds(violation: Violation, breakage: impl FnOnce(&mut Story)) {
    let mut story = Story::sound();
    breakage(&mut story);
    let found = story.violations();
    assert!(found.contains(&violation), "expected {violation:?}, found {found:?}");
}

#[test]
fn a_sound_history_passes() {
    assert_eq!(Story::sound().violations(), []);
}

#[test]
fn a_failed_run_must_have_read_a_state_in_which_it_was_its_turn() {
    let violations = |change: fn(&mut Receipt)| {
        let mut story = Story::sound();
        let steps = [Step::Get(WATCHED.into()), Step::Delete(HOT.into()), Step::Get(HOT.into())];
        let failed = Outcome::Failed { code: "handler_threw".into() };
        story.set("thrower", post(script(30, steps.into(), End::ThrowOnce), 10, failed));
        let (cause, saw) = (Cause::Script { tag: 30, stamp: None }, vec![None, None]);
        let mut receipt = Receipt { cause, saw, number: 4, seq: 10, ..story.receipt("second run").clone() };
        change(&mut receipt);
        story.add("", "one", Entry::FailedRun(receipt));
        story.violations()
    };
    assert_eq!([violations(|_| {}), violations(|run| run.saw[0] = Some(7))], [[], []]);
    let breakages: [fn(&mut Receipt); 6] = [
        |run| run.saw[0] = Some(8),
        |run| run.saw[1] = Some(run_digest(10, &[Some(7)])),
        |run| run.number = 3,
        |run| (run.number, run.saw[0]) = (5, Some(7)),
        |run| run.seq = 12,
        |run| run.release += 1,
    ];
    assert_eq!(breakages.map(violations), [[Violation::WrongFailedRead]; 6]);
}

#[test]
fn a_request_to_another_url_is_found() {
    finds(Violation::WrongSecret, |story| {
        let Entry::Attempt(attempt) = &mut story.record("attempt").entry else { unreachable!() };
        attempt.path = secret_path("two").into();
    });
}

#[test]
fn lost_doubled_and_phantom_events_are_found() {
    finds(Violation::EventLost, |story| story.remove("second run"));
    finds(Violation::EventLost, |story| story.remove("failure"));
    finds(Violation::EventDoubled, |story| story.run_again("second run", 6));
    finds(Violation::PhantomRun, |story| story.remove("second post"));
    finds(Violation::PhantomRun, |story| {
        story.remove("failure");
        story.run("", "one", 20, 6, Cause::Script { tag: 30, stamp: None });
    });
    finds(Violation::WrongOutcome, |story| {
        let done = Outcome::Done { result: 0, committed: 9 };
        story.set("second post", post(script(20, vec![], End::Return), 8, done));
    });
}

#[test]
fn a_batch_that_is_not_in_a_row_or_only_partly_accepted_is_found() {
    finds(Violation::BatchBroken, |story| story.add("", "one", Entry::Batch(vec![10, 20])));
    finds(Violation::BatchBroken, |story| {
        let script = script(90, vec![], End::Return);
        story.add("", "one", Entry::Post { program: "a.0".into(), script, answer: None });
        story.add("", "one", Entry::Batch(vec![20, 90]));
    });
}

#[test]
fn after_a_restore_only_later_work_is_judged_and_no_id_may_recur() {
    // The restore follows a post that never ran, and whose seq the second post takes again.
    let violations = |lost_id: &str, breakage: fn(&mut Story)| {
        let mut story = Story::sound();
        let at = story.record("second post").sent;
        let answer = Some(Accepted { id: lost_id.into(), seq: 8, outcome: Outcome::Pending });
        let lost = Entry::Post { program: "a.0".into(), script: script(90, vec![], End::Return), answer };
        for entry in [lost, Entry::Restored] {
            story.0.push(("", Record { space: "one".into(), sent: at - 3, answered: at - 1, entry }));
        }
        breakage(&mut story);
        story.violations()
    };
    assert_eq!(violations("lost", |story| story.remove("delayed effect")), []);
    assert_eq!(violations("one-8", |_| {}), [Violation::UnstableId]);
    assert!(violations("lost", |story| story.remove("second run")).contains(&Violation::EventLost));
    assert!(violations("lost", |story| story.remove("answer")).contains(&Violation::WrongReply));
    assert!(violations("lost", |story| story.remove("commit receipt")).contains(&Violation::CommitLost));
}

#[test]
fn effects_are_listed_as_lost_only_once_for_each_restore_and_only_for_a_target_from_before_it() {
    // Each restore comes just before the named record.
    let violations = |restores: &[&str], listed: &[(&str, &str, u64, u64)]| {
        let mut story = Story::sound();
        for name in restores {
            let at = story.record(name).sent;
            let restore = Record { space: "".into(), sent: at - 3, answered: at - 1, entry: Entry::Restored };
            story.0.push(("", restore));
        }
        for &(id, target, first, last) in listed {
            let message = format!(
                "the space {target:?} was rolled back, and has lost the effects number {first} to {last} from this one"
            );
            story.add(
                "",
                "one",
                Entry::Failure(Failure { tag: None, message, ..failure(id, 0, "undeliverable") }),
            );
        }
        story.violations()
    };
    let (once, needless) = (["second post"], [Violation::NeedlessFailure]);
    let (lost, overlapping) = (("a", "two", 1, 2), ("b", "two", 2, 3));
    assert_eq!(violations(&once, &[lost, lost, ("b", "two", 3, 3)]), []);
    assert_eq!(violations(&[], &[lost]), needless);
    assert_eq!(violations(&["post"], &[lost]), needless, "all that it sent came after the restore");
    assert_eq!(violations(&once, &[("a", "three", 1, 2)]), needless);
    assert_eq!(violations(&once, &[lost, overlapping]), needless);
    assert_eq!(violations(&["second post", "thrower"], &[lost, overlapping]), []);
}

#[test]
fn a_failure_that_a_restored_backup_has_undone_excuses_no_lost_effect() {
    for (is_in_backup, expected) in [(true, &[][..]), (false, &[Violation::EffectLost])] {
        let mut story = Story::sound();
        let to_nobody = send(21, |send| send.program = NOBODY.into());
        story.set("second post", post(script(20, vec![to_nobody], End::Return), 8, Outcome::Pending));
        story.add("listing", "one", Entry::Failure(failure("bounced", 21, "undeliverable")));
        let at = story.record("listing").sent;
        let entry = Entry::RestoredFromBackup { finished: if is_in_backup { at + 1 } else { at - 1 } };
        story.0.push(("", Record { space: "".into(), sent: at - 2, answered: at + 9, entry }));
        assert_eq!(story.violations(), expected);
    }
}

#[test]
fn a_run_that_saw_a_placeholder_an_old_state_or_old_code_is_found() {
    finds(Violation::WrongRunRead, |story| story.receipt("run").saw = vec![None]);
    finds(Violation::WrongRunRead, |story| story.receipt("second run").number = 2);
    finds(Violation::WrongRelease, |story| {
        story.add("", "one", Entry::Deploy { program: "a.1".into(), release: 2, seq: Some(14) });
    });
}

#[test]
fn lost_doubled_and_phantom_effects_are_found() {
    finds(Violation::EffectLost, |story| story.remove("delayed effect"));
    finds(Violation::EffectDoubled, |story| story.run_again("second effect", 4));
    finds(Violation::PhantomEffect, |story| {
        story.run("", "two", 20, 4, Cause::Script { tag: 31, stamp: Some(0) }).sender = "one/a.0".into();
    });
    finds(Violation::PhantomEffect, |story| {
        story.receipt("second effect").cause =
            Cause::Script { tag: 12, stamp: Some(run_digest(10, &[None])) };
    });
    finds(Violation::EffectEarly, |story| story.receipt("delayed effect").accepted_at = 100);
    finds(Violation::UnstableId, |story| story.receipt("second effect").id = "two-2".into());
    finds(Violation::UnstableId, |story| story.receipt("run").id = "other".into());
}

#[test]
fn a_delayed_effect_must_not_arrive_if_it_was_cancelled_or_replaced_in_time() {
    let replacement = send(21, |send| (send.delay_ms, send.key) = (900, Some("k".into())));
    for steps in [vec![Step::Cancel("k".into())], vec![replacement, Step::Cancel("k".into())]] {
        let violations = |accepted_at, arrives: bool| {
            let mut story = Story::sound();
            story.set("second post", post(script(20, steps.clone(), End::Return), 8, Outcome::Pending));
            story.receipt("second run").accepted_at = accepted_at;
            if !arrives {
                story.remove("delayed effect");
            }
            story.violations()
        };
        assert_eq!(violations(100, true), [Violation::CancelIgnored]);
        assert_eq!([violations(100, false), violations(901, true)], [[], []]);
        assert!(violations(901, false).contains(&Violation::EffectLost));
    }
}

/// The send is from 0 and due at 900.
#[test]
fn a_cancellation_that_seems_late_may_count_only_if_it_was_truly_in_time() {
    let is_flagged = |steps: &[Step], set_at, cancelled_at| {
        let mut story = Story::sound();
        story.set("second post", post(script(20, steps.to_vec(), End::Return), 8, Outcome::Pending));
        story.receipt("second run").accepted_at = 2_900;
        for (seq, shown, truly) in [(4, 0, set_at), (8, 2_900, cancelled_at)] {
            let stamp = super::clocks::Stamp { shown, truly };
            story.add("stamp", "", Entry::Stamp { space: "one".into(), seq, stamp });
        }
        story.add(
            "clock",
            "",
            Entry::WallClock(super::clocks::WallClock {
                store: Some(0),
                error_ms: 2_000,
                from: 0,
                until: 9_000,
            }),
        );
        story.remove("delayed effect");
        story.violations().contains(&Violation::EffectLost)
    };
    let cancel = [Step::Cancel("k".into())];
    assert!(!is_flagged(&cancel, 0, 900) && !is_flagged(&cancel, 2_000, 2_900));
    assert!(is_flagged(&cancel, 0, 901) && is_flagged(&cancel, 1_999, 2_900));
    assert!(is_flagged(&cancel, 0, 2_900) && is_flagged(&[], 0, 900));
}

impl Story {
    /// The second run's event came at `truly`, and its store took it to be `stamped`. So many stores' clocks were wrong.
    fn time_second_run(&mut self, (truly, stamped): (u64, u64), wrong: usize) {
        let committed = self.0.iter().find_map(|(name, record)| match record.entry {
            Entry::RunReceipt { committed, .. } if *name == "second run" => Some(committed),
            _ => None,
        });
        for (seq, shown, truly) in [(4, 0, 0), (8, stamped, truly), (committed.unwrap(), 8_000, 8_000)] {
            let stamp = super::clocks::Stamp { shown, truly };
            self.add("stamp", "", Entry::Stamp { space: "one".into(), seq, stamp });
        }
        for store in (0..wrong).map(Some) {
            let clock = super::clocks::WallClock { store, error_ms: -2_000, from: 0, until: 9_000 };
            self.add("clock", "", Entry::WallClock(clock));
        }
    }
}

#[test]
fn a_handler_must_be_shown_the_true_time_of_its_event_to_a_second_unless_two_clocks_were_wrong() {
    let is_flagged = |stamped, shown, wrong| {
        let mut story = Story::sound();
        story.receipt("second run").accepted_at = shown;
        story.time_second_run((3_000, stamped), wrong);
        story.violations().contains(&Violation::WrongTime)
    };
    for (shown, wrong, is_wrong) in [
        (3_000, 0, false),
        (3_001, 0, true),
        (2_000, 1, false),
        (1_999, 1, true),
        (4_001, 1, true),
        (1, 2, false),
    ] {
        assert_eq!(is_flagged(shown, shown, wrong), is_wrong, "{shown}");
    }
    assert!(is_flagged(1_000, 3_000, 2), "a stamp is final");
}

/// The send is from 0 and due at 900.
#[test]
fn a_cancellation_that_seems_in_time_must_not_count_if_it_was_truly_over_a_second_late() {
    let is_flagged = |truly, stamped, wrong| {
        let mut story = Story::sound();
        let cancellation = script(20, vec![Step::Cancel("k".into())], End::Return);
        story.set("second post", post(cancellation, 8, Outcome::Pending));
        story.receipt("second run").accepted_at = 100;
        story.time_second_run((truly, stamped), wrong);
        story.remove("delayed effect");
        story.violations().contains(&Violation::EffectLost)
    };
    for stamped in [100, 5_000] {
        let flagged =
            [(1_900, 1), (1_901, 1), (1_901, 2)].map(|(truly, wrong)| is_flagged(truly, stamped, wrong));
        assert_eq!(flagged, [false, true, false]);
    }
}

/// The send is from 0 and due at 900.
#[test]
fn a_cancellation_is_left_to_an_operator_only_if_a_wrong_clock_may_have_made_it_late() {
    let violations = |steps: &[Step], cancelled_at, error_ms| {
        let mut story = Story::sound();
        story.set("second post", post(script(20, steps.to_vec(), End::Return), 8, Outcome::Pending));
        story.receipt("second run").accepted_at = cancelled_at;
        for error_ms in [0, error_ms] {
            story.add(
                "clock",
                "",
                Entry::WallClock(super::clocks::WallClock {
                    store: Some(0),
                    error_ms,
                    from: 0,
                    until: 9_000,
                }),
            );
        }
        story.remove("delayed effect");
        let message = "no clock can tell whether this delayed send was cancelled in time".into();
        story.add(
            "listing",
            "one",
            Entry::Failure(Failure { message, failed_at: 4_000, ..failure("one-9", 13, "undeliverable") }),
        );
        story.violations()
    };
    let cancel = [Step::Cancel("k".into())];
    for (steps, at, error_ms) in [
        (&cancel[..], 100, 2_000),
        (&cancel, 2_000, -2_000),
        (&cancel, 900, 0),
        (&cancel, 3_000, 0),
        (&[], 100, 2_000),
        (&cancel, 900, 1_000),
        (&cancel, 10_901, 2_000),
        (&cancel, 901, 0),
        (&cancel, 1_901, -300),
    ] {
        assert!(violations(steps, at, error_ms).contains(&Violation::NeedlessFailure));
    }
    assert!(!violations(&cancel, 1_100, -300).contains(&Violation::NeedlessFailure));
}

/// The send is due at 900, and a clock that was right accepted its cancellation at 100.
#[test]
fn only_a_clock_that_was_far_enough_ahead_in_between_excuses_an_ignored_cancellation() {
    let violations = |error_ms, from, until| {
        let mut story = Story::sound();
        let cancellation = script(20, vec![Step::Cancel("k".into())], End::Return);
        story.set("second post", post(cancellation, 8, Outcome::Pending));
        story.receipt("second run").accepted_at = 100;
        for (error_ms, from, until) in [(0, 0, 9_000), (error_ms, from, until)] {
            story.add(
                "clock",
                "",
                Entry::WallClock(super::clocks::WallClock { store: Some(0), error_ms, from, until }),
            );
        }
        story.violations()
    };
    assert_eq!(violations(4_000, 40, 50), []);
    for (error_ms, from, until) in [(500, 40, 50), (-4_000, 40, 50), (4_000, 400, 500)] {
        assert_eq!(violations(error_ms, from, until), [Violation::CancelIgnored]);
    }
}

#[test]
fn an_effect_that_succeeds_after_its_sender_heard_of_an_error_is_found() {
    finds(Violation::WrongReply, |story| {
        story.receipt("reply").cause = Cause::Reply { tag: 11, result: None };
        story.receipt("effect").attempt = 2;
    });
}

#[test]
fn a_rejected_effect_that_wants_no_reply_must_be_listed() {
    let mut story = Story::sound();
    let steps = vec![send(21, |send| send.script.end = End::Reject)];
    story.set("second post", post(script(20, steps, End::Return), 8, Outcome::Pending));
    assert_eq!(story.clone().violations(), [Violation::EffectLost]);
    story.add("", "two", Entry::Failure(failure("two-8", 21, "rejected")));
    assert_eq!(story.violations(), []);
}

#[test]
fn events_and_effects_out_of_order_are_found() {
    finds(Violation::EventOrder, |story| {
        let Entry::RunReceipt { committed, .. } = &mut story.record("reply").entry else { unreachable!() };
        *committed = 11;
    });
    finds(Violation::EffectOrder, |story| {
        let (first, second) =
            (story.receipt("effect").cause.clone(), story.receipt("second effect").cause.clone());
        story.receipt("effect").cause = second;
        story.receipt("second effect").cause = first;
    });
}

#[test]
fn a_trigger_on_a_derived_value_may_pass_over_states_but_not_make_one_up_or_lose_the_last() {
    let value = |hot: Cell| Some(mix(hot.map_or(1, |_| mix(1, hot)), Some(mix(1, None))));
    let [first, second, last, unknown] =
        [None, Some(7), Some(run_digest(10, &[Some(7)])), Some(8)].map(value);
    let tell = |story: &mut Story, changes: &[(Cell, Cell)], merged| {
        let (id, mut number) = (followed_value("a"), 7);
        for (&(before, after), program) in changes.iter().flat_map(|it| [(it, "a.0"), (it, "a.1")]) {
            number += 1;
            let cause = Cause::Change { id: id.clone(), before, after, merged };
            let receipt = story.run("told", "one", 20 + 2 * Seq::from(number), number, cause);
            (receipt.program, receipt.release) = (program.into(), installation(1, 2));
        }
        story.add("", "one", read(60, &id, 5, last.unwrap()));
    };
    let told = |story: &mut Story, changes: &[(Cell, Cell)]| tell(story, changes, true);
    finds(Violation::WrongTrigger, |story| tell(story, &[(first, last)], false));
    let mut story = Story::sound();
    tell(&mut story, &[(first, second), (second, last)], false);
    assert_eq!(story.violations(), []);
    for chain in [&[(first, second), (second, last)][..], &[(first, last)], &[(None, last)]] {
        let mut story = Story::sound();
        told(&mut story, chain);
        assert_eq!(story.violations(), []);
    }
    let wrong: [&[_]; 6] = [
        &[],
        &[(first, second)],
        &[(second, last)],
        &[(first, unknown), (unknown, last)],
        &[(first, last), (first, last)],
        &[(first, last), (last, second), (second, last)],
    ];
    wrong.into_iter().for_each(|chain| finds(Violation::WrongTrigger, |story| told(story, chain)));

    // The commit that leads to the second value skips triggers.
    let violations = |chain: &[(Cell, Cell)], gap: Option<(Cell, Cell)>, [skips, loads_fail]: [bool; 2]| {
        let mut story = Story::sound();
        let Entry::Commit { commit, .. } = &mut story.record("commit").entry else { unreachable!() };
        commit.skips_triggers = skips;
        story.add("", if loads_fail { "one" } else { "two" }, Entry::LoadsFailed);
        for ((before, after), n) in gap.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let gap = Some(Gap { program: program_name("a", n), before, after, is_in_doubt: false });
            story.add(
                "",
                "one",
                Entry::Failure(Failure { tag: None, gap, ..failure(&format!("one~3{n}"), 0, "load_failed") }),
            );
        }
        told(&mut story, chain);
        story.violations()
    };
    assert_eq!(violations(&[(second, last)], None, [true, false]), []);
    assert_eq!(violations(&[], Some((first, last)), [true, true]), []);
    assert!(violations(&[], Some((first, last)), [true, false]).contains(&Violation::NeedlessFailure));
    assert!(violations(&[], Some((first, last)), [false, true]).contains(&Violation::WrongTrigger));
    for chain in [&[][..], &[(first, last)], &[(first, second), (second, last)]] {
        assert!(violations(chain, None, [true, true]).contains(&Violation::WrongTrigger));
    }
}

#[test]
fn wrong_replies_and_triggers_are_found() {
    finds(Violation::WrongReply, |story| story.remove("reply"));
    finds(Violation::WrongReply, |story| story.run_again("reply", 6));
    finds(Violation::WrongReply, |story| {
        story.receipt("reply").cause = Cause::Reply { tag: 11, result: None }
    });
    finds(Violation::WrongTrigger, |story| story.remove("trigger"));
    finds(Violation::WrongTrigger, |story| story.run_again("trigger", 6));
}

#[test]
fn a_load_failure_is_excused_only_by_a_fault_while_the_event_was_pending() {
    let with_fault_until = |until: &str| {
        let mut story = Story::sound();
        story.set("failure", Entry::FailureLeft(failure("one-10", 30, "load_failed")));
        let answered = story.record(until).answered;
        story.0.push(("", Record { space: "one".into(), sent: 0, answered, entry: Entry::LoadsFailed }));
        story.violations()
    };
    assert_eq!(with_fault_until("thrower"), []);
    assert_eq!(with_fault_until("second run"), [Violation::NeedlessFailure]);
}

#[test]
fn wrong_commits_are_found() {
    finds(Violation::CommitLost, |story| story.remove("commit receipt"));
    finds(Violation::CommitDoubled, |story| {
        story.set("commit receipt", Entry::CommitReceipt { committed: 50, tag: 1 })
    });
    finds(Violation::WrongCondition, |story| {
        story.set("commit", commit(1, &[(HOT, 2)], HOT, CommitAnswer::Committed(3)));
    });
    finds(Violation::WrongCondition, |story| {
        story.set("mismatch", commit(2, &[(HOT, 3)], HOT, CommitAnswer::Mismatch));
    });
    finds(Violation::WrongCondition, |story| {
        story.add("", "one", Entry::CommitReceipt { committed: 50, tag: 2 })
    });
}

#[test]
fn stale_torn_and_future_reads_are_found() {
    finds(Violation::WrongRead, |story| story.set("read", read(3, HOT, 3, 8)));
    finds(Violation::WrongRead, |story| story.set("derived read", read(5, "@a.1/all", 3, mix(1, Some(7)))));
    finds(Violation::RealTimeOrder, |story| story.set("derived read", read(3, HOT, 3, 7)));
    finds(Violation::RealTimeOrder, |story| story.set("read", read(5, HOT, 5, run_digest(10, &[Some(7)]))));
}

#[test]
fn an_unfinished_record_or_an_odd_answer_does_not_pass() {
    finds(Violation::Incomplete, |story| story.remove("complete"));
    finds(Violation::UnexpectedAnswer, |story| {
        story.add(
            "",
            "one",
            Entry::Surprise { request: "POST".into(), code: "not_found".into(), answer: "404".into() },
        );
    });
}

#[test]
fn wrong_incomplete_and_stale_updates_are_found() {
    let update = |seq, docs: &[(&str, Seq, u32)]| Entry::Update {
        watched: Watched {
            ids: vec!["@a.1/all".into(), WATCHED.into()],
            prefixes: vec!["a/cell/hot/".into()],
        },
        seq,
        docs: docs.iter().map(|&(id, version, value)| SeenDoc(id.into(), version, Some(value))).collect(),
    };
    let (all, hot) = (("@a.1/all", 3, mix(1, Some(7))), (HOT, 3, 7));
    let mut story = Story::sound();
    story.set("read", update(3, &[all, hot]));
    assert_eq!(story.violations(), []);
    finds(Violation::WrongUpdate, |story| story.set("read", update(3, &[all])));
    finds(Violation::WrongUpdate, |story| story.set("read", update(3, &[("@a.1/all", 2, 1), hot])));
    finds(Violation::RealTimeOrder, |story| story.set("derived read", update(3, &[all, hot])));
}

#[test]
fn lost_phantom_and_wrongly_answered_requests_are_found() {
    finds(Violation::RequestLost, |story| {
        ["attempt", "late attempt"].into_iter().for_each(|it| story.remove(it))
    });
    finds(Violation::PhantomRequest, |story| story.remove("caller"));
    finds(Violation::PhantomRequest, |story| {
        story.set(
            "late attempt",
            Entry::Attempt(Attempt {
                path: "".into(),
                tag: 41,
                stamp: 0,
                key: "key".into(),
                secret: None,
                answer: None,
                is_refusal: false,
            }),
        );
    });
    finds(Violation::UnstableId, |story| story.set("late attempt", attempt(41, "other", None)));
    finds(Violation::UnstableId, |story| story.set("late attempt", attempt(42, "key", None)));
    finds(Violation::WrongReply, |story| story.remove("answer"));
    finds(Violation::WrongReply, |story| story.remove("attempt"));
    finds(Violation::WrongReply, |story| story.remove("caller"));
    finds(Violation::WrongReply, |story| story.run_again("answer", 8));
}

#[test]
fn a_refused_request_that_is_not_listed_or_wrongly_listed_is_found() {
    fn refuse(story: &mut Story) {
        let call = Call { tag: 43, url: Some("".into()), mishaps: 0, wants_reply: false, with_secret: false };
        story.add("", "one", post(script(42, vec![Step::Request(call)], End::Return), 21, Outcome::Pending));
        story.run("", "one", 21, 8, Cause::Script { tag: 42, stamp: None }).release = installation(1, 2);
        let (stamp, answer) = (run_digest(42, &[]), Some(super::script::mix(404, Some(9))));
        let attempt = Attempt {
            tag: 43,
            stamp,
            key: "other".into(),
            secret: None,
            path: "".into(),
            answer,
            is_refusal: true,
        };
        story.add("", "one", Entry::Attempt(attempt));
    }
    fn list(story: &mut Story) {
        let message = "the server answered 404: 9".into();
        story.add(
            "",
            "one",
            Entry::Failure(Failure { tag: None, message, ..failure("one:22", 0, "undeliverable") }),
        );
    }
    finds(Violation::RequestLost, refuse);
    finds(Violation::NeedlessFailure, list);
}

#[test]
fn an_upgrade_that_is_missed_or_wrongly_judged_is_found() {
    finds(Violation::WrongRelease, |story| story.receipt("answer").release = installation(1, 1));
    finds(Violation::WrongRelease, |story| story.receipt("caller").release = installation(1, 2));
    finds(Violation::WrongUpgrade, |story| {
        story.set("refused upgrade", upgrade(2, 0, CommitAnswer::Mismatch))
    });
    finds(Violation::WrongUpgrade, |story| story.add("", "one", upgrade(0, 1, CommitAnswer::Committed(30))));
}

#[test]
fn an_unanswered_upgrade_may_take_effect_or_not() {
    for edition in [1, 2] {
        let mut story = Story::sound();
        story.set("upgrade", upgrade(1, 2, CommitAnswer::Unknown));
        story.receipt("answer").release = installation(1, edition);
        assert_eq!(story.violations(), []);
    }
}

#[test]
fn a_request_with_an_unknown_missing_or_replaced_secret_is_found() {
    let secret = |value: &str, seq| Entry::Secret { value: value.into(), seq: Some(seq) };
    finds(Violation::WrongSecret, |story| story.remove("secret"));
    finds(Violation::WrongSecret, |story| story.record("secret").space = "two".into());
    finds(Violation::WrongSecret, |story| {
        let Entry::Attempt(attempt) = &mut story.record("attempt").entry else { unreachable!() };
        attempt.secret = None;
    });
    finds(Violation::WrongSecret, |story| {
        story.set("secret", secret("second", 3));
        story.add("", "one", secret("third", 16));
    });
}

#[test]
fn a_space_may_be_full_only_under_a_limit_and_what_it_refuses_must_not_happen() {
    let mut story = Story::sound();
    story.add("limit", "", Entry::SizesLimited);
    story.record("limit").sent = 0;
    story.set("mismatch", Entry::Surprise { request: "".into(), code: SPACE_FULL.into(), answer: "".into() });
    story.add(
        "failed trigger",
        "one",
        Entry::Failure(Failure { tag: None, ..failure("one-15", 0, SPACE_FULL) }),
    );
    story.add("refused", "one", Entry::Refused(2));
    story.receipt("trigger").attempt = 2;
    assert_eq!(story.clone().violations(), []);

    let broken = |breakage: fn(&mut Story)| {
        let mut story = story.clone();
        breakage(&mut story);
        story.violations()
    };
    let without_limit = broken(|story| story.remove("limit"));
    assert_eq!(without_limit, [Violation::NeedlessFailure, Violation::UnexpectedAnswer]);
    for request in ["GET /v1/spaces/one/docs?prefix=a", "POST /v1/spaces/one/read", "watch a"] {
        let mut story = story.clone();
        let refusal = Entry::Surprise { request: request.into(), code: SPACE_FULL.into(), answer: "".into() };
        story.set("mismatch", refusal);
        assert_eq!(story.violations(), [Violation::UnexpectedAnswer]);
    }
    assert_eq!(broken(|story| story.remove("failed trigger")), [Violation::PhantomRun]);
    assert_eq!(broken(|story| story.set("refused", Entry::Refused(1))), [Violation::RefusalIgnored]);
    assert_eq!(broken(|story| story.set("refused", Entry::Refused(20))), [Violation::RefusalIgnored]);
    assert!(broken(|story| story.run_again("trigger", 8)).contains(&Violation::WrongTrigger));
}

#[test]
fn only_a_flood_may_fail_for_its_triggers_and_then_it_must_not_commit() {
    let cells = (0..FLOOD_CELLS).map(|cell| Step::Set(format!("a/cell/watched/flood/{cell}").into()));
    let too_many =
        |tag| Failure { tag, message: "the onChange events".into(), ..failure("one-30", 0, SPACE_FULL) };
    let mut story = Story::sound();
    story.add("limit", "", Entry::TriggersLimited);
    story.add("flood", "one", post(script(50, cells.collect(), End::Return), 30, Outcome::Pending));
    story.add("too many", "one", Entry::Failure(too_many(Some(50))));
    assert_eq!(story.clone().violations(), []);

    let finds = |violation, breakage: &dyn Fn(&mut Story)| {
        let mut story = story.clone();
        breakage(&mut story);
        assert!(story.violations().contains(&violation));
    };
    finds(Violation::NeedlessFailure, &|story| story.remove("limit"));
    finds(Violation::EventLost, &|story| story.remove("too many"));
    finds(Violation::NeedlessFailure, &|story| story.set("too many", Entry::Failure(too_many(None))));
    finds(Violation::NeedlessFailure, &|story| {
        story.set("flood", post(script(50, vec![], End::Return), 30, Outcome::Pending));
    });
    for violation in [Violation::EventDoubled, Violation::WrongTrigger] {
        finds(violation, &|story| {
            story.run("", "one", 30, 8, Cause::Script { tag: 50, stamp: None });
        });
    }
}
