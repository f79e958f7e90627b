//! Follows the edges from what was read to its readers.

use tidewell_model::{DocId, HashSet};

use super::{Cache, CellIx, JobId, Reader};

/// The nodes that depend on any of the ids. Jobs that do are passed to `on_job`.
pub fn downstream<'a>(
    cache: &Cache,
    ids: impl Iterator<Item = &'a DocId>,
    mut on_job: impl FnMut(JobId),
) -> HashSet<CellIx> {
    let mut nodes = HashSet::default();
    let mut ids = Vec::from_iter(ids.cloned());
    ids.sort_unstable();
    let mut readers = Vec::from_iter(cache.readers_of_all(&ids));
    while let Some(reader) = readers.pop() {
        match reader {
            Reader::Node(ix) if nodes.insert(ix) => readers.extend(cache[ix].readers()),
            Reader::Node(_) | Reader::TopicsOf(_) => {}
            Reader::Job(job) => on_job(job),
        }
    }
    nodes
}
