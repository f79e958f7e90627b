//! Keeping the map: fetching its changes, announcing them and saving it.
//!
//! A store may have come back with an old map or none, and any node may hand it an old one. So it takes its
//! map for current only once that has reached the version which the controller named in answer to this start.

use tidewell_model::cluster::{MapChange, Role};
use tidewell_model::{Millis, NodeId};

use super::{Member, MemberAction};
use crate::atlas::{Delta, GENESIS_VERSION};
use crate::protocol::ToMember;

const FETCH_INTERVAL: Millis = 500;
/// A large map is saved at most this often.
const SAVE_INTERVAL: Millis = 10_000;

impl Member {
    pub(super) fn fetch(&mut self, now: Millis, from: NodeId) {
        self.fetch_at = now + FETCH_INTERVAL;
        self.send(from, ToMember::Fetch { since: self.atlas.version() });
    }

    /// An executor may have outlived a restore of the stores. An emptied store would take its map of the lost history
    /// for the newest, and the groups would wait for generations that no copy has.
    pub(super) fn keeps_map_from(&self, asker: NodeId) -> bool {
        !self.info.role.stores() && self.atlas.node(asker).is_some_and(|node| node.role.stores())
    }

    pub(super) fn learn(&mut self, news: Option<Delta>) {
        let known = self.atlas.version();
        // A node that had no map may have asked nodes of two clusters for one.
        let settled = self.settled_cluster();
        let is_ours =
            |news: &Delta| settled.zip(news.cluster()).is_none_or(|(ours, it)| ours.agrees_with(it));
        if !news.filter(is_ours).is_some_and(|news| self.atlas.apply(news)) {
            return;
        }
        let badge = self.badge();
        self.atlas.fences.retain(|fence| badge.is_within(fence));
        self.show_badge();
        // A founder must never forget that it has founded a cluster.
        if known <= GENESIS_VERSION || self.is_small() {
            self.save();
        }
        self.announce(known);
    }

    pub(super) fn announce(&mut self, since: u64) {
        let me = self.info.id();
        if self.atlas.is_retired(me) {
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
        let is_current = self.current_version.is_some_and(|current| version >= current);
        if !self.info.role.stores() || !is_current || self.vouched_version == version {
            return;
        }
        if self.vouched_version == 0 && self.saved_version < version {
            self.save();
        }
        if self.saved_version == version {
            self.vouched_version = version;
            self.actions
                .push(MemberAction::Map(MapChange { is_current_and_saved: true, ..MapChange::default() }));
        }
    }

    fn save(&mut self) {
        self.saved_version = self.atlas.version();
        self.actions.push(MemberAction::Save);
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::BootId;
    use tidewell_model::cluster::NodeInfo;

    use super::*;
    use crate::atlas::{Atlas, Entry};
    use crate::protocol::Activity;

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

    #[test]
    fn an_executor_gives_its_map_to_no_emptied_store() {
        let info = |name: &str, role| {
            let (name, machine) = (name.parse().unwrap(), "m".into());
            NodeInfo { name, role, machine, zone: None, address: "".into(), url: "".into() }
        };
        let store = info("store-1", Role::Store);
        for role in [Role::Executor, Role::Both] {
            let atlas = crate::genesis::lay_out(std::slice::from_ref(&store), None);
            let mut member = Member::new(info("other", role), 1, atlas, false, BOOT);
            member.take_actions();
            member.receive(0, store.id(), &postcard::to_stdvec(&ToMember::Fetch { since: 0 }).unwrap());
            assert_eq!(member.take_actions().is_empty(), role == Role::Executor);
        }
    }

    #[test]
    fn a_map_is_current_only_at_the_version_that_the_controller_named_to_this_start() {
        let (name, machine) = ("store-1".parse().unwrap(), "m".into());
        let info =
            NodeInfo { name, role: Role::Store, machine, zone: None, address: "".into(), url: "".into() };
        let mut member = Member::new(info, 1, Atlas::default(), false, BOOT);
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
