//! What each derived value read when it was last computed.

use serde::Serialize;
use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::request::{Request, Response};
use tidewell_model::wave::{GraphNode, IdRange, Input};
use tidewell_model::{DocId, Text};

use super::{Answer, Scope, page_reply};
use crate::auth::Right;
use crate::calls::wrong_response;
use crate::http::{page_limit, query_params};

#[derive(Serialize)]
struct ShownNode<'a> {
    id: &'a DocId,
    stale: bool,
    inputs: Vec<ShownInput<'a>>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum ShownInput<'a> {
    Doc { id: &'a DocId },
    Range { prefix: &'a Text, above: &'a Option<Text>, below: &'a Option<Text> },
}

fn show((id, node): &(DocId, GraphNode)) -> ShownNode<'_> {
    // The index itself stands for its rows.
    let is_shown = |input: &&Input| match input {
        Input::Doc(id) => !id.is_index_row(),
        Input::Range(range) => !range.prefix.starts_with(INDEX_ROWS),
    };
    let inputs = node.inputs.iter().filter(is_shown).map(|input| match input {
        Input::Doc(id) => ShownInput::Doc { id },
        Input::Range(range) => {
            let IdRange { prefix, above, below } = &**range;
            ShownInput::Range { prefix, above, below }
        }
    });
    ShownNode { id, stale: node.stale, inputs: inputs.collect() }
}

pub async fn page(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let [after, limit] = query_params(scope.query, ["after", "limit"])?;
    let after = after.as_deref().map(DocId::new).transpose()?;
    let Response::Graph(page) = scope.ask(Request::Graph { after, limit: page_limit(limit)? }).await? else {
        return Err(wrong_response());
    };
    Ok(page_reply("nodes", &page, show, |(id, _)| id))
}
