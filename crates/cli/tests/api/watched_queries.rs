//! What watchers of queries may cost each other, and which updates a watcher can ask for.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value, json};
use tidewell_lab::client::{Client, Socket};
use tidewell_lab::local::{LocalCluster, Options};
use tokio::time::{sleep, timeout};

use crate::support::{Space, eventually, options};

const QUERIES: &str = "query: { q: (ctx, args) => [ctx.get('a') ?? 0, 'x'.repeat(args?.bytes ?? 0)] }";

fn on_one_node(flags: &str) -> Space {
    let space = Space::once_ready(LocalCluster::start(Options { stores: 1, ..options(flags) }).unwrap(), "s");
    space.deploy("p", QUERIES);
    space
}

async fn connect(space: &Space) -> Socket {
    Client::new(&space.cluster.urls(), &space.cluster.token).unwrap().connect(0).await.unwrap()
}

fn watch(space: &Space, id: u64, args: Value) -> Value {
    json!({ "id": id, "watch": { "space": space.name, "program": "p", "query": "q", "args": args } })
}

async fn next_value(socket: &mut Socket) -> (u64, Value) {
    let update = socket.receive().await.unwrap();
    assert!(update.reset, "{update:?}");
    (update.id.unwrap(), update.docs[0].value[0].clone())
}

fn watch_bytes(space: &Space) -> usize {
    let metrics = space.get("/metrics").text;
    metrics.lines().find_map(|line| line.strip_prefix("tidewell_watch_bytes ")).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_client_that_leaves_more_results_than_a_node_holds_ends_no_watch_and_gets_them_later() {
    let space = on_one_node("");
    let (mut other, mut slow) = (connect(&space).await, connect(&space).await);
    other.send(watch(&space, 1, json!(1))).await.unwrap();
    assert_eq!(next_value(&mut other).await, (1, json!(0)));
    let mut behind = BTreeSet::from_iter(1..=220);
    let large = behind.iter().map(|id| watch(&space, *id, json!({ "bytes": 1_000_000, "id": id })));
    slow.send(Value::from_iter(large)).await.unwrap();
    let pile_up = async {
        while watch_bytes(&space) <= 150 << 20 {
            sleep(Duration::from_millis(20)).await;
        }
        // Its result comes behind all the others.
        other.send(watch(&space, 2, json!(2))).await.unwrap();
        assert_eq!(next_value(&mut other).await, (2, json!(0)));
    };
    let mut pile_up = Box::pin(pile_up);
    // A client that takes nothing for 30 s is closed.
    while timeout(Duration::from_secs(5), &mut pile_up).await.is_err() {
        assert!(behind.len() > 200, "waited in vain for the results to pile up");
        assert!(behind.remove(&next_value(&mut slow).await.0));
    }
    drop(pile_up);
    assert!(watch_bytes(&space) < 162 << 20);
    while !behind.is_empty() {
        assert!(behind.remove(&next_value(&mut slow).await.0));
    }
    drop(slow);
    space.put("a", 1);
    assert_eq!([next_value(&mut other).await.1, next_value(&mut other).await.1], [1, 1]);
    drop(other);
    eventually("all to be forgotten", || (watch_bytes(&space) == 0).then_some(()));
}

#[tokio::test]
async fn a_space_with_too_many_watches_leaves_its_executor_room_for_anothers() {
    let space = on_one_node("--memory 256MiB");
    let (mut socket, mut id, mut is_full) = (connect(&space).await, 0, false);
    while !is_full {
        let watches = (1..=100).map(|n| watch(&space, id + n, json!(format!("{:4000}", id + n))));
        socket.send(Value::from_iter(watches)).await.unwrap();
        for _ in 0..100 {
            is_full |= socket.receive().await.unwrap().status == Some(429);
        }
        id += 100;
        assert!(id < 10_000);
    }
    let neighbour = Space::on(space.cluster.clone(), "neighbour");
    neighbour.deploy("p", QUERIES);
    socket.send(watch(&neighbour, id + 1, json!(1))).await.unwrap();
    assert_eq!(next_value(&mut socket).await, (id + 1, json!(0)));
}

#[tokio::test]
async fn a_seq_that_is_too_high_hides_no_later_one_to_reach() {
    let space = Space::running(QUERIES);
    for watch in
        [watch(&space, 1, json!(1)), json!({ "id": 1, "watch": { "space": space.name, "ids": ["doc"] } })]
    {
        let mut socket = connect(&space).await;
        socket.send(watch).await.unwrap();
        let seq = space.put("unread", socket.receive().await.unwrap().seq);
        socket.send(json!([{ "id": 1, "reach": seq + 1_000 }, { "id": 1, "reach": seq }])).await.unwrap();
        let update = timeout(Duration::from_secs(20), socket.receive()).await;
        assert!(update.unwrap().unwrap().seq >= seq);
    }
}

#[tokio::test]
async fn a_seq_to_reach_is_not_forgotten_for_a_lower_one() {
    let space = Space::running(QUERIES);
    let mut socket = connect(&space).await;
    socket.send(watch(&space, 1, json!(1))).await.unwrap();
    let (first, seq) = (socket.receive().await.unwrap().seq, space.put("unread", 1));
    socket.send(json!([{ "id": 1, "reach": seq }, { "id": 1, "reach": first }])).await.unwrap();
    let update = timeout(Duration::from_secs(20), socket.receive()).await;
    assert!(update.unwrap().unwrap().seq >= seq);
}

/// Enough different watches for their runs to leave the space's thread. Those of the last two kinds must come back to it.
const MANY: u64 = 120;
const KINDS: &str = "
    indexes: { byRank: { prefix: 'n/', key: (doc) => [doc.rank.toFixed()], sum: (doc) => doc.rank } },
    derive: { twice: (ctx) => 2 * ctx.get('n/0').rank },
    query: { q: (ctx, n) => {
        if (n % 7 === 0) for (let steps = 0; steps < 200000; steps++);
        try {
            return [
                () => ctx.get('n/0').rank,
                () => ctx.get('n/late')?.rank ?? OFFSET,
                () => ctx.list('n/').length,
                () => ctx.index('byRank').list([], { limit: 1, reverse: true })[0].value.rank,
                () => ctx.index('byRank').sum(),
                () => ctx.get('@p/twice'),
                () => ctx.list('many/').length,
            ][n % 7]();
        } catch { return -1; }
    } }";

#[tokio::test]
async fn many_different_watches_follow_writes_deploys_and_a_broken_index() {
    let space = on_one_node("");
    space.put("n/0", json!({ "rank": 1 }));
    let set = Value::from_iter((0..1_100).map(|n| (format!("many/{n}"), n)));
    space.send("POST commit", json!({ "set": set })).is(200);
    space.deploy("p", &KINDS.replace("OFFSET", "0"));
    let (mut socket, mut shown) = (connect(&space).await, vec![Value::Null; MANY as usize]);
    socket.send(Value::from_iter((0..MANY).map(|n| watch(&space, n + 1, json!(n))))).await.unwrap();
    let mut all_show = async |expected: [i64; 7]| {
        while shown.iter().enumerate().any(|(n, value)| *value != expected[n % 7]) {
            let update = timeout(Duration::from_secs(20), socket.receive()).await;
            let update = update.unwrap_or_else(|_| panic!("{shown:?} and not {expected:?}")).unwrap();
            shown[update.id.unwrap() as usize - 1] = update.docs[0].value.clone();
        }
    };
    all_show([1, 0, 1, 1, 1, 2, 1_100]).await;
    // The second comes while runs for the first are away.
    space.put("n/0", json!({ "rank": 7 }));
    space.put("n/0", json!({ "rank": 8 }));
    all_show([8, 0, 1, 8, 8, 16, 1_100]).await;
    space.deploy("p", &KINDS.replace("OFFSET", "5"));
    all_show([8, 5, 1, 8, 8, 16, 1_100]).await;
    space.put("n/late", json!({ "rank": 9 }));
    all_show([8, 9, 2, 9, 17, 16, 1_100]).await;
    // The entry that takes its place lies beyond what was listed.
    space.put("n/late", json!({ "rank": 2 }));
    all_show([8, 2, 2, 8, 10, 16, 1_100]).await;
    space.put("n/late", json!({}));
    all_show([8, 5, 2, -1, -1, 16, 1_100]).await;
    space.put("n/late", json!({ "rank": 3 }));
    all_show([8, 3, 2, 8, 11, 16, 1_100]).await;
}
