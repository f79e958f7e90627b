//! Running the operator's remedies: the node that is asked surveys the stores, and acts once on what they said.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use tidewell_model::cluster::{Answer, NodeInfo};
use tidewell_model::version::SEVENTH;
use tidewell_model::{ApiError, Millis, NodeId};

use super::{Member, MemberAction};
use crate::atlas::{Atlas, Delta};
use crate::fence::Ground;
use crate::pace::SMALL_CLUSTER;
use crate::protocol::{Holding, ToForeman, ToMember};
use crate::salvage::{Remedy, Salvage};

fn survey_of(store: NodeId, atlas: &Atlas) -> MemberAction {
    let survey =
        if atlas.cluster_version() >= SEVENTH { ToForeman::SurveyProposals } else { ToForeman::Survey };
    MemberAction::Send(store, survey.into())
}

impl Member {
    /// A question that is asked again joins the survey under way, and repeats its requests.
    pub(super) fn survey(&mut self, mut new: Salvage) {
        new.first_version = self.atlas.version();
        new.shown.insert(self.info.id());
        let mut salvage = match self.salvage.take() {
            Some(mut old) if old.is_same(&new) => {
                old.numbers.extend(new.numbers);
                old.lost.extend(new.lost);
                old
            }
            Some(old) if !new.displaces(&old) => old,
            _ => new,
        };
        salvage.hearsay.extend(self.whereabouts.callers().map(|info| (info.id(), info.clone())));
        let requests = salvage.to_ask(&self.atlas).map(|to| survey_of(to, &self.atlas));
        self.actions.extend(requests);
        let executors = self.atlas.nodes().filter(|(info, _)| !info.role.stores()).map(|(info, _)| info.id());
        for executor in Vec::from_iter(executors.take(SMALL_CLUSTER).filter(|it| !salvage.shown.contains(it)))
        {
            self.send(executor, ToMember::ShowMap { since: self.atlas.version() });
        }
        self.salvage = Some(salvage);
    }

    pub(super) fn surveyed(&mut self, store: NodeId, holdings: Vec<Holding>) {
        self.note_copies(store, &holdings);
        let Some(salvage) = &mut self.salvage else { return };
        let since = if self.info.role.stores() { self.atlas.version() } else { salvage.known_version() };
        salvage.hear(store, holdings);
        if !salvage.shown.contains(&store) {
            self.send(store, ToMember::ShowMap { since });
        }
    }

    /// An executor's map may be of a history that a restore has lost, so it only tells a survey whom else to ask.
    pub(super) fn shown_map(&mut self, node: NodeId, news: Option<Delta>) {
        self.survey_too(Vec::from_iter(news.iter().flat_map(Delta::stores).cloned()));
        let is_of_a_store = self.atlas.node(node).is_some_and(|info| info.role.stores())
            || self.salvage.as_ref().is_some_and(|salvage| salvage.has_holdings_of(node));
        self.salvage.iter_mut().for_each(|salvage| salvage.shown.extend([node]));
        if is_of_a_store && self.info.role.stores() {
            let version = news.as_ref().map_or(0, Delta::version);
            self.learn(news);
            self.note_map(node, version);
        } else if is_of_a_store && let Some((salvage, news)) = self.salvage.as_mut().zip(news) {
            salvage.map.apply(news);
        }
    }

    /// Adds those to the survey under way that it has not heard of.
    pub(super) fn survey_too(&mut self, stores: Vec<NodeInfo>) {
        let Some(salvage) = &mut self.salvage else { return };
        for info in stores {
            let store = info.id();
            let is_mapped = self.atlas.node(store).is_some() || self.atlas.is_retired(store);
            if !is_mapped && salvage.hearsay.insert(store, info.clone()).is_none() {
                self.actions.extend([MemberAction::Meet(info), survey_of(store, &self.atlas)]);
            }
        }
    }

    pub(super) fn conclude_salvage(&mut self, now: Millis) {
        let Some(mut salvage) = self.salvage.take_if(|salvage| salvage.is_over(now)) else { return };
        let map = &salvage.widest_map(&self.atlas);
        if let Err(error) = salvage.check_is_fresh(now).and_then(|()| salvage.check_names(map)) {
            return self.answer_all(&salvage, &Err(error));
        }
        let (mut heirs, mut resuming, mut given_up) = (Vec::new(), BTreeMap::new(), Vec::new());
        let groups = match &salvage.remedy {
            Remedy::Advise(code) => Err(salvage.explain_wait(map, *code)),
            Remedy::TakeOver => salvage.plan_take_over(map, &mut heirs),
            Remedy::Resume => salvage.plan_resumption(map, &mut resuming, &mut heirs),
            Remedy::GiveUp(shards) => {
                salvage.plan_giving_up(salvage.newest_map(&self.atlas), shards, &mut given_up)
            }
        };
        let revision = match salvage.revision_of(map, groups.as_deref().unwrap_or_default()) {
            Ok(revision) => revision,
            Err(error) => return self.answer_all(&salvage, &Err(error)),
        };
        let mut fenced = Vec::new();
        let goes_on = !heirs.is_empty() || !resuming.is_empty() || !given_up.is_empty();
        let excuses = goes_on || groups.is_ok() && salvage.ends_roll_call();
        if excuses || salvage.acts && salvage.is_unfinished(map) {
            let named = salvage.lost.iter().filter_map(|&node| map.node(node));
            fenced.extend(named.filter(|info| info.role.stores()).map(|info| info.name.clone()));
        }
        if excuses {
            for store in salvage.control_copies() {
                self.send(store, ToMember::Excuse(salvage.lost.clone()));
            }
        } else if let Ok(groups) = &groups {
            let last = salvage.last_holders(map, groups);
            self.record_as_lost(last, salvage.control_copies());
        }
        for (store, boot) in resuming {
            self.send(store, ToForeman::Resume { boot, without: salvage.lost.iter().copied().collect() });
        }
        for (store, group) in salvage.superseded_copies() {
            self.send(store, ToForeman::Superseded(group));
        }
        given_up.into_iter().for_each(|(controller, order)| self.send(controller, order));
        for (store, bequest) in heirs {
            self.send(store, ToForeman::TakeOver(bequest));
        }
        self.answer_all(&salvage, &groups.map(|groups| Answer::Stranded { groups, fenced, revision }));
    }

    /// No heir fences these stores, and their clocks would be waited for. This node may be an executor, which is not
    /// believed, so the `witnesses` do it.
    fn record_as_lost(&mut self, stores: BTreeSet<NodeId>, witnesses: Vec<NodeId>) {
        let unfenced = &stores - &self.atlas.fenced_stores().collect();
        if !unfenced.is_empty() {
            let (stamp, lost) =
                (self.rng.random(), Vec::from_iter(unfenced.into_iter().map(|it| (it, Ground::Nowhere))));
            for store in witnesses {
                self.send(
                    store,
                    ToMember::Fence { stamp, lost: lost.clone(), once_saved: ToForeman::Fenced(stamp) },
                );
            }
        }
    }

    fn answer_all(&mut self, salvage: &Salvage, answer: &Result<Answer, ApiError>) {
        let answers =
            salvage.numbers.iter().map(|&number| MemberAction::Answer { number, answer: answer.clone() });
        self.actions.extend(answers);
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::cluster::{ClusterId, ClusterMessage, Question};
    use tidewell_model::{ErrorCode, Message};

    use super::*;
    use crate::atlas::Atlas;
    use crate::fence::whole_store;
    use crate::protocol::Activity;
    use crate::salvage::tests::{copy_of, store};

    const OVER: Millis = 2_000;

    fn map() -> Atlas {
        crate::genesis::lay_out(&["a", "b", "c"].map(store), Some(ClusterId::of_a_new_cluster(1)))
    }

    fn recover() -> Question {
        Question::Recover { lost: vec![store("b").name, store("c").name], accepts_loss: true, revision: None }
    }

    /// It has been asked to go on without the others, and has heard of its own copy of each shard.
    fn surveying(boot: u64) -> Member {
        let mut member = Member::new(store("a"), 0, map(), true, boot);
        member.ask(0, 1, recover());
        member.surveyed(store("a").id(), map().routes().map(copy_of).collect());
        member.take_actions();
        member
    }

    /// By the question's number, how many stores are named as fenced.
    type Answers = Vec<(u64, Result<usize, ErrorCode>)>;

    /// With how many takeovers are ordered.
    fn conclusion(member: &mut Member, now: Millis) -> (Answers, usize) {
        member.tick(now, Activity::default);
        let (mut answers, mut takeovers) = (Vec::new(), 0);
        for action in member.take_actions() {
            match action {
                MemberAction::Answer { number, answer: Ok(Answer::Stranded { fenced, .. }) } => {
                    answers.push((number, Ok(fenced.len())));
                }
                MemberAction::Answer { number, answer } => {
                    answers.push((number, Err(answer.unwrap_err().code)))
                }
                MemberAction::Send(_, Message::Cluster(ClusterMessage::ToForeman(bytes))) => {
                    takeovers +=
                        usize::from(matches!(postcard::from_bytes(&bytes), Ok(ToForeman::TakeOver(_))));
                }
                _ => {}
            }
        }
        (answers, takeovers)
    }

    #[test]
    fn every_request_that_has_joined_a_survey_gets_its_answer() {
        let mut member = surveying(1);
        member.ask(OVER - 1, 2, recover());
        assert_eq!(conclusion(&mut member, OVER), (vec![(1, Ok(2)), (2, Ok(2))], 6));
    }

    #[test]
    fn neither_a_status_nor_its_dry_run_displaces_a_remedy() {
        let mut member = surveying(1);
        member.survey(Salvage::for_advice(1, 2, &Question::Status, vec![store("b").id()]));
        member.ask(
            2,
            3,
            Question::Resume { without: vec![store("b").name], is_attested: false, revision: None },
        );
        assert_eq!(conclusion(&mut member, OVER), (vec![(1, Ok(2))], 6));
    }

    #[test]
    fn an_order_does_nothing_in_a_later_outage_than_it_was_planned_for() {
        let asked = |accepts_loss, revision, change: fn(&mut Holding)| {
            let mut member = Member::new(store("a"), 0, map(), true, 1);
            let mut copies = Vec::from_iter(map().routes().map(copy_of));
            change(&mut copies[0]);
            member.ask(
                0,
                1,
                Question::Recover { lost: vec![store("b").name, store("c").name], accepts_loss, revision },
            );
            member.surveyed(store("a").id(), copies);
            member
        };
        let mut dry_run = asked(false, None, |_| {});
        dry_run.tick(OVER, Activity::default);
        let revision = dry_run.take_actions().into_iter().find_map(|action| match action {
            MemberAction::Answer { answer: Ok(Answer::Stranded { revision, .. }), .. } => Some(revision),
            _ => None,
        });
        assert_eq!(conclusion(&mut asked(true, revision, |_| {}), OVER), (vec![(1, Ok(2))], 6));
        let changes: [fn(&mut Holding); 3] =
            [|it| it.route.generation += 1, |it| it.route.term += 1, |it| it.boot += 1];
        for change in changes {
            let mut member = asked(true, revision, change);
            assert_eq!(conclusion(&mut member, OVER), (vec![(1, Err(ErrorCode::Outdated))], 0));
            assert!(member.atlas.fences.is_empty());
        }
    }

    #[test]
    fn a_node_that_has_stalled_does_not_act_on_its_old_survey() {
        assert_eq!(conclusion(&mut surveying(1), 2 * OVER - 1), (vec![(1, Ok(2))], 6));

        let (mut member, refusal) = (surveying(1), Err(ErrorCode::Unavailable));
        member.ask(2 * OVER, 2, recover());
        assert_eq!(conclusion(&mut member, 2 * OVER), (vec![(1, refusal), (2, refusal)], 0));
        assert!(member.atlas.fences.is_empty());
    }

    #[test]
    fn a_recovery_that_takes_nothing_over_fences_nobody() {
        let mut member = Member::new(store("a"), 0, map(), false, 1);
        member.ask(
            0,
            1,
            Question::Recover { lost: vec![store("c").name], accepts_loss: true, revision: None },
        );
        ["a", "b"].into_iter().for_each(|name| member.surveyed(store(name).id(), Vec::new()));
        assert_eq!(conclusion(&mut member, OVER), (vec![(1, Ok(0))], 0));
    }

    #[test]
    fn only_a_recovery_tells_a_store_that_its_copy_is_superseded() {
        let told = |question| {
            let (mut member, copy) =
                (Member::new(store("a"), 0, map(), true, 1), copy_of(map().route(1).unwrap()));
            member.ask(0, 1, question);
            member.surveyed(store("a").id(), vec![Holding { leads: true, ..copy.clone() }]);
            member.surveyed(store("b").id(), vec![Holding { is_recovering: true, ..copy }]);
            member.tick(OVER, Activity::default);
            let word = Message::from(ToForeman::Superseded(1));
            Vec::from_iter(member.take_actions().into_iter().filter_map(|action| match action {
                MemberAction::Send(to, message) if message == word => Some(to),
                _ => None,
            }))
        };
        assert_eq!(
            told(Question::Recover { lost: Vec::new(), accepts_loss: true, revision: None }),
            [store("b").id()]
        );
        assert_eq!(told(Question::Resume { without: Vec::new(), is_attested: true, revision: None }), []);
    }

    #[test]
    fn a_roll_call_does_without_a_named_store_only_until_that_is_let_in_again() {
        let does_without = |is_back: bool| {
            let mut member = Member::new(store("a"), 0, map(), true, 1);
            member.excused.extend(["a", "b", "c"].map(|name| (store(name).id(), 0)));
            if is_back {
                member
                    .shown(store("b").id(), &Member::new(store("b"), 0, Atlas::default(), false, 2).badge());
            }
            member.call_roll(1);
            member.roll_call.is_none()
        };
        assert!(does_without(false) && !does_without(true));
    }

    /// The first recovery's node is cut off before it has told anyone, so the operator runs another.
    #[test]
    fn a_fence_that_spreads_late_stops_no_store_that_has_since_started_empty() {
        let [cut_off, mut heir] = [1, 2].map(|boot| {
            let mut member = surveying(boot);
            conclusion(&mut member, OVER);
            member
        });
        heir.make_fences(1, &Vec::from_iter(whole_store().into_iter().map(|it| (store("b").id(), it))));
        let (cut_off, second) = (cut_off.badge(), heir.badge());
        let mut emptied = Member::new(store("b"), 0, Atlas::default(), false, 3);
        emptied.shown(store("a").id(), &second);
        emptied.learn(map().news_for(0));
        emptied.shown(store("a").id(), &second);
        emptied.note_held(whole_store());
        assert!(emptied.has_map() && !emptied.is_fenced());

        emptied.shown(NodeId(9), &cut_off);
        assert!(!emptied.is_fenced(), "the emptied store is fenced again");
    }
}
