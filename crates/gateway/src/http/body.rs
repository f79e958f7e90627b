//! Bodies of requests and replies, within one bound on their memory.
//!
//! A body is charged as its bytes arrive, so that announcing a large one reserves nothing. Small
//! bodies are free: the bound on connections covers them, and they go on when large ones are refused.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tidewell_model::{ApiError, ErrorCode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::bad_request;

const MEMORY_BYTES: usize = 128 << 20;
const FREE_BYTES: usize = 8 * 1024;
/// Limits count compact JSON. White space and `\u` escapes may make a body this many times larger.
const SLACK: usize = 3;
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct BodyMemory(Arc<Semaphore>);

impl Default for BodyMemory {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MEMORY_BYTES)))
    }
}

impl BodyMemory {
    fn charge(&self, bytes: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        self.0.clone().try_acquire_many_owned(bytes).map_err(|_| {
            ApiError::new(ErrorCode::Overloaded, "the node is carrying too many large requests and replies")
        })
    }

    /// Charges for a reply's body until the client has taken it.
    pub fn hold(&self, body: Vec<u8>) -> Result<Bytes, ApiError> {
        struct Held {
            body: Vec<u8>,
            _charge: OwnedSemaphorePermit,
        }
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.body
            }
        }
        if body.len() <= FREE_BYTES {
            return Ok(body.into());
        }
        Ok(Bytes::from_owner(Held { _charge: self.charge(body.len())?, body }))
    }
}

/// A request's body. What was read stays charged until this is dropped.
pub struct Upload<'a> {
    memory: &'a BodyMemory,
    incoming: Incoming,
    ended: bool,
    charge: Option<OwnedSemaphorePermit>,
}

impl<'a> Upload<'a> {
    pub fn new(memory: &'a BodyMemory, incoming: Incoming) -> Self {
        Self { memory, ended: incoming.is_end_stream(), incoming, charge: None }
    }

    pub fn has_unread_bytes(&self) -> bool {
        !self.ended
    }

    /// Reads JSON text whose compact form may have `limit` bytes. `what` names it in errors.
    pub async fn read(&mut self, what: &str, limit: usize) -> Result<Bytes, ApiError> {
        let late = || bad_request(format!("{what} did not arrive within {} s", READ_TIMEOUT.as_secs()));
        let text =
            tokio::time::timeout(READ_TIMEOUT, self.collect(what, limit)).await.map_err(|_| late())??;
        Ok(if text.starts_with(BYTE_ORDER_MARK) { text.slice(BYTE_ORDER_MARK.len()..) } else { text })
    }

    async fn collect(&mut self, what: &str, limit: usize) -> Result<Bytes, ApiError> {
        let mut text = Vec::new();
        loop {
            let least_size = self.incoming.size_hint().lower().saturating_add(text.len() as u64);
            if least_size > (limit * SLACK) as u64 {
                let message = format!("{what} has at least {least_size} bytes; the limit is {limit}");
                return Err(ApiError::new(ErrorCode::LimitExceeded, message));
            }
            let Some(chunk) = self.next_chunk().await? else { return Ok(text.into()) };
            if text.len() + chunk.len() > FREE_BYTES {
                self.charge(chunk.len())?;
            }
            if text.is_empty() && self.ended {
                return Ok(chunk);
            }
            text.extend_from_slice(&chunk);
        }
    }

    async fn next_chunk(&mut self) -> Result<Option<Bytes>, ApiError> {
        if self.ended {
            return Ok(None);
        }
        let frame = self.incoming.frame().await.transpose();
        let frame = frame.map_err(|error| bad_request(format!("the body could not be read: {error}")))?;
        self.ended = frame.is_none() || self.incoming.is_end_stream();
        Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
    }

    fn charge(&mut self, bytes: usize) -> Result<(), ApiError> {
        let charge = self.memory.charge(bytes)?;
        match &mut self.charge {
            Some(earlier) => earlier.merge(charge),
            None => self.charge = Some(charge),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_replies_wait_for_memory_and_small_ones_do_not() {
        let memory = BodyMemory::default();
        let untaken = memory.hold(vec![0; MEMORY_BYTES]).unwrap();
        assert_eq!(memory.hold(vec![0; FREE_BYTES + 1]).unwrap_err().code, ErrorCode::Overloaded);
        assert!(memory.hold(vec![0; FREE_BYTES]).is_ok());
        drop(untaken);
        assert!(memory.hold(vec![0; FREE_BYTES + 1]).is_ok());
    }
}
