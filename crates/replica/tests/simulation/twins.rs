//! Two processes under one name, and a process that is taken back in time.

use tidewell_model::Millis;
use tidewell_replica::{Ousted, Role};

use crate::cluster::{Cluster, Disk, Stalled, id};
use crate::serving::usual;

fn without_demotions(seed: u64, nodes: usize) -> Cluster {
    let mut cluster = Cluster::new(seed, nodes, 1, |config| config.demote_ms = 600_000);
    cluster.has_power = true;
    cluster.write_everywhere();
    cluster
}

/// Returns the earlier process, once the later has all its copies.
fn replace_node_0(cluster: &mut Cluster) -> Stalled {
    let earlier = cluster.stall(0);
    cluster.start(0);
    cluster.await_that("the replacement", |cluster| cluster.has_rejoined(0));
    earlier
}

/// The history fails on an answer that lacks a released write.
fn demand_no_answer(cluster: &mut Cluster, span: Millis) {
    let released = cluster.history.released;
    for _ in 0..span / 100 {
        cluster.offer_write(0);
        cluster.run(100);
    }
    assert_eq!(cluster.history.released, released);
}

#[test]
fn a_process_that_was_replaced_while_it_stalled_makes_no_quorum_and_stops() {
    for seed in 0..12 {
        let mut cluster = without_demotions(seed, 3);
        let earlier = replace_node_0(&mut cluster);
        cluster.crash(2);
        cluster.write(0);
        let (later, witness) = (cluster.stall(0), cluster.stall(1));
        cluster.start(2);
        cluster.wake(0, earlier);
        demand_no_answer(&mut cluster, 200);
        assert_eq!(cluster.ousted, [(0, Ousted::Replaced)]);
        demand_no_answer(&mut cluster, 10_000);
        cluster.wake(0, later);
        cluster.wake(1, witness);
        cluster.check();
    }
}

#[test]
fn an_emptied_copy_does_not_recover_on_the_answer_of_a_replaced_process() {
    let mut cluster = without_demotions(1, 3);
    let earlier = replace_node_0(&mut cluster);
    cluster.write(0);
    cluster.run(500);
    cluster.isolate(2);
    cluster.write(0);
    let later = cluster.stall(0);
    cluster.crash(1);
    cluster.run(100);
    cluster.wake(0, earlier);
    cluster.restart_with(1, Disk::default());
    cluster.fetch_map(1);
    cluster.run(3_000);
    let _earlier = cluster.stall(0);
    cluster.cuts.clear();
    demand_no_answer(&mut cluster, 10_000);
    cluster.wake(0, later);
    cluster.check();
}

#[test]
fn a_learner_that_never_heard_the_later_process_refuses_the_earlier_once_it_votes() {
    let mut cluster = without_demotions(1, 4);
    cluster.await_that("node 1 to lead", |cluster| {
        (0..3).for_each(|node| _ = cluster.core(node).transfer(1, id(1)));
        cluster.leader(1) == Some(1)
    });
    cluster.map_lags = true;
    cluster.core(1).add_copy(1, id(3)).unwrap();
    cluster.await_that("the learner", |cluster| cluster.role(3, 1) == Some(Role::Learner));
    cluster.cuts.insert((0, 3));
    let earlier = replace_node_0(&mut cluster);
    cluster.map_lags = false;
    cluster.await_that("its promotion", |cluster| cluster.role(3, 1) == Some(Role::Follower));
    cluster.await_that("node 2 to leave", |cluster| {
        cluster.core(1).remove_copy(1, id(2)).ok();
        cluster.status(2, 1).is_none()
    });
    cluster.isolate(3);
    cluster.write(0);
    let (later, witness) = (cluster.stall(0), cluster.stall(1));
    cluster.crash(2);
    cluster.cuts.clear();
    cluster.wake(0, earlier);
    demand_no_answer(&mut cluster, 10_000);
    assert_eq!(cluster.ousted, [(0, Ousted::Replaced)]);
    cluster.wake(0, later);
    cluster.wake(1, witness);
    cluster.start(2);
    cluster.check();
}

/// Node 2 was emptied, so it cannot tell the earlier process that it was replaced. That one takes a higher number.
#[test]
fn a_replaced_process_that_wakes_beside_a_peer_which_never_knew_it_recovers_as_from_an_old_disk() {
    for seed in 0..12 {
        let mut cluster = without_demotions(seed, 3);
        let earlier = replace_node_0(&mut cluster);
        cluster.restart_with(2, Disk::default());
        cluster.await_that("the emptied node", |cluster| cluster.has_rejoined(2));
        cluster.isolate(2);
        cluster.write(0);
        cluster.run(1_000);
        let number = cluster.core(0).start_number();
        let (_later, witness) = (cluster.stall(0), cluster.stall(1));
        cluster.cuts.clear();
        cluster.wake(0, earlier);
        demand_no_answer(&mut cluster, 20_000);
        assert!(cluster.ousted.is_empty() && cluster.core(0).start_number() > number);
        assert_eq!(cluster.role(0, 1), Some(Role::Recovering));
        cluster.wake(1, witness);
        cluster.check();
    }
}

/// Nobody has heard the dead process's number, so the one on an empty disk takes a lower. Returns that number, once the dead
/// one's envelopes have arrived, after the successor has been cut off for `silence`.
fn hear_a_dead_process(cluster: &mut Cluster, was_deaf: bool, silence: Millis) -> u64 {
    cluster.restart(0);
    cluster.cuts.extend([(0, 1), (0, 2)]);
    cluster.run(300);
    if was_deaf {
        cluster.isolate(0);
        cluster.run(300);
    }
    cluster.restart(0);
    cluster.run(300);
    cluster.cuts.clear();
    cluster.parked = Some(Vec::new());
    cluster.run(500);
    let (late, number) = (cluster.parked.take(), cluster.core(0).start_number());
    cluster.restart_with(0, Disk::default());
    cluster.await_that("the emptied node", |cluster| cluster.has_rejoined(0));
    assert!(cluster.core(0).start_number() < number);
    if silence > 0 {
        cluster.isolate(0);
        cluster.run(silence);
        cluster.cuts.clear();
    }
    for (_, to, envelope) in late.into_iter().flatten().filter(|&(from, ..)| from == 0) {
        cluster.core(to).receive(id(0), envelope);
    }
    cluster.run(3_000);
    number
}

#[test]
fn late_envelopes_of_a_dead_process_do_not_oust_its_successor() {
    for seed in 0..12 {
        let mut cluster = without_demotions(seed, 3);
        let number = hear_a_dead_process(&mut cluster, seed % 2 == 0, 0);
        assert_eq!(cluster.ousted, []);
        assert!(cluster.core(0).start_number() > number);
        cluster.check();
    }
}

#[test]
fn a_dead_process_does_not_oust_a_successor_that_is_silent_just_then() {
    for seed in 0..12 {
        let mut cluster = without_demotions(seed, 3);
        let number = hear_a_dead_process(&mut cluster, seed % 2 == 0, 2_000);
        assert_eq!(cluster.ousted, []);
        assert!(cluster.core(0).start_number() > number);
        cluster.check();
    }
}

#[test]
fn a_start_on_an_old_disk_gives_way_to_one_that_is_running() {
    let mut cluster = without_demotions(1, 3);
    let mut other = replace_node_0(&mut cluster);
    let boot = cluster.core(0).boot();
    for _ in 0..1_000 {
        let running = cluster.stall(0);
        cluster.wake(0, other);
        cluster.run(10);
        other = cluster.stall(0);
        cluster.wake(0, running);
        cluster.run(10);
    }
    assert_eq!(cluster.ousted[..2], [(0, Ousted::Replaced), (0, Ousted::AlreadyRunning)]);
    assert_eq!(cluster.core(0).boot(), boot);
    cluster.check();
}

/// One seed gives one run, so a second cluster holds the snapshot of node 1. Only nodes 0 and 1 have the last write.
fn roll_node_1_back(meanwhile: impl FnOnce(&mut Cluster)) -> Cluster {
    let [mut cluster, mut snapshot] = [(); 2].map(|()| Cluster::new(1, 3, 1, usual));
    cluster.has_power = true;
    meanwhile(&mut cluster);
    cluster.crash(0);
    cluster.run(200);
    cluster.wake(1, snapshot.stall(1));
    cluster.cuts.clear();
    cluster
}

#[test]
fn a_machine_that_is_rolled_back_with_its_memory_is_found_out_by_a_peer_that_has_heard_it_since() {
    for has_restarted in [false, true] {
        let mut cluster = roll_node_1_back(|cluster| {
            cluster.cuts.insert((0, 2));
            if has_restarted {
                cluster.restart(1);
            }
            (0..3).for_each(|_| cluster.write(0));
        });
        demand_no_answer(&mut cluster, 10_000);
        assert_eq!(cluster.ousted, [(1, if has_restarted { Ousted::Replaced } else { Ousted::RolledBack })]);
        cluster.start(0);
        cluster.check();
    }
}

/// To nodes 1 and 2, this is the same as if node 1 had stalled, and node 0 had died, at the snapshot.
#[test]
#[should_panic(expected = "known issue: a rolled-back machine votes")]
fn known_issue_a_machine_that_is_rolled_back_with_its_memory_votes_with_a_peer_that_has_not_heard_it_since() {
    let mut cluster = roll_node_1_back(|cluster| {
        cluster.isolate(2);
        cluster.write(0);
    });
    cluster.run(10_000);
    assert!(cluster.leader(1).is_none(), "known issue: a rolled-back machine votes");
}

#[test]
fn a_replaced_leader_does_not_commit_its_own_entries_on_heartbeats_for_its_successor() {
    let mut cluster = without_demotions(1, 3);
    cluster.isolate(0);
    (0..20).for_each(|_| {
        cluster.offer_write(0);
        cluster.run(10);
    });
    let earlier = cluster.stall(0);
    cluster.cuts.clear();
    cluster.await_that("another leader", |cluster| cluster.leader(1).is_some());
    cluster.start(0);
    cluster.await_that("the replacement", |cluster| cluster.is_whole());
    let later = cluster.stall(0);
    cluster.wake(0, earlier);
    cluster.cuts.extend([(0, 1), (0, 2)]);
    let applied = cluster.status(0, 1).unwrap().applied_index;
    assert!((1..3).any(|node| cluster.begin(node, 1, false)));
    cluster.run(500);
    assert_eq!(cluster.status(0, 1).unwrap().applied_index, applied);
    cluster.cuts.clear();
    cluster.wake(0, later);
    cluster.check();
}
