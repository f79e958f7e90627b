//! A lane's leaders, as its executor calls them in the middle of a stint.

use std::cell::{Cell, OnceCell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::feed::Feed;
use tidewell_model::load::Versioned;
use tidewell_model::message::CallId;
use tidewell_model::near::{IfQuick, NearLeader, Snapshot, Standpoint};
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::View;
use tidewell_model::wave::Wave;
use tidewell_model::{DocId, Message, Name, NodeId};
use tidewell_store::Action;

use super::disk_waits::DiskWaits;
use super::leaders::Leaders;

pub type Tap = Box<dyn Fn(&Message)>;

pub(super) struct NearLeaders<S> {
    /// They never call the executor, so they are never borrowed twice.
    pub leaders: RefCell<Leaders<S>>,
    pub disk_waits: RefCell<DiskWaits>,
    pub if_quick: IfQuick,
    pub time_loading: Cell<Duration>,
    pub tap: OnceCell<Tap>,
}

impl<S: View> NearLeaders<S> {
    /// A call may first wait for the disk.
    pub fn receive(&self, from: NodeId, message: Message) {
        let mut leaders = self.leaders.borrow_mut();
        let message = self.disk_waits.borrow_mut().offer(leaders.now(), (from, message), |space, request| {
            leaders.has_rows_for(&self.if_quick, space, request)
        });
        message.into_iter().for_each(|message| leaders.receive(from, message));
    }

    pub fn end_disk_waits(&self) {
        let (mut leaders, mut waits) = (self.leaders.borrow_mut(), self.disk_waits.borrow_mut());
        let due = waits
            .take_due(leaders.now(), |space, request| leaders.has_rows_for(&self.if_quick, space, request));
        leaders.count_disk_waits(std::mem::take(&mut waits.count));
        due.into_iter().for_each(|(from, call)| leaders.receive(from, call));
    }

    /// Those of other spaces stay, since more may yet arrive for them.
    pub fn take_feeds(&self, me: NodeId, space: &Name, feeds: &mut Vec<Feed>) {
        if let Some(actions) = self.leaders.borrow_mut().immediate_of(space) {
            self.move_feeds(actions, feeds, |to, feed| to == me && feed.space == *space);
        }
    }

    fn move_feeds(&self, from: &mut Vec<Action>, into: &mut Vec<Feed>, pick: impl Fn(NodeId, &Feed) -> bool) {
        let is_picked =
            |it: &mut Action| matches!(it, Action::Send(to, Message::Feed(feed)) if pick(*to, feed));
        for action in from.extract_if(.., is_picked) {
            let Action::Send(_, message) = action else { continue };
            self.tap.get().inspect(|tap| tap(&message));
            let Message::Feed(feed) = message else { continue };
            into.push(feed);
        }
    }
}

impl<S: View + Send + Sync + 'static> NearLeader for NearLeaders<S> {
    fn load(&self, at: Standpoint<'_>, id: &DocId) -> Option<Option<Versioned>> {
        let mut found = None;
        let took = (self.if_quick)(&mut || found = self.leaders.borrow_mut().load_at_once(at, id));
        self.time_loading.update(|time| time + took);
        found
    }

    fn time_loading(&self) -> Duration {
        self.time_loading.get()
    }

    fn snapshot(&self, at: Standpoint<'_>) -> Option<Arc<dyn Snapshot>> {
        self.leaders.borrow_mut().snapshot(at)
    }

    fn judge(&self, id: CallId, space: &Name, wave: &Arc<Wave>, feeds: &mut Vec<Feed>) -> Option<Response> {
        let now = self.leaders.borrow().now();
        let has_rows =
            || self.leaders.borrow_mut().has_rows_for(&self.if_quick, space, &Request::Wave(wave.clone()));
        if self.disk_waits.borrow_mut().lacks_rows(now, has_rows) {
            return None;
        }
        if let Some(tap) = self.tap.get() {
            tap(&Message::Call {
                id,
                space: space.clone(),
                request: Request::Wave(wave.clone()),
                issued: None,
            });
        }
        let mut leaders = self.leaders.borrow_mut();
        let (answer, actions) = leaders.judge_at_once(id, space, wave)?;
        self.move_feeds(actions, feeds, |_, feed| {
            feed.space == *space && feed.epoch == wave.epoch && !feed.nudge
        });
        let result = answer?;
        self.tap.get().inspect(|tap| tap(&Message::Reply { id, result: result.clone() }));
        result.ok()
    }
}
