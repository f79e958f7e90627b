//! The command line of one node.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tidewell_gateway::AllowedOrigin;
use tidewell_model::Name;
use tidewell_model::cluster::{NodeInfo, Role};

use crate::store::AllowedHost;
use crate::traces::TraceOptions;

/// The caches are divided among the lanes, and a space has only its own lane's share.
const MEMORY_PER_CORE: u64 = 32 << 20;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// A store keeps data, and an executor runs programs. Give each machine one node that does both
    #[arg(long, value_parser = role_parser())]
    pub role: Role,
    /// This node's name, unique in the cluster and the same at every start
    #[arg(long)]
    pub name: Name,
    /// A store's data folder. Executors keep nothing on disk
    #[arg(long, required_if_eq_any([("role", "store"), ("role", "both")]))]
    pub data: Option<PathBuf>,
    /// Where to listen for other nodes
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7401")]
    pub listen: SocketAddr,
    /// Where to listen for clients. Beyond loopback it needs --tls-cert or --plain-http
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    pub http: SocketAddr,
    /// Serves clients over HTTPS, with the certificate chain in this PEM file
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key, in a PEM file
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Serves clients without TLS beyond loopback, so that the network sees their tokens and data
    #[arg(long, conflicts_with = "tls_cert")]
    pub plain_http: bool,
    /// Where other nodes reach this one [default: the --listen address]
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    pub advertise: Option<String>,
    /// A node to join through; repeat it. The stores in this list found a new cluster on `cluster init`
    #[arg(long = "seed", value_name = "HOST:PORT", required = true, value_delimiter = ',', value_parser = host_and_port)]
    pub seeds: Vec<String>,
    /// A file with the cluster's secret, the same on every node
    #[arg(long, value_name = "FILE")]
    pub secret_file: PathBuf,
    /// The former secret, while it is being changed. Its nodes and tokens are accepted too
    #[arg(long, value_name = "FILE")]
    pub accept_secret_file: Option<PathBuf>,
    /// A secret that is withdrawn. It only lets stores read programs' secrets that were stored or backed up under it
    #[arg(long, value_name = "FILE")]
    pub old_secret_file: Option<PathBuf>,
    /// The physical machine, which copies of a shard never share. Needed unless --listen is on loopback
    #[arg(long, value_parser = label)]
    pub machine: Option<String>,
    /// Copies of a shard are spread over zones
    #[arg(long, value_parser = label)]
    pub zone: Option<String>,
    /// How many cores to plan threads for [default: those the process may use, up to 32 for each GiB of --memory]
    #[arg(long)]
    pub threads: Option<NonZeroU16>,
    /// The budget for caches and buffers
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub memory: ByteSize,
    /// An executor's budget for compiled programs, on top of their eighth of --memory
    #[arg(long, value_name = "SIZE", default_value = "0")]
    pub code_memory: ByteSize,
    /// The most that one space may store [default: a fifth of the smallest store's disk]
    #[arg(long, value_name = "SIZE")]
    pub space_size: Option<ByteSize>,
    /// With less free disk than this beyond what compactions need, a store's shards refuse new data [default: a tenth of the disk, at most 4 GiB]
    #[arg(long, value_name = "SIZE")]
    pub disk_reserve: Option<ByteSize>,
    /// How often a store reads all its data, to find damage early
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = period)]
    pub scrub_every: Duration,
    /// How long a backup's or an export's snapshot may lie unread. Tests shorten it
    #[arg(long, hide = true, default_value = "120s", value_parser = period)]
    pub snapshot_idle: Duration,
    /// How long idempotency keys and outcomes are kept
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = humantime::parse_duration)]
    pub retention: Duration,
    /// A host that programs may send HTTP requests to, on any port unless one is given; repeat it.
    /// `public` adds those that programs' `can` names, at public addresses only. Stores make the requests
    #[arg(long = "allow-host", value_name = "HOST[:PORT]")]
    pub allowed_hosts: Vec<AllowedHost>,
    /// The origin of web pages that may use the API, as in https://app.example.com, or '*'; repeat it
    #[arg(long = "allow-origin", value_name = "ORIGIN")]
    pub allowed_origins: Vec<AllowedOrigin>,
    /// Lets the admin token inject faults through /v1/faults
    #[arg(long)]
    pub allow_faults: bool,
    #[command(flatten)]
    pub traces: TraceOptions,
}

pub fn role_parser() -> impl TypedValueParser<Value = Role> {
    const ROLES: [Role; 3] = [Role::Both, Role::Store, Role::Executor];
    PossibleValuesParser::new(ROLES.map(Role::name))
        .map(|name| *ROLES.iter().find(|role| role.name() == name).expect("it is one of them"))
}

/// A node would try a malformed address for ever, as if it were down.
fn host_and_port(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    let authority = text.parse::<http::uri::Authority>().ok().filter(|it| !it.as_str().contains('@'));
    let is_valid = authority.is_some_and(|it| !it.host().is_empty() && it.port_u16().is_some());
    is_valid.then(|| text.into()).ok_or("expected HOST:PORT, such as 10.0.0.1:7401")
}

fn period(text: &str) -> Result<Duration, String> {
    let period = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    Some(period).filter(|it| it.as_secs() > 0).ok_or("it must be at least 1s".into())
}

/// With a stray carriage return, one machine would count as two.
fn label(text: &str) -> Result<String, Infallible> {
    Ok(text.trim().into())
}

fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

impl Options {
    pub(crate) fn info(&self) -> anyhow::Result<NodeInfo> {
        anyhow::ensure!(
            self.advertise.is_some() || !self.listen.ip().is_unspecified(),
            "other nodes cannot connect to {}: give --advertise HOST:PORT",
            self.listen
        );
        anyhow::ensure!(
            is_loopback(self.http) || self.tls_cert.is_some() || self.plain_http,
            "clients' tokens would reach {} unencrypted: give --tls-cert and --tls-key, or --plain-http \
             if you trust that network",
            self.http
        );
        let address = self.advertise.clone().unwrap_or_else(|| self.listen.to_string());
        let scheme = if self.tls_cert.is_some() { "https" } else { "http" };
        let url = match address.rsplit_once(':') {
            Some((host, _)) if self.http.ip().is_unspecified() => {
                format!("{scheme}://{host}:{}", self.http.port())
            }
            _ => format!("{scheme}://{}", self.http),
        };
        Ok(NodeInfo {
            name: self.name.clone(),
            role: self.role,
            machine: self.machine()?.into(),
            zone: self.zone.as_deref().map(Into::into),
            address: address.into(),
            url: url.into(),
        })
    }

    /// Containers on one machine have different host names, and cloned machines the same. So that name
    /// will do only for a node that no other machine can reach.
    fn machine(&self) -> anyhow::Result<String> {
        match &self.machine {
            Some(machine) if !machine.is_empty() => Ok(machine.clone()),
            None if is_loopback(self.listen) => Ok(gethostname::gethostname().to_string_lossy().into_owned()),
            _ => anyhow::bail!(
                "give --machine NAME, the same for all nodes that fail together and for no others; \
                 the host name will do unless this is a container or a clone"
            ),
        }
    }

    pub(crate) fn cores(&self) -> usize {
        self.cores_of(std::thread::available_parallelism().map_or(1, usize::from))
    }

    fn cores_of(&self, available: usize) -> usize {
        let affordable = (self.memory.as_u64() / MEMORY_PER_CORE).max(1) as usize;
        self.threads.map_or(available.min(affordable), |threads| threads.get().into())
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    fn parse(seeds: &str) -> Result<Options, clap::Error> {
        let line = "node --role executor --name e --secret-file s --machine m\r --zone z\r --seed".split(' ');
        let matches =
            Options::augment_args(Command::new("node")).try_get_matches_from(line.chain([seeds]))?;
        Options::from_arg_matches(&matches)
    }

    /// Only reads the options: nothing listens.
    fn info(flags: &str) -> Result<NodeInfo, String> {
        let line = format!("node --role executor --name e --secret-file s --seed a:1 {flags}");
        let matches = Options::augment_args(Command::new("node")).get_matches_from(line.split(' '));
        Options::from_arg_matches(&matches).unwrap().info().map_err(|error| error.to_string())
    }

    #[test]
    fn all_cores_are_used_that_the_memory_is_enough_for() {
        let options = parse("a:1").unwrap();
        assert_eq!([4, 32, 96].map(|cores| options.cores_of(cores)), [4, 32, 32]);
        assert_eq!(Options { memory: ByteSize::gib(4), ..options.clone() }.cores_of(96), 96);
        let tiny = Options { memory: ByteSize::mib(1), ..options };
        assert_eq!(tiny.cores_of(96), 1);
        assert_eq!(Options { threads: NonZeroU16::new(5), ..tiny }.cores_of(2), 5);
    }

    #[test]
    fn plain_http_beyond_loopback_must_be_asked_for() {
        for address in ["192.0.2.1:1", "0.0.0.0:1", "[::]:1"] {
            assert!(info(&format!("--http {address}")).unwrap_err().contains("--plain-http"), "{address}");
            assert!(info(&format!("--http {address} --plain-http")).unwrap().url.starts_with("http:"));
            assert!(
                info(&format!("--http {address} --tls-cert c --tls-key k"))
                    .unwrap()
                    .url
                    .starts_with("https:")
            );
        }
        for address in ["127.0.0.2:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
            info(&format!("--http {address}")).unwrap();
        }
    }

    #[test]
    fn the_machine_is_not_guessed_for_a_node_that_other_machines_can_reach() {
        for flags in ["--listen 192.0.2.1:1", "--listen 0.0.0.0:1 --advertise a:1", "--machine="] {
            assert!(info(flags).unwrap_err().contains("give --machine"), "{flags}");
        }
        assert_eq!(info("--listen 192.0.2.1:1 --machine m").unwrap().machine, "m");
        assert!(!info("--listen 127.0.0.1:1").unwrap().machine.is_empty());
    }

    #[test]
    fn white_space_around_a_name_or_address_is_dropped_and_a_malformed_address_refused() {
        let options = parse("store_1:7401, [::1]:7401\r").unwrap();
        assert_eq!(options.seeds, ["store_1:7401", "[::1]:7401"]);
        assert_eq!((options.machine.as_deref(), options.zone.as_deref()), (Some("m"), Some("z")));
        for seeds in ["a", "http://a:7401", "a:1 b:1", "a:1,", ":1"] {
            assert!(parse(seeds).unwrap_err().to_string().contains("expected HOST:PORT"), "{seeds}");
        }
    }
}
