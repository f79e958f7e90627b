//! The code that runs keep making from the same texts. `guest/hot/made.h` says why it is here, and not in the image.

use bytes::Bytes;
use tidewell_model::HashMap;

/// Of one module's texts and their bytecode.
const MOST_BYTES: usize = 512 << 10;
/// How many of one text's functions are compiled.
const MOST_FUNCTIONS: u32 = 64;

/// By the guest's key, its `MadeCode` and the bytecode.
#[derive(Clone, Default)]
pub struct Made {
    by_key: HashMap<Bytes, Bytes>,
    bytes: usize,
}

impl Made {
    pub fn get(&self, key: &[u8]) -> Option<&Bytes> {
        self.by_key.get(key)
    }

    pub fn has_room_for(&self, key: &[u8]) -> bool {
        self.bytes + key.len() <= MOST_BYTES && !self.by_key.contains_key(key)
    }

    pub fn insert(&mut self, key: Bytes, head: Head, bytecode: &[u8]) {
        let reply = Bytes::from([&head.to_bytes(), bytecode].concat());
        self.bytes += key.len() + reply.len();
        self.by_key.insert(key, reply);
    }

    pub fn byte_len(&self) -> usize {
        self.bytes
    }
}

/// The guest's `MadeCode`.
#[derive(Clone, Copy)]
pub struct Head {
    secret: u64,
    pub first_place: u32,
    pub count: u32,
}

impl Head {
    /// Only one who has the text can know its secret.
    pub fn for_text(key: &[u8], secret: &[u8; 32]) -> Self {
        let secret = *blake3::keyed_hash(secret, key).as_bytes().first_chunk().expect("a hash is longer");
        Self { secret: u64::from_le_bytes(secret), first_place: 0, count: MOST_FUNCTIONS }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        [&self.secret.to_le_bytes()[..], &self.first_place.to_le_bytes(), &self.count.to_le_bytes()].concat()
    }
}
