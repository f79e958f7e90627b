//! The event, the clock, random numbers and the console. All that a program learns here follows from
//! its event, so running that again gives the same outcome.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use tidewell_model::Json;
use tidewell_model::event::{Event, LogLevel, LogLine, Source};

use super::{Refusal, Run, Task};
use crate::value::{Arguments, Reply};

const LOG_LINES: usize = 256;
const LOG_LINE_BYTES: usize = 8 << 10;
const LOG_BYTES: usize = 64 << 10;
/// `Math.random` gets this many numbers at a time.
const RANDOM_BATCH: usize = 32;
/// As much as `crypto.getRandomValues` gives at a time.
const RANDOM_BYTES: usize = 64 << 10;

pub struct Ambient {
    secret: [u8; 32],
    random: Option<Box<blake3::OutputReader>>,
    /// `None` once the log is full.
    logged_bytes: Option<usize>,
}

impl Ambient {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, random: None, logged_bytes: Some(0) }
    }
}

/// `ctx.event`.
pub fn describe(event: &Event, confined_in: Option<&tidewell_model::Name>) -> Json {
    #[derive(Serialize)]
    #[serde(rename_all = "camelCase")]
    struct Shown<'a> {
        id: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        key: Option<&'a str>,
        stream: &'a str,
        seq: u64,
        /// `None` has the guest ask for it once it is read.
        accepted_at: Option<u64>,
        attempt: u32,
        source: ShownSource<'a>,
        cause: tidewell_model::ShownCause,
    }
    #[derive(Serialize)]
    #[serde(tag = "kind", rename_all = "lowercase")]
    enum ShownSource<'a> {
        User {
            user: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            claims: Option<Json>,
        },
        Effect {
            space: &'a str,
            program: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            tenant: Option<tidewell_model::Tenant>,
        },
        Reply,
        Change,
        Schedule,
        Hook,
    }
    Json::of(&Shown {
        id: event.id.to_string(),
        key: event.key.as_deref(),
        stream: &event.stream,
        seq: event.seq,
        accepted_at: (!event.doubt.is_disputed()).then_some(event.accepted_at),
        attempt: event.attempt,
        cause: event.cause_as_seen(confined_in),
        source: match &event.source {
            Source::User { user } => ShownSource::User { user, claims: user.claims() },
            Source::Effect { space, program } => ShownSource::Effect { space, program, tenant: None },
            Source::EffectOfTenant(sender) => {
                let (space, tenant, program) = &**sender;
                ShownSource::Effect { space, program, tenant: Some(*tenant) }
            }
            Source::Reply => ShownSource::Reply,
            Source::Change | Source::Gap(_) => ShownSource::Change,
            Source::Schedule => ShownSource::Schedule,
            Source::Hook => ShownSource::Hook,
            Source::Timers => unreachable!("no handler runs for a marker of timers"),
        },
    })
}

impl Run {
    pub(super) fn now(&self, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let event = self.event_or_deploy("the current time")?;
        if event.is_some_and(|event| event.doubt.is_disputed()) {
            let message = "an earlier release accepted this event while clocks disagreed, so its time is not known: \
                retry it, which gives it a new one";
            return Err(Refusal::Forbidden(message.into()));
        }
        reply.float(event.map_or(0, |event| event.accepted_at) as f64);
        Ok(())
    }

    pub(super) fn random(&mut self, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let bytes: [u8; RANDOM_BATCH * 8] = self.draw("Math.random")?;
        for word in bytes.as_chunks().0 {
            reply.float((u64::from_le_bytes(*word) >> 11) as f64 / (1u64 << 53) as f64);
        }
        reply.array(RANDOM_BATCH);
        Ok(())
    }

    pub(super) fn uuid(&mut self, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let uuid = uuid::Builder::from_random_bytes(self.draw("crypto.randomUUID")?).into_uuid();
        reply.string(&uuid.to_string());
        Ok(())
    }

    pub(super) fn random_bytes(
        &mut self,
        args: &mut Arguments<'_>,
        reply: &mut Reply<'_>,
    ) -> Result<(), Refusal> {
        let mut bytes = vec![0; RANDOM_BYTES.min(args.amount("a length")? as usize)];
        self.fill("crypto.getRandomValues", &mut bytes)?;
        reply.string(&BASE64_STANDARD.encode(bytes));
        Ok(())
    }

    fn draw<const N: usize>(&mut self, feature: &str) -> Result<[u8; N], Refusal> {
        let mut bytes = [0; N];
        self.fill(feature, &mut bytes).map(|()| bytes)
    }

    fn fill(&mut self, feature: &str, bytes: &mut [u8]) -> Result<(), Refusal> {
        let mut stream = match self.ambient.random.take() {
            Some(stream) => stream,
            None => {
                let (secret, id) = match self.event_or_deploy(feature)? {
                    Some(Event { id, .. }) => {
                        (self.mailbox.lock().host().seeding().seed(self.ambient.secret, id), id.to_string())
                    }
                    None => (self.ambient.secret, String::new()),
                };
                let mut seed = blake3::Hasher::new_derive_key("tidewell programs' random numbers");
                Box::new(seed.update(&secret).update(id.as_bytes()).finalize_xof())
            }
        };
        stream.fill(bytes);
        self.ambient.random = Some(stream);
        Ok(())
    }

    /// A module may use its event's time and random numbers as it is evaluated. A deploy has no event,
    /// and gives it stand-ins.
    fn event_or_deploy(&self, feature: &str) -> Result<Option<&Event>, Refusal> {
        match self.job.event(feature) {
            _ if matches!(self.job.task, Task::Describe | Task::Prepare) => Ok(None),
            // A package could catch an exception and take it for something else, as luxon does for an unknown zone.
            Err(Refusal::Misuse(message)) => Err(Refusal::Forbidden(message)),
            event => event.map(Some),
        }
    }

    pub(super) fn log(&mut self, args: &mut Arguments<'_>) -> Result<(), Refusal> {
        let Some(logged) = self.ambient.logged_bytes else { return Ok(()) };
        let level = match &*args.string("a level")? {
            "debug" => LogLevel::Debug,
            "warn" => LogLevel::Warn,
            "error" => LogLevel::Error,
            _ => LogLevel::Info,
        };
        let whole = args.string("a line")?;
        let kept = &whole[..whole.floor_char_boundary(LOG_LINE_BYTES)];
        let logs = &mut self.mailbox.lock().logs;
        let fits = logs.len() < LOG_LINES && logged + kept.len() <= LOG_BYTES;
        self.ambient.logged_bytes = fits.then_some(logged + kept.len());
        logs.push(if fits {
            LogLine { level, text: [kept, if kept.len() < whole.len() { "…" } else { "" }].concat() }
        } else {
            let text =
                format!("the rest was dropped: a run logs at most {LOG_LINES} lines and {LOG_BYTES} bytes");
            LogLine { level: LogLevel::Warn, text }
        });
        Ok(())
    }
}
