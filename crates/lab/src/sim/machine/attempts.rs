//! A simulated store's attempts at programs' requests. Cuts between nodes do not hide the servers, so a leader that has
//! been replaced still reaches them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::Millis;
use tidewell_store::{
    AttemptId, HttpAnswer, HttpBody, HttpJob, HttpNews, HttpOrder, HttpResult, HttpTicket, PartRedactor,
};

use crate::chaos::Performance;
use crate::sim::world::World;

/// A store that has not worked for this long has stood still.
const FROZEN_AFTER: Millis = 500;

pub struct Attempts {
    world: Arc<World>,
    under_way: BTreeMap<AttemptId, Attempt>,
    /// What is to be told at once.
    news: Vec<HttpNews>,
    worked_at: Millis,
}

struct Attempt {
    ticket: HttpTicket,
    /// `None` while its last part has yet to commit.
    goes_on_at: Option<Millis>,
    course: Course,
}

enum Course {
    Ends(HttpResult),
    Performs(Box<Body>),
}

struct Body {
    performance: Performance,
    unshown: Vec<u8>,
    redactor: PartRedactor,
}

impl Attempts {
    pub fn new(world: Arc<World>) -> Self {
        Self { worked_at: world.elapsed(), world, under_way: BTreeMap::new(), news: Vec::new() }
    }

    pub fn carry_out(&mut self, order: HttpOrder) {
        let stopped: Vec<_> = match order {
            HttpOrder::Start(job) => return self.start(*job),
            HttpOrder::GoOn(id) => {
                let now = self.world.elapsed();
                return self
                    .under_way
                    .get_mut(&id)
                    .into_iter()
                    .for_each(|it| it.goes_on_at = Some(now + it.course.pause()));
            }
            HttpOrder::Stop(id) => self.under_way.remove_entry(&id).into_iter().collect(),
            HttpOrder::StopAll(range) => {
                self.under_way.extract_if(.., |id, _| range.contains(id.space.space_hash())).collect()
            }
        };
        let broken_off = |(_, it): (_, Attempt)| {
            HttpAnswer::new(it.ticket, HttpResult::Failed("it was broken off".into()))
        };
        self.news.extend(stopped.into_iter().map(broken_off).map(HttpNews::from));
    }

    fn start(&mut self, HttpJob { ticket, url, headers, body, .. }: HttpJob) {
        let header =
            |wanted: &str| headers.iter().find(|(name, _)| name == wanted).map(|(_, value)| &*value.0);
        let body = body.unwrap_or_default();
        let (delay, course) = if let Some(api) = self.world.api.get() {
            let performance = api.treat(header, &body).expect("the body is a plan");
            let delay = performance.delay;
            (
                delay,
                Course::Performs(
                    Body { performance, unshown: Vec::new(), redactor: ticket.part_redactor() }.into(),
                ),
            )
        } else {
            let outside = self.world.outside.get().expect("programs know of no other server");
            let treatment = outside.treat(&url.0, header, &body);
            let result = treatment
                .status
                .map_or_else(hung_up, |status| response(status, HttpBody::Text(treatment.body)));
            (treatment.delay, Course::Ends(result))
        };
        self.news.extend(ticket.is_limited.then(|| HttpNews::Left(ticket.id())));
        let goes_on_at = Some(self.world.elapsed() + delay.as_millis() as Millis + course.pause());
        self.under_way.insert(ticket.id(), Attempt { ticket, goes_on_at, course });
    }

    pub fn next_at(&self) -> Option<Millis> {
        let at_once = (!self.news.is_empty()).then(|| self.world.elapsed() + 1);
        self.under_way.values().filter_map(|it| it.goes_on_at).chain(at_once).min()
    }

    pub fn take_news(&mut self) -> Vec<HttpNews> {
        self.note_any_freeze();
        let now = self.world.elapsed();
        let due = self.under_way.extract_if(.., |_, it| it.goes_on_at.is_some_and(|at| at <= now));
        for (id, Attempt { ticket, mut course, .. }) in Vec::from_iter(due) {
            let part = match &mut course {
                Course::Ends(result) => {
                    self.news.push(HttpAnswer::new(ticket, result.clone()).into());
                    continue;
                }
                Course::Performs(body) => {
                    let (part, end) = body.go_on(&ticket);
                    course = end.map_or(course, Course::Ends);
                    Some(part).filter(|part| !part.is_empty())
                }
            };
            let goes_on_at = part.is_none().then(|| now + course.pause().max(1));
            self.news.extend(part.map(|part| HttpNews::Part(id.clone(), part)));
            self.under_way.insert(id, Attempt { ticket, goes_on_at, course });
        }
        std::mem::take(&mut self.news)
    }

    fn note_any_freeze(&mut self) {
        let gap = self.world.elapsed() - std::mem::replace(&mut self.worked_at, self.world.elapsed());
        if let Some(api) = self.world.api.get().filter(|_| gap > FROZEN_AFTER) {
            api.note_freeze(Duration::from_millis(gap));
        }
    }
}

impl Drop for Attempts {
    fn drop(&mut self) {
        self.note_any_freeze();
    }
}

impl Course {
    fn pause(&self) -> Millis {
        let Self::Performs(body) = self else { return 0 };
        body.performance.pieces.front().map_or(0, |(pause, _)| pause.as_millis() as Millis)
    }
}

impl Body {
    /// Takes the next piece. Gives a part, which may be empty, and the result if the body has ended.
    fn go_on(&mut self, ticket: &HttpTicket) -> (String, Option<HttpResult>) {
        let Performance { status, ref mut pieces, is_cut_off, .. } = self.performance;
        self.unshown.extend(pieces.pop_front().into_iter().flat_map(|(_, piece)| piece));
        let (has_ended, streams) = (pieces.is_empty(), ticket.streams(status));
        let text = String::from(self.unshown.utf8_chunks().next().map_or("", |chunk| chunk.valid()));
        let mut part = String::new();
        if streams {
            self.unshown.drain(..text.len());
            part = self.redactor.pass(&text, has_ended && !is_cut_off).expect("the body is small");
        }
        let body = match (is_cut_off, streams) {
            (true, _) => HttpBody::CutOff("the server hung up".into()),
            (false, true) => HttpBody::Streamed,
            (false, false) => HttpBody::Text(text),
        };
        (part, has_ended.then(|| response(status, body)))
    }
}

fn response(status: u16, body: HttpBody) -> HttpResult {
    HttpResult::Response { status, headers: Vec::new(), body }
}

fn hung_up() -> HttpResult {
    HttpResult::Failed("the server hung up".into())
}
