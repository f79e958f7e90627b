//! Programs' queries.

use serde_json::{Value, json};
use tidewell_lab::client::Client;

use crate::support::{Space, assert_contains, eventually};

const ISSUES: &str = "
    indexes: { by: { prefix: 'issues/', key: (issue) => [issue.who] } },
    on: { add: (ctx, id) => ctx.set('issues/' + id, { who: 'ada', user: ctx.user ?? null }) },
    query: {
        mine: (ctx, args) => ctx.index('by').list([ctx.user], args ?? {}).map((issue) => issue.id),
        refuse: (ctx) => ctx.reject('not_yours', 1),
        write: (ctx) => ctx.set('a', 1),
    }";

#[test]
fn a_query_answers_its_caller_from_the_latest_state_and_needs_only_its_own_right() {
    let space = Space::running(ISSUES);
    let (ada, mine) = (space.as_user("ada", "query:p/mine"), "POST programs/p/queries/mine");
    space.put("issues/0", json!({ "who": "bob" }));
    for count in 1..20 {
        let id = format!("issues/{count:02}");
        let seq = space.put(&id, json!({ "who": "ada" }));
        let answer = ada.send(mine, json!({ "limit": 1, "reverse": true })).is(200);
        assert!(answer["result"] == json!([id]) && answer["seq"].as_u64() >= Some(seq), "{answer}");
    }
    assert_eq!(space.as_user("bob", "query").send(mine, "").is(200)["result"], json!(["issues/0"]));
    ada.get("docs/issues/0").fails(403, "forbidden");
    ada.send("POST programs/p/queries/refuse", "").fails(403, "forbidden");
    space.as_user("ada", "read,post").send(mine, "").fails(403, "forbidden");
    ada.send(mine, "{").fails(400, "invalid_json");
}

#[test]
fn a_query_can_refuse_and_cannot_write() {
    let space = Space::running(ISSUES);
    let error =
        |name: &str| space.send(&format!("POST programs/p/queries/{name}"), "").is(422)["error"].take();
    assert_eq!(error("refuse")["reason"], "not_yours");
    assert_contains(error("write"), "only in a handler, not in a query");
    space.send("POST programs/p/queries/other", "").fails(404, "not_found");
    space.send("POST programs/q/queries/mine", "").fails(404, "not_found");
}

#[tokio::test]
async fn a_watched_query_gives_each_new_result_and_ends_with_its_program() {
    let space = Space::running(ISSUES);
    let token = space.token(&["--space", &space.name, "--user", "ada", "--can", "query"]);
    let mut socket = Client::new(&space.cluster.urls(), &token).unwrap().connect(0).await.unwrap();
    let watch = json!({ "space": space.name, "program": "p", "query": "mine", "args": { "limit": 2 } });
    socket.send(&json!({ "id": 1, "watch": watch })).await.unwrap();
    let mut next = async || socket.receive().await.unwrap();
    let result = |message: tidewell_lab::client::Received| -> Value { message.docs[0].value.clone() };
    assert_eq!(result(next().await), json!([]));
    space.run("add", 1);
    assert_eq!(result(next().await), json!(["issues/1"]));
    space.put("issues/2", json!({ "who": "bob" }));
    space.put("issues/3", json!({ "who": "ada" }));
    assert_eq!(result(next().await), json!(["issues/1", "issues/3"]));
    space.deploy("p", &ISSUES.replace("issue.id", "1"));
    assert_eq!(result(next().await), json!([1, 1]));
    space.delete("programs/p").is(200);
    assert_eq!(next().await.status, Some(404));
}

#[tokio::test]
async fn the_admins_watched_query_does_not_go_on_into_the_next_tenant() {
    let space = Space::new();
    let mut socket =
        Client::new(&space.cluster.urls(), &space.cluster.token).unwrap().connect(0).await.unwrap();
    space.deploy("p", "query: { tenant: () => 0 }");
    for id in 1..=5 {
        let watch = json!({ "space": space.name, "program": "p", "query": "tenant" });
        socket.send(&json!({ "id": id, "watch": watch })).await.unwrap();
        assert_eq!(socket.receive().await.unwrap().docs[0].value, id - 1);
        // Time for the watch to come to rest.
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        let key = format!("deletion-{id}");
        let former = space.present_tenant();
        let delete = || former.send_with("DELETE ", &[("idempotency-key", &key)], "");
        eventually("the deletion", || (delete().status == 200).then_some(()));
        space.present_tenant().deploy("p", &format!("query: {{ tenant: () => {id} }}"));
        let end = socket.receive().await.unwrap();
        assert!(matches!(end.status, Some(404 | 503)), "{end:?}");
    }
}

#[tokio::test]
async fn users_who_watch_one_query_get_their_own_results_and_errors_once_it_reads_who_they_are() {
    let space = Space::running(
        "query: { q(ctx) {
            const mode = ctx.get('mode');
            if (mode === 'throw') throw new Error(ctx.user);
            return mode === 'own' ? ctx.user : 'anyone';
        } }",
    );
    let (mut sockets, users) = (Vec::new(), ["ada", "bob", "eve"]);
    for user in users {
        let token = space.token(&["--space", &space.name, "--user", user, "--can", "query,read"]);
        let mut socket = Client::new(&space.cluster.urls(), &token).unwrap().connect(0).await.unwrap();
        let watch = json!({ "space": space.name, "program": "p", "query": "q" });
        socket.send(&json!({ "id": 1, "watch": watch })).await.unwrap();
        assert_eq!(socket.receive().await.unwrap().docs[0].value, "anyone");
        sockets.push(socket);
    }
    for mode in ["own", "shared", "throw", "shared", "own"] {
        space.put("mode", json!(mode));
        for (socket, user) in sockets.iter_mut().zip(users) {
            let shown = format!("{:?}", socket.receive().await.unwrap().docs[0]);
            assert!(shown.contains(if mode == "shared" { "anyone" } else { user }), "{mode}: {shown}");
        }
    }
}

#[tokio::test]
async fn an_error_quotes_no_document_to_a_token_that_may_not_read_them_all() {
    let space = Space::running(
        "indexes: { by: { prefix: 'issues/', key: (it) => [it.team], sum: (it) => it.cost } },
         derive: { total: (ctx) => ctx.index('by').sum(['eng']) },
         query: {
             total: (ctx) => ctx.index('by').sum(['eng']),
             own(ctx) { throw new Error(ctx.get('issues/severance').cost) },
             refuse: (ctx) => ctx.reject('not_yours'),
         },
         on: { total: (ctx) => ctx.get('@p/total'), own() { throw new Error('a title is required') } }",
    );
    space.put("issues/severance", json!({ "team": "hr", "cost": "95000 EUR" }));
    for (rights, is_told) in [("query,post,read:@p/", false), ("query,post,read", true)] {
        let user = space.as_user("ada", rights);
        let mut shown = vec![
            user.send("POST programs/p/queries/total", "null").is(422).to_string(),
            user.send("POST programs/p/queries/own", "null").is(422).to_string(),
            user.get("docs/@p/total").is(422).to_string(),
            user.get("docs?prefix=@p/").is(200).to_string(),
            user.send("POST read", json!({ "ids": ["@p/total"] })).is(200).to_string(),
            user.post("total", 1).is(422).to_string(),
        ];
        let token = space.token(&["--space", &space.name, "--user", "ada", "--can", rights]);
        let mut socket = Client::new(&space.cluster.urls(), &token).unwrap().connect(0).await.unwrap();
        let query = json!({ "space": space.name, "program": "p", "query": "total" });
        for (id, watch) in [(1, query), (2, json!({ "space": space.name, "ids": ["@p/total"] }))] {
            socket.send(&json!({ "id": id, "watch": watch })).await.unwrap();
            shown.push(format!("{:?}", socket.receive().await.unwrap().docs[0]));
        }
        if is_told {
            let narrower = space.token(&["--space", &space.name, "--user", "ada", "--can", "query,read:@p/"]);
            socket.send(&json!({ "id": 0, "token": narrower })).await.unwrap();
            assert_eq!(socket.receive().await.unwrap().status, Some(200));
            space.put("issues/severance", json!({ "team": "hr", "cost": "95000 EUR net" }));
            let update = format!("{:?}", socket.receive().await.unwrap().docs[0]);
            assert!(update.contains("handler_threw") && !update.contains("95000"), "{update}");
            space.put("issues/severance", json!({ "team": "hr", "cost": "95000 EUR" }));
        }
        for text in shown {
            assert!(
                text.contains("handler_threw") && text.contains("95000 EUR") == is_told,
                "{rights}: {text}"
            );
            assert!(is_told || !text.contains("severance"), "{text}");
        }
        assert_eq!(
            user.send("POST programs/p/queries/refuse", "null").is(422)["error"]["reason"],
            "not_yours"
        );
        assert!(user.post("own", 1).is(422).to_string().contains("a title is required"));
    }
}
