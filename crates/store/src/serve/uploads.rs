//! Bodies that arrive in parts, through any of the gateways, and wait here for their request.
//!
//! A client sends a lost one again. So the owner with the largest share gives up its oldest, and none can keep
//! others out.
//!
//! Equal bodies have one name. So an upload stays until it has been taken as often as it was sent.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewell_model::{Millis, Name, limits};

const IDLE: Millis = 120_000;
const MOST: usize = 256;

struct Upload {
    name: Name,
    bytes: Vec<u8>,
    /// The bytes that have come, less those that have been taken.
    untaken: usize,
    added_at: Millis,
}

impl Upload {
    /// Before version 5, names have none.
    fn owner(&self) -> &str {
        self.name.as_str().split_once('-').map_or("", |(_, owner)| owner)
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Uploads(VecDeque<Upload>);

impl Uploads {
    /// A part that repeats bytes, or leaves a gap, adds nothing. One that differs replaces all from its offset on.
    pub fn add(&mut self, name: &Name, offset: u64, part: &[u8], now: Millis) {
        match self.0.iter_mut().find(|upload| upload.name == *name) {
            Some(upload) => {
                if upload.bytes.get(offset as usize..).is_some_and(|known| !known.starts_with(part)) {
                    upload.bytes.truncate(offset as usize);
                    upload.bytes.extend(part);
                }
                (upload.untaken, upload.added_at) = (upload.untaken + part.len(), now);
            }
            None if offset == 0 => self.0.push_back(Upload {
                name: name.clone(),
                bytes: part.into(),
                untaken: part.len(),
                added_at: now,
            }),
            None => {}
        }
        while self.0.len() > MOST
            || self.0.iter().map(|it| it.bytes.len()).sum::<usize>() > limits::UPLOAD_BYTES
        {
            self.make_room();
        }
    }

    fn make_room(&mut self) {
        let mut shares = BTreeMap::<&str, usize>::new();
        for upload in &self.0 {
            *shares.entry(upload.owner()).or_default() += upload.bytes.len().max(limits::UPLOAD_BYTES / MOST);
        }
        let oldest = (0..self.0.len()).min_by_key(|&at| Reverse(shares[self.0[at].owner()]));
        self.0.remove(oldest.unwrap_or_default());
    }

    pub fn take(&mut self, name: &Name) -> Bytes {
        let Some(index) = self.0.iter().position(|upload| upload.name == *name) else { return Bytes::new() };
        let upload = &mut self.0[index];
        if upload.untaken > upload.bytes.len() {
            upload.untaken -= upload.bytes.len();
            return upload.bytes.clone().into();
        }
        self.0.remove(index).map(|upload| upload.bytes.into()).unwrap_or_default()
    }

    pub fn drop_lapsed(&mut self, now: Millis) {
        self.0.retain(|upload| now < upload.added_at + IDLE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(number: usize) -> Name {
        Name::new(&number.to_string()).unwrap()
    }

    #[test]
    fn parts_may_repeat_and_overlap_but_not_leave_a_gap() {
        let uploads = &mut Uploads::default();
        for (offset, part) in [(2, "x"), (0, "ab"), (0, "a"), (1, "bcd"), (5, "x"), (4, "e")] {
            uploads.add(&name(0), offset, part.as_bytes(), 0);
        }
        assert_eq!(uploads.take(&name(0)), "abcde");
        uploads.add(&name(0), 0, b"aB", 0);
        assert_eq!(uploads.take(&name(0)), "aB");
    }

    #[test]
    fn equal_bodies_that_arrive_together_serve_one_request_each() {
        let uploads = &mut Uploads::default();
        for (offset, part) in [(0, b"ab"), (0, b"ab"), (2, b"cd")] {
            uploads.add(&name(0), offset, part, 0);
        }
        assert_eq!(uploads.take(&name(0)), "abcd");
        uploads.add(&name(0), 2, b"cd", 0);
        assert_eq!([uploads.take(&name(0)), uploads.take(&name(0))], ["abcd", ""]);
    }

    #[test]
    fn one_owners_uploads_push_out_no_others() {
        for (count, size) in [(MOST, 1), (4, limits::UPLOAD_BYTES / 4)] {
            let (uploads, modest) = (&mut Uploads::default(), Name::new("0-a").unwrap());
            uploads.add(&modest, 0, b"ab", 0);
            for number in 0..count {
                uploads.add(&Name::new(&format!("{number}-b")).unwrap(), 0, &vec![0; size], 0);
            }
            assert_eq!(uploads.take(&modest), "ab");
        }
    }

    #[test]
    fn the_oldest_make_room_and_idle_ones_lapse() {
        for (count, size) in [(MOST, 1), (2, limits::UPLOAD_BYTES / 2)] {
            let uploads = &mut Uploads::default();
            (0..=count).for_each(|number| uploads.add(&name(number), 0, &vec![0; size], 0));
            assert_eq!([0, 1].map(|number| uploads.take(&name(number)).len()), [0, size]);
            uploads.drop_lapsed(IDLE);
            assert!(uploads.take(&name(2)).is_empty());
        }
    }
}
