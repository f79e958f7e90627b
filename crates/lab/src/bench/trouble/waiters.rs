//! Thousands of events that wait for loads, which then fail for good.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tokio::time::sleep;

use super::Finding;
use crate::bench::{Plan, Run, Stage};
use crate::chaos::{LoadMode, disturb_loads, end_load_faults, until};
use crate::client::{Client, Limits, Request};

const PROGRAMS: f64 = 4_000.0;
const EVENTS_PER_PROGRAM: u32 = 2;
const DEPLOYS_AT_ONCE: usize = 64;
const PAGES: &str = "pages/";
const SOURCE: &str = "import { program } from 'tidewell';
export default program({ on: { read: (ctx) => ctx.getMany(['pages/shared', `pages/${ctx.program}`]) } });";
/// The loads' outage lasts this long once all events wait, so that their retries have slowed down.
const OUTAGE: Duration = Duration::from_secs(3);

/// The waiters have a space of their own, beside the workload.
pub async fn measure(run: &Arc<Run>, plan: Plan, scale: f64) -> Result<Stage> {
    let space: Arc<str> = format!("waiters-{:08x}", rand::random::<u32>()).into();
    let programs = (PROGRAMS * scale).ceil() as u32;
    let deploy = |run: Arc<Run>, program| {
        let space = space.clone();
        async move {
            run.client.deploy(&space, &format!("p{program}"), &json!({ "source": SOURCE })).await.map(drop)
        }
    };
    run.for_each(0..programs, DEPLOYS_AT_ONCE, deploy).await?;

    let (events, warm_up) = (EVENTS_PER_PROGRAM * programs, plan.warm_up);
    // They all wait at one node, and on the workload's connections would leave it none to there.
    let client = run.client.limited(Limits { connections_per_node: events as usize, ..Limits::default() });
    let strike = async {
        sleep(warm_up).await;
        disturb_loads(&run.client, &space, PAGES, LoadMode::Flaky { ms: 3_600_000 }).await?;
        let wait = |_, event| fail(client.clone(), space.clone(), event % programs, event);
        let waiters = run.for_each(0..events, events as usize, wait);
        let ((), failed_at) = tokio::try_join!(waiters, fail_loads(&run.client, &space, events))?;
        let took = failed_at.elapsed();
        end_load_faults(&run.client).await.map(|()| took)
    };
    let plan = Plan { name: format!("{}, and another space's loads fail", plan.name), ..plan };
    let (mut stage, took) = tokio::try_join!(run.stage(plan), strike)?;
    stage.findings = vec![
        Finding::count("waiters", events.into()),
        Finding::new("all failed in", took.as_secs_f64(), " s").at_most(2.0),
    ];
    Ok(stage)
}

/// Posts an event, and waits until it has failed as it should.
async fn fail(client: Client, space: Arc<str>, program: u32, number: u32) -> Result<()> {
    let event = Request::event(&space, &format!("p{program}"), "read").key(number.to_string());
    let reply = client.post_and_wait(&event).await?;
    ensure!(reply.error["code"] == "load_failed", "{event}: expected load_failed, and got {reply:?}");
    Ok(())
}

async fn fail_loads(client: &Client, space: &str, events: u32) -> Result<Instant> {
    let all_wait = async || Ok(client.status(space).await?.pending_events == u64::from(events));
    until("all waiters to be accepted", all_wait).await?;
    sleep(OUTAGE).await;
    let at = Instant::now();
    disturb_loads(client, space, PAGES, LoadMode::Fail).await.map(|()| at)
}
