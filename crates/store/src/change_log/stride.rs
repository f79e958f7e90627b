//! Taking a consumer's track some way along a change log, within one snapshot.

use tidewell_model::backup::being_restored;
use tidewell_model::change_feed::records::{Kind, Record, Writer};
use tidewell_model::change_feed::{Ask, Given, Position, Stride, Track, covers};
use tidewell_model::era::Era;
use tidewell_model::ids::hash_of_name;
use tidewell_model::storage::{HashRange, Scan, Table, View};
use tidewell_model::{Leadership, SpaceHash, mark};

use super::state::{self, Halt};
use super::{Head, Preamble, row_key};
use crate::format::{check_format, decode_start};
use crate::problem::{Problem, Result};

/// For each byte that a stride may weigh, it passes over so many that its consumer does not want.
const PASSED_PER_WEIGHT: usize = 16;
/// What a row counts for besides its bytes.
const ROW_BYTES: usize = 256;

/// The records of a stride so far.
pub(super) struct Haul<'a> {
    pub prefix: &'a str,
    pub records: Vec<u8>,
    pub weight: usize,
    pub most_weight: usize,
    pub read_bytes: usize,
}

impl Haul<'_> {
    pub fn note_read(&mut self, row: &[u8]) {
        self.read_bytes += ROW_BYTES + row.len();
    }

    pub fn is_full(&self) -> bool {
        self.weight >= self.most_weight || self.read_bytes >= PASSED_PER_WEIGHT * self.most_weight
    }
}

/// Why a stride has stopped reading its log.
#[derive(PartialEq)]
enum Stop {
    AtTheEnd,
    Full,
    /// All of its range has gone to other logs.
    HandedOver,
    /// The next row has been dropped, or makes no sense.
    Gap,
    Astray,
}

struct Walk<'a> {
    view: &'a dyn View,
    era: Era,
    track: Track,
    position: Position,
    /// What has split off.
    upper: Vec<Track>,
    haul: Haul<'a>,
}

/// `shard` and `era` must be those of the snapshot itself, which must hold all that has been confirmed unless the ask is hasty.
pub fn take_stride(view: &dyn View, ask: &Ask, shard: HashRange, era: Era) -> Result<Stride> {
    let (head, mut track) = (Head::read(view, shard.first)?.unwrap_or_default(), ask.track.clone());
    let (is_same_era, mut upper) = (track.era.is_none_or(|it| it == era), Vec::new());
    if ask.is_hasty && (track.era != Some(era) || !track.stretches.is_empty()) {
        return Ok(Stride::Unsure);
    }
    let position = match track.position {
        Some(it) if it.log == shard.first && it.row <= head.last_row && (it.row > 0 || is_same_era) => it,
        _ if ask.is_hasty => return Ok(Stride::Unsure),
        None if is_same_era => {
            upper.extend(
                track
                    .range
                    .is_divided_at(shard.last.wrapping_add(1))
                    .then(|| track.split_off(shard.last + 1)),
            );
            Position { log: shard.first, row: head.last_row, author: head.author }
        }
        _ => return Ok(astray()),
    };
    let haul = Haul {
        prefix: &ask.prefix,
        records: Vec::new(),
        weight: 0,
        most_weight: ask.weight.max(1),
        read_bytes: 0,
    };
    let mut walk = Walk { view, era, track, position, upper, haul };
    let stop = walk.follow(&head, shard.last)?;
    let Walk { mut track, position, upper, mut haul, .. } = walk;
    match stop {
        Stop::Astray | Stop::Gap if ask.is_hasty => return Ok(Stride::Unsure),
        Stop::Astray => return Ok(astray()),
        Stop::Gap if !is_same_era => return Ok(astray()),
        Stop::Gap => {
            mark!("a consumer is further behind than its change log keeps");
            track = Track::unread(track.range, Some(era), true);
        }
        Stop::HandedOver => {}
        Stop::AtTheEnd | Stop::Full => (track.position, track.era) = (Some(position), Some(era)),
    }
    // The asker bounds how many of its tracks are in the middle of a space, so it must expect that of this one.
    if stop == Stop::AtTheEnd
        && !ask.track.stretches.is_empty()
        && let Some(Halt::Closed(space)) = state::read(view, &mut track.stretches, &mut haul)?
        && haul.records.is_empty()
        && upper.is_empty()
    {
        return Err(Problem::Refused(being_restored(&space)));
    }
    let is_current = stop == Stop::AtTheEnd && track.stretches.is_empty();
    let tracks = [(track, is_current)].into_iter().chain(upper.into_iter().map(|it| (it, false))).collect();
    Ok(Stride::Taken { records: haul.records.into(), weight: haul.weight, tracks })
}

fn astray() -> Stride {
    mark!("a cursor is of another history than its change log");
    Stride::Astray
}

impl Walk<'_> {
    fn follow(&mut self, head: &Head, last_hash: SpaceHash) -> Result<Stop> {
        while self.position.row < head.last_row {
            let (log, before) = (self.position.log, self.position.row);
            let Some(segment) = head.segments.iter().rfind(|it| it.first_row <= before + 1) else {
                return Ok(Stop::Gap);
            };
            let (start, end, mut stop) =
                (row_key(log, before + 1), row_key(log, head.last_row + 1), Ok(None));
            let scan =
                Scan { table: Table::Period(segment.table), start: &start, end: Some(&end), reverse: false };
            let view = self.view;
            view.scan(scan, &mut |key, row| {
                let is_next = key.ends_with(&(self.position.row + 1).to_be_bytes());
                stop = check_format(row)
                    .map(|()| if is_next { self.take_row(row).err() } else { Some(Stop::Gap) });
                matches!(stop, Ok(None))
            })?;
            match stop? {
                Some(stop) => return Ok(stop),
                // Even an older snapshot may lack the rows of a segment that has been dropped.
                None if self.position.row == before => return Ok(Stop::Gap),
                None => {}
            }
        }
        if self.position.author != head.author {
            return Ok(Stop::Astray);
        }
        Ok(self.narrow_to(last_hash).err().unwrap_or(Stop::AtTheEnd))
    }

    fn take_row(&mut self, row: &[u8]) -> std::result::Result<(), Stop> {
        let (Preamble { previous_author, author, last_hash }, records) =
            decode_start(row).ok_or(Stop::Gap)?;
        if previous_author != self.position.author {
            return Err(Stop::Astray);
        }
        if self.haul.is_full() {
            return Err(Stop::Full);
        }
        self.narrow_to(last_hash)?;
        self.haul.note_read(row);
        Record::all_in(records).try_for_each(|record| self.take_record(record?)).ok_or(Stop::Gap)?;
        self.position = Position { row: self.position.row + 1, author, ..self.position };
        Ok(())
    }

    /// The hashes beyond `last` go on from the start of the log that begins there, which hands on any that it has lost in turn.
    fn narrow_to(&mut self, last: SpaceHash) -> std::result::Result<(), Stop> {
        if self.track.range.last <= last {
            return Ok(());
        }
        mark!("a cursor follows a split");
        let start = (Some(Position { log: last + 1, row: 0, author: Leadership::NONE }), Some(self.era));
        if self.track.range.first > last {
            (self.track.position, self.track.era) = start;
            return Err(Stop::HandedOver);
        }
        self.upper.push(Track { position: start.0, era: start.1, ..self.track.split_off(last + 1) });
        Ok(())
    }

    /// `None` if it is malformed.
    fn take_record(&mut self, record: Record<'_>) -> Option<()> {
        let (space, haul) = (record.subject.space, &mut self.haul);
        if !covers(haul.prefix, space) {
            return Some(());
        }
        let hash = hash_of_name(space);
        match (record.subject.kind, self.track.given(hash, space)) {
            (_, Given::Nothing) => {}
            (Kind::Restored, _) => self.track.take_back(hash),
            (Kind::Commit, Given::Through(last)) => {
                mark!("a space changes while a consumer reads its state");
                let docs: Vec<_> = record.docs().collect::<Option<_>>()?;
                let mut writer = Writer::new(&mut haul.records, record.subject);
                docs.into_iter().filter(|doc| doc.id <= last.as_str()).for_each(|doc| writer.add(doc));
                haul.weight += writer.finish();
            }
            _ => {
                haul.records.extend_from_slice(record.encoded);
                haul.weight += record.weight;
            }
        }
        Some(())
    }
}
