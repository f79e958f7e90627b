//! The connections that wait for another attempt.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use http::Uri;
use parking_lot::Mutex;

use super::Reach;
use super::connections::Connection;

const KEPT_FOR: Duration = Duration::from_secs(20);
const SWEPT_EVERY: Duration = Duration::from_secs(5);

/// What attempts must have in common to use one connection.
#[derive(PartialEq)]
pub struct Route {
    /// No request gets a connection that it could not have made.
    pub reach: Reach,
    pub origin: Uri,
}

pub struct Idle {
    /// The oldest comes first.
    all: Mutex<VecDeque<(Route, Connection, Instant)>>,
    most: usize,
}

impl Idle {
    pub fn new(most: usize) -> Arc<Self> {
        let idle = Arc::new(Self { all: Mutex::default(), most });
        let weak = Arc::downgrade(&idle);
        tokio::spawn(async move {
            while let Some(idle) = weak.upgrade() {
                idle.all.lock().retain(|(_, it, since)| since.elapsed() < KEPT_FOR && !it.sender.is_closed());
                tokio::time::sleep(SWEPT_EVERY).await;
            }
        });
        idle
    }

    pub fn take(&self, route: &Route) -> Option<Connection> {
        let mut all = self.all.lock();
        let newest = all.iter().rposition(|(its, it, _)| its == route && it.sender.is_ready())?;
        all.remove(newest).map(|(_, connection, _)| connection)
    }

    pub fn keep(&self, route: Route, connection: Connection) {
        let mut all = self.all.lock();
        if all.len() >= self.most {
            all.pop_front();
        }
        all.push_back((route, connection, Instant::now()));
    }
}
