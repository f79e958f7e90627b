//! Long messages that cross a link in parts, so that the others pass between those.
//!
//! The one with least left to send goes on. So one that interrupts another ends before it, and the receiver needs only a stack.

use crate::Error;
use crate::frame::{FULL_BYTES, Frames, Part};

struct Long {
    bytes: Vec<u8>,
    /// How many of them have gone out on the present connection.
    sent: usize,
    receipt: Option<Box<dyn Send>>,
}

impl Long {
    fn left(&self) -> usize {
        self.bytes.len() - self.sent
    }
}

/// Those for one peer.
#[derive(Default)]
pub struct Outgoing(Vec<Long>);

impl Outgoing {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What they hold in memory.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|it| it.bytes.len()).sum()
    }

    /// Of those that would go before a new one of this length, and have not begun.
    pub fn bytes_ahead_of(&self, length: usize) -> usize {
        self.0.iter().filter(|it| it.sent == 0).map(Long::left).filter(|left| *left <= length).sum()
    }

    pub fn add(&mut self, bytes: Vec<u8>, receipt: Option<Box<dyn Send>>) {
        self.0.push(Long { bytes, sent: 0, receipt });
    }

    pub fn next_part(&mut self) -> Frames {
        let Some((at, long)) = self.0.iter_mut().enumerate().min_by_key(|(_, it)| it.left()) else {
            return Frames::default();
        };
        let length = long.left().min(FULL_BYTES);
        let part = Part { follows: long.sent > 0, goes_on: length < long.left() };
        let mut frames = Frames::of_part(part, &long.bytes[long.sent..][..length]);
        long.sent += length;
        if !part.goes_on {
            frames.receipts.extend(self.0.remove(at).receipt);
        }
        frames
    }

    /// For another connection. The receiver forgets the parts of the old one with it.
    pub fn start_again(&mut self) {
        self.0.iter_mut().for_each(|it| it.sent = 0);
    }

    /// The receiver counts on the rest of one that has begun. Returns how many were dropped.
    pub fn drop_unbegun(&mut self) -> usize {
        self.0.extract_if(.., |it| it.sent == 0).count()
    }
}

/// The beginnings that have come over one connection, the latest last.
#[derive(Default)]
pub struct Incoming(Vec<Vec<u8>>);

impl Incoming {
    /// Gives what the frame completes.
    pub fn add(
        &mut self,
        part: Part,
        mut contents: Vec<u8>,
        max_bytes: usize,
    ) -> Result<Option<Vec<u8>>, Error> {
        if part.follows {
            let mut beginning = self.0.pop().ok_or(Error::StrayPart)?;
            beginning.append(&mut contents);
            contents = beginning;
        }
        if contents.len() > max_bytes {
            return Err(Error::FrameTooLarge(contents.len()));
        } else if !part.goes_on {
            return Ok(Some(contents));
        }
        self.0.push(contents);
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame;

    const MAX_BYTES: usize = 8 * FULL_BYTES;

    /// New messages, lapses and new connections come between any two parts.
    #[tokio::test]
    async fn each_arrives_whole_and_once_unless_it_is_dropped() {
        for seed in 0..40_usize {
            let (mut outgoing, mut incoming) = (Outgoing::default(), Incoming::default());
            let (mut lengths, mut arrived, mut dropped) = (Vec::new(), Vec::new(), 0);
            for step in 0.. {
                let draw = (seed * 1_000 + step).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
                match draw % 16 {
                    _ if step >= 60 && outgoing.is_empty() => break,
                    _ if step >= 60 => {}
                    0..4 => {
                        let length = (1 + draw / 16 % 14) * FULL_BYTES / 2 + draw / 256 % 2;
                        outgoing.add(vec![lengths.len() as u8; length], None);
                        lengths.push(length);
                    }
                    4 => dropped += outgoing.drop_unbegun(),
                    5 => (incoming, ()) = (Incoming::default(), outgoing.start_again()),
                    _ => {}
                }
                let frames = outgoing.next_part();
                let read = frame::read(&mut frames.bytes(), MAX_BYTES, || ()).await.unwrap();
                if let Some(whole) = read.and_then(|(part, it)| incoming.add(part, it, MAX_BYTES).unwrap()) {
                    assert!(
                        whole == vec![whole[0]; lengths[usize::from(whole[0])]]
                            && !arrived.contains(&whole[0])
                    );
                    arrived.push(whole[0]);
                }
            }
            assert_eq!((arrived.len() + dropped, incoming.0.len()), (lengths.len(), 0));
        }
    }

    #[test]
    fn a_stray_part_and_a_message_over_the_limit_are_errors() {
        let (mut incoming, middle) = (Incoming::default(), Part { follows: true, goes_on: true });
        assert!(matches!(incoming.add(middle, vec![1], 10), Err(Error::StrayPart)));
        incoming.add(Part { follows: false, ..middle }, vec![1; 6], 10).unwrap();
        assert!(matches!(incoming.add(middle, vec![1; 6], 10), Err(Error::FrameTooLarge(12))));
    }
}
