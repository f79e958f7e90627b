//! Makes the HTTP requests that programs have committed, to allowed hosts only.
//!
//! A URL or a header may hold a secret, so no message made here quotes either.

mod connections;
mod digestion;
mod gunzip;
mod idle;
mod inflow;
mod patience;
mod places;
mod reach;
mod reins;
mod relay;
mod stand_in;

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::header::{ACCEPT, ACCEPT_ENCODING, AUTHORIZATION, CONTENT_LENGTH, HOST, HeaderValue};
use http::{Method, Request};
use http_body_util::Full;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use tidewell_model::Millis;
use tidewell_store::{HttpAnswer, HttpJob, HttpOrder, HttpResult, HttpSlot, HttpTicket};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore, oneshot};
use tokio::time::{sleep, timeout};
use url::{Position, Url};

use self::connections::{Connection, Dialler};
use self::digestion::Digestion;
use self::idle::{Idle, Route};
use self::inflow::Inflow;
pub(super) use self::patience::Patience;
use self::places::Places;
pub use self::reach::AllowedHost;
pub(super) use self::reach::{NotPublic, Reach};
use self::reins::{Reins, UnderWay};
use super::codings;
use super::inbox::StoreInbox;
use super::responses::{self, Received};
use crate::clock::Clock;
use crate::test_engine::Fakes;
use crate::traces::Traces;

/// For all shards, beside their reserves. One host, or one space, gets half of them at most.
const PLACES: u64 = 2_048;
/// The same for attempts whose answers are large. Each of those can hold 1 MiB.
const LARGE_PLACES: usize = 64;
/// How many streams may have a large part at a time.
const LARGE_PARTS: usize = 128;
/// With the reserves and the idle connections, requests then take an eighth of the open files.
const FILES_PER_PLACE: u64 = 40;
/// An attempt that cannot begin goes back to its shard after this, where its rights and secrets are looked up anew.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// A doubt about the time that may be why a certificate is refused.
const DOUBT_OF_CERTIFICATES: Millis = 60_000;

pub(super) struct Requester {
    allowed: Vec<AllowedHost>,
    /// Made at the first request, because loading the system's certificates is slow. One for each [`Reach`].
    secure: [OnceCell<Dialler>; 2],
    /// These need no certificates, which a machine may lack.
    plain: [OnceCell<Dialler>; 2],
    /// Each has at most one connection.
    places: Mutex<Places>,
    large_places: Mutex<Places>,
    /// For the connections that are kept after a large answer.
    large_buffers: Arc<Semaphore>,
    large_parts: Semaphore,
    under_way: UnderWay,
    idle: Arc<Idle>,
    digestion: Digestion,
    runtime: Handle,
    clock: Clock,
    fakes: Option<Fakes>,
}

#[derive(Default)]
struct LargeClaim {
    asked: Option<(u64, oneshot::Receiver<HttpSlot>)>,
    place: Option<HttpSlot>,
}

impl Requester {
    pub fn new(allowed: Vec<AllowedHost>, fakes: Option<Fakes>, clock: Clock) -> std::io::Result<Arc<Self>> {
        let places = (rlimit::Resource::NOFILE.get_soft()? / FILES_PER_PLACE).clamp(1, PLACES) as usize;
        Ok(Arc::new(Self {
            allowed,
            secure: Default::default(),
            plain: Default::default(),
            places: Mutex::new(Places::new(places)),
            large_places: Mutex::new(Places::new(LARGE_PLACES)),
            large_buffers: Semaphore::new(2 * LARGE_PLACES).into(),
            large_parts: Semaphore::new(LARGE_PARTS),
            under_way: UnderWay::default(),
            idle: Idle::new(places),
            digestion: Digestion::default(),
            runtime: Handle::current(),
            clock,
            fakes,
        }))
    }

    pub fn carry_out(self: &Arc<Self>, order: HttpOrder, inbox: &Arc<StoreInbox>, traces: &Arc<Traces>) {
        match order {
            HttpOrder::Start(job) => self.start(*job, inbox, traces.clone()),
            HttpOrder::GoOn(attempt) => self.under_way.go_on(&attempt),
            HttpOrder::Stop(attempt) => self.under_way.stop(&attempt),
            HttpOrder::StopAll(range) => self.under_way.stop_all(range),
        }
    }

    fn start(self: &Arc<Self>, job: HttpJob, inbox: &Arc<StoreInbox>, traces: Arc<Traces>) {
        let (requester, reins) = (self.clone(), self.under_way.begin(&job.ticket, inbox));
        self.runtime.spawn(async move {
            let answer = traces.of_attempt(job, |job| requester.answer(job, &reins)).await;
            requester.under_way.end(&reins, answer);
        });
    }

    async fn answer(&self, mut job: HttpJob, reins: &Reins) -> HttpAnswer {
        let Some(place) = self.place_for(&job.ticket).await else {
            return HttpAnswer::new(job.ticket, HttpResult::Unsent);
        };
        let mut large = LargeClaim::default();
        let received = tokio::select! {
            biased;
            () = reins.stopped() => Err(match reins.has_left() {
                true => HttpResult::Failed("the attempt was broken off, since its space's leader changed".into()),
                false => HttpResult::Unsent,
            }),
            received = self.attempt(&mut job, &mut large, reins) => received,
        };
        let (space, host, ticket) = (job.ticket.space.clone(), job.ticket.host, job.ticket);
        let is_costly = ticket.has_secrets() || received.as_ref().is_ok_and(Received::is_coded);
        let is_small = received.as_ref().ok().is_none_or(Received::is_small);
        let digest = move || HttpAnswer::new(ticket, received.map_or_else(|none| none, Received::decode));
        let answer =
            if is_costly { self.digestion.run(&space, host, is_small, digest).await } else { digest() };
        self.places.lock().give_back(&space, host, place, answer.result(), self.now());
        if let Some((number, mut asked)) = large.asked {
            let mut places = self.large_places.lock();
            places.leave(host, number);
            if let Some(place) = large.place.or(asked.try_recv().ok()) {
                places.give_back(&space, host, place, answer.result(), self.now());
            }
        }
        answer
    }

    /// Waits for a part of an answer, and meanwhile for a place if that proves large. Fails if it stalls and so loses that.
    async fn with_room<T>(
        &self,
        (ticket, inflow): (&HttpTicket, &Inflow),
        LargeClaim { asked, place }: &mut LargeClaim,
        part: impl Future<Output = T>,
    ) -> Result<T, String> {
        let keep_room = async {
            if place.is_none() {
                inflow.held_up().await;
                let ask = || {
                    self.large_places.lock().ask_beside(
                        &self.places.lock(),
                        &ticket.space,
                        ticket.host,
                        self.now(),
                    )
                };
                *place = (&mut asked.get_or_insert_with(ask).1).await.ok();
            }
            inflow.lift_limit();
            let has_passed_on = || {
                self.large_places.lock().pass_on(&ticket.space, ticket.host, place, self.now());
                place.is_none()
            };
            inflow.stalled(has_passed_on).await
        };
        tokio::select! {
            outcome = part => Ok(outcome),
            () = keep_room => Err("the server stalled in a large answer, while others waited for its place".into()),
        }
    }

    async fn place_for(&self, ticket: &HttpTicket) -> Option<HttpSlot> {
        let (number, mut place) = self.places.lock().ask(&ticket.space, ticket.host, self.now());
        if let Ok(place) = timeout(LONGEST_WAIT, &mut place).await {
            return place.ok();
        }
        self.places.lock().leave(ticket.host, number);
        place.try_recv().ok()
    }

    fn now(&self) -> Millis {
        self.clock.elapsed().as_millis() as Millis
    }

    async fn attempt(
        &self,
        job: &mut HttpJob,
        large: &mut LargeClaim,
        reins: &Reins,
    ) -> Result<Received, HttpResult> {
        let (route, mut request) = match &self.fakes {
            Some(fakes) => stand_in::wrapped(fakes, job).map_err(refusal)?,
            None => self.address(job)?,
        };
        // So it is freed once it has been sent, which may be minutes before the answer ends.
        job.body = None;
        let may_share = !request.headers().get_all(AUTHORIZATION).iter().any(authenticates_connection);
        loop {
            let (mut connection, is_new) = match self.idle.take(&route) {
                Some(connection) => (connection, false),
                None => (self.dial(&route).await?, true),
            };
            // It may have waited long for its place or its connection.
            if job.is_late(self.now()) && !reins.has_left() {
                return Err(HttpResult::Unsent);
            }
            let mut patience = Patience::new(&connection.silence, job.timeout);
            let from = (&job.ticket, &connection.inflow);
            connection.inflow.begin_answer();
            reins.note_leaving();
            let head = patience.wait_for(connection.sender.try_send_request(request));
            let head = self.with_room(from, large, head).await.flatten();
            match head.map_err(HttpResult::Failed)? {
                Ok(mut response) => {
                    let received = if job.ticket.streams(response.status().as_u16()) {
                        connection.inflow.stream();
                        let end = self.relay(&mut response, &job.ticket, &mut patience, reins).await;
                        Ok(Received::relayed(&mut response, end))
                    } else {
                        let rest = async {
                            let received = Received::read(&mut response, &patience, &job.ticket).await;
                            connection.inflow.lift_limit();
                            // A server may accept a request before it has read the body.
                            if response.status().is_success() {
                                _ = patience.wait_for(connection.upload.ended()).await;
                            }
                            received
                        };
                        self.with_room(from, large, rest).await
                    };
                    let received = match received {
                        Ok(received) => received,
                        Err(cause) if response.status().is_success() && connection.upload.is_held_up() => {
                            return Err(HttpResult::Failed(cause));
                        }
                        Err(cause) => return Ok(Received::given_up(&response, cause)),
                    };
                    let is_bloated = connection.inflow.is_large() && connection.for_buffer.is_none();
                    if is_bloated {
                        connection.for_buffer = self.large_buffers.clone().try_acquire_owned().ok();
                    }
                    let fits = !is_bloated || connection.for_buffer.is_some();
                    if may_share && fits && received.is_whole() && !connection.upload.is_held_up() {
                        self.idle.keep(route, connection);
                    }
                    return Ok(received);
                }
                Err(mut error) => match error.take_message().filter(|_| !is_new) {
                    // The server had just closed that connection.
                    Some(unsent) => request = unsent,
                    None => return Err(responses::missing(error.into_error().into())),
                },
            }
        }
    }

    fn address(&self, job: &HttpJob) -> Result<(Route, Request<Full<Bytes>>), HttpResult> {
        let (Ok(url), Ok(method)) = (Url::parse(&job.url.0), Method::from_str(&job.method)) else {
            return Err(HttpResult::Refused("the request's URL or method is not valid".into()));
        };
        let host = &url[Position::BeforeHost..Position::AfterPort];
        let Some(reach) = Reach::of(&self.allowed, &url, job.is_granted) else {
            return Err(HttpResult::Forbidden(host.into()));
        };
        if !reach.admits_host_of(&url) {
            return Err(HttpResult::Refused(NotPublic.to_string()));
        }
        let addressed = request_for(job, method, url.clone()).and_then(|mut request| {
            *request.uri_mut() = url[Position::BeforePath..Position::AfterQuery].parse()?;
            request.headers_mut().try_insert(HOST, host.parse()?)?;
            let origin = format!("{}://{host}", url.scheme()).parse()?;
            Ok((Route { reach, origin }, request))
        });
        addressed.map_err(refusal)
    }

    async fn dial(&self, route: &Route) -> Result<Connection, HttpResult> {
        let is_secure = route.origin.scheme_str() == Some("https");
        let dialler = &(if is_secure { &self.secure } else { &self.plain })[route.reach as usize];
        let dialler =
            dialler.get_or_try_init(async || Dialler::new(is_secure, route.reach, self.clock)).await;
        let dialler = dialler.map_err(|error| {
            let cause = format!("the node cannot make requests: {error}");
            tracing::warn!("{cause}");
            HttpResult::Failed(cause)
        })?;
        match dialler.dial(route.origin.clone()).await.map_err(responses::missing) {
            Err(HttpResult::Failed(_))
                if is_secure && self.clock.now().doubt.is_disputed_beyond(DOUBT_OF_CERTIFICATES) =>
            {
                sleep(LONGEST_WAIT).await;
                Err(HttpResult::Unsent)
            }
            dialled => dialled,
        }
    }
}

/// Under these schemes the server takes all later requests on the connection for the same user's.
fn authenticates_connection(authorization: &HeaderValue) -> bool {
    let scheme =
        authorization.as_bytes().trim_ascii().split(u8::is_ascii_whitespace).next().unwrap_or_default();
    ["ntlm", "negotiate", "kerberos"].iter().any(|it| scheme.eq_ignore_ascii_case(it.as_bytes()))
}

fn refusal(error: anyhow::Error) -> HttpResult {
    HttpResult::Refused(format!("{error:#}"))
}

fn request_for(job: &HttpJob, method: Method, mut url: Url) -> anyhow::Result<Request<Full<Bytes>>> {
    let body = job.body.clone().unwrap_or_default();
    let mut request = Request::builder();
    if !url.username().is_empty() || url.password().is_some() {
        let pair = format!("{}:{}", url.username(), url.password().unwrap_or_default());
        let encoded = BASE64_STANDARD.encode(&*percent_decode_str(&pair).decode_utf8_lossy());
        if !job.headers.iter().any(|(name, _)| AUTHORIZATION == name.as_str()) {
            request = request.header(AUTHORIZATION, format!("Basic {encoded}"));
        }
        url.set_username("").and(url.set_password(None)).expect("an allowed URL has a host");
    }
    for (name, value) in &job.headers {
        // These would let a program reach another site at the same address, or smuggle a request.
        if ["host", "content-length", "transfer-encoding"].iter().any(|own| name.eq_ignore_ascii_case(own)) {
            bail!("a program cannot set the header {name}");
        }
        // As bytes, since a string may hold only ASCII.
        request = request.header(name.as_str(), value.0.as_bytes());
    }
    // hyper would give no length at all, which some servers refuse with 411.
    if body.is_empty() && [Method::POST, Method::PUT, Method::PATCH].contains(&method) {
        request = request.header(CONTENT_LENGTH, 0);
    }
    let request = request.method(method).uri(url.as_str()).body(Full::from(body));
    let mut request = request.context("the request is not valid")?;
    // A server that compresses may hold its parts back.
    let encodings = if job.ticket.is_streamed { "identity" } else { codings::ACCEPTED };
    for (name, value) in [(ACCEPT, "*/*"), (ACCEPT_ENCODING, encodings)] {
        request.headers_mut().try_entry(name)?.or_try_insert(HeaderValue::from_static(value))?;
    }
    Ok(request)
}
