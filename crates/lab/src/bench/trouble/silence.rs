//! Machines that fall silent for good under load: they neither answer, nor refuse, nor close a connection.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::{sleep, sleep_until, timeout_at};

use super::Finding;
use super::outage::{MAX_LEAD, Tail, copies_restored};
use crate::bench::stage::{COMMIT_P99_MS, EFFECT_P99_MS, Passage, UPDATE_P99_MS};
use crate::bench::{Latency, Plan, Run, Stage};
use crate::local::{LocalCluster, Node};

const CALL_WAIT_S: f64 = 1.5;
const WATCH_WAIT_S: f64 = 5.0;
/// From this long after the fault, everything is to be within the limits.
const RECOVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub enum Loss {
    /// That of the first space's leader and its holder.
    Machine,
    /// That of the first space's leader.
    Zone,
}

impl Loss {
    pub async fn measure(self, run: &Arc<Run>, plan: Plan, cluster: &mut LocalCluster) -> Result<Stage> {
        let lead = MAX_LEAD.min(plan.duration / 3);
        ensure!(plan.duration > lead + RECOVERY, "this fault needs a --duration of at least 8s");
        let (lead, end) = (plan.warm_up + lead, (Instant::now() + plan.warm_up + plan.duration).into());
        let strike = async {
            sleep(lead).await;
            let victims = self.victims(run, cluster).await?;
            let at = Instant::now();
            victims.iter().for_each(|victim| cluster.pause(victim));
            let restored = timeout_at(end, copies_restored(run, &victims)).await.ok();
            sleep_until(end).await;
            victims.iter().try_for_each(|victim| cluster.kill(victim))?;
            anyhow::Ok((at, victims.len(), restored.map(|restored| (restored - at).as_secs_f64())))
        };
        let story = match self {
            Self::Machine => "a machine falls silent",
            Self::Zone => "a zone falls silent",
        };
        let plan = Plan { name: format!("{}, and {story}", plan.name), traced: true, ..plan };
        let (mut stage, (at, victims, restored)) = tokio::try_join!(run.stage(plan), strike)?;
        stage.findings = vec![Finding::count("silent nodes", victims as u64)];
        stage.findings.extend(findings(&stage, at));
        stage.findings.push(Finding::new("three copies again in", restored, " s"));
        Ok(stage)
    }

    async fn victims(self, run: &Run, cluster: &LocalCluster) -> Result<Vec<String>> {
        let status = run.client.status(&run.space_name(0)).await?;
        let is_lost = |node: &&Node| match self {
            Self::Machine => node.name == status.leader || Some(&node.name) == status.executor.as_ref(),
            Self::Zone => zone_of(node) == zone_of(cluster.node(&status.leader)),
        };
        Ok(cluster.nodes.iter().filter(is_lost).map(|node| node.name.clone()).collect())
    }
}

fn zone_of(node: &Node) -> Option<&String> {
    node.command.iter().skip_while(|word| *word != "--zone").nth(1)
}

fn findings(stage: &Stage, fault: Instant) -> Vec<Finding> {
    let longest =
        |passages: &[Passage]| passages.iter().filter_map(|it| it.wait).max().map(|it| it.as_secs_f64());
    let late_p99 = |passages: &[Passage]| {
        let mut latency = Latency::default();
        for passage in passages.iter().filter(|passage| passage.due >= fault + RECOVERY) {
            latency.record_or_miss(passage.wait);
        }
        latency.quantile(0.99)
    };
    let tail = Tail::of(&stage.passages, fault);
    let mut findings = vec![
        Finding::new("p99 before", tail.before, " ms").at_most(COMMIT_P99_MS),
        Finding::new("longest wait", longest(&stage.passages), " s").at_most(CALL_WAIT_S),
        Finding::count("refused with 429", stage.refused).at_most(0.0),
        Finding::new("late p99", late_p99(&stage.passages), " ms").at_most(COMMIT_P99_MS),
        Finding::new("its worst second", tail.worst_second_from(RECOVERY.as_secs() as usize), " ms"),
    ];
    if !stage.effect_passages.is_empty() {
        findings.push(
            Finding::new("late effects p99", late_p99(&stage.effect_passages), " ms").at_most(EFFECT_P99_MS),
        );
    }
    if !stage.update_passages.is_empty() {
        findings.extend([
            Finding::new("slowest update", longest(&stage.update_passages), " s").at_most(WATCH_WAIT_S),
            Finding::new("late updates p99", late_p99(&stage.update_passages), " ms").at_most(UPDATE_P99_MS),
        ]);
    }
    findings
}
