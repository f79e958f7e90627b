//! Typed reads of one space's rows.

use tidewell_model::Name;
use tidewell_model::program::Manifest;
use tidewell_model::storage::{Scan, Table, View};

use super::rows::{CODE, CODE_USES, Installed, PROGRAMS, UPGRADES, Upgraded};
use super::{
    Family, Header, KeyPart, Row, SpacePrefix, check_format, decode, name_in, successor, try_decode,
};
use crate::problem::{Problem, Result, absent_if_malformed};

/// Some of a family's rows, by their own keys.
#[derive(Clone, Debug, Default)]
pub struct Span {
    prefix: Vec<u8>,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
    reverse: bool,
}

fn bytes_of(part: &impl KeyPart) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(part.size() + 1);
    part.write(&mut bytes);
    bytes
}

impl Span {
    pub fn all() -> Self {
        Self::default()
    }

    pub fn under(prefix: &impl KeyPart) -> Self {
        Self { prefix: bytes_of(prefix), ..Self::all() }
    }

    pub fn from(self, first: &impl KeyPart) -> Self {
        Self { start: bytes_of(first), ..self }
    }

    pub fn after(mut self, key: Option<&impl KeyPart>) -> Self {
        if let Some(key) = key {
            self.start = bytes_of(key);
            self.start.push(0);
        }
        self
    }

    pub fn before(self, key: Option<&impl KeyPart>) -> Self {
        Self { end: key.map(bytes_of), ..self }
    }

    pub fn reversed(self, reverse: bool) -> Self {
        Self { reverse, ..self }
    }
}

#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub view: &'a dyn View,
    pub space: &'a Name,
    pub prefix: &'a SpacePrefix,
}

impl Reader<'_> {
    pub fn header(&self) -> Result<Header> {
        let Some(row) = self.view.get(Table::Spaces, self.prefix.bytes())? else {
            return Ok(Header::default());
        };
        Header::load(&row, |tag| Ok(self.view.get(Table::Spaces, &self.prefix.key(tag, &()))?))
    }

    pub fn get<K: KeyPart, R: Row, O>(&self, family: &Family<K, R, O>, key: &K) -> Result<Option<R>> {
        let bytes = self.view.get(family.table, &self.prefix.key(family.tag, key))?;
        bytes.map(|bytes| family.decode(&bytes)).transpose()
    }

    /// Also if its row is malformed.
    pub fn has<K: KeyPart, R, O>(&self, family: &Family<K, R, O>, key: &K) -> Result<bool> {
        Ok(self.view.get(family.table, &self.prefix.key(family.tag, key))?.is_some())
    }

    pub fn program(&self, name: &Name) -> Result<Option<Installed>> {
        self.get(&PROGRAMS, name)?.map(|row| Ok(row.after(self.upgrade(name)?))).transpose()
    }

    fn upgrade(&self, name: &Name) -> Result<Option<(Upgraded, Manifest)>> {
        let Some(upgrade) = self.get(&UPGRADES, name)? else { return Ok(None) };
        // The code has the manifest too, but is much more to read.
        let manifest = match absent_if_malformed(self.get(&CODE_USES, &upgrade.code))? {
            Some(uses) => uses.manifest,
            None => self.get(&CODE, &upgrade.code)?.ok_or(CODE.malformed())?.manifest.clone(),
        };
        Ok(Some((upgrade, manifest)))
    }

    /// For a row that a scan of [`PROGRAMS`] gave. `None` if it is malformed.
    pub fn scanned_program(&self, key: &[u8], row: &[u8]) -> Result<Option<(Name, Installed)>> {
        let Some((name, row)) = name_in(key).zip(decode::<Installed>(row)) else { return Ok(None) };
        let upgrade = absent_if_malformed(self.upgrade(&name).map(Some))?;
        Ok(upgrade.map(|upgrade| (name, row.after(upgrade))))
    }

    /// Visits each row's own key and its bytes, for as long as `visit` returns true.
    pub fn scan<K, R, O>(
        &self,
        family: &Family<K, R, O>,
        span: &Span,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool>,
    ) -> Result<()> {
        let whole_key = |part: &[u8]| self.prefix.key(family.tag, &part);
        let start = whole_key(span.start.as_slice().max(span.prefix.as_slice()));
        let mut end = successor(whole_key(&span.prefix));
        if let Some(bound) = &span.end {
            end = end.min(whole_key(bound));
        }
        if start >= end {
            return Ok(());
        }
        let shared = self.prefix.bytes().len() + 1;
        let scan = Scan { table: family.table, start: &start, end: Some(&end), reverse: span.reverse };
        let mut last = Ok(true);
        self.view.scan(scan, &mut |key, row| {
            last = check_format(row).and_then(|()| visit(&key[shared..], row));
            matches!(last, Ok(true))
        })?;
        last.map(drop)
    }
}

impl<K, R: Row, O> Family<K, R, O> {
    pub fn decode(&self, bytes: &[u8]) -> Result<R> {
        check_format(bytes)?;
        try_decode(bytes).ok_or_else(|| self.malformed())
    }

    pub fn malformed(&self) -> Problem {
        Problem::Malformed(self.kind)
    }
}
