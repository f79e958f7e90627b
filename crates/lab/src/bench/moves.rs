//! What the cluster did by itself during a run, from its history.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client::{Client, Request};

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
pub struct Move {
    at: u64,
    kind: String,
    reason: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct Moves(Vec<Move>);

impl Moves {
    /// `None` if the cluster keeps no history, or does not answer.
    pub async fn since(client: &Client, unix_ms: u64) -> Option<Self> {
        #[derive(Deserialize)]
        struct Page {
            entries: Vec<Move>,
            next: Option<u64>,
        }
        let (mut moves, mut next) = (Vec::new(), Some(0));
        while let Some(after) = next {
            let request = Request::get(format!("/v1/cluster/history?after={after}&limit=1000"));
            let page: Page = tokio::time::timeout(PATIENCE, client.call(&request)).await.ok()?.ok()?;
            moves.extend(page.entries.into_iter().filter(|it| it.at >= unix_ms));
            next = page.next;
        }
        Some(Self(moves))
    }

    pub fn summary(&self, unix_ms: impl RangeBounds<u64>) -> String {
        let mut counts = BTreeMap::<String, u64>::new();
        for Move { kind, reason, .. } in self.0.iter().filter(|it| unix_ms.contains(&it.at)) {
            let name = reason.as_ref().map_or(kind.clone(), |reason| format!("{kind} ({reason})"));
            *counts.entry(name).or_default() += 1;
        }
        let parts = Vec::from_iter(counts.iter().map(|(name, count)| format!("{count} {name}")));
        if parts.is_empty() { "none".into() } else { parts.join(", ") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_are_counted_by_kind_and_reason_within_a_time() {
        let all = [
            (1, "down", None),
            (2, "move", Some("loss")),
            (3, "move", Some("loss")),
            (9, "split", Some("size")),
        ];
        let moves =
            all.map(|(at, kind, reason)| Move { at, kind: kind.into(), reason: reason.map(Into::into) });
        let moves = Moves(moves.into());
        assert_eq!([moves.summary(..9), moves.summary(10..)], ["1 down, 2 move (loss)", "none"]);
    }
}
