//! Proxies between the nodes, so that links can be cut without privileges.
//!
//! Each node moves to a loopback address of its own, and a proxy takes its old one. A node's outgoing
//! connections come from its own address, which tells the proxy who calls. A cut holds bytes back, as
//! TCP does while packets are lost, so whatever was sent during a cut may still arrive after it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::whole::wait_until_whole;
use crate::client::Client;
use crate::local::LocalCluster;

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);
const BUFFER_BYTES: usize = 64 * 1024;

/// From one node to another, by name.
pub type Link = (String, String);

#[derive(Debug)]
pub struct Links {
    cut: watch::Sender<BTreeSet<Link>>,
    _proxies: JoinSet<()>,
}

impl Links {
    /// Restarts the cluster behind proxies, and waits until it can lose a store again.
    pub async fn interpose(cluster: &mut LocalCluster) -> Result<Self> {
        cluster.kill_all()?;
        let addresses = (FIRST_ADDRESS.to_bits()..).map(|bits| IpAddr::from(Ipv4Addr::from_bits(bits)));
        let names: BTreeMap<_, _> =
            addresses.zip(cluster.nodes.iter().map(|node| node.name.clone())).collect();
        let (names, cut, mut proxies) = (Arc::new(names), watch::Sender::default(), JoinSet::new());
        for (node, &address) in cluster.nodes.iter_mut().zip(names.keys()) {
            let flag = node.command.iter().position(|word| word == "--listen").context("no --listen flag")?;
            let public: SocketAddr = node.command[flag + 1].parse()?;
            let private = SocketAddr::new(address, public.port());
            node.command[flag + 1] = private.to_string();
            node.command.extend(["--advertise".into(), public.to_string()]);
            proxies.spawn(serve(TcpListener::bind(public).await?, private, names.clone(), cut.subscribe()));
        }
        cluster.restart_killed()?;
        wait_until_whole(&Client::new(&cluster.urls(), &cluster.token)?, || cluster.check_health()).await?;
        Ok(Self { cut, _proxies: proxies })
    }

    pub fn cut(&self, links: &[Link]) {
        self.cut.send_modify(|cut| cut.extend(links.iter().cloned()));
    }

    pub fn heal(&self) {
        self.cut.send_modify(BTreeSet::clear);
    }
}

type Cuts = watch::Receiver<BTreeSet<Link>>;

async fn serve(listener: TcpListener, node: SocketAddr, names: Arc<BTreeMap<IpAddr, String>>, cuts: Cuts) {
    let mut connections = JoinSet::new();
    loop {
        let (stream, peer) = listener.accept().await.expect("a proxy cannot accept connections");
        // Anything else on this machine may dial the port too.
        let Some(caller) = names.get(&peer.ip()) else { continue };
        connections.spawn(relay(stream, node, (caller.clone(), names[&node.ip()].clone()), cuts.clone()));
        while connections.try_join_next().is_some() {}
    }
}

async fn relay(mut caller: TcpStream, node: SocketAddr, link: Link, cuts: Cuts) -> Result<()> {
    let mut callee = TcpStream::connect(node).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    let back = (link.1.clone(), link.0.clone());
    tokio::try_join!(
        pump(from_caller, to_callee, link, cuts.clone()),
        pump(from_callee, to_caller, back, cuts)
    )?;
    Ok(())
}

/// The end of a stream is held back like its bytes.
async fn pump(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    link: Link,
    mut cuts: Cuts,
) -> Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let read = from.read(&mut buffer).await;
        cuts.wait_for(|cut| !cut.contains(&link)).await?;
        match read? {
            0 => return Ok(to.shutdown().await?),
            length => to.write_all(&buffer[..length]).await?,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_proxy_hangs_up_on_a_stranger_and_goes_on() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let proxy =
            tokio::spawn(serve(listener, address, Arc::default(), watch::Sender::default().subscribe()));
        let mut stranger = TcpStream::connect(address).await.unwrap();
        assert_eq!(stranger.read(&mut [0]).await.unwrap(), 0);
        assert!(!proxy.is_finished());
    }
}
