//! Ending a rolling upgrade: raising the cluster's version, once every node supports the new one.
//!
//! Only reports that come after the question count, since a node may just have been stopped to be rolled back.

use tidewell_model::cluster::Answer;
use tidewell_model::storage::Txn;
use tidewell_model::version::{Build, Version};
use tidewell_model::{ApiError, ErrorCode, HashMap, Millis, Name, NodeId};

use super::Controller;
use crate::atlas::Entry;

const NAMES_SHOWN: usize = 10;

#[derive(Debug)]
struct Heard {
    at: Millis,
    build: Build,
    cluster_version: Version,
}

/// What each node has last told this controller of its versions.
#[derive(Debug, Default)]
pub(super) struct Builds {
    heard: HashMap<NodeId, Heard>,
    asked_at: Option<Millis>,
}

impl Builds {
    pub fn hear(&mut self, at: Millis, node: NodeId, build: Build, cluster_version: Version) {
        self.heard.insert(node, Heard { at, build, cluster_version });
    }

    pub fn of(&self, node: NodeId) -> Option<&Build> {
        self.heard.get(&node).map(|heard| &heard.build)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.heard.remove(&node);
    }
}

impl Controller {
    pub(super) fn finalize(&mut self, now: Millis, txn: &mut dyn Txn) -> Result<Answer, ApiError> {
        let asked_at = self.builds.asked_at.take().filter(|&at| self.roll.is_recent(now, at)).unwrap_or(now);
        let mut version = self.atlas.cluster_version();
        let is_ahead = |heard: &Heard| heard.build.versions.newest > version;
        if self.builds.heard.values().any(is_ahead) {
            self.check_all_can_leave(version)?;
            let awaited = self.names(|node, heard| {
                heard.is_none_or(|it| it.at <= asked_at) || self.roll.stopping_for(now, node).is_some()
            });
            if !awaited.is_empty() {
                self.builds.asked_at = Some(asked_at);
                return Ok(Answer::Finalizing { version, awaited });
            }
            version += 1;
            tracing::info!(version, "raising the cluster's version");
            self.store(txn, Entry::ClusterVersion(version));
        }
        let awaited = self.names(|node, heard| {
            heard.is_none_or(|it| it.cluster_version < version) && !self.roll.is_down(node)
        });
        Ok(Answer::Finalizing { version, awaited })
    }

    fn check_all_can_leave(&self, version: Version) -> Result<(), ApiError> {
        let down = self.names(|node, _| self.roll.is_down(node));
        let behind = self.names(|_, heard| heard.is_some_and(|it| it.build.versions.newest <= version));
        let (code, problem, names, remedy) = if !down.is_empty() {
            let remedy = "start each with the new release, or retire it with `tidewell cluster remove`";
            (ErrorCode::NodeNeeded, "are down", down, remedy)
        } else if !behind.is_empty() {
            (ErrorCode::Outdated, "support no later one", behind, "restart each with the new release")
        } else {
            return Ok(());
        };
        let shown = Vec::from_iter(names.iter().take(NAMES_SHOWN).map(Name::as_str)).join(", ");
        let more = if names.len() > NAMES_SHOWN { " and more" } else { "" };
        let message = format!(
            "the cluster keeps version {version}, since some nodes {problem} ({shown}{more}): {remedy}"
        );
        Err(ApiError::new(code, message))
    }

    fn names(&self, is_meant: impl Fn(NodeId, Option<&Heard>) -> bool) -> Vec<Name> {
        let nodes =
            self.atlas.nodes().filter(|(info, _)| is_meant(info.id(), self.builds.heard.get(&info.id())));
        let mut names = Vec::from_iter(nodes.map(|(info, _)| info.name.clone()));
        names.sort();
        names
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::cluster::{ClusterId, MapChange};
    use tidewell_model::storage::MemoryTables;
    use tidewell_model::version::Versions;

    use super::*;
    use crate::salvage::tests::store;

    struct Rig(Controller, MemoryTables);

    impl Rig {
        fn founded_at(version: Version) -> Self {
            let map =
                crate::genesis::lay_out(&["a", "b", "c"].map(store), Some(ClusterId::of_a_new_cluster(1)));
            Self::open(
                MemoryTables::default(),
                &MapChange { cluster_version: Some(version), ..map.change_since(0) },
            )
        }

        fn open(mut tables: MemoryTables, genesis: &MapChange) -> Self {
            Self(
                Controller::open(0, &mut tables, 2, genesis, None, Default::default()).unwrap().unwrap(),
                tables,
            )
        }

        fn hear(&mut self, now: Millis, names: &str, newest: Version, cluster_version: Version) {
            for name in names.split(' ') {
                let build = Build { release: "".into(), versions: Versions { oldest: 6, newest } };
                self.0.builds.hear(now, store(name).id(), build, cluster_version);
            }
        }

        fn ask(&mut self, now: Millis) -> String {
            match self.0.finalize(now, &mut self.1) {
                Ok(Answer::Finalizing { version, awaited }) => {
                    awaited.iter().fold(version.to_string(), |text, name| format!("{text} {name}"))
                }
                other => other.unwrap_err().message,
            }
        }
    }

    #[test]
    fn the_version_rises_once_all_support_it_and_is_final_once_all_have_it() {
        let mut rig = Rig::founded_at(6);
        rig.hear(1, "a b c", 6, 6);
        assert_eq!(rig.ask(2), "6");
        rig.hear(3, "a", 7, 6);
        assert!(rig.ask(4).contains("support no later one (b, c)"));
        rig.hear(5, "b c", 7, 6);
        assert_eq!(rig.ask(6), "6 a b c");
        rig.hear(7, "a b c", 7, 6);
        assert_eq!(rig.ask(8), "7 a b c");
        rig.hear(9, "a b", 7, 7);
        assert_eq!(rig.ask(10), "7 c");

        let mut next = Rig::open(rig.1, &MapChange::default());
        next.hear(1, "a b c", 7, 7);
        assert_eq!(next.ask(2), "7");
    }

    #[test]
    fn a_node_that_has_just_stopped_or_gone_back_keeps_the_version_down() {
        let mut rig = Rig::founded_at(6);
        rig.hear(1, "a b c", 7, 6);
        rig.ask(2);
        rig.hear(3, "a b", 7, 6);
        assert_eq!(rig.ask(4), "6 c");
        rig.hear(5, "c", 6, 6);
        assert!(rig.ask(6).contains("support no later one (c)"));
        rig.hear(7, "c", 7, 6);
        rig.0.roll.hear_of_silence(8, store("c").id(), None);
        assert!(rig.ask(9).contains("are down (c)"));
        assert_eq!(rig.0.atlas.cluster_version(), 6);
    }

    #[test]
    fn a_new_cluster_has_the_version_of_its_first_map() {
        assert_eq!(Rig::founded_at(6).0.atlas.cluster_version(), 6);
    }
}
