//! The WebSocket, which carries many requests and watches at once.
//!
//! One future serves a connection. While the client takes no bytes, no update is made for it, and it is
//! read only until a bounded number of answers wait. So a token can be renewed during a long message.

mod allowance;
mod metered;
pub mod one_way;
mod session;
mod wire;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::FusedFuture;
use futures_util::{FutureExt, SinkExt, StreamExt};
use tidewell_model::{ApiError, ErrorCode, limits};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep, timeout};
use tokio_websockets::{CloseCode, Config, Limits, Message, ServerBuilder, WebSocketStream};

use crate::Gateway;
use crate::auth::Claims;
use crate::departure::{Phase, stopping};
use crate::http::READ_TIMEOUT;
use crate::live::HEARTBEAT;
use metered::Metered;
use session::Session;

const TOKEN_TIMEOUT: Duration = Duration::from_secs(10);
const TOKEN_MESSAGE_BYTES: usize = 32 * 1024;
pub const MESSAGE_BYTES: usize = limits::COMMIT_BYTES + (1 << 20);
/// Messages that are ready together share a write, up to this size.
const WRITE_BYTES: usize = 64 * 1024;
/// Messages read, or written, before other connections get a turn.
const TURN: usize = 256;
/// The library queues a pong for each ping, also while nothing can be written.
const UNANSWERED_PINGS: usize = 1024;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that stops leaves messages unread for this long at a time, so that a moment comes when all that it has read is answered.
const LULL: Duration = Duration::from_millis(100);
const REASON_BYTES: usize = 123;

enum End {
    Gone,
    TooLarge,
    /// This says nothing against the token, so it has a code of its own.
    TokenLate,
    MessageLate,
    /// No request without an answer has been read.
    Stopping,
    Refused(ApiError),
}

impl End {
    fn farewell(self) -> Option<Message> {
        match self {
            Self::Gone => None,
            Self::TooLarge => {
                Some(Message::close(Some(CloseCode::MESSAGE_TOO_BIG), "the message is too large"))
            }
            Self::TokenLate => Some(Message::close(
                CloseCode::try_from(4408).ok(),
                &format!("no token came within {TOKEN_TIMEOUT:?}"),
            )),
            Self::MessageLate => Some(Message::close(
                CloseCode::try_from(4408).ok(),
                &format!("a message did not arrive within {READ_TIMEOUT:?}"),
            )),
            Self::Stopping => Some(Message::close(CloseCode::try_from(4410).ok(), "the node is stopping")),
            Self::Refused(error) => {
                let code = match error.code {
                    ErrorCode::Unauthorized => 4401,
                    ErrorCode::Overloaded => 4429,
                    ErrorCode::Unavailable => 4503,
                    _ => 4400,
                };
                let reason = &error.message[..error.message.floor_char_boundary(REASON_BYTES)];
                Some(Message::close(CloseCode::try_from(code).ok(), reason))
            }
        }
    }
}

impl From<tokio_websockets::Error> for End {
    fn from(error: tokio_websockets::Error) -> Self {
        match error {
            tokio_websockets::Error::PayloadTooLong { .. } => Self::TooLarge,
            _ => Self::Gone,
        }
    }
}

impl From<ApiError> for End {
    fn from(error: ApiError) -> Self {
        Self::Refused(error)
    }
}

struct Connection<'a, S> {
    socket: WebSocketStream<Metered<'a, S>>,
    session: Session<'a>,
    /// Kept until the next read, which would else take its memory, however large, as its buffer for good.
    last_read: Option<Bytes>,
    unanswered_pings: usize,
    opened_at: Instant,
    sent_at: Instant,
    lull: Option<Pin<Box<Sleep>>>,
}

pub async fn converse(gateway: &Arc<Gateway>, stream: impl AsyncRead + AsyncWrite + Unpin) {
    let socket = ServerBuilder::new()
        .config(Config::default().flush_threshold(WRITE_BYTES))
        .limits(Limits::default().max_payload_len(Some(TOKEN_MESSAGE_BYTES)))
        .serve(Metered::new(stream, &gateway.memory));
    let now = Instant::now();
    let session = Session::new(gateway);
    let mut connection = Connection {
        socket,
        session,
        last_read: None,
        unanswered_pings: 0,
        opened_at: now,
        sent_at: now,
        lull: None,
    };
    let mut alarm = pin!(sleep(TOKEN_TIMEOUT));
    let mut closing = pin!(gateway.departure.reaches(Phase::Closing).fuse());
    let end = poll_fn(|context| {
        let _ = closing.as_mut().poll(context);
        connection
            .advance(context, alarm.as_mut(), closing.is_terminated())
            .map_or_else(Poll::Ready, |()| Poll::Pending)
    });
    let end = tokio::select! {
        biased;
        end = end => end,
        () = gateway.departure.reaches(Phase::Ending) => End::Refused(stopping()),
    };
    let Connection { mut socket, session, .. } = connection;
    drop(session);
    let close = async {
        if let Some(farewell) = end.farewell() {
            // It fails if the library has said why itself, as it does for a single frame that is too large.
            let _ = socket.feed(farewell).await;
        }
        socket.close().await
    };
    let _ = timeout(CLOSE_TIMEOUT, close).await;
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<'_, S> {
    /// Does what can be done now, and arranges to be woken for the rest.
    fn advance(
        &mut self,
        context: &mut Context<'_>,
        mut alarm: Pin<&mut Sleep>,
        is_stopping: bool,
    ) -> Result<(), End> {
        self.session.check_token()?;
        if (!is_stopping || self.is_lull_over(context)) && self.read(context)? {
            alarm.as_mut().reset(Instant::now());
        }
        self.session.run_requests(context);
        self.write(context)?;
        if is_stopping && self.session.has_answered_all() {
            return Err(End::Stopping);
        }
        while alarm.as_mut().poll(context).is_ready() {
            let next = self.on_alarm()?;
            alarm.as_mut().reset(next);
        }
        let _ = self.socket.poll_flush_unpin(context)?;
        Ok(())
    }

    fn is_lull_over(&mut self, context: &mut Context<'_>) -> bool {
        let is_over =
            self.lull.get_or_insert_with(|| Box::pin(sleep(LULL))).as_mut().poll(context).is_ready();
        if is_over {
            self.lull = None;
            context.waker().wake_by_ref();
        }
        is_over
    }

    /// True if a token came.
    fn read(&mut self, context: &mut Context<'_>) -> Result<bool, End> {
        let mut has_new_token = false;
        for _ in 0..TURN {
            if self.socket.poll_ready_unpin(context)?.is_ready() {
                self.unanswered_pings = 0;
            }
            if self.session.is_backed_up() || self.unanswered_pings >= UNANSWERED_PINGS {
                return Ok(has_new_token);
            }
            let Poll::Ready(settled) = self.session.settle_token(context)? else { return Ok(has_new_token) };
            if let Some(claims) = settled {
                self.on_token(&claims);
                has_new_token = true;
                continue;
            }
            let next = self.socket.poll_next_unpin(context);
            self.last_read.take();
            let Poll::Ready(message) = next else { return Ok(has_new_token) };
            let message = message.ok_or(End::Gone)??;
            if !message.is_text() && !message.is_binary() {
                self.unanswered_pings += usize::from(message.is_ping());
                self.socket.get_mut().end_control_frame(message.as_payload().len());
                continue;
            }
            self.socket.get_mut().end_message();
            let text = self.last_read.insert(message.into_payload().into());
            if let Some(claims) = self.session.on_text(text)? {
                self.on_token(&claims);
                has_new_token = true;
            }
        }
        context.waker().wake_by_ref();
        Ok(has_new_token)
    }

    fn on_token(&mut self, claims: &Claims) {
        self.socket.get_mut().charge_to(claims.space(), claims.tenant());
        self.socket.limits_mut().set_max_payload_len(Some(MESSAGE_BYTES));
    }

    fn write(&mut self, context: &mut Context<'_>) -> Result<(), End> {
        let was_backed_up = self.session.is_backed_up();
        for _ in 0..TURN {
            if self.socket.poll_ready_unpin(context)?.is_pending() {
                return Ok(self.session.check_debts()?);
            }
            match self.session.next_message(context) {
                Some(text) => self.send(text)?,
                None if was_backed_up => break,
                None => return Ok(()),
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    /// Says when to look again.
    fn on_alarm(&mut self) -> Result<Instant, End> {
        let now = Instant::now();
        let Some(time_left) = self.session.check_token()? else {
            let limit = self.opened_at + TOKEN_TIMEOUT;
            return if now < limit { Ok(limit) } else { Err(End::TokenLate) };
        };
        if self.socket.get_ref().deadline().is_some_and(|deadline| now >= deadline) {
            return Err(End::MessageLate);
        }
        if now >= self.sent_at + HEARTBEAT {
            self.send(Bytes::from_static(b"{}"))?;
        }
        Ok((self.sent_at + HEARTBEAT).min(now + time_left.min(HEARTBEAT)))
    }

    fn send(&mut self, text: Bytes) -> Result<(), End> {
        self.sent_at = Instant::now();
        if !self.session.takes_parts || text.len() <= wire::PART_BYTES {
            return Ok(self.socket.start_send_unpin(Message::text(text))?);
        }
        Ok(wire::in_parts(text).try_for_each(|part| self.socket.start_send_unpin(Message::text(part)))?)
    }
}
