//! Sending snapshots: a few at a time, one chunk for each request, within a budget of bytes.

use bytes::Bytes;
use tidewell_model::storage::{ReadError, Scan, View};
use tidewell_model::{Millis, NodeId, ShardId};

use crate::command::{Row, RowWriter, Territory};
use crate::context::Context;
use crate::layout::Record;
use crate::wire::{Chunk, Cursor, Message, Pull};

/// Each holds a view open, which keeps the engine from dropping overwritten rows.
const MAX_SENDING: usize = 4;

struct Transfer<V> {
    to: NodeId,
    group: ShardId,
    nonce: u64,
    /// Taken when the transfer's turn comes.
    state: Option<(Record, V)>,
    wanted: Option<Pull>,
    asked_at: Millis,
    /// The number of its last chunk among all that were sent.
    turn: u64,
}

pub(crate) struct Sources<V> {
    /// In order of arrival, at most one for each group and node.
    transfers: Vec<Transfer<V>>,
    budget_bytes: i64,
    chunks_sent: u64,
}

impl<V: View> Sources<V> {
    pub fn new() -> Self {
        Self { transfers: Vec::new(), budget_bytes: 0, chunks_sent: 0 }
    }

    pub fn on_pull(&mut self, to: NodeId, group: ShardId, pull: Pull, now: Millis) {
        let known = self.transfers.iter().position(|transfer| (transfer.to, transfer.group) == (to, group));
        let new =
            Transfer { to, group, nonce: pull.nonce, state: None, wanted: None, asked_at: now, turn: 0 };
        match known {
            Some(at) if self.transfers[at].nonce == pull.nonce => {}
            Some(at) => self.transfers[at] = new,
            None => self.transfers.push(new),
        }
        let at = known.unwrap_or(self.transfers.len() - 1);
        (self.transfers[at].wanted, self.transfers[at].asked_at) = (Some(pull), now);
    }

    pub fn end(&mut self, to: NodeId, nonce: u64) {
        self.transfers.retain(|transfer| (transfer.to, transfer.nonce) != (to, nonce));
    }

    pub fn tick<T>(&mut self, context: &Context<T>, elapsed: Millis) {
        let earned = context.config.snapshot_bytes_per_s as i64 * elapsed as i64 / 1000;
        self.budget_bytes = (self.budget_bytes + earned).min(earned.max(context.config.chunk_bytes as i64));
        self.transfers.retain(|transfer| context.now - transfer.asked_at < context.config.stall_ms());
    }

    fn next_to_serve(&self) -> Option<usize> {
        let waiting =
            self.transfers.iter().take(MAX_SENDING).enumerate().filter(|(_, it)| it.wanted.is_some());
        waiting.min_by_key(|(_, transfer)| transfer.turn).map(|(at, _)| at).filter(|_| self.budget_bytes > 0)
    }

    pub fn has_work(&self) -> bool {
        self.next_to_serve().is_some()
    }

    /// Answers one request, so that other work is held up by one chunk at most. `open` gives a group's
    /// state as the engine holds it now. The error names a group whose rows cannot be read.
    pub fn serve<T>(
        &mut self,
        context: &mut Context<T>,
        open: impl FnOnce(ShardId) -> Option<(Record, V)>,
    ) -> Result<(), ShardId> {
        let Some(at) = self.next_to_serve() else { return Ok(()) };
        let transfer = &mut self.transfers[at];
        let (to, group, nonce) = (transfer.to, transfer.group, transfer.nonce);
        let Some(pull) = transfer.wanted.take() else { return Ok(()) };
        if transfer.state.is_none() && pull.from == Cursor::default() {
            transfer.state = open(group);
        }
        let max_bytes = context.config.chunk_bytes;
        match transfer.state.as_ref().map(|(record, view)| read_chunk(view, group, record, pull, max_bytes)) {
            Some(Ok((chunk, bytes_read))) => {
                self.chunks_sent += 1;
                transfer.turn = self.chunks_sent;
                self.budget_bytes -= bytes_read as i64;
                context.peers.send(to, group, &Message::Chunk(Box::new(chunk)));
                Ok(())
            }
            failed => {
                self.transfers.remove(at);
                context.peers.send(to, group, &Message::PullEnded { nonce });
                failed.map_or(Ok(()), |_| Err(group))
            }
        }
    }
}

fn read_chunk(
    view: &impl View,
    group: ShardId,
    record: &Record,
    pull: Pull,
    max_bytes: usize,
) -> Result<(Chunk, usize), ReadError> {
    let territory = Territory::of(group, record.layout.range);
    let mut writer = RowWriter::with_capacity(0);
    let (mut bytes, mut next) = (0, None);
    for (number, &table) in (0..).zip(territory.tables).skip(pull.from.table.into()) {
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
    let mut chunk = Chunk { pull, next, record: record.clone(), rows: writer.finish(), checksum: 0 };
    chunk.checksum = chunk.right_checksum(group);
    Ok((chunk, bytes))
}
