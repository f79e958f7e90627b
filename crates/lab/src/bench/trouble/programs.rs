//! One program with a backlog or an endless loop, and the other programs of its space.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use super::{Finding, Runaway};
use crate::bench::latency::Latency;
use crate::bench::{Plan, Run, Stage};
use crate::client::{Client, EventReply, EventState, Method, Request, Response};

const HOG: &str = "hog";
const OTHERS: u32 = 8;
const REPEAT_AFTER: Duration = Duration::from_millis(200);
const REPEAT_FOR: Duration = Duration::from_secs(120);
/// Between two posts to any of those.
const GAP: Duration = Duration::from_millis(5);
const HOG_GAP: Duration = Duration::from_millis(100);
const LOOPS: [Runaway; 5] =
    [Runaway::Loop, Runaway::Derived, Runaway::Trigger, Runaway::Timer, Runaway::FanOut];
const BACKLOG: f64 = 200_000.0;
const COUNTER: &str = "export default { on: { add(ctx) {
    const count = (ctx.get(ctx.program) ?? 0) + 1;
    ctx.set(ctx.program, count);
    return count;
} } };";
/// Each step sends another until `stop` is set, so the backlog stands. One that comes twice or out of turn fails.
const STEPPER: &str = "const send = (ctx, count) => {
    const sent = ctx.get('sent') ?? 0;
    for (let n = 0; n < count; n++) ctx.send('hog/step', sent + n);
    ctx.set('sent', sent + count);
};
export default { on: {
    go() {},
    start(ctx, events) { for (let left = events; left > 0; left -= 1000) ctx.send('hog/spread', Math.min(left, 1000)); },
    spread: send,
    step(ctx, number) {
        if ((ctx.get('done') ?? 0) !== number) throw new Error('out of turn');
        ctx.set('done', number + 1);
        if (ctx.get('stop')) return;
        for (let n = 0; n < 8000; n++);
        send(ctx, 1);
    },
} };";

pub async fn backlog(run: &Arc<Run>, plan: Plan, scale: f64) -> Result<Stage> {
    let (client, events) = (&run.client, (BACKLOG * scale).ceil() as u64);
    let space = install(client, STEPPER).await?;
    client.post_and_wait(&Request::event(&space, HOG, "start").json(&json!(events)).key("start")).await?;
    let stage = measure(run, plan, &space, "a backlog").await?;
    client.commit(&space, &json!({ "set": { "stop": true } }), "stop").await?;
    run.settle_space(&space).await?;
    let (sent, done) = (client.get(&space, "sent").await?, client.get(&space, "done").await?);
    ensure!(sent == done && done.as_u64() >= Some(events), "{space}: {done} of {sent} events have run");
    let failures = client.failures(&space).await?;
    ensure!(failures.is_empty(), "{space} has failures, such as {}", failures[0]);
    Ok(stage)
}

pub async fn loops(run: &Arc<Run>, plan: Plan) -> Result<Vec<Stage>> {
    let mut stages = Vec::new();
    for kind in LOOPS {
        let space = install(&run.client, &kind.source()).await?;
        stages.push(measure(run, plan.clone(), &space, &format!("a runaway: {}", kind.name())).await?);
        let delete = Request::new(Method::DELETE, format!("/v1/spaces/{space}"));
        run.client.call::<Value>(&delete).await?;
    }
    Ok(stages)
}

/// Gives the name of a new space.
async fn install(client: &Client, hog: &str) -> Result<String> {
    let space = format!("shared-{:08x}", rand::random::<u32>());
    client.deploy(&space, HOG, &json!({ "source": hog })).await?;
    for program in 0..OTHERS {
        client.deploy(&space, &format!("p{program}"), &json!({ "source": COUNTER })).await?;
    }
    Ok(space)
}

async fn measure(run: &Arc<Run>, plan: Plan, space: &str, trouble: &str) -> Result<Stage> {
    let (client, warm_up, length) = (run.client.apart(), plan.warm_up, plan.warm_up + plan.duration);
    let plan = Plan { name: format!("{}, and another space has {trouble}", plan.name), ..plan };
    let repeats = Arc::new(AtomicU64::new(0));
    let (mut stage, (waits, refused), most_pending) = tokio::try_join!(
        run.stage(plan),
        post_to_others(&client, space, warm_up, length, &repeats),
        provoke(&client, space, length, &repeats)
    )?;
    stage.findings = vec![
        Finding::count("most pending", most_pending),
        Finding::count("others refused", refused).at_most(0.0),
        Finding::count("attempts left open", repeats.load(Relaxed)).at_most(0.0),
        Finding::new("their p50", waits.quantile(0.5), " ms"),
        Finding::new("their p99", waits.quantile(0.99), " ms").at_most(100.0),
        Finding::new("their longest", waits.quantile(1.0), " ms"),
    ];
    Ok(stage)
}

/// A change of leader or a silent node leaves a post's fate open, so it is counted, and repeated under its key.
/// A 429 is given back, whichever attempt gets it.
async fn post(client: &Client, event: &Request, repeats: &AtomicU64) -> Result<Response> {
    let began = Instant::now();
    loop {
        let last = match client.send(client.next_node(), event).await {
            Ok(answer) if answer.status != 503 => return Ok(answer),
            Ok(answer) => answer.to_string(),
            Err(error) => error.to_string(),
        };
        ensure!(began.elapsed() < REPEAT_FOR, "{event}: no node answered; the last said: {last}");
        repeats.fetch_add(1, Relaxed);
        sleep(REPEAT_AFTER).await;
    }
}

/// Gives the most events that the space had pending.
async fn provoke(client: &Client, space: &str, length: Duration, repeats: &AtomicU64) -> Result<u64> {
    let (began, mut most) = (Instant::now(), 0);
    while began.elapsed() < length {
        let event = Request::event(space, HOG, "go").key(format!("go-{}", began.elapsed().as_millis()));
        let answer = post(client, &event, repeats).await?;
        ensure!(matches!(answer.status, 202 | 429), "{space}: a post to {HOG} got {answer}");
        most = most.max(client.status(space).await?.pending_events);
        sleep(HOG_GAP).await;
    }
    Ok(most)
}

/// Posts in an open loop. Gives the waits after the warm-up, and all refusals.
async fn post_to_others(
    client: &Client,
    space: &str,
    warm_up: Duration,
    length: Duration,
    repeats: &Arc<AtomicU64>,
) -> Result<(Latency, u64)> {
    let (began, mut posts) = (Instant::now(), JoinSet::new());
    for number in 0..length.div_duration_f64(GAP) as u32 {
        let (client, due, program) = (client.clone(), began + number * GAP, number % OTHERS);
        let event = Request::event(space, &format!("p{program}"), "add")
            .key(format!("add-{number}"))
            .wait(Duration::from_secs(10));
        sleep_until(due.into()).await;
        let repeats = repeats.clone();
        posts.spawn(async move {
            let answer = post(&client, &event, &repeats).await?;
            if answer.status != 429 {
                return anyhow::Ok((program, due, answer, Some(due.elapsed())));
            }
            // A node's earlier attempt may have taken effect, and would be missing from the count.
            sleep_until((began + length).into()).await;
            Ok((program, due, client.send_retrying(&event).await?, None))
        });
    }
    let (mut waits, mut refused, mut replies) = (Latency::default(), 0, vec![Vec::new(); OTHERS as usize]);
    for posted in posts.join_all().await {
        let (program, due, answer, wait) = posted?;
        replies[program as usize].push(answer.event()?);
        let Some(wait) = wait else {
            refused += 1;
            continue;
        };
        if due >= began + warm_up {
            waits.record(wait);
        }
    }
    replies.into_iter().try_for_each(check)?;
    Ok((waits, refused))
}

/// A program's nth event answers n, unless it outlasted its post's wait.
fn check(mut replies: Vec<EventReply>) -> Result<()> {
    replies.sort_by_key(|reply| reply.seq);
    for (count, reply) in (1u64..).zip(replies) {
        ensure!(
            reply.status == EventState::Accepted || reply.result == count,
            "expected {count}, and got {reply:?}"
        );
    }
    Ok(())
}
