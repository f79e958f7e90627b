//! Several programs, on their way to the cluster in one request.

use anyhow::Result;
use serde::Serialize;
use serde::ser::SerializeMap;
use tidewell_model::Name;

use super::program::{Body, Program};
use super::source::IMPORT_REFUSAL;
use crate::client::Refusal;

/// As [`super::Source::install`] does, it sends each file as it is until the cluster finds that it imports others.
pub struct Batch<'a> {
    pub programs: Vec<&'a Program>,
    /// Each with whether it is a bundle.
    sources: Vec<(String, bool)>,
}

/// The `programs` of a request. Those with one source send it once.
pub struct Bodies<'a>(Vec<(&'a Name, Body<'a>)>);

impl Serialize for Bodies<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.0.len()))?;
        self.0.iter().try_for_each(|(name, body)| map.serialize_entry(name, body))?;
        map.end()
    }
}

impl<'a> Batch<'a> {
    pub fn new(programs: Vec<&'a Program>) -> Result<Self> {
        let sources = programs.iter().map(|it| Ok((it.source.text()?, false))).collect::<Result<_>>()?;
        Ok(Self { programs, sources })
    }

    /// `body` is given each program's place in the batch, and its source.
    pub fn bodies<'b>(&'b self, body: impl Fn(usize, &'b str) -> Body<'b>) -> Bodies<'b> {
        let mut owners = std::collections::HashMap::new();
        let of_one = |(at, (source, _)): (usize, &'b (String, bool))| {
            let name = &self.programs[at].name;
            let owner = *owners.entry(source).or_insert(name);
            (name, if owner == name { body(at, source) } else { body(at, source).with_source_of(owner) })
        };
        Bodies(self.sources.iter().enumerate().map(of_one).collect())
    }

    pub fn send<T>(&mut self, mut send: impl FnMut(&Self) -> Result<T>) -> Result<T> {
        loop {
            let error = match send(self) {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            let Some(Refusal { program: Some(first), programs: refused, .. }) = error.downcast_ref() else {
                return Err(error);
            };
            let place = |name: &str| self.programs.iter().position(|it| it.name.as_str() == name);
            let imports = refused.iter().filter(|(_, message)| message.starts_with(IMPORT_REFUSAL));
            let unbundled =
                Vec::from_iter(imports.filter_map(|(name, _)| place(name)).filter(|&at| !self.sources[at].1));
            let Some(first) = place(first) else { return Err(error) };
            let (program, is_bundle) = (self.programs[first], self.sources[first].1);
            let error = program.source.locate(error, is_bundle);
            if !unbundled.contains(&first) {
                return Err(error);
            }
            for at in unbundled {
                let bundle = (self.programs[at].source.bundle(&error)?, true);
                let file = std::mem::replace(&mut self.sources[at], bundle.clone());
                self.sources.iter_mut().filter(|it| **it == file).for_each(|it| it.clone_from(&bundle));
            }
        }
    }
}
