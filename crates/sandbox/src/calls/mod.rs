//! Answers the guest's calls during one run.
//!
//! A program's mistake in using `ctx` is thrown at it. A limit, a missing right, an invalid value or a rejection is
//! recorded as the run's failure first, and from then on every call traps, so nothing can undo it.

mod ambient;
mod documents;
mod effects;
mod file_url;
mod hash;
mod intl;
mod job;
mod policy;
mod refusal;
mod text;
mod url;
mod web_url;

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use tidewell_model::ids::excerpt;
use tidewell_model::limits::{DOC_BYTES, KEY_BYTES, PAYLOAD_BYTES, RUN_OUTPUT_BYTES};
use tidewell_model::outbox::Effect;
use tidewell_model::{EventError, EventErrorCode, Json};

pub use self::job::{Job, Task};
pub use self::refusal::{Refusal, exceeded, out_of_memory, out_of_stack};
use crate::abi::{Call, Tag};
use crate::made::{Kept, Made};
use crate::mailbox::Mailbox;
use crate::stack;
use crate::value::{Arguments, Bound, Reply, Views};

const MESSAGE_BYTES: usize = 4096;
const MOST_STEP_BYTES: usize = 16 << 20;
/// The bytecode of each `abi::Library`.
const LIBRARIES: &[&[u8]] = &include!(concat!(env!("OUT_DIR"), "/libraries.rs"));

/// A run's result and effects, or why it failed.
pub type Ending = Result<(Json, Vec<Effect>), Box<EventError>>;

pub struct Run {
    pub job: Job,
    pub mailbox: Arc<Mailbox>,
    /// What the guest is to compile or load. Compiling replaces it with the bytecode.
    pub input: Bytes,
    /// Its description of hot functions.
    pub steps: Vec<u8>,
    pub made: Option<Box<Made>>,
    /// The guest has neither learnt anything about this run nor done anything in it but log.
    pub is_untouched: bool,
    /// To be set if the module that is being evaluated logs or asks anything of this run.
    pub module_needs_a_run: Option<Arc<AtomicBool>>,
    /// Its last call has blocked, and it may make no other before it has waited.
    pub must_wait: bool,
    /// Where the guest says that its heap ended when the module had been evaluated. `None` until then.
    pub heap_end: Option<usize>,
    pub failure: Option<Box<EventError>>,
    result: Option<Json>,
    output_bytes: usize,
    documents: documents::Documents,
    views: Views,
    effects: Vec<Effect>,
    ambient: ambient::Ambient,
    decoders: text::Decoders,
    hasher: hash::Hasher,
}

impl Run {
    pub fn new(job: Job, mailbox: Arc<Mailbox>, secret: [u8; 32]) -> Self {
        Self {
            job,
            mailbox,
            input: Bytes::new(),
            steps: Vec::new(),
            made: None,
            is_untouched: true,
            module_needs_a_run: None,
            must_wait: false,
            heap_end: None,
            failure: None,
            result: None,
            output_bytes: 0,
            documents: Default::default(),
            views: Views::default(),
            effects: Vec::new(),
            ambient: ambient::Ambient::new(secret),
            decoders: Default::default(),
            hasher: Default::default(),
        }
    }

    pub fn take_ending(&mut self) -> Ending {
        Ok((self.result.take().unwrap_or(Json::NULL), mem::take(&mut self.effects)))
    }

    /// Writes the reply to `tape`, where none means `undefined`. Returns whether the guest may go on.
    pub fn answer(&mut self, call: Call, arguments: &[u8], tape: &mut Vec<u8>, kept: &Kept) -> bool {
        if let Some(failure) = &mut self.failure {
            let trace = Arguments::new(arguments).string("").ok().filter(|_| call == Call::Stack);
            failure.stack = trace.and_then(|trace| stack::in_source(&self.job.code, &trace));
            return false;
        }
        match call {
            _ if self.must_wait => return false,
            Call::Input => tape.extend_from_slice(&mem::take(&mut self.input)),
            Call::Bytecode => self.input = Bytes::copy_from_slice(arguments),
            Call::Steps
                if matches!(self.job.task, Task::DescribeHot(_)) && self.steps.len() < MOST_STEP_BYTES =>
            {
                self.steps.extend_from_slice(arguments)
            }
            Call::Steps => return false,
            Call::Made => tape.extend_from_slice(self.made(kept).map_or(&[], |it| it.bytecode(arguments))),
            Call::Library => match arguments.first().and_then(|&number| LIBRARIES.get(usize::from(number))) {
                Some(bytecode) => tape.extend_from_slice(bytecode),
                None => return false,
            },
            Call::Loaded => {
                // A snapshot would not hold what the host has of an open stream.
                self.is_untouched &= self.decoders.is_empty() && self.hasher.is_idle();
                self.heap_end = arguments.first_chunk().map(|end| u32::from_le_bytes(*end) as usize)
            }
            _ => {
                let mut reply = Reply::new(tape);
                let answered = match self.admit(call, arguments) {
                    Ok(()) => self.dispatch(call, &mut Arguments::new(arguments), &mut reply),
                    refused => refused,
                };
                match answered {
                    Ok(()) => reply.close(Tag::End),
                    Err(refusal) => return self.refuse(refusal, tape),
                }
            }
        }
        true
    }

    fn made(&mut self, kept: &Kept) -> Option<&mut Made> {
        self.is_untouched = false;
        if self.made.is_none() {
            let lease = self.mailbox.lock().host().lease()?;
            self.made = Some(Box::new(Made::new(kept, &self.job, lease)));
        }
        self.made.as_deref_mut()
    }

    fn refuse(&mut self, refusal: Refusal, tape: &mut Vec<u8>) -> bool {
        let thrown = match refusal {
            Refusal::Misuse(message) => Json::of(&serde_json::json!({ "message": message })),
            Refusal::Raise(description) => description,
            Refusal::Blocked => {
                self.must_wait = true;
                tape.clear();
                tape.push(Tag::Wait as u8);
                return true;
            }
            Refusal::Forbidden(message) => {
                self.refuse(Refusal::fail(EventErrorCode::HandlerThrew, message), tape);
                return true;
            }
            Refusal::Fail(failure) => {
                use EventErrorCode::{Forbidden, InvalidValue, LimitExceeded};
                let wants_stack = matches!(failure.code, Forbidden | InvalidValue | LimitExceeded)
                    && failure.stack.is_none();
                self.failure = Some(failure);
                tape.clear();
                tape.push(Tag::Abort as u8);
                return wants_stack;
            }
        };
        let mut reply = Reply::new(tape);
        let is_written = reply.json(&thrown.into_bytes(), &mut self.views).is_some();
        reply.close(Tag::Throw);
        is_written
    }

    fn dispatch(
        &mut self,
        call: Call,
        args: &mut Arguments<'_>,
        reply: &mut Reply<'_>,
    ) -> Result<(), Refusal> {
        match call {
            Call::Begin => self.begin(reply)?,
            Call::Return => self.set_result(args)?,
            Call::Threw => return Err(Refusal::Fail(self.thrown(args)?)),
            Call::NoHandler => return Err(self.no_handler()),
            Call::Space => reply.string(&self.job.space),
            Call::Program => reply.string(&self.job.program),
            Call::Config => put_json(reply, &self.job.config, &mut self.views)?,
            Call::Event => {
                let confined_in = self.job.bounds.can.as_ref().map(|_| &self.job.space);
                put_json(
                    reply,
                    &ambient::describe(self.job.event("ctx.event")?, confined_in),
                    &mut self.views,
                )?
            }
            Call::User => {
                if let Task::Query(call) = &self.job.task {
                    self.mailbox.lock().host().note_user_read();
                    reply.string(&call.user);
                }
            }
            Call::Claims => {
                if let Task::Query(call) = &self.job.task {
                    self.mailbox.lock().host().note_user_read();
                    let claims = call.user.claims().unwrap_or(Json::from_compact("{}"));
                    put_json(reply, &claims, &mut self.views)?
                }
            }
            Call::Get => self.get(args, reply)?,
            Call::GetMany => self.get_many(args, reply)?,
            Call::List => self.list(args, reply)?,
            Call::Index => self.ask_index(args, reply)?,
            Call::More => self.next_part(reply)?,
            Call::OpenView => self.open_view(args, reply)?,
            Call::OpenElements => self.open_elements(args, reply)?,
            Call::Set => self.set(args)?,
            Call::Delete => self.delete(args)?,
            Call::Send => self.send(args)?,
            Call::Cancel => self.cancel(args)?,
            Call::Request => self.request(args)?,
            Call::Reject => return Err(Refusal::Fail(self.rejection(args)?)),
            Call::Log => self.log(args)?,
            Call::Now => self.now(reply)?,
            Call::Random => self.random(reply)?,
            Call::Uuid => self.uuid(reply)?,
            Call::RandomBytes => self.random_bytes(args, reply)?,
            Call::Intl => intl::serve(args, reply)?,
            Call::Compare => intl::compare_plainly(args, reply)?,
            Call::Locale => intl::describe_locale(args, reply)?,
            Call::ChangeCase => intl::change_case(args, reply)?,
            Call::ParseUrl => url::parse(args, reply)?,
            Call::ChangeUrl => url::change(args, reply)?,
            Call::ParseQuery => url::parse_query(args, reply)?,
            Call::NameEncoding => text::name_encoding(args, reply)?,
            Call::Decode => self.decoders.decode(args, reply)?,
            Call::Hash => self.hasher.add(args, reply)?,
            Call::Input
            | Call::Bytecode
            | Call::Library
            | Call::Steps
            | Call::Made
            | Call::TakeReply
            | Call::Loaded
            | Call::Stack => {}
        }
        Ok(())
    }

    /// A module that only computes as it is evaluated, say to make a formatter, can still have a snapshot.
    fn admit(&mut self, call: Call, arguments: &[u8]) -> Result<(), Refusal> {
        use Call::*;
        if let Intl | Compare | Locale | ChangeCase | ParseUrl | ChangeUrl | ParseQuery | NameEncoding
        | Decode | Hash = call
        {
            return within(arguments.len(), text::CALL_BYTES, "bytes of text for a URL, a key or Intl");
        }
        self.is_untouched &= call == Log;
        if let Some(needs_a_run) = self.module_needs_a_run.take() {
            needs_a_run.store(true, Relaxed);
            self.mailbox.lock().owes_evaluation = true;
        }
        Ok(())
    }

    /// `[section, key, payload]`, with the section as its index in `run.js`.
    fn begin(&mut self, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        match &self.job.task {
            Task::Handle(event) => {
                reply.int(if event.source.is_change() { 2 } else { 0 });
                reply.string(&event.stream);
                put_json(reply, &event.payload, &mut self.views)?;
                reply.array(3);
            }
            Task::Derive(name) => {
                reply.int(1);
                reply.string(name);
                reply.undefined();
                reply.array(3);
            }
            Task::Index(name, id) => {
                reply.int(3);
                reply.string(name);
                reply.string(id);
                reply.array(3);
            }
            Task::Query(call) => {
                reply.int(4);
                reply.string(&call.name);
                put_json(reply, &call.args, &mut self.views)?;
                reply.array(3);
            }
            Task::IndexAll(..) | Task::Describe | Task::Prepare | Task::DescribeHot(_) => {}
        }
        Ok(())
    }

    fn open_view(&mut self, args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let Some(view) = self.views.get(args.amount("a view")? as usize) else { return Ok(()) };
        put_json(reply, &Json::from_compact(view.text.clone()), &mut self.views)
    }

    fn open_elements(&mut self, args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let (first, count) = (args.amount("a view")? as usize, args.amount("a count")? as usize);
        let texts = self.views.neighbours(first, count, args.skip(Tag::True));
        reply.elements(&texts, &mut self.views).ok_or_else(malformed)
    }

    fn set_result(&mut self, args: &mut Arguments<'_>) -> Result<(), Refusal> {
        let bound = match self.job.task {
            Task::Handle(_) => Bound { what: &"the result", max_bytes: PAYLOAD_BYTES },
            Task::Derive(_) => Bound { what: &"the derived value", max_bytes: DOC_BYTES },
            Task::Index(..) | Task::IndexAll(..) => Bound { what: &"the index's keys", max_bytes: DOC_BYTES },
            Task::Query(_) => Bound { what: &"the result", max_bytes: DOC_BYTES },
            Task::Describe | Task::Prepare | Task::DescribeHot(_) => {
                Bound { what: &"the list of the program's names", max_bytes: PAYLOAD_BYTES }
            }
        };
        self.result = args.json(bound, &self.views)?;
        self.add_output(self.result.as_ref().map_or(0, Json::byte_len))
    }

    fn thrown(&self, args: &mut Arguments<'_>) -> Result<Box<EventError>, Refusal> {
        let mut error = match &*args.string("the message")? {
            "RangeError: Maximum call stack size exceeded" => out_of_stack(),
            "InternalError: out of memory" => out_of_memory(),
            message => {
                let message = &message[..message.floor_char_boundary(MESSAGE_BYTES)];
                let failed =
                    self.documents.failed.as_ref().filter(|_| matches!(self.job.task, Task::Handle(_)));
                let reason = failed.map(|id| id.as_str().into());
                Box::new(EventError { reason, ..EventError::new(EventErrorCode::HandlerThrew, message) })
            }
        };
        let trace = args.optional(|args| args.string("the stack"))?;
        error.stack = trace.and_then(|trace| stack::in_source(&self.job.code, &trace));
        Ok(error)
    }

    fn no_handler(&self) -> Refusal {
        let (kind, key) = match &self.job.task {
            Task::Handle(event) if event.source.is_change() => ("onChange handler", event.stream.as_str()),
            Task::Handle(event) => ("stream", event.stream.as_str()),
            Task::Derive(name) => ("derived value", name.as_str()),
            Task::Index(name, _) | Task::IndexAll(name, _) => ("index", name.as_str()),
            Task::Query(call) => ("query", call.name.as_str()),
            Task::Describe | Task::Prepare | Task::DescribeHot(_) => ("entry", ""),
        };
        let message = format!("the program {} has no {kind} {key:?}", self.job.program);
        Refusal::fail(EventErrorCode::NoHandler, message)
    }

    fn rejection(&self, args: &mut Arguments<'_>) -> Result<Box<EventError>, Refusal> {
        if !matches!(self.job.task, Task::Query(_)) {
            self.job.event("ctx.reject")?;
        }
        let reason = short_text(args, "the code of a rejection")?;
        let data =
            args.json(Bound { what: &"the data of the rejection", max_bytes: PAYLOAD_BYTES }, &self.views)?;
        let error = EventError::new(EventErrorCode::Rejected, format!("rejected: {reason}"));
        Ok(Box::new(EventError { reason: Some(reason), data, ..error }))
    }

    fn add_output(&mut self, bytes: usize) -> Result<(), Refusal> {
        self.output_bytes += bytes;
        within(self.output_bytes, RUN_OUTPUT_BYTES, "bytes of output")
    }
}

fn within(count: usize, limit: usize, unit: &str) -> Result<(), Refusal> {
    if count > limit { Err(Refusal::Fail(exceeded(format!("{limit} {unit}")))) } else { Ok(()) }
}

fn short_text(args: &mut Arguments<'_>, what: &str) -> Result<tidewell_model::Text, Refusal> {
    let text = args.string(what)?;
    if text.is_empty() || text.len() > KEY_BYTES {
        return Err(Refusal::Misuse(format!(
            "{what} must be 1 to {KEY_BYTES} bytes long: {:?}",
            excerpt(&text)
        )));
    }
    Ok(text.into())
}

fn put_json(reply: &mut Reply<'_>, json: &Json, views: &mut Views) -> Result<(), Refusal> {
    reply.json(json.shared_bytes(), views).ok_or_else(malformed)
}

fn malformed() -> Refusal {
    Refusal::fail(EventErrorCode::InvalidValue, "a stored value is malformed".into())
}
