//! Turns a socket into a session: TLS first, then a greeting each way.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsStream;

use crate::frame::{self, Frames};
use crate::socket::Socket;
use crate::transport::Shared;
use crate::{Admission, Error, PeerId};

pub const TIMEOUT: Duration = Duration::from_secs(3);
/// The dialling side decides when to give up. A busy node that did so first would finish no handshake.
const ACCEPTING_TIMEOUT: Duration = Duration::from_secs(10);
const GREETING_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct Greeting {
    pub wire_version: u16,
    pub id: PeerId,
    pub boot: u64,
    pub address: String,
    /// Whom a dialling node means to reach, if it knows.
    pub wanted: Option<PeerId>,
    pub badge: Vec<u8>,
}

/// What a connection is. See [`crate::detour`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Direct,
    /// It runs through a third node.
    Detour,
    /// It asks a third node to carry a detour.
    Passage,
}

impl Way {
    pub const ALL: [Self; 3] = [Self::Direct, Self::Detour, Self::Passage];

    /// Its name in TLS, which also names the version of the framing and the greeting.
    pub fn protocol(self) -> Vec<u8> {
        match self {
            Self::Direct => "tidewell/1",
            Self::Detour => "tidewell-detour/1",
            Self::Passage => "tidewell-passage/1",
        }
        .into()
    }
}

/// A connection to a node that has proved to be of this cluster.
pub struct Session {
    pub stream: Box<TlsStream<Socket>>,
    pub peer: Greeting,
    pub way: Way,
    /// Has seen the badge that this node showed.
    pub badge: watch::Receiver<Vec<u8>>,
    /// At least one round trip.
    pub handshake_time: Duration,
}

#[derive(Clone, Copy)]
pub enum Side {
    Dialling { wanted: Option<PeerId>, leeway: Duration, way: Way },
    Accepting,
}

pub async fn shake_hands(shared: &Shared, socket: TcpStream, side: Side) -> Result<Session, Error> {
    let started = Instant::now();
    socket.set_nodelay(true)?;
    // Boxed, so that the task of a long-lived connection keeps no room for its handshake.
    let handshake = Box::pin(async {
        let mut stream = Box::new(encrypt(shared, socket, side).await?);
        let mut badge = shared.badge.subscribe();
        let shown = badge.borrow_and_update().clone();
        let peer = greet(shared, &mut stream, side, shown).await?;
        let protocol = stream.get_ref().1.alpn_protocol();
        let way = Way::ALL.into_iter().find(|way| protocol == Some(&way.protocol())).unwrap_or(Way::Direct);
        Ok(Session { stream, peer, way, badge, handshake_time: started.elapsed() })
    });
    let patience =
        if let Side::Dialling { leeway, .. } = side { TIMEOUT + leeway } else { ACCEPTING_TIMEOUT };
    timeout(patience, handshake).await?
}

async fn encrypt(shared: &Shared, socket: TcpStream, side: Side) -> Result<TlsStream<Socket>, Error> {
    let (name, socket) = (socket.peer_addr()?.ip().into(), Socket::new(socket));
    let stream = match side {
        Side::Dialling { way, .. } => shared
            .tls
            .connector
            .with_alpn(vec![way.protocol()])
            .connect(name, socket)
            .await
            .map(TlsStream::from),
        Side::Accepting => shared.tls.acceptor.accept(socket).await.map(TlsStream::from),
    };
    stream.map_err(|error| match error.kind() {
        std::io::ErrorKind::InvalidData => Error::Tls(error),
        _ => Error::Io(error),
    })
}

/// Leaves TLS. Nothing may be on its way in either direction.
pub fn socket_of(stream: TlsStream<Socket>) -> TcpStream {
    match stream {
        TlsStream::Client(stream) => stream.into_inner().0.tcp,
        TlsStream::Server(stream) => stream.into_inner().0.tcp,
    }
}

/// Both sides speak before they judge, so both can say why a connection was refused.
async fn greet(
    shared: &Shared,
    stream: &mut TlsStream<Socket>,
    side: Side,
    badge: Vec<u8>,
) -> Result<Greeting, Error> {
    let ours = Greeting {
        wire_version: shared.config.wire_version,
        id: shared.config.id,
        boot: shared.config.boot,
        address: shared.advertised.clone(),
        wanted: if let Side::Dialling { wanted, .. } = side { wanted } else { None },
        badge,
    };
    let encoded = postcard::to_stdvec(&ours)?;
    let mut frames = Frames::default();
    if !frames.push(GREETING_BYTES, |bytes| bytes.extend(&encoded)) {
        return Err(Error::FrameTooLarge(encoded.len()));
    }
    stream.write_all(frames.bytes()).await?;
    stream.flush().await?;

    let (_, encoded) = frame::read(stream, GREETING_BYTES, || ()).await?.ok_or(Error::Silent)?;
    // All that follows the version may differ with it.
    let (wire_version, _) = postcard::take_from_bytes(&encoded)?;
    if wire_version != ours.wire_version {
        return Err(Error::WireVersion { ours: ours.wire_version, theirs: wire_version });
    }
    let theirs: Greeting = postcard::from_bytes(&encoded)?;
    for (wanted, found) in [(ours.wanted, theirs.id), (theirs.wanted, ours.id)] {
        if let Some(wanted) = wanted.filter(|wanted| *wanted != found) {
            return Err(Error::WrongPeer { wanted, found });
        }
    }
    match shared.handler.admit(theirs.id, &theirs.badge) {
        Admission::Refused(reason) => Err(Error::Refused(reason)),
        Admission::Lasting | Admission::Provisional => Ok(theirs),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It carries the versions that a node supports, so none of them can change it.
    #[test]
    fn the_greeting_has_not_changed() {
        let greeting = Greeting {
            wire_version: 7,
            id: 1,
            boot: 2,
            address: "a".into(),
            wanted: Some(3),
            badge: vec![4],
        };
        let mut frames = Frames::default();
        frames.push(GREETING_BYTES, |bytes| bytes.extend(postcard::to_stdvec(&greeting).unwrap()));
        assert_eq!(frames.bytes(), [9, 0, 0, 0, 7, 1, 2, 1, b'a', 1, 3, 1, 4]);
    }
}
