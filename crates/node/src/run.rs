//! Starting a node's parts, and stopping them.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use prometheus_client::registry::Registry;
use tidewell_gateway::Gateway;
use tidewell_model::budget::Budget;
use tidewell_model::cluster::{NodeInfo, Role};
use tidewell_model::{BootId, Message, limits, wire};
use tidewell_net::{Handler, Transport};
use tidewell_replica::WriteError;
use tidewell_replica::disk::{DataFolder, Disk, DiskLog, OpenError, is_lack_of_room, room_lacking_to_start};
use tidewell_sandbox::Sandbox;
use tokio::net::TcpSocket;
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::allowance::MemoryBound;
use crate::backend::NodeBackend;
use crate::clients::Clients;
use crate::clock::Clock;
use crate::cores::handover::Handover;
use crate::cores::{leaders, store_host};
use crate::lanes::inbox::Lanes;
use crate::mailbox::InboxMemory;
use crate::membership::FENCED;
use crate::membership::MembershipTask;
use crate::membership::fenced::stop_if_fenced;
use crate::membership::saved::Saved;
use crate::metrics::NodeMetrics;
use crate::pacing::keep_pace;
use crate::secrets::Secrets;
use crate::space_limit::SpaceLimit;
use crate::stop::{Stop, abort_on_panic};
use crate::switchboard::{Duty, Parts, Switchboard};
use crate::test_engine::Fakes;
use crate::timekeeping::{Timekeeper, keep_time};
use crate::traces::Traces;
use crate::traffic::{Surveyor, keep_history};
use crate::{Options, https, lanes, marker, store};

/// The budget for work under way has this much, and a sixteenth of `--memory`. The limits of one run or read do not depend on that.
const LEAST_FOR_WORK: usize = 192 << 20;
/// Runs may grow by this much together, and a quarter of `--memory`.
const LEAST_FOR_GROWTH: usize = 128 << 20;

/// A variable that a node sets for its own next start.
const PAUSES_FIRST: &str = "TIDEWELL_PAUSES_FIRST";
const PAUSE_FOR_ROOM: Duration = Duration::from_secs(5);
const HANDOVER_POLL: Duration = Duration::from_millis(100);
const LAST_REPORTS: Duration = Duration::from_millis(500);
const BYTES_PER_CONNECTION: u64 = 16 << 10;
const MIN_CONNECTIONS: u64 = 4_096;
const HTTP_BACKLOG: u32 = 8_192;
/// Half a megabyte of the kernel's memory.
const FILES_IN_ADVANCE: u64 = 65_536;

/// Runs a node until SIGINT or SIGTERM, or until it cannot go on.
pub fn run(options: Options) -> anyhow::Result<()> {
    // Mistakes in the options are told first.
    options.info()?;
    let secrets = Secrets::read(&options)?;
    run_with(options, secrets, None)
}

pub(crate) fn run_with(options: Options, secrets: Secrets, fakes: Option<Fakes>) -> anyhow::Result<()> {
    if std::env::var(PAUSES_FIRST).is_ok_and(|it| it == "true") {
        std::thread::sleep(PAUSE_FOR_ROOM);
    }
    abort_on_panic();
    keep_files_private();
    make_room_for_files().context("cannot raise the limit on open files")?;
    // A thread that finds work wakes another of its kind to look for more, so there are no more than a busy node needs.
    let (runtime, clients) = Clients::start((options.cores() / 3).max(1))?;
    let links = tokio::runtime::Builder::new_multi_thread()
        .worker_threads((options.cores() / 6).max(1))
        .thread_name("links")
        .on_thread_start(crate::time_slice::shorten)
        .enable_all()
        .build()?;
    let data = options.data.clone().filter(|_| fakes.is_none());
    let result = runtime.block_on(Node::new(options, secrets, fakes, links.handle().clone())?.serve(clients));
    [runtime, links].into_iter().for_each(Runtime::shutdown_background);
    data.as_deref().into_iter().for_each(DiskLog::prepare_exit);
    match result {
        Err(error)
            if error.is::<WriteError>() && data.as_deref().is_some_and(DataFolder::is_noted_as_damaged) =>
        {
            tracing::error!(%error, "starting again, to set the data aside and get it from the other copies");
            start_again(error, false)
        }
        Err(error) if let Some(data) = data.as_deref().filter(|_| is_lack_of_room(&format!("{error:#}"))) => {
            let mib = room_lacking_to_start(data).div_ceil(1 << 20).max(1);
            tracing::error!(
                "{error:#}; starting again, until the disk has room: it needs up to {mib} MiB more"
            );
            start_again(error, true)
        }
        result => result,
    }
}

/// Only a new process reads what the disk really holds, and is rid of this one's threads and sockets.
fn start_again(cause: anyhow::Error, pauses: bool) -> anyhow::Result<()> {
    // An upgrade may have replaced the file. Its own path is tried first, since that names the process.
    let file = Some(std::env::current_exe()?).filter(|it| it.exists()).unwrap_or("/proc/self/exe".into());
    let (mut command, mut words) = (Command::new(file), std::env::args_os());
    command.arg0(words.next().unwrap_or_default()).args(words).env(PAUSES_FIRST, pauses.to_string());
    // raft-engine opens its files without this flag, and those that are deleted would keep their disk.
    close_fds::set_fds_cloexec_threadsafe(3, &[]);
    let failure = command.exec();
    Err(cause.context(format!("cannot start again ({failure})")))
}

/// The data folder holds documents unencrypted.
pub(crate) fn keep_files_private() {
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
}

/// Each time that a process with threads outgrows its table of files, the kernel stalls the thread that
/// accepts connections, and all sockets that it serves. So the table is grown before there are threads.
fn make_room_for_files() -> std::io::Result<()> {
    let files = rlimit::increase_nofile_limit(u64::MAX)?.min(FILES_IN_ADVANCE);
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), files as i32 - 1)?;
    Ok(())
}

struct Node {
    options: Options,
    info: NodeInfo,
    secrets: Secrets,
    boot: BootId,
    clock: Clock,
    switchboard: Arc<Switchboard>,
    traces: Arc<Traces>,
    fakes: Option<Fakes>,
    /// The threads that serve the connections to other nodes. No client's work holds them up.
    links: Handle,
}

impl Node {
    fn new(options: Options, secrets: Secrets, fakes: Option<Fakes>, links: Handle) -> anyhow::Result<Self> {
        let info = options.info()?;
        let budget = Budget::new(LEAST_FOR_WORK + options.memory.as_u64() as usize / 16);
        let switchboard = Switchboard::new(info.id(), budget);
        let clock = Clock::start();
        let traces = Traces::new(&options, &info, clock, fakes.as_ref().map(|it| it.time.clone()))?;
        Ok(Self { options, info, secrets, boot: rand::random(), clock, traces, switchboard, fakes, links })
    }

    async fn serve(self, clients: Clients) -> anyhow::Result<()> {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let (options, switchboard) = (&self.options, &self.switchboard);
        let (stop, mut failures) = Stop::new();
        let certificate = options.tls_cert.as_deref().zip(options.tls_key.as_deref());
        let tls =
            certificate.map(|(chain, key)| https::server_config(chain, key)).transpose()?.map(Into::into);
        let sandbox = self.start_sandbox()?;
        let saved = options.role.stores().then(|| self.lock_folder()).transpose()?;
        if let Some(saved) = &saved {
            let start_transport = |badge, handler| self.start_transport(badge, handler);
            stop_if_fenced(&self.info, self.boot, &options.seeds, saved, start_transport).await?;
        }
        let duty = self.start_duty(&stop, &sandbox, saved.as_ref())?;
        let listener =
            self.listen_for_clients().with_context(|| format!("cannot listen on {}", options.http))?;
        let holds_copies = duty.store.as_ref().is_some_and(|inbox| inbox.held_copies);
        let (membership, membership_task) =
            MembershipTask::new(self.info.clone(), self.boot, &options.seeds, saved, holds_copies)?;
        let gateway = self.new_gateway(sandbox);
        let transport = self.start_transport(membership.badge().to_bytes(), switchboard.clone())?;
        let timekeeper = Timekeeper::new(self.info.clone(), self.clock, options.data.as_deref());
        let sender = switchboard.clone();
        let surveyor = Surveyor::new(self.info.id(), self.traces.ring.clone(), move |to, it| {
            sender.send(to, Message::Traffic(it.into()))
        });
        switchboard.plug_in(Parts {
            transport,
            gateway: gateway.clone(),
            membership,
            duty,
            timekeeper,
            surveyor,
            traces: self.traces.clone(),
            clients,
        });

        let serving = tokio::spawn(gateway.clone().serve(listener, self.max_connections()?, tls));
        let membership_task = self.links.spawn(membership_task.run(switchboard.clone(), self.clock));
        self.links.spawn(keep_time(switchboard.clone()));
        self.links.spawn(keep_history(switchboard.clone(), self.clock));
        self.traces.start(&stop)?;
        // A test waits for each commit in turn, so there is nothing to gather.
        if self.fakes.is_none() {
            self.links.spawn(keep_pace(switchboard.clone(), self.clock, options.cores()));
        }
        tracing::info!(name = %self.info.name, url = %self.info.url, "started");
        tokio::select! {
            Some(failure) = failures.recv() => return Err(failure),
            ended = membership_task => ended??,
            ended = serving => return Ok(ended?),
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        gateway.give_notice();
        self.hand_over().await;
        gateway.close().await;
        let reports = tokio::time::timeout(LAST_REPORTS, self.report_usage());
        let _ = tokio::join!(reports, self.traces.export_the_rest());
        Ok(())
    }

    async fn hand_over(&self) {
        let duty = &self.switchboard.parts().duty;
        let mut handover = Handover::begin(self.clock.now().mono);
        duty.begin_stopping();
        while !handover.is_over(
            self.clock.now().mono,
            &duty.activity(),
            duty.lanes.is_stopping(),
            duty.lanes.have_reported(),
        ) {
            tokio::time::sleep(HANDOVER_POLL).await;
        }
    }

    /// A node that had no successor has worked up to its last answer.
    async fn report_usage(&self) {
        let lanes = &self.switchboard.parts().duty.lanes;
        lanes.have_reported();
        while !lanes.have_reported() {
            tokio::time::sleep(HANDOVER_POLL / 10).await;
        }
    }

    /// The budgets of the node's store and of its executor.
    fn memory(&self) -> (usize, usize) {
        let (role, all) = (self.options.role, self.options.memory.as_u64() as usize);
        let each = all / if role == Role::Both { 2 } else { 1 };
        (each * usize::from(role.stores()), each * usize::from(role.executes()))
    }

    /// A node of one role mostly shares its machine with one of the other.
    fn lane_count(&self) -> usize {
        match self.options.role {
            Role::Both => self.options.cores(),
            Role::Executor => self.options.cores().div_ceil(2),
            Role::Store => self.options.cores().div_ceil(4),
        }
    }

    fn start_sandbox(&self) -> anyhow::Result<Sandbox> {
        let threads = if self.options.role.executes() { self.lane_count() } else { 0 };
        let eighth = self.memory().1 / 8;
        Sandbox::new(tidewell_sandbox::Config {
            code_cache_bytes: eighth + self.options.code_memory.as_u64() as usize,
            growing_bytes: LEAST_FOR_GROWTH + self.options.memory.as_u64() as usize / 4,
            paused_bytes: 3 * eighth - self.trail_bytes(),
            ..tidewell_sandbox::Config::new(self.secrets.random_seed(), threads)
        })
    }

    fn lock_folder(&self) -> anyhow::Result<Saved> {
        let data = self.options.data.as_deref().context("a store needs --data")?;
        Saved::lock(data, &self.info.name).with_context(|| data.display().to_string())
    }

    fn trail_bytes(&self) -> usize {
        self.memory().1 / 16
    }

    fn open_disk(&self, saved: &Saved, memory_bytes: usize) -> anyhow::Result<Disk> {
        saved.mend_label_from_map(self.info.id())?;
        let has_an_only_copy = saved.has_an_only_copy(self.info.id())?;
        let reason_to_keep = if has_an_only_copy {
            "no other store has its data, so it is left as it is: mend it, or restore a backup into a new cluster"
        } else if saved.allegiance().is_ok_and(|it| it.unfenced().is_some()) {
            FENCED
        } else if saved.is_map_unreadable() {
            "its map cannot be read either, so it is left as it is: mend the disk, or remove the file `map`"
        } else {
            return Ok(Disk::open_or_reset(&saved.0, memory_bytes)?);
        };
        let opened = match has_an_only_copy {
            true => Disk::open_only_copy(&saved.0, memory_bytes, &self.open_marker(saved)?),
            false => Disk::open(&saved.0, memory_bytes),
        };
        opened.map_err(|error| match error {
            OpenError::Corrupt(_) => anyhow::anyhow!("{error}; {reason_to_keep}"),
            _ => error.into(),
        })
    }

    fn open_marker(&self, saved: &Saved) -> anyhow::Result<tidewell_replica::Marker> {
        let cluster = saved.allegiance()?.cluster().filter(|&id| id != Default::default());
        // A test's engine never starts again, and a marker would outlive it.
        let open = || marker::open(&self.secrets, &self.info.name, saved.0.path(), cluster);
        Ok(if self.fakes.is_none() { open() } else { Default::default() })
    }

    fn start_duty(&self, stop: &Stop, sandbox: &Sandbox, saved: Option<&Saved>) -> anyhow::Result<Duty> {
        let (role, (for_store, for_executor)) = (self.options.role, self.memory());
        let inbox_memory = InboxMemory::within(for_store + for_executor);
        let lanes = Lanes::new(self.boot, self.clock, self.lane_count(), &inbox_memory);
        let executor = tidewell_executor::Config {
            memory_budget: for_executor / 2,
            budget: self.switchboard.budget.clone(),
            watch_memory: tidewell_executor::WatchMemory::new(for_executor / 4),
            ..tidewell_executor::Config::new(self.boot, 0)
        };
        let mut jobs = lanes::Jobs {
            leading: None,
            executing: role.executes().then(|| (executor, sandbox.clone())),
            trail_bytes: self.trail_bytes(),
            fake_time: self.fakes.as_ref().map(|fakes| fakes.time.clone()),
        };
        let (mut store, mut drop_spare_buffers) = (None, None);
        if let Some(saved) = saved {
            let data = saved.0.path();
            let reserve = store::Reserve::new(data, self.options.disk_reserve);
            store::check_room_to_wipe(&saved.0, reserve.room_to_rewrite())
                .with_context(|| data.display().to_string())?;
            let disk =
                self.open_disk(saved, for_store / 4 * 3).with_context(|| data.display().to_string())?;
            drop_spare_buffers = Some(disk.engine.spares_dropper());
            let replica =
                tidewell_replica::Config::new(self.info.id(), self.boot, rand::random()).within(for_store);
            let (marker, first_start_number) = (self.open_marker(saved)?, self.clock.now().wall);
            let is_copied = saved.0.is_copied().with_context(|| data.display().to_string())?;
            let replica = tidewell_replica::Config { marker, is_copied, first_start_number, ..replica };
            let (machine, pending_bytes) = (self.info.machine.clone(), replica.pending_bytes);
            jobs.leading = Some(leaders::Config {
                boot: self.boot,
                machine,
                shard: self.shard_config(data)?,
                pending_bytes,
                budget: self.switchboard.budget.clone(),
            });
            let config = store_host::Config {
                replica,
                placement: Default::default(),
                lanes: lanes.count(),
                keyring: self.secrets.keyring(),
            };
            store = Some(store::start(
                &self.switchboard,
                stop,
                self.clock,
                config,
                disk,
                (reserve, inbox_memory),
                (&self.options, self.fakes.clone(), sandbox),
            )?);
        }
        lanes::start(self.info.id(), &lanes, &self.switchboard, stop, &jobs)?;
        // The rest of an executor's is for paused runs, which come with a backlog.
        let for_code = self.options.code_memory.as_u64() as usize;
        let (caches, sandbox) = (for_store + for_executor / 2 + for_executor / 8 + for_code, sandbox.clone());
        MemoryBound::new(for_store + for_executor + for_code, caches, self.options.cores()).enforce(
            move || {
                drop_spare_buffers.iter().for_each(|drop_them| drop_them());
                sandbox.drop_spare_machines();
            },
        )?;
        Ok(Duty { role, store, lanes, secrets: self.secrets.ids() })
    }

    fn shard_config(&self, data: &Path) -> anyhow::Result<tidewell_store::Config> {
        let limit = SpaceLimit::new(&self.options, data);
        let space_bytes = limit.by(limit.measure_disk().with_context(|| data.display().to_string())?);
        let retention = self.options.retention.as_millis() as u64;
        let keyring = self.secrets.keyring();
        let config = tidewell_store::Config::new(self.info.id(), retention, self.memory().0 / 4, keyring);
        Ok(tidewell_store::Config {
            space_bytes,
            trace_detail: self.traces.detail,
            has_fake_time: self.fakes.is_some(),
            ..config
        })
    }

    /// Clients must not take the files that the store and the links to other nodes need.
    fn max_connections(&self) -> std::io::Result<usize> {
        let (files, _) = rlimit::Resource::NOFILE.get()?;
        let affordable = self.options.memory.as_u64() / BYTES_PER_CONNECTION;
        Ok((files / 4 * 3).min(affordable.max(MIN_CONNECTIONS)) as usize)
    }

    fn listen_for_clients(&self) -> std::io::Result<tokio::net::TcpListener> {
        let socket = if self.options.http.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(self.options.http)?;
        socket.listen(HTTP_BACKLOG)
    }

    fn new_gateway(&self, sandbox: Sandbox) -> Arc<Gateway> {
        let config = tidewell_gateway::Config {
            boot: self.boot,
            token_key: self.secrets.token_key(),
            allow_faults: self.options.allow_faults,
            allowed_origins: self.options.allowed_origins.clone(),
            memory_bytes: self.options.memory.as_u64() as usize,
        };
        let switchboard = self.switchboard.clone();
        let mut registry = Registry::default();
        registry.register_collector(Box::new(NodeMetrics(switchboard.clone(), Default::default())));
        self.traces.register(&mut registry);
        let backend = NodeBackend { me: self.info.id(), clock: self.clock, switchboard, sandbox };
        Gateway::new(config, Arc::new(backend), registry)
    }

    fn start_transport(
        &self,
        badge: Vec<u8>,
        handler: Arc<dyn Handler>,
    ) -> Result<Transport, tidewell_net::Error> {
        let config = tidewell_net::Config {
            id: self.info.id().0,
            boot: self.boot,
            listen: self.options.listen,
            advertise: Some(self.info.address.to_string()),
            secret: self.secrets.own.clone(),
            accepted_secret: self.secrets.accepted.clone(),
            wire_version: wire::VERSION,
            badge,
            max_message_bytes: limits::MESSAGE_BYTES,
        };
        let _runtime = self.links.enter();
        Transport::start(config, handler)
    }
}
