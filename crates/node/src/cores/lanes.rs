//! Which of an executor's threads a message is for.

use tidewell_model::Message;

pub fn lane_of(message: &Message, lanes: usize) -> Option<usize> {
    let space = match message {
        Message::Feed(feed) => &feed.space,
        Message::Query { space, .. } | Message::Inspect { space, .. } => space,
        Message::Reply { id, .. } => return Some(id.lane.into()).filter(|&lane| lane < lanes),
        _ => return None,
    };
    // Shards go by the high bits, so the low ones spread each shard's spaces over all lanes.
    Some((space.space_hash() % lanes as u64) as usize)
}
