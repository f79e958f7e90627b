//! Programs as their authors meet them.

mod context;
mod support;
