//! Programs' queries.

use hyper::StatusCode;
use serde::Serialize;
use tidewell_model::request::{QueryCall, Selection};
use tidewell_model::{ApiError, Json, Name, Seq, limits};

use super::{Answer, Scope, name, ok};
use crate::auth::{Claims, Right};
use crate::calls::wrong_response;
use crate::http::{Upload, json_reply};
use crate::shown_doc::Disclosure;

#[derive(Serialize)]
#[serde(tag = "status", rename_all = "lowercase")]
enum Shown {
    Done { seq: Seq, result: Json },
    Failed { seq: Seq, error: Json },
}

pub async fn ask(scope: &Scope<'_>, program: &str, query: &str, body: &mut Upload<'_>) -> Answer {
    let (program, name) = (name(program)?, name(query)?);
    require_query(scope.claims, &program, &name)?;
    let args = parse_arguments(&body.read("the arguments", limits::PAYLOAD_BYTES).await?)?;
    let call = QueryCall { program, name, args, user: scope.claims.caller() };
    let mut docs = scope.select(Selection::Query(Box::new(call))).await?;
    let seq = docs.seq;
    Ok(match docs.docs.pop().and_then(|(_, found)| found).ok_or_else(wrong_response)?.value {
        Ok(result) => ok(&Shown::Done { seq, result }),
        Err(error) => {
            let error = Disclosure::to(scope.claims).of(&error).to_json();
            json_reply(StatusCode::UNPROCESSABLE_ENTITY, &Shown::Failed { seq, error })
        }
    })
}

pub fn require_query(claims: &Claims, program: &Name, name: &Name) -> Result<(), ApiError> {
    claims.require(Right::Query, &[program, "/", name].concat())
}

pub fn parse_arguments(text: &[u8]) -> Result<Json, ApiError> {
    if text.is_empty() { Ok(Json::NULL) } else { Json::parse(text, "the arguments", limits::PAYLOAD_BYTES) }
}
