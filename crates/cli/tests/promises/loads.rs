//! Handlers whose documents load slowly, after an outage, or never.

use anyhow::Result;
use serde_json::json;
use tidewell_lab::chaos::{LoadMode, disturb_loads, end_load_faults, evict};
use tidewell_lab::client::{Client, EventState, Method, Request};
use tidewell_lab::local::{LocalCluster, Role};

use crate::Layout::{Apart, Together};
use crate::ledger::Ledger;
use crate::with_cluster;

/// Longer than any test.
pub const OUTAGE: LoadMode = LoadMode::Flaky { ms: 3_600_000 };

/// Nothing under `cold/` is cached, and the derived value `@main/pointed` has to load `cold/b`.
async fn cold_ledger(cluster: &LocalCluster, mode: LoadMode) -> Result<Ledger> {
    let client = Client::new(&cluster.urls(), &cluster.token)?;
    let ledger = Ledger::install(&client, "cold").await?;
    ledger.write(json!({ "cold/a": "a", "cold/b": "b", "warm": "warm" })).await?;
    assert_eq!(client.get("cold", "@main/pointed").await?, "absent");
    disturb_loads(&client, "cold", "cold/", mode).await?;
    evict(&client, "cold").await?;
    ledger.write(json!({ "pointer": "cold/b" })).await?;
    Ok(ledger)
}

#[test]
fn a_handler_waits_for_slow_loads_also_through_a_derived_value_and_of_absent_documents() {
    with_cluster(Together, async |cluster| {
        let ledger = cold_ledger(cluster, LoadMode::Delay { ms: 700 }).await?;
        for id in ["@main/pointed", "warm", "cold/a", "cold/missing", "cold/a"] {
            ledger.look("main", id).await?;
        }
        assert_eq!(ledger.log("main").await?, json!(["b", "warm", "a", "absent", "a"]));
        Ok(())
    });
}

#[test]
fn an_event_sees_a_write_that_overtook_a_load_before_its_acceptance() {
    with_cluster(Together, async |cluster| {
        let ledger = cold_ledger(cluster, LoadMode::Delay { ms: 2_000 }).await?;
        ledger.look("other", "cold/a").await?;
        ledger.outcome(&ledger.look("main", "warm").await?).await?;
        ledger.write(json!({ "cold/a": "newer" })).await?;
        let event = ledger.look("main", "cold/a").await?;
        assert_eq!(ledger.outcome(&event).await?.result, "newer");
        Ok(())
    });
}

/// Other events, and the loss of every executor, must neither release a parked event nor drop it.
#[test]
fn an_outage_parks_only_the_program_that_needs_the_document_until_it_ends() {
    with_cluster(Apart, async |cluster| {
        let ledger = cold_ledger(cluster, OUTAGE).await?;
        let parked = [ledger.look("main", "@main/pointed").await?, ledger.look("main", "warm").await?];
        for round in 0..40 {
            assert_eq!(ledger.outcome(&ledger.look("other", "warm").await?).await?.result, "warm");
            if round == 20 {
                cluster.names(Role::Executor).iter().try_for_each(|executor| cluster.restart(executor))?;
            }
        }
        for id in &parked {
            assert_eq!(ledger.event(id).await?.status, EventState::Accepted);
        }
        end_load_faults(&ledger.client).await?;
        assert_eq!(ledger.log("main").await?, json!(["b", "warm"]));
        Ok(())
    });
}

#[test]
fn a_permanent_load_failure_fails_every_waiter_visibly_and_cannot_be_caught() {
    with_cluster(Together, async |cluster| {
        let ledger = cold_ledger(cluster, OUTAGE).await?;
        let mut waiters = Vec::new();
        for _ in 0..20 {
            waiters.push(ledger.look("main", "cold/a").await?);
            waiters.push(ledger.look("other", "@main/pointed").await?);
        }
        ledger.look("main", "warm").await?;
        disturb_loads(&ledger.client, "cold", "cold/", LoadMode::Fail).await?;
        assert_eq!(ledger.log("main").await?, json!(["warm"]));
        assert_eq!(ledger.log("copy").await?, json!(["warm"]), "a failed run's effect was delivered");

        cluster.kill_all()?;
        cluster.restart_killed()?;
        for id in &waiters {
            assert_eq!(ledger.event(id).await?.error["code"], "load_failed");
        }
        assert_eq!(ledger.client.failures("cold").await?.len(), waiters.len());

        end_load_faults(&ledger.client).await?;
        ledger.look("main", "cold/a").await?;
        let retry = Request::in_space(Method::POST, "cold", format_args!("failures/{}/retry", waiters[1]));
        for _ in 0..2 {
            ledger.client.send_retrying(&retry).await?;
        }
        assert_eq!(ledger.log("main").await?, json!(["warm", "a"]));
        assert_eq!(ledger.log("other").await?, json!(["b"]));
        Ok(())
    });
}
