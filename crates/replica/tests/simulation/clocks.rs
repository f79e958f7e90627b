//! Writes whose time another clock must agree with.

use tidewell_model::Millis;
use tidewell_model::version::{SIXTH, Version};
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

fn three_at(version: Version) -> Cluster {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.set_version(version);
    cluster
}

fn fate_after(behind: i64, trouble: impl Fn(&mut Cluster)) -> Fate {
    fate_at(SIXTH, behind, trouble)
}

/// What becomes of a write whose leader is so far `behind`. Referees make no difference.
fn fate_at(version: Version, behind: i64, trouble: impl Fn(&mut Cluster)) -> Fate {
    let [plain, refereed] = [false, true].map(|needs_referees| {
        let mut cluster = three_at(version);
        cluster.claim = Some(Claim::new(0, needs_referees));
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

/// Until a write is released, or for the five seconds that a gateway waits. What is then under way is lost.
fn slow_down(cluster: &mut Cluster, from_leader: Millis, to_leader: Millis) {
    let (mut under_way, before, until) = (Vec::new(), cluster.history.released, cluster.now + 5_000);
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
fn a_time_passes_only_if_it_is_at_most_900_ms_behind_a_witness_and_500_ahead() {
    let fates = [-600, -450, 850, 950].map(|behind| fate_after(behind, |_| {}));
    assert_eq!(fates, [Dropped, Released, Released, Dropped]);
}

#[test]
fn beside_the_last_release_a_time_passes_only_if_it_is_at_most_600_ms_behind() {
    let fates = [-600, -450, 550, 650].map(|behind| fate_at(SIXTH - 1, behind, |_| {}));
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
    let mut cluster = three_at(SIXTH);
    cluster.claim = Some(Claim::new(0, false));
    let (mut before, mut under_way, until) = (cluster.history.released, Vec::new(), cluster.now + 10_000);
    while cluster.history.released == before {
        assert!(cluster.now < until, "nothing has been released");
        cluster.parked = Some(Vec::new());
        (0..3).for_each(|node| _ = cluster.begin(node, 0, true));
        cluster.run(STEP_MS);
        let (now, sent) = (cluster.now, cluster.parked.take().unwrap());
        // It slows too gradually for an election. What left in the first 300 ms is still within the window.
        let delay = (now + 10_000 - until + 600).min(1_300);
        if now + 10_000 - until <= 300 + 900 + 2 * STEP_MS {
            before = cluster.history.released;
        }
        under_way.extend(sent.into_iter().map(|it| (now + if it.0 == 0 { delay } else { 0 }, it)));
        deliver(&mut cluster, under_way.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect());
    }
    assert_ne!(cluster.leader(1), Some(0));
}

/// How long each write takes that is made after such a pause, on links that take so long each way.
fn commits_over(one_way: Millis, pauses: [Millis; 3]) -> [Millis; 3] {
    let mut cluster = three_at(SIXTH);
    cluster.claim = Some(Claim::new(0, false));
    let mut under_way = Vec::new();
    let mut step = |cluster: &mut Cluster| {
        cluster.parked = Some(Vec::new());
        cluster.run(STEP_MS);
        let (now, sent) = (cluster.now, cluster.parked.take().unwrap());
        under_way.extend(sent.into_iter().map(|it| (now + one_way, it)));
        deliver(cluster, under_way.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect());
    };
    pauses.map(|pause| {
        (0..pause / STEP_MS).for_each(|_| step(&mut cluster));
        let (before, start) = (cluster.history.released, cluster.now);
        assert!(cluster.begin(0, 0, true));
        while cluster.history.released == before {
            assert!(cluster.now < start + 6_000, "nothing has been released");
            step(&mut cluster);
        }
        cluster.now - start
    })
}

#[test]
fn a_slow_link_commits_in_one_round_trip_from_the_first_write_and_after_a_quiet_spell() {
    for one_way in [550, 750, 830] {
        let took = commits_over(one_way, [0, 0, 20_000]);
        assert!(took.iter().all(|&it| it < 2 * one_way + 200), "{one_way}: {took:?}");
    }
}

#[test]
fn a_link_that_has_long_been_slow_hides_no_suspend_of_a_second() {
    let mut cluster = three_at(SIXTH);
    cluster.claim = Some(Claim::new(0, false));
    for (behind, is_released) in [(0, true), (0, true), (200, false)] {
        (1..3).for_each(|node| cluster.nodes[node].clock_error_ms = behind);
        let before = cluster.history.released;
        assert!(cluster.begin(0, 0, true));
        // The same readings as if the leader were 950 ms behind, and only its way back were slow.
        slow_down(&mut cluster, 750, 100);
        assert_eq!(cluster.history.released > before, is_released);
    }
}

/// Whether anything is stored of two writes that take it to be so much later than it is.
fn stores_any(origins: [i64; 2], apart: Millis) -> bool {
    let mut cluster = three_at(SIXTH);
    let before = cluster.history.released;
    for origin in origins {
        cluster.claim = Some(Claim::new(origin, false));
        assert!(cluster.begin(0, 0, true));
        cluster.run(apart);
    }
    cluster.run(5_000);
    cluster.history.released > before
}

#[test]
fn a_right_time_does_not_vouch_for_one_that_is_ahead() {
    for apart in [0, 100] {
        assert!(!stores_any([2_000, 0], apart), "{apart}");
        assert!(stores_any([300, 0], apart) && stores_any([0, 20], apart), "{apart}");
    }
    assert!(!stores_any([0, 2_000], 0));
}

/// The stamp that a timer counts from may be 900 ms early.
#[test]
fn an_entry_is_stored_no_sooner_than_a_tenth_of_a_second_before_its_time() {
    for needs_referees in [false, true] {
        let mut cluster = three_at(SIXTH);
        cluster.claim = Some(Claim::new(450, needs_referees));
        let before = cluster.history.released;
        assert!(cluster.begin(0, 0, true));
        cluster.run(340);
        assert_eq!(cluster.history.released, before);
        cluster.run(300);
        assert!(cluster.history.released > before);
    }
}

#[test]
fn an_entry_that_gets_too_few_referees_does_not_hold_up_plain_writes_for_good() {
    let mut cluster = three_at(SIXTH);
    cluster.claim = Some(Claim::new(0, true));
    cluster.nodes[0].referees.needed = 3;
    assert!(cluster.begin(0, 0, true));
    cluster.claim = None;
    cluster.run(7_000);
    let (leader, before) = (cluster.leader(1).unwrap(), cluster.history.released);
    assert!(cluster.begin(leader, 1, true));
    cluster.run(200);
    assert_eq!(cluster.history.released, before + 1);
}

#[test]
fn an_entry_that_too_few_referees_have_agreed_with_is_dropped_once_all_clocks_have_stepped() {
    let mut cluster = three_at(SIXTH);
    cluster.claim = Some(Claim::new(0, true));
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

#[test]
fn witnesses_that_always_answer_late_are_not_asked_again_and_again() {
    let mut cluster = three_at(SIXTH);
    cluster.claim = Some(Claim::new(0, true));
    let mut under_way = Vec::new();
    // Each write gets the same time, and so as many heartbeats.
    let bytes_of_a_write = |_| {
        assert!(cluster.begin(0, 0, true));
        let (before, until, mut bytes) = (cluster.history.released, cluster.now + 1_000, 0);
        while cluster.now < until {
            cluster.parked = Some(Vec::new());
            cluster.run(STEP_MS);
            let (now, sent) = (cluster.now, cluster.parked.take().unwrap());
            bytes += sent.iter().filter(|it| it.0 == 0).map(|it| it.2.len()).sum::<usize>();
            under_way.extend(sent.into_iter().map(|it| (now + 220, it)));
            deliver(&mut cluster, under_way.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect());
        }
        assert!(cluster.history.released > before);
        bytes
    };
    let bytes = Vec::from_iter((0..10).map(bytes_of_a_write));
    assert!(bytes[6..].iter().all(|later| later + 50 < bytes[1]), "{bytes:?}");
}
