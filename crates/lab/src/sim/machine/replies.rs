//! Answers loads as sparingly as a store may, since the workload's spaces are too small to fill a page.

use rand::Rng;
use tidewell_model::load::{LoadReply, Loaded, Page};

/// Cuts some replies and pages short, and turns a few answers into outages.
pub fn stint(reply: &mut LoadReply, rng: &mut impl Rng) {
    if rng.random_ratio(1, 4) {
        reply.loaded.truncate(rng.random_range(1..8));
    }
    for loaded in &mut reply.loaded {
        match loaded {
            _ if rng.random_ratio(1, 50) => *loaded = Loaded::Unavailable,
            Loaded::Range(page) => cut(page, rng),
            Loaded::Programs(page) => cut(page, rng),
            Loaded::Graph(page) => cut(page, rng),
            Loaded::Changes(page) => cut(page, rng),
            Loaded::Events(page) => cut(page, rng),
            Loaded::Doc(_)
            | Loaded::Code(_)
            | Loaded::Seed(_)
            | Loaded::LikelyReads(_)
            | Loaded::Senders(_)
            | Loaded::Unreadable
            | Loaded::Unavailable => {}
        }
    }
}

fn cut<T>(page: &mut Page<T>, rng: &mut impl Rng) {
    if page.items.len() > 1 && rng.random_ratio(2, 3) {
        page.items.truncate(rng.random_range(1..page.items.len()));
        page.more = true;
    }
}
