//! How a new leader learns of its spaces: a few headers at each tick, and any other just before its space is used.
//!
//! So it serves at once, however many there are. Only the age clock must be right from the start, and has rows of its own.
//! See `journal/a-million-spaces.md`.

use bytes::Bytes;
use tidewell_model::storage::{HashRange, ReadError, Scan, Table, View};
use tidewell_model::wire::LaneId;
use tidewell_model::{HashMap, Millis, Name, Seq, SpaceHash, mark};

use crate::shard::Shard;
use crate::shard::leases::Since;

use crate::Context;
use crate::format::{Header, number_in, space_of_header_key};
use crate::problem::Result;

/// A nearly full lane reads so many times fewer headers. It cannot stop, since unread spaces may have timers.
const SLOWER_WHEN_FULL: usize = 4;

#[derive(Debug, Default)]
pub(in crate::shard) struct Intake {
    /// Until it is `None`, whatever spans spaces lacks some of these.
    pub unread: Option<HashRange>,
    /// The seq that each known space had when this leadership began. No earlier one can have committed a higher.
    pub inherited: HashMap<Name, Seq>,
    /// The last read has failed.
    pub is_stuck: bool,
}

impl Intake {
    pub fn gets_on(&self) -> bool {
        self.unread.is_some() && !self.is_stuck
    }
}

pub(in crate::shard) struct Slice {
    pub headers: Vec<(Name, Header)>,
    pub rest: Option<HashRange>,
}

/// The lane's headers among those of the range's first `most` hashes.
pub(in crate::shard) fn read_slice(
    view: &dyn View,
    range: HashRange,
    lane: LaneId,
    most: usize,
) -> std::result::Result<Slice, ReadError> {
    let end = range.last.checked_add(1).map(u64::to_be_bytes);
    let (start, end) = (&range.first.to_be_bytes(), end.as_ref().map(|end| &end[..]));
    let (mut headers, mut rows, mut rest, mut met, mut last) = (Vec::new(), Vec::new(), None, 0, None);
    view.scan(Scan { table: Table::Spaces, start, end, reverse: false }, &mut |key, row| {
        let hash: SpaceHash = number_in(key).unwrap_or(range.first);
        met += usize::from(last.replace(hash) != Some(hash));
        if met > most {
            rest = Some(HashRange { first: hash, ..range });
        } else if lane.has(hash) {
            rows.push((key.to_vec(), Bytes::copy_from_slice(row)));
        }
        rest.is_none()
    })?;
    // A hot row's key ends with the zero after the name. Its cold rows follow, with a tag after that.
    for own in rows.chunk_by(|(last, _), (next, _)| {
        next.split_last().is_some_and(|(&tag, prefix)| tag != 0 && last.starts_with(prefix))
    }) {
        let (key, hot_row) = &own[0];
        let cold_row = |tag| own.iter().find(|it| it.0.strip_prefix(&key[..]) == Some(&[tag]));
        match (
            space_of_header_key(key),
            Header::load(hot_row, |tag| Ok(cold_row(tag).map(|it| it.1.clone()))),
        ) {
            (Some(space), Ok(header)) => headers.push((space, header)),
            (space, _) => tracing::error!(?space, "the header of a space is malformed"),
        }
    }
    Ok(Slice { headers, rest })
}

impl Shard {
    pub(in crate::shard) fn take_in(&mut self, space: &Name, header: &Header, now: Millis) {
        if self.spaces.intake.inherited.contains_key(space) {
            return;
        }
        self.spaces.intake.inherited.insert(space.clone(), header.seq);
        if self.has_former_lease(header) {
            // The lease is ended next.
            self.spaces.residents.keep(space, header);
        }
        if header.outbox_rows > 0 {
            self.drain.unlisted.add(space, 0);
        }
        self.chores.inquire_of(space, header.cold.life.inquired);
        let blank = Header::default();
        self.overview.track(space, &blank, header, &self.config);
        self.chores.track(space, &blank, header, &self.config);
        self.track_cold_parts(space, &blank, header);
        self.leases.track(space, &Since::header(&blank), header, now);
    }

    fn has_former_lease(&self, header: &Header) -> bool {
        header.lease.is_some() && header.epoch.leadership != self.leadership
    }

    /// Must come before anything else is done with a space.
    pub(in crate::shard) fn get_to_know(&mut self, context: &Context<'_>, space: &Name) -> Result<()> {
        let Intake { unread, inherited, .. } = &self.spaces.intake;
        if unread.is_some_and(|range| range.contains(space.space_hash())) && !inherited.contains_key(space) {
            mark!("a space is used before its new leader has come to its header");
            let header = self.header(context, space)?;
            self.take_in(space, &header, context.now.mono);
        }
        Ok(())
    }

    pub(in crate::shard) fn read_more_headers(&mut self, context: &mut Context<'_>, most: usize) {
        let Some(unread) = self.spaces.intake.unread else { return };
        let most = if context.admission.is_nearly_full() { most.div_ceil(SLOWER_WHEN_FULL) } else { most };
        let slice = read_slice(context.txn, unread, self.config.lane, most);
        self.spaces.intake.is_stuck = slice.is_err();
        let Slice { headers, rest } = match slice {
            Ok(slice) => slice,
            Err(error) => return context.out.read_errors.push(error),
        };
        for (space, header) in &headers {
            self.take_in(space, header, context.now.mono);
            if self.has_former_lease(header) {
                self.chore(context, space, |_| Ok(()));
            }
        }
        self.spaces.intake.unread = rest;
    }
}
