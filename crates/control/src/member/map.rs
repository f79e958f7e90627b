//! Keeping the map: fetching its changes, announcing them and saving it.
//!
//! A store may have come back with an old map or none, and any node may hand it an old one. So it takes its
//! map for current only once that has reached the version which the controller named in answer to this start.

use tidewell_model::cluster::{MapChange, Role};
use tidewell_model::{Millis, NodeId};

use super::{Member, MemberAction};
use crate::atlas::{Delta, Entry, GENESIS_VERSION};
use crate::protocol::ToMember;
use crate::tree::may_serve;
use crate::{VERSIONS, why_unsupported};

const FETCH_INTERVAL: Millis = 500;
/// A large map is saved at most this often.
const SAVE_INTERVAL: Millis = 10_000;

impl Member {
    pub(super) fn fetch(&mut self, now: Millis, from: NodeId) {
        self.fetch_at = now + FETCH_INTERVAL;
        self.send(from, ToMember::Fetch { since: self.atlas.version(), role: self.info.role });
    }

    pub(super) fn give_map(&mut self, asker: NodeId, since: u64, role: Role) {
        if may_serve(self.info.role, role) {
            self.send(asker, ToMember::News(self.atlas.news_for(since)));
        } else if let Some(store) = self.stand_in(asker, role) {
            self.send(asker, ToMember::Referral(store));
        }
    }

    /// A store keeps what it has: after a lost majority, its map may know of splits that the controller's does not.
    pub(super) fn digest_to_check(&self) -> Option<u64> {
        (!self.info.role.stores()).then(|| self.atlas.digest())
    }

    pub(super) fn learn(&mut self, news: Option<Delta>) {
        let (known, cluster_version) = (self.atlas.version(), self.atlas.cluster_version());
        // A node that had no map may have asked nodes of two clusters for one.
        let settled = self.settled_cluster();
        let is_ours =
            |news: &Delta| settled.zip(news.cluster()).is_none_or(|(ours, it)| ours.agrees_with(it));
        let Some(news) = news.filter(is_ours) else { return };
        if self.info.role.stores() {
            self.hear_of_fences(&news.fences());
        }
        if self.atlas.is_contradicted(self.info.id(), &news) {
            return self.actions.push(MemberAction::Forked);
        }
        let begins_era = news.entries.iter().any(|it| it.0 > known && matches!(it.1, Entry::Era(_)));
        let retires = news.entries.iter().any(|it| it.0 > known && matches!(it.1, Entry::Retired(_)));
        let settles = news.entries.iter().any(|it| it.0 > known && matches!(it.1, Entry::Settings(_)));
        let replaces =
            !self.info.role.stores() && known > GENESIS_VERSION && news.since == 0 && news.version() >= known;
        if !(if replaces { self.atlas.replace(news) } else { self.atlas.apply(news) }) {
            return;
        }
        if self.stop_if_unsupported() {
            return;
        }
        let badge = self.badge();
        self.atlas.fences.retain(|fence| badge.is_within(fence));
        self.show_badge();
        // A founder must never forget that it has founded a cluster, and the folder's label must precede a version's rows.
        let is_urgent =
            known <= GENESIS_VERSION || cluster_version != self.atlas.cluster_version() || retires || settles;
        if is_urgent || self.is_small() {
            self.save();
        }
        // An executor may have outlived a restore.
        self.announce(if replaces || begins_era && !self.info.role.stores() { 0 } else { known });
    }

    /// Says whether it does. Such a map is neither saved nor used.
    pub(super) fn stop_if_unsupported(&mut self) -> bool {
        let version = self.atlas.cluster_version();
        let must_stop = version > VERSIONS.newest;
        self.actions.extend(must_stop.then(|| MemberAction::Stop(why_unsupported(version))));
        must_stop
    }

    pub(super) fn announce(&mut self, since: u64) {
        let me = self.info.id();
        if self.is_retired() && !self.info.role.stores() {
            return self.actions.push(MemberAction::Retired);
        }
        self.actions.push(MemberAction::Map(self.atlas.change_since(since)));
        if self.info.role == Role::Executor && self.atlas.is_draining(me) {
            self.actions.push(MemberAction::Drain);
        }
    }

    pub(super) fn save_if_due(&mut self, now: Millis) {
        if self.saved_version < self.atlas.version() && now >= self.save_at {
            self.save_at = now + SAVE_INTERVAL;
            self.save();
        }
    }

    /// The first current map is saved at once, because the store's readiness waits for it.
    pub(super) fn vouch_for_map(&mut self) {
        let version = self.atlas.version();
        if !self.has_current_map() || self.vouched_version == version {
            return;
        }
        let was_newcomer = std::mem::take(&mut self.atlas.is_newcomer);
        if was_newcomer || self.vouched_version == 0 && self.saved_version < version {
            self.save();
        }
        if self.saved_version == version {
            self.vouched_version = version;
            self.show_badge();
            self.actions
                .push(MemberAction::Map(MapChange { is_current_and_saved: true, ..MapChange::default() }));
        }
    }

    pub(super) fn has_current_map(&self) -> bool {
        self.info.role.stores() && self.current_version.is_some_and(|current| self.atlas.version() >= current)
    }

    pub(super) fn save(&mut self) {
        self.saved_version = self.atlas.version();
        self.actions.push(MemberAction::Save);
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::cluster::{ClusterMessage, NodeInfo};
    use tidewell_model::{BootId, Message};

    use super::*;
    use crate::atlas::Atlas;
    use crate::protocol::{Activity, NodeReport, ShardReport, Stamp, Tidings};

    const BOOT: BootId = 7;

    /// Whether the member then saves its map, and whether it calls it current after that.
    fn take_in(member: &mut Member, message: &ToMember) -> (bool, bool) {
        member.receive(0, NodeId(1), &postcard::to_stdvec(message).unwrap());
        member.tick(0, Activity::default);
        let actions = member.take_actions();
        let saved_at = actions.iter().position(|action| matches!(action, MemberAction::Save));
        let vouches =
            |action: &MemberAction| matches!(action, MemberAction::Map(it) if it.is_current_and_saved);
        assert!(!actions[..saved_at.unwrap_or(0)].iter().any(vouches));
        (saved_at.is_some(), actions.iter().any(vouches))
    }

    fn info(name: &str, role: Role) -> NodeInfo {
        let (name, machine) = (name.parse().unwrap(), "m".into());
        NodeInfo { name, role, machine, zone: None, address: "".into(), url: "".into() }
    }

    fn sent(member: &mut Member) -> Vec<ToMember> {
        let message = |action| match action {
            MemberAction::Send(_, Message::Cluster(ClusterMessage::ToMember(bytes))) => {
                postcard::from_bytes(&bytes).ok()
            }
            _ => None,
        };
        member.take_actions().into_iter().filter_map(message).collect()
    }

    #[test]
    fn an_executor_gives_its_map_to_no_store_and_refers_it_to_another() {
        let stores = ["store-1", "store-2"].map(|name| info(name, Role::Store));
        let requests = [ToMember::Fetch { since: 0, role: Role::Store }, ToMember::Hello(Role::Both)];
        for role in [Role::Executor, Role::Both] {
            let atlas = crate::genesis::lay_out(&stores, None);
            let mut member = Member::new(info("other", role), 1, atlas, false, BOOT);
            for request in &requests {
                member.receive(0, stores[0].id(), &postcard::to_stdvec(request).unwrap());
                match (role, &sent(&mut member)[..]) {
                    (Role::Executor, [ToMember::Referral(other)]) => assert_eq!(*other, stores[1]),
                    (Role::Both, [ToMember::News(Some(_))]) => {}
                    other => panic!("{other:?}"),
                }
            }
        }
    }

    #[test]
    fn an_executor_that_bears_witness_passes_on_neither_its_map_nor_a_stores_groups() {
        let (store, executor) = (info("store-1", Role::Store), info("other", Role::Executor));
        let atlas = crate::genesis::lay_out(std::slice::from_ref(&store), None);
        let led = vec![ShardReport::new(atlas.routes().next().unwrap().clone())];
        let mut member = Member::new(executor, 1, atlas, false, BOOT);
        member.take_actions();
        let (stamp, activity) = (Stamp { boot: 1, beat: 1 }, Activity { led, ..Activity::default() });
        let (from, relays) = (store.id(), Vec::new());
        let report = NodeReport {
            info: store,
            stamp,
            relays,
            cluster: None,
            is_first: true,
            map_version: 0,
            build: crate::versions::own_build(),
            cluster_version: VERSIONS.oldest,
            activity,
        };
        let tidings = Tidings { map_version: 0, map_digest: None, reports: vec![report], silent: Vec::new() };
        member.relay(0, from, stamp, false, tidings);

        assert!(matches!(sent(&mut member)[..], [ToMember::Relayed { news: None, .. }]));
        assert_eq!(member.uplink.reports[&from].activity.led, []);
    }

    #[test]
    fn a_map_of_a_later_version_stops_the_node_before_it_is_saved_or_used() {
        let (store, id) =
            (info("store-1", Role::Store), tidewell_model::cluster::ClusterId::of_a_new_cluster(1));
        let mut atlas = crate::genesis::lay_out(std::slice::from_ref(&store), Some(id));
        let mut running = Member::new(store.clone(), 1, atlas.clone(), false, BOOT);
        running.take_actions();
        atlas.insert(2, Entry::ClusterVersion(VERSIONS.newest + 1));
        running.learn(atlas.news_for(1));
        for mut member in [running, Member::new(store, 1, atlas, true, BOOT)] {
            assert!(
                matches!(&member.take_actions()[..], [MemberAction::Stop(why)] if why.contains("finalized"))
            );
        }
    }

    /// A second restore of the same snapshots reaches no later generation than the first did.
    #[test]
    fn an_executor_takes_all_routes_anew_when_an_era_begins() {
        let atlas = crate::genesis::lay_out(&[info("store-1", Role::Store)], None);
        let shards = atlas.routes().count();
        let mut member = Member::new(info("executor", Role::Executor), 1, atlas, false, BOOT);
        let mut replaced_by = |version, entry| {
            member.take_actions();
            member.learn(Some(Delta { since: version - 1, entries: vec![(version, entry)] }));
            member.take_actions().into_iter().find_map(|action| match action {
                MemberAction::Map(change) if change.replaces_routes => Some(change.routes.len()),
                _ => None,
            })
        };
        assert_eq!(replaced_by(2, Entry::ControlGeneration(1)), None);
        assert_eq!(replaced_by(3, Entry::Era(Default::default())), Some(shards));
    }

    #[test]
    fn a_map_is_current_only_at_the_version_that_the_controller_named_to_this_start() {
        let mut member = Member::new(info("store-1", Role::Store), 1, Atlas::default(), false, BOOT);
        let news = |version| {
            ToMember::News(Some(Delta {
                since: 0,
                entries: vec![(version, Entry::Control(vec![NodeId(1)]))],
            }))
        };
        let heard = |boot, map_version| ToMember::Admitted { boot, map_version };

        assert_eq!(take_in(&mut member, &news(5)), (true, false));
        assert_eq!(take_in(&mut member, &heard(BOOT - 1, 5)), (false, false));
        assert_eq!(take_in(&mut member, &heard(BOOT, 9)), (false, false));
        assert_eq!(take_in(&mut member, &news(8)), (true, false));
        assert_eq!(take_in(&mut member, &news(9)), (true, true));
    }
}
