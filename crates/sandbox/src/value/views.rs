//! Parts of documents that a run has been given and has not yet looked at.
//!
//! The guest holds a view as an ordinary data property whose value the engine fetches on first use,
//! however that comes about, or as an object in an array that gets its properties on first use.
//! One that is never opened goes back into the output as the text it was.

use bytes::Bytes;

/// A shorter value costs less to build than to put off.
pub const MIN_VIEW_BYTES: usize = 200;
/// The same for an object in an array, since those are opened many at a time,
pub const MIN_ELEMENT_BYTES: usize = 128;
/// and for the text from that array on.
pub const MIN_LAZY_ARRAY_BYTES: usize = 512;
/// Elements that are opened together end with the one that takes them beyond this.
const OPENED_BYTES: usize = 8 << 10;
/// A view keeps its whole document alive. Beyond this much a run gets values whole, in its own memory.
const MAX_HELD_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub struct View {
    pub text: Bytes,
    pub nesting: usize,
}

#[derive(Default)]
pub struct Views {
    all: Vec<View>,
    held_bytes: usize,
}

impl Views {
    pub fn get(&self, number: usize) -> Option<&View> {
        self.all.get(number)
    }

    /// The texts of up to `count` views in a row.
    pub fn neighbours(&self, first: usize, count: usize, backwards: bool) -> Vec<Bytes> {
        let mut bytes = 0;
        let text_at = |distance| {
            let view = self.get(if backwards { first.checked_sub(distance)? } else { first + distance })?;
            let fits = bytes < OPENED_BYTES;
            bytes += view.text.len();
            fits.then(|| view.text.clone())
        };
        (0..count).map_while(text_at).collect()
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub(super) fn has_room(&self) -> bool {
        self.held_bytes < MAX_HELD_BYTES
    }

    /// `newly_held` is the size of its document if it is the first view of that, and otherwise 0.
    pub(super) fn add(&mut self, view: View, newly_held: usize) -> usize {
        self.held_bytes += newly_held + size_of::<View>();
        self.all.push(view);
        self.all.len() - 1
    }
}
