//! Which nodes a local cluster has, and the command that starts each.

use std::net::{Ipv4Addr, TcpListener};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewell_model::cluster::Role;

use super::cluster_file::Node;
use super::folder::Folder;

const FILE: &str = "layout.json";
/// One for clients, then one for other nodes.
const PORTS_PER_NODE: usize = 2;

/// What the next `cluster up` repeats unless it is told otherwise.
#[derive(Clone, Serialize, Deserialize)]
pub struct Layout {
    /// How many nodes of both roles founded the cluster...
    #[serde(default)]
    pub nodes: u16,
    /// ...and how many stores.
    pub stores: u16,
    pub executors: u16,
    /// How many zones the nodes are dealt out to.
    #[serde(default)]
    pub zones: Option<NonZeroUsize>,
    pub port: u16,
    /// Once a cluster has served, empty stores mean that their data is missing.
    #[serde(default)]
    pub awaits_founding: bool,
    pub added: Vec<String>,
    pub retired: Vec<String>,
    /// What every node is given besides its own name and addresses.
    pub flags: Vec<String>,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            nodes: 3,
            stores: 0,
            executors: 0,
            zones: None,
            port: 7400,
            awaits_founding: true,
            added: Vec::new(),
            retired: Vec::new(),
            flags: Vec::new(),
        }
    }
}

fn label(role: Role) -> &'static str {
    if role == Role::Both { "node" } else { role.name() }
}

fn role_of(name: &str) -> Role {
    [Role::Store, Role::Executor]
        .into_iter()
        .find(|&role| name.starts_with(label(role)))
        .unwrap_or(Role::Both)
}

impl Layout {
    pub fn with_roles_apart() -> Self {
        Self { nodes: 0, stores: 3, executors: 2, ..Self::default() }
    }

    pub fn read(folder: &Folder) -> Result<Option<Self>> {
        folder.read(FILE)
    }

    pub fn write(&self, folder: &Folder) -> Result<()> {
        folder.write(FILE, &serde_json::to_string(self)?)
    }

    /// All that were ever there, in the order of their ports.
    fn names(&self) -> Vec<String> {
        let numbered = |(role, count)| (1..=count).map(move |number| format!("{}-{number}", label(role)));
        let counts = [(Role::Both, self.nodes), (Role::Store, self.stores), (Role::Executor, self.executors)];
        let first: Vec<_> = counts.into_iter().flat_map(numbered).collect();
        first.iter().chain(self.added.iter().filter(|name| !first.contains(name))).cloned().collect()
    }

    /// Each node that has not been retired, with its first port.
    fn places(&self) -> Result<Vec<(String, u16)>> {
        let names = self.names().into_iter().enumerate().filter(|(_, name)| !self.retired.contains(name));
        let place = |(index, name)| {
            let last = u16::try_from(usize::from(self.port) + (index + 1) * PORTS_PER_NODE - 1);
            Ok((name, last.ok().context("the nodes' ports would pass 65535: lower --port")? - 1))
        };
        names.map(place).collect()
    }

    /// Adds a node under a name that was never used, and returns that.
    pub fn add(&mut self, role: Role) -> String {
        let taken = [self.names(), self.retired.clone()].concat();
        let mut names = (1..).map(|number| format!("{}-{number}", label(role)));
        let name = names.find(|name| !taken.contains(name)).expect("there is no end of names");
        self.added.push(name.clone());
        name
    }

    /// Fails if a port of one of these nodes is in use.
    pub fn check_ports(&self, is_new: impl Fn(&str) -> bool) -> Result<()> {
        let places = self.places()?;
        let (first, last) = (self.port, places.last().map_or(self.port, |(_, port)| port + 1));
        let mut ports =
            places.iter().filter(|(name, _)| is_new(name)).flat_map(|&(_, port)| [port, port + 1]);
        ports.try_for_each(|port| {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(drop).with_context(|| {
                format!("cannot use port {port}; the cluster needs {first} to {last}, and --port moves them")
            })
        })
    }

    pub fn nodes(&self, folder: &Folder) -> Result<Vec<Node>> {
        let places = self.places()?;
        let address = |port: u16| format!("127.0.0.1:{port}");
        let seeds = places.iter().filter(|(name, _)| role_of(name).stores());
        let node = |(name, port): &(String, u16)| {
            let (role, data) = (role_of(name), folder.data_path(name));
            let own = [
                ("--role", role.name().into()),
                ("--name", name.clone()),
                // Copies of a shard never share a machine, so each node stands for one.
                ("--machine", name.clone()),
                ("--data", utf8(data.clone())?),
                ("--secret-file", utf8(folder.secret_path())?),
                ("--http", address(*port)),
                ("--listen", address(port + 1)),
            ];
            let number = usize::from(port - self.port) / PORTS_PER_NODE;
            let zone = self.zones.map(|zones| ("--zone", format!("zone-{}", number % zones + 1)));
            let flags = own
                .into_iter()
                .chain(zone)
                .chain(seeds.clone().map(|(_, port)| ("--seed", address(port + 1))));
            let mut command = vec![utf8(std::env::current_exe()?)?, "node".into()];
            command.extend(flags.flat_map(|(flag, value)| [flag.into(), value]).chain(self.flags.clone()));
            Ok(Node {
                name: name.clone(),
                role,
                url: format!("http://{}", address(*port)),
                pid: 0,
                data,
                command,
            })
        };
        places.iter().map(node).collect()
    }
}

pub fn utf8(path: PathBuf) -> Result<String> {
    path.to_str().map(String::from).with_context(|| format!("the path {} is not UTF-8", path.display()))
}
