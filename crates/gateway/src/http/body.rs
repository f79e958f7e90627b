//! Bodies of requests and replies, within one bound on their memory.
//!
//! A body is charged as its bytes arrive, so that announcing a large one reserves nothing. Small
//! bodies are free: the bound on connections covers them, and they go on when large ones are refused.
//! A space gets only a share of the whole, so its slow clients cannot shut out other spaces'.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tidewell_model::{ApiError, ErrorCode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::bad_request;

const MEMORY_BYTES: usize = 128 << 20;
const SHARE_BYTES: usize = 32 << 20;
const SHARES: usize = 1024;
/// How many messages may be arriving without a charge, at most one for each share.
const OVERDRAFTS: usize = 4;
const FREE_BYTES: usize = 8 * 1024;
/// Limits count compact JSON. White space and `\u` escapes may make a body this many times larger.
const SLACK: usize = 3;
pub const READ_TIMEOUT: Duration = Duration::from_secs(60);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct BodyMemory {
    whole: Arc<Semaphore>,
    /// Spaces are spread over these by a hash that clients cannot predict.
    shares: Vec<Arc<Semaphore>>,
    hasher: RandomState,
    overdrafts: Arc<Semaphore>,
    overdraft_of_share: Vec<Arc<Semaphore>>,
}

impl Default for BodyMemory {
    fn default() -> Self {
        let of_each_share = |permits| (0..SHARES).map(|_| Arc::new(Semaphore::new(permits))).collect();
        Self {
            whole: Arc::new(Semaphore::new(MEMORY_BYTES)),
            shares: of_each_share(SHARE_BYTES),
            hasher: RandomState::new(),
            overdrafts: Arc::new(Semaphore::new(OVERDRAFTS)),
            overdraft_of_share: of_each_share(1),
        }
    }
}

impl BodyMemory {
    pub fn account<'a>(&'a self, space: &'a str) -> Account<'a> {
        Account { memory: self, space }
    }
}

/// What one space's bodies are charged to.
#[derive(Clone, Copy)]
pub struct Account<'a> {
    memory: &'a BodyMemory,
    space: &'a str,
}

pub type Charge = [OwnedSemaphorePermit; 2];

impl Account<'_> {
    fn share(self) -> usize {
        self.memory.hasher.hash_one(self.space) as usize % SHARES
    }

    /// Leave to take in one WebSocket's message for which there is no room, since only a whole one can be refused.
    pub fn overdraw(self) -> Option<Charge> {
        let take = |from: &Arc<Semaphore>| from.clone().try_acquire_owned().ok();
        Some([take(&self.memory.overdraft_of_share[self.share()])?, take(&self.memory.overdrafts)?])
    }

    /// For more of a body that has `earlier` bytes. One that is larger than a share takes all of it.
    fn charge(self, earlier: usize, bytes: usize) -> Result<Charge, ApiError> {
        let take = |from: &Arc<Semaphore>, bytes: usize| {
            from.clone().try_acquire_many_owned(bytes as u32).map_err(|_| {
                ApiError::new(
                    ErrorCode::Overloaded,
                    "the node is carrying too many large requests and replies",
                )
            })
        };
        let (share, whole) = (&self.memory.shares[self.share()], &self.memory.whole);
        let of_share = bytes.min(SHARE_BYTES.saturating_sub(earlier));
        Ok([take(share, of_share)?, take(whole, bytes.min(MEMORY_BYTES))?])
    }

    /// Charges for a reply's body until the client has taken it.
    pub fn hold(self, body: Vec<u8>) -> Result<Bytes, ApiError> {
        self.hold_made(body.len(), || body)
    }

    /// The same for a body that is made only if there is room.
    pub fn hold_made(self, bytes: usize, make: impl FnOnce() -> Vec<u8>) -> Result<Bytes, ApiError> {
        struct Held {
            body: Vec<u8>,
            _charge: Charge,
        }
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.body
            }
        }
        if bytes <= FREE_BYTES {
            return Ok(make().into());
        }
        Ok(Bytes::from_owner(Held { _charge: self.charge(0, bytes)?, body: make() }))
    }
}

/// The charge for a body that is arriving.
#[derive(Default)]
pub struct Tab {
    bytes: usize,
    charge: Option<Charge>,
}

impl Tab {
    pub fn add(&mut self, account: Account<'_>, bytes: usize) -> Result<(), ApiError> {
        self.bytes += bytes;
        if self.bytes > FREE_BYTES {
            let earlier = self.charge.as_ref().map_or(0, |[share, _]| share.num_permits());
            let charge = account.charge(earlier, bytes)?;
            match &mut self.charge {
                Some(earlier) => earlier.iter_mut().zip(charge).for_each(|(sum, more)| sum.merge(more)),
                None => self.charge = Some(charge),
            }
        }
        Ok(())
    }

    pub fn is_free(&self) -> bool {
        self.bytes <= FREE_BYTES
    }

    /// Takes off bytes that turned out to be no part of the body.
    pub fn refund(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_sub(bytes);
        for permits in self.charge.iter_mut().flatten() {
            drop(permits.split(bytes.min(permits.num_permits())));
        }
    }
}

pub enum Source {
    Arriving(Incoming),
    /// From a WebSocket's message, or from parts.
    Whole(Bytes),
}

/// A request's body.
pub struct Upload<'a> {
    account: Account<'a>,
    source: Source,
    ended: bool,
    tab: Tab,
}

impl<'a> Upload<'a> {
    pub fn new(account: Account<'a>, source: Source) -> Self {
        let ended = matches!(&source, Source::Arriving(incoming) if incoming.is_end_stream());
        Self { account, ended, source, tab: Tab::default() }
    }

    /// Ends the charge, and tells whether bytes were left unread.
    pub fn finish(self) -> bool {
        !self.ended
    }

    /// Reads JSON text whose compact form may have `limit` bytes. `what` names it in errors.
    pub async fn read(&mut self, what: &str, limit: usize) -> Result<Bytes, ApiError> {
        let text = self.read_within(what, limit, limit * SLACK).await?;
        if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = *text {
            return Err(ApiError::new(ErrorCode::InvalidJson, format!("{what} is UTF-16; send it as UTF-8")));
        }
        Ok(if text.starts_with(BYTE_ORDER_MARK) { text.slice(BYTE_ORDER_MARK.len()..) } else { text })
    }

    /// Reads a body that is no text.
    pub async fn read_bytes(&mut self, what: &str, limit: usize) -> Result<Bytes, ApiError> {
        self.read_within(what, limit, limit).await
    }

    async fn read_within(&mut self, what: &str, limit: usize, most: usize) -> Result<Bytes, ApiError> {
        if matches!(self.source, Source::Whole(_)) {
            return self.collect(what, limit, most).await;
        }
        let late = || bad_request(format!("{what} did not arrive within {} s", READ_TIMEOUT.as_secs()));
        tokio::time::timeout(READ_TIMEOUT, self.collect(what, limit, most)).await.map_err(|_| late())?
    }

    async fn collect(&mut self, what: &str, limit: usize, most: usize) -> Result<Bytes, ApiError> {
        let mut text = Vec::new();
        loop {
            let to_come = match &self.source {
                Source::Arriving(incoming) => incoming.size_hint().lower(),
                Source::Whole(whole) => whole.len() as u64,
            };
            let least_size = to_come.saturating_add(text.len() as u64);
            if least_size > most as u64 {
                let message = format!("{what} has at least {least_size} bytes; the limit is {limit}");
                return Err(ApiError::new(ErrorCode::LimitExceeded, message));
            }
            let Some(chunk) = self.next_chunk().await? else { return Ok(text.into()) };
            self.tab.add(self.account, chunk.len())?;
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
        let incoming = match &mut self.source {
            Source::Arriving(incoming) => incoming,
            Source::Whole(whole) => {
                self.ended = true;
                return Ok(Some(std::mem::take(whole)));
            }
        };
        let frame = incoming.frame().await.transpose();
        let frame = frame.map_err(|error| bad_request(format!("the body could not be read: {error}")))?;
        self.ended = frame.is_none() || incoming.is_end_stream();
        Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn untaken_replies_hold_up_only_their_own_spaces_large_ones() {
        let memory = BodyMemory::default();
        let hold = |space: &str, bytes| memory.account(space).hold(vec![0; bytes]);
        let untaken = hold("slow", SHARE_BYTES).unwrap();
        assert_eq!(hold("slow", FREE_BYTES + 1).unwrap_err().code, ErrorCode::Overloaded);
        assert!(hold("slow", FREE_BYTES).is_ok());
        assert!(["a", "b", "c"].iter().any(|other| hold(other, SHARE_BYTES).is_ok()));
        drop(untaken);
        assert!(hold("slow", FREE_BYTES + 1).is_ok());
    }

    #[test]
    fn a_body_that_is_larger_than_a_share_arrives_but_leaves_none_of_it() {
        let (memory, mut tab) = (BodyMemory::default(), Tab::default());
        (0..48).for_each(|_| tab.add(memory.account("a"), 1 << 20).unwrap());
        assert!(memory.account("a").hold(vec![0; FREE_BYTES + 1]).is_err());
        assert_eq!(memory.whole.available_permits(), MEMORY_BYTES - (48 << 20));
    }

    #[test]
    fn all_spaces_together_stay_within_the_whole() {
        let memory = BodyMemory::default();
        let held =
            (0..20).filter_map(|space| memory.account(&space.to_string()).hold(vec![0; SHARE_BYTES]).ok());
        assert_eq!(held.collect::<Vec<_>>().len(), MEMORY_BYTES / SHARE_BYTES);
    }
}
