//! Asking every shard.

use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tidewell_model::storage::HashRange;
use tidewell_model::wire::LaneId;
use tidewell_model::{ApiError, SpaceHash};

use crate::calls::{Calls, unavailable, wrong_response};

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

/// Merges one answer of each lane of each shard. `ask` gives it with the shard's last hash, and how many lanes its leader has.
pub(super) async fn ask_all_lanes<T, Asked: Future<Output = Result<(T, (SpaceHash, usize)), ApiError>>>(
    calls: &Calls,
    ask: impl Fn(SpaceHash) -> Asked + Copy,
    nothing: T,
    merge: impl Fn(T, T) -> T + Copy,
) -> Result<T, ApiError> {
    let ask_shard = move |first| async move {
        let (mut merged, layout @ (last, lanes)) = ask(first).await?;
        if last < first {
            return Err(wrong_response());
        }
        let others = (0..lanes)
            .map(|index| LaneId { index, count: lanes })
            .filter(|lane| !lane.has(first))
            .filter_map(|lane| (first..=last).find(|&hash| lane.has(hash)));
        for (answer, other) in try_join_all(Vec::from_iter(others.map(ask))).await? {
            if other != layout {
                return Err(unavailable("a shard changed while its spaces were being listed"));
            }
            merged = merge(merged, answer);
        }
        Ok((merged, last))
    };
    let add = |all, more: Vec<T>| std::future::ready(Ok(more.into_iter().fold(all, merge)));
    ask_all_shards(calls, ask_shard).try_fold(nothing, add).await
}
