//! Reading the present state of the spaces that a consumer has yet to be given.

use tidewell_model::backup::being_restored;
use tidewell_model::change_feed::records::{Doc, Kind, Subject, Writer};
use tidewell_model::change_feed::{Begun, MOST_STRETCHES, Stretch, covers};
use tidewell_model::storage::{HashRange, View};
use tidewell_model::{DocId, ErrorCode, Json, Name};

use super::stride::Haul;
use crate::format::rows::DOCS;
use crate::format::{Reader, SpacePrefix, Span};
use crate::problem::{Problem, Result};
use crate::serve::{id_in, space_after};

/// What finding a space and its header counts for.
const SPACE_BYTES: usize = 4 << 10;

enum Halt {
    Full,
    /// The stretch now begins with a space that is being restored, or at a malformed row.
    Obstacle(Problem),
}

/// Takes what it has read off the stretches. It gets on even if the haul is full. What cannot be read stays in a stretch of
/// its own. Gives the reason for one of those, if the reading can get no further.
pub fn read(view: &dyn View, stretches: &mut Vec<Stretch>, haul: &mut Haul<'_>) -> Result<Option<Problem>> {
    let (mut at, mut obstacle, weight_of_log) = (0, None, haul.weight);
    while let Some(stretch) = stretches.get_mut(at) {
        match read_stretch(view, stretch, haul, weight_of_log)? {
            None => drop(stretches.remove(at)),
            Some(Halt::Full) => return Ok(None),
            Some(Halt::Obstacle(problem)) => {
                let (HashRange { first, last }, resets) = (stretch.range, stretch.resets);
                if first < last && stretches.len() < MOST_STRETCHES {
                    stretches[at].range.last = first;
                    let range = HashRange { first: first + 1, last };
                    stretches.insert(at + 1, Stretch { range, begun: None, resets });
                }
                (at, obstacle) = (at + 1, obstacle.or(Some(problem)));
            }
        }
    }
    Ok(obstacle)
}

fn read_stretch(
    view: &dyn View,
    stretch: &mut Stretch,
    haul: &mut Haul<'_>,
    weight_of_log: usize,
) -> Result<Option<Halt>> {
    let mut is_first = true;
    // A client may have made it up.
    stretch.begun.take_if(|it| it.space.space_hash() != stretch.range.first);
    let mut next = match &stretch.begun {
        None => space_after(view, stretch.range, None)?,
        Some(begun) => Some(begun.space.clone()),
    };
    while let Some(space) = next {
        let hash = space.space_hash();
        let is_new_hash = std::mem::replace(&mut stretch.range.first, hash) < hash;
        // Obstacles alone do not fill it, or it would never get past them.
        if is_new_hash && haul.is_full() && (!is_first || haul.weight > weight_of_log) {
            return Ok(Some(Halt::Full));
        }
        haul.read_bytes += SPACE_BYTES;
        if covers(haul.prefix, &space) {
            let rows = Reader { view, space: &space, prefix: &SpacePrefix::of(&space) };
            let (length, weight) = (haul.records.len(), haul.weight);
            let read = read_space(rows, stretch.begun.as_ref().map(|it| &it.through), stretch.resets, haul);
            // A stretch cannot begin between two spaces of one hash.
            let may_halt = is_first || is_new_hash;
            let halt = match read.map_err(|it| naming(&space, it)) {
                Ok(_) if may_halt && haul.weight > haul.most_weight && weight > weight_of_log => {
                    Some(Halt::Full)
                }
                Ok(None) => None,
                Ok(Some(through)) => {
                    stretch.begun = Some(Begun { space, through });
                    return Ok(Some(Halt::Full));
                }
                Err(problem @ Problem::Refused(_)) if may_halt => Some(Halt::Obstacle(problem)),
                Err(problem) => return Err(problem),
            };
            if halt.is_some() {
                haul.records.truncate(length);
                haul.weight = weight;
                return Ok(halt);
            }
        }
        (stretch.begun, next, is_first) = (None, space_after(view, stretch.range, Some(&space))?, false);
    }
    Ok(None)
}

/// Gives the last document that it has read, if more follow.
fn read_space(
    rows: Reader<'_>,
    after: Option<&DocId>,
    resets: bool,
    haul: &mut Haul<'_>,
) -> Result<Option<DocId>> {
    let header = rows.header()?;
    if header.cold.life.restoring.is_some() {
        return Err(Problem::Refused(being_restored(rows.space)));
    }
    if header.seq == 0 {
        return Ok(None);
    }
    let subject =
        |kind| Subject { kind, space: rows.space, tenant: header.written_tenant(), seq: header.seq };
    if resets && after.is_none() {
        haul.weight += Writer::new(&mut haul.records, subject(Kind::Reset)).finish();
    }
    if header.is_erasing() {
        return Ok(None);
    }
    let [enough, most] = [haul.enough, haul.most_weight].map(|it| it.saturating_sub(haul.weight));
    let (mut writer, mut last, mut is_cut) =
        (Writer::new(&mut haul.records, subject(Kind::State)), None, false);
    let scanned = rows.scan(&DOCS, &Span::all().after(after), |key, row| {
        let id = id_in(key).ok_or(DOCS.malformed())?;
        // As a list shows it, should it be no JSON.
        let value = Json::of(&DOCS.decode(row)?.value.map_err(|_| DOCS.malformed())?);
        let doc = Doc::new(&id, None, Some(value.as_bytes()));
        is_cut = last.is_some() && (writer.weight() >= enough || writer.weight_with(doc) > most);
        if !is_cut {
            writer.add(doc);
            last = Some(id);
        }
        Ok(!is_cut)
    });
    match scanned {
        // The next stride begins with it.
        Err(Problem::Malformed(_)) if last.is_some() => is_cut = true,
        other => drop(other?),
    }
    haul.weight += writer.finish();
    Ok(last.filter(|_| is_cut))
}

fn naming(space: &Name, problem: Problem) -> Problem {
    match problem {
        Problem::Malformed(kind) => Problem::refused(
            ErrorCode::LoadFailed,
            format!("a stored {kind} of the space {space:?} is malformed"),
        ),
        other => other,
    }
}
