//! What a store pays for the chunks of snapshots that it reads and takes in. Each stands for a real one, however small.

use std::time::Duration;

use tidewell_model::Millis;

use super::port::Port;

/// For 256 KiB, at each end.
const CHUNK_COST: Millis = 1;

#[derive(Default)]
pub struct Copying {
    /// One thread does that work, in order.
    done_at: Millis,
}

impl Copying {
    /// Says when the work is done.
    pub fn charge(&mut self, port: &Port, chunks: u64) -> Millis {
        let (now, cost) = (port.world.elapsed(), chunks * CHUNK_COST);
        if let Some(hosts) = port.world.network().hosts.as_mut().filter(|_| cost > 0) {
            hosts.work(now, port.me, Duration::from_millis(cost));
        }
        self.done_at = self.done_at.max(now) + cost;
        self.done_at
    }
}
