//! Frees a text of the escapes of JSON, URLs and HTML, and of line breaks, as Base64 has them.

use std::ops::Range;

use encoding_rs::Encoding;

/// Escapes nest, as in a URL in a page in JSON.
pub(super) const LAYERS: usize = 3;
/// With its `&` and `;`.
const LONGEST_ENTITY: usize = 33;

#[derive(Default)]
pub(super) struct Reading {
    pub text: String,
    /// Where the character of each of its bytes lies in the original. Empty for the original itself.
    origins: Vec<Range<u32>>,
}

/// The text as it is, and then with one layer of escapes less each time.
pub(super) fn readings(original: &str) -> impl Iterator<Item = Reading> {
    Reading::of(original).with_fewer_escapes()
}

impl Reading {
    pub fn of(original: &str) -> Self {
        Self { text: original.into(), origins: Vec::new() }
    }

    /// As UTF-8, and as Latin-1 where they are not that. `origin` gets ranges that count from `at`.
    pub fn of_bytes(bytes: &[u8], mut at: usize, origin: impl Fn(Range<usize>) -> Range<usize>) -> Self {
        let mut reading = Self::default();
        for chunk in bytes.utf8_chunks() {
            let valid = chunk.valid().chars().map(|it| (it, it.len_utf8()));
            for (character, length) in valid.chain(chunk.invalid().iter().map(|&byte| (byte.into(), 1))) {
                reading.push(character, origin(at..at + length));
                at += length;
            }
        }
        reading
    }

    /// The decoder gets one byte at a time, since it tells in no other way where a character ends.
    pub fn in_charset(bytes: &[u8], charset: &'static Encoding) -> Self {
        let (mut reading, mut decoder) = (Self::default(), charset.new_decoder_without_bom_handling());
        let (mut start, mut decoded) = (0, String::with_capacity(32));
        for end in 1..=bytes.len() {
            _ = decoder.decode_to_string(&bytes[end - 1..end], &mut decoded, end == bytes.len());
            if !decoded.is_empty() {
                decoded.drain(..).for_each(|character| reading.push(character, start..end));
                start = end;
            }
        }
        reading
    }

    pub fn with_fewer_escapes(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), Self::unescaped).take(1 + LAYERS)
    }

    fn push(&mut self, character: char, origin: Range<usize>) {
        self.text.push(character);
        self.origins.resize(self.text.len(), origin.start as u32..origin.end as u32);
    }

    /// Of a range that is not empty.
    pub fn origin(&self, range: Range<usize>) -> Range<usize> {
        if self.origins.is_empty() {
            return range;
        }
        self.origins[range.start].start as usize..self.origins[range.end - 1].end as usize
    }

    /// Where the character with this byte begins in the original.
    pub fn start_of(&self, at: usize) -> usize {
        self.origin(at..at + 1).start
    }

    fn unescaped(&self) -> Option<Self> {
        Some(self.unescaped_until(|_| false)?.0)
    }

    /// For a text that may go on. It ends before an escape that is unfinished, whose start in the original it gives too.
    pub fn unescaped_so_far(&self) -> Option<(Self, Option<usize>)> {
        self.unescaped_until(may_become_an_escape)
    }

    /// `None` if nothing would change.
    fn unescaped_until(&self, ends_at: impl Fn(&str) -> bool) -> Option<(Self, Option<usize>)> {
        if !self.text.contains(['\\', '%', '&', '\r', '\n']) {
            return None;
        }
        let (mut reading, mut at) = (Self::default(), 0);
        while let Some(next) = self.text[at..].chars().next() {
            let (character, length) = match escape_at_start_of(&self.text[at..]) {
                None if ends_at(&self.text[at..]) => return Some((reading, Some(self.start_of(at)))),
                escape => escape.unwrap_or((next, next.len_utf8())),
            };
            if !matches!(character, '\r' | '\n') {
                reading.push(character, self.origin(at..at + length));
            }
            at += length;
        }
        (reading.text.len() < self.text.len()).then_some((reading, None))
    }
}

fn may_become_an_escape(end: &str) -> bool {
    // The four bytes of a character in a URL, or its two halves in JSON.
    const LONGEST_IN_DIGITS: usize = 12;
    let has_only_digits_and = |marks: &[u8]| {
        end.len() < LONGEST_IN_DIGITS && end.bytes().all(|it| it.is_ascii_hexdigit() || marks.contains(&it))
    };
    match end.as_bytes() {
        [b'%', ..] => has_only_digits_and(b"%+"),
        [b'\\'] | [b'\\', b'u', ..] => has_only_digits_and(b"\\u+"),
        [b'&', name @ ..] => {
            end.len() < LONGEST_ENTITY
                && name.iter().all(|&it| it.is_ascii_alphanumeric() || b"#+".contains(&it))
        }
        _ => false,
    }
}

/// The character, and the length of its escape.
fn escape_at_start_of(text: &str) -> Option<(char, usize)> {
    // The numbers in the escapes of one kind that follow each other, as many as a character can have.
    let units = |mark: &'static str, digits: usize| {
        let width = mark.len() + digits;
        let unit = move |at: usize| text.get(at * width..(at + 1) * width)?.strip_prefix(mark);
        (0..4).map_while(move |at| u16::from_str_radix(unit(at)?, 16).ok())
    };
    match text.as_bytes() {
        [b'%', ..] => {
            let bytes: Vec<_> = units("%", 2).map(|unit| unit as u8).collect();
            let character = bytes.utf8_chunks().next()?.valid().chars().next()?;
            Some((character, 3 * character.len_utf8()))
        }
        [b'\\', b'u', ..] => {
            let character = char::decode_utf16(units("\\u", 4)).next()?.ok()?;
            Some((character, 6 * character.len_utf16()))
        }
        [b'&', ..] => {
            let entity = &text[..=text.bytes().take(LONGEST_ENTITY).position(|byte| byte == b';')?];
            Some((html_escape::decode_html_entities(entity).parse().ok()?, entity.len()))
        }
        [b'\\', b'n', ..] => Some(('\n', 2)),
        [b'\\', b'r', ..] => Some(('\r', 2)),
        [b'\\', b't', ..] => Some(('\t', 2)),
        &[b'\\', quoted @ (b'"' | b'\\' | b'/'), ..] => Some((quoted.into(), 2)),
        _ => None,
    }
}
