//! A text that is made of a source's own parts and of printed ones, with a map back to that source.

use std::ops::Range;

use oxc::codegen::CodegenReturn;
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

    pub fn add(&mut self, printed: CodegenReturn<'_>) {
        for it in printed.map.expect("a source map was asked for").get_tokens() {
            self.map((it.get_dst_line(), it.get_dst_col()), (it.get_src_line(), it.get_src_col()));
        }
        self.append(&printed.code);
    }

    pub fn finish(self, name: &str) -> String {
        let map =
            SourceMap::new(None, Vec::new(), None, vec![name.into()], Vec::new(), self.tokens.into(), None);
        format!("{}//# sourceMappingURL={}\n", self.text, map.to_data_url())
    }

    fn map(&mut self, (line, column): Place, from: Place) {
        self.tokens.push(Token::new(self.line + line, column, from.0, from.1, Some(0), None));
    }

    fn append(&mut self, part: &str) {
        self.line += Places::of(part).at(part.len() as u32).0 + 1;
        self.text.extend([part, "\n"]);
    }
}
