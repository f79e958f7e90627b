//! Passes a streamed answer on to its shard in parts. It is read no faster than they are taken.

use std::time::Duration;

use bytes::Bytes;
use encoding_rs::{Decoder, DecoderResult};
use http::Response;
use hyper::body::Incoming;
use tidewell_model::limits::PAYLOAD_BYTES;
use tidewell_store::{HttpBody, HttpTicket, PartRedactor};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout_at};

use super::digestion::Digestion;
use super::gunzip::Gunzip;
use super::reins::Reins;
use super::{Patience, Requester};
use crate::store::codings;
use crate::store::responses::{self, Framing};

/// A part that is full does not wait for it.
const BETWEEN_PARTS: Duration = Duration::from_millis(100);
/// A part that is due still waits so long for what has come meanwhile.
const LAST_CALL: Duration = Duration::from_millis(5);
/// A larger one takes one of the node's few permits. A stream that gets none goes on with small parts.
const SMALL_PART_BYTES: usize = 32 << 10;
/// Such a text is redacted among the small answers.
const QUICKLY_REDACTED_BYTES: usize = 8 << 10;

/// Turns a body into text, a bounded piece at a time.
struct Reader<'a> {
    body: &'a mut Incoming,
    is_framed: bool,
    unread: Bytes,
    gzip: Option<Gunzip>,
    decoder: Decoder,
    ticket: &'a HttpTicket,
    digestion: &'a Digestion,
}

impl Reader<'_> {
    /// Waits for bytes, or gives how the body has ended. It loses nothing if it is dropped while it waits.
    async fn fill(&mut self, text: &mut String, patience: &Patience) -> Result<(), HttpBody> {
        while self.unread.is_empty() {
            let chunk = patience.wait_for(responses::next_chunk(self.body, self.is_framed)).await;
            self.unread = chunk.flatten().map_err(HttpBody::CutOff)?.ok_or_else(|| self.end(text))?;
        }
        Ok(())
    }

    fn end(&mut self, text: &mut String) -> HttpBody {
        if let Some(Err(error)) = self.gzip.take().map(Gunzip::finish) {
            return codings::fault_of(error, self.is_framed);
        }
        match decode(&mut self.decoder, &[], text, true) {
            Ok(()) => HttpBody::Streamed,
            Err(fault) if self.is_framed => fault,
            Err(_) => HttpBody::CutOff("the connection closed within a character".into()),
        }
    }

    /// Adds some of the bytes that have come to the text.
    async fn take(&mut self, text: &mut String, patience: &mut Patience) -> Result<(), HttpBody> {
        let mut bytes = std::mem::take(&mut self.unread);
        let Some(mut gzip) = self.gzip.take() else { return decode(&mut self.decoder, &bytes, text, false) };
        let step = move || (gzip.step(&mut bytes), Some(gzip), bytes);
        let step = self.digestion.run(&self.ticket.space, self.ticket.host, false, step);
        let unpacked;
        (unpacked, self.gzip, self.unread) = patience.stand_by(step).await.map_err(HttpBody::CutOff)?;
        let unpacked = unpacked.map_err(|error| codings::fault_of(error, self.is_framed))?;
        decode(&mut self.decoder, &unpacked, text, false)
    }
}

/// The decoder keeps the start of a character that is cut off.
fn decode(decoder: &mut Decoder, bytes: &[u8], text: &mut String, is_last: bool) -> Result<(), HttpBody> {
    let mut decoded =
        String::with_capacity(decoder.max_utf8_buffer_length(bytes.len()).expect("it is a chunk"));
    let (result, _) = decoder.decode_to_string_without_replacement(bytes, &mut decoded, is_last);
    *text += &decoded;
    if result == DecoderResult::InputEmpty {
        return Ok(());
    }
    Err(HttpBody::Unusable(format!(
        "that is not text in {}, and only text can be streamed",
        decoder.encoding().name()
    )))
}

impl Requester {
    /// Gives how the body has ended, once all that may be shown of it has been taken.
    pub(super) async fn relay(
        &self,
        response: &mut Response<Incoming>,
        ticket: &HttpTicket,
        patience: &mut Patience,
        reins: &Reins,
    ) -> HttpBody {
        let Framing { codings, is_framed } = Framing::of(response);
        let gzip = match codings::is_gzip(&codings) {
            Ok(is_gzip) => is_gzip.then(Gunzip::default),
            Err(fault) => return HttpBody::Unusable(fault),
        };
        let decoder = responses::charset(response.headers()).new_decoder();
        let mut reader = Reader {
            body: response.body_mut(),
            is_framed,
            unread: Bytes::new(),
            gzip,
            decoder,
            ticket,
            digestion: &self.digestion,
        };
        let (mut redactor, mut shown, mut due, mut permit) = (None, String::new(), Instant::now(), None);
        loop {
            let (text, mut end) = self.gather(&mut reader, shown.len(), due, &mut permit, patience).await;
            match self.redact(&mut redactor, ticket, text, end == Some(HttpBody::Streamed)).await {
                Some(text) => shown += &text,
                None => {
                    end = Some(HttpBody::Unusable("in which what may begin a secret does not end".into()))
                }
            }
            while !shown.is_empty() {
                let rest = shown.split_off(shown.floor_char_boundary(PAYLOAD_BYTES));
                due = Instant::now() + BETWEEN_PARTS;
                if let Err(cause) =
                    patience.stand_by(reins.hand_over(std::mem::replace(&mut shown, rest))).await
                {
                    return HttpBody::CutOff(cause);
                }
                if end.is_none() && shown.len() < PAYLOAD_BYTES {
                    break;
                }
            }
            permit.take_if(|_| shown.len() < SMALL_PART_BYTES);
            if let Some(end) = end {
                return end;
            }
        }
    }

    /// Reads until a part that has some bytes already is due or full, or the body ends.
    async fn gather<'a>(
        &'a self,
        reader: &mut Reader<'_>,
        has: usize,
        due: Instant,
        permit: &mut Option<SemaphorePermit<'a>>,
        patience: &mut Patience,
    ) -> (String, Option<HttpBody>) {
        let (mut text, mut deadline) = (String::new(), None);
        loop {
            let bytes = has + text.len();
            if bytes >= SMALL_PART_BYTES && permit.is_none() {
                *permit = self.large_parts.try_acquire().ok();
            }
            if bytes >= if permit.is_some() { PAYLOAD_BYTES } else { SMALL_PART_BYTES } {
                return (text, None);
            }
            let filled = reader.fill(&mut text, patience);
            let filled = match bytes {
                0 => Ok(filled.await),
                _ => timeout_at(*deadline.get_or_insert(due.max(Instant::now() + LAST_CALL)), filled).await,
            };
            let read = match filled {
                Ok(Ok(())) => reader.take(&mut text, patience).await,
                Ok(end) => end,
                Err(_) => return (text, None),
            };
            // Bytes that give no text may never stop coming.
            let is_overdue = has + text.len() == bytes && deadline.is_some_and(|at| at <= Instant::now());
            if read.is_err() || is_overdue {
                return (text, read.err());
            }
        }
    }

    async fn redact(
        &self,
        redactor: &mut Option<PartRedactor>,
        ticket: &HttpTicket,
        text: String,
        is_last: bool,
    ) -> Option<String> {
        if !ticket.has_secrets() {
            return Some(text);
        }
        let (known, is_small, own) = (redactor.take(), text.len() <= QUICKLY_REDACTED_BYTES, ticket.clone());
        let work = move || {
            let mut redactor = known.unwrap_or_else(|| own.part_redactor());
            (redactor.pass(&text, is_last), Some(redactor))
        };
        let shown;
        (shown, *redactor) = self.digestion.run(&ticket.space, ticket.host, is_small, work).await;
        shown
    }
}
