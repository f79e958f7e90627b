//! Formatted text in the pieces that `formatToParts` gives.

use std::fmt;

use writeable::{Part, PartsWrite, Writeable};

use crate::value::Reply;

pub const LITERAL: &str = "literal";

#[derive(Clone, Default)]
pub struct Parts {
    pub list: Vec<(&'static str, String)>,
    /// The types of the parts that ICU4X is inside of, outermost first.
    open: Vec<&'static str>,
}

impl Parts {
    pub fn of(value: impl Writeable) -> Self {
        let mut parts = Self::default();
        value.write_to_parts(&mut parts).expect("writing to memory succeeds");
        parts
    }

    pub fn one(kind: &'static str, text: &str) -> Self {
        Self { list: vec![(kind, text.into())], open: Vec::new() }
    }

    pub fn push(&mut self, kind: &'static str, text: &str) {
        match self.list.last_mut() {
            Some((last, joined)) if *last == kind => joined.push_str(text),
            _ if text.is_empty() => {}
            _ => self.list.push((kind, text.into())),
        }
    }

    /// The spaces and marks of direction at either end are literals.
    pub fn push_trimmed(&mut self, kind: &'static str, text: &str) {
        let is_blank = |it: char| it.is_whitespace() || matches!(it, '\u{200e}' | '\u{200f}' | '\u{61c}');
        let (before, rest) = text.split_at(text.len() - text.trim_start_matches(is_blank).len());
        let (core, after) = rest.split_at(rest.trim_end_matches(is_blank).len());
        self.push(LITERAL, before);
        self.push(kind, core);
        self.push(LITERAL, after);
    }

    pub fn append(&mut self, other: &Self) {
        other.list.iter().for_each(|(kind, text)| self.push(kind, text));
    }

    pub fn text(&self) -> String {
        self.list.iter().map(|(_, text)| &**text).collect()
    }

    /// As an array of `[type, value]`.
    pub fn put(&self, reply: &mut Reply<'_>) {
        for (kind, text) in &self.list {
            reply.string(kind);
            reply.string(text);
            reply.array(2);
        }
        reply.array(self.list.len());
    }
}

impl fmt::Write for Parts {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        // ICU4X nests its parts, and ECMA-402 does not.
        match self.open[..] {
            [] | ["second", "decimal"] => self.push(LITERAL, text),
            ["second", "fraction"] => self.push("fractionalSecond", text),
            [sign @ ("minusSign" | "plusSign")] => self.push_trimmed(sign, text),
            ["integer", "group"] => self.push("group", text),
            [outermost, ..] => self.push(outermost, text),
        }
        Ok(())
    }
}

impl PartsWrite for Parts {
    type SubPartsWrite = Self;

    fn with_part(&mut self, part: Part, mut write: impl FnMut(&mut Self) -> fmt::Result) -> fmt::Result {
        // An empty element of a list is a part too.
        if part == icu_list::parts::ELEMENT {
            self.list.push((part.value, String::new()));
        }
        self.open.push(part.value);
        let result = write(self);
        self.open.pop();
        result
    }
}
