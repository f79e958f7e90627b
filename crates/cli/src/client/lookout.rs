//! Waits for a node only until it [turns out to be silent](tidewell_gateway::silence).
//!
//! A blocked read cannot be called off. So each exchange has a thread, which is left behind with a silent node.

use std::io::{self, Cursor, Read};
use std::sync::LazyLock;
use std::time::Duration;

use tidewell_gateway::silence::{LONGEST_INQUIRY, QUIET, inquire};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use ureq::http::{Response, response};
use ureq::{Agent, Body};

use super::proxy;

const PIECE_BYTES: usize = 64 << 10;
const PIECES_AHEAD: usize = 4;

static TIMERS: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread().enable_time().build().expect("timers need nothing of the system")
});

#[derive(Debug, thiserror::Error)]
#[error("the node is silent")]
pub(super) struct Silent {
    /// A node that is not.
    pub witness: usize,
}

impl Silent {
    pub fn in_error(error: &ureq::Error) -> Option<&Self> {
        let ureq::Error::Io(error) = error else { return None };
        error.get_ref()?.downcast_ref()
    }
}

pub(super) struct Lookout {
    pub agent: Agent,
    pub urls: Vec<String>,
    /// `None` if the request has nowhere else to go.
    pub suspect: Option<usize>,
}

/// An answer's body, as it arrives.
pub struct Arriving {
    lookout: Lookout,
    pieces: mpsc::Receiver<io::Result<Vec<u8>>>,
    piece: Cursor<Vec<u8>>,
    /// How long the node may rest between two pieces.
    pub(super) rest: Duration,
}

impl Lookout {
    pub fn run(
        self,
        exchange: impl FnOnce() -> Result<Response<Body>, ureq::Error> + Send + 'static,
    ) -> Result<(response::Parts, Arriving), ureq::Error> {
        let ((give_head, head), (give_piece, pieces)) = (oneshot::channel(), mpsc::channel(PIECES_AHEAD));
        std::thread::Builder::new().spawn(move || match exchange().map(Response::into_parts) {
            Err(error) => drop(give_head.send(Err(error))),
            Ok((head, body)) => {
                drop(give_head.send(Ok(head)));
                pass_on(body.into_reader(), &give_piece);
            }
        })?;
        let head = self.wait(Duration::ZERO, head)?.map_err(io::Error::other)??;
        Ok((head, Arriving { lookout: self, pieces, piece: Cursor::default(), rest: Duration::ZERO }))
    }

    fn wait<T>(&self, rest: Duration, word: impl Future<Output = T>) -> io::Result<T> {
        let silence = async {
            let suspect = self.suspect?;
            loop {
                tokio::time::sleep(rest + QUIET).await;
                if let Some(witness) = inquire(suspect, self.urls.len(), |node| self.answers(node)).await {
                    return Some(Silent { witness });
                }
            }
        };
        TIMERS.block_on(async {
            tokio::select! {
                biased;
                word = word => Ok(word),
                Some(silent) = silence => Err(io::Error::other(silent)),
            }
        })
    }

    async fn answers(&self, node: usize) -> bool {
        let (url, (give, answer)) = (&self.urls[node], oneshot::channel());
        let question = self.agent.get(format!("{url}/healthz")).config();
        let question =
            question.proxy(proxy::for_node(url).ok().flatten()).timeout_global(Some(LONGEST_INQUIRY));
        let question = question.build();
        // A proxy answers for a node that is gone.
        let is_nodes =
            |mut it: Response<Body>| !it.status().is_server_error() && it.body_mut().read_to_vec().is_ok();
        drop(std::thread::Builder::new().spawn(move || give.send(question.call().is_ok_and(is_nodes))));
        answer.await == Ok(true)
    }
}

fn pass_on(mut body: impl Read, pieces: &mpsc::Sender<io::Result<Vec<u8>>>) {
    let mut buffer = vec![0; PIECE_BYTES];
    loop {
        let piece = body.read(&mut buffer).map(|length| buffer[..length].to_vec());
        let is_last = !piece.as_ref().is_ok_and(|piece| !piece.is_empty());
        if pieces.blocking_send(piece).is_err() || is_last {
            return;
        }
    }
}

impl Read for Arriving {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.position() == self.piece.get_ref().len() as u64 {
            let next = self.lookout.wait(self.rest, self.pieces.recv())?;
            self.piece = Cursor::new(next.transpose()?.unwrap_or_default());
        }
        self.piece.read(buffer)
    }
}
