//! One client's watch.

use std::future::poll_fn;
use std::io::Write;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use tidewell_model::message::Issued;
use tidewell_model::watch::Target;
use tidewell_model::{ApiError, Name, Tenant};

use super::hub::TopicId;
use super::topic::{ReaderId, Update};
use super::{PATIENCE, Reach, explain};
use crate::Gateway;
use crate::shown_doc::{Disclosure, LatestDisclosure};

/// How long a stream or a WebSocket stays silent at most, so that both ends and any proxy know that it lives.
pub const HEARTBEAT: Duration = Duration::from_secs(3);
/// How often an update asks for the memory that slow clients hold.
pub(super) const ROOM_RETRY: Duration = Duration::from_millis(100);
const FRAMING_BYTES: usize = 128;

/// What goes around an update's fields.
#[derive(Clone, Copy)]
pub enum Framing {
    Event,
    Message { id: u64 },
}

pub struct Watcher {
    gateway: Arc<Gateway>,
    space: Name,
    issued: Option<Issued>,
    topic: TopicId,
    reader: ReaderId,
    disclosure: LatestDisclosure,
}

impl Watcher {
    /// `targets` are sorted, and not empty.
    pub fn new(
        gateway: &Arc<Gateway>,
        space: Name,
        targets: Arc<[Target]>,
        issued: Option<Issued>,
        disclosure: LatestDisclosure,
    ) -> Result<Self, ApiError> {
        let (topic, reader) = gateway.watches.0.lock().join(&space, (issued.map(Issued::tenant), targets))?;
        Ok(Self { gateway: gateway.clone(), space, issued, topic, reader, disclosure })
    }

    /// The one list that equal watches share, and that is charged for.
    pub fn targets(&self) -> Arc<[Target]> {
        self.gateway.watches.0.lock().slot(self.topic).topic.targets.clone()
    }

    pub fn reach(&self) -> Reach {
        Reach::Topic(self.topic, self.reader)
    }

    /// The next update, or why there will be none. Dropping the future loses nothing.
    pub async fn next(&self, framing: Framing) -> Result<Bytes, ApiError> {
        let hub = &self.gateway.watches.0;
        let mut patience = PATIENCE;
        loop {
            let update = poll_fn(|context| {
                let mut hub = hub.lock();
                let topic = &mut hub.slot(self.topic).topic;
                let taken = topic.take(self.reader, context.waker())?.zip(topic.tenant);
                taken.map_or(Poll::Pending, |taken| Poll::Ready(Ok::<_, ApiError>(taken)))
            });
            let (update, tenant) = match update.await {
                Ok(next) => next,
                Err(error) => {
                    let error = self.disclosure.get().of_refusal(error);
                    return Err(Box::pin(explain(&self.gateway.calls, &self.space, self.issued, error)).await);
                }
            };
            match hold_rendered(&self.gateway, &self.space, tenant, &update, (framing, self.disclosure.get()))
            {
                Err(_) if !patience.is_zero() => patience = patience.saturating_sub(ROOM_RETRY),
                held => return held,
            }
            drop(update);
            hub.lock().slot(self.topic).topic.rewind(self.reader);
            Box::pin(tokio::time::sleep(ROOM_RETRY)).await;
        }
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.gateway.watches.0.lock().leave(self.topic, self.reader);
    }
}

/// Fails while slow clients hold the memory for it.
pub(super) fn hold_rendered(
    gateway: &Gateway,
    space: &Name,
    tenant: Tenant,
    update: &Update,
    form: (Framing, Disclosure),
) -> Result<Bytes, ApiError> {
    let bytes = FRAMING_BYTES + update.docs.iter().map(|text| text.with(form.1).len() + 1).sum::<usize>();
    let text = gateway
        .memory
        .account(space)
        .of(Some(tenant))
        .hold_made(bytes, || render(tenant, update, form, bytes))?;
    gateway.metrics.count_update(update.reset);
    Ok(text)
}

fn render(
    tenant: Tenant,
    Update { seq, reset, docs }: &Update,
    (framing, disclosure): (Framing, Disclosure),
    bytes: usize,
) -> Vec<u8> {
    let mut text = Vec::with_capacity(bytes);
    let tenant = if *reset && tenant != 0 { format!(r#""tenant":{tenant},"#) } else { String::new() };
    let head = match framing {
        Framing::Event => write!(text, r#"data: {{"seq":{seq},"reset":{reset},{tenant}"docs":["#),
        Framing::Message { id } => {
            write!(text, r#"{{"id":{id},"seq":{seq},"reset":{reset},{tenant}"docs":["#)
        }
    };
    head.expect("writing to memory succeeds");
    for doc in docs.iter() {
        text.extend_from_slice(doc.with(disclosure));
        text.push(b',');
    }
    text.pop_if(|last| *last == b',');
    text.extend_from_slice(if let Framing::Event = framing { b"]}\n\n" } else { b"]}" });
    text
}
