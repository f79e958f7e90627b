//! What stores tell each other before one gives up its state.

use tidewell_replica::{Intent, Others};

use crate::cluster::Cluster;
use crate::serving::usual;

fn views(cluster: &mut Cluster) -> [Others; 3] {
    cluster.run(500);
    [0, 1, 2].map(|node| cluster.core(node).status()[0].others)
}

#[test]
fn of_stores_that_ask_for_a_turn_only_one_finds_the_others_whole() {
    let cluster = &mut Cluster::new(1, 3, 1, usual);
    cluster.write(0);
    assert_eq!(views(cluster), [Others::Whole; 3]);
    (1..3).for_each(|node| cluster.core(node).announce(Intent::AskForTurn));
    assert_eq!(views(cluster), [Others::Whole, Others::Whole, Others::Away]);
    cluster.core(1).announce(Intent::GiveUp);
    assert_eq!(views(cluster), [Others::Away, Others::Whole, Others::Away]);

    // After a loss of power it cannot recover without hearing node 0.
    cluster.cuts = [(0, 1)].into();
    cluster.restart(1);
    cluster.run(5_000);
    assert_eq!(views(cluster)[2], Others::Lacking);
    cluster.cuts.clear();
    cluster.check();
    assert_eq!(views(cluster), [Others::Whole; 3]);
}
