//! How faults end, and what the cluster must then come to.

use anyhow::{Context, Result};
use rand::Rng;
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::{Millis, NodeId};
use tidewell_replica::{GroupStatus, Role};
use tokio::time::sleep_until;

use super::Injector;
use super::links::MAX_LATENESS;
use super::restore::OPERATORS_PATIENCE;
use crate::chaos::until;
use crate::check::history::Micros;
use crate::sim::machine::Machine;
use crate::sim::machine::copies::{self, Copies};

/// Readings are some hundred milliseconds old.
const WHOLE_FOR: Millis = 700;

#[derive(Debug)]
pub(super) enum Cure {
    Start(usize),
    Restart(usize),
    Resume(usize),
    Unstall(usize),
    Reconnect(Vec<(NodeId, NodeId)>),
    CalmWeather,
    SetClock(usize),
    SpeedUpDisk(usize),
    FreeDisk(usize),
    LiftLimits { since: Micros },
    ReadLogAgain(usize),
}

impl Injector {
    pub(super) fn cure_later(&mut self, cure: Cure) {
        let span = self.span() * 2;
        self.cure_after(span, cure);
    }

    pub(super) fn cure_after(&mut self, span: Millis, cure: Cure) {
        self.cures.insert((self.world.elapsed() + span, self.rng.random()), cure);
    }

    pub(super) async fn cure(&mut self, cure: Cure) {
        tracing::info!(at = self.world.elapsed(), ?cure);
        match cure {
            Cure::Start(node) => self.machines[node].start(),
            Cure::Restart(node) => self.machines[node].restart().await,
            Cure::Resume(node) => self.machines[node].hardware.set_paused(false),
            Cure::Unstall(node) => {
                let conditions = &mut *self.machines[node].conditions();
                (conditions.thread_stalled, conditions.stalls_at_a_split) = (false, false);
            }
            Cure::Reconnect(links) => self.world.network().cuts.retain(|link| !links.contains(link)),
            Cure::CalmWeather => {
                let weather = std::mem::take(&mut self.world.network().weather);
                if weather.late > 0 || weather.echoes {
                    self.calm_at = self.world.elapsed() + MAX_LATENESS;
                }
            }
            Cure::SetClock(node) => self.set_clock(node, 0),
            Cure::SpeedUpDisk(node) => {
                self.machines[node].conditions().disk_delay = 0;
                self.machines[node].conditions().engine_is_clogged = false;
            }
            Cure::FreeDisk(node) => {
                self.machines[node].conditions().log_is_full = false;
                self.machines[node].conditions().disk_delay = 0;
                self.machines[node].disk.engine.fail_writes(false);
                self.machines[node].restart().await;
            }
            Cure::LiftLimits { since } => self.lift_limits(since).await,
            Cure::ReadLogAgain(node) => self.machines[node].disk.log.fail_reads(false),
        }
    }

    pub(super) async fn end_faults(&mut self) {
        self.pass(0).await;
        self.world.network().trap = None;
        while let Some((_, cure)) = self.cures.pop_first() {
            self.cure(cure).await;
        }
        sleep_until(self.world.instant(self.calm_at)).await;
    }

    /// Ends every fault, and waits until every group has three caught-up copies. Rows that cannot be read
    /// stay as they are, since it is for the cluster to replace them.
    pub async fn heal(&mut self) -> Result<()> {
        self.end_faults().await;
        let began = self.world.elapsed();
        let mut whole_since = began;
        let whole = until("three caught-up copies of every group", async || {
            if self.are_all_old {
                for machine in &mut self.machines {
                    machine.empty_if_asked().await;
                }
                if self.world.elapsed() > began + OPERATORS_PATIENCE {
                    self.return_lost_source().await;
                    self.help_only_copies().await;
                }
            }
            if !self.is_whole() {
                whole_since = self.world.elapsed();
            }
            Ok(self.world.elapsed() > whole_since + WHOLE_FOR)
        });
        whole.await.with_context(|| self.describe_copies())?;
        (self.are_all_old, self.robbed, self.taken) = (false, None, Vec::new());
        Ok(())
    }

    /// Plays the operator. After a restore one copy may be the only one that has its group's last entries. If it is
    /// damaged or has lost its state, the group waits.
    async fn help_only_copies(&mut self) {
        let stores = self.copies();
        let mut is_any_stateless = false;
        for (node, copy) in only_newest_copies(&stores) {
            is_any_stateless |= !copy.has_state && self.robbed == Some(self.index_of(node));
            if let Some(route) = copy.route.as_ref().filter(|_| copy.damaged) {
                self.machines[self.index_of(node)].disk.engine.mend_copy(route.shard, route.range);
            }
        }
        if is_any_stateless {
            self.count("Restore, and then the newest copy lost its state".into());
            self.run_cluster_recover().await;
        }
    }

    pub(super) fn stores(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| machine.is_store() && !machine.conditions().retired)
    }

    pub(super) fn is_whole(&self) -> bool {
        let readings = self.stores().map(|store| store.hardware.readings.lock().clone());
        readings.collect::<Option<Vec<_>>>().is_some_and(|stores| {
            let led =
                stores.iter().flat_map(|store| &store.activity.led).filter(|led| led.caught_up.len() >= 3);
            let ranges =
                led.clone().filter(|led| led.route.shard != CONTROL_GROUP).map(|led| led.route.range);
            let hashes: u128 = ranges.map(|range| u128::from(range.last - range.first) + 1).sum();
            stores.iter().all(|store| store.readiness().is_ok())
                && led.clone().any(|led| led.route.shard == CONTROL_GROUP)
                && hashes == 1 << 64
        })
    }

    pub fn copies(&self) -> Vec<Copies> {
        self.stores().filter_map(|store| store.hardware.copies.lock().clone()).collect()
    }

    pub(super) fn compare_copies(&self) -> Result<bool> {
        copies::compare(&self.copies())
    }

    /// Once the clients have gone, all copies must come to hold the same rows, and stores nothing else.
    pub async fn demand_equal_copies(&self) -> Result<()> {
        let level = until("all copies to apply the same entries", async || self.compare_copies());
        level.await.with_context(|| self.describe_copies())?;
        self.copies().iter().try_for_each(Copies::check_for_strays)
    }

    fn describe_copies(&self) -> String {
        let stores = self.copies();
        let copies = stores.iter().flat_map(|store| store.groups.iter().map(|copy| (store.node, copy)));
        let lines = copies.map(|(node, copy)| {
            let (group, role, applied, damaged) = (copy.group, copy.role, copy.applied_index, copy.damaged);
            let known = copy.route.as_ref().map(|route| (route.generation, route.term, route.leader));
            let sound = copy.copies.iter().filter(|member| member.voter && member.caught_up).count();
            format!("\n{node:?}, group {group}: {role:?}, applied {applied}, damaged {damaged}, sound {sound}, {known:?}")
        });
        let unready = self.stores().filter_map(|store| {
            let why = store.hardware.readings.lock().as_ref()?.readiness().err()?;
            Some(format!("\n{} ({:?}) is not ready: {why}", store.info.name, store.info.id()))
        });
        lines.chain(unready).collect()
    }
}

/// Those whose groups' other copies are all behind them, and recovering.
fn only_newest_copies(stores: &[Copies]) -> impl Iterator<Item = (NodeId, &GroupStatus)> {
    let all = || stores.iter().flat_map(|store| store.groups.iter().map(|copy| (store.node, copy)));
    all().filter(move |&(node, copy)| {
        let mut others = all().filter(|&(store, other)| store != node && other.group == copy.group);
        others.all(|(_, other)| other.role == Role::Recovering && other.applied_index < copy.applied_index)
    })
}
