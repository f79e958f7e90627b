//! The node behind `tidewell/test`: a cluster of one, whose time and outside world are the test's.
//!
//! Only this module can make a [`FakeTime`], and it takes no folder, seed, address or secret from anyone. Its secret is
//! drawn here and never leaves the process, so no other node can finish a handshake with it.

mod fake_time;
mod scratch;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Command, FromArgMatches};
use tidewell_gateway::TokenKey;
use tidewell_model::UnixMs;
use tokio::net::TcpSocket;

pub use self::fake_time::FakeTime;
use self::scratch::Scratch;
use crate::Options;

/// All of JavaScript's dates, so that no key is too old at any fake time.
const RETENTION: Duration = Duration::from_millis(1 << 53);

/// What a test puts in place of a node's surroundings.
#[derive(Clone)]
pub(crate) struct Fakes {
    pub time: Arc<FakeTime>,
    /// The port on loopback that gets all of programs' requests.
    pub request_port: u16,
}

pub struct TestEngine {
    options: Options,
    secret: [u8; 32],
    fakes: Fakes,
    scratch: Scratch,
    _ports: [TcpSocket; 2],
}

impl TestEngine {
    pub fn new(now: UnixMs, request_port: u16) -> anyhow::Result<Self> {
        let ports = [reserve_port()?, reserve_port()?];
        let (own, http) = (ports[0].local_addr()?, ports[1].local_addr()?);
        // One thread makes one lane, which alone can tell that all spaces have settled.
        let line = format!(
            "node --role both --name test --threads 1 --disk-reserve 0 --listen {own} --seed {own} --http {http} \
             --data unused --secret-file unused"
        );
        let matches = Options::augment_args(Command::new("node")).try_get_matches_from(line.split(' '))?;
        let options = Options::from_arg_matches(&matches)?;
        let parent = scratch::best_parent();
        let scratch =
            Scratch::new(&parent).with_context(|| format!("cannot make a folder in {}", parent.display()))?;
        let options = Options { data: Some(scratch.path.join("data")), retention: RETENTION, ..options };
        let fakes = Fakes { time: FakeTime::new(now).into(), request_port };
        Ok(Self { options, secret: rand::random(), fakes, scratch, _ports: ports })
    }

    /// Runs it until SIGINT or SIGTERM, or until it cannot go on. It has yet to be founded.
    pub fn run(&self) -> anyhow::Result<()> {
        crate::run::run_with(
            self.options.clone(),
            crate::secrets::Secrets::only(self.secret.into()),
            Some(self.fakes.clone()),
        )
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.options.http)
    }

    pub fn token_key(&self) -> TokenKey {
        TokenKey::from_cluster_secret(&self.secret)
    }

    pub fn time(&self) -> &FakeTime {
        &self.fakes.time
    }

    pub fn folder(&self) -> &Path {
        &self.scratch.path
    }

    /// Waits until the store has made its folders. Before that, it would make them again after a removal.
    pub fn await_store(&self) {
        self.fakes.time.lanes.wait();
    }

    /// Removes its folder, and ends the process.
    pub fn exit(&self, status: i32) -> ! {
        self.scratch.remove();
        // SAFETY: it runs no code of ours. Unlike `exit`, it does not destroy RocksDB's statics under its threads.
        unsafe { libc::_exit(status) }
    }
}

/// While this is held, the system gives the port to nobody else, and the node can still listen on it.
fn reserve_port() -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}
