//! An HTTP request as formats 1 to 3 have it, and the rows of theirs that hold one.

use serde::Deserialize;
use tidewell_model::event::{ReplyTo, Source};
use tidewell_model::outbox::{HttpRequest, MaybeSecret};
use tidewell_model::{Cause, Name, Seq, Text, limits};

use crate::format::rows::{Again, PendingRequest};
use crate::format::whole;

#[derive(Deserialize)]
pub struct OldRequest {
    url: MaybeSecret,
    method: Text,
    headers: Vec<(Text, MaybeSecret)>,
    body: Option<String>,
    reply_to: Option<ReplyTo>,
}

impl From<OldRequest> for HttpRequest {
    fn from(OldRequest { url, method, headers, body, reply_to }: OldRequest) -> Self {
        let (body, timeout) = (body.map(Into::into), limits::REQUEST_TIMEOUT_MS);
        Self { url, method, headers, body, reply_to, timeout, is_confined: false, sign: None, policy: None }
    }
}

#[derive(Deserialize)]
pub enum OldAgain {
    Event(Source, Option<Text>),
    Letter(Name, Name, Name),
    Request(Seq, OldRequest),
    Never,
}

impl From<OldAgain> for Again {
    fn from(again: OldAgain) -> Self {
        match again {
            OldAgain::Event(source, key) => Self::Event { source, key },
            OldAgain::Letter(sender, target, stream) => Self::Letter { sender, target, stream },
            OldAgain::Request(seq, request) => Self::Request { seq, request: Box::new(request.into()) },
            OldAgain::Never => Self::Never,
        }
    }
}

/// Of format 2 or 3.
pub fn pending(bytes: &[u8]) -> Option<PendingRequest> {
    let (leadership, program, request, hops, attempt, since, tries, wait, queued_at) = whole(bytes)?;
    let request = OldRequest::into(request);
    Some(PendingRequest {
        leadership,
        program,
        request,
        hops,
        attempt,
        since,
        tries,
        wait,
        queued_at,
        cause: Cause::NONE,
    })
}
