use std::sync::atomic::AtomicU32;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::command::RowWriter;
use crate::key::directed;

const TABLE: Table = Table::Data;
const ALL: Scan<'_> = Scan { table: TABLE, start: &[], end: None, reverse: false };

fn key_of((space, row): (u8, u8)) -> Vec<u8> {
    [&[space; 8][..], &[row]].concat()
}

fn write_of<'a>(key: &'a [u8], value: Option<&'a [u8]>) -> EngineWrite<'a> {
    value.map_or(EngineWrite::Delete { table: TABLE, key }, |value| EngineWrite::Put {
        table: TABLE,
        key,
        value,
    })
}

/// Mostly small, but some around the size from which a value has memory of its own.
fn value() -> impl Strategy<Value = Bytes> {
    (any::<u8>(), prop_oneof![9 => 0..200usize, 1 => 8_100..8_300usize])
        .prop_map(|(byte, len)| vec![byte; len].into())
}

proptest! {
    /// With enough keys in a space, and scans between the writes, that they lie in several runs.
    #[test]
    fn a_scan_sees_its_moment_although_older_values_have_been_written_over(
        writes in vec(((prop_oneof![0..2u8, 0..20u8], any::<u8>()), prop::option::of(value()), 0..50u8), 0..2_000),
        (start, end) in ((0..3u8, any::<u8>()), (prop_oneof![0..3u8, 0..21u8], any::<u8>())),
        (as_of, lanes, reverse) in (0..2_000u32, 1..4usize, any::<bool>()),
    ) {
        let (buffer, mut expected) = (Buffer::new(lanes, &Pool::default()), BTreeMap::new());
        let (start, end) = (key_of(start), key_of(end));
        let scan = Scan { start: &start, end: Some(&end), reverse, ..ALL };
        for (now, (key, value, dice)) in (1..).zip(writes) {
            let key = key_of(key);
            buffer.write(&[write_of(&key, value.as_deref())], Times { now, oldest_read: as_of.min(now - 1) });
            if now <= as_of && start <= key && key < end {
                expected.insert(key, value);
            }
            if dice == 0 {
                buffer.rows(scan, now).next();
            }
        }
        let found = buffer.rows(scan, as_of).map(|(key, value)| (key.to_vec(), value)).collect_vec();
        prop_assert_eq!(found, directed(expected.into_iter(), reverse).collect_vec());
    }

    /// Stretches are short or long, of one space or of several, and some have an expiry.
    #[test]
    fn rows_that_come_in_stretches_leave_what_they_would_one_by_one(
        stretches in vec((0..4u8, 1..3u8, vec((0..2u8, 0..3u8, prop::option::of(0..900usize), 0..30u8), 0..8)), 0..30),
        (lanes, pieces_per_batch) in (1..4usize, 1..6usize),
    ) {
        let tables = [TABLE, Table::Period(Period([1; 4]))];
        let mut count = 0;
        let texts = stretches.into_iter().map(|(first, spaces, rows)| {
            let mut writer = RowWriter::with_capacity(0);
            for (space, row, len, dice) in rows {
                count += 1;
                let (key, value) = (key_of((first + space % spaces, row)), len.map(|len| vec![count; len]));
                writer.push(match dice {
                    0 => Row { table: tables[1], key: &key[..8], value: None },
                    _ => Row { table: tables[usize::from(dice % 2)], key: &key, value: value.as_deref() },
                });
            }
            writer.finish()
        });
        let texts = texts.collect_vec();
        let [whole, one_by_one] = [lanes, 1].map(|lanes| Buffer::new(lanes, &Pool::default()));
        for (now, batch) in (1..).zip(texts.chunks(pieces_per_batch)) {
            let (pieces, times) = (batch.iter().map(Piece::Rows).collect_vec(), Times { now, oldest_read: now - 1 });
            whole.write(&pieces, times);
            pieces.iter().flat_map(|it| it.writes()).for_each(|write| one_by_one.write(&[write], times));
            for (table, space, row) in itertools::iproduct!(tables, 0..5, 0..3) {
                let key = key_of((space, row));
                prop_assert_eq!(whole.get(table, &key, now), one_by_one.get(table, &key, now));
            }
        }
    }
}

#[test]
fn a_row_that_is_written_over_takes_memory_only_while_a_snapshot_may_read_it() {
    for len in [500, 50_000] {
        let bytes_after = |oldest_read: fn(Moment) -> Moment| {
            let buffer = Buffer::new(1, &Pool::default());
            for now in 1..=200 {
                buffer.write(
                    &[write_of(b"hot", Some(&vec![7; len]))],
                    Times { now, oldest_read: oldest_read(now) },
                );
                buffer.catch_up(0);
            }
            buffer.bytes()
        };
        assert!(bytes_after(|now| now - 1) < 4 * len && bytes_after(|_| 0) > 200 * len);
    }
}

#[test]
fn a_long_stretch_of_one_lane_is_kept_as_it_is_until_the_lane_has_indexed_it() {
    let is_kept = |spaces: [u8; 2], len: usize| {
        let (buffer, mut writer) = (Buffer::new(2, &Pool::default()), RowWriter::with_capacity(0));
        for space in spaces {
            writer.push(Row { table: TABLE, key: &key_of((space, 0)), value: Some(&vec![7; len]) });
        }
        let rows = writer.finish();
        buffer.write(&[Piece::Rows(&rows)], Times::default());
        let is_kept = !rows.is_unique();
        buffer.catch_up(0);
        assert!(rows.is_unique());
        is_kept
    };
    assert_eq!([is_kept([0, 2], 900), is_kept([0, 1], 900), is_kept([0, 2], 9)], [true, false, false]);
}

#[test]
fn rows_do_not_pile_up_for_a_lane_that_stands_still() {
    let buffer = Buffer::new(1, &Pool::default());
    for now in 1..1_000 {
        buffer.write(&[write_of(b"hot", Some(&[7; 10_000]))], Times { now, oldest_read: now - 1 });
        assert!(buffer.bytes() < 2 * MOST_WAITING_BYTES);
    }
}

#[test]
fn all_of_many_keys_are_found_in_memory_that_was_used_before() {
    let pool = Pool::within(usize::MAX);
    for round in 0..2 {
        let (buffer, keys) = (Buffer::new(2, &pool), (0..60_000u64).map(u64::to_be_bytes).collect_vec());
        let is_written = |at: usize| at / 2 % 2 == round;
        let written = keys.iter().enumerate().filter(|(at, _)| is_written(*at));
        let batch = written.map(|(_, key)| write_of(key, Some(key))).collect_vec();
        buffer.write(&batch, Times::default());
        for (at, key) in keys.iter().enumerate() {
            assert_eq!(buffer.get(TABLE, key, 0), is_written(at).then(|| Some(key.to_vec().into())));
        }
        buffer.with_net_writes(|writes| assert!(writes.collect_vec() == batch));
    }
}

#[test]
fn readers_see_whole_batches_whichever_thread_indexes_them() {
    const LAST: Moment = 3_000;
    let (buffer, shown) = (&Buffer::new(3, &Pool::default()), &AtomicU32::new(0));
    let keys = &(0..6).map(|space| key_of((space, 0))).collect_vec();
    let read_from: &[AtomicU32; 3] = &Default::default();
    std::thread::scope(|scope| {
        for (lane, read_from) in read_from.iter().enumerate() {
            scope.spawn(move || {
                while read_from.load(Relaxed) < LAST {
                    let as_of = shown.load(Acquire);
                    read_from.store(as_of, Release);
                    buffer.catch_up(lane);
                    let expected =
                        vec![Some(as_of.to_be_bytes().to_vec().into()); keys.len() * usize::from(as_of > 0)];
                    assert_eq!(buffer.rows(ALL, as_of).map(|(_, value)| value).collect_vec(), expected);
                }
            });
        }
        for now in 1..=LAST {
            let (value, oldest_read) =
                (now.to_be_bytes(), read_from.iter().map(|it| it.load(Acquire)).min().unwrap());
            buffer.write(
                &keys.iter().map(|key| write_of(key, Some(&value))).collect_vec(),
                Times { now, oldest_read },
            );
            shown.store(now, Release);
        }
    });
}
