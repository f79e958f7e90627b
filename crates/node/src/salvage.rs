//! Letting a fenced store back in with the shards that have no other copy.
//!
//! Nobody has taken those over, so their history has not forked. All else on the store may have, its map included.

use std::path::Path;

use anyhow::{Context, Result};
use tidewell_model::{Name, NodeId, ShardId};
use tidewell_replica::disk::Disk;

use crate::membership::saved::Saved;

const MEMORY_BYTES: usize = 256 << 20;

/// The fence is lifted last, so a run that is cut short leaves the store fenced. Returns the shards whose copies are damaged.
pub fn salvage(data: &Path, store: &Name, shards: &[ShardId]) -> Result<Vec<ShardId>> {
    crate::run::keep_files_private();
    std::fs::read_dir(data)?;
    let saved = Saved::lock(data, store)?;
    let unfenced = saved.allegiance()?.unfenced();
    let unfenced = unfenced.context(
        "this store is not fenced; if it was named as lost, start it once, so that it hears of that",
    )?;
    let damaged = Disk::open(&saved.0, MEMORY_BYTES)?.keep_only(NodeId::of(store), shards)?;
    saved.write_map(&tidewell_control::Atlas::default().to_bytes())?;
    saved.write_allegiance(&unfenced)?;
    Ok(damaged)
}
