//! Leaves a node that [turns out to be silent](tidewell_gateway::silence), and avoids it until it answers again.

use std::future::pending;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewell_gateway::silence::{LONGEST_INQUIRY, QUIET, inquire};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Client;
use super::pool::Pool;

/// What is known of one node's life.
#[derive(Default)]
pub(super) struct Vigil {
    /// Or when an inquiry last found nothing against it.
    heard_at: Mutex<Option<Instant>>,
    is_silent: AtomicBool,
    verdict: Notify,
    /// One waiter asks for all.
    inquiry: tokio::sync::Mutex<()>,
}

impl Vigil {
    pub fn hear(&self) {
        *self.heard_at.lock() = Some(Instant::now());
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent.load(Ordering::Relaxed)
    }

    fn heard_after(&self, time: Instant) -> Option<Instant> {
        self.heard_at.lock().filter(|&at| at > time)
    }
}

impl Client {
    /// Ends if a node that has owed a message `since` then is silent. Only a client that chooses its nodes notices.
    pub(super) async fn silence_of(&self, node: usize, mut since: Instant) {
        if self.homes.is_none() && self.leaders.is_none() {
            return pending().await;
        }
        let vigil = &self.pools[node].vigil;
        let verdict = vigil.verdict.notified();
        let keep_asking = async {
            while !vigil.is_silent() {
                sleep_until(since + QUIET).await;
                let _turn = vigil.inquiry.lock().await;
                if vigil.heard_after(since).is_none() {
                    self.judge(node, since).await;
                }
                since = vigil.heard_after(since).unwrap_or(since);
            }
        };
        tokio::select! {
            biased;
            () = verdict => {}
            () = keep_asking => {}
        }
    }

    async fn judge(&self, node: usize, quiet_since: Instant) {
        let vigil = &self.pools[node].vigil;
        let witness = Box::pin(inquire(node, self.pools.len(), |node| self.pools[node].answers())).await;
        if witness.is_none() || vigil.heard_after(quiet_since).is_some() {
            return vigil.hear();
        }
        vigil.is_silent.store(true, Ordering::Relaxed);
        vigil.verdict.notify_waiters();
        self.pools[node].drop_idle_connections();
        tokio::spawn(await_return(Arc::downgrade(&self.pools), node));
    }
}

async fn await_return(pools: Weak<[Pool]>, node: usize) {
    while let Some(pools) = pools.upgrade() {
        if timeout(LONGEST_INQUIRY, pools[node].answers()).await == Ok(true) {
            return pools[node].vigil.is_silent.store(false, Ordering::Relaxed);
        }
        sleep(QUIET).await;
    }
}
