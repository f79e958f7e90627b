//! Drives this node's [`Member`]: finds the seeds, saves the map and hands it to the other parts.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use atomic_write_file::AtomicWriteFile;
use bytes::Bytes;
use parking_lot::RwLock;
use tidewell_control::{Atlas, Member, MemberAction};
use tidewell_model::cluster::{ClusterMap, ClusterStatus, NodeInfo};
use tidewell_model::{ApiError, ErrorCode, NodeId};
use tokio::sync::{mpsc, oneshot};

use crate::clock::Clock;
use crate::switchboard::{Duty, Switchboard};

const TICK: Duration = Duration::from_millis(100);
const INBOX_SLOTS: usize = 4_096;
const STATUS_ATTEMPT: Duration = Duration::from_millis(400);
const STATUS_ATTEMPTS: usize = 10;
const SEED_RETRY_MAX: Duration = Duration::from_secs(2);

enum Input {
    Message(NodeId, Bytes),
    SeedFound(usize, NodeId),
    AskStatus(oneshot::Sender<ClusterStatus>),
}

pub(crate) struct Membership {
    inbox: mpsc::Sender<Input>,
    map: RwLock<Arc<ClusterMap>>,
}

pub(crate) struct MembershipTask {
    shared: Arc<Membership>,
    inbox: mpsc::Receiver<Input>,
    member: Member,
    /// Where a store keeps the map, so that it can start while the control group is down.
    map_file: Option<PathBuf>,
    questions: BTreeMap<u64, oneshot::Sender<ClusterStatus>>,
    next_question: u64,
}

impl Membership {
    pub fn new(info: NodeInfo, seeds: usize, map_file: Option<PathBuf>) -> (Arc<Self>, MembershipTask) {
        let saved = map_file.as_deref().filter(|file| file.exists()).map(|file| {
            // The map is a cache, which the seeds refill.
            read_map(file).unwrap_or_else(|error| {
                tracing::warn!("ignoring {}: {error}", file.display());
                Atlas::default()
            })
        });
        let (sender, inbox) = mpsc::channel(INBOX_SLOTS);
        let shared = Arc::new(Self { inbox: sender, map: RwLock::default() });
        let member = Member::new(info, seeds, saved.unwrap_or_default());
        let questions = BTreeMap::new();
        (shared.clone(), MembershipTask { shared, inbox, member, map_file, questions, next_question: 0 })
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.read().clone()
    }

    pub fn receive(&self, from: NodeId, bytes: Bytes) {
        // A full inbox loses the message, and its sender repeats it.
        let _ = self.inbox.try_send(Input::Message(from, bytes));
    }

    pub async fn status(&self) -> Result<ClusterStatus, ApiError> {
        for _ in 0..STATUS_ATTEMPTS {
            let (asker, answer) = oneshot::channel();
            let _ = self.inbox.send(Input::AskStatus(asker)).await;
            if let Ok(Ok(status)) = tokio::time::timeout(STATUS_ATTEMPT, answer).await {
                return Ok(status);
            }
        }
        Err(ApiError::new(ErrorCode::Unavailable, "the control group does not answer"))
    }

    /// Keeps trying one seed address until it is known which node listens there.
    pub async fn find_seed(self: Arc<Self>, switchboard: Arc<Switchboard>, index: usize, address: String) {
        let mut pause = TICK / 4;
        let node = loop {
            match switchboard.parts().transport.identify(&address).await {
                Ok(peer) => break NodeId(peer),
                Err(error) if pause < SEED_RETRY_MAX && pause * 2 >= SEED_RETRY_MAX => {
                    tracing::warn!("cannot reach the seed {address} yet: {error}");
                }
                Err(_) => {}
            }
            tokio::time::sleep(pause).await;
            pause = SEED_RETRY_MAX.min(pause * 2);
        };
        self.seed_found(index, node).await;
    }

    pub async fn seed_found(&self, index: usize, node: NodeId) {
        let _ = self.inbox.send(Input::SeedFound(index, node)).await;
    }
}

impl MembershipTask {
    /// Ends only if the node must stop.
    pub async fn run(mut self, switchboard: Arc<Switchboard>, clock: Clock) -> anyhow::Result<()> {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            for action in self.member.take_actions() {
                self.act(&switchboard, action).await?;
            }
            let input = tokio::select! {
                input = self.inbox.recv() => input,
                _ = ticks.tick() => None,
            };
            let now = clock.now().mono;
            match input {
                Some(Input::Message(from, bytes)) => self.member.receive(now, from, &bytes),
                Some(Input::SeedFound(index, node)) => self.member.seed_found(index, node),
                Some(Input::AskStatus(asker)) => self.ask_status(asker),
                None => self.questions.retain(|_, asker| !asker.is_closed()),
            }
            self.member.tick(now, || match &switchboard.parts().duty {
                Duty::Store(inbox) => inbox.activity(),
                Duty::Executor(threads) => threads.activity(),
            });
        }
    }

    fn ask_status(&mut self, asker: oneshot::Sender<ClusterStatus>) {
        self.next_question += 1;
        self.questions.insert(self.next_question, asker);
        self.member.ask_status(self.next_question);
    }

    async fn act(&mut self, switchboard: &Switchboard, action: MemberAction) -> anyhow::Result<()> {
        match action {
            MemberAction::Send(to, message) => switchboard.send(to, message),
            MemberAction::Map => {
                if let Some(file) = self.map_file.clone() {
                    let bytes = self.member.atlas().to_bytes();
                    tokio::task::spawn_blocking(move || write_map(&file, &bytes)).await??;
                }
                switchboard.publish(self.member.map());
                *self.shared.map.write() = self.member.map().clone();
            }
            MemberAction::Status { question, status } => {
                if let Some(asker) = self.questions.remove(&question) {
                    let _ = asker.send(status);
                }
            }
            MemberAction::Stop(reason) => anyhow::bail!(reason),
        }
        Ok(())
    }
}

fn read_map(file: &Path) -> anyhow::Result<Atlas> {
    Ok(Atlas::from_bytes(&std::fs::read(file)?)?)
}

fn write_map(file: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let write = || {
        let mut new = AtomicWriteFile::open(file)?;
        new.write_all(bytes)?;
        new.commit()
    };
    write().with_context(|| format!("cannot write {}", file.display()))
}
