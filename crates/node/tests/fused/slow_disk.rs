//! Admission on a lane whose log takes long to sync.

use super::*;

const SLOW_SYNC: Millis = 400;
/// A round takes one more, and there are two rounds in 10 ms, so the lane can finish about 10,000 events a second.
const STEPS: usize = 49;

/// In each 10 ms of 40 s, the lane is offered `posts(now)`. Gives how many were done, and how many refused, in each second.
fn play(posts: impl Fn(Millis) -> usize) -> [[usize; 40]; 2] {
    let (mut store, spaces) =
        store_and_spaces_with::<9_000>(tidewell_replica::Config::new(store_id(), 0, 0).pending_bytes);
    (store.sync_time, store.steps_per_round, store.overtime) = (SLOW_SYNC, STEPS, Some(Default::default()));
    let (mut spaces, [mut done, mut refused]) = (spaces.iter().cycle(), [[0; 40]; 2]);
    for now in (0..40_000).step_by(10) {
        store
            .post_now(&Vec::from_iter(spaces.by_ref().take(posts(now)).map(|space| (space, "warm", 30_000))));
        store.serve(10);
        for reply in store.replies() {
            match reply {
                Ok(Response::Event(status)) if status.finished.is_some() => done[now as usize / 1_000] += 1,
                Err(Refusal::Error(error)) if error.code.http_status() == 429 => {
                    refused[now as usize / 1_000] += 1
                }
                other => panic!("{other:?}"),
            }
        }
    }
    [done, refused]
}

#[test]
fn a_slow_disk_is_no_overload() {
    let [done, refused] = play(|_| 80);
    assert_eq!(refused, [0; 40]);
    assert!(done.iter().sum::<usize>() >= 39 * 8_000, "{done:?}");
}

#[test]
fn a_slow_disk_does_not_choke_a_lane_that_is_overloaded() {
    let [done, refused] = play(|now| if now < 30_000 { 200 } else { 80 });
    assert!(refused[29] > 0 && refused[35..] == [0; 5], "{refused:?}");
    assert!(done[15..30].iter().sum::<usize>() >= 15 * 9_500, "{done:?}");
}
