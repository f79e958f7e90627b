//! Which written documents are worth keeping.
//!
//! Many programs add to a log or an archive that only clients read. Kept until eviction came by, those documents would push
//! out the ones that runs need. So a document that was written unread stays only if a load has ever asked for one like it.
//! A wrong guess leaves a folder as cold as a new lease would find it, and the first load from it ends the guess.

use tidewell_model::ids::hash_of_name;

/// The first parts of the ids that have been loaded, by one bit of their hashes each.
#[derive(Default)]
pub struct LoadedFolders(u64);

impl LoadedFolders {
    pub fn add(&mut self, id: &str) {
        self.0 |= bit_of(id);
    }

    pub fn may_hold(&self, id: &str) -> bool {
        self.0 & bit_of(id) != 0
    }
}

/// The folder ends before the first slash or digit, so that `log/7` and `log-7` are each like their eighth.
fn bit_of(id: &str) -> u64 {
    let end = id.bytes().position(|byte| byte == b'/' || byte.is_ascii_digit());
    1 << (hash_of_name(&id[..end.unwrap_or(0)]) % 64)
}
