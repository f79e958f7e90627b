//! Makes a layer of what lies between a point and a later cut.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_model::backup::{Piece, StoredRow};
use tidewell_model::following::{Bookmark, LogCursor, MarkedShard, RowWrite};
use tidewell_model::storage::Table;
use tidewell_model::{HashMap, NodeId};
use tidewell_replica::writes_in;
use tidewell_store::{header_in_parts, space_of_header_key};

use super::changes::{Change, Changes, folded};
use super::layers::{Index, Run, RunWriter};
use super::points::Shard;
use crate::client::Client;
use crate::commands::backups::archive::Draft;
use crate::commands::backups::cut::{Reader, side_by_side};
use crate::commands::backups::post;

/// A reader sorts so much of a log at a time.
const SORTED_BYTES: usize = 48 << 20;

/// The shards that one of the point's has become.
struct Family<'a> {
    shards: &'a [MarkedShard],
    /// Where the point is in the first one's log, if their logs can lead from there to the cut.
    since: Option<Bookmark>,
}

fn families<'a>(before: &[Shard], now: &'a [MarkedShard]) -> Vec<Family<'a>> {
    let ancestor = |shard: &MarkedShard| before.partition_point(|it| it.last < shard.cursor.range.first);
    let family = |shards: &'a [MarkedShard]| {
        let range = (shards[0].cursor.range.first, shards[shards.len() - 1].cursor.range.last);
        // A new era may have begun with other rows than the log's.
        let goes_on =
            |it: &&Shard| (it.first, it.last) == range && shards.iter().all(|now| now.cursor.era == it.era);
        Family { shards, since: before.get(ancestor(&shards[0])).filter(goes_on).map(|it| it.bookmark) }
    };
    now.chunk_by(|a, b| !before.is_empty() && ancestor(a) == ancestor(b)).map(family).collect()
}

/// `before` is empty if there is no point to go on from.
pub fn capture(
    client: &Client,
    draft: &Draft<'_>,
    before: &[Shard],
    now: &[MarkedShard],
    renew_every: Duration,
) -> Result<Index> {
    let (families, silent) = (families(before, now), &Mutex::default());
    let parts = side_by_side(
        client,
        &families,
        |family| family.shards.iter().map(|shard| &shard.cursor).collect(),
        renew_every,
        |reader, families| Capture { reader, draft, silent }.read(families),
    )?;
    Ok(parts.into_iter().fold(Index::default(), |mut all, part| {
        all.whole.extend(part.whole);
        all.runs.extend(part.runs);
        all
    }))
}

struct Capture<'a> {
    reader: &'a Reader<'a>,
    draft: &'a Draft<'a>,
    /// The stores that have failed to answer, which no other shard is to wait for.
    silent: &'a Mutex<BTreeSet<NodeId>>,
}

impl Capture<'_> {
    fn read(&self, families: &[Family<'_>]) -> Result<Index> {
        let (mut index, mut newest) = (Index::default(), RunWriter::new(self.draft));
        for family in families {
            if let Some((runs, rest)) = self.changes_of(family)? {
                index.runs.extend(runs);
                newest.extend(rest.sorted())?;
                continue;
            }
            for MarkedShard { cursor, .. } in family.shards {
                index.whole.push((cursor.range.first, cursor.range.last));
                self.reader.read_rows(cursor, |pieces| {
                    pieces.into_iter().try_for_each(|piece| newest.extend(as_changes(piece)?))
                })?;
            }
        }
        index.runs.extend(newest.finish()?);
        Ok(index)
    }

    /// The earlier changes if they were many, and the rest. `None` if they can no longer be had.
    fn changes_of(&self, family: &Family<'_>) -> Result<Option<(Vec<Run>, Unsorted)>> {
        let Some(since) = family.since else { return Ok(None) };
        let (mut runs, mut unsorted) = (Vec::new(), Unsorted::default());
        // A shard keeps its first hash when it splits, so each log comes after those that had its rows before.
        for (shard, since) in
            family.shards.iter().zip([since].into_iter().chain(std::iter::repeat(Bookmark::BIRTH)))
        {
            let is_whole = self.read_log(shard, since, |entry| {
                unsorted.add(entry)?;
                if unsorted.bytes >= SORTED_BYTES {
                    let mut run = RunWriter::new(self.draft);
                    run.extend(std::mem::take(&mut unsorted).sorted())?;
                    runs.extend(run.finish()?);
                }
                Ok(())
            })?;
            if !is_whole {
                return Ok(None);
            }
        }
        Ok(Some((runs, unsorted)))
    }

    /// Visits the entries after `since`, through the cut. False unless the log has them all, and both bookmarks.
    fn read_log(
        &self,
        shard: &MarkedShard,
        since: Bookmark,
        mut visit: impl FnMut(&Bytes) -> Result<()>,
    ) -> Result<bool> {
        let (leader, last) = (shard.cursor.pin.node, shard.bookmark.last);
        let (mut next, mut hashes) = (since.first, [(since, 0), (shard.bookmark, 0)]);
        for node in [leader].into_iter().chain(shard.copies.iter().copied().filter(|&node| node != leader)) {
            while next <= last && (node == leader || !self.silent.lock().contains(&node)) {
                let cursor = LogCursor { node, shard: shard.cursor.range.first, next, last };
                let entries: Vec<Bytes> =
                    match self.reader.fetch(post("/v1/backup/entries", &cursor)?.impatient()) {
                        Err(_) if node != leader => {
                            self.silent.lock().insert(node);
                            break;
                        }
                        entries => entries?,
                    };
                if entries.is_empty() {
                    break;
                }
                for entry in entries {
                    for (mark, hash) in
                        hashes.iter_mut().filter(|(it, _)| (it.first..=it.last).contains(&next))
                    {
                        *hash = Bookmark::hash_on(*hash, &entry);
                        if next == mark.last && *hash != mark.hash {
                            return Ok(false);
                        }
                    }
                    if next > since.last {
                        visit(&entry)?;
                    }
                    next += 1;
                }
            }
        }
        Ok(next > last && since.last < shard.bookmark.first)
    }
}

fn as_changes(Piece { space, mut rows }: Piece) -> Result<impl Changes> {
    if let Some(header) = rows.first().filter(|row| row.table == Table::Spaces) {
        let parts = header_in_parts(&header.value)
            .with_context(|| format!("the header of {space:?} is malformed"))?;
        rows.splice(..1, parts);
    }
    let hash = space.space_hash();
    Ok(rows.into_iter().map(move |StoredRow { table, key, value }| {
        Ok(Change { hash, space: space.clone(), table, key, write: RowWrite::Put(value) })
    }))
}

type Written = (Table, Bytes, RowWrite);

/// Writes in the order of their log.
#[derive(Default)]
struct Unsorted {
    /// By the start of their keys.
    spaces: HashMap<Vec<u8>, Vec<Written>>,
    /// Of memory.
    bytes: usize,
}

impl Unsorted {
    fn add(&mut self, entry: &Bytes) -> Result<()> {
        let known = writes_in(entry, &mut |table, space, key, write| {
            let value =
                if let RowWrite::Put(bytes) | RowWrite::Delta(_, bytes) = &write { bytes.len() } else { 0 };
            self.bytes += size_of::<Written>() + key.len() + value;
            match self.spaces.get_mut(space) {
                Some(writes) => writes.push((table, key, write)),
                None => _ = self.spaces.insert(space.into(), vec![(table, key, write)]),
            }
        });
        known.context("a shard's log has an entry that this version of `tidewell` cannot read")
    }

    /// Without the shard's own rows, which belong to no space.
    fn sorted(self) -> impl Changes {
        let named =
            self.spaces.into_iter().filter_map(|(key, writes)| Some((space_of_header_key(&key)?, writes)));
        let mut spaces = Vec::from_iter(named.map(|(space, writes)| (space.space_hash(), space, writes)));
        spaces.sort_unstable_by(|a, b| (a.0, &a.1).cmp(&(b.0, &b.1)));
        folded(spaces.into_iter().flat_map(|(hash, space, mut writes)| {
            writes.sort_by(|a, b| (a.0, &a.1).cmp(&(b.0, &b.1)));
            writes
                .into_iter()
                .map(move |(table, key, write)| Ok(Change { hash, space: space.clone(), table, key, write }))
        }))
    }
}
