//! LZ4 for one value at a time. Values never share a context, or a size would tell whether one repeats another.

use lz4_flex::block::{CompressTable, compress_into_with_table, get_maximum_output_size};

/// A shorter value has next to nothing that repeats.
const LEAST_COMPRESSED_BYTES: usize = 192;

pub struct Compressor {
    /// One is cleared for each value, so the short ones have a smaller.
    tables: [CompressTable; 2],
    /// It keeps its memory.
    compressed: Vec<u8>,
}

impl Default for Compressor {
    fn default() -> Self {
        Self { tables: [CompressTable::small(), CompressTable::large()], compressed: Vec::new() }
    }
}

impl std::fmt::Debug for Compressor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Compressor")
    }
}

impl Compressor {
    /// `None` unless that saves an eighth.
    pub fn compress(&mut self, value: &[u8]) -> Option<&[u8]> {
        if value.len() < LEAST_COMPRESSED_BYTES {
            return None;
        }
        self.compressed.resize(get_maximum_output_size(value.len()).max(self.compressed.len()), 0);
        let table = &mut self.tables[usize::from(value.len() >= usize::from(u16::MAX))];
        let len = compress_into_with_table(value, &mut self.compressed, table).expect("it has room");
        (len <= value.len() - value.len() / 8).then_some(&self.compressed[..len])
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        self.compressed.truncate(bytes);
        self.compressed.shrink_to(bytes);
    }
}
