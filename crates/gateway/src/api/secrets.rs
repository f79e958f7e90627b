//! Secrets for programs' HTTP requests. They can be written and deleted, never read.

use tidewell_model::request::{Expect, Request, Secret};
use tidewell_model::{ApiError, limits};

use super::versions::write_precondition;
use super::{Answer, Scope, name};
use crate::auth::Right;
use crate::http::{Upload, bad_request};

/// JSON may spell a byte as six.
const BODY_BYTES: usize = 6 * limits::SECRET_BYTES;

pub async fn put(scope: &Scope<'_>, secret: &str, body: &mut Upload<'_>) -> Answer {
    scope.claims.require_any(Right::Deploy)?;
    let name = name(secret)?;
    let value = Some(read_value(body).await?);
    scope.change(Request::SetSecret { name, value }, condition(scope)?).await
}

pub(super) async fn read_value(body: &mut Upload<'_>) -> Result<Secret, ApiError> {
    // The parser's own message would quote the body.
    let value: String = serde_json::from_slice(&body.read("the secret", BODY_BYTES).await?)
        .map_err(|_| bad_request("the body must be the secret as a JSON string, in double quotes"))?;
    // It stands for a URL or a header's value. A file's mark or last line break is part of neither.
    let value = value.trim_start_matches('\u{feff}').trim_ascii();
    if value.contains(|it: char| it.is_ascii_control() && it != '\t') {
        return Err(bad_request(
            "the secret holds a line break or a control character, as no URL or header can",
        ));
    }
    Ok(Secret(value.into()))
}

pub async fn delete(scope: &Scope<'_>, secret: &str) -> Answer {
    scope.claims.require_any(Right::Deploy)?;
    let name = name(secret)?;
    scope.change(Request::SetSecret { name, value: None }, condition(scope)?).await
}

fn condition(scope: &Scope<'_>) -> Result<Option<Expect>, ApiError> {
    match write_precondition(scope)? {
        Some(Expect::Version(1..)) => Err(bad_request("a secret has no version, so If-Match takes only `*`")),
        expect => Ok(expect),
    }
}
