//! Who stands when a leader falls silent.

use tidewell_replica::Reluctance;

use crate::cluster::{Cluster, id};

#[test]
fn followers_stand_in_turns_so_that_the_first_election_succeeds() {
    let mut times = Vec::new();
    for seed in 0..100 {
        let mut cluster = Cluster::new(seed, 3, 1, |_| {});
        cluster.write(0);
        let leader = cluster.leader(1).unwrap();
        let term = cluster.core(leader).route(1).unwrap().term;
        for _ in 0..seed {
            cluster.offer_write(0);
            cluster.run(3);
        }
        cluster.crash(leader);
        let took = cluster.await_that("a successor", |cluster| cluster.leader(1).is_some());
        let successor = cluster.leader(1).unwrap();
        times.push((took, cluster.core(successor).route(1).unwrap().term - term));
    }
    // The second turn begins after 1,050 simulated ms.
    assert!(times.iter().all(|&(took, elections)| took < 1_050 && elections == 1), "{times:?}");
}

#[test]
fn the_survivors_share_a_lost_leaders_groups_unless_one_is_reluctant() {
    let led_by_survivors = |seed: u64, reluctance| {
        let mut cluster = Cluster::new(seed, 3, 8, |_| {});
        cluster.write_everywhere();
        for group in 1..=8 {
            cluster.await_that("one leader of all", |cluster| {
                let leader = cluster.leader(group);
                leader.is_some_and(|it| cluster.core(it).transfer(group, id(0)).is_ok() && it == 0)
            });
        }
        cluster.core(2).set_reluctance(reluctance);
        // Its logs are then too short for the third node to win any.
        cluster.cuts.insert((0, 2));
        cluster.write_everywhere();
        cluster.crash(0);
        let took = cluster.await_that("successors", |cluster| (1..=8).all(|it| cluster.leader(it).is_some()));
        assert!(took < 1_150, "seed {seed}: {took}");
        cluster.run(3_000);
        [1, 2].map(|node| (1..=8).filter(|&group| cluster.leader(group) == Some(node)).count())
    };
    for seed in 0..20 {
        assert_eq!(led_by_survivors(seed, Reluctance::Willing), [4, 4], "seed {seed}");
        assert_eq!(led_by_survivors(seed, Reluctance::Slow), [8, 0], "seed {seed}");
    }
}
