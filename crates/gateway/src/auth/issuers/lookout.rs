//! Asking again, for all requests that wait, and at a bounded rate whatever strangers send.

use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

const LEAST_PAUSE: Duration = Duration::from_secs(1);

/// Looks are numbered from 1.
#[derive(Clone, Default)]
struct Looks {
    begun: u64,
    ended: u64,
    succeeded: u64,
    /// Of the last that ended.
    error: Option<String>,
}

#[derive(Default)]
pub struct Lookout {
    wanted: Notify,
    looks: watch::Sender<Looks>,
}

impl Lookout {
    /// Gives the number of a look that begins after this call.
    pub fn want(&self) -> u64 {
        let next = self.looks.borrow().begun + 1;
        self.wanted.notify_one();
        next
    }

    pub async fn end_of(&self, look: u64) {
        _ = self.looks.subscribe().wait_for(|looks| looks.ended >= look).await;
    }

    pub fn has_succeeded_since(&self, look: u64) -> bool {
        self.looks.borrow().succeeded >= look
    }

    pub fn error(&self) -> Option<String> {
        self.looks.borrow().error.clone()
    }

    /// Waits until a look is wanted or `period` is over, and makes it.
    pub async fn look(&self, period: Duration, look: impl Future<Output = Result<(), String>>) {
        _ = timeout(period, self.wanted.notified()).await;
        self.looks.send_modify(|looks| looks.begun += 1);
        let error = look.await.err();
        self.looks.send_modify(|looks| {
            looks.succeeded = if error.is_none() { looks.begun } else { looks.succeeded };
            (looks.ended, looks.error) = (looks.begun, error);
        });
        sleep(LEAST_PAUSE).await;
    }
}
