//! Decodes whatever may be Base64 in a text, since the escapes under it are too many to encode a secret in each.

use std::collections::BTreeSet;
use std::ops::Range;

use super::escapes::Reading;

/// In bytes, which are eight digits. Fewer could be there by chance.
pub(super) const SHORTEST_IN_BASE64: usize = 6;
pub(super) const SHORTEST_RUN: usize = SHORTEST_IN_BASE64 / 3 * 4;

/// Finds the passages that may spell a secret. Most that is decoded is noise, which soon has a byte that none does.
pub(super) struct Passages {
    may_spell: [bool; 256],
}

impl Passages {
    pub fn new(forms: &BTreeSet<String>) -> Self {
        let mut may_spell = std::array::from_fn(|byte| matches!(byte as u8, b' '..=b'~' | b'\r' | b'\n'));
        for form in forms {
            let in_latin_1 = form.chars().filter_map(|it| u8::try_from(it).ok());
            form.bytes().chain(in_latin_1).for_each(|byte| may_spell[usize::from(byte)] = true);
        }
        Self { may_spell }
    }

    pub fn for_each_in(&self, outer: &Reading, mut visit: impl FnMut(Reading)) {
        let text = outer.text.as_bytes();
        for run in stretches(text, SHORTEST_RUN, |byte| value_of(byte).is_some()) {
            // The Base64 may begin anywhere in the run, as after a word or a path.
            for start in run.start..run.start + 4 {
                let bytes = decoded(&text[start..run.end]);
                let due = (run.end - start).wrapping_neg() % 4;
                let padding = text[run.end..].iter().take(due).take_while(|&&byte| byte == b'=').count();
                let origin = |Range { start: first, end }| {
                    let padding = if end == bytes.len() { padding } else { 0 };
                    outer.origin(start + first * 4 / 3..start + usize::div_ceil(end * 4, 3) + padding)
                };
                stretches(&bytes, SHORTEST_IN_BASE64, |byte| self.may_spell[usize::from(byte)]).for_each(
                    |passage| visit(Reading::of_bytes(&bytes[passage.clone()], passage.start, origin)),
                );
            }
        }
    }

    /// For a text that may go on: where in the original its last digits begin to spell what may become a secret.
    pub fn open_from(&self, outer: &Reading, open_in: impl Fn(Reading) -> Option<usize>) -> Option<usize> {
        let (text, mut starts) = (outer.text.as_bytes(), Vec::new());
        let run = text.iter().rposition(|&byte| value_of(byte).is_none()).map_or(0, |at| at + 1);
        for start in run..text.len().min(run + 4) {
            let bytes = decoded(&text[start..]);
            let origin = |Range { start: first, end }| {
                outer.origin(start + first * 4 / 3..start + usize::div_ceil(end * 4, 3))
            };
            let first = bytes.iter().rposition(|&it| !self.may_spell[usize::from(it)]).map_or(0, |at| at + 1);
            // Its last bytes are Latin-1, or the start of a character.
            let whole = bytes.len() - bytes[first..].utf8_chunks().last().map_or(0, |it| it.invalid().len());
            for end in [whole, bytes.len()] {
                starts.extend(open_in(Reading::of_bytes(&bytes[first..end], first, origin)));
                starts.extend(
                    Some(start + end * 4 / 3).filter(|&at| at < text.len()).map(|at| outer.start_of(at)),
                );
            }
        }
        starts.into_iter().min()
    }
}

fn stretches(
    bytes: &[u8],
    shortest: usize,
    belongs: impl Fn(u8) -> bool,
) -> impl Iterator<Item = Range<usize>> {
    let mut next = 0;
    bytes.split(move |&byte| !belongs(byte)).filter_map(move |stretch| {
        let range = next..next + stretch.len();
        next = range.end + 1;
        (range.len() >= shortest).then_some(range)
    })
}

/// The Base64 of URLs has `-` and `_` for `+` and `/`, and a form's reader makes a space of `+`.
fn value_of(digit: u8) -> Option<u8> {
    match digit {
        b'A'..=b'Z' => Some(digit - b'A'),
        b'a'..=b'z' => Some(digit - b'a' + 26),
        b'0'..=b'9' => Some(digit - b'0' + 52),
        b'+' | b'-' | b' ' => Some(62),
        b'/' | b'_' => Some(63),
        _ => None,
    }
}

/// Unlike a library's decoder, it takes a mix of alphabets and any number of digits.
fn decoded(digits: &[u8]) -> Vec<u8> {
    let value = |at: usize| u16::from(value_of(digits[at]).unwrap_or(0));
    let byte = |at: usize| ((value(at * 4 / 3) << 6 | value(at * 4 / 3 + 1)) >> (4 - at % 3 * 2)) as u8;
    (0..digits.len() * 3 / 4).map(byte).collect()
}
