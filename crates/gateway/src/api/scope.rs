//! What every request about a space works with.

use std::borrow::Cow;

use serde_json::json;
use tidewell_model::message::Issued;
use tidewell_model::request::{Docs, Expect, Guard, Request, Response, Selection};
use tidewell_model::version::SEVENTH;
use tidewell_model::{ApiError, Cause, ErrorCode, Name, Tenant, Text, limits};

use super::{Answer, ok};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::wrong_response;
use crate::http::{Headers, bad_request, decode_path, query_params};
use crate::shown_doc::Disclosure;

/// A request about one space, with a token that is good for that space.
pub struct Scope<'a> {
    pub gateway: &'a Gateway,
    pub claims: &'a Claims,
    pub space: Name,
    pub headers: &'a Headers<'a>,
    pub query: &'a str,
    pub issued: Option<Issued>,
}

/// For which tenant a request is made. Only the admin's reads need name none.
pub fn issued(claims: &Claims, named: Option<Tenant>, is_write: bool) -> Result<Option<Issued>, ApiError> {
    match (claims.issued(), named) {
        (None, _) => Ok(named.or(is_write.then_some(0)).map(Issued::For)),
        (Some(own), Some(named)) if own.tenant() != named => {
            let own = own.tenant();
            let message =
                format!("the request names the tenant {named}, but its token is for the tenant {own}");
            Err(ApiError::new(ErrorCode::WrongTenant, message))
        }
        (issued, _) => Ok(issued),
    }
}

impl Scope<'_> {
    pub fn ask(&self, request: Request) -> impl Future<Output = Result<Response, ApiError>> + use<> {
        self.gateway.calls.ask_as(&self.space, request, self.issued)
    }

    pub async fn select(&self, selection: Selection) -> Result<Docs, ApiError> {
        let docs = self.gateway.calls.select(&self.space, selection, self.issued).await;
        docs.map_err(|error| Disclosure::to(self.claims).of_refusal(error))
    }

    /// Makes a write under the request's idempotency key.
    pub async fn write(&self, write: Request, expect: Option<Expect>) -> Result<Response, ApiError> {
        let guard = Guard { user: self.claims.user_name().clone(), key: self.idempotency_key()?, expect };
        self.ask(Request::Guarded(Box::new(write), guard)).await
    }

    /// Makes a write whose answer is the seq that it committed at.
    pub async fn change(&self, write: Request, expect: Option<Expect>) -> Answer {
        let Response::Committed(seq) = self.write(write, expect).await? else {
            return Err(wrong_response());
        };
        Ok(ok(&json!({ "seq": seq })))
    }

    /// The id of a request for one document: the rest of its path, or else its query's.
    pub fn doc_id<'b>(&'b self, in_path: Option<&'b str>) -> Result<Cow<'b, str>, ApiError> {
        match in_path {
            Some(path) => decode_path(path),
            None => query_params(self.query, ["id"]).map(|[id]| id.unwrap_or_default()),
        }
    }

    /// That of an event which it posts.
    pub fn cause(&self) -> Cause {
        let Headers { traceparent, tracestate, .. } = self.headers;
        let cause = traceparent.get().ok().flatten().map_or(Cause::NONE, Cause::traced);
        let has_state = !tracestate.is_empty() && self.gateway.backend.version() >= SEVENTH;
        if has_state { cause.with_tracestate(tracestate) } else { cause }
    }

    pub fn idempotency_key(&self) -> Result<Option<Text>, ApiError> {
        idempotency_key(self.headers)
    }
}

pub fn idempotency_key(headers: &Headers<'_>) -> Result<Option<Text>, ApiError> {
    match headers.key.get()? {
        Some(key) if key.is_empty() || key.len() > limits::KEY_BYTES => {
            Err(bad_request(format!("an Idempotency-Key must be 1 to {} bytes long", limits::KEY_BYTES)))
        }
        key => Ok(key.map(Text::from)),
    }
}
