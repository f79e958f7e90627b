//! Keeping a deleted tenant's tokens out of the name's next tenant.
//!
//! A token tells only when it was signed, by its signer's clock. If that is ahead, a token from before a deletion
//! comes to look like one from after it. So a space remembers each time of issue that it is shown too early.

use tidewell_model::{Millis, UnixMs};

use super::Edit;
use super::deletion::TOKEN_RESOLUTION;
use crate::format::rows::EARLY_TOKENS;
use crate::format::{Header, Span, decode};
use crate::problem::{Problem, Result};

/// A signer may be this far ahead just after a deletion...
const LEEWAY: Millis = 1_000;
/// ...and by one more of these parts of the time since.
const LEEWAY_PARTS: Millis = 100;
const FORGOTTEN_AT_ONCE: usize = 8;

fn is_early(issued: UnixMs, now: UnixMs) -> bool {
    issued / TOKEN_RESOLUTION > now / TOKEN_RESOLUTION
}

/// If not, the token is good and leaves no record.
pub fn token_needs_a_look(header: &Header, issued: UnixMs, now: UnixMs) -> bool {
    header.deletion.is_some() || is_early(issued, now)
}

impl Edit<'_> {
    /// Whether a token that was issued then is the present tenant's.
    pub fn admits_token(&mut self, issued: UnixMs) -> Result<bool> {
        let (now, deletion, second) =
            (self.setting.now.earliest(), self.header.deletion, issued / TOKEN_RESOLUTION);
        if deletion.is_some_and(|it| issued < it.tokens_from) {
            return Ok(false);
        }
        let deleted_at = deletion.map_or(0, |it| it.seq);
        if let Some(seen_at) = self.stored.get(&EARLY_TOKENS, &second)? {
            return Ok(seen_at >= deleted_at);
        }
        if !is_early(issued, now) {
            return Ok(true);
        }
        // The earliest time may be one wrong clock's. It decides what is recorded, and locks nobody out.
        let likeliest = self.setting.now.wall;
        let leeway = |since: UnixMs| LEEWAY + likeliest.saturating_sub(since) / LEEWAY_PARTS;
        let is_admitted = deletion.is_none_or(|it| issued <= likeliest + leeway(it.tokens_from));
        if !is_admitted && self.setting.now.doubt.is_wide() {
            return Err(Problem::time_in_doubt());
        }
        self.put(&EARLY_TOKENS, &second, &if is_admitted { self.header.seq } else { 0 });

        // The next deletion shuts out those whose time has come by itself.
        let (stored, mut visited) = (self.stored, 0);
        let past = Span::all().before(Some(&(now / TOKEN_RESOLUTION))).reversed(true);
        stored.scan(&EARLY_TOKENS, &past, |key, row| {
            if decode::<u64>(row).is_some_and(|seen_at| seen_at >= deleted_at) {
                self.delete_scanned(&EARLY_TOKENS, key);
            }
            visited += 1;
            Ok(visited < FORGOTTEN_AT_ONCE)
        })?;
        Ok(is_admitted)
    }
}
