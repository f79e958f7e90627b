//! A target for `cargo bolero`. Under `cargo test` it gets a second of random inputs.

use tidewell_model::request::Request;

use crate::shorthand::*;
use crate::world::*;

/// Any requests that decode, to a space that has a little of everything. None may panic, break the feed
/// or leave the space unable to answer.
#[test]
fn requests() {
    bolero::check!().for_each(|mut input| {
        let mut world = World::new(Mode::Warm);
        world.ok("a", deploy("p", code("source", &["d"], &["x"])));
        world.put("a", "x", "1");
        world.emit("a", vec![send("a", letter("p", "1")), send_later("2", 20, Some("k"))]);
        world.post("a");
        while let Ok((request, rest)) = postcard::take_from_bytes::<Request>(input) {
            input = rest;
            world.send("a", request);
            world.pass(10);
        }
        world.reopen();
        world.status("a");
    });
}
