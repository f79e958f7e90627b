//! The ranges of ids that listings ask for, and depend on.

use std::sync::Arc;

use tidewell_model::DocId;
use tidewell_model::run::ListQuery;
use tidewell_model::wave::IdRange;

use super::span::{a_little_below, just_above};

/// With its limit.
pub fn range_of(query: &ListQuery) -> (IdRange, usize) {
    let (prefix, after) = (query.prefix.clone(), query.after.clone());
    let (above, below) = if query.reverse { (None, after) } else { (after, None) };
    (IdRange { prefix, above, below }, query.limit.map_or(usize::MAX, |limit| limit as usize))
}

/// What a listing depends on: nothing beyond `last`, if it stopped there at its limit.
pub fn range_read(mut range: IdRange, last: Option<&DocId>, reverse: bool) -> Arc<IdRange> {
    match last {
        Some(last) if reverse => range.above = range.above.max(Some(a_little_below(last))),
        Some(last) => range.below = Some(just_above(last)),
        None => {}
    }
    Arc::new(range)
}
