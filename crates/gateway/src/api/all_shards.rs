//! Asking every shard.

use futures_util::{Stream, StreamExt, stream};
use tidewell_model::storage::HashRange;
use tidewell_model::{ApiError, SpaceHash};

use crate::calls::Calls;

const AT_ONCE: usize = 32;

/// The answers in the order of their hashes, a few at a time. `ask` gives each with the last hash that it covers.
///
/// The shards that this node knows of are asked side by side. Each is walked by what it says of its own end, so a split on the
/// way cannot hide a part. After a restore, a shard may be wider than is known, and answer more than once.
pub(super) fn ask_all_shards<T, Asked: Future<Output = Result<(T, SpaceHash), ApiError>>>(
    calls: &Calls,
    ask: impl Fn(SpaceHash) -> Asked + Copy,
) -> impl Stream<Item = Result<Vec<T>, ApiError>> {
    let walk = move |range: HashRange| async move {
        let (mut answers, mut next) = (Vec::new(), Some(range.first));
        while let Some(hash) = next {
            let (answer, last) = ask(hash).await?;
            answers.push(answer);
            next = (last < range.last).then(|| last + 1);
        }
        Ok(answers)
    };
    stream::iter(calls.known_ranges()).map(walk).buffered(AT_ONCE)
}
