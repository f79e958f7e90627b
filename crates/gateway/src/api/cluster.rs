//! The operator's view of the cluster, and changes to its members.

use std::time::Duration;

use hyper::StatusCode;
use serde::Deserialize;
use serde_json::json;
use tidewell_model::cluster::{self, CONTROL_GROUP, ClusterStatus, Liveness, NodeStatus, Question, Stranded};
use tidewell_model::cluster_history::Record;
use tidewell_model::version::SEVENTH;
use tidewell_model::{ApiError, ErrorCode, Name};

use super::{Answer, history_words, ok, secret_change};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::{PATIENCE, unavailable, wrong_response};
use crate::half_close::check_client_waits;
use crate::http::{Upload, bad_request, page_limit, parse_object, parse_param, query_params};

const BODY_BYTES: usize = 1 << 20;
const FINALIZE_POLL: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct Recovery {
    lost: Vec<String>,
    #[serde(default)]
    accept_data_loss: bool,
    revision: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct Resumption {
    without: Vec<String>,
    #[serde(default)]
    no_disk_was_restored: bool,
    revision: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct GivingUp {
    /// As texts, since their numbers are not exact in JavaScript.
    shards: Vec<String>,
    lost: Vec<String>,
    #[serde(default)]
    accept_data_loss: bool,
    revision: Option<String>,
}

pub(super) async fn ask(gateway: &Gateway, question: Question) -> Result<cluster::Answer, ApiError> {
    let asked = tokio::time::timeout(Duration::from_millis(PATIENCE), gateway.backend.ask_cluster(question));
    asked.await.map_err(|_| unavailable("the control group did not answer in time"))?
}

pub async fn ask_status(gateway: &Gateway) -> Result<ClusterStatus, ApiError> {
    match ask(gateway, Question::Status).await? {
        cluster::Answer::Status(status) => Ok(status),
        _ => Err(wrong_response()),
    }
}

pub async fn status(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    let mut status = ask_status(gateway).await?;
    status.nodes.sort_by(|a, b| a.info.name.cmp(&b.info.name));
    let show = |NodeStatus {
                    info,
                    liveness,
                    build,
                    draining,
                    awaited,
                    control,
                    shards,
                    leads,
                    spaces,
                    secrets,
                    cut_links,
                }: &NodeStatus| {
        json!({
            "name": info.name,
            "role": info.role,
            "machine": info.machine,
            "zone": info.zone,
            "url": info.url,
            "up": *liveness == Liveness::Up,
            "liveness": liveness,
            "release": build.as_ref().map(|it| &it.release),
            "versions": build.as_ref().map(|it| it.versions),
            "draining": draining,
            "awaited": awaited,
            "control": control,
            "shards": shards,
            "leads": leads,
            "spaces": spaces,
            "secrets": secrets,
            "cutLinks": Vec::from_iter(cut_links.iter().filter_map(|&peer| gateway.backend.name_of(peer))),
        })
    };
    Ok(ok(&json!({
        "id": status.id.map(|id| id.to_string()),
        "version": status.version,
        "nodes": status.nodes.iter().map(show).collect::<Vec<_>>(),
        "shards": status.shards,
        "groups": status.shards + 1,
        "underReplicated": status.under_replicated,
        "short": status.under_replicated - status.unreported,
        "unreported": status.unreported,
        "changing": status.changing,
        "secret": secret_change::progress(&status),
    })))
}

pub async fn history(gateway: &Gateway, claims: &Claims, query: &str) -> Answer {
    claims.require_admin()?;
    let [after, limit] = query_params(query, ["after", "limit"])?;
    let (after, limit) =
        (parse_param("after", after, "a seq")?, page_limit(limit.or(Some("100".into())))?.into());
    let cluster::Answer::History(page) = ask(gateway, Question::History { after, limit }).await? else {
        return Err(wrong_response());
    };
    let show = |record: Record| {
        let (what, why) = (history_words::what(&record), record.reason.map(history_words::why));
        let Record { seq, at, kind, reason, shard, node, from, to } = record;
        let shard = shard.map(|it| if it == CONTROL_GROUP { "control".into() } else { it.to_string() });
        json!({
            "seq": seq, "at": at, "kind": kind, "reason": reason, "shard": shard, "node": node, "from": from, "to": to,
            "what": what, "why": why,
        })
    };
    let next = page.records.last().map(|it| it.seq).filter(|&seq| seq < page.last);
    let entries = Vec::from_iter(page.records.into_iter().map(show));
    Ok(ok(&json!({ "entries": entries, "next": next, "last": page.last })))
}

pub async fn found(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    match ask(gateway, Question::Found).await? {
        cluster::Answer::Founded => Ok(ok(&json!({ "status": "founded" }))),
        _ => Err(wrong_response()),
    }
}

pub async fn finalize(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    let deadline = gateway.backend.mono() + PATIENCE;
    loop {
        let cluster::Answer::Finalizing { version, awaited } = ask(gateway, Question::Finalize).await? else {
            return Err(wrong_response());
        };
        let Some(first) = awaited.first() else { return Ok(ok(&json!({ "version": version }))) };
        if gateway.backend.mono() >= deadline {
            let others = if awaited.len() > 1 { " and others" } else { "" };
            return Err(unavailable(format!(
                "the cluster has version {version}, and waits to hear from {first}{others}"
            )));
        }
        tokio::time::sleep(FINALIZE_POLL).await;
    }
}

pub async fn retire(gateway: &Gateway, claims: &Claims, name: &str) -> Answer {
    claims.require_admin()?;
    let name = Name::new(name)?;
    check_client_waits().await?;
    let (code, status) = match ask(gateway, Question::Retire(name.clone())).await? {
        cluster::Answer::Draining => (StatusCode::ACCEPTED, "draining"),
        cluster::Answer::Retired => (StatusCode::OK, "retired"),
        _ => return Err(wrong_response()),
    };
    let mut reply = ok(&json!({ "name": name, "status": status }));
    *reply.status_mut() = code;
    Ok(reply)
}

pub async fn recover(gateway: &Gateway, claims: &Claims, body: &mut Upload<'_>) -> Answer {
    claims.require_admin()?;
    let Recovery { lost, accept_data_loss, revision } =
        parse_object(&body.read("the request", BODY_BYTES).await?)?;
    survey(
        gateway,
        Question::Recover {
            lost: names(&lost)?,
            accepts_loss: accept_data_loss,
            revision: parse_revision(revision)?,
        },
    )
    .await
}

pub async fn resume(gateway: &Gateway, claims: &Claims, body: &mut Upload<'_>) -> Answer {
    claims.require_admin()?;
    let Resumption { without, no_disk_was_restored, revision } =
        parse_object(&body.read("the request", BODY_BYTES).await?)?;
    survey(
        gateway,
        Question::Resume {
            without: names(&without)?,
            is_attested: no_disk_was_restored,
            revision: parse_revision(revision)?,
        },
    )
    .await
}

pub async fn give_up(gateway: &Gateway, claims: &Claims, body: &mut Upload<'_>) -> Answer {
    claims.require_admin()?;
    let GivingUp { shards, lost, accept_data_loss, revision } =
        parse_object(&body.read("the request", BODY_BYTES).await?)?;
    let number = |text: &String| match text.parse() {
        Ok(CONTROL_GROUP) => {
            Err(ApiError::new(ErrorCode::NotFound, format!("the cluster has no shard {text}")))
        }
        Ok(shard) => Ok(shard),
        Err(_) if text == "control" => Ok(CONTROL_GROUP),
        Err(_) => Err(bad_request(format!("{text:?} is not a shard's number, nor \"control\""))),
    };
    let shards = shards.iter().map(number).collect::<Result<_, _>>()?;
    survey(
        gateway,
        Question::GiveUp {
            shards,
            lost: names(&lost)?,
            accepts_loss: accept_data_loss,
            revision: parse_revision(revision)?,
        },
    )
    .await
}

fn parse_revision(text: Option<String>) -> Result<Option<u64>, ApiError> {
    let parse =
        |text: String| text.parse().map_err(|_| bad_request("`revision` must be that of an earlier answer"));
    text.map(parse).transpose()
}

fn names(texts: &[String]) -> Result<Vec<Name>, ApiError> {
    texts.iter().map(|name| Name::new(name)).collect()
}

async fn survey(gateway: &Gateway, question: Question) -> Answer {
    check_client_waits().await?;
    let cluster::Answer::Stranded { groups, fenced, revision } = ask(gateway, question).await? else {
        return Err(wrong_response());
    };
    let show = |Stranded { group, survivors, silent }| {
        let group = if group == CONTROL_GROUP { "control".into() } else { format!("shard {group}") };
        json!({ "group": group, "survivors": survivors, "silent": silent })
    };
    // A node of the last release would refuse the field.
    let revision = (gateway.backend.version() >= SEVENTH).then(|| revision.to_string());
    Ok(ok(
        &json!({ "groups": Vec::from_iter(groups.into_iter().map(show)), "fenced": fenced, "revision": revision }),
    ))
}
