//! The encoding of messages between nodes.

use crate::Message;

/// Nodes agree on this when they connect.
pub const VERSION: u16 = 3;

/// Appends a message to a frame.
pub fn encode(message: &Message, frame: &mut Vec<u8>) {
    postcard::to_io(message, frame).expect("messages encode into memory");
}

/// The messages of a frame. It ends after the first error.
pub fn decode(mut frame: &[u8]) -> impl Iterator<Item = postcard::Result<Message>> {
    std::iter::from_fn(move || {
        let bytes = std::mem::take(&mut frame);
        (!bytes.is_empty()).then(|| {
            let (message, rest) = postcard::take_from_bytes(bytes)?;
            frame = rest;
            Ok(message)
        })
    })
}
