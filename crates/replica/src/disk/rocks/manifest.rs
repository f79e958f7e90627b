//! The framing of RocksDB's list of files.
//!
//! It has blocks of fragments. Each begins with a checksum of four bytes, a length of two and a type of one.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rocksdb::{DB, Options};

const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
/// The types of a whole record and of the first part of one.
const BEGINNINGS: [u8; 2] = [1, 2];
/// The types for reused files, which a manifest never is. RocksDB would read such a fragment again and again.
const RECYCLED: [u8; 6] = [5, 6, 7, 8, 11, 131];

fn path(state: &Path) -> io::Result<PathBuf> {
    Ok(state.join(fs::read_to_string(state.join("CURRENT"))?.trim_end()))
}

/// The place and type of each fragment that RocksDB may come to.
fn fragments(state: &Path) -> io::Result<Vec<(u64, u8)>> {
    let mut found = Vec::new();
    for (number, block) in fs::read(path(state)?)?.chunks(BLOCK_BYTES).enumerate() {
        let mut at = 0;
        while let Some(&[.., low, high, kind]) = block.get(at..at + HEADER_BYTES)
            && [low, high, kind] != [0; 3]
        {
            found.push(((number * BLOCK_BYTES + at) as u64, kind));
            at += HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]));
        }
    }
    Ok(found)
}

pub(super) fn open_for_reading(options: &Options, state: &Path) -> Result<DB, String> {
    // RocksDB reports a file that cannot be read.
    match fragments(state).unwrap_or_default().iter().find(|(_, kind)| RECYCLED.contains(kind)) {
        Some((at, _)) => Err(format!("Corruption: the manifest has a record of a wrong type at {at}")),
        None => Ok(DB::open_for_read_only(options, state, false)?),
    }
}

/// The lengths that it has had, latest first.
pub(super) fn earlier_lengths(state: &Path) -> io::Result<Vec<u64>> {
    let beginnings = fragments(state)?.into_iter().filter(|(_, kind)| BEGINNINGS.contains(kind));
    Ok(beginnings.map(|(at, _)| at).rev().collect())
}

pub(super) fn cut(state: &Path, length: u64) -> io::Result<()> {
    let file = fs::File::options().write(true).open(path(state)?)?;
    file.set_len(length)?;
    file.sync_all()
}
