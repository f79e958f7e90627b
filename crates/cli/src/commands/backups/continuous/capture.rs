//! Makes a layer of what lies between a point and a later cut.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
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
const SORTED_BYTES: usize = 32 << 20;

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
    hurries_at: Instant,
    renew_every: Duration,
) -> Result<Index> {
    let (families, silent, turn) = (families(before, now), &Mutex::default(), &Mutex::new(()));
    let parts = side_by_side(
        client,
        &families,
        |family| family.shards.iter().map(|shard| &shard.cursor).collect(),
        renew_every,
        |reader, families| Capture { reader, draft, silent, turn, hurries_at }.read(families),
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
    /// Logs are read one at a time at first. Side by side, they would take a burst of the cluster's cores at each point.
    turn: &'a Mutex<()>,
    hurries_at: Instant,
}

impl Capture<'_> {
    fn read(&self, families: &[Family<'_>]) -> Result<Index> {
        let (mut index, mut newest) = (Index::default(), RunWriter::new(self.draft));
        for family in families {
            let turn = self.turn.try_lock_until(self.hurries_at);
            if let Some((runs, rest)) = self.changes_of(family)? {
                index.runs.extend(runs);
                newest.extend(rest.sorted())?;
                continue;
            }
            drop(turn);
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
            while next <= last && !self.silent.lock().contains(&node) {
                let cursor = LogCursor { node, shard: shard.cursor.range.first, next, last };
                let request = post("/v1/backup/entries", &cursor)?.impatient();
                let Ok(entries) = self.reader.fetch::<Vec<Bytes>>(request) else {
                    self.silent.lock().insert(node);
                    break;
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
        // The next cut is cheaper than the whole shard.
        ensure!(
            next > last || !self.silent.lock().contains(&leader),
            "a shard's leader has stopped answering"
        );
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

type Written<'a> = (Table, &'a serde_bytes::Bytes, RowWrite<&'a serde_bytes::Bytes>);

/// Writes in the order of their log. Those of a space lie together, so that sorting them stays within the caches.
#[derive(Default)]
struct Unsorted {
    /// Encoded, by the start of their keys.
    spaces: HashMap<Vec<u8>, Vec<u8>>,
    bytes: usize,
}

impl Unsorted {
    fn add(&mut self, entry: &[u8]) -> Result<()> {
        let known = writes_in(entry, &mut |table, space, key, write| {
            let writes = match self.spaces.get_mut(space) {
                Some(writes) => writes,
                None => self.spaces.entry(space.into()).or_default(),
            };
            let (before, written): (_, Written<'_>) =
                (writes.len(), (table, key.into(), write.map(|&it| it.into())));
            postcard::to_io(&written, &mut *writes).expect("writes encode into memory");
            self.bytes += writes.len() - before;
        });
        known.context("a shard's log has an entry that this version of `tidewell` cannot read")
    }

    /// Without the shard's own rows, which belong to no space.
    fn sorted(self) -> impl Changes {
        let named =
            self.spaces.into_iter().filter_map(|(key, writes)| Some((space_of_header_key(&key)?, writes)));
        let mut spaces = Vec::from_iter(named.map(|(space, writes)| (space.space_hash(), space, writes)));
        spaces.sort_unstable();
        folded(spaces.into_iter().flat_map(|(hash, space, writes)| {
            let writes = Bytes::from(writes);
            places_in_order(&writes).into_iter().map(move |at| {
                let (table, key, write): Written<'_> = postcard::from_bytes(&writes[at..])?;
                let (key, write) = (writes.slice_ref(key), write.map(|it| writes.slice_ref(it)));
                Ok(Change { hash, space: space.clone(), table, key, write })
            })
        }))
    }
}

/// Where each of a space's writes begins, by row and then by time.
fn places_in_order(writes: &[u8]) -> Vec<usize> {
    let (mut rows, mut rest) = (Vec::new(), writes);
    while !rest.is_empty() {
        let ((table, key, _), after): (Written<'_>, _) =
            postcard::take_from_bytes(rest).expect("they were just encoded");
        rows.push((table, key, writes.len() - rest.len()));
        rest = after;
    }
    rows.sort_by_key(|&(table, key, _)| (table, key));
    rows.into_iter().map(|(.., at)| at).collect()
}
