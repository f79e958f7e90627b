//! Bodies of requests and replies, within one bound on their memory.
//!
//! A body is charged as its bytes arrive, so that announcing a large one reserves nothing. Small
//! bodies are free: the bound on connections covers them, and they go on when large ones are refused.
//! A WebSocket carries many at once, so those beyond its allowance share [another bound](Bounds) with watches.
//! A space gets only a share of the whole, so its slow clients cannot shut out other spaces'.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tidewell_model::charged::with_charge;
use tidewell_model::{ApiError, ErrorCode, Name, Tenant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::bad_request;
use super::strangers::{Place, Strangers, displaced};
use crate::bounds::{Bounds, Use};

const MEMORY_BYTES: usize = 128 << 20;
pub(super) const SHARE_BYTES: usize = 32 << 20;
const SHARES: usize = 1024;
/// How many messages may be arriving without a charge, at most one for each share.
const OVERDRAFTS: usize = 4;
pub const FREE_BYTES: usize = 8 * 1024;
/// An id's place in a request that waits, and in its copies for repeats.
const ID_BYTES: usize = 128;
const FREE_IDS: usize = 16;
/// Limits count compact JSON. White space and `\u` escapes may make a body this many times larger.
const SLACK: usize = 3;
pub const READ_TIMEOUT: Duration = Duration::from_secs(60);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct BodyMemory {
    whole: Arc<Semaphore>,
    /// Spaces are spread over these by a hash that clients cannot predict.
    shares: Vec<Arc<Semaphore>>,
    small_whole: Bounds,
    small_shares: Vec<Arc<Semaphore>>,
    hasher: RandomState,
    strangers: Strangers,
    overdrafts: Arc<Semaphore>,
    overdraft_of_share: Vec<Arc<Semaphore>>,
}

impl BodyMemory {
    pub fn beside(bounds: &Bounds) -> Self {
        let of_each_share = |permits| (0..SHARES).map(|_| Arc::new(Semaphore::new(permits))).collect();
        Self {
            whole: Arc::new(Semaphore::new(MEMORY_BYTES)),
            shares: of_each_share(SHARE_BYTES),
            small_whole: bounds.shared_with(Use::Sockets),
            small_shares: of_each_share(bounds.of_space()),
            hasher: RandomState::new(),
            strangers: Strangers::default(),
            overdrafts: Arc::new(Semaphore::new(OVERDRAFTS)),
            overdraft_of_share: of_each_share(1),
        }
    }

    pub fn account<'a>(&'a self, space: &'a str) -> Account<'a> {
        Account { memory: self, space, tenant: None }
    }
}

/// What one space's bodies are charged to.
#[derive(Clone, Copy)]
pub struct Account<'a> {
    memory: &'a BodyMemory,
    space: &'a str,
    tenant: Option<Tenant>,
}

pub type Charge = [OwnedSemaphorePermit; 2];

fn take(from: &Arc<Semaphore>, bytes: usize, of_what: &str) -> Result<OwnedSemaphorePermit, ApiError> {
    from.clone().try_acquire_many_owned(bytes as u32).map_err(|_| too_many(of_what))
}

fn too_many(of_what: &str) -> ApiError {
    ApiError::new(ErrorCode::Overloaded, format!("the node is carrying too many {of_what}"))
}

impl Account<'_> {
    /// A body arrives before the store has seen its token, which may be a former tenant's. `None` is the admin.
    pub fn of(self, tenant: Option<Tenant>) -> Self {
        Self { tenant, ..self }
    }

    fn share(self) -> usize {
        self.memory.hasher.hash_one((self.space, self.tenant)) as usize % SHARES
    }

    /// Leave to take in one WebSocket's message for which there is no room, since only a whole one can be refused.
    pub fn overdraw(self) -> Option<Charge> {
        let take = |from: &Arc<Semaphore>| from.clone().try_acquire_owned().ok();
        Some([take(&self.memory.overdraft_of_share[self.share()])?, take(&self.memory.overdrafts)?])
    }

    /// For more of a body that has `earlier` bytes. One that is larger than a share takes all of it.
    fn charge(self, earlier: usize, bytes: usize) -> Result<Charge, ApiError> {
        const LARGE: &str = "large requests and replies";
        let (share, whole) = (&self.memory.shares[self.share()], &self.memory.whole);
        let of_share = bytes.min(SHARE_BYTES.saturating_sub(earlier));
        Ok([take(share, of_share, LARGE)?, take(whole, bytes.min(MEMORY_BYTES), LARGE)?])
    }

    /// For what a WebSocket holds beyond its allowance.
    pub fn charge_small(self, bytes: usize) -> Result<Charge, ApiError> {
        const SMALL: &str = "waiting requests and untaken answers";
        let (share, whole) = (&self.memory.small_shares[self.share()], &self.memory.small_whole);
        if !whole.has_room_for(bytes) {
            return Err(too_many(SMALL));
        }
        Ok([take(share, bytes, SMALL)?, take(whole.for_sockets(), bytes, SMALL)?])
    }

    /// What one more of its replies should take at most, if it may be of any size. However many go untaken, some room stays
    /// for the next, and a share of the whole for other accounts.
    pub fn spare(self) -> usize {
        let of_share = self.memory.shares[self.share()].available_permits() / 3;
        let of_whole = self.memory.whole.available_permits().saturating_sub(SHARE_BYTES) / 11;
        of_share.min(of_whole).max(FREE_BYTES / 2)
    }

    /// Spares the making of a reply that could not be held.
    pub fn check_room(self, bytes: usize) -> Result<(), ApiError> {
        self.hold_made(bytes, Vec::new).map(drop)
    }

    /// Charges for a reply's body until the client has taken it.
    pub fn hold(self, body: Vec<u8>) -> Result<Bytes, ApiError> {
        self.hold_made(body.len(), || body)
    }

    /// The same for a body that is made only if there is room.
    pub fn hold_made(self, bytes: usize, make: impl FnOnce() -> Vec<u8>) -> Result<Bytes, ApiError> {
        if bytes <= FREE_BYTES {
            return Ok(make().into());
        }
        self.charge(0, bytes).map(|charge| with_charge(make(), charge))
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
        if self.bytes + bytes > FREE_BYTES {
            let earlier = self.charge.as_ref().map_or(0, |[share, _]| share.num_permits());
            let charge = account.charge(earlier, bytes)?;
            match &mut self.charge {
                Some(earlier) => earlier.iter_mut().zip(charge).for_each(|(sum, more)| sum.merge(more)),
                None => self.charge = Some(charge),
            }
        }
        self.bytes += bytes;
        Ok(())
    }

    pub fn is_free(&self) -> bool {
        self.bytes <= FREE_BYTES
    }

    /// Takes off all but so many bytes.
    pub fn keep(&mut self, bytes: usize) {
        self.refund(self.bytes.saturating_sub(bytes));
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
    /// It came whole, and there was no room to keep it.
    Refused(ApiError),
}

/// A request's body.
pub struct Upload<'a> {
    account: Account<'a>,
    source: Source,
    ended: bool,
    tab: Tab,
    among_strangers: Option<Place<'a>>,
    for_ids: Option<Charge>,
    may_rewind: bool,
    /// What has been read, for as long as it may rewind.
    kept: Option<Bytes>,
}

impl<'a> Upload<'a> {
    pub fn new(account: Account<'a>, mut source: Source) -> Self {
        let ended = matches!(&source, Source::Arriving(incoming) if incoming.is_end_stream());
        let mut tab = Tab::default();
        if let Source::Whole(whole) = &source
            && let Err(error) = tab.add(account, whole.len())
        {
            source = Source::Refused(error);
        }
        Self {
            account,
            ended,
            source,
            tab,
            among_strangers: None,
            for_ids: None,
            may_rewind: false,
            kept: None,
        }
    }

    /// Anyone can name any space, so all bodies without a token together get the memory of one.
    pub fn without_token(memory: &'a BodyMemory, body: Incoming) -> Self {
        let among_strangers = Some(memory.strangers.place());
        Self { among_strangers, ..Self::new(memory.account("/strangers"), Source::Arriving(body)) }
    }

    /// For one without a token, once it has been read.
    pub fn wait_for(&mut self, space: &Name) -> Result<(), ApiError> {
        let place = self.among_strangers.as_mut().filter(|_| !self.tab.is_free());
        place.map_or(Ok(()), |place| place.wait_for(space, self.tab.bytes))
    }

    /// Once the token is known, and before the body is read.
    pub fn charge_to(&mut self, tenant: Option<Tenant>) {
        self.account = self.account.of(tenant);
    }

    pub fn account(&self) -> Account<'a> {
        self.account
    }

    /// Charges for the ids that have been parsed from it. A short one takes many times its length.
    pub fn keep_ids(&mut self, count: usize) -> Result<(), ApiError> {
        self.for_ids = (count > FREE_IDS).then(|| self.account.charge_small(count * ID_BYTES)).transpose()?;
        Ok(())
    }

    /// Before it is read.
    pub fn allow_rewinding(&mut self) {
        self.may_rewind = true;
    }

    /// Lets it be read once more, if that is allowed.
    pub fn rewind(&mut self) -> bool {
        if let Some(text) = self.kept.take() {
            (self.source, self.ended) = (Source::Whole(text), false);
        }
        self.may_rewind
    }

    /// For a request that goes on to wait, and keeps nothing of its body.
    pub fn release(&mut self) {
        (self.tab, self.may_rewind, self.kept) = (Tab::default(), false, None);
        if let Source::Whole(whole) = &mut self.source {
            *whole = Bytes::new();
        }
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
        let late = || bad_request(format!("{what} did not arrive within {} s", READ_TIMEOUT.as_secs()));
        let text = match self.source {
            Source::Whole(_) => self.collect(what, limit, most).await?,
            _ => tokio::time::timeout(READ_TIMEOUT, self.collect(what, limit, most))
                .await
                .map_err(|_| late())??,
        };
        self.kept = self.may_rewind.then(|| text.clone());
        Ok(text)
    }

    async fn collect(&mut self, what: &str, limit: usize, most: usize) -> Result<Bytes, ApiError> {
        let mut text = Vec::new();
        loop {
            let to_come = match &self.source {
                Source::Arriving(incoming) => incoming.size_hint().lower(),
                Source::Whole(whole) => whole.len() as u64,
                Source::Refused(_) => 0,
            };
            let least_size = to_come.saturating_add(text.len() as u64);
            if least_size > most as u64 {
                let message = format!("{what} has at least {least_size} bytes; the limit is {limit}");
                return Err(ApiError::new(ErrorCode::LimitExceeded, message));
            }
            let Some(chunk) = self.next_chunk().await? else { return Ok(text.into()) };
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
                // A small one carries its own charge, which must also cover what is made of it.
                return Ok(Some(if self.tab.is_free() { whole.clone() } else { std::mem::take(whole) }));
            }
            Source::Refused(error) => return Err(error.clone()),
        };
        let frame = match &self.among_strangers {
            None => incoming.frame().await.transpose(),
            Some(place) => tokio::select! {
                biased;
                () = Box::pin(place.displaced.notified()) => return Err(displaced()),
                frame = incoming.frame() => frame.transpose(),
            },
        };
        let frame = frame.map_err(|error| bad_request(format!("the body could not be read: {error}")))?;
        self.ended = frame.is_none() || incoming.is_end_stream();
        let chunk = frame.map(|frame| frame.into_data().unwrap_or_default());
        let bytes = chunk.as_ref().map_or(0, Bytes::len);
        match &mut self.among_strangers {
            None => self.tab.add(self.account, bytes)?,
            Some(place) => {
                place.add(self.account, &mut self.tab, bytes)?;
                if self.ended {
                    place.finish(&mut self.tab)?;
                }
            }
        }
        Ok(chunk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn untaken_replies_hold_up_only_their_own_spaces_large_ones() {
        let memory = BodyMemory::beside(&Bounds::default());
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
        let (memory, mut tab) = (BodyMemory::beside(&Bounds::default()), Tab::default());
        (0..48).for_each(|_| tab.add(memory.account("a"), 1 << 20).unwrap());
        assert!(memory.account("a").hold(vec![0; FREE_BYTES + 1]).is_err());
        assert_eq!(memory.whole.available_permits(), MEMORY_BYTES - (48 << 20));
    }

    #[test]
    fn all_spaces_together_stay_within_the_whole() {
        let memory = BodyMemory::beside(&Bounds::default());
        let held =
            (0..20).filter_map(|space| memory.account(&space.to_string()).hold(vec![0; SHARE_BYTES]).ok());
        assert_eq!(held.collect::<Vec<_>>().len(), MEMORY_BYTES / SHARE_BYTES);
    }
}
