//! Cold handlers whose first runs are away on other threads.

use super::*;

const PROGRAMS: u64 = 20;
const PAGES: u64 = 30;

/// Sums its own pages, and then runs `more`.
fn source(more: &str) -> String {
    format!(
        "export default {{ on: {{ sum(ctx, n) {{
           const ids = Array.from({{ length: {PAGES} }}, (_, page) => `${{n}}/${{page}}`);
           let sum = ctx.getMany(ids).reduce((a, b) => a + b);
           {more};
           return sum;
         }} }} }};"
    )
}

fn program(number: u64) -> Name {
    Name::new(&format!("p{number}")).unwrap()
}

struct Burst {
    store: Store,
    space: Name,
    sandbox: Sandbox,
}

impl Burst {
    /// Each program has one event, and each page holds 1. The runs that have left are still away.
    fn of(more: &str) -> Self {
        let ((mut store, [space]), sandbox) = (store_and_spaces(), sandbox());
        let writes = (0..PROGRAMS * PAGES)
            .map(|it| (DocId::new(&format!("{}/{}", it / PAGES, it % PAGES)).unwrap(), Some(Json::of(&1))));
        let Request::Commit(commit) = write() else { unreachable!() };
        store.call(&space, Request::Commit(Commit { writes: writes.collect(), ..commit })).unwrap();
        let mut burst = Self { store, space, sandbox };
        burst.deploy(more);
        burst.store.run();
        burst.store.calls(&burst.space, (0..PROGRAMS).map(post));
        burst.store.serve(100);
        assert!(burst.store.errands.len() > 1, "few runs are away");
        burst
    }

    fn deploy(&mut self, more: &str) {
        let deploys = (0..PROGRAMS).map(|number| {
            let mut deploy = deploy_of(&self.sandbox, &source(more));
            let Request::Deploy { program: name, .. } = &mut deploy else { unreachable!() };
            *name = program(number);
            deploy
        });
        self.store.calls(&self.space, deploys);
    }

    /// The results, in rising order.
    fn finish(&mut self) -> Vec<u64> {
        let mut runner = Timeless::of(&self.sandbox);
        for _ in 0..10 {
            self.store.run_errands(&mut runner);
            self.store.serve(100);
        }
        self.store.sent.retain(|(to, _)| *to == GATEWAY);
        let result = |reply| {
            let Ok(Response::Event(status)) = reply else { return None };
            Some(serde_json::from_slice(status.finished.unwrap().0.unwrap().as_bytes()).unwrap())
        };
        let mut results = Vec::from_iter(self.store.replies().into_iter().filter_map(result));
        results.sort();
        results
    }
}

fn post(number: u64) -> Request {
    Request::Post {
        cause: Default::default(),
        program: program(number),
        stream: Name::new("sum").unwrap(),
        payload: Json::of(&number),
        user: "ann".into(),
        key: None,
        wait: 60_000,
    }
}

impl Store {
    fn calls(&mut self, space: &Name, requests: impl Iterator<Item = Request>) {
        let calls = (0..).zip(requests).map(|(number, request)| {
            let id = CallId { boot: 1, lane: 0, number };
            LaneInput::Message(GATEWAY, Message::Call { id, space: space.clone(), request, issued: None })
        });
        let beat = Message::Beat(Beat { boot: 1, busy_permille: 0, queue_wait: 0, draining: false });
        self.round(0, [LaneInput::Message(store_id(), beat)].into_iter().chain(calls));
    }
}

fn all(result: u64) -> Vec<u64> {
    vec![result; PROGRAMS as usize]
}

#[test]
fn a_scouts_writes_commit_and_its_documents_stay_in_the_cache() {
    let mut burst = Burst::of("ctx.set(`${n}/0`, ctx.get(`${n}/0`) + 1); sum += 100 * ctx.get(`${n}/0`)");
    assert_eq!(burst.finish(), all(PAGES + 200));

    burst.store.is_engine_quick.set(false);
    burst.store.calls(&burst.space, (0..PROGRAMS).map(post));
    burst.store.pass(100);
    assert_eq!((burst.store.errands.len(), burst.store.loads.len()), (0, 0));
    assert_eq!(burst.finish(), all(PAGES + 1 + 300));
}

#[test]
fn a_client_writes_a_document_that_the_lane_has_never_heard_of_while_its_reader_is_away() {
    let mut burst = Burst::of("sum += ctx.get('cold')");
    burst.store.send(&burst.space, write_of("cold", Some(Json::of(&500))));
    burst.store.serve(100);
    assert_eq!(burst.finish(), all(PAGES + 500));
}

#[test]
fn scouts_that_all_change_one_document_take_effect_one_after_another() {
    let mut burst = Burst::of("sum = ctx.get('cold') + 1; ctx.set('cold', sum)");
    assert_eq!(burst.finish(), Vec::from_iter(11..11 + PROGRAMS));
}

#[test]
fn a_run_that_was_away_during_a_deploy_runs_the_new_code() {
    let mut burst = Burst::of("");
    burst.deploy("sum *= 2");
    burst.store.serve(100);
    assert_eq!(burst.finish(), all(2 * PAGES));
}

#[test]
fn a_scout_leaves_a_listing_to_the_lane() {
    assert_eq!(Burst::of("sum += ctx.list(`${n}/`).length").finish(), all(2 * PAGES));
}

#[test]
fn a_scout_leaves_rows_that_are_only_on_the_disk_to_the_readers() {
    let mut burst = Burst::of("");
    burst.store.is_engine_quick.set(false);
    burst.store.run_errands(&mut Timeless::of(&burst.sandbox));
    assert!(!burst.store.loads.is_empty());
    assert_eq!(burst.finish(), all(PAGES));
}
