//! How far a change of the cluster's secret has got, and what the operator may do next.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidewell_model::Text;
use tidewell_model::cluster::ClusterStatus;

const NAMES_SHOWN: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum State {
    /// All nodes have the same secret, and nothing is stored under another.
    One,
    /// All nodes have the same two, and either opens all that is stored.
    Both,
    Mixed,
    /// Some nodes cannot link.
    Apart,
    Waiting,
}

#[derive(Serialize)]
pub struct Progress {
    state: State,
    message: String,
}

pub fn progress(status: &ClusterStatus) -> Progress {
    let nodes = status.nodes.iter().map(|node| (&*node.info.name, &*node.secrets));
    let (state, message) = judge(nodes, status.spaces_to_reencrypt);
    Progress { state, message }
}

fn judge<'a>(
    nodes: impl Iterator<Item = (&'a str, &'a [Text])>,
    to_reencrypt: Option<u64>,
) -> (State, String) {
    let mut holders = BTreeMap::<&[Text], Vec<&str>>::new();
    nodes.for_each(|(name, secrets)| holders.entry(secrets).or_default().push(name));
    let silent = holders.remove(&[][..]);
    let sets = BTreeSet::from_iter(holders.keys().map(|secrets| BTreeSet::from_iter(*secrets)));
    if sets.len() > 1 {
        let show =
            |(secrets, names): (&&[Text], &Vec<_>)| format!("{} on {}", secrets.join(" and "), list(names));
        let who = Vec::from_iter(holders.iter().map(show)).join("; ");
        if sets.iter().any(|one| sets.iter().any(|other| one.is_disjoint(other))) {
            let remedy =
                "Restart them with the new one as --secret-file and the former as --accept-secret-file";
            return (State::Apart, format!("Some nodes share no secret, and cannot link: {who}. {remedy}."));
        }
        return (State::Mixed, format!("The nodes' secrets differ: {who}. Finish this round of restarts."));
    }
    let wait = |reason| (State::Waiting, reason);
    match (silent, to_reencrypt, holders.into_keys().next().unwrap_or_default()) {
        (Some(names), ..) => wait(format!(
            "No secret is reported by {}. If a node runs with a wrong one, its /readyz says so.",
            list(&names)
        )),
        (_, None, _) => wait("Some shards have yet to report which secret they need.".into()),
        (_, Some(1..), _) => wait(
            "Stores are checking or encrypting programs' secrets. If this lasts, see whether their logs ask for \
             --old-secret-file."
                .into(),
        ),
        (.., [own, accepted]) => (
            State::Both,
            format!(
                "Every node has the secrets {own} and {accepted}. Tokens of either hold, and it is safe to withdraw one."
            ),
        ),
        (.., own) => (State::One, format!("Every node has the secret {}, and accepts no other.", own.join(""))),
    }
}

fn list(names: &[&str]) -> String {
    match names.split_at_checked(NAMES_SHOWN) {
        Some((shown, rest @ [_, ..])) => format!("{} and {} more", shown.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a secret.
    fn verdict(nodes: [&str; 3], to_reencrypt: Option<u64>) -> (State, String) {
        let secrets = nodes.map(|node| Vec::from_iter(node.chars().map(|id| Text::from(id.to_string()))));
        judge(["x", "y", "z"].into_iter().zip(secrets.iter().map(Vec::as_slice)), to_reencrypt)
    }

    #[test]
    fn a_step_is_over_only_when_every_node_and_every_shard_has_said_so() {
        for (nodes, to_reencrypt, state, words) in [
            (["a", "a", "a"], Some(0), State::One, "the secret a,"),
            (["ba", "a", "a"], Some(0), State::Mixed, "a on y, z; b and a on x."),
            (["ba", "ba", ""], Some(0), State::Waiting, "reported by z."),
            (["ba", "ba", "ba"], None, State::Waiting, "yet to report"),
            (["ba", "ba", "ba"], Some(1), State::Waiting, "encrypting"),
            (["ba", "ba", "ca"], Some(0), State::Mixed, "c and a on z"),
            (["ba", "ba", "ba"], Some(0), State::Both, "b and a"),
            (["b", "ba", "a"], Some(0), State::Apart, "--accept-secret-file"),
            (["b", "b", "ba"], Some(0), State::Mixed, "b and a on z"),
            (["b", "b", ""], Some(0), State::Waiting, "reported by z."),
            (["b", "b", "b"], Some(2), State::Waiting, "--old-secret-file"),
        ] {
            let found = verdict(nodes, to_reencrypt);
            assert!(found.0 == state && found.1.contains(words), "{nodes:?}: {found:?}");
        }
    }
}
