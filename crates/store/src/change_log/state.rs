//! Reading the present state of the spaces that a consumer has yet to be given.

use tidewell_model::backup::being_restored;
use tidewell_model::change_feed::records::{Doc, Kind, Subject, Writer};
use tidewell_model::change_feed::{Begun, Stretch, covers};
use tidewell_model::storage::View;
use tidewell_model::{DocId, ErrorCode, Json, Name};

use super::stride::Haul;
use crate::format::rows::DOCS;
use crate::format::{Header, Reader, SpacePrefix, Span};
use crate::problem::{Problem, Result};
use crate::serve::{id_in, space_after};

/// What finding a space and its header counts for.
const SPACE_BYTES: usize = 4 << 10;

pub enum Halt {
    Full,
    /// Before a space that is being restored.
    Closed(Name),
}

/// Takes what it has read off the stretches. It gets on even if the haul is full. `None` at their end.
pub fn read(view: &dyn View, stretches: &mut Vec<Stretch>, haul: &mut Haul<'_>) -> Result<Option<Halt>> {
    while let Some(stretch) = stretches.first_mut() {
        if let Some(halt) = read_stretch(view, stretch, haul)? {
            return Ok(Some(halt));
        }
        stretches.remove(0);
    }
    Ok(None)
}

fn read_stretch(view: &dyn View, stretch: &mut Stretch, haul: &mut Haul<'_>) -> Result<Option<Halt>> {
    let mut is_first = true;
    let (begun, mut after) = stretch.begun.take().map(|it| (it.space, it.through)).unzip();
    // A client may have made it up.
    let mut next = match begun.filter(|it| it.space_hash() == stretch.range.first) {
        None => space_after(view, stretch.range, None)?,
        begun => begun,
    };
    while let Some(space) = next {
        let hash = space.space_hash();
        let is_new_hash = std::mem::replace(&mut stretch.range.first, hash) < hash;
        if is_new_hash && haul.is_full() {
            return Ok(Some(Halt::Full));
        }
        haul.read_bytes += SPACE_BYTES;
        if covers(haul.prefix, &space) {
            let rows = Reader { view, space: &space, prefix: &SpacePrefix::of(&space) };
            let header = rows.header().map_err(|it| naming(&space, it))?;
            if header.cold.life.restoring.is_some() {
                // A stretch cannot begin between two spaces of one hash.
                if !is_first && !is_new_hash {
                    return Err(Problem::Refused(being_restored(&space)));
                }
                stretch.begun = after.map(|through| Begun { space: space.clone(), through });
                return Ok(Some(Halt::Closed(space)));
            }
            let stopped_at = read_space(rows, &header, after.take(), stretch.resets, haul)
                .map_err(|it| naming(&space, it))?;
            if let Some(through) = stopped_at {
                stretch.begun = Some(Begun { space, through });
                return Ok(Some(Halt::Full));
            }
        }
        (next, is_first) = (space_after(view, stretch.range, Some(&space))?, false);
    }
    Ok(None)
}

/// Gives the last document that it has read, if more follow.
fn read_space(
    rows: Reader<'_>,
    header: &Header,
    after: Option<DocId>,
    resets: bool,
    haul: &mut Haul<'_>,
) -> Result<Option<DocId>> {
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
    let room = haul.most_weight.saturating_sub(haul.weight);
    let (mut writer, mut last, mut is_cut) =
        (Writer::new(&mut haul.records, subject(Kind::State)), None, false);
    rows.scan(&DOCS, &Span::all().after(after.as_ref()), |key, row| {
        is_cut = last.is_some() && writer.weight() >= room;
        if !is_cut {
            let id = id_in(key).ok_or(DOCS.malformed())?;
            let value = DOCS.decode(row)?.value.map_err(|_| DOCS.malformed())?;
            // As a list shows it, should it be no JSON.
            writer.add(Doc::new(&id, None, Some(Json::of(&value).as_bytes())));
            last = Some(id);
        }
        Ok(!is_cut)
    })?;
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
