//! Takes secrets out of a text that comes in parts. Its end is held back for as long as more could make a secret of it.

use std::ops::Bound::{Excluded, Unbounded};

use tidewell_model::limits::PAYLOAD_BYTES;
use tidewell_model::request::Secret;

use super::escapes::{LAYERS, Reading, readings};
use super::{MASK, Search};

/// So much of what has been passed on is kept, since it decides where an escape begins.
const CONTEXT_BYTES: usize = 256;

pub struct PartRedactor {
    search: Search,
    /// The first `passed` bytes are context.
    text: String,
    passed: usize,
    ends_in_mask: bool,
}

impl PartRedactor {
    pub(crate) fn new(secrets: &[Secret]) -> Self {
        Self { search: Search::new(secrets, usize::MAX), text: String::new(), passed: 0, ends_in_mask: false }
    }

    /// Gives what may be shown now, or `None` if too much would have to be held back. A server can make it take seconds.
    pub fn pass(&mut self, part: &str, is_last: bool) -> Option<String> {
        self.text += part;
        let (text, mut shown) = (&self.text, String::new());
        let open = (!is_last).then(|| self.search.open_from(Reading::of(text), false)).flatten();
        let open = open.unwrap_or(text.len());
        let mut found = self.search.find_in(readings(text));
        found.sort_by_key(|range| range.start);
        for range in found.into_iter().take_while(|range| range.start < open) {
            if range.end > self.passed {
                if range.start > self.passed || !self.ends_in_mask {
                    shown.extend([&text[self.passed..range.start.max(self.passed)], MASK]);
                }
                (self.passed, self.ends_in_mask) = (range.end, true);
            }
        }
        if open > self.passed {
            shown += &text[self.passed..open];
            (self.passed, self.ends_in_mask) = (open, false);
        }
        let (held, spent) = (text.len() - open, text.floor_char_boundary(open.saturating_sub(CONTEXT_BYTES)));
        (self.text, self.passed) = (text[spent..].into(), self.passed - spent);
        (held <= PAYLOAD_BYTES).then_some(shown)
    }
}

impl Search {
    /// The first byte of the original that may belong to a secret whose end is yet to come.
    fn open_from(&self, mut reading: Reading, is_in_base64: bool) -> Option<usize> {
        let mut starts = Vec::new();
        for layer in 0..=LAYERS {
            starts.extend(self.start_of_a_form(&reading.text).map(|at| reading.start_of(at)));
            if !is_in_base64 {
                starts.extend(self.passages.open_from(&reading, |passage| self.open_from(passage, true)));
            }
            let Some((next, unfinished)) = (layer < LAYERS).then(|| reading.unescaped_so_far()).flatten()
            else {
                break;
            };
            starts.extend(unfinished);
            reading = next;
        }
        starts.into_iter().min()
    }

    /// That of the longest end of the text with which a longer form begins.
    fn start_of_a_form(&self, text: &str) -> Option<usize> {
        let longest = self.forms.iter().map(String::len).max()?;
        (text.len().saturating_sub(longest)..text.len()).find(|&at| {
            text.get(at..).is_some_and(|end| {
                let mut later = self.forms.range::<str, _>((Excluded(end), Unbounded));
                later.next().is_some_and(|form| form.starts_with(end))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use base64::prelude::*;

    use super::*;
    use crate::redaction::Redactor;

    const TOKEN: &str = "sk-é/\"<7>&😀 x9";

    fn secrets() -> Vec<Secret> {
        vec![Secret(format!("Bearer {TOKEN}")), Secret("abab".into())]
    }

    fn in_parts(parts: &[&str]) -> Vec<String> {
        let mut redactor = PartRedactor::new(&secrets());
        let mut shown = Vec::from_iter(parts.iter().map(|part| redactor.pass(part, false).unwrap()));
        shown.push(redactor.pass("", true).unwrap());
        shown
    }

    fn spellings() -> Vec<String> {
        let percent = |text: &str| String::from_iter(text.bytes().map(|byte| format!("%{byte:02X}")));
        let json = |text: &str| String::from_iter(text.encode_utf16().map(|unit| format!("\\u{unit:04x}")));
        let html = |text: &str| String::from_iter(text.chars().map(|it| format!("&#{};", u32::from(it))));
        let mut all = vec![TOKEN.into(), "abababab".into(), hex::encode(TOKEN), TOKEN.replace("<", "\r\n<")];
        all.extend([
            percent(TOKEN),
            json(TOKEN),
            html(TOKEN),
            percent(&json(TOKEN)),
            json(&percent(&html(TOKEN))),
        ]);
        for inner in [TOKEN.into(), json(TOKEN), percent(TOKEN)] {
            let digits =
                ["", "{", "{{"].map(|before| BASE64_STANDARD.encode(format!("{before}{inner}}}}}}}")));
            all.extend([percent(&digits[1]), format!("{}\n{}", &digits[2][..9], &digits[2][9..])]);
            all.extend(digits);
        }
        all
    }

    #[test]
    fn a_secret_in_any_spelling_is_hidden_wherever_the_text_is_cut() {
        for spelling in spellings() {
            let text = format!("data: \\\\ {spelling}.\n\nand {spelling}");
            let whole = Redactor::new(secrets()).redact(text.clone());
            assert_eq!(whole.matches(MASK).count(), 2, "{text}");
            for (at, _) in text.char_indices() {
                assert_eq!(in_parts(&[&text[..at], &text[at..]]).concat(), whole, "{text} at {at}");
            }
            assert_eq!(in_parts(&Vec::from_iter(text.split_inclusive(|_| true))).concat(), whole, "{text}");
        }
    }

    #[test]
    fn any_text_in_parts_reads_as_it_does_whole() {
        let mut pieces = spellings();
        pieces.extend(
            ["\\", "%", "&", "\n", "a", "b", " ", "s", "k-", "é", "%2", "\\u00", "."].map(String::from),
        );
        bolero::check!().with_type::<(Vec<u8>, u8)>().for_each(|(picks, size)| {
            let text =
                String::from_iter(picks.iter().take(8).map(|it| &*pieces[usize::from(*it) % pieces.len()]));
            let parts = Vec::from_iter(text.chars());
            let parts = Vec::from_iter(parts.chunks(usize::from(*size) + 1).map(String::from_iter));
            let shown = in_parts(&Vec::from_iter(parts.iter().map(String::as_str)));
            assert_eq!(shown.concat(), Redactor::new(secrets()).redact(text));
        });
    }

    #[test]
    fn an_event_of_json_is_not_held_back() {
        let events = ["data: {\"text\":\"Bear\"}\n\n", "{\"text\":\"50% &\\n\"}\n"];
        assert_eq!(in_parts(&events), [events[0], events[1], ""]);
    }

    #[test]
    fn a_start_of_a_secret_is_not_held_back_without_end() {
        let mut redactor = PartRedactor::new(&secrets());
        assert_eq!(redactor.pass(".Bear", false).unwrap(), ".");
        assert_eq!(redactor.pass(&"\n".repeat(PAYLOAD_BYTES), false), None);
    }
}
