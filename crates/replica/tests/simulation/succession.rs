//! Who stands when a leader falls silent.

use crate::cluster::Cluster;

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
