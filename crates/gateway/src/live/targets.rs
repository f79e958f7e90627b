//! What a client wants to watch, and whether it may.

use std::sync::Arc;

use tidewell_model::watch::Target;
use tidewell_model::wave::is_under;
use tidewell_model::{ApiError, DocId, ErrorCode, Name, Text, limits};

use crate::auth::{Claims, Right};
use crate::http::bad_request;

/// Checks what a client wants to watch, and puts it in the one form that equal wishes share.
pub fn targets(ids: Vec<Text>, mut prefixes: Vec<Text>) -> Result<Arc<[Target]>, ApiError> {
    let count = ids.len() + prefixes.len();
    if count == 0 {
        return Err(bad_request("a watch needs at least one id or prefix"));
    }
    if count > limits::WATCH_TARGETS {
        let message =
            format!("the watch has {count} ids and prefixes; the limit is {}", limits::WATCH_TARGETS);
        return Err(ApiError::new(ErrorCode::LimitExceeded, message));
    }
    if prefixes.iter().any(|prefix| prefix.len() > limits::DOC_ID_BYTES) {
        let message = format!("a prefix may be at most {} bytes long", limits::DOC_ID_BYTES);
        return Err(ApiError::new(ErrorCode::InvalidId, message));
    }
    // Those under another prefix come right after it, the derived ones apart.
    prefixes.sort_by(|a, b| (a.starts_with('@'), a).cmp(&(b.starts_with('@'), b)));
    prefixes.dedup_by(|later, earlier| is_under(later, earlier));
    let ids = ids.iter().map(|id| DocId::new(id).map(Target::Id));
    let mut targets = ids
        .chain(prefixes.into_iter().map(|prefix| Ok(Target::Prefix(prefix))))
        .collect::<Result<Vec<_>, _>>()?;
    targets.sort();
    targets.dedup();
    Ok(targets.into())
}

pub fn require_rights(claims: &Claims, space: &Name, targets: &[Target]) -> Result<(), ApiError> {
    claims.require_space(space)?;
    targets.iter().try_for_each(|target| claims.require(Right::Read, target.as_str()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_wishes_have_one_form() {
        let form = |ids: &[&str], prefixes: &[&str]| {
            let texts = |items: &[&str]| items.iter().map(Text::new).collect();
            targets(texts(ids), texts(prefixes)).unwrap()
        };
        assert_eq!(form(&["b", "a", "b"], &["t/1", "t/", "t/"]), form(&["a", "b"], &["t/"]));
        assert_eq!(form(&[], &["z", "@p/x", "", "@p/", "0"]), form(&[], &["", "@p/"]));
        assert_eq!(form(&[], &["", "@"]).len(), 2);
    }
}
