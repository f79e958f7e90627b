//! Sends a body in parts, once a proxy has refused it as too large.

use tidewell_model::limits::UPLOAD_PART_BYTES;
use ureq::http::Method;

use super::{Client, Reply, Request};

const SMALLEST_PART: usize = 8 << 10;

impl Client {
    /// Asks one node, once.
    pub fn attempt(&self, url: &str, request: &Request) -> Result<Reply, ureq::Error> {
        self.carry(url, request, false)
    }

    /// What a proxy refuses has reached no node. A request that `may_move` goes to the current node, and leaves it if it is silent.
    pub(super) fn carry(&self, url: &str, request: &Request, may_move: bool) -> Result<Reply, ureq::Error> {
        loop {
            let sent = request.body.len().min(self.largest_body.get());
            let reply = match sent < request.body.len() {
                true => self.exchange_in_parts(url, request, may_move)?,
                false => self.exchange(url, request, None, may_move)?,
            };
            if !reply.is_too_large_for_a_proxy() || sent <= SMALLEST_PART {
                return Ok(reply);
            }
            // Limits are mostly powers of two.
            self.largest_body.set((sent.next_power_of_two() / 2).min(UPLOAD_PART_BYTES));
        }
    }

    /// The size from which bodies go in parts, which needs the right `deploy`.
    pub fn largest_body(&self) -> usize {
        self.largest_body.get()
    }

    fn exchange_in_parts(&self, url: &str, request: &Request, may_move: bool) -> Result<Reply, ureq::Error> {
        let (hash, size) = (blake3::hash(&request.body), self.largest_body());
        for (index, part) in request.body.chunks(size).enumerate() {
            let path = format!("/v1/uploads/{hash}?offset={}", index * size);
            let reply = self.exchange(url, &Request::new(Method::PUT, path).body(part), None, may_move)?;
            if reply.status != 200 || !reply.is_from_node {
                return Ok(reply);
            }
        }
        self.exchange(url, request, Some(hash), may_move)
    }
}
