//! First values whose holder has left the record of writes to the store.

use tidewell_model::hops::Hops;
use tidewell_model::wave::{DerivedUpdate, GraphNode, Input, Verdict, Wave};

use crate::shorthand::*;
use crate::world::*;

#[test]
fn a_first_value_is_judged_by_the_writes_that_its_state_holds() {
    let cases = [("never", Some(0)), ("earlier", Some(1)), ("with it", Some(1)), ("unseen", None)];
    for (when, events) in cases {
        let world = &mut World::new(Mode::Warm);
        world.ok("a", deploy("p", code("source", &["d"], &["@p/d"])));
        let first_values = vec![(id("@p/d"), world.status("a").seq)];
        world.commit_wave("a", |wave| {
            let (id, node) =
                (id("@p/d"), Some(GraphNode { inputs: vec![Input::Doc(id("in"))], stale: true }));
            wave.derived.push(DerivedUpdate::Set {
                id,
                value: None,
                node,
                hops: Hops::NONE,
                is_initial: false,
            });
            (wave.needs_notes, wave.stale_count) = (true, 1);
        });
        world.put("a", if when == "earlier" { "in" } else { "other" }, "1");
        world.pass(600);
        let handled = vec![handled(world.post("a").seq, vec![])];
        let writes = vec![write(if when == "with it" { "in" } else { "other" }, "1")];
        let wave =
            Wave { derived: vec![derived("@p/d", "1")], first_values, handled, writes, ..world.wave("a") };
        world.put("a", if when == "unseen" { "in" } else { "other" }, "1");
        let verdict = world.judge("a", wave);
        assert_eq!(verdict, events.map_or(Verdict::Conflict, |_| Verdict::Committed), "{when}");
        assert_eq!(world.pending("a").len(), events.unwrap_or(1), "{when}");
    }
}
