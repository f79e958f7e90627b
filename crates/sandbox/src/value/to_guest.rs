//! Writes the tape from which the guest builds a value.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

use super::scan::{container_end, string_end};
use super::views::{MIN_ELEMENT_BYTES, MIN_LAZY_ARRAY_BYTES, MIN_VIEW_BYTES, View, Views};
use super::{MAX_EXACT_INTEGER, number};
use crate::abi::{SHAPE_SLOTS, Tag, VALUE_NESTING};

/// The system wraps users' values, as in a reply's `{ context, result }`.
const MAX_DEPTH: usize = VALUE_NESTING + 8;

/// A part of a long reply ends with the document that takes it beyond this.
const PART_BYTES: usize = 8 << 10;

/// After this many small objects in a row, the rest of an array is not measured.
const SMALL_ELEMENTS: usize = 8;

/// A document among many. With its id it is shown as `{ id, value }`.
pub struct Listed<'t> {
    pub id: Option<&'t str>,
    pub text: Option<&'t Bytes>,
}

/// A reply to the guest: values, then containers that take them in, until one value is left.
pub struct Reply<'a> {
    tape: &'a mut Vec<u8>,
    /// How many values the guest holds at this point of the tape, and the most that it has held.
    held: usize,
    most_held: usize,
    is_partial: bool,
}

impl<'a> Reply<'a> {
    pub fn new(tape: &'a mut Vec<u8>) -> Self {
        tape.clear();
        tape.extend([0; 4]);
        Self { tape, held: 0, most_held: 0, is_partial: false }
    }

    /// `last` is `End` or `Throw`. A reply without a value leaves an empty tape.
    pub fn close(self, last: Tag) {
        if self.held == 0 {
            return self.tape.clear();
        }
        self.tape.push(if self.is_partial { Tag::More } else { last } as u8);
        self.tape[..4].copy_from_slice(&(self.most_held as u32).to_le_bytes());
    }

    pub fn undefined(&mut self) {
        self.tape.push(Tag::Undefined as u8);
        self.replace(0);
    }

    pub fn int(&mut self, value: i32) {
        self.counted(Tag::Int, value as usize);
        self.replace(0);
    }

    pub fn float(&mut self, value: f64) {
        self.tape.push(Tag::Float as u8);
        self.tape.extend(value.to_le_bytes());
        self.replace(0);
    }

    pub fn string(&mut self, text: &str) {
        self.text(if text.is_ascii() { Tag::Latin1 } else { Tag::Utf8 }, text.as_bytes());
        self.replace(0);
    }

    /// Takes in the last `count` values.
    pub fn array(&mut self, count: usize) {
        self.counted(Tag::Array, count);
        self.replace(count);
    }

    /// `None` if the text is not compact JSON, which the system never stores.
    pub fn json(&mut self, text: &Bytes, views: &mut Views) -> Option<()> {
        Parser::new(self, views, false).document(text)
    }

    /// An array of these.
    pub fn elements(&mut self, texts: &[Bytes], views: &mut Views) -> Option<()> {
        let mut parser = Parser::new(self, views, texts.len() > 1);
        texts.iter().try_for_each(|text| parser.document(text))?;
        parser.reply.array(texts.len());
        Some(())
    }

    /// Writes a part of an array of documents, of which the guest has `sent` and `rest` are to come, and
    /// returns how many it has then. Only the guest's own memory grows with the array.
    pub fn part<'t>(
        &mut self,
        sent: usize,
        mut rest: impl ExactSizeIterator<Item = Listed<'t>>,
        views: &mut Views,
    ) -> Option<usize> {
        (self.held, self.most_held) = (sent, sent);
        let mut parser = Parser::new(self, views, true);
        while parser.reply.tape.len() < PART_BYTES
            && let Some(document) = rest.next()
        {
            parser.listed(document)?;
        }
        drop(parser);
        let sent = self.held;
        self.is_partial = rest.len() > 0;
        if !self.is_partial {
            self.array(sent);
        }
        Some(sent)
    }

    /// A number that carries its text, which its double would not give back.
    fn spelt(&mut self, value: f64, text: &[u8]) {
        self.text(Tag::Spelt, text);
        self.tape.extend(value.to_le_bytes());
        self.replace(0);
    }

    fn counted(&mut self, tag: Tag, count: usize) {
        let [a, b, c, d] = (count as u32).to_le_bytes();
        self.tape.extend([tag as u8, a, b, c, d]);
    }

    fn text(&mut self, tag: Tag, bytes: &[u8]) {
        self.counted(tag, bytes.len());
        self.tape.extend_from_slice(bytes);
    }

    /// The guest now holds one new value in place of its last `count`.
    fn replace(&mut self, count: usize) {
        self.held = self.held - count + 1;
        self.most_held = self.most_held.max(self.held);
    }
}

/// A string as it stands in the text, with its quotes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Quoted<'t> {
    text: &'t [u8],
    /// ASCII without escapes.
    is_plain: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Key<'t> {
    name: Quoted<'t>,
    has_view: bool,
}

struct Parser<'r, 'a, 't> {
    reply: &'r mut Reply<'a>,
    views: &'r mut Views,
    source: &'t Bytes,
    /// Later documents may share the keys of this one's outermost object.
    is_one_of_many: bool,
    /// The text's length, until a view holds it.
    unheld_bytes: usize,
    /// Up to here the text lies in a container that was too small for a view.
    small_until: usize,
    text: &'t [u8],
    at: usize,
    /// The keys so far of all the objects that are open.
    keys: SmallVec<[Key<'t>; 32]>,
    /// The keys in each of the guest's slots, so that objects of one kind send them once.
    shapes: Vec<Vec<Key<'t>>>,
    next_slot: usize,
}

impl<'r, 'a, 't> Parser<'r, 'a, 't> {
    fn new(reply: &'r mut Reply<'a>, views: &'r mut Views, is_one_of_many: bool) -> Self {
        static NO_TEXT: Bytes = Bytes::new();
        Self {
            reply,
            views,
            source: &NO_TEXT,
            is_one_of_many,
            unheld_bytes: 0,
            small_until: 0,
            text: &[],
            at: 0,
            keys: SmallVec::new(),
            shapes: Vec::new(),
            next_slot: 0,
        }
    }

    fn document(&mut self, text: &'t Bytes) -> Option<()> {
        (self.source, self.text, self.unheld_bytes) = (text, text, text.len());
        (self.at, self.small_until) = (0, 0);
        self.value(0)?;
        (self.at == text.len()).then_some(())
    }

    fn listed(&mut self, Listed { id, text }: Listed<'t>) -> Option<()> {
        id.into_iter().for_each(|id| self.reply.string(id));
        match text {
            Some(text) => self.document(text)?,
            None => self.reply.undefined(),
        }
        if id.is_none() {
            return Some(());
        }
        let key = |text| Key { name: Quoted { text, is_plain: true }, has_view: false };
        self.keys.extend([key(br#""id""#), key(br#""value""#)]);
        self.end_object(0, 0)
    }

    fn value(&mut self, depth: usize) -> Option<()> {
        match *self.text.get(self.at)? {
            b'"' => {
                let string = self.quoted()?;
                self.write_string(string)?;
                self.reply.replace(0);
            }
            b'{' if depth < MAX_DEPTH => self.object(depth)?,
            b'[' if depth < MAX_DEPTH => {
                let is_long =
                    self.at >= self.small_until && self.text.len() - self.at >= MIN_LAZY_ARRAY_BYTES;
                let mut tries = if is_long { SMALL_ELEMENTS } else { 0 };
                let count = self.members(b']', |parser| parser.element(depth + 1, &mut tries))?;
                self.reply.array(count);
            }
            b't' => self.literal(Tag::True, "true"),
            b'f' => self.literal(Tag::False, "false"),
            b'n' => self.literal(Tag::Null, "null"),
            _ => self.number()?,
        }
        Some(())
    }

    fn literal(&mut self, tag: Tag, word: &str) {
        self.at += word.len();
        self.reply.tape.push(tag as u8);
        self.reply.replace(0);
    }

    /// Reads from an opening bracket to just after `close`, and returns the number of members.
    fn members(&mut self, close: u8, mut member: impl FnMut(&mut Self) -> Option<()>) -> Option<usize> {
        let mut count = 0;
        if self.text.get(self.at + 1) == Some(&close) {
            self.at += 1;
        }
        while *self.text.get(self.at)? != close {
            self.at += 1;
            member(self)?;
            count += 1;
        }
        self.at += 1;
        Some(count)
    }

    fn object(&mut self, depth: usize) -> Option<()> {
        let first = self.keys.len();
        self.members(b'}', |parser| {
            let name = parser.quoted()?;
            parser.at += 1;
            let has_view = parser.property(depth + 1)?;
            parser.keys.push(Key { name, has_view });
            Some(())
        })?;
        self.end_object(first, depth)
    }

    /// Makes an object of the keys from `first` on, and as many values.
    fn end_object(&mut self, first: usize, depth: usize) -> Option<()> {
        let keys = &self.keys[first..];
        let count = keys.len();
        if let Some(slot) = self.shapes.iter().position(|shape| shape == keys) {
            self.reply.tape.extend([Tag::Object as u8, slot as u8]);
        } else if has_repeats(keys) {
            self.reply.counted(Tag::LooseObject, count);
            self.write_keys(first..first + count)?;
        } else {
            let slot = self.next_slot % SHAPE_SLOTS;
            self.next_slot += 1;
            if depth > 0 || self.is_one_of_many {
                self.shapes.resize_with(self.shapes.len().max(slot + 1), Vec::new);
                keys.clone_into(&mut self.shapes[slot]);
            }
            self.reply.tape.extend([Tag::Keys as u8, slot as u8]);
            self.reply.tape.extend((count as u32).to_le_bytes());
            self.write_keys(first..first + count)?;
            self.reply.tape.extend([Tag::Object as u8, slot as u8]);
        }
        self.keys.truncate(first);
        self.reply.replace(count);
        Some(())
    }

    /// Reads a property's value, and returns whether it became a view.
    fn property(&mut self, depth: usize) -> Option<bool> {
        let start = self.at;
        let rest = self.text.get(start..)?;
        match *rest.first()? {
            _ if !self.views.has_room() => {}
            b'"' => {
                let string = self.quoted()?;
                if string.text.len() >= MIN_VIEW_BYTES {
                    return Some(self.view(Tag::View, start, 0));
                }
                self.write_string(string)?;
                self.reply.replace(0);
                return Some(false);
            }
            b'{' | b'[' if start >= self.small_until && rest.len() >= MIN_VIEW_BYTES => {
                let (end, nesting) = container_end(self.text, start)?;
                if end - start >= MIN_VIEW_BYTES {
                    self.at = end;
                    return Some(self.view(Tag::View, start, nesting));
                }
                self.small_until = end;
            }
            _ => {}
        }
        self.value(depth).map(|()| false)
    }

    /// Reads an element of an array. While there are `tries` left, a large object becomes a view.
    fn element(&mut self, depth: usize, tries: &mut usize) -> Option<()> {
        let start = self.at;
        if *tries > 0 && self.text.get(start) == Some(&b'{') && self.views.has_room() {
            let (end, nesting) = container_end(self.text, start)?;
            if end - start >= MIN_ELEMENT_BYTES {
                (self.at, *tries) = (end, SMALL_ELEMENTS);
                self.view(Tag::Element, start, nesting);
                return Some(());
            }
            (self.small_until, *tries) = (end, *tries - 1);
        }
        self.value(depth)
    }

    /// Makes a view of the text from `start` to here.
    fn view(&mut self, tag: Tag, start: usize, nesting: usize) -> bool {
        let view = View { text: self.source.slice(start..self.at), nesting };
        let number = self.views.add(view, std::mem::take(&mut self.unheld_bytes));
        self.reply.counted(tag, number);
        self.reply.replace(0);
        true
    }

    fn write_keys(&mut self, mut keys: Range<usize>) -> Option<()> {
        keys.try_for_each(|index| {
            let Key { name, has_view } = self.keys[index];
            self.reply.tape.push(has_view.into());
            self.write_string(name)
        })
    }

    fn write_string(&mut self, string: Quoted<'t>) -> Option<()> {
        let inner = &string.text[1..string.text.len() - 1];
        if string.is_plain {
            self.reply.text(Tag::Latin1, inner);
        } else if inner.contains(&b'\\') {
            self.reply.text(Tag::Utf8, serde_json::from_slice::<String>(string.text).ok()?.as_bytes());
        } else {
            self.reply.text(Tag::Utf8, inner);
        }
        Some(())
    }

    fn quoted(&mut self) -> Option<Quoted<'t>> {
        let (end, is_plain) = string_end(self.text, self.at + 1)?;
        let text = &self.text[self.at..=end];
        self.at = end + 1;
        Some(Quoted { text, is_plain })
    }

    fn number(&mut self) -> Option<()> {
        let rest = &self.text[self.at..];
        let sign = usize::from(rest[0] == b'-');
        let (mut end, mut magnitude) = (sign, 0u64);
        while let Some(digit @ b'0'..=b'9') = rest.get(end) {
            magnitude = magnitude.saturating_mul(10).saturating_add(u64::from(digit - b'0'));
            end += 1;
        }
        if end == sign {
            return None;
        } else if matches!(rest.get(end), Some(b'.' | b'e' | b'E')) {
            end += rest[end..].iter().take_while(|byte| !matches!(byte, b',' | b']' | b'}')).count();
            let value = str::from_utf8(&rest[..end]).ok()?.parse().ok()?;
            match number::is_written_as(value, &rest[..end]) {
                true => self.reply.float(value),
                false => self.reply.spelt(value, &rest[..end]),
            }
        } else if magnitude > MAX_EXACT_INTEGER {
            self.reply.text(Tag::BigInt, &rest[..end]);
            self.reply.replace(0);
        } else if let (0, Ok(small)) = (sign, i32::try_from(magnitude)) {
            self.reply.int(small);
        } else if magnitude == 0 {
            self.reply.spelt(-0.0, &rest[..end]);
        } else {
            self.reply.float(if sign == 1 { -(magnitude as f64) } else { magnitude as f64 });
        }
        self.at += end;
        Some(())
    }
}

/// Equal strings have equal text in the compact form.
fn has_repeats(keys: &[Key<'_>]) -> bool {
    if keys.len() <= 16 {
        return (1..keys.len()).any(|index| keys[..index].iter().any(|key| key.name == keys[index].name));
    }
    let mut sorted: Vec<_> = keys.iter().map(|key| key.name).collect();
    sorted.sort_unstable();
    sorted.windows(2).any(|pair| pair[0] == pair[1])
}
