//! What has happened to spaces, as a change log stores it and as a store sends it to a gateway.
//!
//! Records lie end to end. Each says how long it is, so those of other spaces are passed over unread.

use postcard::take_from_bytes;
use serde::{Deserialize, Serialize};

use crate::compressor::Compressor;
use crate::delta::{put_bytes, put_number};
use crate::{Seq, Tenant};

/// About what a document takes in a page besides its own texts.
const DOC_WEIGHT: usize = 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// All documents that one commit wrote. One that only makes the seq leap has none.
    Commit,
    /// The space's documents are gone.
    Reset,
    /// Only in a log. The space has been restored, so its state is to be read again.
    Restored,
    /// Never in a log. Some documents as they were at the seq.
    State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject<'a> {
    pub kind: Kind,
    pub space: &'a str,
    pub tenant: Tenant,
    pub seq: Seq,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doc<'a> {
    pub id: &'a str,
    pub user: Option<&'a str>,
    /// The size of its JSON, which is 0 for a deletion.
    size: usize,
    /// That text, or its LZ4 block if they are fewer.
    bytes: &'a [u8],
}

impl<'a> Doc<'a> {
    /// `None` deletes.
    pub fn new(id: &'a str, user: Option<&'a str>, value: Option<&'a [u8]>) -> Self {
        let bytes = value.unwrap_or_default();
        Self { id, user, size: bytes.len(), bytes }
    }

    pub fn compressed(self, compressor: &'a mut Compressor) -> Self {
        Self { bytes: compressor.compress(self.bytes).unwrap_or(self.bytes), ..self }
    }

    pub fn is_deleted(&self) -> bool {
        self.size == 0
    }

    /// Appends its JSON. `None` if it is malformed.
    pub fn write_value(&self, out: &mut Vec<u8>) -> Option<()> {
        if self.bytes.len() == self.size {
            out.extend_from_slice(self.bytes);
            return Some(());
        }
        let start = out.len();
        out.resize(start + self.size, 0);
        (lz4_flex::block::decompress_into(self.bytes, &mut out[start..]).ok()? == self.size).then_some(())
    }
}

/// Appends one record.
pub struct Writer<'a> {
    out: &'a mut Vec<u8>,
    /// Where its documents begin, behind its weight and their length.
    start: usize,
    weight: usize,
    name_bytes: usize,
}

impl<'a> Writer<'a> {
    pub fn new(out: &'a mut Vec<u8>, subject: Subject<'_>) -> Self {
        postcard::to_io(&(subject, [0u8; 8]), &mut *out).expect("encoding into memory");
        Self { start: out.len(), out, weight: DOC_WEIGHT, name_bytes: subject.space.len() }
    }

    pub fn add(&mut self, doc @ Doc { id, user, size, bytes }: Doc<'_>) {
        let user = user.unwrap_or_default();
        put_bytes(self.out, id.as_bytes());
        put_bytes(self.out, user.as_bytes());
        put_number(self.out, size);
        put_bytes(self.out, bytes);
        self.weight = self.weight_with(doc);
    }

    pub fn weight_with(&self, doc: Doc<'_>) -> usize {
        self.weight + DOC_WEIGHT + self.name_bytes + doc.id.len() + doc.user.map_or(0, str::len) + doc.size
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Returns its weight.
    pub fn finish(self) -> usize {
        let numbers = [self.weight, self.out.len() - self.start].map(|it| (it as u32).to_le_bytes());
        self.out[self.start - 8..self.start].copy_from_slice(numbers.as_flattened());
        self.weight
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    pub subject: Subject<'a>,
    /// About what it takes in a page.
    pub weight: usize,
    /// All of it.
    pub encoded: &'a [u8],
    docs: &'a [u8],
}

impl<'a> Record<'a> {
    /// Ends after a `None`, which stands for a malformed one.
    pub fn all_in(bytes: &'a [u8]) -> impl Iterator<Item = Option<Self>> {
        items(bytes, |bytes| {
            let ((subject, numbers), rest) = take_from_bytes::<(_, [[u8; 4]; 2])>(bytes).ok()?;
            let [weight, length] = numbers.map(|it| u32::from_le_bytes(it) as usize);
            let (docs, rest) = rest.split_at_checked(length)?;
            Some((Self { subject, weight, encoded: &bytes[..bytes.len() - rest.len()], docs }, rest))
        })
    }

    /// Likewise.
    pub fn docs(&self) -> impl Iterator<Item = Option<Doc<'a>>> + use<'a> {
        let weight = self.weight;
        items(self.docs, move |bytes| {
            let ((id, user, size, bytes), rest) = take_from_bytes::<(_, &str, _, _)>(bytes).ok()?;
            let doc = Doc { id, user: Some(user).filter(|it| !it.is_empty()), size, bytes };
            (size <= weight).then_some((doc, rest))
        })
    }
}

fn items<'a, T>(
    mut rest: &'a [u8],
    take: impl Fn(&'a [u8]) -> Option<(T, &'a [u8])>,
) -> impl Iterator<Item = Option<T>> {
    std::iter::from_fn(move || {
        let (item, after) = take(Some(rest).filter(|it| !it.is_empty())?).unzip();
        rest = after.unwrap_or_default();
        Some(item)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_come_back_as_written_and_a_cut_one_is_malformed() {
        let (mut bytes, mut compressor, long) = (Vec::new(), Compressor::default(), "7".repeat(900));
        let subject = |kind| Subject { kind, space: "acme", tenant: 3, seq: 9 };
        let docs = [("a", Some("ada"), Some(long.as_bytes())), ("b", None, None), ("c", None, Some(b"0"))];
        let mut writer = Writer::new(&mut bytes, subject(Kind::Commit));
        for (id, user, value) in docs {
            writer.add(Doc::new(id, user, value).compressed(&mut compressor));
        }
        assert!(writer.finish() > long.len());
        Writer::new(&mut bytes, subject(Kind::Reset)).finish();
        assert!(bytes.len() < 100);

        let records = Vec::from_iter(Record::all_in(&bytes).map(Option::unwrap));
        assert_eq!(
            Vec::from_iter(records.iter().map(|it| it.subject)),
            [Kind::Commit, Kind::Reset].map(subject)
        );
        assert_eq!(records[0].docs().count(), docs.len());
        for (doc, (id, user, value)) in records[0].docs().flatten().zip(docs) {
            let mut text = Vec::new();
            doc.write_value(&mut text).unwrap();
            assert_eq!((doc.id, doc.user, (!doc.is_deleted()).then_some(&text[..])), (id, user, value));
        }
        let cut = Record::all_in(&bytes[..bytes.len() - 1]);
        assert_eq!(Vec::from_iter(cut.map(|it| it.is_some())), [true, false]);
    }
}
