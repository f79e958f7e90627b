//! Sending snapshots: a few at a time, one chunk for each request, within a budget of bytes.
//!
//! The driver reads the chunks, so that neither a cold disk nor a long scan holds up the groups.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use tidewell_model::storage::{Period, ReadError, Scan, View};
use tidewell_model::version::SIXTH;
use tidewell_model::{Millis, NodeId, ShardId};

use crate::command::{Row, RowWriter, Territory};
use crate::context::Context;
use crate::layout::Record;
use crate::pace::Pace;
use crate::packed::{Packer, Parts, unpack};
use crate::wire::{Chunk, Cursor, Message, Pull};

/// Each holds a view open, which keeps the engine from dropping overwritten rows.
const MAX_SENDING: usize = 4;

/// A group as the engine held it at one moment.
pub(crate) struct State {
    pub record: Record,
    pub periods: BTreeSet<Period>,
    pub view: Box<dyn View + Send + Sync>,
}

/// What one chunk is to hold.
#[derive(Debug)]
struct Order {
    to: Recipient,
    pull: Pull,
    max_bytes: usize,
    /// Like an entry's rows. From version 6.
    is_packed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Recipient {
    node: NodeId,
    group: ShardId,
    nonce: u64,
}

pub(crate) struct RowsJob {
    state: Arc<State>,
    /// Without it, the job only lets go of the state, which may be the last to hold the engine's old buffers.
    read: Option<Order>,
}

impl RowsJob {
    pub fn run(self) -> Option<RowsRead> {
        let order @ Order { to, .. } = self.read?;
        let chunk = read_chunk(&self.state, order);
        Some(RowsRead { to, chunk: chunk.map(|(chunk, bytes)| (Box::new(chunk), bytes)) })
    }
}

impl fmt::Debug for RowsJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("RowsJob").field(&self.read).finish()
    }
}

pub(crate) struct RowsRead {
    to: Recipient,
    /// With the bytes that were read for it.
    chunk: Result<(Box<Chunk>, usize), ReadError>,
}

struct Transfer {
    to: Recipient,
    /// Taken when the transfer's turn comes.
    state: Option<Arc<State>>,
    wanted: Option<Pull>,
    asked_at: Millis,
    /// It waits neither for other transfers nor for the [`Pace`].
    is_needed: bool,
    /// The number of its last chunk among all that were sent. A new one starts behind them all.
    turn: u64,
}

#[derive(Default)]
pub(crate) struct Sources {
    /// In order of arrival, at most one for each group and node.
    transfers: Vec<Transfer>,
    /// For those that are needed, while the [`Pace`] has no room.
    budget_bytes: i64,
    chunks_sent: u64,
    /// Whose chunks are being read. That is one at a time, so that each counts against the budget of the next, unless the
    /// [`Pace`] is pressed: the reader would then wait for this busy thread between any two.
    reading: Vec<Recipient>,
    pub jobs: Vec<RowsJob>,
}

impl Sources {
    pub fn on_pull(&mut self, node: NodeId, group: ShardId, pull: Pull, is_needed: bool, now: Millis) {
        let to = Recipient { node, group, nonce: pull.nonce };
        self.end_where(|it| (it.to.node, it.to.group) == (node, group) && it.to != to);
        match self.transfers.iter_mut().find(|transfer| transfer.to == to) {
            Some(known) => (known.wanted, known.asked_at, known.is_needed) = (Some(pull), now, is_needed),
            None => self.transfers.push(Transfer {
                to,
                state: None,
                wanted: Some(pull),
                asked_at: now,
                is_needed,
                turn: self.chunks_sent,
            }),
        }
    }

    /// The recipient waits for its own disk.
    pub fn keep(&mut self, node: NodeId, group: ShardId, now: Millis) {
        let kept = self.transfers.iter_mut().filter(|it| (it.to.node, it.to.group) == (node, group));
        kept.for_each(|transfer| transfer.asked_at = now);
    }

    pub fn end(&mut self, node: NodeId, nonce: u64) {
        self.end_where(|transfer| (transfer.to.node, transfer.to.nonce) == (node, nonce));
    }

    fn end_where(&mut self, is_over: impl Fn(&Transfer) -> bool) {
        let states = self.transfers.extract_if(.., |transfer| is_over(transfer)).filter_map(|it| it.state);
        self.jobs.extend(states.map(|state| RowsJob { state, read: None }));
    }

    pub fn tick<T>(&mut self, context: &Context<T>, elapsed: Millis) {
        let earned = context.config.snapshot_bytes_per_s as i64 * elapsed as i64 / 1000;
        self.budget_bytes = (self.budget_bytes + earned).min(earned.max(context.config.chunk_bytes as i64));
        self.end_where(|transfer| context.now - transfer.asked_at >= context.config.stall_ms());
    }

    fn next_to_serve(&self, pace: &Pace) -> Option<usize> {
        let needed = self.transfers.iter().enumerate().filter(|(_, it)| it.is_needed).take(MAX_SENDING);
        let needed = needed.filter(|_| self.budget_bytes > 0 || pace.has_room());
        let others = self.transfers.iter().enumerate().take(MAX_SENDING).filter(|_| pace.has_room());
        let waiting =
            needed.chain(others).filter(|(_, it)| it.wanted.is_some() && !self.reading.contains(&it.to));
        let next = waiting.min_by_key(|(_, transfer)| transfer.turn).map(|(at, _)| at);
        next.filter(|_| self.reading.len() < if pace.is_pressed { MAX_SENDING } else { 1 })
    }

    pub fn has_work(&self, pace: &Pace) -> bool {
        self.next_to_serve(pace).is_some() || !self.jobs.is_empty()
    }

    /// Begins to answer one request. `open` gives a group's state as the engine holds it now.
    pub fn serve<T>(&mut self, context: &mut Context<T>, open: impl FnOnce(ShardId) -> Option<State>) {
        let Some(at) = self.next_to_serve(&context.pace) else { return };
        let Transfer { to, state, wanted, turn, .. } = &mut self.transfers[at];
        let (to, Some(pull)) = (*to, wanted.take()) else { return };
        if state.is_none() && pull.from == Cursor::default() {
            *state = open(to.group).map(Arc::new);
        }
        let Some(state) = state.clone() else { return self.give_up(context, to) };
        self.chunks_sent += 1;
        *turn = self.chunks_sent;
        self.reading.push(to);
        let (max_bytes, is_packed) = (pull.window.bytes(&context.config), context.version >= SIXTH);
        self.jobs.push(RowsJob { state, read: Some(Order { to, pull, max_bytes, is_packed }) });
    }

    /// The error names a group whose rows cannot be read.
    pub fn on_read<T>(&mut self, context: &mut Context<T>, read: RowsRead) -> Result<(), ShardId> {
        self.reading.retain(|&it| it != read.to);
        let Some(transfer) = self.transfers.iter_mut().find(|transfer| transfer.to == read.to) else {
            return Ok(());
        };
        let Ok((chunk, bytes_read)) = read.chunk else {
            self.give_up(context, read.to);
            return Err(read.to.group);
        };
        // A slow read is asked for again meanwhile.
        transfer.wanted.take_if(|wanted| *wanted == chunk.pull);
        self.budget_bytes = (self.budget_bytes - bytes_read as i64).max(-(bytes_read as i64));
        context.pace.spend(&context.config, &chunk.record.layout, bytes_read);
        context.peers.send(read.to.node, read.to.group, &Message::Chunk(chunk));
        Ok(())
    }

    fn give_up<T>(&mut self, context: &mut Context<T>, to: Recipient) {
        self.end_where(|transfer| transfer.to == to);
        context.peers.send(to.node, to.group, &Message::PullEnded { nonce: to.nonce });
    }
}

fn read_chunk(
    State { record, periods, view }: &State,
    Order { to, pull, max_bytes, is_packed }: Order,
) -> Result<(Chunk, usize), ReadError> {
    let territory = Territory::of(to.group, record.layout.range);
    let mut writer = RowWriter::with_capacity(if pull.rehearsal { 0 } else { max_bytes + max_bytes / 8 });
    let (mut bytes, mut next) = (0, None);
    for (number, table) in (0..).zip(territory.tables(periods.iter().copied())).skip(pull.from.table as usize)
    {
        let start =
            if number == pull.from.table { territory.start().max(&pull.from.key) } else { territory.start() };
        view.scan(Scan { table, start, end: territory.end(), reverse: false }, &mut |key, value| {
            if bytes >= max_bytes {
                next = Some(Cursor { table: number, key: Bytes::copy_from_slice(key) });
                return false;
            }
            let row = Row { table, key, value: Some(value) };
            bytes += row.encoded_len();
            if !pull.rehearsal {
                writer.push(row);
            }
            true
        })?;
        if next.is_some() {
            break;
        }
    }
    let rows = if is_packed { Packer::default().pack(writer.written()) } else { writer.finish() };
    let mut chunk = Chunk { pull, next, record: record.clone(), rows, checksum: 0 };
    chunk.checksum = chunk.right_checksum(to.group);
    Ok((chunk, bytes))
}

/// A chunk's rows as they were read. `None` if they are malformed.
pub(crate) fn unpacked(rows: Bytes) -> Option<Bytes> {
    let Some(parts) = Parts::of(&rows) else { return Some(rows) };
    let (part, mut damaged) = (parts.is_valid().then_some(parts)?.exactly_one().ok()?, Vec::new());
    let rows = unpack(part, |_, _, _| Ok(None), &mut Default::default(), &mut damaged);
    damaged.is_empty().then_some(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_keeps_starting_over_passes_no_transfer_that_is_under_way() {
        let pull =
            |nonce| Pull { nonce, from: Cursor::default(), rehearsal: false, window: Default::default() };
        let mut sources = Sources { budget_bytes: 1, ..Sources::default() };
        sources.on_pull(NodeId(1), 1, pull(1), true, 0);
        (sources.chunks_sent, sources.transfers[0].turn) = (1, 1);
        sources.on_pull(NodeId(2), 2, pull(2), true, 0);
        assert_eq!(sources.next_to_serve(&Pace::default()), Some(0));
    }
}
