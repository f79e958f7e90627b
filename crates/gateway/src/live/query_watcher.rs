//! One client's watch of a query.

use std::future::poll_fn;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_model::message::Issued;
use tidewell_model::request::QueryCall;
use tidewell_model::subscription::WatchId;
use tidewell_model::{ApiError, ErrorCode, Name, Tenant};
use tokio::time::{Instant, sleep, timeout_at};

use super::subscriber::RETRY_PAUSE;
use super::watcher::{Framing, ROOM_RETRY, hold_rendered};
use super::{PATIENCE, Reach, explain, out_of_touch};
use crate::Gateway;
use crate::shown_doc::LatestDisclosure;

pub struct QueryWatcher {
    gateway: Arc<Gateway>,
    id: WatchId,
    space: Name,
    issued: Option<Issued>,
    /// Known once the store has admitted the watcher.
    tenant: Option<Tenant>,
    disclosure: LatestDisclosure,
}

impl QueryWatcher {
    pub fn new(
        gateway: &Arc<Gateway>,
        space: Name,
        call: QueryCall,
        issued: Option<Issued>,
        disclosure: LatestDisclosure,
    ) -> Result<Self, ApiError> {
        let id = gateway.watches.queries().lock().add(&space, call)?;
        Ok(Self { gateway: gateway.clone(), id, space, issued, tenant: None, disclosure })
    }

    pub fn reach(&self) -> Reach {
        Reach::Query(self.id)
    }

    /// The next update, or why there will be none.
    pub async fn next(&mut self, framing: Framing) -> Result<Bytes, ApiError> {
        let tenant = match self.tenant {
            Some(tenant) => tenant,
            None => Box::pin(self.begin()).await?,
        };
        let (queries, mut patience) = (self.gateway.watches.queries(), PATIENCE);
        loop {
            let (update, digest) = match poll_fn(|context| queries.lock().poll(self.id, context.waker()))
                .await
            {
                Ok(next) => next,
                Err(error) => {
                    let error = self.disclosure.get().of_refusal(error);
                    return Err(Box::pin(explain(&self.gateway.calls, &self.space, self.issued, error)).await);
                }
            };
            match hold_rendered(&self.gateway, &self.space, tenant, &update, (framing, self.disclosure.get()))
            {
                Err(_) if !patience.is_zero() => patience = patience.saturating_sub(ROOM_RETRY),
                held => return held.inspect(|_| queries.lock().on_told(self.id, update.seq, digest)),
            }
            drop(update);
            Box::pin(sleep(ROOM_RETRY)).await;
        }
    }

    async fn begin(&mut self) -> Result<Tenant, ApiError> {
        let limit = Instant::now() + PATIENCE;
        let tenant = loop {
            let asked = timeout_at(limit, self.gateway.calls.tenancy(&self.space, self.issued));
            match asked.await.map_err(|_| out_of_touch())? {
                Err(error) if error.code == ErrorCode::Unavailable && Instant::now() < limit => {
                    sleep(RETRY_PAUSE).await
                }
                tenancy => break tenancy?.0,
            }
        };
        self.gateway.watches.queries().lock().admit(self.id, tenant);
        Ok(*self.tenant.insert(tenant))
    }
}

impl Drop for QueryWatcher {
    fn drop(&mut self) {
        self.gateway.watches.queries().lock().remove(self.id);
    }
}
