//! Undoes the gzip of a streamed body, a bounded piece at a time. A server can make that slow.

use std::io::{self, Write};

use bytes::{Buf, Bytes};
use flate2::write::GzDecoder;

use crate::store::codings::{FOLLOWS_ITS_END, is_padding};

/// The most that a step takes.
const STEP_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Gunzip {
    /// The one that has begun.
    member: Option<GzDecoder<Vec<u8>>>,
    has_had_member: bool,
    has_had_padding: bool,
}

impl Gunzip {
    /// Takes some of `packed`, and gives some tens of KiB at most.
    pub fn step(&mut self, packed: &mut Bytes) -> io::Result<Vec<u8>> {
        let piece = &packed[..packed.len().min(STEP_BYTES)];
        if self.member.is_none() && self.has_had_member && is_padding(piece) {
            self.has_had_padding = true;
            packed.advance(piece.len());
            return Ok(Vec::new());
        }
        if self.has_had_padding {
            return Err(io::Error::other(FOLLOWS_ITS_END));
        }
        let member = self.member.get_or_insert_with(|| GzDecoder::new(Vec::new()));
        let taken = member.write(piece)?;
        packed.advance(taken);
        // It takes nothing beyond its end.
        if taken == 0 {
            self.has_had_member = true;
            return self.member.take().map_or(Ok(Vec::new()), GzDecoder::finish);
        }
        member.flush().map(|()| std::mem::take(member.get_mut()))
    }

    /// At the body's end. The error is [`io::ErrorKind::UnexpectedEof`] if more was to come.
    pub fn finish(self) -> io::Result<()> {
        let Some(mut member) = self.member else { return Ok(()) };
        match member.write(&[0]) {
            Ok(0) => member.try_finish(),
            _ => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::write::GzEncoder;

    use super::*;

    fn gzip(text: &str) -> Vec<u8> {
        let mut packed = GzEncoder::new(Vec::new(), Compression::fast());
        packed.write_all(text.as_bytes()).and_then(|()| packed.finish()).unwrap()
    }

    fn undone(body: &[u8], chunk_bytes: usize) -> io::Result<Vec<u8>> {
        let (mut gunzip, mut all) = (Gunzip::default(), Vec::new());
        for mut chunk in body.chunks(chunk_bytes).map(Bytes::copy_from_slice) {
            while !chunk.is_empty() {
                all.extend(gunzip.step(&mut chunk)?);
            }
        }
        gunzip.finish().map(|()| all)
    }

    #[test]
    fn only_padding_may_follow_the_members_however_the_body_is_cut() {
        let members = [gzip("ti"), gzip("de")].concat();
        for size in 1..=members.len() + 3 {
            let with = |tail: &[u8]| undone(&[&members, tail].concat(), size);
            assert_eq!([with(b"").unwrap(), with(b"\r\n\0").unwrap()], [b"tide"; 2]);
            assert!(with(b"\nmore").is_err() && with(b"x").is_err(), "{size}");
        }
    }

    #[test]
    fn a_member_that_is_cut_short_is_told_from_one_that_is_corrupt() {
        let mut body = gzip("high tide, low tide");
        for length in 1..body.len() {
            assert_eq!(undone(&body[..length], 7).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        }
        *body.last_mut().unwrap() ^= 1;
        assert_ne!(undone(&body, 7).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    #[test]
    fn a_step_takes_little_of_a_body_that_gives_nothing() {
        let four_empty_blocks = [2, 8, 32, 128, 0];
        let mut body = Bytes::from([&gzip("")[..10], &four_empty_blocks.repeat(10_000)].concat());
        let mut gunzip = Gunzip::default();
        (0..3).for_each(|_| assert_eq!(gunzip.step(&mut body).unwrap(), b""));
        assert!(body.len() >= 50_000 - 3 * STEP_BYTES);
    }
}
