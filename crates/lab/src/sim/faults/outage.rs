//! One node fails and stays so, and the rest must do without it. Healing alone would hide a cluster that
//! only waits for its return.

use std::slice;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::Text;
use tokio::time::Instant;

use super::{Cure, Injector};
use crate::chaos::{Clients, Deadline, Effort, PATIENCE, until_worked_off};
use crate::check::history::Outcome;
use crate::check::script::{End, Script, Step, cold_cell, program_name};

#[derive(Clone, Copy, Debug)]
enum Outage {
    Dead,
    Paused,
    Deaf,
    Mute,
    /// A store's disk, or one of a node's lanes.
    Stuck,
}

impl Injector {
    pub(super) async fn do_without(&mut self, node: usize) -> Result<()> {
        let Some(clients) = self.clients.clone() else { return Ok(()) };
        self.heal().await?;
        let has_spare_executor = (0..self.machines.len()).any(|other| {
            other != node && self.machines[other].info.role.executes() && !self.leaving.contains(&other)
        });
        if !self.machines[node].is_store() && !has_spare_executor {
            return Ok(());
        }
        let outages = [Outage::Dead, Outage::Paused, Outage::Deaf, Outage::Mute, Outage::Stuck];
        let outage = *outages.choose(&mut self.rng).expect("there are outages");
        let name = self.machines[node].info.name.clone();
        tracing::info!(node = %name, ?outage);
        let cure = self.begin_outage(node, outage).await;
        let deadline = self.world.knobs.deadline();
        let served =
            try_join_all(clients.spaces.iter().map(|space| handle_an_event(&clients, space, deadline)));
        served.await.with_context(|| format!("while {name} was {outage:?}"))?;
        self.cure_later(cure);
        Ok(())
    }

    async fn begin_outage(&mut self, node: usize, outage: Outage) -> Cure {
        let machine = &mut self.machines[node];
        match outage {
            Outage::Dead => {
                machine.kill().await;
                Cure::Start(node)
            }
            Outage::Paused => {
                machine.hardware.set_paused(true);
                Cure::Resume(node)
            }
            Outage::Deaf | Outage::Mute => {
                let links = self.links_of(node, matches!(outage, Outage::Mute));
                self.world.network().cuts.extend(&links);
                Cure::Reconnect(links)
            }
            Outage::Stuck if machine.is_store() && self.rng.random() => {
                machine.conditions().disk_delay = 3_600_000;
                Cure::FreeDisk(node)
            }
            Outage::Stuck => {
                machine.conditions().thread_stalled = true;
                Cure::Unstall(node)
            }
        }
    }
}

/// Its client is a slow one, since it also tries the node that is out. Even a space with more load than it can
/// handle must let it in, and only the wait behind that space's backlog may take longer than two minutes.
async fn handle_an_event(clients: &Clients, space: &Text, deadline: Deadline) -> Result<()> {
    let tag = clients.new_tag();
    let script = Script { tag, steps: vec![Step::Get(cold_cell("a", Some(tag)))], end: End::Return };
    let (program, wait) = (program_name("a", 0), Duration::from_secs(1));
    let (began, mut is_accepted) = (Instant::now(), false);
    let handled = async || {
        let answer = clients.post(space, &program, &script, wait, Effort::Retrying).await;
        is_accepted |= answer.is_some();
        ensure!(is_accepted || began.elapsed() < PATIENCE, "waited {PATIENCE:?} for a post to be accepted");
        Ok(answer.is_some_and(|accepted| accepted.outcome != Outcome::Pending))
    };
    until_worked_off(clients, slice::from_ref(space), deadline, "an event to be handled", handled)
        .await
        .with_context(|| format!("in {space}"))
}
