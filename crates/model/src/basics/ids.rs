//! Names and numbers that identify things. A name that exists has been checked.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{ApiError, ErrorCode};
use crate::limits;

/// A string that is cheap to clone.
pub type Text = smol_str::SmolStr;
/// A space's counter, which rises with every acceptance and commit. 0 is before the first write.
pub type Seq = u64;
/// Whose a space is: 0 until its name is first deleted, and then the seq of the last deletion.
pub type Tenant = u64;
/// Names a Raft group. Never reused.
pub type ShardId = u64;
/// Drawn at random for each start of a process.
pub type BootId = u64;
/// A space's position among the shards.
pub type SpaceHash = u64;

macro_rules! string_id {
    ($name:ident) => {
        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }
        impl Deref for $name {
            type Target = str;
            fn deref(&self) -> &str {
                &self.0
            }
        }
        impl Borrow<str> for $name {
            fn borrow(&self) -> &str {
                &self.0
            }
        }
        impl FromStr for $name {
            type Err = ApiError;
            fn from_str(text: &str) -> Result<Self, ApiError> {
                Self::new(text)
            }
        }
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&self.0)
            }
        }
        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

/// The name of a space, program, stream, derived value, secret or node.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name(Text);
string_id!(Name);

impl Name {
    pub fn new(text: &str) -> Result<Self, ApiError> {
        let is_word = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_';
        let valid = text.len() <= limits::NAME_BYTES
            && text.bytes().next().is_some_and(is_word)
            && text.bytes().all(|byte| is_word(byte) || byte == b'.' || byte == b'-');
        if valid {
            return Ok(Self(text.into()));
        }
        Err(ApiError::new(
            ErrorCode::InvalidName,
            format!(
                "{:?} is not a valid name: use 1 to {} letters, digits, '_', '.' or '-', not starting with '.' or '-'",
                excerpt(text),
                limits::NAME_BYTES
            ),
        ))
    }

    /// The space that keeps releases. No client can give this name.
    pub fn library() -> Self {
        Self(Text::new_static(".releases"))
    }

    /// The space that has a second copy of the code of the releases in force, in another shard. From version 7.
    /// A new cluster deals its shards out in eight rounds, and this name's hash is half a round from the library's.
    pub fn spare_library() -> Self {
        Self(Text::new_static(".spare"))
    }

    /// Whether it is one of those two.
    pub fn is_library(&self) -> bool {
        self.0.starts_with('.')
    }

    /// A name in a stored key, which may be a library's.
    pub fn stored(text: &str) -> Result<Self, ApiError> {
        [Self::library(), Self::spare_library()]
            .into_iter()
            .find(|it| it.as_str() == text)
            .map_or_else(|| Self::new(text), Ok)
    }

    /// Where the space of this name lies among the shards. Part of the stored format.
    pub fn space_hash(&self) -> SpaceHash {
        hash_of_name(self)
    }
}

impl From<Name> for Text {
    #[inline]
    fn from(name: Name) -> Self {
        name.0
    }
}

/// See [`Name::space_hash`].
#[inline]
pub fn hash_of_name(space: &str) -> SpaceHash {
    xxh3_64(space.as_bytes())
}

/// What the ids of indexes' rows start with. To programs and clients, these are derived values that do not exist.
pub const INDEX_ROWS: &str = "@#";

/// The id of a document, or of a derived value (`@program/name`).
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocId(Text);
string_id!(DocId);

impl DocId {
    /// An id that may be read.
    pub fn new(text: &str) -> Result<Self, ApiError> {
        if text.is_empty() || text.len() > limits::DOC_ID_BYTES {
            let message = format!(
                "the document id {:?} must be 1 to {} bytes long",
                excerpt(text),
                limits::DOC_ID_BYTES
            );
            return Err(ApiError::new(ErrorCode::InvalidId, message));
        }
        Ok(Self(text.into()))
    }

    /// An id that may be written.
    pub fn writable(text: &str) -> Result<Self, ApiError> {
        let id = Self::new(text)?;
        if id.is_derived() {
            let message = format!("{id:?} cannot be written: ids that start with '@' are derived values");
            return Err(ApiError::new(ErrorCode::InvalidId, message));
        }
        Ok(id)
    }

    pub fn derived(program: &Name, name: &Name) -> Self {
        Self(smol_str::format_smolstr!("@{program}/{name}"))
    }

    /// Names an index in the graph.
    pub fn index(program: &Name, name: &Name) -> Self {
        Self(smol_str::format_smolstr!("@{program}/#{name}"))
    }

    /// It may be longer than any other id.
    pub fn index_row(text: &str) -> Self {
        Self(text.into())
    }

    pub fn is_index(&self) -> bool {
        !self.is_index_row() && self.derived_parts().is_some_and(|(_, name)| name.starts_with('#'))
    }

    pub fn is_index_row(&self) -> bool {
        self.starts_with(INDEX_ROWS)
    }

    /// Whether this row of an index only says what is left to do. A new scan makes up for the loss of any of those.
    pub fn is_note_of_index(&self) -> bool {
        self.splitn(3, '/').nth(2).is_some_and(|rest| rest.starts_with(['s', 't']))
    }

    pub fn is_derived(&self) -> bool {
        self.starts_with('@')
    }

    /// That of a derived value, an index or its row.
    pub fn program(&self) -> Option<&str> {
        Some(self.derived_parts()?.0.trim_start_matches('#'))
    }

    /// The program and name of a derived value.
    pub fn derived_parts(&self) -> Option<(&str, &str)> {
        self.strip_prefix('@')?.split_once('/')
    }
}

/// The start of a user's text, short enough for an error message.
pub fn excerpt(text: &str) -> &str {
    &text[..text.floor_char_boundary(160)]
}

/// A node, by the hash of its name, so that it keeps its identity through the loss of its disk.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(#[serde(with = "postcard::fixint::le")] pub u64);

impl NodeId {
    pub fn of(name: &Name) -> Self {
        Self(xxh3_64(name.as_bytes()))
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node:{:x}", self.0)
    }
}

/// The hash of a program's source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CodeHash(pub [u8; 32]);

impl CodeHash {
    pub fn of(source: &str) -> Self {
        Self(*blake3::hash(source.as_bytes()).as_bytes())
    }
}

impl fmt::Display for CodeHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from_bytes(self.0).fmt(f)
    }
}

impl fmt::Debug for CodeHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "code:{:.8}", self.to_string())
    }
}

impl FromStr for CodeHash {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let message = || format!("{:?} is not a code hash: expected 64 hex digits", excerpt(text));
        let hash =
            blake3::Hash::from_hex(text).map_err(|_| ApiError::new(ErrorCode::BadRequest, message()))?;
        Ok(Self(*hash.as_bytes()))
    }
}
