//! `tidewell failures`.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::bulk::Rest;
use tidewell_model::{Name, UnixMs};
use ureq::http::Method;

use super::connection::Connection;
use super::pages;
use crate::client::{Client, Refusal, Request, encode, fresh_key, plain_id};
use crate::output;

const SPACES_AT_ONCE: usize = 16;

#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewell failures --space demo retry demo~17-9f2c41d07a\n  tidewell failures retry --all --prefix t-"
)]
pub struct Failures {
    /// What to do with the failures named [default: list them all]
    #[arg(requires = "which")]
    action: Option<Action>,
    /// Failures' ids, as listed
    #[arg(value_parser = plain_id, group = "which", conflicts_with_all = ["program", "code"])]
    ids: Vec<String>,
    /// All that are listed when the command starts. Those that cannot be retried or dismissed are counted, and stay
    #[arg(long, group = "which", requires = "action", conflicts_with = "force")]
    all: bool,
    /// Only this program's
    #[arg(long)]
    program: Option<Name>,
    /// Only those whose error has this code, such as handler_threw
    #[arg(long, value_parser = code)]
    code: Option<String>,
    /// Retry an effect or a request that failed under 0.1.0, if you know that it had no `replyTo`. Dismiss one that
    /// cannot be read, although its `replyTo` then gets no reply
    #[arg(long, requires = "action")]
    force: bool,
    /// The space to work in. In a project's folder, the project's by default
    #[arg(long, short, env = "TIDEWELL_SPACE", required_unless_present = "prefix")]
    space: Option<Name>,
    /// With --all, every space whose name starts with this; '' for all
    #[arg(long, requires = "all", conflicts_with_all = ["ids", "tenant"])]
    prefix: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

fn code(text: &str) -> Result<String> {
    Ok(tidewell_gateway::parse_code(text).map(|_| text.into())?)
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Put it at the back of its queue, as its next attempt, unless its sender has had it as a reply
    Retry,
    /// Forget it
    Dismiss,
}

impl Action {
    /// The verb, and what has been done.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Retry => ("retry", "Queued again"),
            Self::Dismiss => ("dismiss", "Dismissed"),
        }
    }
}

#[derive(Deserialize)]
struct Page {
    failures: Vec<Box<RawValue>>,
    next: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Failure {
    id: String,
    target: Option<String>,
    program: String,
    stream: String,
    attempt: u32,
    failed_at: UnixMs,
    error: Refusal,
    cause: Cause,
}

#[derive(Deserialize)]
struct Cleared {
    done: u64,
    skipped: u64,
    next: Option<String>,
}

#[derive(Default)]
struct Totals {
    done: AtomicU64,
    skipped: AtomicU64,
}

#[derive(Deserialize)]
struct Cause {
    parent: Option<String>,
    user: Option<String>,
}

impl Failures {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        match (self.action, &self.prefix) {
            (Some(action), Some(prefix)) => self.clear_under(&client, action, prefix),
            (Some(action), None) if self.all => {
                let totals = Totals::default();
                let space = self.space()?;
                self.clear(&client, action, (space, last_listed(&client, space)?), &totals)
                    .with_context(|| format!("stopped after {} failures", totals.done.load(Relaxed)))?;
                self.report(action, totals, None)
            }
            (Some(action), None) => self.act_on_named(&client, action),
            (None, _) => self.list(&client),
        }
    }

    fn space(&self) -> Result<&Name> {
        self.space.as_ref().context("give --space or --prefix")
    }

    /// Each step names the last failure that it may reach, so that a late one takes no later failure.
    fn clear(
        &self,
        client: &Client,
        action: Action,
        (space, through): (&Name, u64),
        totals: &Totals,
    ) -> Result<()> {
        let (program, code) =
            (self.program.as_deref().unwrap_or_default(), self.code.as_deref().unwrap_or_default());
        let (verb, mut next) = (action.words().0, Some(Rest { after: 0, through }.to_string()));
        while let Some(after) = next {
            let path =
                format!("/v1/spaces/{space}/failures/{verb}?program={program}&code={code}&after={after}");
            let step: Cleared = client.call(&Request::new(Method::POST, path).key(fresh_key()))?.parse()?;
            totals.done.fetch_add(step.done, Relaxed);
            totals.skipped.fetch_add(step.skipped, Relaxed);
            next = step.next;
        }
        Ok(())
    }

    fn clear_under(&self, client: &Client, action: Action, prefix: &str) -> Result<()> {
        #[derive(Deserialize)]
        struct Listed {
            name: Name,
            failures: u64,
            deleting: bool,
        }
        let (path, mut spaces) = (format!("/v1/spaces?prefix={}&failing=true&", encode(prefix)), Vec::new());
        pages::for_each(client, (&path, "spaces"), |text| {
            let Listed { name, failures, deleting } = serde_json::from_str(text.get())?;
            spaces.extend((failures > 0 && !deleting).then_some(name));
            Ok(())
        })?;
        let (totals, all) = (Totals::default(), spaces.len());
        let bounded = side_by_side(client, "Listing:", &spaces, |it| it, last_listed);
        let clear = |client: &Client, &(space, last): &_| self.clear(client, action, (space, last), &totals);
        let finished = side_by_side(client, "Spaces:", &bounded, |it| it.0, clear).len();
        self.report(action, totals, Some(finished))?;
        ensure!(finished == all, "{} of the {all} spaces with failures are not done", all - finished);
        Ok(())
    }

    fn report(&self, action: Action, totals: Totals, spaces: Option<usize>) -> Result<()> {
        let ((verb, past), done, skipped) =
            (action.words(), totals.done.into_inner(), totals.skipped.into_inner());
        if self.connection.json {
            let mut shown = json!({ "done": done, "skipped": skipped });
            spaces.inspect(|&count| shown["spaces"] = count.into());
            return output::line(shown);
        }
        let place = spaces.map(|count| format!(". Spaces with failures: {count}")).unwrap_or_default();
        output::line(match skipped {
            0 => format!("{past}: {done}{place}"),
            _ => format!(
                "{past}: {done}{place}. Skipped, and still listed: {skipped}. To see why, {verb} one by its id."
            ),
        })
    }

    /// The refusal of one says nothing of the others.
    fn act_on_named(&self, client: &Client, action: Action) -> Result<()> {
        if let [id] = &self.ids[..] {
            return self.act(client, action, id);
        }
        let (all, mut refused) = (self.ids.len(), 0);
        for (tried, id) in (1..).zip(&self.ids) {
            match self.act(client, action, id) {
                Err(error) if error.downcast_ref().is_some_and(concerns_one_failure) => {
                    eprintln!("{}", output::printable(&format!("{error:#}")));
                    refused += 1;
                }
                result => result
                    .with_context(|| format!("stopped, with the last {} of {all} not tried", all - tried))?,
            }
        }
        ensure!(refused == 0, "{refused} of {all} failures were refused, and the others done");
        Ok(())
    }

    fn act(&self, client: &Client, action: Action, id: &str) -> Result<()> {
        let (method, ending, done) = match action {
            Action::Retry if self.force => (Method::POST, "/retry?force=true", "Queued again:"),
            Action::Retry => (Method::POST, "/retry", "Queued again:"),
            Action::Dismiss if self.force => (Method::DELETE, "?force=true", "Dismissed"),
            Action::Dismiss => (Method::DELETE, "", "Dismissed"),
        };
        let request = Request::new(method, format!("/v1/spaces/{}/failures/{id}{ending}", self.space()?))
            .key(fresh_key());
        let reply = client.call(&request).with_context(|| id.to_owned())?;
        output::line(if self.connection.json { reply.text } else { format!("{done} {id}") })
    }

    fn list(&self, client: &Client) -> Result<()> {
        let (mut next, mut has_any) = (Some(0), false);
        while let Some(after) = next {
            let page = read_page(client, self.space()?, after)?;
            let mut rows = Vec::new();
            for text in &page.failures {
                let failure: Failure = serde_json::from_str(text.get())?;
                if self.program.as_ref().is_some_and(|it| **it != *failure.program)
                    || self.code.as_ref().is_some_and(|it| *it != failure.error.code)
                {
                    continue;
                }
                has_any = true;
                if self.connection.json { output::line(text)? } else { rows.push(row(failure)) }
            }
            output::table(rows)?;
            next = page.next;
        }
        if !has_any && !self.connection.json {
            let such = if self.program.is_some() || self.code.is_some() { "such " } else { "" };
            eprintln!("{} has no {such}failures", self.space()?);
        }
        Ok(())
    }
}

/// Gives those that succeed. A space that fails holds up no other, unless the token is at fault or no node answers.
fn side_by_side<'a, Job: Sync, T: Send>(
    client: &Client,
    label: &'static str,
    jobs: &'a [Job],
    space_of: impl Fn(&Job) -> &Name + Sync,
    work: impl Fn(&Client, &Job) -> Result<T> + Sync,
) -> Vec<(&'a Job, T)> {
    let bar = output::progress(label, Some(jobs.len()));
    let (begun, finished, has_stopped) =
        (AtomicUsize::new(0), Mutex::new(Vec::new()), AtomicBool::new(false));
    let take_jobs = |client: Client| {
        while let Some(job) = jobs.get(begun.fetch_add(1, Relaxed)).filter(|_| !has_stopped.load(Relaxed)) {
            match work(&client, job) {
                Ok(result) => finished.lock().push((job, result)),
                Err(error) => {
                    bar.suspend(|| {
                        eprintln!("{}: {}", space_of(job), output::printable(&format!("{error:#}")))
                    });
                    let is_general =
                        error.downcast_ref().is_none_or(|it: &Refusal| it.code == "unauthorized");
                    has_stopped.fetch_or(is_general, Relaxed);
                }
            }
            bar.inc(1);
        }
    };
    std::thread::scope(|threads| {
        for client in std::iter::repeat_n(client.clone(), SPACES_AT_ONCE) {
            threads.spawn(|| take_jobs(client));
        }
    });
    finished.into_inner()
}

/// The number of a space's last failure, or 0. It is found by halving, since all pages may be far too much to read.
fn last_listed(client: &Client, space: &Name) -> Result<u64> {
    let has_any_after = |number: u64| {
        let request =
            Request::new(Method::GET, format!("/v1/spaces/{space}/failures?limit=1&after={number}"));
        anyhow::Ok(!client.call(&request)?.parse::<Page>()?.failures.is_empty())
    };
    let (mut least, mut most) = (0, 0);
    while has_any_after(most)? {
        (least, most) = (most + 1, 2 * most + 1);
    }
    while least < most {
        let middle = least.midpoint(most);
        (least, most) = if has_any_after(middle)? { (middle + 1, most) } else { (least, middle) };
    }
    Ok(most)
}

fn concerns_one_failure(refusal: &Refusal) -> bool {
    !["unauthorized", "unavailable", "overloaded"].contains(&refusal.code.as_str())
}

fn read_page(client: &Client, space: &Name, after: u64) -> Result<Page> {
    client.call(&Request::new(Method::GET, format!("/v1/spaces/{space}/failures?after={after}")))?.parse()
}

fn row(failure: Failure) -> [String; 6] {
    let address = failure.address();
    let Cause { parent, user } = failure.cause;
    let cause = Vec::from_iter(
        parent.map(|id| format!("after {id}")).into_iter().chain(user.map(|user| format!("by {user}"))),
    );
    [
        failure.id,
        output::time(failure.failed_at),
        address,
        failure.error.code,
        failure.error.message,
        cause.join(", "),
    ]
}

impl Failure {
    fn address(&self) -> String {
        self.target.iter().chain([&self.program, &self.stream]).cloned().collect::<Vec<_>>().join("/")
    }
}

/// As an entry among logs, with its stack.
pub fn print_in_full(failure: &RawValue, as_json: bool) -> Result<()> {
    if as_json {
        return output::line(failure);
    }
    let failure: Failure = serde_json::from_str(failure.get())?;
    let text = output::indented(&format!("{}, event {}: {}", failure.address(), failure.id, failure.error));
    output::line(format!("{} failed {text}", output::time(failure.failed_at)))
}

/// The last page of a space's failures, which is where new ones appear.
#[derive(Default)]
pub struct Seen {
    after: u64,
    attempts: BTreeSet<(String, u32)>,
}

impl Seen {
    /// Visits those that are new since the last call.
    pub fn update(
        &mut self,
        client: &Client,
        space: &Name,
        visit: impl Fn(&RawValue) -> Result<()>,
    ) -> Result<()> {
        let earlier = std::mem::take(&mut self.attempts);
        loop {
            let page = read_page(client, space, self.after)?;
            for failure in &page.failures {
                let Failure { id, attempt, .. } = serde_json::from_str(failure.get())?;
                let attempt = (id, attempt);
                if !earlier.contains(&attempt) {
                    visit(failure)?;
                }
                self.attempts.insert(attempt);
            }
            let Some(next) = page.next else { return Ok(()) };
            *self = Self { after: next, ..Self::default() };
        }
    }
}
