//! Which part of a node a message is for.

use bytes::Bytes;
use tidewell_gateway::{FIRST_LANE, Gateway};
use tidewell_model::cluster::ClusterMessage;
use tidewell_model::{Message, NodeId};

pub enum Routed {
    Member(Bytes),
    /// For the threads of a store or an executor. The member is told of the contact, since a node that
    /// has no map yet can ask the sender for one.
    Duty(Message),
}

/// Gives the gateway a message that is for it, and says who any other is for.
pub fn route(gateway: &Gateway, from: NodeId, message: Message) -> Option<Routed> {
    match message {
        Message::Reply { id, result } if id.lane >= FIRST_LANE => gateway.on_reply(id, result),
        Message::Push(push) => gateway.on_push(from, push),
        Message::Cluster(ClusterMessage::ToMember(bytes)) => return Some(Routed::Member(bytes)),
        other => return Some(Routed::Duty(other)),
    }
    None
}
