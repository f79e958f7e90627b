//! Authenticated, batched transport between nodes.
