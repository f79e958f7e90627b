//! What a follower does beside its points, without the cluster: it checks, merges and deletes files.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use tidewell_model::storage::HashRange;

use super::changes::surviving;
use super::layers::{self, Index, Layer, RunWriter, merged};
use super::points::{self, Point};
use crate::commands::backups::archive::{Archive, Damaged};

/// With more, a change is copied less often, and a restore reads more files at once.
const LAYERS_IN_A_MERGE: usize = 16;
/// Beyond this and `--keep`, the first layer is written anew, or it could hold deleted data for ever.
const OLDEST_BASE: Duration = Duration::from_secs(7 * 86_400);

/// Fails with [`Damaged`] if a file that the point needs is missing or has another size.
pub fn check(archive: &Archive, point: &Point) -> Result<()> {
    for layer in &point.layers {
        let sizes = archive.list(&format!("{}/{}", layers::FOLDER, layer.name))?;
        for file in layer.index(archive)?.runs.into_iter().flatten().map(|it| it.file) {
            let is_there = sizes.get(&file.name) == Some(&file.bytes);
            ensure!(is_there, Damaged(format!("{} is missing or damaged", archive.path(&file.name))));
        }
    }
    Ok(())
}

/// The same if one has a wrong byte. It reads them all.
pub fn verify(archive: &Archive, point: &Point) -> Result<()> {
    point.layers.iter().try_for_each(|layer| verify_layer(archive, layer))
}

fn verify_layer(archive: &Archive, layer: &Layer) -> Result<()> {
    layer.index(archive)?.runs.iter().flatten().try_for_each(|it| archive.read(&it.file).map(drop))
}

/// The last point whose files are all sound.
fn last_intact(archive: &Archive, numbers: &[u64]) -> Result<Option<u64>> {
    let (mut sound, mut damaged) = (BTreeSet::new(), BTreeSet::new());
    'points: for &number in numbers.iter().rev() {
        let point = match Point::read(archive, number) {
            Err(error) if error.is::<Damaged>() => continue,
            point => point?,
        };
        for layer in &point.layers {
            if !sound.contains(&layer.name) && !damaged.contains(&layer.name) {
                match verify_layer(archive, layer) {
                    Ok(()) => sound.insert(layer.name.clone()),
                    Err(error) if error.is::<Damaged>() => damaged.insert(layer.name.clone()),
                    Err(error) => return Err(error),
                };
            }
            if damaged.contains(&layer.name) {
                continue 'points;
            }
        }
        return Ok(Some(number));
    }
    Ok(None)
}

/// The first of the point's layers that are due to become one. A layer is copied only with at least as much that is newer.
pub fn due_merge(point: &Point, keep: Option<Duration>) -> Option<usize> {
    let (layers, age) = (&point.layers, point.taken_at.duration_since(point.based_at).unsigned_abs());
    if layers.len() > 1 && keep.is_some_and(|keep| age > keep.max(OLDEST_BASE)) {
        return Some(0);
    }
    (0..=layers.len().checked_sub(LAYERS_IN_A_MERGE)?).find(|&at| {
        let newer: u64 = layers[at + 1..].iter().map(|layer| layer.bytes).sum();
        newer >= layers[at].bytes * if at == 0 { 1 } else { LAYERS_IN_A_MERGE as u64 / 2 }
    })
}

/// Makes one layer of those from `first` on.
pub fn merge(archive: &Archive, layers: &[Layer], first: usize, name: String) -> Result<Layer> {
    let draft = layers::draft(archive, &name);
    draft.or_discard(|| {
        let (changes, mut run) = (merged(archive, &layers[first..], HashRange::ALL)?, RunWriter::new(&draft));
        let mut whole = BTreeSet::new();
        if first == 0 {
            run.extend(surviving(changes))?;
            whole.insert((HashRange::ALL.first, HashRange::ALL.last));
        } else {
            run.extend(changes)?;
            for layer in &layers[first..] {
                whole.extend(layer.index(archive)?.whole);
            }
        }
        Index { whole: Vec::from_iter(whole), runs: Vec::from_iter(run.finish()?) }.save(&draft, name)
    })
}

/// Deletes the points that no time from `reach` on needs and that come before `last_old`, and then the files that
/// only they needed.
///
/// Whatever a later point lists, the oldest kept one lists too or is merging, unless it was begun after that one.
pub fn sweep(archive: &Archive, latest: &Point, reach: Timestamp, last_old: u64) -> Result<()> {
    ensure!(Point::read(archive, latest.number)?.id == latest.id, "they are another command's");
    let mut numbers = points::numbers(archive)?;
    numbers.retain(|&number| number <= last_old);
    let Some(oldest) = points::last_sound(archive, &numbers, reach)? else { return Ok(()) };
    // In order, so that a follower whose last point is still there knows that the next number was never used.
    for number in numbers.into_iter().take_while(|&number| number < oldest.number) {
        archive.delete(&points::name_of(number))?;
    }
    let needed =
        BTreeSet::from_iter(oldest.layers.iter().map(|it| &*it.name).chain(oldest.merging.as_deref()));
    let is_old = |layer: &str| {
        layers::first_point_of(layer).is_some_and(|begun| begun <= oldest.number) && !needed.contains(layer)
    };
    archive.delete_folders(layers::FOLDER, is_old)?;
    archive.erase_deleted(layers::FOLDER, |file| file.split('/').next().is_some_and(is_old))?;
    archive.erase_deleted(points::FOLDER, |file| points::number_of(file).is_some_and(|it| it < oldest.number))
}

/// A sweep that spares the last point that can be restored, however old it is.
pub fn sweep_beside_damage(archive: &Archive, reach: Timestamp, last_old: u64) -> Result<()> {
    let numbers = points::numbers(archive)?;
    let Some(latest) = points::last_sound(archive, &numbers, Timestamp::MAX)? else { return Ok(()) };
    sweep(archive, &latest, reach, last_intact(archive, &numbers)?.map_or(last_old, |it| it.min(last_old)))
}
