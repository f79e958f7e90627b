//! Keys: the space's hash, its name, the tag of a family of rows, and the row's own key.

use std::marker::PhantomData;

use smallvec::SmallVec;
use tidewell_model::event::EventId;
use tidewell_model::storage::{Period, Table};
use tidewell_model::{CodeHash, DocId, Leadership, Name, SpaceHash, Text};

/// The rows of one kind in a space: each a `Row`, under a `Key`. Only the [part](crate::part) `Owner` writes them.
pub struct Family<Key, Row, Owner> {
    pub table: Table,
    pub tag: u8,
    /// What errors call such a row.
    pub kind: &'static str,
    types: PhantomData<fn(Key, Owner) -> Row>,
}

impl<Key, Row, Owner> Family<Key, Row, Owner> {
    pub(super) const fn new(table: Table, tag: u8, kind: &'static str) -> Self {
        Self { table, tag, kind, types: PhantomData }
    }

    /// What tells its rows from all others of their space.
    pub const fn place(&self) -> (Table, u8) {
        (self.table, self.tag)
    }

    /// A row's own key, if it is of this family. `key` is what follows its space's name.
    pub fn own_key<'a>(&self, table: Table, key: &'a [u8]) -> Option<&'a [u8]> {
        key.strip_prefix(&[self.tag]).filter(|_| table == self.table)
    }
}

/// What all of a space's keys start with, and the whole key of its header.
#[derive(Clone, Debug)]
pub struct SpacePrefix(SmallVec<[u8; 40]>);

impl SpacePrefix {
    pub fn of(space: &Name) -> Self {
        let mut bytes = space.space_hash().to_be_bytes().to_vec();
        space.write(&mut bytes);
        Self(SmallVec::from_slice(&bytes))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// `part` is a row's key, or the start of several.
    pub fn key(&self, tag: u8, part: &impl KeyPart) -> Vec<u8> {
        let mut key = Vec::with_capacity(self.0.len() + 1 + part.size());
        self.write_key(tag, part, &mut key);
        key
    }

    pub fn write_key(&self, tag: u8, part: &impl KeyPart, key: &mut Vec<u8>) {
        key.extend_from_slice(&self.0);
        key.push(tag);
        part.write(key);
    }
}

pub fn space_of_header_key(key: &[u8]) -> Option<Name> {
    name_in(key.get(size_of::<SpaceHash>()..)?)
}

/// The name that a row's key consists of.
pub fn name_in(key: &[u8]) -> Option<Name> {
    Name::stored(str::from_utf8(key.strip_suffix(&[0])?).ok()?).ok()
}

/// The number that a row's key starts with.
pub fn number_in(key: &[u8]) -> Option<u64> {
    key.first_chunk().copied().map(u64::from_be_bytes)
}

/// The two numbers that a row's key consists of.
pub fn pair_in(key: &[u8]) -> Option<(u64, u64)> {
    number_in(key).zip(key.get(size_of::<u64>()..).and_then(number_in))
}

/// The first key after all those that start with `prefix`, which must hold a byte below 255.
pub fn successor(mut prefix: Vec<u8>) -> Vec<u8> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("a space's name is ASCII");
    prefix.truncate(last + 1);
    prefix[last] += 1;
    prefix
}

/// Part of a key, written so that byte order is the value's order.
pub trait KeyPart {
    fn size(&self) -> usize;
    fn write(&self, key: &mut Vec<u8>);
}

/// Parts that are written as they are. One whose length varies must come last.
macro_rules! plain_key_part {
    ($type:ty, |$value:ident| $bytes:expr) => {
        impl KeyPart for $type {
            fn size(&self) -> usize {
                let $value = self;
                $bytes.len()
            }
            fn write(&self, key: &mut Vec<u8>) {
                let $value = self;
                key.extend_from_slice(&$bytes[..]);
            }
        }
    };
}

plain_key_part!((), |_unit| b"");
plain_key_part!(u8, |byte| [*byte]);
plain_key_part!(u16, |number| number.to_be_bytes());
plain_key_part!(u64, |number| number.to_be_bytes());
plain_key_part!(Period, |period| period.0);
plain_key_part!([u8; 16], |digest| digest);
plain_key_part!(CodeHash, |hash| hash.0);
// Nothing for `NONE`, so the keys of format 1 stand.
plain_key_part!(Leadership, |it| if *it == Leadership::NONE { &[] } else { it.bytes() });
plain_key_part!(DocId, |id| id.as_bytes());
plain_key_part!(Text, |text| text.as_bytes());
plain_key_part!(&[u8], |bytes| bytes);

/// No name holds a zero byte, so one ends it.
impl KeyPart for Name {
    fn size(&self) -> usize {
        self.len() + 1
    }

    fn write(&self, key: &mut Vec<u8>) {
        key.extend_from_slice(self.as_bytes());
        key.push(0);
    }
}

/// A local id is written without its space, so check that first.
impl KeyPart for EventId {
    fn size(&self) -> usize {
        match self {
            Self::Local { seq, leadership, .. } => 1 + seq.size() + leadership.size(),
            Self::Effect { source, target, place } => {
                source.size() + target.size() + (place.number, place.leadership).size()
            }
        }
    }

    fn write(&self, key: &mut Vec<u8>) {
        match self {
            Self::Local { seq, leadership, .. } => (0u8, (*seq, *leadership)).write(key),
            Self::Effect { source, target, place } => {
                source.write(key);
                target.write(key);
                (place.number, place.leadership).write(key);
            }
        }
    }
}

/// An event's id among the rows of one space, which leaves out that space's name and a number's leading zeros.
/// A local id is written without its space, so check that first.
pub struct ShortId<'a> {
    /// An effect's source and target.
    names: Option<[&'a str; 2]>,
    number: u64,
    leadership: Leadership,
}

impl<'a> ShortId<'a> {
    pub fn new(id: &'a EventId, own: &Name) -> Self {
        match id {
            &EventId::Local { seq, leadership, .. } => Self { names: None, number: seq, leadership },
            EventId::Effect { source, target, place } => {
                let names = [source, target].map(|name| if name == own { "" } else { name.as_str() });
                Self { names: Some(names), number: place.number, leadership: place.leadership }
            }
        }
    }

    /// From 1 to 8, with which no effect's id begins.
    fn number_bytes(&self) -> usize {
        self.number.max(1).ilog2() as usize / 8 + 1
    }
}

impl KeyPart for ShortId<'_> {
    fn size(&self) -> usize {
        let names = self.names.map_or(0, |[source, target]| source.len() + target.len() + 2);
        names + 1 + self.number_bytes() + self.leadership.bytes().len()
    }

    fn write(&self, key: &mut Vec<u8>) {
        for name in self.names.into_iter().flatten() {
            key.extend_from_slice(name.as_bytes());
            key.push(0);
        }
        key.push(self.number_bytes() as u8);
        key.extend_from_slice(&self.number.to_be_bytes()[size_of::<u64>() - self.number_bytes()..]);
        key.extend_from_slice(self.leadership.bytes());
    }
}

impl<First: KeyPart, Second: KeyPart> KeyPart for (First, Second) {
    fn size(&self) -> usize {
        self.0.size() + self.1.size()
    }

    fn write(&self, key: &mut Vec<u8>) {
        self.0.write(key);
        self.1.write(key);
    }
}
