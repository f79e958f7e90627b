//! Loading a workload's data, or putting what an earlier run loaded back to its first state.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::de::IgnoredAny;
use serde_json::json;

use super::Run;
use super::progress::Progress;
use super::workload::{Document, LOG_PREFIX, Program};
use crate::client::{Method, Request};

/// Written last, so that an interrupted load goes on with the spaces that lack it.
pub(super) const LOADED: &str = "loaded";

const SPACES_AT_ONCE: usize = 48;
const REQUESTS_AT_ONCE: usize = 384;
const REQUESTS_PER_SPACE: usize = 64;
const BATCH_BYTES: usize = 256 * 1024;
const BATCH_DOCS: usize = 2_000;

impl Run {
    pub async fn prepare(self: &Arc<Self>) -> Result<()> {
        // An interrupted run may have left events, effects and timers behind.
        self.settle().await?;
        if let Some(timers) = self.workload.timers() {
            self.settle_timers(timers).await?;
        }
        let size = self.workload.size();
        let progress =
            Arc::new(Progress::new("loading documents and programs", size.programs + size.documents));
        let load = |run: Arc<Self>, space| {
            let progress = progress.clone();
            async move {
                let loaded = run.prepare_space(space, &progress).await;
                loaded.with_context(|| format!("loading {}", run.space_name(space)))
            }
        };
        self.for_each(0..size.spaces, SPACES_AT_ONCE, load).await?;
        progress.finish();
        self.settle().await
    }

    async fn prepare_space(&self, space: u32, progress: &Progress) -> Result<()> {
        let name = self.space_name(space);
        let state = self.workload.state(space);
        let state_count = state.len() as u64;
        self.write_all(&name, Box::new(state.into_iter()), progress).await?;
        if !self.client.get(&name, LOADED).await?.is_null() {
            let size = self.workload.size();
            progress.advance(
                ((size.programs + size.documents) / u64::from(size.spaces)).saturating_sub(state_count),
            );
            return self.clear_log(&name).await;
        }

        self.write_all(&name, self.workload.library(space), progress).await?;
        let deploy = async |Program { name: program, source, config, .. }| {
            let body = json!({ "source": source, "config": config, "acceptFrom": ["*"] });
            self.client.deploy(&name, &program, &body).await.map(|_| progress.advance(1))
        };
        stream::iter(self.workload.programs(space))
            .map(Ok)
            .try_for_each_concurrent(self.width(), deploy)
            .await?;
        self.commit(&name, json!({ "set": { LOADED: true } }).to_string()).await
    }

    fn width(&self) -> usize {
        let spaces = SPACES_AT_ONCE.min(self.workload.spaces().count as usize);
        REQUESTS_PER_SPACE.min(REQUESTS_AT_ONCE / spaces)
    }

    async fn write_all(
        &self,
        space: &str,
        mut documents: Box<dyn Iterator<Item = Document> + Send + '_>,
        progress: &Progress,
    ) -> Result<()> {
        let batches = std::iter::from_fn(move || next_batch(&mut documents));
        let write = async |(body, count)| self.commit(space, body).await.map(|()| progress.advance(count));
        stream::iter(batches).map(Ok).try_for_each_concurrent(self.width() / 4, write).boxed().await
    }

    async fn clear_log(&self, space: &str) -> Result<()> {
        let entries = self.client.list_as::<IgnoredAny>(space, LOG_PREFIX).await?;
        for batch in entries.chunks(BATCH_DOCS) {
            let ids: Vec<_> = batch.iter().map(|entry| &entry.id).collect();
            self.commit(space, json!({ "delete": ids }).to_string()).await?;
        }
        Ok(())
    }

    /// Under a key, so that an attempt that was given up cannot land in the middle of the run.
    async fn commit(&self, space: &str, body: String) -> Result<()> {
        let key = format!("{:x}", rand::random::<u64>());
        let request = Request::in_space(Method::POST, space, "commit").body(body).key(key);
        self.client.call::<IgnoredAny>(&request).await.map(drop)
    }
}

/// The body of a commit, and the number of documents in it.
fn next_batch(documents: &mut impl Iterator<Item = Document>) -> Option<(String, u64)> {
    let mut body = String::from(r#"{"set":{"#);
    let mut count = 0;
    for Document { id, text } in documents.take(BATCH_DOCS) {
        body.extend([if count == 0 { "\"" } else { ",\"" }, &id, "\":", &text]);
        count += 1;
        if body.len() >= BATCH_BYTES {
            break;
        }
    }
    (count > 0).then(|| (body + "}}", count))
}
