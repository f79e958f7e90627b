//! Outgoing connections.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{sleep_until, timeout};

use crate::handshake::{Session, Side, shake_hands};
use crate::peer::Peer;
use crate::transport::Shared;
use crate::{Error, PeerId, connection};

/// TCP repeats a lost SYN after one second and then ever more rarely. Starting afresh after two keeps the
/// attempts a second apart, however long a partition lasts.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_900);

/// Tries to connect for as long as messages wait and no connection carries them.
pub async fn reach(shared: Arc<Shared>, peer: Arc<Peer>) {
    while let Some(not_before) = peer.next_attempt() {
        sleep_until(not_before).await;
        let session = match peer.address() {
            Some(address) => dial(&shared, &address, Some(peer.id)).await,
            None => Err(Error::NoAddress),
        };
        match session {
            Ok(session) => connection::start(&shared, session),
            Err(error) => peer.fail(&shared, None, &error),
        }
    }
}

pub async fn dial(shared: &Shared, address: &str, wanted: Option<PeerId>) -> Result<Session, Error> {
    let own_ip = Some(shared.config.listen.ip()).filter(|ip| !ip.is_unspecified());
    let targets = lookup_host(address).await?;
    let mut failure = Error::Io(io::Error::other(format!("{address} is not of this node's IP version")));
    for target in targets.filter(|target| own_ip.is_none_or(|ip| ip.is_ipv4() == target.is_ipv4())) {
        shared.dialled.write().insert(target.ip().to_canonical());
        match connect(own_ip, target).await {
            Ok(socket) => {
                return shake_hands(shared, socket, Side::Dialling { wanted }).await.map_err(|error| {
                    match error {
                        Error::Io(_) | Error::Silent => Error::Busy(error.into()),
                        refusal => refusal,
                    }
                });
            }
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
