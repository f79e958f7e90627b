//! Positions as a source map counts them.

/// A line and a column in UTF-16, both from 0.
pub type Place = (u32, u32);

pub struct Places {
    /// The offsets after line ends and wide characters. From each to the next, a byte is a column.
    marks: Vec<(u32, Place)>,
}

impl Places {
    pub fn of(text: &str) -> Self {
        let (mut marks, mut line, mut column) = (vec![(0, (0, 0))], 0, 0);
        for (at, character) in text.char_indices() {
            let end = at + character.len_utf8();
            let ends_line = matches!(character, '\n' | '\u{2028}' | '\u{2029}')
                || character == '\r' && !text[end..].starts_with('\n');
            (line, column) =
                if ends_line { (line + 1, 0) } else { (line, column + character.len_utf16() as u32) };
            if ends_line || !character.is_ascii() {
                marks.push((end as u32, (line, column)));
            }
        }
        Self { marks }
    }

    pub fn at(&self, offset: u32) -> Place {
        let (start, (line, column)) = self.marks[self.marks.partition_point(|mark| mark.0 <= offset) - 1];
        (line, column + offset - start)
    }
}
