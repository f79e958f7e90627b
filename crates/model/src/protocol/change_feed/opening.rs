//! How a page begins over HTTP. Its cursor comes first, so that the next can be asked for while it is on its way.

#[derive(Debug, PartialEq, Eq)]
pub struct Opening {
    pub next: String,
    pub more: bool,
}

impl Opening {
    /// No node takes a longer cursor.
    pub const LONGEST: usize = 32 << 10;

    /// All that comes before the first change. A cursor has no character that JSON escapes.
    pub fn to_bytes(&self) -> Vec<u8> {
        format!(r#"{{"next":"{}","more":{},"changes":["#, self.next, self.more).into_bytes()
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
