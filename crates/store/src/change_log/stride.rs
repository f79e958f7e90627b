//! Taking a consumer's track some way along a change log, within one snapshot.

use tidewell_model::change_feed::records::{Kind, Record, Writer};
use tidewell_model::change_feed::{Ask, ChangeFeed, Conditions, Given, Position, Stride, Track, covers};
use tidewell_model::era::Era;
use tidewell_model::ids::hash_of_name;
use tidewell_model::storage::{HashRange, Scan, Table, View};
use tidewell_model::{Leadership, SpaceHash, mark};

use super::{Authors, Head, Preamble, row_key, state};
use crate::format::{check_format, decode_start};
use crate::problem::Result;
use crate::shard::{saved_revision, saved_settings};

/// For each byte that a stride may weigh, it passes over so many that its consumer does not want.
const PASSED_PER_WEIGHT: usize = 16;
/// What a row counts for besides its bytes.
const ROW_BYTES: usize = 256;

/// The records of a stride so far.
pub(super) struct Haul<'a> {
    pub prefix: &'a str,
    pub records: Vec<u8>,
    pub weight: usize,
    /// It ends once it has this weight.
    pub enough: usize,
    /// It passes this only with its first row, and its first document of state.
    pub most_weight: usize,
    pub read_bytes: usize,
}

impl Haul<'_> {
    pub fn note_read(&mut self, row: &[u8]) {
        self.read_bytes += ROW_BYTES + row.len();
    }

    pub fn is_full(&self) -> bool {
        self.weight >= self.enough || self.read_bytes >= PASSED_PER_WEIGHT * self.enough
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
    /// As the track's.
    is_same_era: bool,
    /// The asker's cluster has version 7, in which the log of an upper half names the last row before its split.
    has_heirs: bool,
    track: Track,
    position: Position,
    /// What has split off.
    upper: Vec<Track>,
    haul: Haul<'a>,
}

/// `shard` and `era` must be those of the snapshot itself, which must hold all that has been confirmed unless the ask is hasty.
pub fn take_stride(view: &dyn View, ask: &Ask, shard: HashRange, era: Era) -> Result<Stride> {
    let is_allowed = ask.conditions.as_ref().map_or(Ok(true), |it| has_feed(view, shard.first, it))?;
    let stride = if is_allowed { take_allowed(view, ask, shard, era)? } else { Stride::Astray };
    let most_weight = ask.conditions.as_ref().map_or(usize::MAX, |it| it.most_weight);
    Ok(match stride {
        Stride::Astray if ask.is_hasty => Stride::Unsure,
        Stride::Astray => {
            mark!("a cursor is of another history than its change log");
            Stride::Astray
        }
        Stride::Taken { weight, .. } if weight > most_weight => Stride::TooHeavy(weight),
        stride => stride,
    })
}

/// By the settings in the very snapshot that is read, so nothing that was written after a feed's removal is given under it.
/// The upper half of a hurried split has none at first.
fn has_feed(view: &dyn View, log: SpaceHash, Conditions { revision, feed, .. }: &Conditions) -> Result<bool> {
    let (name, id) = feed;
    Ok(saved_revision(view, log)? <= *revision
        || saved_settings(view, log)?.get(name).is_some_and(|it: ChangeFeed| it.id == *id))
}

fn take_allowed(view: &dyn View, ask: &Ask, shard: HashRange, era: Era) -> Result<Stride> {
    let (head, track) = (Head::read(view, shard.first)?.unwrap_or_default(), ask.track.clone());
    let is_same_era = track.era.is_none_or(|it| it == era);
    if ask.is_hasty && (track.era != Some(era) || track.position.is_none() || !track.stretches.is_empty()) {
        return Ok(Stride::Unsure);
    }
    let haul = Haul {
        prefix: &ask.prefix,
        records: Vec::new(),
        weight: 0,
        enough: ask.weight.max(1),
        most_weight: ask.conditions.as_ref().map_or(usize::MAX, |it| it.most_weight),
        read_bytes: 0,
    };
    let (end, has_heirs) = (head.end(shard.first), ask.conditions.is_some());
    let (position, upper) = (track.position.unwrap_or(end), Vec::new());
    let mut walk = Walk { view, era, is_same_era, has_heirs, track, position, upper, haul };
    let stop = match ask.track.position {
        Some(it) if it.log == end.log && it.row <= end.row => walk.follow(&head, shard.last)?,
        None if is_same_era => walk.leap_to(end, shard.last),
        _ => Stop::Astray,
    };
    match stop {
        Stop::Astray => return Ok(Stride::Astray),
        Stop::Gap if ask.is_hasty => return Ok(Stride::Unsure),
        Stop::Gap if !is_same_era && !Authors::read(view, end.log).vouch_for(&head, walk.position) => {
            return Ok(Stride::Astray);
        }
        Stop::Gap => {
            mark!("a consumer is further behind than its change log keeps");
            walk.track = Track::unread(walk.track.range, Some(era), true);
            // A row vouches for its history in a later era too. Only the layout of version 7 has room for one in each track.
            if has_heirs && walk.track.range.first <= shard.last {
                walk.leap_to(end, shard.last);
                walk.track.position = Some(end);
            }
        }
        Stop::HandedOver => {}
        Stop::AtTheEnd | Stop::Full => {
            (walk.track.position, walk.track.era) = (Some(walk.position), Some(era))
        }
    }
    let Walk { mut track, upper, mut haul, .. } = walk;
    // The asker bounds how many of its tracks are in the middle of a space, so it must expect that of this one.
    if stop == Stop::AtTheEnd
        && !ask.track.stretches.is_empty()
        && let Some(obstacle) = state::read(view, &mut track.stretches, &mut haul)?
        && haul.records.is_empty()
        && upper.is_empty()
    {
        return Err(obstacle);
    }
    let is_current = stop == Stop::AtTheEnd && track.stretches.is_empty();
    let tracks = [(track, is_current)].into_iter().chain(upper.into_iter().map(|it| (it, false))).collect();
    Ok(Stride::Taken { records: haul.records.into(), weight: haul.weight, tracks })
}

impl Walk<'_> {
    /// For a track that has no position. What lies beyond the shard stays without one.
    fn leap_to(&mut self, end: Position, last_hash: SpaceHash) -> Stop {
        if self.track.range.is_divided_at(last_hash.wrapping_add(1)) {
            self.upper.push(self.track.split_off(last_hash + 1));
        }
        self.position = end;
        Stop::AtTheEnd
    }

    /// Whether the log has the track's history, if it gives this author for the position's row. Before its first row, it
    /// names the last of the log that it has split off from, if it knows that.
    fn has_same_history(&self, author: Leadership) -> bool {
        let is_named = author == self.position.author;
        if self.position.row > 0 {
            is_named
        } else {
            self.is_same_era || is_named && author != Leadership::NONE
        }
    }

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
        if !self.has_same_history(head.author) {
            return Ok(Stop::Astray);
        }
        self.position.author = head.author;
        Ok(self.narrow_to(last_hash).err().unwrap_or(Stop::AtTheEnd))
    }

    fn take_row(&mut self, row: &[u8]) -> std::result::Result<(), Stop> {
        let (Preamble { previous_author, author, last_hash }, records) =
            decode_start(row).ok_or(Stop::Gap)?;
        if !self.has_same_history(previous_author) {
            return Err(Stop::Astray);
        }
        self.position.author = previous_author;
        let covered =
            Record::all_in(records).flatten().filter(|it| covers(self.haul.prefix, it.subject.space));
        let Haul { weight, most_weight, .. } = self.haul;
        if self.haul.is_full()
            || weight > 0 && weight + covered.map(|it| it.weight).sum::<usize>() > most_weight
        {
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
        let author = if self.has_heirs { self.position.heir() } else { Leadership::NONE };
        let start = (Some(Position { log: last + 1, row: 0, author }), Some(self.era));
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
            // How far the state had been read says nothing of the documents that come after a reset.
            (Kind::Restored, _) | (Kind::Reset, Given::Through(_)) => self.track.take_back(hash),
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
