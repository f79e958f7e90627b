//! Watched queries whose runs are away on other threads.

use tidewell_model::request::QueryCall;
use tidewell_model::subscription::{Order, SubscriptionId};

use super::*;

const WATCHES: usize = 120;

impl Store {
    fn watch_many(&mut self, space: &Name) {
        let Ok(Response::AskExecutor(holder)) = self.call(space, Request::FindHolder) else { panic!() };
        let [program, name] = ["p", "q"].map(|name| Name::new(name).unwrap());
        let call = QueryCall { program, name, args: Json::NULL, user: "ann".into() };
        let order = Order {
            space: space.clone(),
            holder,
            subscription: SubscriptionId { boot: 1, number: 1 },
            number: 0,
            received: 0,
            asked: (0..WATCHES as u64)
                .map(|n| (n, QueryCall { args: Json::of(&n), ..call.clone() }))
                .collect(),
            ended: Vec::new(),
        };
        let id = CallId { boot: 1, lane: 0, number: 0 };
        self.round(0, [LaneInput::Message(GATEWAY, Message::Order { id, order: order.into() })]);
    }

    /// The last that each watch has been sent.
    fn results(&self) -> Vec<Json> {
        let mut shown = vec![Json::NULL; WATCHES];
        for (_, message) in &self.sent {
            let Message::Results(push) = message else { continue };
            for (result, watches) in &push.results {
                watches.iter().for_each(|&it| shown[it as usize] = result.outcome.clone().unwrap().unwrap());
            }
        }
        shown
    }
}

#[test]
fn a_result_that_was_away_during_a_deploy_is_followed_by_that_of_the_new_code() {
    let ((mut store, [space]), sandbox) = (store_and_spaces(), sandbox());
    let [old, new] = [1, 2].map(|it| {
        deploy_of(&sandbox, &format!("export default {{ query: {{ q: (ctx) => {it} * ctx.get('cold') }} }};"))
    });
    store.call(&space, old).unwrap();
    store.watch_many(&space);
    store.serve(500);
    store.send(&space, write_of("cold", Some(Json::of(&7))));
    store.serve(200);
    assert!(!store.errands.is_empty(), "no run is away");

    store.send(&space, new);
    let mut runner = Timeless::of(&sandbox);
    for _ in 0..20 {
        store.serve(50);
        store.run_errands(&mut runner);
    }
    assert_eq!(store.results(), vec![Json::of(&14); WATCHES]);
}
