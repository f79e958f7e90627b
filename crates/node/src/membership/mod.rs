//! Drives this node's [`Member`]: finds the seeds, saves the map and hands it to the other parts.

pub mod fenced;
pub mod inbox;
pub mod saved;
mod seeds;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewell_control::{Member, MemberAction, Seed};
use tidewell_model::cluster::{MapChange, NodeInfo, Question};
use tidewell_model::{BootId, Millis, Now};
use tokio::sync::mpsc;

use self::inbox::{Asker, Input, Membership};
use self::saved::Saved;
use self::seeds::{Seeds, identify_each, targets_of};
use crate::clock::Clock;
use crate::crowding::Crowding;
use crate::switchboard::Switchboard;

/// Follows its name in the last words of such a node.
pub const RETIRED: &str = "has been retired; only a node with a new name can join";
pub(crate) const FENCED: &str = "this store was named as lost to `tidewell cluster recover`, and the cluster has gone on \
    without its data; if that command lists shards with no copy left, keep this folder and see `tidewell cluster \
    salvage --help`; if the stores were just restored from snapshots of before that, stop all of them, \
    and put every one's snapshot back again; otherwise the data must never serve again: retire the store with `tidewell cluster remove`, or \
    start it with an empty --data folder";

const FORKED: &str = "the other stores were restored from snapshots of a time when this one was down, and have gone on \
    without its later data; start it with an empty --data folder, or restore all stores again and start them together";

pub(crate) struct MembershipTask {
    shared: Arc<Membership>,
    inbox: mpsc::Receiver<Input>,
    info: NodeInfo,
    boot: BootId,
    member: Member,
    seeds: Seeds,
    /// Only a store saves anything.
    saved: Option<Saved>,
    questions: BTreeMap<u64, Asker>,
    next_question: u64,
}

impl MembershipTask {
    pub fn new(
        info: NodeInfo,
        boot: BootId,
        seeds: &[String],
        saved: Option<Saved>,
        holds_copies: bool,
    ) -> anyhow::Result<(Arc<Membership>, Self)> {
        let map = saved.as_ref().map(Saved::map).transpose()?.unwrap_or_default();
        let mut member = Member::new(info.clone(), seeds.len(), map, holds_copies, boot);
        if let Some(saved) = &saved {
            member.recall(saved.allegiance()?);
            // That of an earlier release's folder is in the map alone.
            saved.write_allegiance(&member.allegiance())?;
            // A label that was written anew lacks it.
            saved.write_version(member.atlas().cluster_version())?;
        }
        anyhow::ensure!(!member.is_fenced(), FENCED);
        let seeds = Seeds::new(seeds, &info.address, (info.id(), boot));
        // Other nodes may advertise the same name.
        let own = Seed { nodes: vec![(info.id(), boot)], is_whole: false };
        seeds.own().for_each(|index| member.seeds_found(index, own.clone()));
        let (shared, inbox) = Membership::new(member.badge());
        // Numbered from the boot id, so that no answer to an earlier start can match.
        let (questions, next_question) = (BTreeMap::new(), boot / 2);
        Ok((
            shared.clone(),
            Self { shared, inbox, info, boot, member, seeds, saved, questions, next_question },
        ))
    }

    /// Ends when the node has been retired, or must stop.
    pub async fn run(mut self, switchboard: Arc<Switchboard>, clock: Clock) -> anyhow::Result<()> {
        let mut ticks = switchboard.parts().transport.ticks();
        self.seeds.own().for_each(|index| self.seeds.find(&switchboard, index));
        let cores = std::thread::available_parallelism().map_or(1, |it| it.get() as u16);
        let mut crowding = Crowding::over(Duration::from_secs(1));
        loop {
            for action in self.member.take_actions() {
                if self.act(&switchboard, action).await?.is_break() {
                    return Ok(());
                }
            }
            let input = tokio::select! {
                input = self.inbox.recv() => input,
                _ = ticks.tick() => None,
            };
            let Now { mono: now, wall, .. } = clock.now();
            self.member.note_wall_time(wall);
            match input {
                Some(Input::Message(from, bytes)) => self.member.receive(now, from, &bytes),
                Some(Input::Seed(index, Ok(seed))) => self.member.seeds_found(index, seed),
                Some(Input::Seed(index, Err(error))) => {
                    self.seeds.note_failure(now, index, &error);
                    self.member.seed_missed(now, index, error.is_absence());
                }
                Some(Input::Contact(node)) => self.member.contacted_by(now, node),
                Some(Input::Shown(node, badge)) => self.member.shown(node, &badge),
                Some(Input::Outdated(version)) => anyhow::bail!(tidewell_control::why_unsupported(version)),
                Some(Input::Ask(question, asker)) => self.ask(now, question, asker),
                None => self.questions.retain(|_, asker| asker.is_waiting()),
            }
            let shares = crowding.at(Duration::from_millis(now));
            switchboard.parts().duty.store.iter().for_each(|store| *store.stolen.lock() = shares.stolen);
            self.member
                .tick(now, || switchboard.parts().activity().with_cores(cores, shares.pressing, shares.own));
            self.shared.is_cut_off.store(self.member.is_cut_off(now), Ordering::Relaxed);
            if !self.shared.has_map() || self.shared.is_cut_off() {
                self.seeds.follow_names(now, &switchboard);
            }
        }
    }

    fn ask(&mut self, now: Millis, question: Question, asker: Asker) {
        // A repeat that has crossed its answer would run a recovery again.
        if !asker.is_waiting() {
            return;
        }
        self.next_question += 1;
        self.questions.insert(self.next_question, asker);
        self.member.ask(now, self.next_question, question);
    }

    async fn act(
        &mut self,
        switchboard: &Arc<Switchboard>,
        action: MemberAction,
    ) -> anyhow::Result<ControlFlow<()>> {
        match action {
            MemberAction::Send(to, message) => switchboard.send(to, message),
            MemberAction::Meet(info) => {
                switchboard.parts().transport.set_address(info.id().0, &info.address);
                self.shared.on_move(info);
            }
            MemberAction::FindSeed(index) => self.seeds.find(switchboard, index),
            MemberAction::HangUp(node) => switchboard.parts().transport.hang_up(node.0),
            MemberAction::Save => {
                if let Some(saved) = self.saved.clone() {
                    let (allegiance, map) = (self.member.allegiance(), self.member.atlas().to_bytes());
                    let version = self.member.atlas().cluster_version();
                    let write = move || {
                        saved.write_allegiance(&allegiance)?;
                        saved.write_version(version)?;
                        saved.write_map(&map)
                    };
                    tokio::task::spawn_blocking(write).await??;
                }
            }
            MemberAction::Badge(badge) => {
                let bytes = badge.to_bytes();
                let earlier = std::mem::replace(&mut *self.shared.badge.write(), badge);
                if earlier.to_bytes() != bytes {
                    switchboard.parts().transport.set_badge(bytes);
                }
                self.publish_fences(switchboard);
            }
            MemberAction::Map(change) => {
                self.check_name_is_free(switchboard, &change).await?;
                self.publish(switchboard, change);
            }
            MemberAction::Answer { number, answer } => {
                if let Some(asker) = self.questions.remove(&number) {
                    asker.answer(answer);
                }
            }
            MemberAction::Drain => {
                switchboard.parts().gateway.give_notice();
                switchboard.parts().duty.begin_stopping();
            }
            MemberAction::Retired => {
                tracing::warn!("{} {RETIRED}", self.info.name);
                return Ok(ControlFlow::Break(()));
            }
            MemberAction::Fenced => anyhow::bail!(FENCED),
            MemberAction::Forked => anyhow::bail!(FORKED),
            MemberAction::Stop(reason) => anyhow::bail!(reason),
        }
        Ok(ControlFlow::Continue(()))
    }

    /// A node may move to another address, but not while its earlier self still answers at the old one. A double may
    /// also advertise the very address of the first.
    async fn check_name_is_free(&self, switchboard: &Switchboard, change: &MapChange) -> anyhow::Result<()> {
        let NodeInfo { name, address, .. } = &self.info;
        let may_be_another = |known: &&NodeInfo| known.address != *address || !self.shared.has_map();
        if let Some(other) = change.nodes.iter().find(|known| known.name == *name).filter(may_be_another)
            && let Ok(targets) = targets_of(&other.address).await
            && let answers = identify_each(&switchboard.parts().transport, targets).await
            && answers.into_iter().flat_map(|it| it.1).any(|it| it.0 == self.info.id() && it.1 != self.boot)
        {
            anyhow::bail!(
                "a node named {name} is already running at {}; give this one another --name",
                other.address
            );
        }
        Ok(())
    }

    fn publish(&self, switchboard: &Switchboard, change: MapChange) {
        let change = Arc::new(change);
        self.publish_fences(switchboard);
        switchboard.publish(&change);
        self.shared.on_map(&change);
    }

    fn publish_fences(&self, switchboard: &Switchboard) {
        switchboard.parts().timekeeper.set_fenced(self.member.atlas().fenced_stores());
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::ErrorCode;
    use tidewell_model::cluster::Role;

    use super::*;

    /// A node without a map refuses each question at once, so its answers count those that reach the member.
    fn answers_to(task: &mut MembershipTask, input: Option<Input>) -> usize {
        let Some(Input::Ask(question, asker)) = input else { panic!("no question") };
        task.ask(0, question, asker);
        let mut count = 0;
        for action in task.member.take_actions() {
            if let MemberAction::Answer { number, answer } = action {
                task.questions[&number].answer(answer);
                count += 1;
            }
        }
        count
    }

    #[tokio::test]
    async fn a_repeat_that_has_crossed_its_answer_or_outlived_its_request_is_not_asked() {
        let (name, role) = ("a".parse().unwrap(), Role::Executor);
        let info =
            NodeInfo { name, role, machine: "m".into(), zone: None, address: "".into(), url: "".into() };
        let (shared, mut task) = MembershipTask::new(info, 1, &[], None, false).unwrap();
        let request = || {
            let (shared, question) =
                (shared.clone(), Question::Recover { lost: vec![], accepts_loss: true, revision: None });
            tokio::spawn(async move { shared.ask(question).await })
        };

        let answered = request();
        let (first, repeat) = (task.inbox.recv().await, task.inbox.recv().await);
        assert_eq!(answers_to(&mut task, first), 1);
        assert_eq!(answers_to(&mut task, repeat), 0);
        let refusal = answered.await.unwrap().unwrap_err();
        assert!(refusal.code == ErrorCode::Unavailable && refusal.message.contains("cluster"), "{refusal:?}");

        while task.inbox.try_recv().is_ok() {}
        let abandoned = request();
        let first = task.inbox.recv().await;
        abandoned.abort();
        assert!(abandoned.await.is_err());
        assert_eq!(answers_to(&mut task, first), 0);
    }
}
