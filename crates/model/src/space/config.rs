//! A space's own config on top of a release's. Objects are merged by their top-level keys, and values stay as written.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

use crate::Json;

fn members(config: &Json) -> Option<BTreeMap<String, &RawValue>> {
    serde_json::from_slice(config.as_bytes()).ok()
}

/// Unless both are objects, the own one stands for all.
pub fn merged(base: &Json, own: Option<&Json>) -> Json {
    let Some(own) = own else { return base.clone() };
    match (members(base), members(own)) {
        (_, Some(own)) if own.is_empty() => base.clone(),
        (Some(base), Some(own)) => Json::of(&BTreeMap::from_iter(base.into_iter().chain(own))),
        _ => own.clone(),
    }
}

/// What `whole` has otherwise than `base`, if anything.
pub fn own_part(base: &Json, whole: &Json) -> Option<Json> {
    let (Some(base), Some(mut own)) = (members(base), members(whole)) else {
        return (whole != base).then(|| whole.clone());
    };
    own.retain(|key, value| base.get(key).is_none_or(|it| it.get() != value.get()));
    (!own.is_empty()).then(|| Json::of(&own))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_are_merged_by_key_and_anything_else_replaces() {
        for (base, own, whole) in [
            (
                r#"{"a":1,"b":{"x":1}}"#,
                r#"{"b":{"y":1e400},"c":null}"#,
                r#"{"a":1,"b":{"y":1e400},"c":null}"#,
            ),
            (r#"{"a":1}"#, "[1]", "[1]"),
            ("7", r#"{"a":1}"#, r#"{"a":1}"#),
        ] {
            let [base, own, whole] = [base, own, whole].map(Json::from_compact);
            assert_eq!(merged(&base, Some(&own)), whole);
            assert_eq!(own_part(&base, &whole), Some(own));
            assert_eq!(merged(&base, Some(&Json::from_compact("{}"))), base);
            assert_eq!(own_part(&base, &base), None);
        }
    }
}
