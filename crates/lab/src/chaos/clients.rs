//! Requests to the cluster, each recorded with its answer.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tidewell_model::{Seq, Text};
use tokio::time::{Instant, sleep, timeout};

use super::keys::Keys;
use super::recorder::Recorder;
use super::users::Users;
use crate::check::history::{
    Accepted, Commit, CommitAnswer, Entry, Failure, Gap, Micros, Outcome, SeenDoc, Selection,
};
use crate::check::script::{
    self, COMMIT_RECEIPTS, Following, Receipt, SECRET, Script, Tag, Upgrade, secret_value,
};
use crate::client::{Carrier, Client, Doc, Docs, EventState, Method, Request, Response, escape};

/// Shorter than a pause, so that clients go on to other nodes while their first attempt still lives.
const FIRST_TIMEOUT: Duration = Duration::from_millis(1_500);
const RETRY_FOR: Duration = Duration::from_secs(60);
const BACKOFF: Duration = Duration::from_millis(100);

/// How hard a client tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// One attempt, with no idempotency key.
    Once,
    /// Attempts under one key, at node after node, each with more patience than the last.
    Retrying,
}

pub struct Clients {
    /// For requests that are not recorded.
    pub client: Client,
    pub recorder: Recorder,
    pub keys: Keys,
    pub spaces: Vec<Text>,
    /// Where programs may send HTTP requests.
    pub outside: Option<Text>,
    pub(super) following: Following,
    pub(super) users: Users,
    pub(super) last_tag: AtomicU32,
    answers: AtomicU64,
    pub(super) overtime: AtomicBool,
}

impl Clients {
    pub fn new(client: Client, spaces: Vec<Text>, recorder: Recorder, outside: Option<Text>) -> Self {
        Self {
            client: client.over(Carrier::Both),
            recorder,
            keys: Keys::default(),
            spaces,
            outside,
            following: Following::OneValue,
            users: Users::default(),
            last_tag: 0.into(),
            answers: 0.into(),
            overtime: false.into(),
        }
    }

    pub fn new_tag(&self) -> Tag {
        self.last_tag.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// While the stores are down. The first of their snapshots was taken after `since`.
    pub fn note_restore(&self, since: Micros) {
        self.recorder.record("", since, Entry::Restored);
    }

    /// How many requests have had a final answer, queries aside.
    pub fn answers(&self) -> u64 {
        self.answers.load(Ordering::Relaxed)
    }

    /// Whether a wait has passed only because a backlog put its deadline off.
    pub fn needed_more_time(&self) -> bool {
        self.overtime.load(Ordering::Relaxed)
    }

    pub(super) fn keyed(&self, request: Request, tag: Tag, effort: Effort) -> Request {
        if effort == Effort::Once { request } else { request.key(self.keys.of(tag)) }
    }

    pub(super) async fn exchange(&self, request: &Request, effort: Effort) -> Option<Response> {
        let response = exchange(&self.client, request, effort).await;
        response.inspect(|_| _ = self.answers.fetch_add(1, Ordering::Relaxed))
    }

    /// Parses an answer. One that does not parse is recorded for the checker to judge.
    pub(super) fn understand<T>(
        &self,
        (space, sent, request): (&str, Micros, &Request),
        response: Option<Response>,
        parse: impl FnOnce(&Response) -> Option<T>,
    ) -> Option<T> {
        let response = response?;
        let parsed = parse(&response);
        if parsed.is_none() {
            let body: Value = response.json().unwrap_or_default();
            let code = body["error"]["code"].as_str().unwrap_or_default().into();
            let answer = format!("{} {}", response.status, String::from_utf8_lossy(&response.body));
            self.recorder.record(space, sent, Entry::Surprise { request: request.to_string(), code, answer });
        }
        parsed
    }

    /// Of several attempts, another may be taken when there is room.
    fn note_refusal(
        &self,
        (space, sent): (&str, Micros),
        tag: Tag,
        effort: Effort,
        response: &Option<Response>,
    ) {
        if effort == Effort::Once && says_full(response) {
            self.recorder.record(space, sent, Entry::Refused(tag));
        }
    }

    /// A script that throws or rejects tells what it has read.
    fn note_error(&self, space: &str, sent: Micros, error: &Value) {
        let receipt = match error["code"].as_str() {
            Some("handler_threw") => serde_json::from_str(error["message"].as_str().unwrap_or_default()),
            Some("rejected") => Receipt::deserialize(&error["data"]),
            _ => return,
        };
        let surprise =
            |_| Entry::Surprise { request: "a run".into(), code: "".into(), answer: error.to_string() };
        self.recorder.record(space, sent, receipt.map_or_else(surprise, Entry::FailedRun));
    }

    pub async fn post(
        &self,
        space: &str,
        program: &str,
        script: &Script,
        wait: Duration,
        effort: Effort,
    ) -> Option<Accepted> {
        let request = self.keyed(Request::event(space, program, "run"), script.tag, effort);
        let request = request.json(&json!(script)).wait(wait);
        let entry = |answer| Entry::Post { program: program.into(), script: script.clone(), answer };
        let sent = self.recorder.begin(space, || entry(None));
        let response = self.exchange(&request, effort).await;
        self.note_refusal((space, sent), script.tag, effort, &response);
        if let Some(Ok(reply)) = response.as_ref().map(Response::event) {
            self.note_error(space, sent, &reply.error);
        }
        let answer = self.understand((space, sent, &request), response, accepted);
        self.recorder.record(space, sent, entry(answer.clone()));
        answer
    }

    pub async fn commit(&self, space: &str, commit: Commit, effort: Effort) -> CommitAnswer {
        let present = commit.writes.iter().filter_map(|(id, cell)| Some((id.to_string(), json!((*cell)?))));
        let mut set: Map<_, _> = present.collect();
        set.insert(format!("{COMMIT_RECEIPTS}{}", commit.tag), commit.tag.into());
        let delete: Vec<_> =
            commit.writes.iter().filter(|(_, cell)| cell.is_none()).map(|(id, _)| id).collect();
        let triggers = if commit.skips_triggers { "skip" } else { "run" };
        let request = self
            .keyed(Request::in_space(Method::POST, space, "commit"), commit.tag, effort)
            .json(&json!({ "expect": commit.expect, "set": set, "delete": delete, "triggers": triggers }));
        let unanswered = || Entry::Commit { commit: commit.clone(), answer: CommitAnswer::Unknown };
        let sent = self.recorder.begin(space, unanswered);
        let response = self.exchange(&request, effort).await;
        self.note_refusal((space, sent), commit.tag, effort, &response);
        let answer = self.understand((space, sent, &request), response, |it| commit_answer(it, 412));
        let answer = answer.unwrap_or(CommitAnswer::Unknown);
        self.recorder.record(space, sent, Entry::Commit { commit, answer });
        answer
    }

    pub async fn read(&self, space: &str, selection: Selection, effort: Effort) -> Option<Vec<SeenDoc>> {
        let request = match &selection {
            Selection::Ids(ids) => {
                Request::in_space(Method::POST, space, "read").json(&json!({ "ids": ids }))
            }
            Selection::List(range) => {
                let after =
                    range.after.as_ref().map(|id| format!("&after={}", escape(id))).unwrap_or_default();
                let query = format!("docs?prefix={}&limit={}{after}", escape(&range.prefix), range.limit);
                Request::in_space(Method::GET, space, query)
            }
        };
        let sent = self.recorder.now();
        let response = self.exchange(&request, effort).await;
        let (seq, docs) = self.understand((space, sent, &request), response, cells_in)?;
        self.recorder.record(space, sent, Entry::Read { selection, seq, docs: docs.clone() });
        Some(docs)
    }

    /// Installs a new release, in one attempt, and says whether that was acknowledged.
    pub async fn deploy(&self, space: &str, program: &str) -> bool {
        let release = self.new_tag();
        let request = Request::in_space(Method::PUT, space, format_args!("programs/{program}"))
            .json(&script::deployment(space, program, release, self.following));
        let entry = |seq| Entry::Deploy { program: program.into(), release, seq };
        self.send_once(space, &request, seq_in, entry).await.is_some()
    }

    pub async fn upgrade(&self, space: &str, upgrade: Upgrade) {
        let request =
            Request::in_space(Method::POST, space, "upgrade").json(&upgrade.body(space, self.following));
        let entry = |answer: Option<_>| Entry::Upgrade {
            upgrade: upgrade.clone(),
            answer: answer.unwrap_or(CommitAnswer::Unknown),
        };
        self.send_once(space, &request, |it| commit_answer(it, 404), entry).await;
    }

    /// Gives the space's secret a new value, in one attempt, and says whether that was acknowledged.
    pub async fn replace_secret(&self, space: &str) -> bool {
        let value = secret_value(self.new_tag());
        let request =
            Request::in_space(Method::PUT, space, format_args!("secrets/{SECRET}")).json(&json!(value));
        self.send_once(space, &request, seq_in, |seq| Entry::Secret { value: value.clone(), seq })
            .await
            .is_some()
    }

    /// With all of the client's patience, since what has no answer is hard to check. What a full space refuses
    /// gets no entry, so the checker takes it for never done.
    async fn send_once<T: Copy>(
        &self,
        space: &str,
        request: &Request,
        parse: impl FnOnce(&Response) -> Option<T>,
        entry: impl Fn(Option<T>) -> Entry,
    ) -> Option<T> {
        let sent = self.recorder.begin(space, || entry(None));
        let response = self.client.send(self.client.next_node(), request).await.ok();
        let is_refused = says_full(&response);
        let answer = self.understand((space, sent, request), response.filter(|it| !it.is_retryable()), parse);
        if !is_refused {
            self.recorder.record(space, sent, entry(answer));
        }
        answer
    }

    /// Records the space's failures, then retries those that a retry may mend and dismisses the rest.
    pub async fn sweep_failures(&self, space: &str, effort: Effort) {
        let sent = self.recorder.now();
        for failure in self.failures(space).await.unwrap_or_default() {
            let retry = Request::in_space(Method::POST, space, format_args!("failures/{}/retry", failure.id));
            let dismiss = Request::in_space(Method::DELETE, space, format_args!("failures/{}", failure.id));
            let is_hopeless =
                matches!(failure.code.as_str(), "undeliverable" | "rejected") || failure.is_for_triggers();
            self.recorder.record(space, sent, Entry::Failure(failure));
            if !is_hopeless {
                // Only a failure that was its sender's reply, or an outdated gap, may refuse.
                let Some(response) = self.exchange(&retry, effort).await else { return };
                if response.status != 409 {
                    continue;
                }
            }
            if self.exchange(&dismiss, effort).await.is_none() {
                return;
            }
        }
    }

    pub async fn failures(&self, space: &str) -> Result<Vec<Failure>> {
        #[derive(Deserialize)]
        struct Page {
            failures: Vec<Value>,
            next: Value,
        }
        let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), String::from);
        let (mut failures, mut after) = (Vec::new(), String::new());
        loop {
            let request = Request::in_space(Method::GET, space, format_args!("failures{after}"));
            let sent = self.recorder.now();
            let page: Page = self.client.call(&request).await?;
            page.failures.iter().for_each(|failure| self.note_error(space, sent, &failure["error"]));
            failures.extend(page.failures.iter().map(|failure| Failure {
                id: text(&failure["id"]).into(),
                tag: Tag::deserialize(&failure["payload"]["tag"]).ok(),
                code: text(&failure["error"]["code"]).into(),
                message: text(&failure["error"]["message"]),
                gap: gap_in(failure),
                failed_at: failure["failedAt"].as_u64().unwrap_or_default(),
            }));
            if page.next.is_null() {
                return Ok(failures);
            }
            after = format!("?after={}", text(&page.next));
        }
    }
}

pub(super) async fn exchange(client: &Client, request: &Request, effort: Effort) -> Option<Response> {
    let (started, node_for) = (Instant::now(), client.itinerary(request));
    for attempt in 0.. {
        let patience = FIRST_TIMEOUT + request.wait + started.elapsed() / 4;
        let answer = timeout(patience, client.send(node_for(attempt), request));
        if let Ok(Ok(response)) = answer.await
            && !response.is_retryable()
        {
            return Some(response);
        }
        if effort == Effort::Once || started.elapsed() > RETRY_FOR {
            break;
        }
        sleep(BACKOFF).await;
    }
    None
}

fn gap_in(failure: &Value) -> Option<Gap> {
    let is_gap = failure["error"]["code"] == "load_failed" && failure["stream"].as_str()?.starts_with('@');
    let [before, after] = ["before", "after"].map(|side| u32::deserialize(&failure["payload"][side]).ok());
    is_gap.then_some(Gap { program: failure["program"].as_str()?.into(), before, after, is_in_doubt: false })
}

pub(super) fn says_full(response: &Option<Response>) -> bool {
    response.as_ref().is_some_and(|response| response.status == 413)
}

fn seq_in(response: &Response) -> Option<Seq> {
    response.json::<Value>().ok().filter(|_| response.status == 200)?["seq"].as_u64()
}

fn commit_answer(response: &Response, mismatch: u16) -> Option<CommitAnswer> {
    if response.status == mismatch {
        Some(CommitAnswer::Mismatch)
    } else {
        seq_in(response).map(CommitAnswer::Committed)
    }
}

fn accepted(response: &Response) -> Option<Accepted> {
    let reply = response.event().ok()?;
    let outcome = match reply.status {
        EventState::Accepted => Outcome::Pending,
        EventState::Done => {
            Outcome::Done { result: u32::deserialize(&reply.result).ok()?, committed: reply.commit_seq? }
        }
        EventState::Failed => Outcome::Failed { code: reply.error["code"].as_str()?.into() },
    };
    Some(Accepted { id: reply.id.into(), seq: reply.seq, outcome })
}

fn cells_in(response: &Response) -> Option<(Seq, Vec<SeenDoc>)> {
    let Docs { seq, docs, .. } = response.json().ok()?;
    Some((seq, docs.into_iter().map(seen_doc).collect::<Option<_>>()?))
}

pub(super) fn seen_doc(doc: Doc) -> Option<SeenDoc> {
    let cell = serde_json::from_value(doc.value).ok().filter(|_| doc.error.is_none())?;
    Some(SeenDoc(doc.id.into(), doc.version, cell))
}
