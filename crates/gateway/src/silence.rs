//! How the API's clients tell a silent node from a slow link or a slow handler. The npm package does the same.
//!
//! No clock can tell them apart, so nodes are compared. One that is awaited and has been quiet is asked for
//! `/healthz`. If that takes long too, it is asked again together with a few others, and is silent if they answer
//! and it does not. A slow handler's node answers, and a slow link delays all of them.

use std::future::{pending, ready};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

/// A node that owes a message is asked once it has sent nothing for this long.
pub const QUIET: Duration = Duration::from_millis(500);
/// A question that nobody has answered by now is given up.
pub const LONGEST_INQUIRY: Duration = Duration::from_secs(7);
/// For the first question, and after another node has answered the second.
const GRACE: Duration = Duration::from_millis(200);
/// A zone may have fallen silent with it.
const WITNESSES: usize = 3;

/// If `node` is silent, gives another of the `count` that is not. `answers` asks one node for `/healthz`.
pub async fn inquire<F>(node: usize, count: usize, answers: impl Fn(usize) -> F) -> Option<usize>
where
    F: Future<Output = bool>,
{
    if count < 2 {
        return None;
    }
    let compare = async {
        sleep(GRACE).await;
        let asked_at = Instant::now();
        let overtaken = async {
            let witness = first_to_answer(witnesses(node, count), &answers).await;
            sleep(GRACE + 2 * asked_at.elapsed()).await;
            witness
        };
        tokio::select! {
            biased;
            _ = first_to_answer(vec![node], &answers) => None,
            witness = overtaken => Some(witness),
        }
    };
    tokio::select! {
        biased;
        _ = first_to_answer(vec![node], &answers) => None,
        () = sleep(LONGEST_INQUIRY) => None,
        verdict = compare => verdict,
    }
}

/// Far apart in the list, since neighbours there often share a zone.
fn witnesses(node: usize, count: usize) -> Vec<usize> {
    let mut others =
        Vec::from_iter((0..WITNESSES).map(|nth| (node + 1 + nth * (count - 1) / WITNESSES) % count));
    others.dedup();
    others
}

/// Never ends if none does.
async fn first_to_answer<F: Future<Output = bool>>(
    nodes: Vec<usize>,
    answers: &impl Fn(usize) -> F,
) -> usize {
    let questions = FuturesUnordered::new();
    for node in nodes {
        questions.push(async move { answers(node).await.then_some(node) });
    }
    match questions.filter_map(ready).next().await {
        Some(node) => node,
        None => pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: u64 = 1 << 30;

    /// The verdict on the first of nodes that answer after so many ms, and when it came.
    async fn verdict(delays: &[u64]) -> (Option<usize>, u128) {
        let answers = |node: usize| async move {
            sleep(Duration::from_millis(delays[node])).await;
            true
        };
        let began = Instant::now();
        (inquire(0, delays.len(), answers).await, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_silent_only_if_another_clearly_overtakes_it() {
        assert_eq!(verdict(&[NEVER, 10, 10]).await, (Some(1), 430));
        assert_eq!(verdict(&[10, 10, 10]).await, (None, 10));
        assert_eq!(verdict(&[3_000, 1_000, 2_000]).await.0, None, "a slow link");
        assert_eq!(verdict(&[NEVER; 3]).await.0, None, "a link that is down");
        assert_eq!(verdict(&[NEVER]).await, (None, 0), "there is no other");
        assert_eq!(inquire(0, 3, |_| ready(false)).await, None, "a proxy answers for them all");
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_zone_leaves_a_witness_however_the_nodes_are_listed() {
        for count in [3, 6, 9, 12, 999] {
            for zone_of in [|node, _| node % 3, |node, count| 3 * node / count] {
                for node in 0..count {
                    let answers = |other| ready(zone_of(other, count) != zone_of(node, count));
                    assert!(inquire(node, count, answers).await.is_some(), "{node} of {count}");
                }
            }
        }
    }
}
