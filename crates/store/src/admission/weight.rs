//! What a request costs the store, in rows and kilobytes.

use tidewell_model::Json;
use tidewell_model::request::Request;

use super::{Arrival, BULK_WEIGHT};

impl Arrival {
    /// `None` unless it is a client's large write.
    pub fn weight_as_import(&self) -> Option<usize> {
        self.is_new_work().then(|| weight_of(&self.request)).filter(|&weight| weight >= BULK_WEIGHT)
    }
}

pub fn weight_of(request: &Request) -> usize {
    let size = |value: &Option<Json>| value.as_ref().map_or(0, Json::byte_len);
    let (rows, bytes) = match request {
        Request::Post { payload, user, .. } => (0, payload.byte_len() + user.bytes_of_claims()),
        Request::PostAll(batch) => (
            batch.events.len(),
            batch.events.iter().map(|it| it.payload.byte_len() + batch.user.bytes_of_claims()).sum(),
        ),
        Request::Hook(delivery) => (0, delivery.body.len()),
        Request::Commit(commit) => (
            commit.expect.len() + commit.writes.len(),
            commit.writes.iter().map(|(_, value)| size(value)).sum(),
        ),
        Request::Wave(wave) => {
            let runs: usize = wave.handled.iter().map(|run| 1 + run.effects.len()).sum();
            (
                runs + wave.writes.len() + wave.derived.len(),
                wave.writes
                    .iter()
                    .map(|write| size(&write.value))
                    .chain(wave.deltas.iter().map(|it| it.value_bytes))
                    .sum(),
            )
        }
        // A row's weight has the other half.
        Request::Deliver(all) => {
            (all.iter().map(|it| it.rows.len()).sum::<usize>() / 2, all.iter().map(|it| it.weight()).sum())
        }
        _ => (0, 0),
    };
    1 + rows + bytes / 1024
}
