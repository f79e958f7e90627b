//! A text that is made of a source's own parts and of printed ones, with a map back to that source.

use std::ops::Range;

use oxc_sourcemap::{SourceMap, Token};

use super::places::{Place, Places};

pub struct Spliced<'a> {
    source: &'a str,
    places: Places,
    text: String,
    /// Each part begins a line. This is the next one's.
    line: u32,
    tokens: Vec<Token>,
}

impl<'a> Spliced<'a> {
    pub fn new(source: &'a str) -> Self {
        Self { source, places: Places::of(source), text: String::new(), line: 0, tokens: Vec::new() }
    }

    pub fn copy(&mut self, range: Range<u32>) {
        let part = &self.source[range.start as usize..range.end as usize];
        let (own_places, mut is_in_word) = (Places::of(part), false);
        for (at, character) in part.char_indices() {
            let goes_on = is_in_word && character.is_alphanumeric();
            is_in_word = character.is_alphanumeric();
            if !goes_on && !character.is_whitespace() {
                self.map(own_places.at(at as u32), self.places.at(range.start + at as u32));
            }
        }
        // Its last statement may lack one, and the next begin with a bracket.
        self.append(&format!("{part}\n;"));
    }

    /// `origins` are places in `printed`, each with the offset in the source that it comes from.
    pub fn add(&mut self, printed: &str, origins: impl Iterator<Item = (Place, u32)>) {
        origins.for_each(|(place, offset)| self.map(place, self.places.at(offset)));
        self.append(printed);
    }

    /// The text, and its map to the source of that name.
    pub fn finish(self, name: &str) -> (String, SourceMap<'static>) {
        let sources = vec![name.to_owned().into()];
        (self.text, SourceMap::new(None, Vec::new(), None, sources, Vec::new(), self.tokens.into(), None))
    }

    fn map(&mut self, (line, column): Place, from: Place) {
        self.tokens.push(Token::new(self.line + line, column, from.0, from.1, Some(0), None));
    }

    fn append(&mut self, part: &str) {
        self.line += Places::of(part).at(part.len() as u32).0 + 1;
        self.text.extend([part, "\n"]);
    }
}
