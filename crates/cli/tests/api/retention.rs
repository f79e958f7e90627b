//! Keys expire, on real disks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{COUNTER, Space, options};

#[test]
fn a_key_is_forgotten_after_the_retention_and_no_sooner() {
    let cluster = LocalCluster::start(Options { executors: 1, ..options("--retention 3s") }).unwrap();
    let space = Space::on(Arc::new(cluster), "forgetful");
    space.deploy("p", COUNTER);
    let post =
        || space.send_with("POST programs/p/streams/add?wait=90", &[("idempotency-key", "k")], "1").is(200);
    let (began, first) = (Instant::now(), post());
    while post()["id"] == first["id"] {
        assert!(began.elapsed() < Duration::from_secs(120), "the key is never forgotten");
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(began.elapsed() >= Duration::from_secs(3));
    assert_eq!(space.run("add", 0), 2);
}
