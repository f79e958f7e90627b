//! Large waves and deliveries, which a lane takes one or two at a time, and any that meet a congested shard.
//!
//! Spaces that feed themselves can send these without end. Everything small is handled between two of
//! them, so other spaces wait for one, and not for all. Their senders wait for an answer before they
//! send more, and repeat what is dropped.

use std::collections::VecDeque;

use tidewell_model::outbox::Parcel;
use tidewell_model::request::Request;
use tidewell_model::{Json, Message, NodeId, SpaceHash};

const LARGE: usize = 128;
const WEIGHT_PER_ROUND: usize = 512;
const MAX_WEIGHT: usize = 131_072;

/// What a request costs the store, in rows and kilobytes.
pub(super) fn weight_of(request: &Request) -> usize {
    let size = |value: &Option<Json>| value.as_ref().map_or(0, Json::byte_len);
    let parcel_size = |parcel: &Parcel| match parcel {
        Parcel::Letter { letter, .. } | Parcel::Bounce { letter, .. } => letter.payload.byte_len(),
        Parcel::Reply { outcome, .. } => outcome.as_ref().map_or(0, Json::byte_len),
    };
    let (rows, bytes) = match request {
        Request::Post { payload, .. } => (0, payload.byte_len()),
        Request::Commit(commit) => (
            commit.expect.len() + commit.writes.len(),
            commit.writes.iter().map(|(_, value)| size(value)).sum(),
        ),
        Request::Wave(wave) => {
            let runs: usize = wave.handled.iter().map(|run| 1 + run.effects.len()).sum();
            (
                runs + wave.writes.len() + wave.derived.len(),
                wave.writes.iter().map(|write| size(&write.value)).sum(),
            )
        }
        Request::Deliver { rows, .. } => (rows.len(), rows.iter().map(|row| parcel_size(&row.parcel)).sum()),
        _ => (0, 0),
    };
    1 + rows + bytes / 1024
}

pub(super) struct Piece {
    pub hash: SpaceHash,
    pub from: NodeId,
    pub message: Message,
    weight: usize,
}

#[derive(Default)]
pub(super) struct Bulk {
    waiting: VecDeque<Piece>,
    weight: usize,
    taken_this_round: usize,
}

impl Bulk {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Gives the message back unless it has to wait. Executors run ahead of the log, so only this holds them to its pace.
    pub fn offer(
        &mut self,
        hash: SpaceHash,
        from: NodeId,
        message: Message,
        is_congested: bool,
    ) -> Option<Message> {
        let Message::Call { request: request @ (Request::Wave(_) | Request::Deliver { .. }), .. } = &message
        else {
            return Some(message);
        };
        let weight = weight_of(request);
        if weight < LARGE && !is_congested {
            return Some(message);
        }
        if self.weight < MAX_WEIGHT {
            self.weight += weight;
            self.waiting.push_back(Piece { hash, from, message, weight });
        }
        None
    }

    /// The oldest whose shard can take it, if this round has room.
    pub fn next(&mut self, mut is_congested: impl FnMut(SpaceHash) -> bool) -> Option<Piece> {
        let has_room = self.taken_this_round < WEIGHT_PER_ROUND;
        let at = has_room.then(|| self.waiting.iter().position(|piece| !is_congested(piece.hash)))??;
        let piece = self.waiting.remove(at)?;
        self.weight -= piece.weight;
        self.taken_this_round += piece.weight;
        Some(piece)
    }

    /// True if some were left for the next round only for lack of room in this one.
    pub fn end_round(&mut self) -> bool {
        std::mem::take(&mut self.taken_this_round) >= WEIGHT_PER_ROUND && !self.waiting.is_empty()
    }
}
