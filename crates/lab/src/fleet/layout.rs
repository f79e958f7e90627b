//! The names and addresses of all nodes, which every machine works out alike from the list of hosts.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewell_gateway::{Claims, TokenKey};
use tidewell_model::cluster::Role;

use crate::client::{Client, Homes, Limits};

const FIRST_PORT: u16 = 7400;
/// One for clients, and one for other nodes.
const PORTS_PER_NODE: u16 = 2;
const MOST_OF_A_ROLE: u16 = 16;
const SEEDS: usize = 3;
/// The machines that a client starts from.
const ENTRIES: usize = 4;
/// A machine that acknowledges nothing for so long is taken to be gone.
const MACHINE_TIMEOUT: Duration = Duration::from_secs(2);
const MOST_CONNECTIONS_PER_NODE: usize = 1_024;
const ENTRY_CONNECTIONS: usize = 1_024;
const TOKEN_SECONDS: u64 = 7 * 24 * 3_600;

#[derive(Clone, Debug)]
pub struct Host {
    pub name: String,
    pub first_port: u16,
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, first_port) = match text.split_once(':') {
            Some((name, port)) => (name, port.parse().context("expected HOST or HOST:PORT")?),
            None => (text, FIRST_PORT),
        };
        let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
        ensure!(is_plain && !name.is_empty(), "expected a host's name or IPv4 address");
        ensure!(first_port < u16::MAX - 2 * MOST_OF_A_ROLE * PORTS_PER_NODE, "that port is too high");
        Ok(Self { name: name.into(), first_port })
    }
}

/// The nodes on each machine.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Crew {
    /// Store nodes on each machine [default: one node that is both store and executor]
    #[arg(long, requires = "executors", value_parser = clap::value_parser!(u16).range(1..=MOST_OF_A_ROLE.into()))]
    stores: Option<u16>,
    /// Executor nodes on each machine
    #[arg(long, requires = "stores", value_parser = clap::value_parser!(u16).range(1..=MOST_OF_A_ROLE.into()))]
    executors: Option<u16>,
}

impl Crew {
    pub fn size(self) -> u16 {
        self.stores.zip(self.executors).map_or(1, |(stores, executors)| stores + executors)
    }

    pub fn ports(self) -> u16 {
        self.size() * PORTS_PER_NODE
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct Layout {
    /// Every server machine, in the same order everywhere, as in `--hosts web{0..99}`. A machine's nodes
    /// take ports from 7400 up, or from the one given
    #[arg(long, value_name = "HOST[:PORT]", required = true, num_args = 1.., value_delimiter = ',')]
    pub hosts: Vec<Host>,
    #[command(flatten)]
    pub crew: Crew,
    /// A file with the cluster's secret, the same on every machine
    #[arg(long, value_name = "FILE")]
    pub secret_file: PathBuf,
}

/// Where one node runs.
pub struct Seat<'a> {
    pub name: String,
    pub role: Role,
    host: &'a str,
    http_port: u16,
}

impl Seat<'_> {
    pub fn url(&self) -> String {
        format!("http://{}:{}", self.host, self.http_port)
    }

    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.http_port + 1)
    }

    /// For clients and for other nodes. A host that goes by its name listens on all its addresses.
    pub fn listeners(&self) -> [String; 2] {
        let ip = self.host.parse().unwrap_or(Ipv4Addr::UNSPECIFIED);
        [self.http_port, self.http_port + 1].map(|port| format!("{ip}:{port}"))
    }
}

pub fn machine_name(index: usize) -> String {
    format!("m{index}")
}

impl Layout {
    pub fn machines(&self) -> usize {
        self.hosts.len()
    }

    /// A machine's nodes, its stores first.
    pub fn seats(&self, machine: usize) -> impl Iterator<Item = Seat<'_>> {
        let (host, stores) = (&self.hosts[machine], self.crew.stores);
        (0..self.crew.size()).map(move |slot| {
            let (role, name) = match stores.map(|stores| slot.checked_sub(stores)) {
                None => (Role::Both, "node".into()),
                Some(None) => (Role::Store, format!("store-{}", slot + 1)),
                Some(Some(number)) => (Role::Executor, format!("executor-{}", number + 1)),
            };
            let name = format!("{}-{name}", machine_name(machine));
            Seat { name, role, host: &host.name, http_port: host.first_port + slot * PORTS_PER_NODE }
        })
    }

    pub fn all_seats(&self) -> impl Iterator<Item = Seat<'_>> {
        (0..self.machines()).flat_map(|machine| self.seats(machine))
    }

    /// A store on each of the first machines.
    pub fn seeds(&self) -> Result<Vec<Seat<'_>>> {
        ensure!(self.machines() >= SEEDS, "a fleet needs at least {SEEDS} hosts");
        Ok((0..SEEDS).flat_map(|machine| self.seats(machine).next()).collect())
    }

    /// The last node on each of a few machines from this one on, as places in [`Self::all_seats`].
    pub fn entries(&self, machine: usize) -> Vec<usize> {
        let (size, count) = (usize::from(self.crew.size()), self.machines());
        (machine..machine + ENTRIES.min(count)).map(|machine| machine % count * size + size - 1).collect()
    }

    /// A client of [`Self::entries`] alone.
    pub fn entry_client(&self, machine: usize) -> Result<Client> {
        let urls = self.urls();
        let entries: Vec<_> = self.entries(machine).into_iter().map(|entry| &urls[entry]).collect();
        self.client(&entries, Arc::new(Homes::new((0..entries.len()).collect())), ENTRY_CONNECTIONS)
    }

    /// The nodes get equal shares of the `connections`.
    pub fn client(&self, urls: &[impl AsRef<str>], homes: Arc<Homes>, connections: usize) -> Result<Client> {
        let connections_per_node = (connections / urls.len()).clamp(1, MOST_CONNECTIONS_PER_NODE);
        let limits = Limits { connections_per_node, machine_timeout: MACHINE_TIMEOUT, ..Limits::default() };
        Ok(Client::new(urls, &self.token()?)?.limited(limits).with_homes(homes))
    }

    pub fn urls(&self) -> Vec<String> {
        self.all_seats().map(|seat| seat.url()).collect()
    }

    pub fn token(&self) -> Result<String> {
        let key = TokenKey::from_cluster_secret(&tidewell_node::read_secret(&self.secret_file)?);
        Ok(key.sign(&Claims::admin(super::now() / 1_000 + TOKEN_SECONDS)))
    }
}
