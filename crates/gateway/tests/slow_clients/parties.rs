//! Selections that share a call.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tidewell_model::feed::Holder;
use tidewell_model::load::Versioned;
use tidewell_model::message::Issued;
use tidewell_model::request::{Docs, Request, Response, Selection};
use tidewell_model::watch::{Position, Target};
use tidewell_model::wave::is_under;
use tidewell_model::{DocId, Json, Seq, Tenant, limits};

use super::watches::{BRIEFLY, next_message, of_id};
use super::*;

const LISTED: [&str; 6] = ["0", "@p/x", "a", "a/1", "a/2", "b"];

/// Every id but `absent/…` has a document whose value is that id. Some names make trouble.
#[derive(Default)]
struct Store {
    seq: Seq,
    tenant: Tenant,
    channel: u64,
    /// How many targets each subscription and read had.
    calls: Vec<usize>,
}

impl Store {
    /// `None` is silence.
    fn answer(&mut self, request: Request, issued: Option<Issued>) -> Option<Result<Response, ErrorCode>> {
        let position = Position { channel: self.channel, pushed: 0, stale: Vec::new() };
        let (targets, subscribes) = match request {
            Request::Watch { targets, .. } => (targets, true),
            Request::Read(Selection::Targets(targets)) => (targets, false),
            _ => return Some(Ok(Response::Channel(position))),
        };
        self.calls.push(targets.len());
        let has = |name: &str| targets.iter().any(|target| target.as_str() == name);
        Some(match subscribes {
            _ if issued.is_some_and(|issued| issued.tenant() != self.tenant) => Err(ErrorCode::WrongTenant),
            true if has("no-room") => Err(ErrorCode::Overloaded),
            true => Ok(Response::Watching(position, self.tenant)),
            _ if has("no-disk") => Err(ErrorCode::Overloaded),
            _ if has("silent") => return None,
            _ if has("unreadable") => Err(ErrorCode::LoadFailed),
            _ if has("@p/slow") => Ok(Response::AskExecutor(Holder {
                node: NodeId(1),
                boot: 1,
                epoch: Default::default(),
                seq: 0,
            })),
            _ => {
                let ids = targets.iter().flat_map(|target| match target {
                    Target::Id(id) => vec![id.as_str()],
                    Target::Prefix(prefix) => LISTED.into_iter().filter(|id| is_under(id, prefix)).collect(),
                });
                let doc = |id: &str| {
                    let found = Versioned { version: 1, value: Ok(Json::of(&id)) };
                    (DocId::new(id).unwrap(), (!id.starts_with("absent/")).then_some(found))
                };
                Ok(Response::Docs(Docs { seq: self.seq, docs: ids.map(doc).collect(), more: has("huge") }))
            }
        })
    }
}

/// Its executor never answers.
fn rig_with_store() -> (Rig, Arc<Mutex<Store>>) {
    let (rig, store) = (Rig::new(), Arc::<Mutex<Store>>::default());
    let (gateway, shared) = (Arc::downgrade(&rig.gateway), store.clone());
    *rig.node.on_message.lock() = Some(Box::new(move |message| {
        let Message::Call { id, request, issued, .. } = message else { return };
        let Some(answer) = shared.lock().answer(request, issued) else { return };
        let gateway = gateway.upgrade().unwrap();
        tokio::spawn(async move {
            sleep(BRIEFLY).await;
            gateway.on_reply(id, answer.map_err(|code| ApiError::new(code, "as scripted").into()));
        });
    }));
    (rig, store)
}

fn many(prefix: &str, count: usize) -> Vec<Value> {
    (0..count).map(|n| of_id(format!("{prefix}/{n}"))).collect()
}

/// The first message of each of so many watches, in the order of their ids.
async fn first_messages(client: &mut DuplexStream, count: usize) -> Vec<Value> {
    let mut messages = BTreeMap::new();
    while messages.len() < count {
        let message = timeout(20 * SECOND, next_message(client)).await.unwrap();
        messages.entry(message["id"].as_u64()).or_insert(message);
    }
    messages.into_values().collect()
}

fn values(message: &Value) -> Value {
    let docs = message["docs"].as_array().unwrap_or_else(|| panic!("{message}"));
    docs.iter().map(|doc| doc["value"].clone()).collect()
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn many_selections_take_few_calls_also_after_a_change_of_leader() {
    let (rig, store) = rig_with_store();
    let mut client = rig.watching(many("doc", 900)).await;
    for (message, watch) in first_messages(&mut client, 900).await.iter().zip(many("doc", 900)) {
        assert_eq!(values(message), watch["ids"]);
    }
    let calls = std::mem::take(&mut store.lock().calls);
    assert!(calls.len() <= 120, "{calls:?}");
    store.lock().channel += 1;
    sleep(2 * SECOND).await;
    let calls = &store.lock().calls;
    assert!(calls.len() <= 120 && calls.iter().sum::<usize>() == 2 * 900, "{calls:?}");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_shared_call_has_no_more_targets_than_one_watch_may() {
    let (rig, store) = rig_with_store();
    let ids = |watch| Vec::from_iter((0..300).map(|n| format!("{watch}/{n}")));
    let mut client = rig.watching((0..60).map(|watch| json!({ "space": "s", "ids": ids(watch) }))).await;
    first_messages(&mut client, 60).await;
    assert_eq!(store.lock().calls.iter().max(), Some(&(limits::WATCH_TARGETS / 300 * 300)));
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn each_gets_only_what_it_selects_and_may_read() {
    let (rig, store) = rig_with_store();
    let claims = Claims::user("s".parse().unwrap(), "ada", "read:a/".parse().unwrap(), 1).unwrap();
    let mut otherwise = rig.node.on_message.lock().take().unwrap();
    let gateway = Arc::downgrade(&rig.gateway);
    *rig.node.on_message.lock() = Some(Box::new(move |message| match message {
        Message::Call { id, request: Request::CheckIssued, .. } => {
            gateway.upgrade().unwrap().on_reply(id, Ok(Response::Tenancy { tenant: 0, since: 0 }));
        }
        message => otherwise(message),
    }));
    let as_ada =
        Rig { node: rig.node.clone(), gateway: rig.gateway.clone(), token: token_key().sign(&claims) };
    let under = |prefix| json!({ "space": "s", "prefixes": [prefix] });
    let _ahead = rig.watching(many("absent", 900)).await;
    let mut admin = rig.watching([under(""), under("@"), under("a"), of_id("a".into())]).await;
    let mut ada = as_ada.watching([under("a/"), under("a/3"), under("b")]).await;

    let seen: Value = first_messages(&mut admin, 4).await.iter().map(values).collect();
    assert_eq!(seen, json!([["0", "a", "a/1", "a/2", "b"], ["@p/x"], ["a", "a/1", "a/2"], ["a"]]));
    let seen = first_messages(&mut ada, 3).await;
    assert_eq!(
        json!([values(&seen[0]), values(&seen[1]), seen[2]["status"]]),
        json!([["a/1", "a/2"], [], 403])
    );
    assert!(store.lock().calls.len() <= 120);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_selections_trouble_is_its_own() {
    for (culprit, others, code, seconds) in [
        ("unreadable", "doc", "load_failed", 1),
        ("huge", "doc", "limit_exceeded", 1),
        ("no-room", "doc", "overloaded", 1),
        ("silent", "doc", "unavailable", 5),
        ("@p/slow", "@p", "unavailable", 1),
    ] {
        let ((rig, _), start) = (rig_with_store(), Instant::now());
        let mut watches = many(others, 900);
        watches[700] = of_id(culprit.into());
        let mut client = rig.watching(watches.clone()).await;
        for _ in &watches {
            let message = next_message(&mut client).await;
            match message["id"].as_u64().unwrap() as usize - 1 {
                700 => assert!(message.to_string().contains(code), "{message}"),
                other => {
                    assert_eq!(values(&message), watches[other]["ids"]);
                    assert!(start.elapsed() < seconds * SECOND, "beside {culprit}");
                }
            }
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn selections_of_two_tenants_share_no_call() {
    let (rig, store) = rig_with_store();
    let mut old = rig.watching(many("old", 900)).await;
    first_messages(&mut old, 900).await;
    *store.lock() = Store { tenant: 1, channel: 1, ..Store::default() };
    // The new ones come just as the old ones learn that they must subscribe again.
    rig.node.calls.lock().clear();
    while rig.node.calls.lock().is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    sleep(BRIEFLY - Duration::from_millis(2)).await;
    let mut new = rig.watching(many("new", 900)).await;
    for message in first_messages(&mut new, 900).await {
        assert_eq!(message["tenant"], 1, "{message}");
    }
    for message in first_messages(&mut old, 900).await {
        assert_eq!(message["status"], 503, "{message}");
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn no_watch_takes_its_first_state_from_a_read_that_began_before_it() {
    let (rig, store) = rig_with_store();
    let mut clients = Vec::new();
    for seq in 1..=30 {
        store.lock().seq = seq;
        clients.push(rig.watching([many("common", 20), many(&seq.to_string(), 20)].concat()).await);
        sleep(BRIEFLY / 3).await;
    }
    for (seq, client) in (1..).zip(&mut clients) {
        for message in first_messages(client, 40).await {
            assert!(message["seq"].as_u64().unwrap() >= seq, "{message} after {seq}");
        }
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn the_empty_prefix_gets_no_derived_value_that_was_read_for_another() {
    let (rig, _) = rig_with_store();
    let watch = |n| json!({ "space": "s", "prefixes": [""], "ids": [format!("@p/{n}")] });
    let mut client = rig.watching((0..200).map(watch)).await;
    for (n, message) in first_messages(&mut client, 200).await.iter().enumerate() {
        assert_eq!(values(message), json!(["0", format!("@p/{n}"), "a", "a/1", "a/2", "b"]));
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn watches_are_checked_in_turns_and_only_against_the_latest_token() {
    let (rig, _) = rig_with_store();
    let ids = |watch| Vec::from_iter((0..300).map(|n| format!("{}/{watch}/{n}", watch % 2)));
    let mut client = rig.watching((1..=60).map(|watch| json!({ "space": "s", "ids": ids(watch) }))).await;
    first_messages(&mut client, 60).await;
    let tokens = ["read:1/", "read:0/"].map(|can| {
        let claims = Claims::user("s".parse().unwrap(), "ada", can.parse().unwrap(), 1).unwrap();
        json!({ "id": 0, "token": token_key().sign(&claims) })
    });
    send_frame(&mut client, LAST | TEXT, json!(tokens).to_string().as_bytes()).await;
    let (mut ended, mut turns) = (Vec::new(), 0);
    while let Ok(answers) = timeout(BRIEFLY, next_message(&mut client)).await {
        let refusals = answers.as_array().unwrap().iter().filter(|it| it["status"] == 403);
        ended.extend(refusals.map(|it| it["id"].as_u64().unwrap()));
        turns += 1;
    }
    assert_eq!(ended, Vec::from_iter((1..=60).step_by(2)));
    assert!(turns > 1);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn a_watch_whose_reads_keep_being_refused_ends_with_that_refusal() {
    let (rig, _) = rig_with_store();
    let mut client = rig.watching([of_id("no-disk".to_owned())]).await;
    let message = first_messages(&mut client, 1).await.remove(0);
    assert_eq!(json!([message["status"], message["body"]["error"]["message"]]), json!([429, "as scripted"]));
}
