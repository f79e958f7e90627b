//! A document as reads and watches show it.

use serde::Serialize;
use tidewell_model::load::Versioned;
use tidewell_model::{DocId, Json, Seq};

#[derive(Serialize)]
pub struct ShownDoc<'a> {
    id: &'a DocId,
    version: Seq,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<&'a Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Json>,
}

impl<'a> ShownDoc<'a> {
    pub fn new(id: &'a DocId, doc: Option<&'a Versioned>) -> Self {
        Self {
            id,
            version: doc.map_or(0, |doc| doc.version),
            value: doc.and_then(|doc| doc.value.as_ref().ok()),
            error: doc.and_then(|doc| doc.value.as_ref().err()).map(|error| error.to_json()),
        }
    }
}
