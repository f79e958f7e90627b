//! What a space has yet to do, and what each part of that waits for.

use serde_json::json;
use tidewell_model::Name;
use tidewell_model::backlog::{ProgramBacklog, Waits};
use tidewell_model::caller::Call;
use tidewell_model::feed::Holder;
use tidewell_model::outbox::OutboxSpan;
use tidewell_model::request::{Request, Response};

use super::{Answer, Scope, ok};
use crate::auth::Right;
use crate::calls::wrong_response;

pub async fn queue(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let Response::Backlog(backlog) = scope.ask(Request::Backlog).await? else { return Err(wrong_response()) };
    let (waits, otherwise) = match backlog.holder {
        None => (Waits::default(), "an executor"),
        Some(holder) => match inspect(scope, holder).await {
            Some(waits) => (waits, "its turn"),
            None => (Waits::default(), "its executor, which does not answer"),
        },
    };
    let otherwise = waits.others.as_deref().unwrap_or(otherwise);
    let Response::Waits(of_outbox) = scope.ask(Request::OutboxWaits).await? else {
        return Err(wrong_response());
    };
    let wait_of = |waits: &[(Name, String)], name: &Name, otherwise: &str| {
        waits.iter().find(|(waiter, _)| waiter == name).map_or(otherwise, |(_, wait)| wait).to_owned()
    };
    let program = |it @ ProgramBacklog { program, pending, oldest, stream, waited_ms }: &ProgramBacklog| {
        if it.is_only_deferred() {
            return json!({ "program": program, "pending": pending, "waitingFor": "room for its deferred events" });
        }
        json!({
            "program": program,
            "pending": pending,
            "oldest": { "id": oldest.to_string(), "stream": stream, "waitedMs": waited_ms },
            "waitingFor": wait_of(&waits.programs, program, otherwise),
        })
    };
    let target = |OutboxSpan { target, rows, delivered, .. }: &OutboxSpan| {
        json!({
            "space": target,
            "pending": rows,
            "delivered": delivered,
            "waitingFor": wait_of(&of_outbox.targets, target, "its turn"),
        })
    };
    let mut queue = json!({
        "programs": backlog.programs.iter().map(program).collect::<Vec<_>>(),
        "targets": backlog.targets.iter().map(target).collect::<Vec<_>>(),
        "delayedSends": backlog.delayed_sends,
        "httpRequests": backlog.http_requests,
    });
    if !backlog.unreadable.is_empty() {
        queue["stuck"] = json!(true);
        queue["unreadable"] = json!(backlog.unreadable);
    }
    Ok(ok(&queue))
}

/// The store's part is worth showing without the executor's, most of all when that one is stuck.
async fn inspect(scope: &Scope<'_>, holder: Holder) -> Option<Waits> {
    let calls = &scope.gateway.calls;
    match calls.call(Call::Inspect(scope.space.clone(), holder), calls.deadline()).await {
        Ok(Response::Waits(waits)) => Some(waits),
        _ => None,
    }
}
