//! What an operator does on purpose under load. The stage lasts for as long as that takes, and at least as planned.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::Finding;
use super::starved::{sleep_until, waits};
use crate::bench::stage::COMMIT_P99_MS;
use crate::bench::{Plan, Run, Stage};
use crate::chaos::{change_secret, restart_each, until};
use crate::client::Client;
use crate::local::{LocalCluster, Role};

const LONGEST_WAIT_MS: f64 = 250.0;
const LONGEST_STAGE: Duration = Duration::from_secs(3_600);
/// The time in which the planner takes up what a change has left uneven.
const AFTERMATH: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Operation {
    Upgrade,
    RollingRestart,
    NewSecret,
    Replacement,
}

impl Operation {
    pub async fn measure(self, run: &Arc<Run>, plan: Plan, cluster: &mut LocalCluster) -> Result<Stage> {
        let story = match self {
            Self::Upgrade => "all nodes are upgraded, rolled back and upgraded for good",
            Self::RollingRestart => "each node is restarted in turn",
            Self::NewSecret => "the cluster's secret is changed",
            Self::Replacement => "a new store takes the place of another",
        };
        let (start, stop) = (Instant::now() + plan.warm_up, plan.stop.clone());
        let (at, end) = (start + plan.duration / 3, start + plan.duration);
        let stage =
            run.trace(Plan { name: format!("{}, and {story}", plan.name), duration: LONGEST_STAGE, ..plan });
        sleep_until(at);
        let took = self.perform(&run.client.apart(), cluster).await.map(|()| at.elapsed());
        sleep_until(end);
        stop.store(true, Ordering::Relaxed);

        let (mut stage, took) = (stage.await??, took?);
        let before = waits(&stage.passages, |it| it.due + it.wait.unwrap_or_default() < at);
        let after = waits(&stage.passages, |it| it.wait.is_some_and(|wait| it.due + wait >= at));
        stage.findings = vec![
            Finding::new("p99 before", before.quantile(0.99), " ms").at_most(COMMIT_P99_MS),
            Finding::new("longest before", before.quantile(1.0), " ms"),
            Finding::new("settled in", took.as_secs_f64(), " s"),
            Finding::new("p99 meanwhile", after.quantile(0.99), " ms"),
            Finding::new("longest wait", after.quantile(1.0), " ms").at_most(LONGEST_WAIT_MS),
            Finding::count("refused or cut", stage.commit.misses + stage.write.misses).at_most(0.0),
        ];
        Ok(stage)
    }

    async fn perform(self, client: &Client, cluster: &mut LocalCluster) -> Result<()> {
        match self {
            Self::Upgrade => {
                let (this, next) = (cluster.binary.clone(), cluster.binary.with_file_name("tidewell_next"));
                anyhow::ensure!(next.is_file(), "{} is missing: build with `--workspace`", next.display());
                for binary in [&next, &this, &next] {
                    cluster.nodes.iter_mut().for_each(|node| node.command[0] = binary.display().to_string());
                    restart_each(client, cluster).await?;
                }
                cluster.operate(&["finalize"])?;
            }
            Self::RollingRestart => restart_each(client, cluster).await?,
            Self::NewSecret => change_secret(client, cluster).await?,
            // The first step splits shards and moves some, and the second moves the rest.
            Self::Replacement => {
                let old = cluster.names(Role::Store).remove(0);
                cluster.add(cluster.node(&old).role)?;
                settle(client).await?;
                cluster.remove(&old)?;
            }
        }
        settle(client).await
    }
}

async fn settle(client: &Client) -> Result<()> {
    tokio::time::sleep(AFTERMATH).await;
    until("the cluster to settle", async || Ok(client.cluster().await?.is_settled())).await
}
