//! A store that counts as ready lets its groups outlive the loss of another.

use crate::cluster::Cluster;
use crate::serving::usual;

/// Node 2 is away for about as long as a silent voter keeps its vote. Another dies the moment that it is ready.
fn lose_another(leave: fn(&mut Cluster), come_back: fn(&mut Cluster), is_ready: fn(&mut Cluster) -> bool) {
    for (seed, absence) in (0..).zip((7_500..8_300).step_by(10).chain([12_000]).flat_map(|it| [it; 4])) {
        let mut cluster = Cluster::new(seed, 3, 1, usual);
        (cluster.has_power, cluster.weather.max_delay_ms) = (true, seed / 2 % 2 * 60);
        cluster.run(500);
        cluster.write(0);
        leave(&mut cluster);
        cluster.run(absence);
        come_back(&mut cluster);
        cluster.step();
        cluster.await_that("readiness", is_ready);
        let dead = seed as usize % 2;
        cluster.crash(dead);
        cluster.run(3_000);
        cluster.write(0);
        cluster.start(dead);
        cluster.check();
    }
}

fn has_its_vote(cluster: &mut Cluster) -> bool {
    !cluster.core(2).may_have_lost_a_vote()
}

#[test]
fn a_store_that_starts_just_as_it_loses_its_vote_is_ready_only_once_it_has_that_back() {
    lose_another(|it| it.crash(2), |it| it.start(2), |it| it.core(2).has_caught_up());
}

#[test]
fn a_store_that_was_cut_off_is_ready_only_once_it_has_its_vote_back() {
    lose_another(|it| it.isolate(2), |it| it.cuts.clear(), has_its_vote);
}

#[test]
fn a_store_that_was_paused_is_ready_only_once_it_has_its_vote_back() {
    lose_another(|it| it.nodes[2].paused_until = u64::MAX, |it| it.nodes[2].paused_until = 0, has_its_vote);
}
