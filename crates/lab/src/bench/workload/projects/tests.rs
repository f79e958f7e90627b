use std::collections::{BTreeMap, HashSet};

use serde_json::value::to_raw_value;

use super::data::{BOARDS, Board};
use super::model::Replaced;
use super::*;
use crate::client::Doc;

fn ops(workload: &Projects, count: usize) -> Vec<Op> {
    let mut draw = Draw::new(1, workload.spaces(), workload.skew());
    (0..count).map(|_| workload.next(Kind::Event, &mut draw)).collect()
}

/// What a right cluster answers and holds, for a space with a large board.
struct Outcome {
    workload: Projects,
    history: History,
    docs: BTreeMap<String, Value>,
    /// Each with the place of the record that replaced it.
    timers: Vec<(usize, Replaced)>,
}

impl Outcome {
    fn right(events: usize) -> Self {
        let workload = Projects::new(&Shape::scaled(1.0));
        let space = (0..).find(|space| Board::loaded(*space, 1, None).limit > 500).unwrap();
        let (mut model, mut history) = (Model::loaded(space, None), History { space, ..History::default() });
        let mut timers = Vec::new();
        for (place, op) in ops(&workload, events).into_iter().enumerate() {
            // The time wraps round on the way.
            let timing = Timing { accepted_ms: (100 * op.number).wrapping_sub(20_000), fired: 0 };
            let seq = 2 * u64::from(op.number);
            let mut record = Record { op, seq, commit_seq: seq + 1, result: Chain::default(), timing };
            record.result = model.handle(&record, workload.event(&op));
            if let Some(timer) = model.replaced.pop() {
                record.timing.fired = u32::from(timer.overdue_ms > 0);
                timers.push((place, timer));
            }
            history.records.push(record);
            if op.targets[0].is_some() {
                model.receive(&record);
                history.arrivals.push((record, 0));
            }
        }
        let docs = model.computed().into_iter().chain(model.into_documents());
        let docs = docs.map(|doc| (doc.id, serde_json::from_str(&doc.text).unwrap())).collect();
        Self { workload, history, docs, timers }
    }

    fn check(&self) -> anyhow::Result<()> {
        let doc = |(id, value): (&String, _)| Doc {
            id: id.clone(),
            version: 1,
            value: to_raw_value(value).unwrap(),
            error: None,
        };
        let mut found = Found::default();
        found.extend(self.docs.iter().map(doc).collect());
        self.workload.check(&self.history, &mut found)?;
        found.finish()
    }

    /// In the first document whose id starts so.
    fn at(&mut self, prefix: &str, pointer: &str) -> &mut Value {
        self.docs.iter_mut().find(|(id, _)| id.starts_with(prefix)).unwrap().1.pointer_mut(pointer).unwrap()
    }

    fn add(&mut self, prefix: &str, pointer: &str, amount: i64) {
        let number = self.at(prefix, pointer);
        *number = json!(number.as_i64().unwrap() + amount);
    }

    /// Has a timer fire that often before its issue's next change, and that often after it.
    fn fire(&mut self, overdue_ms: std::ops::Range<i32>, before: u32, after: u32) {
        let (place, timer) =
            self.timers.iter().find(|(_, timer)| overdue_ms.contains(&timer.overdue_ms)).unwrap();
        self.history.records[*place].timing.fired = before;
        self.docs.extend((after > 0).then(|| (format!("log/late/{}", timer.revision), json!(after))));
    }
}

const DUE: std::ops::Range<i32> = 1_001..i32::MAX;
const CLOSE: std::ops::Range<i32> = -999..1_000;
const CANCELLED: std::ops::Range<i32> = i32::MIN..-1_000;

#[track_caller]
fn assert_caught(complaint: &str, plant: impl FnOnce(&mut Outcome)) {
    let mut outcome = Outcome::right(500);
    plant(&mut outcome);
    let error = outcome.check().unwrap_err().to_string();
    assert!(error.starts_with(complaint), "{error}");
}

#[test]
fn a_timer_may_arrive_after_the_next_change_and_a_close_race_may_end_either_way() {
    for (overdue_ms, before, after) in [(DUE, 1, 0), (DUE, 0, 1), (CLOSE, 0, 0), (CLOSE, 0, 1)] {
        let mut outcome = Outcome::right(500);
        outcome.fire(overdue_ms, before, after);
        outcome.check().unwrap();
    }
}

#[test]
fn a_lost_or_doubled_effect_reply_trigger_or_timer_is_caught() {
    for amount in [-1, 1] {
        assert_caught("inbox is", |it| it.add("inbox", "/count", amount));
        assert_caught("replies is", |it| it.add("replies", "/count", amount));
        assert_caught("activity is", |it| it.add("activity", "/issues~103/count", amount));
        assert_caught("activity is", |it| it.add("activity", "/boards~10/count", amount));
        assert_caught("issues/", |it| it.add("issues/", "/reminders", amount));
    }
    assert_caught("inbox is", |it| it.history.arrivals[0] = it.history.arrivals[1]);
    assert_caught("a timer fired 0", |it| it.fire(DUE, 0, 0));
    assert_caught("a timer fired 2", |it| it.fire(DUE, 2, 0));
    assert_caught("a timer fired 2", |it| it.fire(CLOSE, 1, 1));
    assert_caught("log/late/", |it| it.fire(DUE, 0, 2));
    assert_caught("a timer fired 1", |it| it.fire(CANCELLED, 0, 1));
    assert_caught("a timer fired 1", |it| it.fire(CANCELLED, 1, 0));
}

#[test]
fn a_wrong_result_index_row_or_part_of_a_large_document_is_caught() {
    assert_caught("expected the result", |it| it.history.records[250].result.digest ^= 1);
    assert_caught(AUDIT, |it| it.add(AUDIT, "/byAssignee/2/0/1", 1));
    assert_caught(AUDIT, |it| drop(it.at(AUDIT, "/byLabel").as_array_mut().unwrap().pop()));
    assert_caught(AUDIT, |it| it.add(AUDIT, "/points", 1));
    assert_caught("boards/1 is", |it| it.at("boards/1", "/cards").as_array_mut().unwrap().swap(300, 301));
    assert_caught("boards/1 is", |it| {
        let text = it.at("boards/1", "/cards/400/text");
        *text = json!(format!("?{}", &text.as_str().unwrap()[1..]));
    });
}

#[test]
fn boards_have_the_stated_sizes_and_keep_them() {
    let bytes = |board: Board| json!(board).to_string().len();
    let mut sizes: Vec<_> = (0..SPACES).map(|space| bytes(Board::loaded(space, 0, None))).collect();
    sizes.sort_unstable();
    let found =
        [sizes[0], sizes[1_000], sizes[1_980], sizes[1_999], bytes(Board::loaded(0, 0, Some(50_000)))];
    let stated = [800..1_300, 3_700..4_600, 80_000..125_000, 195_000..205_000, 48_500..51_500];
    assert!(stated.iter().zip(found).all(|(range, size)| range.contains(&size)), "{found:?}");

    let outcome = Outcome::right(50_000);
    for board in (0..BOARDS).map(|number| &outcome.docs[&Board::id(number)]) {
        let room = board["limit"].as_i64().unwrap() - board["cards"].as_array().unwrap().len() as i64;
        assert!((0..20).contains(&room), "{room}");
    }
}

#[test]
fn four_keys_in_five_are_uuids_of_their_time_and_none_recurs() {
    let workload = Projects::new(&Shape::scaled(1.0));
    let keys = |op: Op| [1, 2].map(|tag| workload.key(&op, tag, 0x0123_4567_89ab));
    let keys: HashSet<_> = ops(&workload, 500).into_iter().flat_map(keys).collect();
    assert_eq!(
        (keys.len(), keys.iter().filter(|key| key.starts_with("01234567-89ab-7")).count()),
        (1_000, 800)
    );
}
