//! Reads on a copy what it will read first once it leads a space, so that the engine's caches hold it by then.
//!
//! Every value is thrown away but code, which its hash names. So nothing that is read here can be stale later.

use std::sync::Arc;

use tidewell_model::CodeHash;
use tidewell_model::program::Code;
use tidewell_model::storage::View;
use tidewell_model::succession::WorkingSet;

use crate::format::rows::{CODE, GRAPH, KEYS, PROGRAMS};
use crate::format::{Reader, SpacePrefix, Span, encoded_size};
use crate::problem::Result;

const BYTES_OF_A_SPACE: usize = 4 << 20;

/// Gives the code that is `lacking`. A row that cannot be read is left for the leader to find.
pub fn rehearse(view: &dyn View, set: &WorkingSet, lacking: impl Fn(&CodeHash) -> bool) -> Vec<Arc<Code>> {
    let rows = Reader { view, space: &set.space, prefix: &SpacePrefix::of(&set.space) };
    touch_rows(rows, set).ok();
    set.codes.iter().filter(|hash| lacking(hash)).filter_map(|hash| rows.get(&CODE, hash).ok()?).collect()
}

fn touch_rows(rows: Reader<'_>, set: &WorkingSet) -> Result<()> {
    let mut bytes = 0;
    let mut has_room_after = |more: usize| {
        bytes += more;
        bytes < BYTES_OF_A_SPACE
    };
    rows.header()?;
    rows.scan(&PROGRAMS, &Span::all(), |_, row| Ok(has_room_after(row.len())))?;
    rows.scan(&GRAPH, &Span::all(), |_, row| Ok(has_room_after(row.len())))?;
    // A new leader has no filters of its own, so it asks the engine's whether a key is new.
    for period in rows.periods()? {
        rows.get(&KEYS.of(period), &Default::default())?;
    }
    for id in &set.docs {
        if !has_room_after(encoded_size(&rows.value_or_row(id)?)) {
            break;
        }
    }
    Ok(())
}
