//! What programs have used, in one space or in all.

use std::borrow::Cow;
use std::str::FromStr;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tidewell_model::load::Page;
use tidewell_model::request::{Request, Response};
use tidewell_model::roster::Filter;
use tidewell_model::usage::{By, Counts, HOUR, Line, Question};
use tidewell_model::{ApiError, Name, Tenant, UnixMs};

use super::spaces::survey_all;
use super::{Answer, Scope, ok};
use crate::Gateway;
use crate::auth::{Claims, Right};
use crate::calls::wrong_response;
use crate::http::{bad_request, page_limit, parse_param, query_params};

const SPACES_IN_A_PAGE: u32 = 1_000;
const ASKED_AT_ONCE: usize = 32;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Shown {
    space: Name,
    tenant: Tenant,
    #[serde(skip_serializing_if = "Option::is_none")]
    program: Option<Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hour: Option<UnixMs>,
    runs: u64,
    failed: u64,
    queries: u64,
    failed_queries: u64,
    cpu_ms: f64,
    requests: u64,
    bytes_written: u64,
}

#[derive(Default, Serialize)]
struct ShownPage {
    usage: Vec<Shown>,
    next: Option<String>,
}

impl ShownPage {
    /// True if the page ends within this space.
    fn add(&mut self, space: &Name, response: Response, limit: u32) -> Result<bool, ApiError> {
        let Response::Usage(Page { mut items, more }) = response else { return Err(wrong_response()) };
        let room = limit as usize - self.usage.len();
        let is_cut = more || items.len() > room;
        items.truncate(room);
        if let Some((Line { hour, tenant, program }, _)) = items.last() {
            let hour = hour.map(|hour| hour.to_string()).unwrap_or_default();
            self.next = Some(format!("{space}~{hour}~{tenant}~{}", program.as_deref().unwrap_or_default()));
        }
        self.usage.extend(items.into_iter().map(|(Line { hour, tenant, program }, counts)| {
            let Counts { runs, failed, queries, failed_queries, cpu_micros, requests, bytes_written } =
                counts;
            let (space, hour, cpu_ms) =
                (space.clone(), hour.map(|hour| hour * HOUR), cpu_micros as f64 / 1e3);
            Shown {
                space,
                tenant,
                program,
                hour,
                runs,
                failed,
                queries,
                failed_queries,
                cpu_ms,
                requests,
                bytes_written,
            }
        }));
        Ok(is_cut)
    }
}

/// A space, and its last line so far unless all of it has been read.
struct Cursor(Name, Option<Line>);

impl FromStr for Cursor {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        fn part<T: FromStr>(text: &str) -> Result<Option<T>, ()> {
            (!text.is_empty()).then(|| text.parse().map_err(drop)).transpose()
        }
        let (space, line) = match text.split('~').collect::<Vec<_>>()[..] {
            [space] => (space, None),
            [space, hour, tenant, program] => (
                space,
                Some(Line { hour: part(hour)?, tenant: part(tenant)?.ok_or(())?, program: part(program)? }),
            ),
            _ => return Err(()),
        };
        Ok(Self(part(space)?.ok_or(())?, line))
    }
}

/// Also gives the space that the question's `after` is in.
fn question(
    [from, to, program, by, after, limit]: [Option<Cow<'_, str>>; 6],
) -> Result<(Question, Option<Name>), ApiError> {
    // Both are rounded alike, so periods that meet share no hour.
    let hour = |name, time, default| {
        parse_param(name, time, "milliseconds since 1970")
            .map(|time: Option<UnixMs>| time.unwrap_or(default) / HOUR)
    };
    let by = match by.as_deref() {
        None | Some("hour") => By::Hour,
        Some("program") => By::Program,
        Some("space") => By::Space,
        Some(_) => return Err(bad_request("`by` must be `hour`, `program` or `space`")),
    };
    let cursor = parse_param("after", after, "the `next` of an earlier page")?;
    let (space, after) = cursor.map(|Cursor(space, line)| (space, line)).unzip();
    let question = Question {
        hours: hour("from", from, 0)?..hour("to", to, UnixMs::MAX)?,
        programs: program.unwrap_or_default().into(),
        by,
        with_former_tenants: false,
        after: after.flatten(),
        limit: page_limit(limit)?,
    };
    Ok((question, space))
}

pub async fn of_space(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let (question, _) =
        question(query_params(scope.query, ["from", "to", "programPrefix", "by", "after", "limit"])?)?;
    let (mut page, limit) = (ShownPage::default(), question.limit);
    if !page.add(&scope.space, scope.ask(Request::Usage(question.into())).await?, limit)? {
        page.next = None;
    }
    Ok(ok(&page))
}

pub async fn of_all(gateway: &Gateway, claims: &Claims, query: &str) -> Answer {
    claims.require_admin()?;
    let [prefix, rest @ ..] =
        query_params(query, ["prefix", "from", "to", "programPrefix", "by", "after", "limit"])?;
    let (mut question, after) = question(rest)?;
    let resumed = after.clone().zip(question.after.take()).map(|(space, line)| (space, Some(line)));
    let filter = Filter {
        prefix: prefix.unwrap_or_default().into(),
        after,
        only_failing: false,
        with_usage: true,
        by_attention: false,
        limit: SPACES_IN_A_PAGE,
    };
    let mut spaces = survey_all(&gateway.calls, &filter).await?;
    let has_more = spaces.len() > SPACES_IN_A_PAGE as usize;
    spaces.truncate(SPACES_IN_A_PAGE as usize);
    let next = spaces.last().filter(|_| has_more).map(|last| last.name.to_string());
    let spaces =
        Vec::from_iter(resumed.into_iter().chain(spaces.into_iter().map(|space| (space.name, None))));
    let ask = |(space, after): (Name, Option<Line>)| {
        let request =
            Request::Usage(Question { after, with_former_tenants: true, ..question.clone() }.into());
        async move { gateway.calls.ask(&space, request).await.map(|response| (space, response)) }
    };
    let (mut answers, mut page) =
        (stream::iter(spaces).map(ask).buffered(ASKED_AT_ONCE), ShownPage::default());
    while let Some((space, response)) = answers.try_next().await? {
        if page.add(&space, response, question.limit)? {
            return Ok(ok(&page));
        }
    }
    Ok(ok(&ShownPage { next, ..page }))
}
