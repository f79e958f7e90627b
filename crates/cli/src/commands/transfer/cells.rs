//! The types of a table's columns. A number never passes through a float, so it keeps all its digits.

use std::borrow::Cow;

use anyhow::{Result, bail};

/// How databases, R and spreadsheets write that there is no value.
const ABSENT: [&str; 7] = ["", "NULL", r"\N", "NA", "N/A", "#N/A", "NaN"];
const BOOLEANS: [&str; 2] = ["true", "false"];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Decimal {
    /// As in 1,234.5
    Point,
    /// As in 1.234,5
    Comma,
}

pub(super) enum Type {
    Text,
    Boolean,
    Number(Decimal),
}

impl Type {
    pub fn write(&self, cell: &str, json: &mut Vec<u8>) {
        let value = match self {
            Self::Text => return serde_json::to_writer(json, cell).expect("it is written to memory"),
            Self::Boolean => one_of(&BOOLEANS, cell.trim()).map(Cow::from),
            Self::Number(decimal) => number(cell.trim(), *decimal),
        };
        json.extend(value.as_deref().unwrap_or("null").as_bytes());
    }
}

/// What a column's cells have ruled out so far.
#[derive(Clone, Default)]
pub(super) struct Guess {
    values: usize,
    /// The values that are numbers with neither mark, and the first of them with its line.
    others: usize,
    first_other: Option<(usize, String)>,
    not_boolean: bool,
    /// By [`Decimal`].
    not_number: [bool; 2],
    /// The first cells with a point and with a comma, and their lines.
    marked: [Option<(usize, String)>; 2],
}

impl Guess {
    pub fn see(&mut self, cell: &str, line: usize) {
        let cell = cell.trim();
        if one_of(&ABSENT, cell).is_some() {
            return;
        }
        self.values += 1;
        self.not_boolean |= one_of(&BOOLEANS, cell).is_none();
        let fits = [Decimal::Point, Decimal::Comma].map(|decimal| number(cell, decimal).is_some());
        if fits == [false; 2] {
            (self.others, self.not_number) = (self.others + 1, [true; 2]);
            self.first_other.get_or_insert_with(|| (line, cell.into()));
            return;
        }
        for (index, mark) in ['.', ','].into_iter().enumerate() {
            self.not_number[index] |= !fits[index];
            if self.marked[index].is_none() && cell.contains(mark) {
                self.marked[index] = Some((line, cell.into()));
            }
        }
    }

    pub fn is_blank(&self) -> bool {
        self.values == 0
    }

    /// The cell that makes text of a column in which most are numbers, and its line.
    pub fn odd_one_out(&self) -> Option<&(usize, String)> {
        self.first_other.as_ref().filter(|_| 2 * self.others < self.values)
    }

    /// `usual` is the mark that the file's delimiter suggests.
    pub fn conclude(&self, name: &str, given: Option<Decimal>, usual: Decimal) -> Result<Type> {
        use Decimal::{Comma, Point};
        let fits = |decimal: Decimal| !self.not_number[decimal as usize];
        Ok(match &self.marked {
            _ if self.is_blank() => Type::Text,
            _ if !self.not_boolean => Type::Boolean,
            _ if !fits(Point) && !fits(Comma) => Type::Text,
            _ if let Some(given) = given.filter(|&given| fits(given)) => Type::Number(given),
            [None, None] => Type::Number(Point),
            [_, None] if !fits(Comma) || usual == Point && fits(Point) => Type::Number(Point),
            _ if given.is_some() => Type::Text,
            [_, Some(_)] if !fits(Point) && usual == Comma => Type::Number(Comma),
            [Some(_), Some(_)] if !fits(Comma) => Type::Number(Point),
            [Some(_), Some(_)] if !fits(Point) => Type::Number(Comma),
            // `1,234` is either of two numbers, and `1,2` may be a list.
            [_, Some((line, cell))] | [Some((line, cell)), None] => bail!(
                "line {line}: {cell:?} in the column {name:?} can be read in more than one way; \
                 add `--decimal point`, `--decimal comma` or `--text {name:?}`"
            ),
        })
    }
}

fn one_of(words: &[&'static str], cell: &str) -> Option<&'static str> {
    words.iter().copied().find(|word| word.eq_ignore_ascii_case(cell))
}

/// As JSON. Codes such as `007`, `+4930123` and `12E3` are no numbers.
fn number(cell: &str, decimal: Decimal) -> Option<Cow<'_, str>> {
    const MINUS: char = '\u{2212}';
    let unsigned = cell.strip_prefix(['-', MINUS]).unwrap_or(cell);
    unsigned.bytes().next().filter(u8::is_ascii_digit)?;
    let (mark, separator) = if decimal == Decimal::Point { ('.', ',') } else { (',', '.') };
    // With plain spaces it is more likely a telephone's number.
    let separators = [separator, '\u{a0}', '\u{202f}'];
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let (mantissa, exponent) = cut(unsigned, &['e', 'E']);
    let (whole, fraction) = cut(mantissa, &[mark]);
    let (first, thousands) = cut(whole, &separators);
    let is_group = |group: &str| group.len() == 3 && is_digits(group);
    let is_number = is_digits(first)
        && (whole == "0" || !first.starts_with('0'))
        && thousands.is_none_or(|rest| first.len() <= 3 && rest.split(separators).all(is_group))
        && fraction.is_none_or(is_digits)
        && exponent.is_none_or(|it| it.strip_prefix(['+', '-']).is_some_and(is_digits));
    is_number.then(|| match thousands.is_some() || cell.contains([',', MINUS]) {
        true => cell.replace(separators, "").replace(mark, ".").replace(MINUS, "-").into(),
        false => cell.into(),
    })
}

fn cut<'a>(text: &'a str, marks: &[char]) -> (&'a str, Option<&'a str>) {
    text.split_once(marks).map_or((text, None), |(before, after)| (before, Some(after)))
}
