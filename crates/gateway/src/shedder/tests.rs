use std::collections::VecDeque;

use super::*;

const QUIET: SpaceHash = 0;

#[derive(Clone, Copy, Debug, Default)]
struct Second {
    finished: u64,
    refused: u64,
    quiet_refused: u64,
    mean_wait: Millis,
}

fn ticket(key: u64) -> Ticket {
    Ticket::new(key, &"user".into(), None)
}

/// Forty seconds of a cluster that finishes 100 requests in 10 ms, each no sooner than `least_wait`.
/// Every 10 ms it is offered one of a quiet space, and `flood(now)` of `spaces` others.
fn play(spaces: u64, least_wait: Millis, flood: impl Fn(Millis) -> u64) -> Vec<Second> {
    play_with_pace(spaces, least_wait, flood, |_| 100)
}

/// The same with a cluster that finishes `pace(now)` requests in 10 ms.
fn play_with_pace(
    spaces: u64,
    least_wait: Millis,
    flood: impl Fn(Millis) -> u64,
    pace: impl Fn(Millis) -> usize,
) -> Vec<Second> {
    let shedder = Shedder::default();
    let (mut seats, mut seconds) = (VecDeque::<Seat>::new(), vec![Second::default(); 40]);
    let mut keys = 0..;
    let mut others = (0..).map(|number| 1 + number % spaces);
    for now in (0..40_000).step_by(10) {
        let second = &mut seconds[now as usize / 1_000];
        // Clients have only so many connections.
        let offered = (flood(now) as usize).min(30_000usize.saturating_sub(seats.len()));
        for space in others.by_ref().take(offered).chain([QUIET]) {
            match shedder.admit(space, ticket(keys.next().unwrap()), now) {
                Ok(seat) => seats.push_back(seat),
                Err(_) if space == QUIET => second.quiet_refused += 1,
                Err(_) => second.refused += 1,
            }
        }
        let is_due = |seat: &mut Seat| now >= seat.taken_at + least_wait;
        for seat in std::iter::from_fn(|| seats.pop_front_if(is_due)).take(pace(now)) {
            second.finished += 1;
            second.mean_wait += now - seat.taken_at;
            seat.finish(now);
        }
    }
    seconds.iter_mut().for_each(|second| second.mean_wait /= second.finished.max(1));
    seconds
}

#[test]
fn a_lasting_flood_is_cut_to_what_the_cluster_finishes_and_waits_are_held_short() {
    for spaces in [1, 30, 9_000] {
        let seconds = play(spaces, 20, |now| if now < 30_000 { 200 } else { 50 });
        let is_held = |second: &Second| second.finished >= 9_500 && second.mean_wait < 2 * HELD_WAIT;
        assert!(seconds[15..30].iter().all(is_held), "{spaces}: {seconds:?}");
        assert_eq!((seconds[2].refused, seconds[32].refused), (0, 0));
    }
}

#[test]
fn a_flood_is_cut_again_soon_after_the_cluster_slows_down_or_stalls() {
    for (slow, pace_after) in [(30, 30), (5, 100)] {
        let pace = |now| match now {
            ..12_000 => 100,
            12_000..15_000 => slow,
            _ => pace_after,
        };
        let seconds = play_with_pace(9_000, 20, |_| 200, pace);
        let is_held =
            |second: &Second| second.finished >= 95 * pace_after as u64 && second.mean_wait < 2 * HELD_WAIT;
        assert!(seconds[32..].iter().all(is_held), "{slow}: {seconds:?}");
    }
}

#[test]
fn the_neighbour_of_a_flood_is_spared() {
    let seconds = play(1, 20, |_| 200);
    assert!(seconds[15..].iter().all(|second| second.quiet_refused == 0), "{seconds:?}");
}

#[test]
fn bursts_and_backlogs_that_shrink_are_not_refused() {
    let seconds = play(9_000, 20, |now| if now % 10_000 < 1_000 { 300 } else { 60 });
    assert!(seconds.iter().all(|second| second.refused == 0), "{seconds:?}");
}

#[test]
fn waits_that_no_limit_can_shorten_do_not_choke_the_cluster() {
    let seconds = play(9_000, 400, |_| 80);
    assert!(seconds[12..].iter().all(|second| second.refused == 0), "{seconds:?}");
}

fn with_seats(seats: f32) -> Shedder {
    let shedder = Shedder::default();
    shedder.0.lock().limit = Some(Limit::new(seats / HELD_WAIT as f32, 0));
    shedder
}

#[test]
fn a_client_that_seldom_retries_is_not_kept_out_by_eager_ones() {
    for spaces in [1, 1_000] {
        let (shedder, mut seats) = (with_seats(LEAST_SEATS), VecDeque::new());
        let mut keys: Vec<u64> = (1..=1_000).collect();
        // A seat comes free every 10 ms, and a thousand clients ask for it before the slow one does.
        let slow_seated_at = (0..60_000).step_by(10).find(|&now| {
            seats.pop_front().into_iter().for_each(|seat: Seat| seat.finish(now));
            for key in &mut keys {
                if let Ok(seat) = shedder.admit(*key % spaces, ticket(*key), now) {
                    seats.push_back(seat);
                    *key += 1_000;
                }
            }
            now >= 20_000 && now % 3_000 == 0 && shedder.admit(0, ticket(0), now).is_ok()
        });
        // It first asks after 21 s, and equal turns would come every 10 s.
        assert!(slow_seated_at.is_some_and(|now| now <= 45_000), "{spaces}: {slow_seated_at:?}");
    }
}

#[test]
fn requests_that_are_stuck_do_not_keep_the_seats() {
    let shedder = with_seats(100.0);
    let stuck: Vec<_> = (1..200).filter_map(|space| shedder.admit(space, ticket(space), 0).ok()).collect();
    assert_eq!(stuck.len(), 100);
    drop(shedder.admit(QUIET, ticket(0), GENERATION));
    let later: Result<Vec<_>, _> =
        (200..300).map(|space| shedder.admit(space, ticket(space), 2 * GENERATION)).collect();
    assert!(later.is_ok());
}

#[test]
fn a_space_that_its_store_refuses_is_refused_here_for_a_moment_except_for_repeats() {
    let shedder = with_seats(100.0);
    shedder.admit(1, ticket(1), 0).unwrap().on_error(&ApiError::new(ErrorCode::Overloaded, "full"));
    assert!(shedder.admit(1, ticket(2), 1).is_err());
    assert!(shedder.admit(QUIET, ticket(3), 1).is_ok());
    assert!(shedder.admit(1, ticket(2), 50).is_ok());
    assert!(shedder.admit(1, ticket(4), WINDOW).is_ok());
}
