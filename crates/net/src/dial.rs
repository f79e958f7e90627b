//! Outgoing connections.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{sleep, sleep_until, timeout};

use crate::accept::Standing;
use crate::handshake::{self, Session, Side, Way, shake_hands};
use crate::peer::Peer;
use crate::transport::Shared;
use crate::{Error, connection, detour, tls};

/// TCP repeats a lost SYN after one second and then ever more rarely. Starting afresh after two keeps the
/// attempts a second apart, however long a partition lasts.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_900);

/// Tries to connect for as long as messages wait and no connection carries them.
pub async fn reach(shared: Arc<Shared>, peer: Arc<Peer>) {
    shared.counters.wanted_links.add(1);
    while let Some(not_before) = peer.next_attempt() {
        let attempt = async {
            sleep_until(not_before).await;
            dial(&shared, &peer.address().ok_or(Error::NoAddress)?, Some(&peer), Way::Direct).await
        };
        let lapses = async {
            loop {
                sleep(handshake::TIMEOUT).await;
                peer.lapse(&shared, None);
            }
        };
        tokio::select! {
            biased;
            session = attempt => match session {
                Ok(session) => drop(connection::start(&shared, session)),
                Err(error) => peer.fail(&shared, None, &error),
            },
            never = lapses => never,
        }
    }
    shared.counters.wanted_links.subtract(1);
}

/// Only a seed is dialled without knowing the peer, and it counts as a mate.
pub async fn dial(
    shared: &Arc<Shared>,
    address: &str,
    peer: Option<&Arc<Peer>>,
    way: Way,
) -> Result<Session, Error> {
    let standing =
        if peer.is_none_or(|it| it.is_mate.load(Relaxed)) { Standing::Mate } else { Standing::Known };
    let leeway = peer.map_or(Duration::ZERO, |peer| peer.leeway(shared));
    let side = Side::Dialling { wanted: peer.map(|peer| peer.id), leeway, way };
    let mut socket = detour::beside(shared, peer, connect_to(shared, address, standing, &[])).await?;
    // Several nodes may advertise one name.
    let mut of_others = Vec::new();
    let outcome = loop {
        of_others.extend(socket.peer_addr());
        match shake_hands(shared, socket, side).await {
            Err(error @ Error::WrongPeer { .. }) => {
                match connect_to(shared, address, standing, &of_others).await {
                    Ok(next) => socket = next,
                    Err(_) => break Err(error),
                }
            }
            outcome => break outcome,
        }
    };
    outcome.map_err(|error| match error {
        Error::Io(_) | Error::Silent => Error::Busy(error.into()),
        Error::Tls(cause) if tls::is_of_another_secret(&cause) => {
            shared.handler.on_other_secret(address);
            Error::Tls(cause)
        }
        refusal => refusal,
    })
}

/// Connects to the first of the name's addresses that answers, apart from those `passed`.
pub async fn connect_to(
    shared: &Shared,
    address: &str,
    standing: Standing,
    passed: &[SocketAddr],
) -> Result<TcpStream, Error> {
    let own_ip = Some(shared.config.listen.ip()).filter(|ip| !ip.is_unspecified());
    let targets = lookup_host(address).await?.filter(|target| !passed.contains(target));
    let mut failure = Error::Io(io::Error::other(format!("{address} is not of this node's IP version")));
    for target in targets.filter(|target| own_ip.is_none_or(|ip| ip.is_ipv4() == target.is_ipv4())) {
        let ip = target.ip().to_canonical();
        shared.dialled.write().entry(ip).and_modify(|old| *old = standing.min(*old)).or_insert(standing);
        match connect(own_ip, target).await {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

async fn connect(own_ip: Option<IpAddr>, target: SocketAddr) -> Result<TcpStream, Error> {
    let socket = socket_for(target)?;
    if let Some(ip) = own_ip {
        socket.bind(SocketAddr::new(ip, 0))?;
    }
    Ok(timeout(CONNECT_TIMEOUT, socket.connect(target)).await??)
}

pub fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}
