//! Takes a workload through its stages, from loading it to checking its answers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::Handle;

use super::choice::Choice;
use super::rig::Rig;
use super::{Args, Unchecked};
use crate::bench::cores::Cores;
use crate::bench::costs::wait_for_quiet;
use crate::bench::moves::Moves;
use crate::bench::trouble::beside_runaways;
use crate::bench::workload::{Cold, Counter, Hot, Packages, Projects, Shape, Tidewell};
use crate::bench::{Plan, Report, Run, Stage, Workload, shapes};
use crate::local::{LocalCluster, Node};

const EVENTS_PER_COLD_PROGRAM: u64 = 2;

impl Args {
    pub(super) async fn drive(&self, choice: Choice, rig: Rig<'_>, seed: u64) -> Result<Report> {
        let nodes = rig.nodes().to_vec();
        let plans = self.plans(choice, &nodes);
        let Rig { client, cluster, threads: generator_cores, burst_threads, connections } = rig;
        let client = client.over(self.client);
        let mut service = None;
        let workload: Arc<dyn Workload> = match choice {
            Choice::Tidewell => service.insert(Arc::new(Tidewell::new(&self.shape))).clone(),
            Choice::Cold { others, .. } => {
                let shape =
                    Shape { scale: self.shape.scale * f64::from(others) / 100.0, ..self.shape.clone() };
                service.insert(Arc::new(Tidewell::new(&shape))).clone()
            }
            Choice::Projects => Arc::new(Projects::new(&self.shape)),
            Choice::Packages => Arc::new(Packages::new(&self.shape)?),
            Choice::Edits { doc_bytes } => Arc::new(Projects::edits(&self.shape, doc_bytes as usize)),
            Choice::Counter { zipf } => Arc::new(Counter::new(&self.shape, zipf)),
            Choice::Hot { doc_bytes, read_all } => {
                Arc::new(Hot::new(&self.shape, doc_bytes as usize, read_all))
            }
        };
        let mut size = workload.size();
        let run = Run::new(workload, client.clone(), seed);
        run.prepare().await?;
        if let Some(events) = self.aged {
            run.age(events).await?;
        }
        if self.watchers > 0 {
            run.seat_watchers(self.watchers, self.watch_connections).await?;
        }

        let mut stages = Vec::new();
        let checked = async {
            if let Choice::Cold { single, .. } = choice {
                let cold = Run::new(Arc::new(Cold::new(&self.shape)), client.apart(), seed);
                cold.prepare().await?;
                wait_for_quiet(&nodes).await;
                size = cold.workload.size();
                let events = if single { 1 } else { EVENTS_PER_COLD_PROGRAM * size.programs };
                for plan in plans {
                    stages.extend(cold_stages(&run, &cold, plan, events, &burst_threads).await?);
                    run.settle().await?;
                }
                cold.check().await?;
            } else {
                wait_for_quiet(&nodes).await;
                if self.aged.is_some() {
                    run.expire_in(self.warm_up + self.duration / 4).await?;
                }
                self.stages(&run, plans, cluster, &mut stages).await?;
            }
            run.clone().check().await
        }
        .await;

        let report = Report {
            is_checked: checked.is_ok(),
            workload: choice.name(),
            seed,
            client: self.client,
            shape: self.shape.clone(),
            size,
            pinned_cores: self.server_cores.as_ref().map(Cores::count),
            generator_cores,
            connections,
            watchers: self.watchers,
            watch_connections: self.watchers.div_ceil(self.watchers.div_ceil(self.watch_connections).max(1)),
            uncached_share: service.map(|service| service.uncached_share()),
            moves: Moves::since(&run.client, run.start_unix_ms).await,
            stages,
        };
        match checked {
            Ok(()) => Ok(report),
            Err(error) if report.stages.is_empty() => Err(error),
            Err(error) => Err(error.context(Unchecked(report))),
        }
    }

    async fn stages(
        &self,
        run: &Arc<Run>,
        mut plans: Vec<Plan>,
        cluster: Option<&mut LocalCluster>,
        stages: &mut Vec<Stage>,
    ) -> Result<()> {
        let last = plans.pop().expect("there is always a rate");
        for plan in plans {
            stages.push(run.stage(plan).await?);
            run.settle().await?;
        }
        stages.extend(match self.fault {
            Some(fault) => fault.measure(run, last, cluster, self.shape.scale).await?,
            None => beside_runaways(run, last, &self.runaways).await?,
        });
        Ok(())
    }

    fn plans(&self, choice: Choice, nodes: &[Node]) -> Vec<Plan> {
        let target = [(choice.target_rate() * self.shape.scale).ceil() as u32];
        let plan = |&rate: &u32| Plan {
            name: if rate == 0 { "idle".to_owned() } else { format!("{rate} events/s") },
            rate: rate.into(),
            warm_up: self.warm_up,
            duration: self.duration,
            nodes: nodes.to_vec(),
            counts_costs: true,
            ..Plan::default()
        };
        if self.rate.is_empty() { &target[..] } else { &self.rate }.iter().map(plan).collect()
    }
}

/// The other spaces alone; then the burst, and the other spaces for as long as it takes to drain.
async fn cold_stages(
    others: &Arc<Run>,
    cold: &Arc<Run>,
    plan: Plan,
    events: u64,
    burst_threads: &Handle,
) -> Result<[Stage; 3]> {
    const LEAD: Duration = Duration::from_secs(2);
    const LONGEST_DRAIN: Duration = Duration::from_secs(600);
    let named = |what: &str| format!("other spaces {what} the burst, {}", plan.name);
    let before = others.stage(Plan { name: named("before"), ..plan.clone() }).await?;

    shapes::evict(&cold.client, &cold.space_name(0)).await?;

    let during = Plan { name: named("during"), warm_up: LEAD, duration: LONGEST_DRAIN, ..plan.clone() };
    let burst = async {
        tokio::time::sleep(LEAD).await;
        let name = format!("the cold space, a burst of {events}");
        let duration = Duration::from_secs(1);
        let (cold, burst) =
            (cold.clone(), Plan { name, rate: events as f64, duration, even: true, ..Plan::default() });
        let burst = burst_threads.spawn(async move { cold.stage(burst).await }).await;
        plan.stop.store(true, Ordering::Relaxed);
        burst?
    };
    let (burst, during) = tokio::join!(burst, others.stage(during));
    Ok([before, burst?, during?])
}
