//! Asking the nodes for the steps that follow from an event. Each answer has a bound, and a chain has none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewell_model::event::EventId;
use tidewell_model::trace::{MOST_STEPS, Noted, Offspring, Search};
use tidewell_model::traffic::Topic;
use tidewell_model::version::SEVENTH;
use tidewell_model::{ApiError, Millis, NodeId};
use tokio::time::Instant;

use super::MOST_HOPS;
use crate::Gateway;
use crate::api::traffic::survey;

/// How far the clocks of a chain's nodes may be apart.
const LEEWAY: Millis = 1_000;
/// Each round finds at least one more generation of hops.
const TIME_FOR_ROUNDS: Duration = Duration::from_secs(2);

pub struct Found {
    pub steps: Vec<Noted>,
    pub is_cut_short: bool,
    pub missed: Vec<NodeId>,
}

/// The whole chain if it is small. Else what came from the event's time on, and if that is still too much, only its offspring.
pub async fn following(gateway: &Gateway, root: &EventId, id: &EventId) -> Result<Found, ApiError> {
    let search = |only, since| ask(gateway, Topic::Steps(Search { root: root.clone(), only, since }.into()));
    let mut found = search(None, 0).await?;
    if found.is_cut_short && root != id {
        let own = search(Some(id.clone()), 0).await?.steps;
        found = search(None, own.iter().map(|it| it.at.saturating_sub(LEEWAY)).min().unwrap_or(0)).await?;
    }
    let began = Instant::now();
    while found.is_cut_short && gateway.backend.version() >= SEVENTH && began.elapsed() < TIME_FOR_ROUNDS {
        let of = with_descendants(id, &found.steps);
        if of.len() > MOST_HOPS {
            break;
        }
        found =
            ask(gateway, Topic::Offspring(Offspring { root: root.clone(), of: of.clone() }.into())).await?;
        if found.is_cut_short {
            break;
        }
        found.is_cut_short = found.steps.iter().any(|noted| !of.contains(&noted.step.id));
    }
    Ok(found)
}

async fn ask(gateway: &Gateway, topic: Topic) -> Result<Found, ApiError> {
    let findings = survey(gateway, topic, None).await?.findings;
    let missed = [findings.traffic.silent, findings.traffic.unasked].concat();
    Ok(Found { is_cut_short: findings.steps.len() > MOST_STEPS, steps: findings.steps, missed })
}

fn with_descendants(id: &EventId, steps: &[Noted]) -> BTreeSet<EventId> {
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for Noted { step, .. } in steps {
        children.entry(step.cause().parent().cloned()).or_default().push(&step.id);
    }
    let (mut all, mut left) = (BTreeSet::new(), vec![id]);
    while let Some(id) = left.pop() {
        left.extend(children.remove(&Some(id.clone())).unwrap_or_default());
        all.insert(id.clone());
    }
    all
}
