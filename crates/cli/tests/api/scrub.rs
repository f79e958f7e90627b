//! Damage to files that nothing reads.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde_json::json;
use tidewell_lab::local::{LocalCluster, Options};
use tidewell_model::Name;

use crate::support::{Space, eventually, options};
use crate::watches::metric;

const FINDINGS: &str = "tidewell_scrub_findings_total";
const FOLDERS: &str = "tidewell_store_corrupt_folders";
const DOCS: usize = 240;

fn scrubbed(options: Options) -> Space {
    let mut cluster = LocalCluster::start(options).unwrap();
    cluster.kill_all().unwrap();
    cluster.nodes.iter_mut().for_each(|node| node.command.push("--scrub-every=1s".into()));
    cluster.restart_killed().unwrap();
    Space::once_ready(cluster, "cold")
}

fn value(number: usize) -> String {
    json!(format!("<{number:03}>").repeat(20_000)).to_string()
}

/// Enough to leave the write buffers.
fn filled(options: Options) -> Space {
    let space = scrubbed(options);
    (0..DOCS).for_each(|number| _ = space.put(&format!("docs/{number:03}"), value(number)));
    space
}

/// Flips a bit of the first `text` in a file of this kind, at `offset` from its start.
fn damage(folder: &Path, extension: &str, text: &str, offset: usize) -> PathBuf {
    eventually("a file with the text", || {
        let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|it| it == extension)).find(|path| {
            let bytes = fs::read(path).unwrap_or_default();
            let Some(at) = bytes.windows(text.len()).position(|it| it == text.as_bytes()) else {
                return false;
            };
            // A compaction may have deleted it since.
            let Ok(file) = File::options().write(true).open(path) else { return false };
            file.write_all_at(&[bytes[at + offset] ^ 1], (at + offset) as u64).unwrap();
            file.sync_all().is_ok() && path.exists()
        })
    })
}

fn wait_for_passes(space: &Space, node: usize, count: u64) {
    let passes = || metric(space, node, "tidewell_scrub_passes_total");
    let before = passes();
    eventually("the scrub's passes", || (passes() >= before + count).then_some(()));
}

fn log_of(space: &Space, node: usize) -> String {
    fs::read_to_string(space.cluster.log_path(&space.cluster.nodes[node].name)).unwrap()
}

fn wait_until_whole(space: &Space, node: usize) {
    wait_for_passes(space, node, 2);
    eventually("the repair to end", || {
        let is_whole = space.get("/v1/cluster").is(200)["underReplicated"] == 0;
        (is_whole && metric(space, node, "tidewell_store_damaged_copies") == 0).then_some(())
    });
}

#[test]
fn the_same_cold_document_goes_bad_on_every_disk_in_turn_and_is_not_lost() {
    let mut space = filled(options("--memory 128MiB"));
    // The rows of a small space bring on no compaction, which would meet the damage by itself.
    let small = |space: &Space| Space::on(space.cluster.clone(), "small");
    // The bad one is in the middle, since a compaction may take a file's first block from the cache.
    // A new copy compresses its rows if it can.
    let noise = || String::from_iter((0..100_000).map(|_| rand::random_range('0'..='Z')));
    let set = BTreeMap::from_iter((995..1004).map(|id| (id % 995, format!("<{id}><{id}>{}", noise()))));
    small(&space).send("POST commit", json!({ "set": set })).is(200);
    (0..DOCS).for_each(|number| _ = space.put(&format!("more/{number:03}"), value(500 + number)));
    for (node, text) in [(0, "<007><007>"), (1, "<007><007>"), (2, "<007><007>"), (0, "<999><999>")] {
        wait_for_passes(&space, node, 2);
        assert_eq!(metric(&space, node, FINDINGS), 0, "{}", log_of(&space, node));
        let (folders, starts) =
            (metric(&space, node, FOLDERS), log_of(&space, node).matches("starting again").count());
        let file = damage(&space.cluster.nodes[node].data.join("state"), "sst", text, 50_000);
        eventually("the bad file to go", || (!file.exists()).then_some(()));
        assert!(log_of(&space, node).matches("starting again").count() > starts, "{text} on {node}");
        space = Space::once_ready(space.into_cluster(), "cold");
        wait_until_whole(&space, node);
        assert_eq!(metric(&space, node, FOLDERS), folders + 1);
    }
    assert!((0..DOCS).all(|number| space.get(&format!("docs/docs/{number:03}")).text == value(number)));
    assert!(small(&space).get("docs/4").text == format!("\"{}\"", set[&4]));
    space.cluster.check_health().unwrap();
}

#[test]
fn a_store_keeps_its_data_while_no_other_can_replace_it() {
    for stores in [1, 3] {
        let space = filled(Options { stores, ..options("--memory 128MiB") });
        let (away, state) = (space.cluster.nodes.get(2), space.cluster.nodes[0].data.join("state"));
        away.inspect(|node| space.cluster.pause(&node.name));
        let file = damage(&state, "sst", "<007><007>", 50_000);
        eventually("the finding", || (metric(&space, 0, FINDINGS) > 0).then_some(()));
        wait_for_passes(&space, stores / 2, 5);
        assert!(file.exists() && metric(&space, 0, FOLDERS) == 0, "{}", log_of(&space, 0));
        if let Some(node) = away {
            space.cluster.resume(&node.name);
            eventually("the repair", || (!file.exists()).then_some(()));
        }
    }
}

#[test]
fn a_copy_with_a_damaged_entry_in_its_log_is_rebuilt() {
    let space = scrubbed(options(""));
    space.put("doc", value(1));
    damage(&space.cluster.nodes[1].data.join("log"), "raftlog", "<001>", 2);
    eventually("the repair", || log_of(&space, 1).contains("installing a snapshot").then_some(()));
    wait_until_whole(&space, 1);
    let findings = metric(&space, 1, FINDINGS);
    wait_for_passes(&space, 1, 2);
    assert!(findings > 0 && space.get("docs/doc").text == value(1));
    assert_eq!([0, 1, 2].map(|node| metric(&space, node, FINDINGS)), [0, findings, 0]);
    space.cluster.check_health().unwrap();
}

#[test]
fn a_log_that_would_fail_the_next_start_is_written_anew_even_by_an_only_store() {
    let space = filled(Options { stores: 1, ..options("") });
    let folder = space.cluster.nodes[0].data.join("log");
    // The first record's length, behind the file's header. Then the same in what the repair has written.
    for (findings, extension) in [(1, "raftlog"), (2, "rewrite")] {
        let file = damage(&folder, extension, "RAFT-LOG-FILE-HEADER", 75);
        eventually("the file to go", || (!file.exists()).then_some(()));
        wait_for_passes(&space, 0, 2);
        assert_eq!(metric(&space, 0, FINDINGS), findings, "{}", log_of(&space, 0));
    }
    space.put("after", 1);
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "cold");
    assert_eq!(space.doc("after"), 1);
    assert!((0..DOCS).all(|number| space.get(&format!("docs/docs/{number:03}")).text == value(number)));
}

#[test]
fn a_store_whose_newest_log_file_is_damaged_while_it_is_down_sets_it_aside_and_catches_up() {
    let space = scrubbed(options(""));
    space.put("doc", value(1));
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    damage(&cluster.nodes[1].data.join("log"), "raftlog", "RAFT-LOG-FILE-HEADER", 75);
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "cold");
    wait_until_whole(&space, 1);
    assert!(metric(&space, 1, FOLDERS) == 1 && space.get("docs/doc").text == value(1));
}

#[test]
fn an_only_store_whose_newest_log_file_is_damaged_refuses_to_start_until_it_is_mended() {
    let space = scrubbed(Options { stores: 1, ..options("") });
    space.put("doc", value(1));
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    let folder = cluster.nodes[0].data.join("log");
    let flip = || damage(&folder, "raftlog", "RAFT-LOG-FILE-HEADER", 75);
    flip();
    cluster.restart_killed().unwrap();
    let refusal = "raftlog has lost or changed bytes that were synced; no other store has its data";
    eventually("the refusal", || cluster.logs().contains(refusal).then_some(()));
    cluster.kill_all().unwrap();
    flip();
    cluster.restart_killed().unwrap();
    assert!(Space::once_ready(cluster, "cold").get("docs/doc").text == value(1));
}

#[test]
fn files_that_come_and_go_under_load_are_not_taken_for_damage() {
    let space = scrubbed(Options { stores: 1, ..options("--memory 128MiB") });
    // Enough for compactions, and for the log's files to be used again.
    std::thread::scope(|scope| {
        for writer in 0..4 {
            let space = &space;
            scope.spawn(move || {
                for number in 0..200 {
                    let (line, body) =
                        (format!("PUT docs/{writer}/{}", number % 20), json!("x".repeat(900_000)));
                    eventually("room", || (space.send(&line, &body).status == 200).then_some(()));
                }
            });
        }
    });
    wait_for_passes(&space, 0, 2);
    assert_eq!(metric(&space, 0, FINDINGS), 0, "{}", log_of(&space, 0));
    assert!(!log_of(&space, 0).contains("the scrub skips"), "{}", log_of(&space, 0));
}

fn whole(cluster: LocalCluster) -> Space {
    let space = Space::once_ready(cluster, "cold");
    eventually("all copies", || (space.get("/v1/cluster").is(200)["underReplicated"] == 0).then_some(()));
    space
}

/// With the scrub at its default, which finds nothing during a test.
fn filled_and_unscrubbed() -> Space {
    let space = whole(LocalCluster::start(options("--memory 128MiB")).unwrap());
    (0..DOCS).for_each(|number| _ = space.put(&format!("docs/{number:03}"), value(number)));
    space
}

fn assert_has_all_documents(space: &Space) {
    assert!((0..DOCS).all(|number| space.get(&format!("docs/docs/{number:03}")).text == value(number)));
}

#[test]
fn a_bad_block_that_a_read_has_found_does_not_stay_for_a_compaction_to_meet() {
    let mut cluster = filled_and_unscrubbed().into_cluster();
    // The restart empties the caches.
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    let space = whole(cluster);
    let mut numbers = 7..DOCS;
    // Only the leader reads, and the lead may move.
    let file = eventually("a read to meet a bad block", || {
        let leader = space.get("/v1/spaces/cold").is(200)["leader"].clone();
        let node = space.cluster.nodes.iter().position(|node| leader == node.name.as_str())?;
        let (number, state) = (numbers.next().unwrap(), space.cluster.nodes[node].data.join("state"));
        let file = damage(&state, "sst", &format!("<{number:03}>").repeat(2), 50_000);
        space.get(&format!("docs/docs/{number:03}"));
        log_of(&space, node).contains("this copy is damaged").then_some(file)
    });
    eventually("the bad file to go", || (!file.exists()).then_some(()));
    assert_has_all_documents(&whole(space.into_cluster()));
}

#[test]
fn stores_whose_compactions_all_meet_a_bad_block_give_up_their_states_in_turn() {
    let space = whole(LocalCluster::start(options("--memory 128MiB")).unwrap());
    let on = |name: &str| Space::on(space.cluster.clone(), name);
    // In three different shards, so that each has two sound copies.
    let names = [0, 1, 2].map(|third| {
        let is_inside = |name: &String| Name::new(name).unwrap().space_hash() / (u64::MAX / 3) == third;
        (0..).map(|number| format!("small-{number}")).find(is_inside).unwrap()
    });
    for (node, name) in names.iter().enumerate() {
        // In one commit, and so in one file.
        let set = BTreeMap::from_iter((0..9).map(|id| (id, format!("<99{node}>").repeat(20_000))));
        on(name).send("POST commit", json!({ "set": set })).is(200);
    }
    let doomed = on("doomed");
    (0..2 * DOCS).for_each(|number| _ = doomed.put(&format!("{number:03}"), value(500 + number)));
    let files = [0, 1, 2].map(|node| {
        let state = space.cluster.nodes[node].data.join("state");
        // In a row in the middle, since a scan of another shard may read the first.
        damage(&state, "sst", &format!("<99{node}>").repeat(2), 450_000)
    });
    eventually("the deletion", || (doomed.delete("").status == 200).then_some(()));
    drop(doomed);
    let bearer = format!("Bearer {}", space.token(&["--admin"]));
    // The deletion is compacted once it has left the write buffers.
    for (file, node) in files.iter().zip(&space.cluster.nodes) {
        // The new state soon has a file of the same name.
        let aside = node.data.join("corrupt-1/state").join(file.file_name().unwrap());
        eventually("a bad file to go", || {
            // That node may be restarting.
            let request = ureq::put(format!("{}/v1/spaces/cold/docs/filler", space.cluster.nodes[0].url));
            request.header("authorization", &bearer).send(value(0)).ok();
            aside.exists().then_some(())
        });
    }
    assert!((0..3).all(|node| log_of(&space, node).contains("a file of the state is damaged")));
    let space = whole(space.into_cluster());
    // A store waits for three seconds after the one before it is whole again.
    let notes = space.cluster.nodes.iter().flat_map(|node| node.data.join("corrupt-1/DAMAGED").metadata());
    let mut times = Vec::from_iter(notes.map(|note| note.modified().unwrap()));
    times.sort();
    let are_apart = times.windows(2).all(|pair| pair[1].duration_since(pair[0]).unwrap().as_secs() >= 3);
    assert!(times.len() == 3 && are_apart, "{times:?}");
    for (node, name) in names.iter().enumerate() {
        let small = Space::on(space.cluster.clone(), name);
        assert!((0..9).all(|id| small.get(&format!("docs/{id}")).text == value(990 + node)));
    }
}

/// The steps of docs/data-folder.md.
#[test]
fn states_that_all_stores_have_set_aside_can_be_moved_back() {
    let mut cluster = filled_and_unscrubbed().into_cluster();
    let folders = Vec::from_iter(cluster.nodes.iter().map(|node| node.data.clone()));
    cluster.kill_all().unwrap();
    folders.iter().for_each(|it| fs::write(it.join("DAMAGED"), "state: a block is bad").unwrap());
    cluster.restart_killed().unwrap();
    eventually("all states to go", || folders.iter().all(|it| !it.join("DAMAGED").exists()).then_some(()));
    // They look for each other's rows meanwhile.
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster.kill_all().unwrap();
    for folder in &folders {
        fs::rename(folder.join("state"), folder.join("state-unused")).unwrap();
        fs::rename(folder.join("corrupt-1/state"), folder.join("state")).unwrap();
    }
    cluster.restart_killed().unwrap();
    let space = whole(cluster);
    assert_has_all_documents(&space);
    space.put("after", 1);
}

/// Stopped, with three files of entries in each log, and a rewritten one.
fn with_older_log_files(stores: usize) -> (LocalCluster, Vec<[PathBuf; 3]>) {
    let space = Space::once_ready(LocalCluster::start(Options { stores, ..options("") }).unwrap(), "cold");
    space.put("doc", value(1));
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    let orders = Vec::from_iter(cluster.nodes[..stores].iter().map(|node| node.data.join("UNWIPED")));
    orders.iter().for_each(|order| fs::write(order, "").unwrap());
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "cold");
    eventually("the rewrites", || orders.iter().all(|order| !order.exists()).then_some(()));
    space.put("doc", value(2));
    for number in 0..76 {
        let (line, body) = (format!("PUT docs/{number}"), json!(noise(number)));
        eventually("room", || (space.send(&line, &body).status == 200).then_some(()));
    }
    let files = |node: usize, extension: &str| {
        let paths =
            fs::read_dir(space.cluster.nodes[node].data.join("log")).unwrap().map(|it| it.unwrap().path());
        let mut paths =
            Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == extension)));
        paths.sort();
        paths
    };
    let older = |node| match (&files(node, "raftlog")[..], &files(node, "rewrite")[..]) {
        ([.., first, middle, _], [.., rewritten]) => Some([first, middle, rewritten].map(PathBuf::clone)),
        _ => None,
    };
    let older = Vec::from_iter((0..stores).map(|node| eventually("three log files", || older(node))));
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    (cluster, older)
}

/// The log cannot pack it.
fn noise(number: u8) -> String {
    let mut bytes = vec![0; 950_000];
    blake3::Hasher::new().update(&[number]).finalize_xof().fill(&mut bytes);
    bytes.iter_mut().for_each(|byte| *byte = b'#' + *byte % 56);
    String::from_utf8(bytes).unwrap()
}

#[test]
fn an_only_store_that_lacks_an_older_log_file_refuses_to_start_until_it_is_back() {
    let (mut cluster, older) = with_older_log_files(1);
    let aside = cluster.nodes[0].data.with_extension("aside");
    for file in &older[0] {
        fs::rename(file, &aside).unwrap();
        cluster.restart_killed().unwrap();
        let name = file.file_name().unwrap().to_str().unwrap();
        let is_refusal = |line: &str| line.contains(name) && line.contains("no other store has its data");
        eventually("the refusal", || cluster.logs().lines().any(is_refusal).then_some(()));
        cluster.kill_all().unwrap();
        fs::rename(&aside, file).unwrap();
    }
    cluster.restart_killed().unwrap();
    assert!(Space::once_ready(cluster, "cold").get("docs/doc").text == value(2));
}

fn assert_refuses_to_start(cluster: &mut LocalCluster) {
    let count = |cluster: &LocalCluster, text: &str| {
        fs::read_to_string(cluster.log_path(&cluster.nodes[0].name)).unwrap().matches(text).count()
    };
    let ends =
        |cluster: &LocalCluster| ["no other store has its data", " started "].map(|it| count(cluster, it));
    let [refusals, starts] = ends(cluster);
    cluster.restart_killed().unwrap();
    let now = eventually("the start's end", || Some(ends(cluster)).filter(|it| *it != [refusals, starts]));
    assert_eq!(now[1], starts, "it has started");
    cluster.kill_all().unwrap();
}

/// Where each record begins. It has a header of 16 bytes, whose first seven are its length.
fn record_starts(file: &[u8]) -> Vec<usize> {
    let next = |&at: &usize| Some(at + (u64::from_be_bytes(*file[at..].first_chunk()?) >> 8) as usize);
    std::iter::successors(Some(69), next).take_while(|&at| at < file.len()).collect()
}

#[test]
fn an_only_store_notices_an_older_log_file_that_was_cut_between_two_records() {
    let (mut cluster, older) = with_older_log_files(1);
    let [first, _, rewritten] = &older[0];
    for file in [first, rewritten] {
        let whole = fs::read(file).unwrap();
        fs::write(file, &whole[..*record_starts(&whole).last().unwrap()]).unwrap();
        assert_refuses_to_start(&mut cluster);
        fs::write(file, &whole[..record_starts(&whole)[0]]).unwrap();
        assert_refuses_to_start(&mut cluster);
        fs::write(file, whole).unwrap();
    }
    cluster.restart_killed().unwrap();
    assert!(Space::once_ready(cluster, "cold").get("docs/doc").text == value(2));
}

#[test]
fn an_only_store_notices_a_missing_older_log_file_without_a_note_as_after_an_upgrade() {
    let (mut cluster, older) = with_older_log_files(1);
    let data = cluster.nodes[0].data.clone();
    fs::remove_file(data.join("log/SYNCED")).unwrap();
    let label = fs::read_to_string(data.join("LABEL")).unwrap();
    let checked = label.split_once("\nnode ").unwrap().1.split_once("\nchecksum").unwrap().0;
    let checksum = xxhash_rust::xxh3::xxh3_64(checked.as_bytes());
    let earlier = format!("tidewell data format 3\nnode {checked}\nchecksum {checksum:016x}\n");
    fs::write(data.join("LABEL"), earlier).unwrap();
    for file in &older[0] {
        fs::rename(file, data.with_extension("aside")).unwrap();
        assert_refuses_to_start(&mut cluster);
        assert_refuses_to_start(&mut cluster);
        fs::rename(data.with_extension("aside"), file).unwrap();
    }
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "cold");
    assert!(space.get("docs/doc").text == value(2) && space.get("docs/75").is(200) == json!(noise(75)));
}

/// The step of docs/data-folder.md.
#[test]
fn an_only_store_goes_on_without_a_log_file_once_its_operator_accepts_the_loss() {
    let (mut cluster, older) = with_older_log_files(1);
    let consent = cluster.nodes[0].data.join("ACCEPT_LOSS");
    fs::remove_file(&older[0][1]).unwrap();
    fs::write(&consent, "").unwrap();
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "cold");
    space.put("after", 1);
    assert!(!consent.exists());
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    assert_eq!(Space::once_ready(cluster, "cold").get("docs/after").text, "1");
}

#[test]
fn a_store_that_lacks_an_older_log_file_sets_its_log_aside_and_catches_up() {
    let (mut cluster, older) = with_older_log_files(3);
    fs::remove_file(&older[1][0]).unwrap();
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "cold");
    assert!(metric(&space, 1, FOLDERS) == 1 && space.get("docs/doc").text == value(2));
}

#[test]
fn stores_whose_labels_are_damaged_while_they_are_down_keep_their_data() {
    let space = scrubbed(options(""));
    space.put("doc", value(1));
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    cluster.nodes.iter().for_each(|node| fs::write(node.data.join("LABEL"), "noise").unwrap());
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "cold");
    assert!(metric(&space, 0, FOLDERS) == 0 && space.get("docs/doc").text == value(1));
}
