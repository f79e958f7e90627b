//! Reads the arguments of a call from the guest's tape, and renders values as compact JSON.
//! Whatever the tape holds, the result is valid JSON within its bounds, or an error.

use std::borrow::Cow;

use serde::de::IgnoredAny;
use tidewell_model::ids::excerpt;
use tidewell_model::{EventErrorCode, Json};

use super::{MAX_EXACT_INTEGER, Views, number};
use crate::abi::{Tag, VALUE_NESTING};
use crate::calls::Refusal;

/// What a value is for, to name it in errors, and how large its text may be.
#[derive(Clone, Copy)]
pub struct Bound<'a> {
    pub what: &'a dyn std::fmt::Display,
    pub max_bytes: usize,
}

/// Those that the program left out read as `undefined`.
pub struct Arguments<'a> {
    tape: &'a [u8],
}

#[derive(Clone, Copy)]
enum Item<'a> {
    Int(i32),
    Float(f64),
    BigInt(&'a [u8]),
    Spelt(&'a [u8]),
    Text(Units<'a>),
    View(u32),
    /// One that has no more to it than its tag.
    Mark(Tag),
}

#[derive(Clone, Copy)]
enum Units<'a> {
    Latin1(&'a [u8]),
    Utf16(&'a [u8]),
}

impl<'a> Units<'a> {
    /// `None` if it holds a lone surrogate.
    fn decode(self) -> Option<Cow<'a, str>> {
        match self {
            Self::Latin1(bytes) if bytes.is_ascii() => str::from_utf8(bytes).ok().map(Cow::Borrowed),
            Self::Latin1(bytes) => Some(bytes.iter().map(|&byte| char::from(byte)).collect()),
            Self::Utf16(bytes) => {
                let units = bytes.as_chunks().0.iter().map(|pair| u16::from_le_bytes(*pair));
                char::decode_utf16(units).map(Result::ok).collect()
            }
        }
    }
}

impl<'a> Arguments<'a> {
    pub fn new(tape: &'a [u8]) -> Self {
        Self { tape }
    }

    /// Reads the next argument with `read`, unless it is `undefined` or `null`.
    pub fn optional<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, Refusal>,
    ) -> Result<Option<T>, Refusal> {
        if self.skip(Tag::Null) || self.skip(Tag::Undefined) || self.tape.is_empty() {
            return Ok(None);
        }
        read(self).map(Some)
    }

    /// Steps over the next item if it is only this tag.
    pub fn skip(&mut self, tag: Tag) -> bool {
        self.tape.strip_prefix(&[tag as u8]).map(|rest| self.tape = rest).is_some()
    }

    pub fn is_string(&self) -> bool {
        matches!(Self { tape: self.tape }.item(), Some(Item::Text(_)))
    }

    pub fn string(&mut self, what: &str) -> Result<Cow<'a, str>, Refusal> {
        match self.item() {
            Some(Item::Text(units)) => units.decode().ok_or_else(|| {
                Refusal::fail(EventErrorCode::InvalidValue, format!("{what} holds a lone surrogate"))
            }),
            _ => Err(Refusal::Misuse(format!("{what} must be a string"))),
        }
    }

    /// A number from 0 to 2^53.
    pub fn amount(&mut self, what: &str) -> Result<f64, Refusal> {
        let number = match self.item() {
            Some(Item::Int(number)) => f64::from(number),
            Some(Item::Float(number)) => number,
            Some(Item::Spelt(text)) => String::from_utf8_lossy(text).parse().unwrap_or(f64::NAN),
            _ => f64::NAN,
        };
        let is_valid = (0.0..=MAX_EXACT_INTEGER as f64).contains(&number);
        is_valid
            .then_some(number)
            .ok_or_else(|| Refusal::Misuse(format!("{what} must be a number, 0 or more")))
    }

    pub fn array<T>(
        &mut self,
        what: &str,
        mut read: impl FnMut(&mut Self) -> Result<T, Refusal>,
    ) -> Result<Vec<T>, Refusal> {
        if !self.skip(Tag::Array) {
            return Err(Refusal::Misuse(format!("{what} must be an array")));
        }
        let mut items = Vec::new();
        while !self.skip(Tag::End) {
            items.push(read(self)?);
        }
        Ok(items)
    }

    /// `None` for `undefined`, a function or a symbol.
    pub fn json(&mut self, bound: Bound<'_>, views: &Views) -> Result<Option<Json>, Refusal> {
        if self.tape.is_empty() || self.skip(Tag::Undefined) {
            return Ok(None);
        }
        let out = Vec::with_capacity(self.tape.len().min(bound.max_bytes));
        let mut renderer = Renderer { arguments: self, views, out, max_bytes: bound.max_bytes };
        match renderer.value(0) {
            // The text may be kept for long, so it gives back the room that it does not need.
            Ok(()) => Ok(Some(Json::from_compact(renderer.out.into_boxed_slice()))),
            Err(flaw) => Err(flaw.refusal(bound)),
        }
    }

    #[inline(always)]
    fn item(&mut self) -> Option<Item<'a>> {
        let [tag] = self.bytes()?;
        Some(match Tag::from_number(tag.into())? {
            Tag::Int => Item::Int(i32::from_le_bytes(self.bytes()?)),
            Tag::Float => Item::Float(f64::from_le_bytes(self.bytes()?)),
            Tag::View => Item::View(u32::from_le_bytes(self.bytes()?)),
            Tag::BigInt => Item::BigInt(self.counted()?),
            Tag::Spelt => Item::Spelt(self.counted()?),
            Tag::Latin1 => Item::Text(Units::Latin1(self.counted()?)),
            Tag::Utf16 => Item::Text(Units::Utf16(self.counted()?)),
            other => Item::Mark(other),
        })
    }

    fn bytes<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (bytes, rest) = self.tape.split_first_chunk()?;
        self.tape = rest;
        Some(*bytes)
    }

    fn counted(&mut self) -> Option<&'a [u8]> {
        let length = u32::from_le_bytes(self.bytes()?) as usize;
        self.tape.split_off(..length)
    }
}

/// Why a value was refused. Its path is put together as the error travels outwards.
enum Flaw {
    NotJson { found: String, path: String },
    TooDeep,
    TooLarge,
}

impl Flaw {
    #[cold]
    fn not_json(found: impl Into<String>) -> Box<Self> {
        Box::new(Self::NotJson { found: found.into(), path: String::new() })
    }

    #[cold]
    fn within(mut self: Box<Self>, step: impl std::fmt::Display) -> Box<Self> {
        if let Self::NotJson { path, .. } = &mut *self {
            *path = format!("{step}{path}");
        }
        self
    }

    fn refusal(self, Bound { what, max_bytes }: Bound<'_>) -> Refusal {
        use EventErrorCode::{InvalidValue, LimitExceeded};
        match self {
            Self::NotJson { found, path } => {
                Refusal::fail(InvalidValue, format!("{what} is not valid JSON: it has {found} at ${path}"))
            }
            Self::TooDeep => Refusal::fail(
                LimitExceeded,
                format!("{what} is nested deeper than the limit of {VALUE_NESTING}"),
            ),
            Self::TooLarge => {
                Refusal::fail(LimitExceeded, format!("{what} is larger than the limit of {max_bytes} bytes"))
            }
        }
    }
}

struct Renderer<'r, 'a> {
    arguments: &'r mut Arguments<'a>,
    views: &'r Views,
    out: Vec<u8>,
    max_bytes: usize,
}

type Rendered = Result<(), Box<Flaw>>;

impl Renderer<'_, '_> {
    fn value(&mut self, depth: usize) -> Rendered {
        match self.arguments.item() {
            Some(Item::Text(units)) => self.string(units)?,
            Some(Item::Int(number)) => {
                self.out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes())
            }
            Some(Item::Float(number)) => self.float(number)?,
            Some(Item::View(number)) => self.view(number, depth)?,
            Some(Item::BigInt(text) | Item::Spelt(text)) if is_number(text) => {
                self.out.extend_from_slice(text)
            }
            Some(Item::Mark(Tag::RawJson)) => self.raw_json()?,
            Some(Item::Mark(Tag::Null | Tag::Undefined)) => self.out.extend(b"null"),
            Some(Item::Mark(Tag::True)) => self.out.extend(b"true"),
            Some(Item::Mark(Tag::False)) => self.out.extend(b"false"),
            Some(Item::Mark(Tag::Array)) if depth < VALUE_NESTING => self.array(depth)?,
            Some(Item::Mark(Tag::Object)) if depth < VALUE_NESTING => self.object(depth)?,
            Some(Item::Mark(Tag::TooDeep)) => return Err(Box::new(Flaw::TooDeep)),
            Some(Item::Mark(Tag::Cycle)) => return Err(Flaw::not_json("a cycle")),
            Some(Item::Mark(Tag::Opaque)) => {
                let class = self.arguments.string("").unwrap_or_default();
                return Err(Flaw::not_json(format!("a {}", excerpt(&class))));
            }
            _ => return Err(Flaw::not_json("an unknown value")),
        }
        if self.out.len() > self.max_bytes { Err(Box::new(Flaw::TooLarge)) } else { Ok(()) }
    }

    fn view(&mut self, number: u32, depth: usize) -> Rendered {
        let view = self.views.get(number as usize).ok_or_else(|| Flaw::not_json("an unknown view"))?;
        if depth + view.nesting > VALUE_NESTING {
            return Err(Box::new(Flaw::TooDeep));
        }
        // With room for what follows, so that a few more fields do not move all of this again.
        self.out.reserve(view.text.len() + self.arguments.tape.len());
        self.out.extend_from_slice(&view.text);
        Ok(())
    }

    fn array(&mut self, depth: usize) -> Rendered {
        self.out.push(b'[');
        let mut index = 0;
        while !self.arguments.skip(Tag::End) {
            if index > 0 {
                self.out.push(b',');
            }
            self.value(depth + 1).map_err(|flaw| flaw.within(format_args!("[{index}]")))?;
            index += 1;
        }
        self.out.push(b']');
        Ok(())
    }

    fn object(&mut self, depth: usize) -> Rendered {
        self.out.push(b'{');
        let empty = self.out.len();
        while !self.arguments.skip(Tag::End) {
            let Some(Item::Text(key)) = self.arguments.item() else {
                return Err(Flaw::not_json("an unknown key"));
            };
            if self.arguments.skip(Tag::Undefined) {
                continue;
            }
            if self.out.len() > empty {
                self.out.push(b',');
            }
            self.string(key)?;
            self.out.push(b':');
            self.value(depth + 1).map_err(|flaw| flaw.within(path_step(key)))?;
        }
        self.out.push(b'}');
        Ok(())
    }

    #[inline(always)]
    fn string(&mut self, units: Units<'_>) -> Rendered {
        let is_special = |byte: u8| (byte as i8) < 0x20 || byte == b'"' || byte == b'\\';
        match units {
            Units::Latin1(bytes) if !bytes.iter().fold(false, |any, &byte| any | is_special(byte)) => {
                self.out.push(b'"');
                self.out.extend_from_slice(bytes);
                self.out.push(b'"');
                Ok(())
            }
            _ => self.escaped_string(units),
        }
    }

    fn escaped_string(&mut self, units: Units<'_>) -> Rendered {
        let (Units::Latin1(bytes) | Units::Utf16(bytes)) = units;
        if bytes.len() / 2 > self.max_bytes {
            return Err(Box::new(Flaw::TooLarge));
        }
        let text = units.decode().ok_or_else(|| Flaw::not_json("a lone surrogate"))?;
        serde_json::to_writer(&mut self.out, &text).expect("writing to a vector succeeds");
        Ok(())
    }

    fn float(&mut self, value: f64) -> Rendered {
        if !value.is_finite() {
            return Err(Flaw::not_json(ryu_js::Buffer::new().format(value)));
        }
        number::write(value, &mut self.out);
        Ok(())
    }

    /// The engine has checked the text, but lets a lone surrogate through.
    #[cold]
    fn raw_json(&mut self) -> Rendered {
        let text =
            self.arguments.string("").ok().filter(|text| !text.contains(['[', '{']) || text.starts_with('"'));
        let json = text.and_then(|text| Json::parse(text.as_bytes(), "", usize::MAX).ok());
        self.out.extend_from_slice(json.ok_or_else(|| Flaw::not_json("a lone surrogate"))?.as_bytes());
        Ok(())
    }
}

fn is_number(text: &[u8]) -> bool {
    text.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E'))
        && serde_json::from_slice::<IgnoredAny>(text).is_ok()
}

fn path_step(key: Units<'_>) -> String {
    let key = key.decode().unwrap_or_default();
    let key = excerpt(&key);
    let is_word =
        key.starts_with(char::is_alphabetic) && key.chars().all(|it| it.is_alphanumeric() || it == '_');
    if is_word { format!(".{key}") } else { format!("[{key:?}]") }
}
