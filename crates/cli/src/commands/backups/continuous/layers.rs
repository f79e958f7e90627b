//! A layer's files: sorted runs of changes, and an index that lists them.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_model::following::RowWrite;
use tidewell_model::storage::{HashRange, Table};
use tidewell_model::{Name, SpaceHash};

use super::changes::{Change, Changes, folded};
use crate::commands::backups::archive::{Archive, Draft, RowFile};

pub const FOLDER: &str = "layers";
/// A merge holds one file of each layer.
const FILE_BYTES: usize = 4 << 20;

/// A change in a file. The name is empty if it is that of the change before.
type Record<'a> = (&'a str, Table, &'a serde_bytes::Bytes, RowWrite<&'a serde_bytes::Bytes>);

/// As a point lists it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Layer {
    /// See [`name_for`].
    pub name: String,
    /// Of its runs.
    pub bytes: u64,
    index: RowFile,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    /// The first and last hashes of which it has all rows, so that earlier layers do not count.
    pub whole: Vec<(SpaceHash, SpaceHash)>,
    /// Oldest first.
    pub runs: Vec<Run>,
}

pub type Run = Vec<RunFile>;

#[derive(Serialize, Deserialize)]
pub struct RunFile {
    first: SpaceHash,
    last: SpaceHash,
    pub file: RowFile,
}

/// Begins with the number of the first point that may list the layer.
pub fn name_for(point: u64) -> String {
    format!("{}-{:08x}", start_of_names(point), rand::random::<u32>())
}

/// The layers of this point and later ones sort after it, and earlier ones before.
pub fn start_of_names(point: u64) -> String {
    format!("{point:010}")
}

/// The number in a layer's name.
pub fn first_point_of(name: &str) -> Option<u64> {
    name.split_once('-')?.0.parse().ok()
}

pub fn draft<'a>(archive: &'a Archive, name: &str) -> Draft<'a> {
    archive.draft(format!("{FOLDER}/{name}/"))
}

impl Index {
    pub fn is_whole(&self) -> bool {
        HashRange::ALL.is_covered_by(self.whole.iter().map(|&(first, last)| HashRange { first, last }))
    }

    pub fn save(&self, draft: &Draft<'_>, name: String) -> Result<Layer> {
        let bytes = self.runs.iter().flatten().map(|it| it.file.bytes).sum();
        Ok(Layer { name, bytes, index: draft.add("json", serde_json::to_vec(self)?)? })
    }
}

impl Layer {
    pub fn index(&self, archive: &Archive) -> Result<Index> {
        serde_json::from_slice(&archive.read(&self.index)?).context("a layer's index is malformed")
    }
}

/// Takes changes in order.
pub struct RunWriter<'a> {
    draft: &'a Draft<'a>,
    run: Run,
    bytes: Vec<u8>,
    /// The first hash and the last space in those.
    span: Option<(SpaceHash, Name)>,
}

impl<'a> RunWriter<'a> {
    pub fn new(draft: &'a Draft<'a>) -> Self {
        Self { draft, run: Run::new(), bytes: Vec::new(), span: None }
    }

    pub fn extend(&mut self, changes: impl Changes) -> Result<()> {
        for change in changes {
            let Change { hash, space, table, key, write } = change?;
            let (first, is_same) =
                self.span.as_ref().map_or((hash, false), |(first, last)| (*first, *last == space));
            let write = write.map(|bytes| bytes[..].into());
            let record: Record<'_> = (if is_same { "" } else { &space }, table, key[..].into(), write);
            postcard::to_io(&record, &mut self.bytes)?;
            self.span = Some((first, space));
            if self.bytes.len() >= FILE_BYTES {
                self.end_file()?;
            }
        }
        Ok(())
    }

    /// `None` if it is empty.
    pub fn finish(mut self) -> Result<Option<Run>> {
        self.end_file()?;
        Ok((!self.run.is_empty()).then_some(self.run))
    }

    fn end_file(&mut self) -> Result<()> {
        if let Some((first, last)) = self.span.take() {
            let file = self.draft.add("rows", std::mem::take(&mut self.bytes))?;
            self.run.push(RunFile { first, last: last.space_hash(), file });
        }
        Ok(())
    }
}

/// What some layers amount to for some hashes. A file is read only when its turn has come.
pub fn merged<'a>(
    archive: &'a Archive,
    layers: &[Layer],
    wanted: HashRange,
) -> Result<impl Changes + use<'a>> {
    let (mut unopened, mut hidden) = (Vec::new(), Vec::<HashRange>::new());
    for layer in layers.iter().rev() {
        let Index { whole, runs } = layer.index(archive)?;
        for mut files in runs.into_iter().rev() {
            files.retain(|&RunFile { first, last, .. }| {
                let span = HashRange { first, last };
                span.overlaps(wanted) && !span.is_covered_by(hidden.iter().copied())
            });
            let (first, age, hidden) = (files.first().map(|file| file.first), unopened.len(), hidden.clone());
            let (files, rest) = (files.into_iter(), Bytes::new());
            let run = Box::new(RunReader { archive, files, rest, space: None, wanted, hidden, age });
            unopened.extend(first.map(|first| (first, run)));
        }
        hidden.extend(whole.into_iter().map(|(first, last)| HashRange { first, last }));
    }
    unopened.sort_by_key(|(first, _)| std::cmp::Reverse(*first));
    let mut heads = BinaryHeap::<Head<'_>>::new();
    let mut next = move || {
        while let Some((_, mut run)) =
            unopened.pop_if(|(first, _)| heads.peek().is_none_or(|head| *first <= head.change.hash))
        {
            heads.extend(run.next()?.map(|change| Head { change, run }));
        }
        let Some(mut head) = heads.peek_mut() else { return Ok(None) };
        Ok(Some(match head.run.next()? {
            Some(next) => std::mem::replace(&mut head.change, next),
            None => PeekMut::pop(head).change,
        }))
    };
    Ok(folded(std::iter::from_fn(move || next().transpose())))
}

struct RunReader<'a> {
    archive: &'a Archive,
    files: std::vec::IntoIter<RunFile>,
    /// Of the file that it has begun.
    rest: Bytes,
    space: Option<(SpaceHash, Name)>,
    wanted: HashRange,
    /// By later layers.
    hidden: Vec<HashRange>,
    /// The newest run has 0.
    age: usize,
}

impl RunReader<'_> {
    fn next(&mut self) -> Result<Option<Change>> {
        loop {
            if self.rest.is_empty() {
                let Some(RunFile { file, .. }) = self.files.next() else { return Ok(None) };
                self.rest = self.archive.read(&file)?;
            }
            let ((name, table, key, write), rest): (Record<'_>, _) = postcard::take_from_bytes(&self.rest)?;
            if !name.is_empty() {
                let space = Name::stored(name)?;
                let hash = space.space_hash();
                let counts = self.wanted.contains(hash) && !self.hidden.iter().any(|it| it.contains(hash));
                self.space = counts.then_some((hash, space));
            }
            let change = self.space.clone().map(|(hash, space)| {
                let write = write.map(|bytes| self.rest.slice_ref(bytes));
                Change { hash, space, table, key: self.rest.slice_ref(key), write }
            });
            let read = self.rest.len() - rest.len();
            bytes::Buf::advance(&mut self.rest, read);
            if change.is_some() {
                return Ok(change);
            }
        }
    }
}

/// The greatest is the one to take next.
struct Head<'a> {
    change: Change,
    run: Box<RunReader<'a>>,
}

impl Ord for Head<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.change.row().cmp(&self.change.row()).then(self.run.age.cmp(&other.run.age))
    }
}

impl PartialOrd for Head<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head<'_> {}
