//! The end of an attempt, with all the costly work on it done: a lane only has to store it.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;

use crate::redaction::Redactor;
use crate::{HttpBody, HttpResult, HttpTicket};

#[derive(Debug)]
pub struct HttpAnswer {
    pub ticket: HttpTicket,
    /// Its messages are redacted, and a whole body has moved to `shown`.
    pub(crate) result: HttpResult,
    pub(crate) shown: Shown,
    /// Some of the request may have reached its server.
    pub(crate) has_left: bool,
}

/// What a program or an operator may see of a response.
#[derive(Debug, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Shown {
    headers: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub body: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    body_base64: Option<String>,
}

impl HttpAnswer {
    /// If the ticket has secrets, a server can make this take seconds. So no lane may call it.
    pub fn new(ticket: HttpTicket, mut result: HttpResult) -> Self {
        let (redactor, mut shown) = (Redactor::new(ticket.secrets.clone()), Shown::default());
        if let HttpResult::Response { status, headers, body } = &mut result {
            if ticket.shows(*status) {
                shown = Shown::new(&redactor, std::mem::take(headers), body);
            }
            if let HttpBody::Text(_) | HttpBody::Bytes { .. } = body {
                *body = HttpBody::Text(String::new());
            }
        }
        if let HttpResult::Failed(message)
        | HttpResult::Refused(message)
        | HttpResult::Response {
            body: HttpBody::CutOff(message) | HttpBody::Unusable(message), ..
        } = &mut result
        {
            *message = redactor.redact(std::mem::take(message));
        }
        let has_left = !matches!(result, HttpResult::Unsent | HttpResult::Forbidden(_));
        Self { ticket, result, shown, has_left }
    }

    /// For an attempt that may have failed before it had a connection.
    pub fn having_left(self, has_left: bool) -> Self {
        Self { has_left, ..self }
    }

    pub fn result(&self) -> &HttpResult {
        &self.result
    }
}

impl Shown {
    fn new(redactor: &Redactor, pairs: Vec<(String, String)>, body: &HttpBody) -> Self {
        let body_base64 = match body {
            HttpBody::Bytes { bytes, charset, .. } => {
                Some(BASE64_STANDARD.encode(redactor.redact_bytes(bytes, charset)))
            }
            _ => None,
        };
        let in_headers = 2 * pairs.len();
        let mut texts: Vec<_> = pairs.into_iter().flat_map(<[_; 2]>::from).chain(body.text()).collect();
        redactor.redact_all(&mut texts);
        let (body, mut headers) = (texts.split_off(in_headers).pop(), BTreeMap::<String, String>::new());
        for [name, value] in texts.as_chunks().0 {
            let all = headers.entry(name.to_ascii_lowercase()).or_default();
            *all += if all.is_empty() { "" } else { ", " };
            *all += value;
        }
        Self { headers, body, body_base64 }
    }
}
