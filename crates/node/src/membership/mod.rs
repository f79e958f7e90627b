//! Drives this node's [`Member`]: finds the seeds, saves the map and hands it to the other parts.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use atomic_write_file::AtomicWriteFile;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::RwLock;
use tidewell_control::{Activity, Atlas, Member, MemberAction};
use tidewell_model::cluster::{Answer, MapChange, NodeInfo, Question};
use tidewell_model::{ApiError, BootId, ErrorCode, HashMap, Millis, Name, NodeId, Text};
use tokio::sync::{mpsc, oneshot};

use crate::clock::Clock;
use crate::strain::Strain;
use crate::switchboard::Switchboard;

const TICK: Duration = Duration::from_millis(100);
const INBOX_SLOTS: usize = 4_096;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const ASK_ATTEMPTS: usize = 8;
const SEED_RETRY_MAX: Duration = Duration::from_secs(2);
/// How long each seed has before the next one is tried as well.
const SEED_STAGGER: Duration = Duration::from_secs(2);

type Asker = oneshot::Sender<Result<Answer, ApiError>>;

enum Input {
    Message(NodeId, Bytes),
    Contact(NodeId),
    SeedFound(usize, NodeId),
    Ask(Question, Asker),
}

pub(crate) struct Membership {
    inbox: mpsc::Sender<Input>,
    /// Every node's name and address.
    directory: RwLock<HashMap<NodeId, (Name, Text)>>,
    has_map: AtomicBool,
    is_in_touch: AtomicBool,
}

pub(crate) struct MembershipTask {
    shared: Arc<Membership>,
    inbox: mpsc::Receiver<Input>,
    info: NodeInfo,
    boot: BootId,
    member: Member,
    /// Where a store keeps the map, so that it can start while the control group is down.
    map_file: Option<PathBuf>,
    questions: BTreeMap<u64, Asker>,
    next_question: u64,
}

impl Membership {
    pub fn new(
        info: NodeInfo,
        boot: BootId,
        seeds: usize,
        map_file: Option<PathBuf>,
    ) -> (Arc<Self>, MembershipTask) {
        let saved = map_file.as_deref().filter(|file| file.exists()).map(|file| {
            // The map is a cache, which the seeds refill.
            read_map(file).unwrap_or_else(|error| {
                tracing::warn!("ignoring {}: {error}", file.display());
                Atlas::default()
            })
        });
        let (sender, inbox) = mpsc::channel(INBOX_SLOTS);
        let (directory, has_map, is_in_touch) = Default::default();
        let shared = Arc::new(Self { inbox: sender, directory, has_map, is_in_touch });
        let member = Member::new(info.clone(), seeds, saved.unwrap_or_default(), boot);
        // Numbered from the boot id, so that no answer to an earlier start can match.
        let (questions, next_question) = (BTreeMap::new(), boot / 2);
        (
            shared.clone(),
            MembershipTask { shared, inbox, info, boot, member, map_file, questions, next_question },
        )
    }

    pub fn name_of(&self, node: NodeId) -> Option<Name> {
        self.directory.read().get(&node).map(|(name, _)| name.clone())
    }

    pub fn address_of(&self, node: NodeId) -> Option<Text> {
        self.directory.read().get(&node).map(|(_, address)| address.clone())
    }

    pub fn contacted_by(&self, node: NodeId) {
        if !self.has_map.load(Ordering::Relaxed) {
            let _ = self.inbox.try_send(Input::Contact(node));
        }
    }

    pub fn receive(&self, from: NodeId, bytes: Bytes) {
        // A full inbox loses the message, and its sender repeats it.
        let _ = self.inbox.try_send(Input::Message(from, bytes));
    }

    pub async fn ask(&self, question: Question) -> Result<Answer, ApiError> {
        let mut answers = FuturesUnordered::new();
        for _ in 0..ASK_ATTEMPTS {
            let (asker, answer) = oneshot::channel();
            answers.push(answer);
            let _ = self.inbox.send(Input::Ask(question.clone(), asker)).await;
            if let Ok(Some(Ok(answer))) = tokio::time::timeout(ASK_AGAIN_AFTER, answers.next()).await {
                return answer;
            }
        }
        Err(ApiError::new(ErrorCode::Unavailable, "the control group does not answer"))
    }

    /// A seed needs all the others to found a cluster. Any other node needs one, and spares the rest
    /// a connection for as long as it can.
    pub async fn find_seeds(
        self: &Arc<Self>,
        switchboard: &Arc<Switchboard>,
        me: &NodeInfo,
        seeds: &[String],
    ) {
        let is_seed = seeds.iter().any(|address| *address == me.address);
        let first = rand::random_range(0..seeds.len());
        for (index, address) in seeds.iter().enumerate() {
            if *address == me.address {
                self.seed_found(index, me.id()).await;
            } else {
                let turn = if is_seed { 0 } else { (index + first) % seeds.len() };
                tokio::spawn(self.clone().find_seed(switchboard.clone(), index, address.clone(), turn));
            }
        }
    }

    /// Keeps trying one seed address until it is known which node listens there.
    async fn find_seed(
        self: Arc<Self>,
        switchboard: Arc<Switchboard>,
        index: usize,
        address: String,
        turn: usize,
    ) {
        for _ in 0..turn.min(2) {
            tokio::time::sleep(SEED_STAGGER).await;
        }
        while turn > 0 && self.is_in_touch.load(Ordering::Relaxed) {
            tokio::time::sleep(SEED_STAGGER).await;
        }
        let mut pause = TICK / 4;
        let node = loop {
            match switchboard.parts().transport.identify(&address).await {
                Ok((peer, _)) => break NodeId(peer),
                Err(error) if pause < SEED_RETRY_MAX && pause * 2 >= SEED_RETRY_MAX => {
                    tracing::warn!("cannot reach the seed {address} yet: {error}");
                }
                Err(_) => {}
            }
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = SEED_RETRY_MAX.min(pause * 2);
        };
        self.seed_found(index, node).await;
    }

    async fn seed_found(&self, index: usize, node: NodeId) {
        let _ = self.inbox.send(Input::SeedFound(index, node)).await;
    }
}

impl MembershipTask {
    /// Ends when the node has been retired, or must stop.
    pub async fn run(mut self, switchboard: Arc<Switchboard>, clock: Clock) -> anyhow::Result<()> {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut strain = Strain::default();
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
            let now = clock.now().mono;
            match input {
                Some(Input::Message(from, bytes)) => self.member.receive(now, from, &bytes),
                Some(Input::SeedFound(index, node)) => self.member.seed_found(index, node),
                Some(Input::Contact(node)) => self.member.contacted_by(now, node),
                Some(Input::Ask(question, asker)) => self.ask(now, question, asker),
                None => self.questions.retain(|_, asker| !asker.is_closed()),
            }
            self.member
                .tick(now, || Activity { strain: strain.at(now), ..switchboard.parts().duty.activity() });
            self.shared.is_in_touch.store(self.member.is_in_touch(), Ordering::Relaxed);
        }
    }

    fn ask(&mut self, now: Millis, question: Question, asker: Asker) {
        self.next_question += 1;
        self.questions.insert(self.next_question, asker);
        self.member.ask(now, self.next_question, question);
    }

    async fn act(
        &mut self,
        switchboard: &Switchboard,
        action: MemberAction,
    ) -> anyhow::Result<ControlFlow<()>> {
        match action {
            MemberAction::Send(to, message) => switchboard.send(to, message),
            MemberAction::Meet(info) => switchboard.parts().transport.set_address(info.id().0, &info.address),
            MemberAction::Save => {
                if let Some(file) = self.map_file.clone() {
                    let bytes = self.member.atlas().to_bytes();
                    tokio::task::spawn_blocking(move || write_map(&file, &bytes)).await??;
                }
            }
            MemberAction::Map(change) => {
                self.check_name_is_free(switchboard, &change).await?;
                self.publish(switchboard, change);
            }
            MemberAction::Answer { number, answer } => {
                if let Some(asker) = self.questions.remove(&number) {
                    let _ = asker.send(answer);
                }
            }
            MemberAction::Drain => switchboard.parts().duty.begin_stopping(),
            MemberAction::Retired => {
                tracing::warn!("{} has been retired; only a node with a new name can join", self.info.name);
                return Ok(ControlFlow::Break(()));
            }
            MemberAction::Stop(reason) => anyhow::bail!(reason),
        }
        Ok(ControlFlow::Continue(()))
    }

    /// A node may move to another address, but not while its earlier self still answers at the old one.
    async fn check_name_is_free(&self, switchboard: &Switchboard, change: &MapChange) -> anyhow::Result<()> {
        let NodeInfo { name, address, .. } = &self.info;
        let elsewhere = change.nodes.iter().find(|known| known.name == *name && known.address != *address);
        if let Some(other) = elsewhere
            && let Ok((node, boot)) = switchboard.parts().transport.identify(&other.address).await
            && NodeId(node) == self.info.id()
            && boot != self.boot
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
        switchboard.publish(&change);
        let mut directory = self.shared.directory.write();
        directory.extend(change.nodes.iter().map(|it| (it.id(), (it.name.clone(), it.address.clone()))));
        change.retired.iter().for_each(|node| drop(directory.remove(node)));
        self.shared.has_map.store(true, Ordering::Relaxed);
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
