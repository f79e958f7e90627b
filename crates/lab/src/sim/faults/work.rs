//! Faults that come through the public interface.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::Text;

use super::Injector;
use crate::chaos::{Clients, LoadMode, burst, disturb_loads, end_load_faults, evict};
use crate::check::history::Entry;

const MAX_BURST: u32 = 150;

impl Injector {
    /// Mostly one that is in use.
    fn some_space(&mut self) -> Option<(Arc<Clients>, Text)> {
        let clients = self.clients.clone()?;
        let hotspot = self.world.network().audit.hotspot.clone().filter(|_| self.rng.random_ratio(3, 4));
        let space = hotspot
            .map(|hot| hot.space.as_str().into())
            .or_else(|| clients.spaces.choose(&mut self.rng).cloned())?;
        Some((clients, space))
    }

    pub(super) fn evict(&mut self) {
        let Some((clients, space)) = self.some_space() else { return };
        self.errands.spawn_local(async move { drop(evict(&clients.client, &space).await) });
    }

    pub(super) fn burst(&mut self) {
        let Some((clients, space)) = self.some_space() else { return };
        let (seed, requests) = (self.rng.random(), self.rng.random_range(1..=MAX_BURST));
        self.errands.spawn_local(async move { burst(&clients, &space, seed, requests).await });
    }

    /// On a calm network, so that no request to disturb loads can arrive after the one that ends it.
    pub(super) async fn disturb_loads(&mut self) -> Result<()> {
        let Some((clients, space)) = self.some_space() else { return Ok(()) };
        self.heal().await?;
        let mode = match self.rng.random_range(0..3) {
            0 => LoadMode::Delay { ms: self.rng.random_range(5..500) },
            1 => LoadMode::Flaky { ms: self.span() },
            _ => LoadMode::Fail,
        };
        let began = clients.recorder.now();
        let prefixes = ["a/cell/", "b/cell/cold/", "c/cell/hot/"];
        let prefix = prefixes.choose(&mut self.rng).expect("there are prefixes");
        disturb_loads(&clients.client, &space, prefix, mode).await?;
        evict(&clients.client, &space).await?;
        let span = 200 + self.span();
        self.pass(span).await;
        end_load_faults(&clients.client).await?;
        if mode == LoadMode::Fail {
            clients.recorder.record(&space, began, Entry::LoadsFailed);
        }
        Ok(())
    }
}
