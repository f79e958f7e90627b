//! Rows that are only on the disk.

use std::fs::{self, File};
use std::os::fd::AsRawFd;

use serde_json::json;
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{COUNTER, Space, eventually, options};
use crate::watches::metric;

const KEYS: usize = 100;

fn files_of_rows(space: &Space) -> Vec<File> {
    let paths = fs::read_dir(space.cluster.nodes[0].data.join("state")).unwrap().map(|it| it.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "sst")).flat_map(File::open).collect()
}

#[test]
fn a_post_whose_key_is_only_on_the_disk_waits_beside_its_lane_and_is_still_known_as_a_repeat() {
    // The usual temporary folder may be in memory.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let options =
        Options { stores: 1, dir: Some(dir.path().into()), ..options("--allow-faults --memory 64MiB") };
    let space = Space::once_ready(LocalCluster::start(options).unwrap(), "old");
    space.deploy("p", COUNTER);
    let post = |space: &Space, key: usize| {
        let headers = [("idempotency-key", &*format!("order-{key}"))];
        space.send_with("POST programs/p/streams/add?wait=90", &headers, "1").is(200)
    };
    let answers = Vec::from_iter((0..KEYS).map(|key| post(&space, key)));
    // These put each key into a block of its own.
    for _ in 0..50 {
        space.send("POST /v1/faults", json!({ "kind": "age", "space": "old", "events": 2_000 })).is(200);
    }
    (0..400).for_each(|number| _ = space.put(&format!("filler/{number}"), json!("x".repeat(100_000))));
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "old");

    for (key, first) in answers.iter().enumerate() {
        for file in files_of_rows(&space) {
            // SAFETY: It takes no pointer.
            assert_eq!(unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) }, 0);
        }
        assert_eq!(post(&space, key), *first);
    }
    assert_eq!(space.run("add", 0), KEYS);
    let waits = || metric(&space, 0, "tidewell_store_disk_waits_total");
    eventually("most repeats to have waited", || (waits() > KEYS as u64 / 4).then_some(()));
}
