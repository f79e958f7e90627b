//! What a gateway and a space's holder say about watched queries.
//!
//! A gateway has one *subscription* to the holder for all its watches of the space's queries. It keeps that going with one
//! [`Order`] at a time, at least once a second, and the holder pushes it [`Results`]. Each push says where the last ended,
//! and so does the answer to each order. So the gateway notices any loss, and mends it with a new subscription.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::event::Outcome;
use crate::feed::Holder;
use crate::request::QueryCall;
use crate::{ApiError, BootId, Millis, Name, Seq};

/// The holder pushes no more while this much is not known to have arrived.
pub const WINDOW_BYTES: u64 = 4 << 20;

/// Chosen by the gateway.
pub type WatchId = u64;
/// Stands for an outcome.
pub type Digest = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubscriptionId {
    /// The gateway's.
    pub boot: BootId,
    /// A later subscription has a higher one.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub space: Name,
    pub holder: Holder,
    pub subscription: SubscriptionId,
    /// 0 opens the subscription. The holder takes no other but the next.
    pub number: u64,
    /// How many bytes of pushes have arrived.
    pub received: u64,
    /// Each gets the result at the holder's seq or later, also if it has had the same, and from then on each new one.
    pub asked: Vec<(WatchId, QueryCall)>,
    pub ended: Vec<WatchId>,
}

/// How far a subscription's pushes have got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pushed {
    /// By the holder's clock. A late copy of the first order may open a subscription once more.
    pub since: Millis,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Results {
    pub subscription: SubscriptionId,
    pub after: Pushed,
    pub bytes: u64,
    pub results: Vec<(Arc<QueryResult>, Vec<WatchId>)>,
    /// The holder has ended the subscription.
    pub is_last: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryResult {
    /// It has committed.
    pub seq: Seq,
    /// The outer error ends the watch.
    pub outcome: Result<Outcome, ApiError>,
}

pub fn digest(outcome: &Outcome) -> Digest {
    let text = outcome.clone().unwrap_or_else(|error| error.to_json());
    *blake3::Hasher::new().update(&[outcome.is_ok().into()]).update(text.as_bytes()).finalize().as_bytes()
}
