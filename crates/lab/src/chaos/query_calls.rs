//! Calls of the programs' query, each recorded with its answer.

use serde::Deserialize;
use serde_json::{Value, json};
use tidewell_model::Seq;

use super::clients::{Clients, Effort, exchange};
use crate::check::history::{Entry, Via};
use crate::check::query::{Ending, QUERY, Question, Report};
use crate::client::{Method, Request, Response};

impl Clients {
    pub(super) async fn ask(&self, space: &str, question: Question, effort: Effort) -> Option<(Seq, Report)> {
        let path = format!("programs/{}/queries/{QUERY}", question.program);
        let request = Request::in_space(Method::POST, space, path).json(&json!(question.probes));
        let (client, sent) = (self.users.client(&self.client, space, &question.user), self.recorder.now());
        let response = exchange(&client, &request, effort).await;
        let (seq, report) = self.understand((space, sent, &request), response, answer_in)?;
        self.recorder.record(
            space,
            sent,
            Entry::Query { question, via: Via::Call, seq, report: report.clone() },
        );
        Some((seq, report))
    }
}

fn answer_in(response: &Response) -> Option<(Seq, Report)> {
    let body: Value = response.json().ok()?;
    let report = report_in(&body["result"], body.get("error"))?;
    let status = if report.ending == Ending::Return { 200 } else { 422 };
    (response.status == status).then_some((body["seq"].as_u64()?, report))
}

/// `None` unless it came in the way that the query ended.
pub(super) fn report_in(result: &Value, error: Option<&Value>) -> Option<Report> {
    let (ending, report) = match error {
        None => (Ending::Return, Report::deserialize(result)),
        Some(error) => match error["code"].as_str()? {
            "rejected" => (Ending::Reject, Report::deserialize(&error["data"])),
            "handler_threw" => (Ending::Throw, serde_json::from_str(error["message"].as_str()?)),
            _ => return None,
        },
    };
    report.ok().filter(|report| report.ending == ending)
}
