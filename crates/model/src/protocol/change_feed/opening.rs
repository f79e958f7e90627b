//! How a page begins over HTTP. Its cursor comes first, so that the next can be asked for while it is on its way.

use std::io::{self, Read};

const PIECE_BYTES: u64 = 32 << 10;

#[derive(Debug, PartialEq, Eq)]
pub struct Opening {
    pub next: String,
    pub more: bool,
}

impl Opening {
    /// No node takes a longer cursor.
    pub const LONGEST: usize = 4 << 20;

    /// All that comes before the first change. A cursor has no character that JSON escapes.
    pub fn to_bytes(&self) -> Vec<u8> {
        format!(r#"{{"next":"{}","more":{},"changes":["#, self.next, self.more).into_bytes()
    }

    /// Reads on until `start` has one. `None` if this is no page.
    pub fn read(page: &mut impl Read, start: &mut Vec<u8>) -> io::Result<Option<Self>> {
        while start.len() < Self::LONGEST && page.take(PIECE_BYTES).read_to_end(start)? > 0 {
            if let Some(opening) = Self::of(start) {
                return Ok(Some(opening));
            }
        }
        Ok(None)
    }

    /// `None` until enough of the page has come.
    pub fn of(start: &[u8]) -> Option<Self> {
        let rest = start.strip_prefix(br#"{"next":""#)?;
        let (next, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'"')?);
        let more = rest.strip_prefix(br#"","more":"#)?.first()? == &b't';
        Some(Self { next: str::from_utf8(next).ok()?.into(), more })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_opening_is_found_before_the_rest_has_been_read() {
        let opening = Opening { next: "A".repeat(100_000), more: true };
        let page = [opening.to_bytes(), vec![b' '; 100_000]].concat();
        let mut rest = &page[..];
        assert_eq!(Opening::read(&mut rest, &mut Vec::new()).unwrap(), Some(opening));
        assert!(!rest.is_empty());
    }

    #[test]
    fn any_start_of_a_page_gives_its_opening_or_none() {
        for more in [true, false] {
            let opening = Opening { next: "A-b_7".into(), more };
            let bytes = opening.to_bytes();
            assert!(
                (0..bytes.len()).filter_map(|length| Opening::of(&bytes[..length])).all(|it| it == opening)
            );
            assert_eq!(Opening::of(&bytes), Some(opening));
        }
    }
}
