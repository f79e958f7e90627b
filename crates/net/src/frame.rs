//! A frame is a length, four bytes little-endian, and that many bytes of whole messages. The length's top bit
//! marks an answer, in the sense of [`crate::pulse`]. A frame with only a [`Part`] of one message has the next seven
//! bits set, as no length has, and then two that say which part it is.

use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Error;
use crate::transport::FLOWS;

const HEADER_BYTES: usize = 4;
/// A frame takes no more messages once it is this long, so the receiver can start on a backlog early.
pub const FULL_BYTES: usize = 256 * 1024;
/// Room for a busy node's usual write, so that it is seldom copied to grow.
const FIRST_BYTES: usize = 8 * 1024;
/// How far a reader allocates ahead of what has arrived.
const READ_AHEAD_BYTES: usize = 2 * FULL_BYTES;
const ANSWER: u32 = 1 << 31;
const PART: u32 = 0x7f << 24;
const FOLLOWS: u32 = 1 << 23;
const GOES_ON: u32 = 1 << 22;
pub const LONGEST_MESSAGE: usize = PART as usize - FULL_BYTES - 1;
/// A longer write may take a while, and its reader should show that it is getting on.
const MAX_ANSWER_BYTES: usize = 16 * 1024;
const EMPTY: [u8; HEADER_BYTES] = [0; HEADER_BYTES];

/// The default is a frame of whole messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Part {
    pub follows: bool,
    pub goes_on: bool,
}

/// Frames back to back, ready for the wire.
#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    last_header: usize,
    messages: usize,
    /// The bytes of those that were only offered, by their flow.
    pub offered: [usize; FLOWS],
    /// Dropped once the frames are written or lost.
    pub receipts: Vec<Box<dyn Send>>,
}

impl Frames {
    /// One frame that carries nothing, and shows that its sender is alive.
    pub fn sign_of_life() -> Self {
        Self { bytes: EMPTY.into(), ..Self::default() }
    }

    /// It counts as a message, and none may be pushed after it.
    pub fn of_part(Part { follows, goes_on }: Part, contents: &[u8]) -> Self {
        let header =
            PART | contents.len() as u32 | (u32::from(follows) * FOLLOWS) | (u32::from(goes_on) * GOES_ON);
        Self { bytes: [&header.to_le_bytes(), contents].concat(), messages: 1, ..Self::default() }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn messages(&self) -> usize {
        self.messages
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Marks a short write of messages as an answer, and says whether it is one.
    pub fn mark_as_answer(&mut self) -> bool {
        let fits = self.messages > 0 && self.last_header == 0 && self.bytes.len() <= MAX_ANSWER_BYTES;
        if fits {
            self.bytes[HEADER_BYTES - 1] |= ANSWER.to_le_bytes()[HEADER_BYTES - 1];
        }
        fits
    }

    pub fn append(&mut self, mut later: Frames) {
        if self.is_empty() {
            *self = later;
        } else if !later.is_empty() {
            self.last_header = self.bytes.len() + later.last_header;
            self.bytes.append(&mut later.bytes);
            self.messages += later.messages;
            self.offered = std::array::from_fn(|flow| self.offered[flow] + later.offered[flow]);
            self.receipts.append(&mut later.receipts);
        }
    }

    /// Adds the message that `write` appends. Returns false, and adds nothing, if it is over `max_bytes`.
    pub fn push(&mut self, max_bytes: usize, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let end = self.bytes.len();
        let mut header = self.last_header;
        if end == 0 || end - header >= FULL_BYTES {
            header = end;
            self.bytes.reserve(FIRST_BYTES);
            self.bytes.extend(EMPTY);
        }
        let start = self.bytes.len();
        write(&mut self.bytes);
        let added = self.bytes.len() - start;
        if added == 0 || added > max_bytes {
            self.bytes.truncate(end);
            return added == 0;
        }
        let length = u32::try_from(self.bytes.len() - header - HEADER_BYTES).expect("frames are under 4 GiB");
        self.bytes[header..][..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        self.last_header = header;
        self.messages += 1;
        true
    }
}

/// Reads a frame's contents, or `None` if the stream was closed in good order. `on_progress` is called
/// whenever some of the contents have arrived, unless the frame is an answer.
pub async fn read(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
    on_progress: impl Fn(),
) -> Result<Option<(Part, Vec<u8>)>, Error> {
    let mut header = EMPTY;
    let arrived = stream.read(&mut header).await?;
    if arrived == 0 {
        return Ok(None);
    }
    stream.read_exact(&mut header[arrived..]).await?;
    let header = u32::from_le_bytes(header);
    let (part, length) = part_and_length(header);
    if length > max_bytes {
        return Err(Error::FrameTooLarge(length));
    }
    let mut contents = Vec::new();
    let mut rest = stream.take(length as u64);
    while contents.len() < length {
        contents.reserve((length - contents.len()).min(READ_AHEAD_BYTES));
        if rest.read_buf(&mut contents).await? == 0 {
            return Err(Error::Io(std::io::ErrorKind::UnexpectedEof.into()));
        }
        if header & ANSWER == 0 {
            on_progress();
        }
    }
    Ok(Some((part, contents)))
}

fn part_and_length(header: u32) -> (Part, usize) {
    if header & PART != PART {
        return (Part::default(), (header & !ANSWER) as usize);
    }
    (Part { follows: header & FOLLOWS != 0, goes_on: header & GOES_ON != 0 }, (header % GOES_ON) as usize)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn messages_share_frames_and_never_straddle_them() {
        let mut frames = Frames::default();
        for (byte, length) in [(1, 10), (2, FULL_BYTES), (3, FULL_BYTES + 1), (4, 5)] {
            let added = frames.push(FULL_BYTES, |bytes| bytes.extend(vec![byte; length]));
            assert_eq!(added, byte != 3);
        }
        let mut wire = frames.bytes();
        for expected in [Some([vec![1; 10], vec![2; FULL_BYTES]].concat()), Some(vec![4; 5]), None] {
            assert_eq!(read(&mut wire, 2 * FULL_BYTES, || ()).await.unwrap().map(|it| it.1), expected);
        }
    }

    #[tokio::test]
    async fn a_short_answer_asks_for_none_in_return() {
        for (length, is_answer) in [(10, true), (MAX_ANSWER_BYTES, false)] {
            let mut frames = Frames::default();
            frames.push(FULL_BYTES, |bytes| bytes.extend(vec![1; length]));
            assert_eq!(frames.mark_as_answer(), is_answer);
            let is_asked = std::cell::Cell::new(false);
            let contents = read(&mut frames.bytes(), FULL_BYTES, || is_asked.set(true)).await.unwrap();
            assert_eq!((contents, is_asked.get()), (Some((Part::default(), vec![1; length])), !is_answer));
        }
    }

    /// Whatever arrives, in pieces of whatever size, the frames that are read are exactly its start.
    #[test]
    fn fuzz_frames() {
        const MAX_BYTES: usize = 1_000;
        bolero::check!().for_each(|input| {
            let Some((&cut, bytes)) = input.split_first() else { return };
            let (first, second) = bytes.split_at(bytes.len().min(cut.into()));
            let (mut wire, mut again) = (AsyncReadExt::chain(first, second), Vec::new());
            loop {
                match read(&mut wire, MAX_BYTES, || ()).now_or_never().expect("memory never blocks") {
                    Ok(Some((_, contents))) => {
                        assert!(contents.len() <= MAX_BYTES);
                        let header = bytes[again.len()..].first_chunk().copied().unwrap();
                        assert_eq!(part_and_length(u32::from_le_bytes(header)).1, contents.len());
                        again.extend(header.into_iter().chain(contents));
                    }
                    Ok(None) => return assert_eq!(again, bytes),
                    Err(_) => return assert!(bytes.starts_with(&again) && again.len() < bytes.len()),
                }
            }
        });
    }

    #[test]
    fn the_longest_frame_is_not_taken_for_a_part() {
        let length = FULL_BYTES + LONGEST_MESSAGE;
        assert_eq!(part_and_length(length as u32 | ANSWER), (Part::default(), length));
    }

    #[tokio::test]
    async fn long_and_cut_frames_are_errors() {
        assert!(matches!(read(&mut &[255; 4][..], 100, || ()).await, Err(Error::FrameTooLarge(_))));
        assert!(matches!(read(&mut &[9, 0, 0, 0, 1][..], 100, || ()).await, Err(Error::Io(_))));
        assert!(matches!(read(&mut &[9, 0][..], 100, || ()).await, Err(Error::Io(_))));
    }
}
