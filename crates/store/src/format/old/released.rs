//! Tests that every kind of row of each released format can be read.

use std::collections::BTreeSet;

use crate::format::rows::*;
use crate::format::{Family, Header, Row, decode};

/// Undoes `escape_ascii`.
fn unescaped(text: &str) -> Vec<u8> {
    let mut bytes = text.bytes();
    let next = || {
        Some(match bytes.next()? {
            b'\\' => match bytes.next()? {
                b'x' => u8::from_str_radix(str::from_utf8(&[bytes.next()?, bytes.next()?]).ok()?, 16).ok()?,
                b'n' => b'\n',
                b'r' => b'\r',
                b't' => b'\t',
                quoted => quoted,
            },
            plain => plain,
        })
    };
    std::iter::from_fn(next).collect()
}

/// The name of a family's table, its tag, and whether it can read some bytes.
type Kind = (String, Option<u8>, fn(&[u8]) -> bool);

fn kind<K, R: Row, O>(family: &Family<K, R, O>) -> Kind {
    (format!("{:?}", family.table), Some(family.tag), |row| decode::<R>(row).is_some())
}

/// Reads each row of a golden file, and returns how many kinds of row it has.
fn read_all(golden: &str, version: u8) -> usize {
    let kinds: [Kind; _] = [
        ("Spaces".into(), None, |row| decode::<Header>(row).is_some()),
        kind(&DOCS),
        kind(&DERIVED),
        kind(&GRAPH),
        kind(&PROGRAMS),
        kind(&CODE),
        kind(&CODE_USES),
        kind(&MARKS),
        kind(&OUTBOX_ENDS),
        kind(&FAILURES),
        kind(&FAILURE_NUMBERS),
        kind(&TIMER_KEYS),
        kind(&SECRETS),
        kind(&SIZE),
        kind(&FAULTS),
        kind(&EVENTS),
        kind(&CHANGES),
        kind(&OUTBOX),
        kind(&TIMERS),
        kind(&REQUESTS),
        kind(&CARRIED),
        kind(&STAMPED_KEYS),
        kind(&RECEIPTS),
        kind(&LOGS),
        kind(&INDEXES),
        kind(&DUE_TIMERS),
        kind(&PERIODS),
        kind(&NOTES),
        kind(&RETIRED_LISTS),
        kind(&JOINING),
        kind(&UPGRADES),
        kind(&OLD_MARKS),
        kind(&ORPHANS),
        kind(&FINGERPRINT_KEYS),
        kind(&DELETION_KEYS),
        kind(&EARLY_TOKENS),
        ("Period".into(), Some(b'k'), |row| decode::<KeyUse>(row).is_some()),
        ("Period".into(), Some(b'r'), |row| decode::<Conclusion>(row).is_some()),
    ];
    let mut seen = BTreeSet::new();
    for line in golden.lines() {
        let (table, rest) = line.split_once(' ').unwrap();
        let table = table.split('(').next().unwrap();
        // No key ends in a space and the version, so the first such pair starts the row.
        let (key, row) = rest.split_at(rest.find(&format!(r" \x0{version}")).unwrap());
        let tag = unescaped(key).get(10).copied();
        let (.., reads) = kinds.iter().find(|kind| kind.0 == table && kind.1 == tag).unwrap();
        assert!(reads(&unescaped(&row[1..])), "{line}");
        seen.insert((table, tag));
    }
    seen.len()
}

#[test]
fn every_kind_of_row_in_format_1_is_read() {
    assert_eq!(read_all(include_str!("../../../tests/shard/format-1.txt"), 1), 23);
}

#[test]
fn every_kind_of_row_in_format_2_is_read() {
    assert_eq!(read_all(include_str!("../../../tests/shard/format-2.txt"), 2), 27);
}

#[test]
fn every_kind_of_row_in_format_3_is_read() {
    assert_eq!(read_all(include_str!("../../../tests/shard/format-3.txt"), 3), 34);
}

#[test]
fn a_pending_or_failed_request_of_each_format_keeps_its_body_and_gets_the_usual_timeout() {
    let goldens = [
        include_str!("../../../tests/shard/format-1.txt"),
        include_str!("../../../tests/shard/format-2.txt"),
        include_str!("../../../tests/shard/format-3.txt"),
    ];
    for (golden, version) in goldens.into_iter().zip(1..) {
        let row = |table: &str| {
            let line = golden.lines().find(|it| it.starts_with(table) && it.contains("hello")).unwrap();
            unescaped(&line[line.find(&format!(r" \x0{version}")).unwrap() + 1..])
        };
        let again = match decode::<FailureRow>(&row("Data")).unwrap().again {
            Again::IfForced(again) => *again,
            again => again,
        };
        let Again::Request { request: failed, .. } = again else { panic!("{again:?}") };
        for request in [*failed, decode::<PendingRequest>(&row("Queues")).unwrap().request] {
            assert_eq!((request.body, request.timeout), (Some("hello".into()), 120_000));
        }
    }
}
