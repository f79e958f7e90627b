//! State that most spaces never need.
//!
//! A thread has thousands of spaces, and each event must fetch its own from memory. So what only contention, watches,
//! indexes or loads need lies apart, and exists only once it has been changed. Until then all spaces read one blank.

use std::ops::{Deref, DerefMut};

pub trait Blank: Default + 'static {
    fn blank() -> &'static Self;
}

macro_rules! has_a_blank {
    ($part:ty) => {
        impl crate::rare::Blank for $part {
            #[inline]
            fn blank() -> &'static Self {
                thread_local!(static BLANK: &'static $part = Box::leak(Box::default()));
                BLANK.with(|blank| *blank)
            }
        }
    };
}
pub(crate) use has_a_blank;

/// Any use as `&mut T` makes it exist, so the usual event's steps go by [`Self::used_mut`].
#[derive(Default)]
pub struct Rare<T>(Option<Box<T>>);

impl<T> Rare<T> {
    pub fn is_used(&self) -> bool {
        self.0.is_some()
    }

    pub fn used(&self) -> Option<&T> {
        self.0.as_deref()
    }

    pub fn used_mut(&mut self) -> Option<&mut T> {
        self.0.as_deref_mut()
    }

    /// For a change that would leave a blank as it is.
    pub fn if_used(&mut self, change: impl FnOnce(&mut T)) {
        self.used_mut().map(change);
    }

    pub fn clear_if(&mut self, is_needless: impl FnOnce(&T) -> bool) {
        self.0.take_if(|it| is_needless(it));
    }
}

impl<T: Blank> Deref for Rare<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.used().unwrap_or_else(|| T::blank())
    }
}

impl<T: Blank> DerefMut for Rare<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_default()
    }
}
