//! Events whose holder is on their leader's lane.

mod pool;
mod requests;
mod scouts;
mod slow_disk;
mod timeless;

use tidewell_model::event::Outcome;
use tidewell_model::request::{InjectedFault, LoadFault};
use tidewell_model::{ApiError, ErrorCode, EventErrorCode, Seq};
use tidewell_node::cores::delegation::Report;
use tidewell_replica::FULL_ENTRY_BYTES;
use tidewell_sandbox::Sandbox;
use tidewell_store::Action;

pub use self::timeless::Timeless;
use super::*;

const SOURCE: &str = r#"
import { program } from "tidewell";
export default program({
  on: {
    add(ctx, id) {
      const count = (ctx.get(id) ?? 0) + 1;
      ctx.set(id, count);
      if (id === "timed") ctx.send("p/add", "late", { delayMs: 3_600_000, key: "reminder" });
      return count;
    },
  },
});"#;

fn sandbox() -> Sandbox {
    Sandbox::new(tidewell_sandbox::Config::new([7; 32], LANES)).unwrap()
}

fn deploy_of(sandbox: &Sandbox, source: &str) -> Request {
    let mut deploy = deploy("p", Manifest::default());
    let Request::Deploy { code, .. } = &mut deploy else { unreachable!() };
    *code = Some(CodeRef::New(sandbox.compile(source).unwrap().into()));
    deploy
}

/// Spaces of the first lane, each leased there, and with a document `cold` that its holder has never read.
fn store_and_spaces<const N: usize>() -> (Store, [Name; N]) {
    store_and_spaces_with(PENDING_BYTES)
}

fn store_and_spaces_with<const N: usize>(pending_bytes: usize) -> (Store, [Name; N]) {
    let sandbox = sandbox();
    let config = |lane: LaneId| tidewell_executor::Config::new(1, lane.index as u16);
    let mut store =
        Store::with(pending_bytes, |lane| Some(Executor::new(config(lane), Timeless::of(&sandbox))));
    let names = (0..).map(|number| Name::new(&format!("s{number}")).unwrap());
    let mut names = names.filter(|name| LaneId::of(name.space_hash(), LANES).index == 0);
    let (spaces, deploy) = ([(); N].map(|()| names.next().unwrap()), deploy_of(&sandbox, SOURCE));
    for request in [deploy, write_of("cold", Some(Json::of(&10)))] {
        for part in spaces.chunks(1_000) {
            let calls = (0..).zip(part).map(|(number, space)| {
                let (id, space, request) =
                    (CallId { boot: 1, lane: 0, number }, space.clone(), request.clone());
                LaneInput::Message(GATEWAY, Message::Call { id, space, request, issued: None })
            });
            store.round(0, calls);
            assert_eq!(store.run().iter().flatten().count(), part.len());
        }
    }
    let (machine, (address, url)) = ("machine".into(), Default::default());
    let nodes = vec![NodeInfo { name: store_name(), role: Role::Both, machine, zone: None, address, url }];
    store.round(
        0,
        [LaneInput::Map(MapChange { nodes, routes: vec![route()], ..MapChange::default() }.into())],
    );
    for part in spaces.chunks(1_000) {
        store.post_all(&Vec::from_iter(part.iter().map(|space| (space, "warm", 0))));
        store.answer_loads();
        assert_eq!(store.run().iter().filter(|it| matches!(it, Ok(Response::Event(_)))).count(), part.len());
    }
    (store, spaces)
}

impl Store {
    fn post_all(&mut self, posts: &[(&Name, &str, u64)]) {
        self.now.mono += 1_000;
        self.post_now(posts);
    }

    /// In one round. Each is a space, a document, and how long to wait.
    fn post_now(&mut self, posts: &[(&Name, &str, u64)]) {
        let beat = Message::Beat(Beat { boot: 1, busy_permille: 0, queue_wait: 0, draining: false });
        let calls = (0..).zip(posts).map(|(number, &(space, doc, wait))| {
            let (program, stream) = (Name::new("p").unwrap(), Name::new("add").unwrap());
            let request = Request::Post {
                cause: Default::default(),
                program,
                stream,
                payload: Json::of(&doc),
                user: "ann".into(),
                key: None,
                wait,
            };
            let id = CallId { boot: 1, lane: 0, number };
            LaneInput::Message(GATEWAY, Message::Call { id, space: space.clone(), request, issued: None })
        });
        self.round(0, [LaneInput::Message(store_id(), beat)].into_iter().chain(calls));
    }

    fn answer_loads(&mut self) {
        while let Some((view, job)) = self.loads.pop() {
            let served = tidewell_store::serve(job, &view, self.now);
            assert!(
                matches!(served.message, Message::Reply { result: Ok(_), .. }),
                "it sees all that was fed"
            );
            self.round(0, [LaneInput::Message(store_id(), served.message)]);
        }
    }

    fn run_errands(&mut self, runner: &mut Timeless) {
        let if_quick = if_quick(&self.is_engine_quick);
        let done = Vec::from_iter(self.errands.drain(..).map(|it| it.run(runner, &if_quick)));
        self.round(0, done.into_iter().map(|it| LaneInput::Errand(it.into())));
    }

    /// As `pass`, while the first lane gets its loads and what the store sends to itself.
    fn serve(&mut self, time: Millis) {
        for _ in 0..time / 10 {
            self.answer_loads();
            self.pass(10);
            let own = Vec::from_iter(self.sent.extract_if(.., |(to, _)| *to == store_id()));
            own.into_iter().for_each(|(from, message)| {
                self.lanes[0].take_in(self.now, [LaneInput::Message(from, message)].into_iter())
            });
        }
    }

    fn outcomes(&mut self) -> Vec<Option<(Outcome, Seq)>> {
        let outcome = |reply| match reply {
            Ok(Response::Event(status)) => status.finished,
            other => panic!("{other:?}"),
        };
        self.run().into_iter().map(outcome).collect()
    }
}

#[test]
fn all_that_a_round_brings_a_space_shares_one_wave_despite_a_miss_and_is_answered_only_once_it_is_synced() {
    let (mut store, [a, b]) = store_and_spaces();
    store.has_stuck_disk = true;
    store.post_all(&[(&a, "cold", 9_000), (&b, "cold", 9_000), (&a, "cold", 9_000)]);
    assert_eq!((store.outcomes().len(), store.loads.len()), (0, 0));
    store.has_stuck_disk = false;
    let (outcomes, seqs): (Vec<_>, Vec<_>) = store.outcomes().into_iter().flatten().unzip();
    assert_eq!(outcomes, [11, 12, 11].map(|count| Ok(Json::of(&count))));
    assert_eq!(seqs[0], seqs[1]);
}

#[test]
fn a_slow_engine_parks_the_run_and_holds_back_neither_its_acceptance_nor_another_space() {
    let (mut store, [a, b]) = store_and_spaces();
    store.is_engine_quick.set(false);
    store.post_all(&[(&a, "cold", 0), (&a, "cold", 9_000), (&b, "warm", 9_000)]);
    let mut results = |answers_loads: bool| {
        answers_loads.then(|| store.answer_loads());
        Vec::from_iter(store.outcomes().into_iter().map(|it| Some(it?.0.unwrap())))
    };
    assert_eq!(results(false), [None, Some(Json::of(&2))]);
    assert_eq!(results(true), [Some(Json::of(&12))]);
}

#[test]
fn a_round_that_has_no_time_left_still_runs_the_events_that_it_accepts_or_whose_loads_it_brings() {
    let (mut store, spaces) = store_and_spaces::<60>();
    store.steps_per_round = 0;
    let before = store.runs(0);
    store.post_all(&Vec::from_iter(spaces.iter().map(|space| (space, "warm", 0))));
    // The kernel may interrupt a few.
    assert!(store.runs(0) - before > 45);
    store.run();

    store.is_engine_quick.set(false);
    store.post_all(&Vec::from_iter(spaces.iter().map(|space| (space, "cold", 0))));
    let served = store.loads.drain(..).map(|(view, job)| tidewell_store::serve(job, &view, store.now));
    let answers = Vec::from_iter(served.map(|it| LaneInput::Message(store_id(), it.message)));
    let before = store.runs(0);
    store.round(0, answers);
    assert!(store.runs(0) - before > 45);
}

#[test]
fn an_injected_fault_is_met_although_the_engine_is_quick() {
    let (mut store, [a, _]) = store_and_spaces();
    let fault = InjectedFault::Load { prefix: "cold".into(), mode: LoadFault::Fail };
    store.call(&a, Request::InjectFault(fault)).unwrap();
    store.post_all(&[(&a, "cold", 9_000)]);
    store.answer_loads();
    let [Some((Err(error), _))] = &store.outcomes()[..] else { panic!("it has not failed") };
    assert_eq!(error.code, EventErrorCode::LoadFailed);
}

#[test]
fn a_wave_that_was_answered_with_an_error_is_sent_again_by_its_timer_and_commits_once() {
    let (mut store, [a, _]) = store_and_spaces();
    store.post_all(&[(&a, "timed", 9_000)]);
    assert_eq!(store.outcomes().len(), 1);
    let snapshot = store.engine.snapshot();
    for (table, key) in snapshot.tables().0.keys().filter(|(_, key)| key.ends_with(b"reminder")) {
        store.engine.fail_reads(*table, key.clone());
    }
    // A write brings the lane a new snapshot.
    store.call(&a, write()).unwrap();
    store.post_all(&[(&a, "timed", 9_000)]);
    assert_eq!(store.outcomes(), []);
    // The holder tries a supposed leader elsewhere, which is too busy.
    let elsewhere = Route { term: 99, leader: Some(GATEWAY), replicas: vec![GATEWAY], ..route() };
    store.round(0, [LaneInput::Map(MapChange { routes: vec![elsewhere], ..MapChange::default() }.into())]);
    store.now.mono += 1_000;
    store.round(0, None);
    let wave = store.sent.iter().find_map(|(_, message)| match message {
        Message::Call { id, request: Request::Wave(_), .. } => Some(*id),
        _ => None,
    });
    let result = Err(ApiError::new(ErrorCode::Overloaded, "busy").into());
    store.round(0, [LaneInput::Message(GATEWAY, Message::Reply { id: wave.unwrap(), result })]);
    store.engine.mend();
    store.send(&a, write());
    let finished = |reply| if let Ok(Response::Event(status)) = reply { status.finished } else { None };
    let results = Vec::from_iter(store.run().into_iter().filter_map(finished).map(|(outcome, _)| outcome));
    assert_eq!(results, [Ok(Json::of(&2))]);
}

#[test]
fn a_layer_that_fills_up_within_an_open_edit_holds_each_event_that_it_confirms() {
    const PAYLOAD: &str = "what was posted";
    let (mut store, name) = (Store::with(2 * FULL_ENTRY_BYTES, |_| None), || Name::new("a").unwrap());
    store.call(&name(), deploy("a", Manifest { streams: vec![name()], ..Manifest::default() })).unwrap();
    // The rows of the posts' keys fill the rest.
    let filler = Json::of(&"x".repeat((FULL_ENTRY_BYTES - 2_000) / 4));
    let writes = ["w", "x", "y", "z"].map(|id| write_of(id, Some(filler.clone())));
    let posts = (0..90).map(|number| {
        let (payload, key) = (Json::of(&PAYLOAD), Some(format!("key-{number}").into()));
        Request::Post {
            program: name(),
            stream: name(),
            payload,
            user: "ann".into(),
            key,
            wait: 0,
            cause: Default::default(),
        }
    });
    let mut calls = (0..).zip(writes.into_iter().chain(posts)).map(|(number, request)| {
        let id = CallId { boot: 1, lane: 0, number };
        LaneInput::Message(GATEWAY, Message::Call { id, space: name(), request, issued: None })
    });
    let lane = &mut store.lanes[LaneId::of(name().space_hash(), LANES).index];
    // All of these rounds end before the tick.
    let mut reports = [1, 1, 1, 1, 90].into_iter().flat_map(|count| {
        let mut steps = 0..100;
        lane.take_in(store.now, calls.by_ref().take(count));
        lane.work(store.now, || false, |_| steps.next().is_some());
        lane.end_round(Duration::ZERO, false).reports
    });
    let Some(Report::Proposal(layer)) = reports.find(|it| matches!(it, Report::Proposal(_))) else {
        panic!("no layer has filled up")
    };
    let confirms = |action: &&Action| {
        matches!(action, Action::Send(_, Message::Reply { result: Ok(Response::Event(_)), .. }))
    };
    let confirmed = layer.held.iter().filter(confirms).count();
    assert!((1..90).contains(&confirmed), "the layer ends among the posts, not after {confirmed}");
    assert_eq!(format!("{:?}", layer.rows).matches(PAYLOAD).count(), confirmed);
}

#[test]
fn a_split_ends_no_lease_and_the_posts_that_meet_it_wait_and_then_load_nothing() {
    let (mut store, mut spaces) = store_and_spaces::<6>();
    spaces.sort_by_key(Name::space_hash);
    let epochs = |store: &mut Store| {
        spaces.iter().for_each(|space| store.send(space, Request::Status));
        let lease = |reply| match reply {
            Ok(Response::Status(status)) => Some((status.executor.unwrap(), status.epoch)),
            _ => None,
        };
        <[_; 6]>::try_from(Vec::from_iter(store.run().into_iter().filter_map(lease))).unwrap()
    };
    let before = epochs(&mut store);
    store.sync_time = 20;
    store.host.replicas().split(SHARD, spaces[3].space_hash(), 2).unwrap();
    store.pass(10);
    store.post_now(&spaces.each_ref().map(|space| (space, "warm", 9_000)));
    store.pass(200);
    store.sent.retain(|(to, _)| *to == GATEWAY);
    let outcome = |reply| {
        if let Ok(Response::Event(status)) = reply { status.finished.unwrap().0 } else { panic!("{reply:?}") }
    };
    let outcomes = Vec::from_iter(store.replies().into_iter().map(outcome));
    assert_eq!((outcomes, store.loads.len()), (vec![Ok(Json::of(&2)); 6], 0));
    assert_eq!((epochs(&mut store), store.host.readings().shards.len()), (before, 2));
}

#[test]
fn a_lane_that_misses_a_split_loses_its_last_writes_and_both_halves_start_cold() {
    let (mut store, mut spaces) = store_and_spaces::<2>();
    spaces.sort_by_key(Name::space_hash);
    store.host.replicas().split(SHARD, spaces[1].space_hash(), 2).unwrap();
    let mut late = Vec::new();
    for _ in 0..40 {
        store.now.mono += 10;
        store.host.set_time(Duration::from_millis(store.now.mono), Duration::ZERO);
        let work = store.host.flush().unwrap();
        for batch in work.log {
            store.unsynced.push((batch.token, store.now.mono));
            store.log.write(batch);
        }
        late.extend(work.news);
    }
    store.post_now(&spaces.each_ref().map(|space| (space, "warm", 0)));
    late.into_iter().for_each(|(lane, news)| store.round(lane, Some(LaneInput::News(news))));
    assert_eq!(store.run(), [Err(Refusal::Unsure), Err(Refusal::Unsure)]);
    store.post_now(&spaces.each_ref().map(|space| (space, "warm", 9_000)));
    store.serve(500);
    assert_eq!(
        Vec::from_iter(store.outcomes().into_iter().map(|it| it.unwrap().0)),
        vec![Ok(Json::of(&2)); 2]
    );
}
