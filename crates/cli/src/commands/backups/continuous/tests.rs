//! Layers against a map of rows.

use std::collections::BTreeMap;

use bytes::Bytes;
use jiff::Timestamp;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewell_model::following::RowWrite;
use tidewell_model::storage::{HashRange, Table};
use tidewell_model::{Name, delta};

use super::changes::{Change, folded, surviving};
use super::layers::{self, Index, Layer, RunWriter, merged};
use super::leftovers::Notes;
use super::points::{Point, numbers};
use super::upkeep::{merge, sweep_beside_damage, verify};
use crate::commands::backups::archive::{Archive, Damaged};

fn change(space: &str, table: Table, key: &[u8], write: RowWrite) -> Change {
    let space = Name::new(space).unwrap();
    Change { hash: space.space_hash(), space, table, key: key.to_vec().into(), write }
}

fn layer(archive: &Archive, whole: Vec<(u64, u64)>, runs: Vec<Vec<Change>>) -> Layer {
    let name = layers::name_for(1);
    let draft = layers::draft(archive, &name);
    let write = |mut changes: Vec<Change>| {
        changes.sort_by(|a, b| a.row().cmp(&b.row()));
        let mut run = RunWriter::new(&draft);
        run.extend(folded(changes.into_iter().map(Ok))).unwrap();
        run.finish().unwrap()
    };
    Index { whole, runs: runs.into_iter().filter_map(write).collect() }.save(&draft, name).unwrap()
}

fn with_archive(test: impl FnOnce(&Archive)) {
    let place = tempfile::tempdir().unwrap();
    test(&Archive::open(place.path().to_str().unwrap()).unwrap());
}

#[test]
fn layers_amount_to_the_rows_that_their_changes_leave_however_they_are_merged() {
    with_archive(|archive| {
        let (random, mut layers) = (&mut StdRng::seed_from_u64(1), Vec::new());
        let mut rows = BTreeMap::<(u64, Bytes), Bytes>::new();
        for _ in 0..30 {
            let whole = Vec::from_iter(
                random.random_bool(0.2).then(|| (random.random::<u64>() / 2, u64::MAX / 4 * 3)),
            );
            rows.retain(|(hash, _), _| !whole.iter().any(|(first, last)| (first..=last).contains(&hash)));
            let mut any_change = |_| {
                let (space, key) = (format!("s{}", random.random_range(0..8)), [random.random_range(0..3)]);
                let deletion = change(&space, Table::Data, &key, RowWrite::Delete);
                let row = (deletion.hash, deletion.key.clone());
                let value = Bytes::from_iter((0..=255).chain(0..=255).chain([random.random()]));
                let write = match (random.random_range(0..5), rows.insert(row.clone(), value.clone())) {
                    (0, _) => rows.remove(&row).map(|_| RowWrite::Delete).unwrap(),
                    (1, _) | (_, None) => RowWrite::Put(value),
                    (_, Some(old)) => {
                        RowWrite::Delta(value.len(), delta::between(&old, &value).unwrap().into())
                    }
                };
                Change { write, ..deletion }
            };
            layers.push(layer(
                archive,
                whole,
                [(); 2].map(|()| (0..15).map(&mut any_change).collect()).into(),
            ));
            if random.random_bool(0.3) {
                let first = random.random_range(0..layers.len());
                let one = merge(archive, &layers, first, layers::name_for(1)).unwrap();
                layers.splice(first.., [one]);
            }
            let found = surviving(merged(archive, &layers, HashRange::ALL).unwrap()).map(Result::unwrap);
            let expected = rows.iter().map(|(row, value)| (row.clone(), RowWrite::Put(value.clone())));
            assert!(found.map(|it| ((it.hash, it.key), it.write)).eq(expected));
        }
    });
}

#[test]
fn keys_go_with_the_period_that_their_space_has_left() {
    let put = |space, table, key: &[u8]| change(space, table, key, RowWrite::Put("row".into()));
    let period = |end: u32| Table::Period(end.into());
    let kept =
        [put("a", Table::History, b"p\0\0\0\x04"), put("a", period(4), b"k"), put("a", period(5), b"o")];
    let left = change("a", Table::History, b"p\0\0\0\x02", RowWrite::Delete);
    let all = [&[left], &kept[..1], &[put("a", period(2), b"k")], &kept[1..], &[put("b", period(4), b"k")]]
        .concat();
    assert_eq!(Vec::from_iter(surviving(all.into_iter().map(Ok)).map(Result::unwrap)), kept);
}

#[test]
fn a_delta_without_its_own_base_is_damage() {
    let [base, other] = [1, 2].map(|last| Bytes::from_iter((0..=255).chain(0..=255).chain([last])));
    let edit = RowWrite::Delta(other.len(), delta::between(&base, &other).unwrap().into());
    for before in [None, Some(RowWrite::Delete), Some(RowWrite::Put(vec![0; base.len()].into()))] {
        let changes =
            before.into_iter().chain([edit.clone()]).map(|it| Ok(change("a", Table::Data, b"d", it)));
        assert!(surviving(folded(changes)).next().unwrap().unwrap_err().is::<Damaged>());
    }
}

#[test]
fn the_bytes_of_a_run_have_not_changed() {
    with_archive(|archive| {
        let changes = vec![
            change("a", Table::Data, b"d1", RowWrite::Put("v".into())),
            change("a", Table::Data, b"d2", RowWrite::Delta(300, "s".into())),
            change("a", Table::Period(2.into()), b"k", RowWrite::Delete),
        ];
        let index = layer(archive, Vec::new(), vec![changes]).index(archive).unwrap();
        let expected = b"\x01a\x01\x02d1\0\x01v\0\x01\x02d2\x02\xac\x02\x01s\0\x05\x02\x01k\x01";
        assert_eq!(archive.read(&index.runs[0][0].file).unwrap(), expected[..]);
    });
}

#[test]
fn beside_damage_old_points_go_but_for_the_last_that_can_be_restored() {
    with_archive(|archive| {
        let (mut layers, time) = (Vec::new(), Timestamp::UNIX_EPOCH);
        for number in 1..=5 {
            layers.push(layer(
                archive,
                Vec::new(),
                vec![vec![change("a", Table::Data, b"d", RowWrite::Delete)]],
            ));
            let (layers, shards, given_up) = (layers.clone(), Vec::new(), Vec::new());
            let point = Point {
                number,
                id: number,
                taken_at: time,
                earliest: None,
                layers,
                based_at: time,
                merging: None,
                shards,
                given_up,
            };
            assert!(point.write(archive).unwrap());
        }
        let sweep_without = |layer: &Layer| {
            archive.delete(&layer.index(archive).unwrap().runs[0][0].file.name).unwrap();
            sweep_beside_damage(archive, Timestamp::MAX, 5).unwrap();
            numbers(archive).unwrap()
        };
        assert_eq!(sweep_without(&layers[3]), [3, 4, 5]);
        verify(archive, &Point::read(archive, 3).unwrap()).unwrap();
        assert_eq!(sweep_without(&layers[0]), [5]);
    });
}

#[test]
fn an_interrupted_commands_layer_goes_unless_its_point_came_first_and_that_command_can_tell() {
    for is_finished in [false, true] {
        with_archive(|archive| {
            let (paused, mut next) = (Notes::read(archive).unwrap(), Notes::read(archive).unwrap());
            let new =
                || layer(archive, Vec::new(), vec![vec![change("a", Table::Data, b"d", RowWrite::Delete)]]);
            let (left, own, time) = (new(), new(), Timestamp::UNIX_EPOCH);
            let (layers, shards, given_up) = (vec![left.clone()], Vec::new(), Vec::new());
            let point = Point {
                number: 1,
                id: 1,
                taken_at: time,
                earliest: None,
                layers,
                based_at: time,
                merging: None,
                shards,
                given_up,
            };
            assert!(!is_finished || point.write(archive).unwrap());
            next.clear(archive, 0, None, Some(&own.name)).unwrap();
            let kept = archive.folders_from(layers::FOLDER, "").unwrap();
            assert_eq!([&own, &left].map(|it| kept.contains(&it.name)), [true, is_finished]);
            assert_eq!([paused, next].map(|it| it.show_a_rival(archive).unwrap()), [!is_finished, false]);
        });
    }
}
