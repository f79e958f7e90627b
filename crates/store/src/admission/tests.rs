use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tidewell_model::Json;
use tidewell_model::message::CallId;

use super::*;

const QUIET: usize = 0;
const STEP: Millis = 10;

#[derive(Clone, Debug, Default)]
struct Second {
    finished: usize,
    refused: usize,
    quiet_refused: usize,
    quiet_wait: Millis,
    waits: Vec<Millis>,
}

impl Second {
    fn p99(&self) -> Millis {
        let mut waits = self.waits.clone();
        waits.sort_unstable();
        waits.get(waits.len() * 99 / 100).copied().unwrap_or(0)
    }
}

/// A lane whose executor runs one event of each space in turn, and for up to 2 ms if it has a backlog.
struct Lane {
    admission: Admission,
    names: Vec<Name>,
    /// Each space's events, with when they were accepted.
    pending: Vec<VecDeque<(CallId, Millis)>>,
    turns: VecDeque<usize>,
    /// If its executor is its own: the spaces that had no event before, and run their new one ahead of the others' turns.
    visits: Option<VecDeque<usize>>,
    /// The spaces from this one on wait for loads that never come.
    first_stuck: usize,
    /// How many times the usual CPU time each space's events take, and the time that is left in this step.
    slowness: Vec<i64>,
    time_left: i64,
    /// How long the present space has had the thread.
    stint: i64,
    longest_stint: i64,
    finished: Vec<usize>,
    refused: Vec<usize>,
    /// How long each event takes to reach the executor, and the spaces that wait for that.
    distance: Millis,
    travelling: VecDeque<(Millis, usize)>,
    finished_keys: Vec<u64>,
    refused_keys: Vec<u64>,
    seconds: Vec<Second>,
    /// When another leader takes over.
    moves_at: Option<Millis>,
    is_move_planned: bool,
    /// When it works at half its pace in a `surge`.
    slow_time: Range<Millis>,
    now: Millis,
}

impl Lane {
    fn new(spaces: usize) -> Self {
        Self {
            admission: Admission::default(),
            names: (0..=spaces).map(|number| Name::new(&format!("s{number}")).unwrap()).collect(),
            pending: vec![VecDeque::new(); spaces + 1],
            turns: VecDeque::new(),
            visits: None,
            first_stuck: usize::MAX,
            slowness: vec![1; spaces + 1],
            time_left: 0,
            stint: 0,
            longest_stint: 2_000,
            finished: vec![0; spaces + 1],
            refused: vec![0; spaces + 1],
            distance: 0,
            travelling: VecDeque::new(),
            finished_keys: Vec::new(),
            refused_keys: Vec::new(),
            seconds: vec![Second::default(); 60],
            moves_at: None,
            is_move_planned: true,
            slow_time: 0..0,
            now: 0,
        }
    }

    /// The call's id carries its space, its time and its key.
    fn call(&self, space: usize, key: u64, payload: Json) -> Arrival {
        let (name, id) = (&self.names[space], CallId { boot: self.now, lane: space as u16, number: key });
        let (program, stream, key) = (name.clone(), name.clone(), Some(key.to_string().into()));
        let request = Request::Post {
            program,
            stream,
            payload,
            user: "user".into(),
            key,
            wait: 0,
            cause: Default::default(),
        };
        Arrival { from: NodeId(1), id, space: name.clone(), request, issued: None, seems_forged: false }
    }

    fn post(&mut self, space: usize, key: u64) {
        let call = self.call(space, key, Json::NULL);
        self.admission.offer(call, false).into_iter().for_each(|call| self.accept(call));
    }

    fn accept(&mut self, call: Arrival) {
        let space = usize::from(call.id.lane);
        if let Some(room) = self.admission.backlog_bound_of(&call.space) {
            let ticket = call.ticket().unwrap();
            let fits =
                (self.pending[space].len() as f32) < room * self.admission.advantage_in(&call.space, ticket);
            self.admission.on_verdict(&call.space, ticket, fits);
            if !fits {
                return self.refuse(call.id);
            }
        }
        if self.pending[space].is_empty() && space < self.first_stuck {
            match &mut self.visits {
                Some(visits) => visits.push_back(space),
                None => self.travelling.push_back((self.now + self.distance, space)),
            }
        }
        self.pending[space].push_back((call.id, self.now));
        let edit = Finished { of_clients: 1, ..Finished::default() };
        self.admission.on_edit(&call.space, edit, self.pending[space].len() as u64);
    }

    fn refuse(&mut self, id: CallId) {
        let second = &mut self.seconds[self.now as usize / 1_000];
        *if usize::from(id.lane) == QUIET { &mut second.quiet_refused } else { &mut second.refused } += 1;
        self.refused[usize::from(id.lane)] += 1;
        self.refused_keys.push(id.number);
    }

    fn take_in(&mut self) {
        while let Some(call) = self.admission.next(|_| false).or_else(|| self.admission.next_due(|_| false)) {
            self.accept(call);
        }
        while let Some((_, Message::Reply { id, .. })) = self.admission.next_refusal() {
            self.refuse(id);
        }
    }

    fn arrive(&mut self) {
        while let Some((_, space)) = self.travelling.pop_front_if(|(at, _)| *at <= self.now) {
            self.turns.push_back(space);
        }
    }

    /// It has the time for `pace` usual events.
    fn step(&mut self, pace: f32) {
        self.time_left = self.time_left.min(0) + if pace > 0.0 { 1_000 * STEP as i64 } else { 0 };
        while self.time_left > 0 {
            if self.turns.is_empty() && self.visits.as_ref().is_none_or(VecDeque::is_empty) {
                self.admission.end_round();
                self.take_in();
            }
            self.arrive();
            let visit = self.visits.as_mut().and_then(VecDeque::pop_front);
            let Some(space) = visit.or_else(|| self.turns.pop_front()) else { break };
            let (id, accepted_at) = self.pending[space].pop_front().unwrap();
            let (wait, left) = (self.now - accepted_at, self.pending[space].len());
            let took = (1e3 * STEP as f32 / pace) as i64 * self.slowness[space];
            self.time_left -= took;
            let effort = Effort { micros: took as u32 / 2, waited: wait.saturating_sub(self.distance) };
            let wave = Finished {
                events: 1,
                longest_wait: Some(wait),
                effort,
                of_clients: -1,
                ..Finished::default()
            };
            self.admission.on_edit(&self.names[space], wave, left as u64);
            self.finished[space] += 1;
            self.stint += took;
            if self.stint < self.longest_stint.min(100 * left as i64) {
                self.turns.push_front(space);
            } else {
                self.stint = 0;
                self.turns.extend((left > 0).then_some(space));
            }
            let second = &mut self.seconds[self.now as usize / 1_000];
            second.finished += 1;
            second.waits.push(self.now - id.boot);
            second.quiet_wait = second.quiet_wait.max(if space == QUIET { self.now - id.boot } else { 0 });
            self.finished_keys.push(id.number);
        }
        self.now += STEP;
        if self.moves_at == Some(self.now) {
            let last = std::mem::take(&mut self.admission);
            self.admission.update(self.now);
            if self.is_move_planned {
                self.names.iter().for_each(|space| self.admission.inherit(space, last.usual_of(space)));
            } else {
                let told = last.usual_in_a_surge(HashRange::ALL);
                told.iter().flatten().for_each(|(space, usual)| self.admission.inherit(space, *usual));
            }
            self.admission.on_new_shard(HashRange::ALL);
        }
        self.admission.update(self.now);
        self.take_in();
        while self.admission.end_round() {
            self.take_in();
        }
    }

    /// Forty seconds, in each step of which it is offered one post of a quiet space and `flood(now)` of random
    /// others, and finishes `pace(now)`.
    fn play(mut self, flood: impl Fn(Millis) -> usize, pace: impl Fn(Millis) -> usize) -> Vec<Second> {
        let (spaces, mut keys) = (self.names.len() - 1, 0u64..);
        while self.now < 40_000 {
            // Clients have only so many connections.
            let under_way = self.pending.iter().map(VecDeque::len).sum::<usize>();
            for key in keys.by_ref().take(flood(self.now).min(30_000usize.saturating_sub(under_way))) {
                self.post(1 + xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes()) as usize % spaces, key);
            }
            self.post(QUIET, keys.next().unwrap());
            self.step(pace(self.now) as f32);
        }
        self.seconds
    }
}

#[track_caller]
fn assert_held(seconds: &[Second], pace: usize, spaces: usize) {
    let figures = Vec::from_iter(seconds.iter().map(|second| (second.finished, second.p99())));
    assert!(
        figures.iter().all(|&(finished, p99)| finished >= 95 * pace && p99 < 250),
        "{spaces}: {figures:?}"
    );
}

fn refusals(seconds: &[Second]) -> usize {
    seconds.iter().map(|second| second.refused + second.quiet_refused).sum()
}

#[test]
fn a_lasting_flood_is_cut_to_what_the_lane_finishes_and_waits_are_held_short() {
    for spaces in [1, 30, 300, 2_000, 9_000] {
        let seconds = Lane::new(spaces).play(|now| if now < 30_000 { 200 } else { 50 }, |_| 100);
        assert_held(&seconds[if spaces == 1 { 8 } else { 4 }..30], 100, spaces);
        let shorter = Lane::new(spaces).play(|now| if now < 2_800 { 200 } else { 50 }, |_| 100);
        assert_eq!((refusals(&shorter[..3]), refusals(&seconds[31..])), (0, 0), "{spaces}");
        assert_eq!(refusals(&seconds[..3]), 0, "{spaces}");
    }
}

#[test]
fn a_flood_into_300_spaces_is_not_refused_early() {
    let seconds =
        Lane { longest_stint: 0, ..Lane::new(300) }.play(|now| if now < 30_000 { 200 } else { 50 }, |_| 100);
    assert_eq!(refusals(&seconds[..3]), 0);
}

/// Draws by Zipf's law from 1 to `count`.
fn popular(key: u64, count: usize) -> usize {
    (count as f64 + 1.0).powf(xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes()) as f64 / u64::MAX as f64)
        as usize
}

/// The first half of the spaces take three quarters of the lane, times `own` from 15 to 45 s, when the others add `others` times that.
fn surge(mut lane: Lane, pace: f32, own: f32, others: f32) -> Lane {
    let (half, mut due, mut keys) = (lane.names.len() / 2, [0.0; 2], 0u64..);
    while lane.now < 50_000 {
        let times = if (15_000..45_000).contains(&lane.now) { [own, others] } else { [1.0, 0.0] };
        for side in 0..2 {
            due[side] += 0.75 * pace * times[side];
            for key in keys.by_ref().take(due[side] as usize) {
                lane.post(side * half + popular(key, half), key);
            }
            due[side] %= 1.0;
        }
        lane.step(if lane.slow_time.contains(&lane.now) { pace / 2.0 } else { pace });
    }
    lane
}

fn together(seconds: &[Second]) -> Second {
    let waits = seconds.iter().flat_map(|second| second.waits.clone()).collect();
    Second { waits, finished: seconds.iter().map(|second| second.finished).sum(), ..Second::default() }
}

#[test]
fn a_fivefold_surge_costs_steady_tenants_no_refusal_however_large_they_are_and_however_slow_the_lane() {
    for (pace, spaces, distance) in [(100.0, 150, 0), (100.0, 3_000, 0), (1.5, 40, 0), (100.0, 150, 50)] {
        let lane = surge(Lane { distance, ..Lane::new(spaces) }, pace, 1.0, 4.0);
        let (during, after) = (together(&lane.seconds[15..45]), together(&lane.seconds[46..]));
        let figures = (pace, spaces, distance, during.finished, during.p99(), after.p99());
        // Among thousands, a few have hardly been seen before, and cannot be told from those that surge.
        assert!(lane.refused[..=spaces / 2].iter().sum::<usize>() <= spaces / 500, "{figures:?}");
        assert!(
            during.finished as f32 >= 0.95 * 3_000.0 * pace && during.p99() <= 250 + 2 * distance,
            "{figures:?}"
        );
        assert!(refusals(&lane.seconds[46..]) == 0 && after.p99() <= distance + STEP, "{figures:?}");
    }
}

/// 900 spaces post by chance on a lane that is never free, and from 8 s on 900 new ones post four times as much.
fn surge_of_newcomers(load: usize, pace: f32) -> Lane {
    let (mut lane, mut keys) = (Lane::new(1_800), 0u64..);
    while lane.now < 30_000 {
        // A round lasts for three steps.
        let counts =
            if lane.now % 30 > 0 { [0, 0] } else { [3 * load, if lane.now < 8_000 { 0 } else { 12 * load }] };
        lane.admission.close_round();
        for key in keys.by_ref().take(counts[0] + counts[1]) {
            let is_new = counts[1] > 0 && key % 5 > 0;
            lane.post(900 * usize::from(is_new) + popular(key, 900), key);
        }
        lane.step(pace);
    }
    lane
}

#[test]
fn the_first_moments_of_a_surge_do_not_make_it_usual() {
    let lane = surge_of_newcomers(45, 60.0);
    assert_eq!(lane.names[901..].iter().map(|space| lane.admission.usual_of(space)).sum::<u32>(), 0);
}

#[test]
fn small_tenants_of_a_nearly_full_lane_are_not_refused_for_posting_by_chance() {
    let refused = [45, 54].map(|load| surge_of_newcomers(load, 60.0).refused[..=900].iter().sum::<usize>());
    assert_eq!(refused, [0, 0]);
}

#[test]
fn what_is_usual_counts_for_less_when_all_tenants_surge() {
    for pace in [100.0, 1.5] {
        let during = together(&surge(Lane::new(150), pace, 5.0, 0.0).seconds[25..45]);
        assert!(
            during.finished as f32 >= 0.95 * 2_000.0 * pace && during.p99() <= 500,
            "{pace}: {}",
            during.p99()
        );
    }
}

#[test]
fn spaces_that_surge_get_equal_cpu_time_and_not_equal_numbers_of_events() {
    let mut lane = Lane::new(30);
    lane.slowness[1..=10].fill(10);
    for key in 0..1_000_000 {
        lane.post(1 + key as usize % 30, key);
        (key % 1_000 == 0).then(|| lane.step(100.0));
        (lane.now == 5_000).then(|| lane.finished.fill(0));
    }
    // The store's part of each is the same.
    assert!((4..=10).contains(&(lane.finished[30] / lane.finished[1])), "{:?}", lane.finished);
}

/// How many timers of 100 µs fire in the second second, on a lane of which clients take that share.
fn timers_fired(of_clients: f32, timers_set: u64) -> usize {
    let (space, mut admission, mut fired) = (Name::new("a").unwrap(), Admission::default(), 0);
    for now in (0..2_000).step_by(STEP as usize) {
        admission.update(now);
        let count = if admission.has_spare_time() { admission.timers_allowed(&space) } else { 0 };
        (count > 0).then(|| admission.on_timers(&space, count));
        let wave = Finished {
            events: 1,
            longest_wait: (of_clients > 0.0).then_some(0),
            effort: Effort { micros: 60, waited: 0 },
            timers: timers_set,
            ..Finished::default()
        };
        admission.on_edit(&space, wave, 0);
        let took =
            Duration::from_millis(STEP).mul_f32(of_clients) + Duration::from_micros(100) * count as u32;
        admission.time_round(took, took);
        fired += if now >= 1_000 { count } else { 0 };
    }
    fired
}

#[test]
fn timers_take_what_clients_leave_but_never_starve_and_keep_up_with_those_that_clients_set() {
    let fired = [(0.0, 0), (0.3, 0), (1.0, 0), (1.0, 20)].map(|(busy, set)| timers_fired(busy, set));
    let expected = [9_000..12_000, 2_000..5_000, 500..2_500, 2_000..6_000];
    assert!(fired.iter().zip(expected).all(|(fired, range)| range.contains(fired)), "{fired:?}");
}

#[test]
fn timers_get_half_of_a_lane_that_another_spaces_backlog_would_fill() {
    let [space, busy] = ["a", "busy"].map(|name| Name::new(name).unwrap());
    let (mut admission, mut spent) = (Admission::default(), 0);
    for now in (0..2_000).step_by(STEP as usize) {
        admission.update(now);
        let count = if admission.has_spare_time() { admission.timers_allowed(&space) } else { 0 };
        (count > 0).then(|| admission.on_timers(&space, count));
        let cost = count as Micros * admission.accounts.of(&space).timer_cost;
        let events = STEP.saturating_sub(cost / 1_000);
        let effort = Effort { micros: 1_000 * events as u32, waited: 0 };
        let wave = Finished { events, longest_wait: Some(now), effort, ..Finished::default() };
        admission.on_edit(&busy, wave, 20_000);
        admission.time_round(Duration::from_millis(STEP), Duration::from_millis(STEP));
        spent += if now >= 1_000 { cost } else { 0 };
    }
    assert!((400_000..600_000).contains(&spent), "{spent}");
}

#[test]
fn forged_webhooks_do_not_take_the_room_of_their_spaces_posts() {
    use tidewell_model::hook::Delivery;

    let refused_after = |forgeries: u64| {
        let mut lane = Lane::new(1);
        for key in 0..forgeries {
            let (call, (headers, body)) = (lane.call(1, key, Json::NULL), Default::default());
            let forged = Delivery { program: call.space.clone(), stream: call.space.clone(), headers, body };
            lane.admission.offer(
                Arrival { request: Request::Hook(Box::new(forged)), seems_forged: true, ..call },
                false,
            );
        }
        while lane.admission.next_refusal().is_some() {}
        [QUIET, 1].into_iter().for_each(|space| lane.post(space, 0));
        lane.take_in();
        lane.refused
    };
    assert_eq!([0, 20_000].map(refused_after), [[0, 0], [0, 0]]);
}

#[test]
fn forged_webhooks_do_not_take_the_room_of_real_ones() {
    use tidewell_model::hook::Delivery;

    let mut lane = Lane::new(1);
    let mut real_ones = 0;
    for key in 0..20_100 {
        let (call, (headers, body)) = (lane.call(1, key, Json::NULL), Default::default());
        let delivery = Delivery { program: call.space.clone(), stream: call.space.clone(), headers, body };
        let call = Arrival { request: Request::Hook(Box::new(delivery)), seems_forged: key < 20_000, ..call };
        real_ones += lane.admission.offer(call, false).iter().filter(|it| !it.seems_forged).count();
    }
    lane.admission.end_round();
    real_ones += std::iter::from_fn(|| lane.admission.next(|_| false)).filter(|it| !it.seems_forged).count();
    assert_eq!(real_ones, 100);
}

#[test]
fn a_surge_gets_less_of_a_lane_while_another_lanes_usual_work_lacks_a_core() {
    let play = |pace: f32, on_a_core: f32, flood: usize, is_asked: bool| {
        let mut lane = Lane::new(30);
        for step in 0..1_500 {
            let (flood, pace) = if step < 1_000 { (0, 100.0) } else { (flood, pace) };
            lane.admission.is_asked_to_give_way = is_asked;
            (0..30).for_each(|number| lane.post(1 + number % 10, 300 * step + number as u64));
            (0..flood).for_each(|number| lane.post(11 + number % 20, 300 * step + number as u64));
            lane.step(pace);
            let took = Duration::from_millis(STEP).mul_f32(lane.finished_keys.drain(..).len() as f32 / pace);
            lane.admission.time_round(took, took.mul_f32(on_a_core));
        }
        (lane.seconds[14].finished, lane.admission.lacks_a_core())
    };
    assert!(play(25.0, 0.6, 0, false).1 && !play(25.0, 0.97, 0, false).1);
    let [(alone, asks), (beside, _)] = [false, true].map(|is_asked| play(100.0, 0.6, 300, is_asked));
    assert!(alone > 9_900 && !asks && (5_000..8_000).contains(&beside), "{alone}, {asks}, {beside}");
    assert_eq!(play(100.0, 0.6, 50, true).0, 8_000, "what fits is not held back");
}

#[test]
fn errands_wait_while_clients_keep_the_lane_busy_but_not_for_long() {
    let admitted = |took| {
        let (space, mut admission) = (Name::new("a").unwrap(), Admission::default());
        let round = |&now: &Millis| {
            admission.update(now);
            admission.on_edit(
                &space,
                Finished { events: 1, longest_wait: Some(0), ..Finished::default() },
                0,
            );
            let took = Duration::from_millis(took);
            admission.time_round(took, took);
            admission.admit_errands() && now >= 1_000
        };
        (0..2_000).step_by(STEP as usize).filter(round).count()
    };
    assert_eq!([3, 10].map(admitted), [100, 10]);
}

#[test]
fn a_flood_is_cut_again_soon_after_the_lane_slows_down_or_stalls() {
    for (slow, pace_after) in [(30, 30), (5, 100)] {
        let pace = |now| match now {
            ..12_000 => 100,
            12_000..15_000 => slow,
            _ => pace_after,
        };
        assert_held(&Lane::new(9_000).play(|_| 200, pace)[20..40], pace_after, slow);
    }
}

#[test]
fn the_neighbour_of_a_flood_is_spared() {
    for (spaces, wait) in [(1, 0), (30, STEP)] {
        let seconds = Lane { longest_stint: 0, ..Lane::new(spaces) }.play(|_| 200, |_| 100);
        assert_eq!(seconds.iter().map(|second| second.quiet_refused).sum::<usize>(), 0, "{spaces}");
        let waits = Vec::from_iter(seconds.iter().map(|second| second.quiet_wait));
        assert!(waits.iter().all(|&it| it <= wait), "{spaces}: {waits:?}");
    }
}

#[test]
fn the_neighbour_of_floods_that_run_in_stints_is_spared() {
    for (visits, wait) in [(Some(VecDeque::new()), STEP), (None, 2 * STEP)] {
        let seconds = Lane { visits, ..Lane::new(30) }.play(|_| 200, |_| 100);
        let waits = Vec::from_iter(seconds.iter().map(|second| second.quiet_wait));
        assert!(
            seconds.iter().all(|second| second.quiet_refused == 0 && second.quiet_wait <= wait),
            "{waits:?}"
        );
    }
}

#[test]
fn usual_calls_that_are_too_many_wait_before_their_acceptance() {
    let (mut lane, mut keys, mut longest) = (Lane::new(3_000), 0u64.., 0);
    while lane.now < 25_000 {
        keys.by_ref().take(80).for_each(|key| lane.post(1 + key as usize % 3_000, key));
        lane.step(if lane.now < 15_000 { 100.0 } else { 20.0 });
        let oldest = lane.pending.iter().filter_map(|events| Some(lane.now - events.front()?.1)).max();
        lane.admission.on_oldest_event(oldest.unwrap_or(0));
        // In between, calls are overdue, and the lane has yet to refuse them.
        longest = longest.max(oldest.filter(|_| !(16_500..23_000).contains(&lane.now)).unwrap_or(0));
    }
    assert!(longest <= 300, "{longest}");
    assert!(refusals(&lane.seconds[..17]) == 0 && lane.seconds[24].finished >= 1_900);
}

#[test]
fn usual_calls_do_not_wait_for_spaces_whose_loads_hang() {
    let (mut lane, mut keys) = (Lane::new(600), 0u64..);
    while lane.now < 30_000 {
        lane.first_stuck = if lane.now < 15_000 { usize::MAX } else { 200 };
        keys.by_ref().take(60).for_each(|key| lane.post(1 + key as usize % 600, key));
        lane.step(100.0);
    }
    let longest = lane.seconds.iter().flat_map(|second| &second.waits).max();
    assert!(refusals(&lane.seconds) == 0 && longest <= Some(&(5 * STEP)), "{longest:?}");
}

#[test]
fn a_late_raft_thread_holds_back_a_flood_but_not_a_few_calls() {
    let (mut lane, mut keys) = (Lane::new(300), 0u64..);
    while lane.now < 20_000 {
        lane.admission.on_log_delay(100);
        keys.by_ref()
            .take(if lane.now < 10_000 { 80 } else { 1 })
            .for_each(|key| lane.post(1 + key as usize % 300, key));
        lane.step(100.0);
    }
    assert!(lane.seconds[9].finished < 1_000, "{}", lane.seconds[9].finished);
    assert_eq!((refusals(&lane.seconds[12..]), lane.seconds[19].finished), (0, 100));
}

#[test]
fn usual_calls_do_not_wait_for_a_raft_thread_that_is_late_for_a_while() {
    let (mut lane, mut keys) = (Lane::new(300), 0u64..);
    while lane.now < 18_000 {
        lane.admission.on_log_delay(if lane.now < 15_000 { 0 } else { 60 });
        keys.by_ref().take(70).for_each(|key| lane.post(1 + key as usize % 300, key));
        lane.step(100.0);
    }
    assert_eq!((refusals(&lane.seconds), together(&lane.seconds[15..18]).p99()), (0, 0));
}

#[test]
fn a_surge_that_pauses_for_a_second_is_not_taken_for_a_new_burst() {
    let seconds = Lane::new(300).play(|now| if (10_000..11_500).contains(&now) { 50 } else { 200 }, |_| 100);
    assert_held(&seconds[12..20], 100, 300);
}

#[test]
fn a_space_whose_runs_go_first_is_spared_by_many_that_are_slow() {
    let mut lane = Lane::new(100);
    lane.slowness[1..].fill(100);
    for key in 1..4_000 {
        (0..10).for_each(|index| lane.post(1 + (10 * key + index) as usize % 100, key << 8 | index));
        (key % 50 == 0).then(|| lane.post(QUIET, key << 8 | 255));
        lane.arrive();
        let quiet = lane.turns.iter().position(|&space| space == QUIET).and_then(|at| lane.turns.remove(at));
        quiet.inspect(|&quiet| lane.turns.push_front(quiet));
        lane.step(100.0);
    }
    assert!(lane.admission.surge.is_on(lane.now));
    assert_eq!(Vec::from_iter(lane.seconds.iter().map(|second| second.quiet_refused)), [0; 60]);
}

#[test]
fn bursts_hiccups_and_backlogs_that_shrink_are_not_refused() {
    for spaces in [1, 9_000] {
        let bursts = |now| match now % 20_000 {
            ..200 => 1_200,
            10_000..11_000 => 300,
            _ => 60,
        };
        let hiccups = |now| if now % 1_000 < 100 { 0 } else { 100 };
        let outage = |now| if (5_000..7_000).contains(&now) { 0 } else { 100 };
        let runs = [
            Lane::new(spaces).play(bursts, |_| 100),
            Lane::new(spaces).play(|now| if now % 10_000 < 1_000 { 300 } else { 60 }, |_| 100),
            Lane::new(spaces).play(|_| 88, hiccups),
            Lane::new(spaces).play(|_| 74, outage),
        ];
        assert_eq!(
            runs.map(|seconds| seconds.iter().map(|second| second.refused).sum::<usize>()),
            [0; 4],
            "{spaces}"
        );
    }
}

#[test]
fn steady_work_on_a_nearly_full_lane_that_slows_for_two_seconds_is_not_refused() {
    let pace = |now| if (25_000..27_000).contains(&now) { 50 } else { 100 };
    assert_eq!(refusals(&Lane::new(3_000).play(|_| 87, pace)), 0);
}

#[test]
fn a_new_leader_whose_caches_are_cold_for_seconds_refuses_nothing() {
    for spaces in [30, 3_000] {
        let mut lane = Lane::new(spaces);
        lane.admission.on_new_shard(HashRange::ALL);
        assert_eq!(refusals(&lane.play(|_| 60, |now| if now < 2_000 { 15 } else { 100 })), 0, "{spaces}");
    }
}

#[test]
fn a_lost_leaders_busiest_spaces_wait_no_longer_than_its_others() {
    let (mut lane, mut keys) = (Lane::new(600), 0u64..);
    while lane.now < 20_000 {
        if lane.now == 10_000 {
            lane.admission.on_new_shard(HashRange::ALL);
            lane.admission.update(lane.now);
        }
        // What has waited for the election comes at once.
        let inherited = match lane.now {
            ..10_000 => 0,
            10_000 => 2_500,
            _ => 25,
        };
        for (first, count) in [(0, 50), (300, inherited)] {
            keys.by_ref().take(count).for_each(|key| lane.post(first + popular(key, 300), key));
        }
        lane.step(if (10_000..11_000).contains(&lane.now) { 60.0 } else { 100.0 });
    }
    let longest = lane.seconds.iter().flat_map(|second| &second.waits).max();
    assert!(refusals(&lane.seconds) == 0 && longest <= Some(&1_100), "{longest:?}");
}

#[test]
fn a_slow_and_crowded_lane_that_starts_near_its_peak_refuses_nothing() {
    for (pace, spaces, stall) in [(1.3, 20, 0), (1.3, 20, 500), (1.3, 200, 1_000), (100.0, 200, 1_000)] {
        let (mut lane, mut keys) = (Lane::new(spaces), 0u64..);
        while lane.now < 30_000 {
            // Each comes by chance, and together they take nine tenths of the lane.
            for key in keys.by_ref().take((10.0 * pace) as usize) {
                if xxhash_rust::xxh3::xxh3_64(&key.to_be_bytes()) % 100 < 9 {
                    lane.post(popular(key, spaces), key);
                }
            }
            lane.step(if lane.now < stall { 0.0 } else { pace });
            let took = Duration::from_millis(STEP).mul_f32(lane.finished_keys.drain(..).len() as f32 / pace);
            lane.admission.time_round(took, took.mul_f32(0.85));
        }
        assert_eq!(refusals(&lane.seconds), 0, "{pace}, {spaces}, {stall}");
    }
}

#[test]
fn a_surge_of_clients_that_have_only_so_many_posts_under_way_does_not_become_usual() {
    let (mut lane, mut keys) = (Lane::new(150), 0u64..);
    while lane.now < 16_000 {
        let room = 3_000usize.saturating_sub(lane.admission.new_work.waiting[Class::Excess as usize]);
        for (first, count) in [(0, 60), (75, if lane.now < 10_000 { 0 } else { room.min(300) })] {
            keys.by_ref().take(count).for_each(|key| lane.post(first + popular(key, 75), key));
        }
        lane.step(100.0);
    }
    assert_eq!(lane.refused[..=75].iter().sum::<usize>(), 0);
    assert_held(&lane.seconds[12..16], 100, 150);
}

#[test]
fn a_surge_whose_clients_run_out_of_posts_is_refused_before_it_is_overdue_although_usual_calls_catch_up() {
    let (mut lane, mut keys) = (Lane::new(1_800), 0u64..);
    while lane.now < 16_000 {
        let room = 15_000usize.saturating_sub(lane.admission.new_work.waiting[Class::Excess as usize]);
        let flood = if lane.now < 10_000 { 0 } else { room.min(152) };
        for (first, count) in [(0, 38), (900, flood)] {
            keys.by_ref().take(count).for_each(|key| lane.post(first + popular(key, 900), key));
        }
        // Receiving the flood takes the lane's core.
        lane.step(52.0 - flood as f32 / if lane.admission.refuses() { 15.0 } else { 6.0 });
    }
    assert_eq!(lane.refused[..=900].iter().sum::<usize>(), 0);
    assert!(lane.seconds.iter().flat_map(|second| &second.waits).all(|&wait| wait < queue::BURST_WAIT));
}

#[test]
fn a_crowded_lane_stops_refusing_once_the_load_fits_although_half_of_it_is_not_usual() {
    let (mut lane, mut keys) = (Lane::new(150), 0u64..);
    while lane.now < 25_000 {
        let others = match lane.now {
            ..10_000 => 0,
            10_000..13_000 => 300,
            _ => 45,
        };
        for (first, count) in [(0, 40), (75, others)] {
            keys.by_ref().take(count).for_each(|key| lane.post(first + popular(key, 75), key));
        }
        lane.step(100.0);
        let took = Duration::from_micros(100) * lane.finished_keys.drain(..).len() as u32;
        lane.admission.time_round(took, took.mul_f32(0.6));
    }
    assert!(refusals(&lane.seconds[..13]) > 0);
    assert_eq!(refusals(&lane.seconds[15..]), 0);
}

#[test]
fn steady_tenants_keep_their_standing_when_their_shard_moves_in_a_surge() {
    let lane = surge(Lane { moves_at: Some(30_000), ..Lane::new(150) }, 100.0, 1.0, 4.0);
    assert_eq!(lane.refused[..=75].iter().sum::<usize>(), 0);
}

#[test]
fn steady_tenants_keep_their_standing_when_their_leader_fails_in_a_surge() {
    let lane =
        surge(Lane { moves_at: Some(30_000), is_move_planned: false, ..Lane::new(150) }, 100.0, 1.0, 4.0);
    assert_eq!(lane.refused[..=75].iter().sum::<usize>(), 0);
}

#[test]
fn steady_tenants_are_not_refused_when_their_lane_slows_for_a_moment_in_a_surge() {
    let lane = surge(Lane { slow_time: 25_000..26_500, ..Lane::new(150) }, 100.0, 1.0, 4.0);
    assert_eq!(lane.refused[..=75].iter().sum::<usize>(), 0);
}

/// A lane that is so many percent full takes over half as much again, from one of three nodes. At first it is slow.
fn refusals_in_a_rolling_restart(load: usize) -> usize {
    let (mut lane, mut keys) = (Lane::new(300), 0u64..);
    while lane.now < 40_000 {
        if lane.now == 20_000 {
            lane.names[201..].iter().for_each(|space| lane.admission.inherit(space, 30 * load as u32));
            lane.admission.on_new_shard(HashRange::ALL);
        }
        let spaces = if lane.now < 20_000 { 200 } else { 300 };
        for key in keys.by_ref().take(load * spaces / 200) {
            lane.post(1 + xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes()) as usize % spaces, key);
        }
        lane.step(if (20_000..22_000).contains(&lane.now) { 30.0 } else { 100.0 });
    }
    refusals(&lane.seconds)
}

#[test]
fn a_half_full_lane_refuses_nothing_in_a_rolling_restart() {
    assert_eq!(refusals_in_a_rolling_restart(50), 0);
}

#[test]
#[should_panic(expected = "known issue: the other nodes lack room")]
fn known_issue_a_rolling_restart_at_three_quarters_of_the_peak_refuses_posts() {
    assert_eq!(refusals_in_a_rolling_restart(76), 0, "known issue: the other nodes lack room");
}

/// A lone space gets so many times what it can finish. Gives when it is first refused, and how long its events wait at most.
fn onset_of_a_flood(times: usize, lasts: Millis) -> (Option<usize>, Millis) {
    let seconds = Lane::new(1).play(|now| if now < lasts { 5 * times - 1 } else { 1 }, |_| 5);
    (seconds.iter().position(|it| it.refused > 0), seconds.iter().map(Second::p99).max().unwrap())
}

#[test]
fn a_lone_spaces_steep_flood_is_refused_within_two_seconds_and_its_burst_is_not() {
    for times in [5, 8] {
        let (refused_in, longest_wait) = onset_of_a_flood(times, 20_000);
        assert!(
            refused_in == Some(1) && longest_wait < 2_000 * (times as Millis - 1),
            "{times}: {longest_wait}"
        );
    }
    assert_eq!([3, 5].map(|times| onset_of_a_flood(times, 1_200).0), [None; 2]);
}

#[test]
#[should_panic(expected = "known issue: accepted events take seconds")]
fn known_issue_the_first_seconds_of_an_overload_make_accepted_events_wait() {
    let seconds = Lane::new(1).play(|now| if now < 12_000 { 500 } else { 50 }, |_| 100);
    assert_held(&seconds[8..12], 100, 1);
    let waits = Vec::from_iter(seconds[..8].iter().map(Second::p99));
    assert!(waits.iter().all(|&it| it <= 2_000), "known issue: accepted events take seconds: {waits:?}");
}

/// The model assumes that receiving and refusing the surge take a fifth of the lane's time.
#[test]
#[should_panic(expected = "known issue: steady spaces are refused")]
fn known_issue_a_surge_gets_steady_spaces_of_a_nearly_full_lane_refused() {
    let steady_refusals = |load| {
        let (mut lane, mut keys) = (Lane::new(150), 0u64..);
        while lane.now < 20_000 {
            let (flood, pace) = if lane.now < 10_000 { (0, 100.0) } else { (300, 80.0) };
            for (first, count) in [(0, load), (75, flood)] {
                keys.by_ref().take(count).for_each(|key| lane.post(first + popular(key, 75), key));
            }
            lane.step(pace);
        }
        lane.refused[..=75].iter().sum::<usize>()
    };
    assert_eq!(steady_refusals(60), 0);
    assert_eq!(steady_refusals(85), 0, "known issue: steady spaces are refused");
}

/// The lane is three quarters full. Relief takes longer than this spell, since a theft is known only as a mean over seconds.
#[test]
#[should_panic(expected = "known issue: steady posts are refused")]
fn known_issue_a_machine_that_loses_half_of_its_cpu_time_refuses_posts() {
    let seconds = Lane::new(300).play(|_| 75, |now| if (20_000..25_000).contains(&now) { 45 } else { 100 });
    assert_eq!((refusals(&seconds[..20]), refusals(&seconds[27..])), (0, 0));
    let refused = Vec::from_iter(seconds[20..27].chunks(1).map(refusals));
    assert_eq!(refused, [0; 7], "known issue: steady posts are refused");
}

/// A lane that is four fifths full is offered twice that from 10 to 20 s. Refused posts are repeated as the packages do it, until
/// all are accepted. Gives the new posts that are refused in each second, and when the last repeat was made.
fn after_an_overload(spaces: usize) -> (Lane, Vec<usize>, Millis) {
    let (mut lane, mut keys) = (Lane::new(spaces), 0u64..);
    let (mut failures, mut repeats) = (BTreeMap::<u64, u32>::new(), BTreeSet::<(Millis, u64)>::new());
    let (mut refused, mut last_repeat) = (vec![0; 58], 0);
    let hash = |key: u64| xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes());
    while lane.now < 58_000 {
        let second = lane.now as usize / 1_000;
        let mut posts = Vec::from_iter(keys.by_ref().take(if (10..20).contains(&second) { 32 } else { 16 }));
        while repeats.first().is_some_and(|(at, _)| *at <= lane.now) {
            posts.extend(repeats.pop_first().map(|(_, key)| key));
            last_repeat = lane.now;
        }
        posts.sort_by_key(|&key| hash(key + lane.now));
        posts.into_iter().for_each(|key| lane.post(1 + hash(key) as usize % spaces, key));
        lane.step(20.0);
        for key in lane.refused_keys.drain(..) {
            let count = failures.entry(key).or_default();
            let pause = tidewell_model::backoff(50, 2_000, *count);
            repeats.insert((lane.now + pause / 2 + hash(key + lane.now) % (pause / 2), key));
            refused[second] += usize::from(*count == 0);
            *count += 1;
        }
    }
    (lane, refused, last_repeat)
}

#[test]
fn new_posts_are_taken_again_a_second_after_an_overload_and_its_repeats_get_all_that_they_leave() {
    for spaces in [1, 5, 300, 3_000] {
        let (lane, refused, last_repeat) = after_an_overload(spaces);
        let waits = Vec::from_iter(lane.seconds[21..58].iter().map(Second::p99));
        assert!(refused[19] > 0 && refused[21..].iter().all(|&it| it == 0), "{spaces}: {refused:?}");
        // 12,000 posts are left over, and the lane has room for 400 a second.
        assert!(
            last_repeat < 53_000 && waits.iter().all(|&it| it <= 250),
            "{spaces}: {last_repeat}, {waits:?}"
        );
    }
}

#[test]
fn a_repeat_that_only_its_node_has_refused_counts_as_one() {
    let mut lane = Lane::new(1);
    let Arrival { space, request, .. } = lane.call(1, 7, Json::NULL);
    let (ticket, mut repeat) =
        (ticket_of(&space, &request).unwrap(), Request::Repeat(9_000, request.clone().into()));
    lane.admission.unwrap_repeat(&space, &mut repeat);
    assert_eq!((repeat, lane.admission.seniority.age_of_repeat(ticket, 1_000)), (request, Some(10_000)));
}

#[test]
fn a_repeat_gets_into_a_queue_that_others_keep_full() {
    let (mut lane, large) = (Lane::new(1), Json::of(&"x".repeat(1_023 * 1_024)));
    while !lane.finished_keys.contains(&0) {
        let own = (lane.now > 10_000 && lane.now.is_multiple_of(3_000)).then_some(0);
        for key in (1..=20).map(|n| 100 * lane.now + n).chain(own).collect::<Vec<_>>() {
            let call = lane.call(1, key, large.clone());
            lane.admission.offer(call, false).into_iter().for_each(|call| lane.accept(call));
        }
        lane.step(1.0);
        assert!(lane.now < 40_000);
    }
}

#[test]
fn bursts_are_let_in_again_soon_after_a_flood() {
    for spaces in [1, 30, 9_000] {
        for (burst, between) in [(200, 70), (800, 0)] {
            let load = |now| match now {
                ..10_000 => 200,
                _ if now % 1_000 < 100 => burst,
                _ => between,
            };
            let seconds = Lane::new(spaces).play(load, |_| 100);
            assert!(refusals(&seconds[..10]) > 0);
            assert_eq!(refusals(&seconds[13..]), 0, "{spaces}, {burst}");
        }
    }
}

#[test]
fn spaces_far_from_their_executor_are_let_in_again_after_a_flood() {
    let cases = [(300, 80), (30, 150), (100, 150)];
    for ((spaces, distance), longest_stint) in cases.into_iter().flat_map(|it| [(it, 0), (it, 2_000)]) {
        let far = || Lane { distance, longest_stint, ..Lane::new(spaces) };
        assert_eq!(refusals(&far().play(|_| 80, |_| 100)), 0, "the later load fits");
        let seconds = far().play(|now| if now < 20_000 { 200 } else { 80 }, |_| 100);
        if distance < 150 {
            assert_held(&seconds[12..20], 100, spaces);
        }
        // Events that join a backlog do not travel here, so among few spaces the model hides a distance's worth of their wait.
        let longest = if spaces < 100 || longest_stint == 0 { 2 * distance + 50 } else { distance + 100 };
        let held = Vec::from_iter(seconds[12..20].iter().map(|second| (second.finished, second.p99())));
        assert!(
            held.iter().all(|&(finished, p99)| finished >= 9_500 && p99 <= longest),
            "{spaces}: {held:?}"
        );
        assert_eq!(refusals(&seconds[23..]), 0, "{spaces}");
    }
}

#[test]
fn a_flood_far_from_its_executor_waits_no_longer_than_others() {
    let is_held = |spaces| {
        let seconds = Lane { distance: 150, longest_stint: 0, ..Lane::new(spaces) }
            .play(|now| if now < 20_000 { 200 } else { 80 }, |_| 100);
        seconds[12..20].iter().all(|second| second.p99() < 250)
    };
    assert!(is_held(30) && is_held(100));
}

#[test]
fn refusals_end_a_second_after_a_flood_far_from_its_executor() {
    for (spaces, distance, after) in [(110, 150, 80), (30, 150, 50), (1, 150, 50), (1, 300, 80)] {
        let seconds = Lane { distance, ..Lane::new(spaces) }
            .play(|now| if now < 20_000 { 200 } else { after }, |_| 100);
        assert!(refusals(&seconds[..20]) > 0);
        assert_eq!(refusals(&seconds[21..]), 0, "{spaces}, {distance}");
    }
}

#[test]
fn refusals_end_a_second_after_a_flood_300_ms_from_its_executor() {
    for spaces in [5, 110] {
        let seconds = Lane { distance: 300, ..Lane::new(spaces) }
            .play(|now| if now < 20_000 { 200 } else { 90 }, |_| 100);
        assert_eq!(refusals(&seconds[21..]), 0, "{spaces}");
    }
}

#[test]
fn a_lane_whose_pace_wavers_under_a_flood_is_not_taken_for_a_distant_one() {
    for (spaces, period) in [(1, 400), (300, 1_000), (9_000, 100), (9_000, 400)] {
        let pace = |now: Millis| 50 + xxhash_rust::xxh3::xxh3_64(&(now / period).to_le_bytes()) as usize % 60;
        let seconds = Lane::new(spaces).play(|_| 200, pace);
        let waits = Vec::from_iter(seconds[15..40].iter().map(Second::p99));
        assert!(waits.iter().sum::<Millis>() < 25 * 250 && waits.iter().all(|&it| it < 500), "{waits:?}");
    }
}

#[test]
fn waits_that_no_limit_can_shorten_do_not_choke_the_lane() {
    let far = |distance| Lane { distance, ..Lane::new(9_000) };
    assert_eq!(refusals(&far(400).play(|_| 80, |_| 100)[12..]), 0);
    let seconds = far(80).play(|now| if now < 30_000 { 200 } else { 80 }, |_| 100);
    assert!(seconds[15..30].iter().map(|second| second.finished).sum::<usize>() >= 15 * 9_000);
    assert_eq!(refusals(&seconds[33..]), 0);
}

#[test]
fn a_client_that_seldom_retries_is_not_kept_out_by_eager_ones() {
    for spaces in [1, 1_000] {
        let (mut lane, mut asking) = (Lane::new(spaces), Vec::from_iter(1..=1_000));
        // One event finishes in a step, and a thousand clients ask again as soon as they have a result or a refusal.
        while !lane.finished_keys.contains(&0) {
            asking.extend(lane.finished_keys.drain(..).map(|key| key + 1_000));
            asking.extend(lane.refused_keys.drain(..).filter(|&key| key != 0));
            asking.extend((lane.now > 20_000 && lane.now.is_multiple_of(3_000)).then_some(0));
            asking.drain(..).for_each(|key| lane.post(1 + key as usize % spaces, key));
            lane.step(1.0);
            // It first asks after 21 s, and equal turns would come every 10 s.
            assert!(lane.now <= 45_500, "{spaces}");
        }
    }
}

#[test]
fn spaces_that_are_stuck_do_not_keep_the_room() {
    let mut lane = Lane::new(5_000);
    for space in &lane.names[1..] {
        lane.admission.on_edit(space, Finished { of_clients: 100, ..Finished::default() }, 100);
    }
    lane.names.truncate(31);
    let seconds = lane.play(|_| 50, |_| 100);
    assert_eq!((refusals(&seconds), together(&seconds[3..]).p99()), (0, 0));
}

#[test]
fn what_waits_for_a_stalled_log_is_bounded_in_size_and_time_and_all_is_answered() {
    let (lane, mut admission) = (Lane::new(1), Admission::default());
    let large = Json::of(&"x".repeat(1_023 * 1_024));
    for call in (0..100).map(|key| lane.call(1, key, large.clone())).chain([lane.call(QUIET, 0, Json::NULL)])
    {
        assert!(admission.offer(call, true).is_none());
    }
    assert!(admission.next(|_| true).is_none());
    assert_eq!(
        (std::iter::from_fn(|| admission.next_refusal()).count(), admission.new_work.weight),
        (84, 16_385)
    );
    admission.update(queue::LONGEST_WAIT);
    assert_eq!(std::iter::from_fn(|| admission.next_refusal()).count(), 17);
    assert!(admission.is_empty());
}

/// When a space with a wave every 10 ms is first and last overloaded, within a minute. It has a backlog while it waits.
fn overloaded(crowd: u64, wait_at: impl Fn(Millis) -> Millis) -> Option<(Millis, Millis)> {
    let (space, mut admission) = (Name::new("a").unwrap(), Admission::default());
    let times = Vec::from_iter((1_000..61_000).step_by(10).filter_map(|now| {
        let wait = wait_at(now - 1_000);
        admission.update(now);
        let wave = Finished { events: 1, longest_wait: Some(wait), ..Finished::default() };
        admission.on_edit(
            &space,
            wave,
            if crowd >= 256 { 2 * wait.saturating_sub(5) } else { 255.min(wait / 4) },
        );
        admission.backlog_bound_of(&space).map(|_| now - 1_000)
    }));
    Some((*times.first()?, *times.last()?))
}

#[test]
fn a_wait_that_grows_or_stands_overloads_a_space_until_it_is_short_again() {
    let overload = |now| if now < 20_000 { now / 2 } else { 5 };
    let flood_then_bursts = |now: Millis| if now < 10_000 { 400 } else { (now % 1_000).min(300) };
    let seconds = |span: Option<(Millis, Millis)>| span.map(|(first, last)| (first, last / 1_000));
    assert_eq!(seconds(overloaded(256, overload)), Some((3_400, 21)));
    assert_eq!(seconds(overloaded(256, |_| 400)), Some((3_000, 59)));
    assert_eq!(seconds(overloaded(10, overload)), Some((7_000, 21)));
    assert_eq!(seconds(overloaded(256, flood_then_bursts)), Some((3_000, 10)));
}

#[test]
fn bursts_backlogs_that_shrink_and_a_few_slow_events_overload_no_space() {
    assert_eq!(overloaded(8_000, |now| if now % 10_000 < 3_000 { now % 10_000 } else { 5 }), None);
    assert_eq!(overloaded(50_000, |now| 3_000u64.saturating_sub(now / 4)), None);
    assert_eq!(overloaded(10, |_| 1_500), None);
}

#[test]
fn a_growing_queue_of_slow_events_is_limited_before_it_holds_minutes_of_work() {
    // What is pending when the limit begins, where one event finishes in 50 ms and so many are `posted` meanwhile.
    let limited_at = |mut pending: u64, posted: u64| {
        let (space, mut admission) = (Name::new("a").unwrap(), Admission::default());
        admission.on_edit(&space, Finished { of_clients: pending as i64, ..Finished::default() }, pending);
        (50..3_000).step_by(50).find_map(|now| {
            admission.update(now);
            pending = pending + posted - 1;
            let (effort, of_clients) = (Effort { micros: 50_000, waited: 0 }, posted as i64 - 1);
            let wave =
                Finished { events: 1, longest_wait: Some(now), effort, of_clients, ..Finished::default() };
            admission.on_edit(&space, wave, pending);
            admission.backlog_bound_of(&space).map(|_| pending)
        })
    };
    let flooded = limited_at(0, 25).unwrap();
    assert!((200..400).contains(&flooded), "{flooded}");
    assert_eq!(limited_at(1_000, 0), None, "one that does not grow has its 3 s");
}

#[test]
fn a_cold_spaces_burst_is_not_limited_for_the_cost_of_a_few_waves() {
    let (space, mut admission, mut pending) = (Name::new("a").unwrap(), Admission::default(), 0);
    for now in (10..5_000).step_by(10) {
        admission.update(now);
        let posted = if now <= 1_000 { 80 } else { 0 };
        // Now and then, many runs have begun and few have ended.
        let events = (pending + posted).min(if now % 500 < 450 { 20 } else { 2 });
        pending = pending + posted - events;
        let (effort, of_clients) = (Effort { micros: 10_000, waited: 0 }, posted as i64 - events as i64);
        let wave = Finished { events, longest_wait: Some(now), effort, of_clients, ..Finished::default() };
        admission.on_edit(&space, wave, pending);
        assert_eq!(admission.backlog_bound_of(&space), None, "at {now}");
    }
}

#[test]
fn a_spaces_room_is_what_it_finishes_in_a_short_time_or_else_a_few_waves() {
    let room = |gap| {
        let (space, mut admission) = (Name::new("a").unwrap(), Admission::default());
        for now in (1_000..9_000).step_by(gap) {
            admission.update(now);
            admission.on_edit(
                &space,
                Finished { events: 40, longest_wait: Some(400), ..Finished::default() },
                1_000,
            );
        }
        admission.backlog_bound_of(&space).unwrap().round()
    };
    assert!((395.0..=405.0).contains(&room(10)), "{}", room(10));
    assert_eq!(room(400), 120.0);
}
