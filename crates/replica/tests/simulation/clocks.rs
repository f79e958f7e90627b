//! Writes whose time another clock must agree with.

use tidewell_model::Millis;
use tidewell_replica::Claim;

use crate::cluster::{Cluster, STEP_MS};
use crate::recovery::{deliver, pass};
use crate::serving::usual;

#[derive(Debug, PartialEq)]
enum Fate {
    /// Under the leader that made it.
    Released,
    Dropped,
}
use Fate::*;

/// What becomes of a write whose leader is so far `behind`. Referees make no difference.
fn fate_after(behind: i64, trouble: impl Fn(&mut Cluster)) -> Fate {
    let [plain, refereed] = [false, true].map(|needs_referees| {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        cluster.claim = Some(Claim { origin: 0, needs_referees });
        // The followers have missed nothing.
        (1..3).for_each(|node| cluster.nodes[node].clock_error_ms = behind);
        let (before, term) = (cluster.history.released, cluster.core(0).leader(1).unwrap().term());
        assert!(cluster.begin(0, 0, true));
        trouble(&mut cluster);
        cluster.run(5_000);
        if cluster.history.released == before {
            return Dropped;
        }
        assert_eq!(cluster.core(0).leader(1).map(|it| it.term()), Some(term));
        Released
    });
    assert_eq!(plain, refereed);
    plain
}

/// Until a write is released, or for six seconds. What is then under way is lost.
fn slow_down(cluster: &mut Cluster, from_leader: Millis, to_leader: Millis) {
    let (mut under_way, before, until) = (Vec::new(), cluster.history.released, cluster.now + 6_000);
    while cluster.history.released == before && cluster.now < until {
        cluster.parked = Some(Vec::new());
        cluster.run(STEP_MS);
        let (now, sent) = (cluster.now, cluster.parked.take().unwrap());
        under_way
            .extend(sent.into_iter().map(|it| (now + if it.0 == 0 { from_leader } else { to_leader }, it)));
        deliver(cluster, under_way.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect());
    }
}

#[test]
fn a_time_passes_only_within_half_a_second_of_a_witness() {
    let fates = [-600, -450, 450, 600].map(|behind| fate_after(behind, |_| {}));
    assert_eq!(fates, [Dropped, Released, Released, Dropped]);
}

#[test]
fn a_pause_of_the_leader_hides_no_missed_suspend() {
    let pause = |cluster: &mut Cluster| {
        cluster.run(STEP_MS);
        cluster.nodes[0].paused_until = cluster.now + 600;
    };
    assert_eq!([0, 1_050].map(|behind| fate_after(behind, pause)), [Released, Dropped]);
}

#[test]
fn an_echo_that_is_held_back_hides_no_missed_suspend() {
    let hold_back = |cluster: &mut Cluster| {
        cluster.parked = Some(Vec::new());
        cluster.run(STEP_MS);
        pass(cluster, &[(0, 1), (0, 2)]);
        cluster.run(600);
        pass(cluster, &[(1, 0), (2, 0)]);
        cluster.parked = None;
    };
    assert_eq!([0, 1_100].map(|behind| fate_after(behind, hold_back)), [Released, Dropped]);
}

#[test]
fn followers_that_are_starved_cost_a_right_leader_nothing_but_time() {
    let starve = |cluster: &mut Cluster| {
        let before = cluster.history.released;
        for _ in 0..3 {
            (1..3).for_each(|node| cluster.nodes[node].paused_until = cluster.now + 1_200);
            cluster.run(1_200 + 2 * STEP_MS);
        }
        assert!(cluster.history.released > before);
    };
    assert_eq!(fate_after(0, starve), Released);
}

#[test]
fn a_link_that_stays_slow_commits() {
    for (from_leader, to_leader) in [(650, 0), (0, 650), (650, 650), (850, 850)] {
        let fate = fate_after(0, |cluster| {
            let before = cluster.history.released;
            slow_down(cluster, from_leader, to_leader);
            assert!(cluster.history.released > before, "{from_leader}, {to_leader}");
        });
        assert_eq!(fate, Released);
    }
}

#[test]
fn a_slow_link_hides_no_suspend_that_is_longer_than_its_way_back() {
    assert_eq!(fate_after(1_200, |cluster| slow_down(cluster, 650, 600)), Dropped);
}

/// Both machines would read the same if the leader were right, and its way out were slow.
#[test]
fn a_way_back_that_stays_slow_hides_no_suspend_of_a_second() {
    for (behind, to_leader) in [(1_000, 800), (1_200, 800), (1_200, 1_200), (2_000, 1_600)] {
        assert_eq!(fate_after(behind, |cluster| slow_down(cluster, 0, to_leader)), Dropped);
    }
}

#[test]
fn a_leader_whose_way_out_is_too_slow_for_a_witness_makes_way_for_one_that_commits() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.claim = Some(Claim { origin: 0, needs_referees: false });
    let (before, mut under_way, until) = (cluster.history.released, Vec::new(), cluster.now + 10_000);
    while cluster.history.released == before {
        assert!(cluster.now < until, "nothing has been released");
        cluster.parked = Some(Vec::new());
        (0..3).for_each(|node| _ = cluster.begin(node, 0, true));
        cluster.run(STEP_MS);
        // It slows too gradually for an election.
        let (now, sent) = (cluster.now, cluster.parked.take().unwrap());
        let delay = (now + 10_000 - until + 600).min(1_300);
        under_way.extend(sent.into_iter().map(|it| (now + if it.0 == 0 { delay } else { 0 }, it)));
        deliver(&mut cluster, under_way.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect());
    }
    assert_ne!(cluster.leader(1), Some(0));
}

#[test]
fn a_link_that_is_known_to_be_slow_commits_in_one_round_trip_and_gets_no_leeway_once_it_is_fast() {
    const ONE_WAY: Millis = 750;
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.claim = Some(Claim { origin: 0, needs_referees: false });
    let mut under_way = Vec::new();
    let took = [(); 2].map(|()| {
        let (before, start) = (cluster.history.released, cluster.now);
        assert!(cluster.begin(0, 0, true));
        while cluster.history.released == before {
            assert!(cluster.now < start + 6_000, "nothing has been released");
            cluster.parked = Some(Vec::new());
            cluster.run(STEP_MS);
            let (now, sent) = (cluster.now, cluster.parked.take().unwrap());
            under_way.extend(sent.into_iter().map(|it| (now + ONE_WAY, it)));
            deliver(&mut cluster, under_way.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect());
        }
        cluster.now - start
    });
    assert!(took[0] > 4 * ONE_WAY && took[1] < 3 * ONE_WAY, "{took:?}");

    deliver(&mut cluster, under_way.into_iter().map(|it| it.1).collect());
    cluster.run(300);
    (1..3).for_each(|node| cluster.nodes[node].clock_error_ms = 600);
    let before = cluster.history.released;
    assert!(cluster.begin(0, 0, true));
    cluster.run(5_000);
    assert_eq!(cluster.history.released, before);
}

#[test]
fn an_entry_that_too_few_referees_have_agreed_with_is_dropped_once_all_clocks_have_stepped() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.claim = Some(Claim { origin: 0, needs_referees: true });
    cluster.nodes[0].referees.needed = 3;
    let (before, term) = (cluster.history.released, cluster.core(0).leader(1).unwrap().term());
    assert!(cluster.begin(0, 0, true));
    cluster.run(300);
    for node in &mut cluster.nodes {
        (node.clock_error_ms, node.unchecked_from) = (60_000, Millis::MAX);
    }
    cluster.run(5_000);
    let leader = cluster.leader(1).unwrap();
    assert!(cluster.history.released == before && cluster.core(leader).leader(1).unwrap().term() > term);
}
