//! Which part of a node a message is for.

use bytes::Bytes;
use tidewell_gateway::{FIRST_LANE, Gateway};
use tidewell_model::cluster::ClusterMessage;
use tidewell_model::wire::Label;
use tidewell_model::{Message, NodeId};

/// Whether it is for the threads of a store or an executor. The member is then told of the contact, since a
/// node that has no map yet can ask the sender for one.
pub fn is_for_duty(label: Label) -> bool {
    !matches!(label, Label::Reply(FIRST_LANE..) | Label::Push | Label::Member)
}

/// Takes any other message. Gives the gateway what is for it, and returns what is for the member.
pub fn route(gateway: &Gateway, from: NodeId, message: Message) -> Option<Bytes> {
    match message {
        Message::Reply { id, result } => gateway.on_reply(id, result),
        Message::Push(push) => gateway.on_push(from, push),
        Message::Continuation(it) => gateway.on_continuation(from, *it),
        Message::Results(results) => gateway.on_results(*results),
        Message::Cluster(ClusterMessage::ToMember(bytes)) => return Some(bytes),
        _ => {}
    }
    None
}
