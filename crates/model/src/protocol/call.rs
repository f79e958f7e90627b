//! What one node can ask of another, and whether it may be asked again.

use std::sync::Arc;

use crate::backup::{CutStep, PinnedRead};
use crate::feed::Holder;
use crate::message::{CallId, Issued};
use crate::request::{Request, Selection};
use crate::roster::Filter;
use crate::settings::Settings;
use crate::subscription::Order;
use crate::{Message, Millis, Name, NodeId, SpaceHash};

#[derive(Debug)]
pub enum Call {
    Space(Name, Request),
    /// For one tenant only.
    Issued(Name, Request, Issued),
    Survey(SpaceHash, Filter),
    ClearFaults(SpaceHash),
    Cut(SpaceHash, CutStep),
    Changes(crate::change_feed::Ask),
    Settle(SpaceHash, Arc<Settings>),
    Tally(SpaceHash, crate::Text),
    /// To the store that keeps a snapshot.
    Pinned(NodeId, Option<Name>, PinnedRead),
    /// It is sent once, and waits until its deadline unless the link breaks. Only the store can tell meanwhile whether the
    /// holder still has the lease. The flag says that an earlier holder may have answered it: see [`CallId::is_repeat`].
    Query(Name, Holder, Selection, bool),
    /// It too is sent once.
    Order(Arc<Order>),
    /// Ends with `Unavailable` if the holder does not answer.
    Inspect(Name, Holder),
}

impl Call {
    pub fn to_space(space: &Name, request: Request, issued: Option<Issued>) -> Self {
        match issued {
            Some(at) => Self::Issued(space.clone(), request, at),
            None => Self::Space(space.clone(), request),
        }
    }

    pub(super) fn hash(&self) -> Option<SpaceHash> {
        match self {
            Self::Space(space, _) | Self::Issued(space, ..) => Some(space.space_hash()),
            Self::ClearFaults(hash)
            | Self::Cut(hash, _)
            | Self::Survey(hash, _)
            | Self::Settle(hash, _)
            | Self::Tally(hash, _) => Some(*hash),
            Self::Changes(ask) => Some(ask.track.hash()),
            Self::Query(..) | Self::Order(_) | Self::Inspect(..) | Self::Pinned(..) => None,
        }
    }

    /// How long its answer may be held on purpose.
    pub(super) fn wait(&self) -> Millis {
        match self {
            Self::Space(_, request) | Self::Issued(_, request, _) => request.wait(),
            _ => 0,
        }
    }

    pub(super) fn may_resend(&self) -> bool {
        match self {
            Self::Space(_, request) | Self::Issued(_, request, _) => request.is_repeatable(),
            Self::ClearFaults(_)
            | Self::Cut(..)
            | Self::Pinned(..)
            | Self::Survey(..)
            | Self::Settle(..)
            | Self::Tally(..) => true,
            Self::Changes(_) => true,
            Self::Query(..) | Self::Order(_) | Self::Inspect(..) => false,
        }
    }

    /// Whether a refusal of it tells a client that nothing has changed.
    pub(super) fn is_clients_write(&self) -> bool {
        use Request::{Commit, Delete, Guarded, Hook, Post, PostAll};
        let (Self::Space(_, request) | Self::Issued(_, request, _)) = self else { return false };
        matches!(request, Post { .. } | PostAll(_) | Hook(_) | Commit(_) | Guarded(..) | Delete { .. })
    }

    pub(super) fn message(&self, id: CallId, patience: Millis) -> Message {
        match self {
            Self::Space(space, request) => {
                Message::Call { id, space: space.clone(), request: request.clone(), issued: None }
            }
            Self::Issued(space, request, at) => {
                Message::Call { id, space: space.clone(), request: request.clone(), issued: Some(*at) }
            }
            Self::Survey(hash, filter) => {
                Message::Survey { id, hash: *hash, filter: Box::new(filter.clone()) }
            }
            Self::ClearFaults(hash) => Message::ClearFaults { id, hash: *hash },
            Self::Settle(hash, settings) => Message::Settle { id, hash: *hash, settings: settings.clone() },
            Self::Changes(ask) => {
                let mut ask = Box::new(ask.clone());
                match ask.conditions.take() {
                    Some(conditions) => Message::ChangesIf { id, ask, conditions: conditions.into() },
                    None => Message::Changes { id, ask },
                }
            }
            Self::Tally(hash, prefix) => Message::Tally { id, hash: *hash, prefix: prefix.clone() },
            &Self::Cut(hash, step) => Message::Cut { id, hash, step },
            Self::Pinned(_, space, read) => {
                Message::Pinned { id, space: space.clone(), read: Box::new(read.clone()) }
            }
            Self::Inspect(space, holder) => {
                Message::Inspect { id, space: space.clone(), epoch: holder.epoch }
            }
            Self::Order(order) => Message::Order { id, order: order.clone() },
            Self::Query(space, holder, selection, _) => Message::Query {
                id,
                space: space.clone(),
                holder: *holder,
                selection: selection.clone(),
                patience,
            },
        }
    }
}
