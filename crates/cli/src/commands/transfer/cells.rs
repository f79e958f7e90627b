//! The types of a table's columns. A number never passes through a float, so it keeps all its digits.

use std::borrow::Cow;
use std::net::Ipv4Addr;

/// How databases, R and spreadsheets write that there is no value.
const ABSENT: [&str; 7] = ["NULL", "null", r"\N", "N/A", "#N/A", "NaN", "nan"];
/// These, and the others in another case, mean that only among numbers or booleans.
const ABSENT_OR_NAME: [&str; 2] = ["NA", "None"];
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
    Null,
    Boolean,
    Number(Decimal),
}

impl Type {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Text => "text",
            Self::Null => "null",
            Self::Boolean => "boolean",
            Self::Number(_) => "number",
        }
    }

    pub fn write(&self, cell: &str, json: &mut Vec<u8>) {
        let value = match self {
            Self::Text => return serde_json::to_writer(json, cell).expect("it is written to memory"),
            Self::Null => None,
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
    not_boolean: Misfits,
    /// With either mark.
    not_number: Misfits,
    /// By [`Decimal`].
    not_with_mark: [bool; 2],
    not_address: bool,
    /// The first cells with a point and with a comma.
    marked: [Option<Cell>; 2],
    /// The first cell that says in some word that there is no value, and the first whose word may also be a name.
    absent: Option<Cell>,
    absent_or_name: Option<Cell>,
}

/// Its line and its text.
pub(super) type Cell = (usize, String);

#[derive(Clone, Default)]
struct Misfits {
    count: usize,
    first: Option<Cell>,
}

impl Guess {
    pub fn see(&mut self, cell: &str, line: usize) {
        let cell = cell.trim();
        let note = |first: &mut Option<Cell>, applies: bool| {
            if applies && first.is_none() {
                *first = Some((line, cell.into()));
            }
        };
        if cell.is_empty() {
            return;
        }
        if one_of(&ABSENT, cell).or(one_of(&ABSENT_OR_NAME, cell)).is_some() {
            note(&mut self.absent, true);
            return note(&mut self.absent_or_name, !ABSENT.contains(&cell));
        }
        self.values += 1;
        self.not_address = self.not_address || cell.parse::<Ipv4Addr>().is_err();
        let fits = [Decimal::Point, Decimal::Comma].map(|decimal| number(cell, decimal).is_some());
        let is_boolean = one_of(&BOOLEANS, cell).is_some();
        for (misfits, fits) in
            [(&mut self.not_boolean, is_boolean), (&mut self.not_number, fits != [false; 2])]
        {
            misfits.count += usize::from(!fits);
            note(&mut misfits.first, !fits);
        }
        for (index, mark) in ['.', ','].into_iter().enumerate() {
            self.not_with_mark[index] |= !fits[index];
            note(&mut self.marked[index], cell.contains(mark));
        }
    }

    pub fn is_blank(&self) -> bool {
        self.values == 0
    }

    pub fn has_word_for_null(&self) -> bool {
        self.absent.is_some()
    }

    /// The cell that makes text of a column that looks like something else, and what is odd about it.
    pub fn odd_one_out(&self) -> Option<(&Cell, &'static str)> {
        if self.is_blank() {
            return self.absent_or_name.as_ref().map(|cell| (cell, "may be a name"));
        }
        [(&self.not_number, "is no number"), (&self.not_boolean, "is neither true nor false")]
            .into_iter()
            .filter(|(misfits, _)| 2 * misfits.count < self.values)
            .find_map(|(misfits, why)| Some((misfits.first.as_ref()?, why)))
    }

    fn fits(&self, decimal: Decimal) -> bool {
        self.not_address && !self.not_with_mark[decimal as usize]
    }

    /// The decimal mark that this column proves. `1,2` may be a list, unless semicolons part the cells.
    pub fn shown_mark(&self, has_semicolons: bool) -> Option<Decimal> {
        let [has_point, has_comma] = self.marked.each_ref().map(Option::is_some);
        match (self.fits(Decimal::Point), self.fits(Decimal::Comma)) {
            (true, false) if has_point => Some(Decimal::Point),
            (false, true) if has_comma && (has_point || has_semicolons) => Some(Decimal::Comma),
            _ => None,
        }
    }

    /// Its type, or a cell that leaves a doubt.
    pub fn conclude(&self, file: Notation) -> Result<Type, &Cell> {
        let [point, comma] = &self.marked;
        let is_settled = |&mark: &Decimal| {
            file.is_given
                || self.shown_mark(file.has_semicolons) == Some(mark)
                || mark == Decimal::Point && comma.is_none() && !file.has_semicolons
        };
        match comma.as_ref().or(point.as_ref()) {
            _ if self.is_blank() && self.absent.is_some() && self.absent_or_name.is_none() => Ok(Type::Null),
            _ if !self.not_address => Ok(Type::Text),
            _ if self.not_boolean.count == 0 => Ok(Type::Boolean),
            _ if self.not_number.count > 0 => Ok(Type::Text),
            None => Ok(Type::Number(Decimal::Point)),
            Some(cell) => {
                file.mark.filter(|&it| self.fits(it)).filter(is_settled).map(Type::Number).ok_or(cell)
            }
        }
    }
}

/// How a whole file writes its numbers.
#[derive(Clone, Copy)]
pub(super) struct Notation {
    mark: Option<Decimal>,
    is_given: bool,
    /// They part the cells where the comma is the decimal mark.
    has_semicolons: bool,
}

impl Notation {
    /// Unless a mark is given, there is one only if all columns that prove one agree.
    pub fn of<'a>(columns: impl Iterator<Item = &'a Guess>, given: Option<Decimal>, delimiter: u8) -> Self {
        let has_semicolons = delimiter == b';';
        let mut shown = columns.filter_map(|it| it.shown_mark(has_semicolons));
        let agreed = shown.next().filter(|&first| shown.all(|it| it == first));
        Self { mark: given.or(agreed), is_given: given.is_some(), has_semicolons }
    }
}

fn one_of(words: &[&'static str], cell: &str) -> Option<&'static str> {
    words.iter().copied().find(|word| word.eq_ignore_ascii_case(cell))
}

/// As JSON. Codes such as `007`, `+4930123` and `12E3` are no numbers.
fn number(cell: &str, decimal: Decimal) -> Option<Cow<'_, str>> {
    const MINUS: char = '\u{2212}';
    let unsigned = cell.strip_prefix(['-', MINUS]).unwrap_or(cell);
    let (mark, separator) = if decimal == Decimal::Point { ('.', ',') } else { (',', '.') };
    if unsigned.starts_with(mark) {
        let with_zero = cell.replacen(mark, &format!("0{mark}"), 1);
        return number(&with_zero, decimal).map(|it| it.into_owned().into());
    }
    unsigned.bytes().next().filter(u8::is_ascii_digit)?;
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
        && exponent
            .is_none_or(|it| it.strip_prefix(['+', '-']).or(fraction.and(Some(it))).is_some_and(is_digits));
    is_number.then(|| match thousands.is_some() || cell.contains([',', MINUS]) {
        true => cell.replace(separators, "").replace(mark, ".").replace(MINUS, "-").into(),
        false => cell.into(),
    })
}

fn cut<'a>(text: &'a str, marks: &[char]) -> (&'a str, Option<&'a str>) {
    text.split_once(marks).map_or((text, None), |(before, after)| (before, Some(after)))
}
