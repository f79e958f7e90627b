//! Followers that a commit does not need, and ones that lag for a moment.

use tidewell_model::Millis;

use crate::cluster::Cluster;
use crate::serving::usual;

pub fn time_a_write(cluster: &mut Cluster) -> Millis {
    let before = cluster.history.released;
    assert!(cluster.begin(0, 0, true));
    cluster.await_that("the write", |cluster| cluster.history.released > before)
}

fn caught_up(cluster: &mut Cluster) -> usize {
    cluster.core(0).copies(1).iter().filter(|copy| copy.caught_up).count()
}

#[test]
fn one_follower_gets_several_entries_at_a_time() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    let before = cluster.log_batches;
    for _ in 0..100 {
        assert!(cluster.begin(0, 0, true));
        cluster.run(10);
    }
    let syncs = cluster.log_batches - before;
    assert!(syncs < 260, "{syncs} syncs for 100 entries");
    cluster.check();
}

#[test]
fn a_write_or_a_read_adds_only_two_packets_to_those_of_an_idle_group() {
    // A commit takes 30 ms here, and must not count as late.
    let mut cluster = Cluster::new(1, 3, 1, |config| config.heartbeat_ms = 200);
    let mut packets = |is_write: Option<bool>| {
        let before = cluster.messages_sent;
        for _ in 0..100 {
            assert!(is_write.is_none_or(|is_write| cluster.begin(0, 0, is_write)));
            cluster.run(70);
        }
        cluster.messages_sent - before
    };
    let [idle, writing, reading] = [None, Some(true), Some(false)].map(&mut packets);
    assert!(writing.max(reading) <= idle + 200, "{idle}, {writing}, {reading}");
}

#[test]
fn whichever_follower_is_cut_off_a_read_waits_only_a_moment_for_the_other() {
    for (cut, moment) in [1, 2].into_iter().flat_map(|cut| (0..10).map(move |moment| (cut, moment))) {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        cluster.run(10 * moment);
        cluster.isolate(cut);
        assert!(cluster.begin(0, 0, false));
        assert!(cluster.await_that("the read", |cluster| cluster.history.released == 1) <= 50);
    }
}

#[test]
fn whichever_disk_stalls_only_one_write_waits_for_the_spare_follower() {
    for stalled in 0..3 {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        let usual_time = time_a_write(&mut cluster);
        cluster.run(200);
        cluster.nodes[stalled].disk_is_stuck = true;
        assert!(time_a_write(&mut cluster) <= usual_time + 20);
        assert!((0..5).all(|_| time_a_write(&mut cluster) <= usual_time), "with disk {stalled} stalled");
    }
}

#[test]
fn a_copy_counts_as_missing_only_once_it_has_lagged_for_a_second() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.write(0);
    cluster.run(300);
    cluster.nodes[1].disk_is_stuck = true;
    time_a_write(&mut cluster);
    cluster.run(500);
    assert_eq!(caught_up(&mut cluster), 3);
    cluster.run(700);
    assert_eq!(caught_up(&mut cluster), 2);
}

#[test]
fn a_follower_that_is_always_half_a_second_behind_counts_and_is_sent_fewer_packets() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    let syncs_of_a_second = |cluster: &mut Cluster| {
        let before = cluster.log_batches;
        for _ in 0..25 {
            assert!(cluster.begin(0, 0, true));
            cluster.run(40);
        }
        cluster.log_batches - before
    };
    let usual_syncs = syncs_of_a_second(&mut cluster);
    cluster.nodes[1].least_disk_delay_ms = 500;
    syncs_of_a_second(&mut cluster);
    for _ in 0..5 {
        let syncs = syncs_of_a_second(&mut cluster);
        assert_eq!(caught_up(&mut cluster), 3);
        assert!(syncs + 10 <= usual_syncs, "{syncs} syncs, and usually {usual_syncs}");
    }
}
