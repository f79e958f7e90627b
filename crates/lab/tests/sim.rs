use std::time::Duration;

use tidewell_lab::sim::{
    Batch, FleetShape, Passed, Summary, WrongClocks, run_copies_behind_the_map, run_fleet, run_lost_majority,
    run_lost_splits, run_missed_roll_call, run_newest_state_lost, run_readiness, run_restore_of_strangers,
    run_restoring_seed, run_schedules_with, run_seed, run_store_stays_away, run_straddled_restore,
    run_strained_seed,
};

#[global_allocator]
static ALLOCATOR: tidewell_node::Allocator = tidewell_node::Allocator;

/// The ordinary seeds that are known to have failed. Any change to a core changes what a seed does, so each bug also has
/// a test of its own, which `journal/simulator.md` names.
const ONCE_FAILED: &[u64] = &[
    76,
    370,
    560,
    600,
    719,
    885,
    1003,
    1421,
    1461,
    1602,
    1668,
    1739,
    1999,
    2052,
    1215,
    1220,
    1394,
    2075,
    2298,
    2454,
    102_678,
    104_496,
    105_212,
    112_401,
    113_775,
    115_937,
    117_504,
    121_192,
    123_824,
    200_906,
    1_077_427,
    1_089_938,
    204_834,
    10_004_224,
    10_086_810,
    10_052_776,
    10_092_444,
    5_002_171,
    5_004_144,
    5_005_030,
    20_032_185,
    30_088_567,
    30_057_466,
    9_101_762,
    42_000_332,
    51_001_035,
    63_003_239,
    55_000_421,
    55_016_642,
    61_001_341,
    160_001_192,
    170_006_692,
    170_012_500,
    174_000_126,
    9_207_671,
    271_009_625,
];
const ONCE_FAILED_STRAINED: &[u64] = &[2, 22, 30, 31, 54, 69, 74, 79, 82, 113];

fn run_all(seeds: impl Iterator<Item = u64>, run: fn(u64) -> anyhow::Result<Passed>) -> Summary {
    let threads = std::thread::available_parallelism().unwrap();
    let summary =
        Batch { threads, timeout: Duration::from_secs(600), fail_fast: false }.run(seeds.collect(), run);
    assert!(summary.failed.is_empty(), "{summary}");
    summary
}

#[test]
fn the_first_seeds_keep_every_promise_and_reach_most_rare_branches() {
    let summary = run_all(0..120, run_seed);
    assert!(summary.unreached().count() < summary.marks.len() * 3 / 10, "{summary}");
    for what in [
        "calls of queries",
        "updates of watched queries",
        "last states of watched queries",
        "queries that read their user",
        "queries that threw or rejected",
        "queries of an index with several keys",
        "runs that threw or rejected",
        "secret URLs",
    ] {
        assert!(summary.counts[what] > 300, "{summary}");
    }
}

#[test]
fn seeds_in_which_no_trigger_follows_a_derived_value_keep_every_promise() {
    run_all((121..).step_by(11).take(30), |seed| {
        let passed = run_seed(seed)?;
        anyhow::ensure!(!passed.counts.contains_key("triggers of derived values"), "a value was followed");
        Ok(passed)
    });
}

#[test]
fn cold_handlers_that_run_on_other_threads_keep_every_promise() {
    let summary = run_all(0..20, tidewell_lab::sim::run_cold_seed);
    for mark in ["a scout's run stands", "a scout's run is out of date", "a scout gives up"] {
        assert!(summary.marks[&format!("executor: {mark}")] > 0, "{summary}");
    }
}

#[test]
fn a_half_of_a_split_keeps_its_leadership_only_if_nothing_has_come_between() {
    let summary = run_all(0..40, tidewell_lab::sim::run_splitting_seed);
    for mark in [
        "node: the lower half of a split keeps its leadership",
        "node: the upper half of a split keeps its leadership",
        "node: an election has come between a shard's last proposals and its split",
        "node: a lane is too late with its last proposal",
    ] {
        assert!(summary.marks[mark] > 0, "{summary}");
    }
}

#[test]
fn no_write_or_token_of_one_tenant_acts_on_another() {
    let summary = run_all(0..20, tidewell_lab::sim::run_tenants);
    assert!(summary.counts["deletions"] > 100 && summary.counts["refusals"] > 1_000, "{summary}");
    assert!(summary.counts["changes"] > 500, "{summary}");
}

#[test]
fn no_withdrawn_token_gets_in_at_a_gateway_with_old_settings() {
    let summary = run_all(0..16, tidewell_lab::sim::run_withdrawals);
    for what in ["calls let in", "calls refused", "updates"] {
        assert!(summary.counts[what] > 100, "{summary}");
    }
}

#[test]
fn no_change_feed_skips_reorders_or_invents_a_change() {
    let summary = run_all(0..48, tidewell_lab::sim::run_seed_with_consumers);
    assert!(summary.counts["commits in a feed"] > 10_000, "{summary}");
    for mark in [
        "store: a cursor follows a split",
        "store: a space changes while a consumer reads its state",
        "store: a consumer is further behind than its change log keeps",
        "store: a cursor is of another history than its change log",
    ] {
        assert!(summary.marks[mark] > 0, "{summary}");
    }
}

#[test]
fn a_confined_program_sees_and_changes_nothing_beyond_the_rights_that_it_has_now() {
    let summary = run_all((0..20).chain([195]), tidewell_lab::sim::run_confined);
    for what in ["narrowings", "walls written", "allowed reads", "forbidden runs"] {
        assert!(summary.counts[what] > 100, "{summary}");
    }
}

#[test]
fn programs_that_crowd_a_space_get_no_other_refused_or_failed() {
    let summary = run_all(0..10, tidewell_lab::sim::run_crowded);
    for what in
        ["refusals of the flood", "failures of the flood", "long runs", "short runs", "deferred changes"]
    {
        assert!(summary.counts[what] > 50, "{summary}");
    }
}

#[test]
fn a_surge_under_faults_is_refused_in_part_and_each_repeated_post_counts_once() {
    let summary = run_all(0..4, tidewell_lab::sim::run_surge);
    assert!(summary.counts["refusals by a lane"] > 100, "{summary}");
    assert!(!summary.unreached().any(|mark| mark.contains("begins to refuse a surge")), "{summary}");
}

#[test]
fn late_lanes_keep_finishing_the_events_that_they_accept() {
    let summary = run_all(0..3, tidewell_lab::sim::run_late_lanes);
    assert!(!summary.unreached().any(|mark| mark.contains("accepts events for many spaces")), "{summary}");
}

#[test]
fn letters_replies_and_errors_of_any_size_weigh_what_they_take_and_arrive_once() {
    run_all(0..12, tidewell_lab::sim::run_bulky);
}

#[test]
fn a_trigger_that_mends_a_stale_total_gets_no_direct_write_refused() {
    run_all(0..4, tidewell_lab::sim::run_mender);
}

#[test]
fn usage_is_never_too_high_and_is_lost_only_with_its_node() {
    let summary = run_all(0..12, tidewell_lab::sim::run_usage);
    assert!(summary.counts["runs counted"] > 1_000, "{summary}");
}

#[test]
fn stops_lose_no_usage() {
    run_all(0..8, tidewell_lab::sim::run_usage_through_stops);
}

#[test]
fn one_wrong_clock_doubles_and_loses_no_tick_of_a_schedule_that_is_changed_or_resumed() {
    run_all((0..16).step_by(3), |seed| run_schedules_with(seed, WrongClocks::One));
}

#[test]
fn each_tick_of_a_schedule_runs_once_and_none_is_lost() {
    let summary = run_all(0..16, tidewell_lab::sim::run_schedules);
    for what in ["ticks", "ticks that stood for several", "deploys"] {
        assert!(summary.counts[what] > 50, "{summary}");
    }
}

#[test]
fn requests_keep_their_policies_and_their_parts_in_order() {
    let summary = run_all((0..24).chain([169]), tidewell_lab::sim::run_requests);
    for what in ["attempts under a limit", "parts of answers", "cancelled requests", "requests given up"] {
        assert!(summary.counts[what] > 100, "{summary}");
    }
}

#[test]
fn restores_of_one_space_beside_releases_widen_no_right_and_lose_no_timer_or_change() {
    let summary = run_all(0..12, tidewell_lab::sim::run_put_back);
    for what in ["restores of one space", "releases", "forbidden runs", "timers"] {
        assert!(summary.counts[what] > 20, "{summary}");
    }
}

#[test]
fn no_run_sees_half_a_release_and_each_rollout_ends() {
    let summary = run_all(0..16, tidewell_lab::sim::run_releases);
    assert!(
        summary.counts["runs under a release"] > 1_000 && summary.counts["releases and rollbacks"] > 50,
        "{summary}"
    );
    for mark in ["store: a new space begins with its release", "replica: a split is applied"] {
        assert!(summary.marks[mark] > 0, "{summary}");
    }
    // About one seed in twelve gets there.
    let (rare, more) =
        ("store: a space cannot take its release", run_all(16..64, tidewell_lab::sim::run_releases));
    assert!(summary.marks[rare] + more.marks[rare] > 0, "{more}");
}

#[test]
fn each_webhook_runs_once_however_often_it_is_delivered() {
    let summary = run_all((0..16).chain([92_000_184]), tidewell_lab::sim::run_hooks);
    assert!(summary.counts["webhooks"] > 1_000, "{summary}");
}

#[test]
fn a_reused_name_answers_as_a_fresh_one_and_a_cold_space_as_a_warm_one() {
    let summary = run_all(0..40, tidewell_lab::sim::run_twins);
    for what in ["removals of programs", "surveys of an index"] {
        assert!(summary.counts[what] > 100, "{summary}");
    }
    assert!(summary.counts["answers with a program's error"] > 0, "{summary}");
}

#[test]
fn a_full_space_grows_only_by_its_allowances_and_reopens_once_it_is_emptied() {
    let summary = run_all(0..8, tidewell_lab::sim::run_full_spaces);
    assert!(summary.counts["refusals by full spaces"] > 1_000, "{summary}");
}

#[test]
fn full_accounts_lose_no_send_or_reply_and_stop_nobody_else() {
    let summary = run_all(0..8, tidewell_lab::sim::run_accounts);
    for what in ["writes that waited for a full account", "changes that a program missed"] {
        assert!(summary.counts[what] > 0, "{summary}");
    }
}

#[test]
fn one_wrong_clock_fires_no_timer_over_a_second_early_and_misjudges_no_cancel_by_more() {
    let summary = run_all((0..24).chain([181_000_261]), tidewell_lab::sim::run_timers);
    for what in ["timers that rang", "timers cancelled"] {
        assert!(summary.counts[what] > 1_000, "{summary}");
    }
}

#[test]
fn seeds_with_one_clock_that_keeps_jumping_keep_every_promise() {
    run_all(0..10, tidewell_lab::sim::run_seed_with_one_wrong_clock);
}

#[test]
fn once_all_stores_are_ready_the_loss_of_any_one_stops_nothing() {
    let summary = run_all(0..16, run_readiness);
    assert!(summary.counts["writes beside a dead store"] > 1_000, "{summary}");
}

#[test]
fn events_keep_running_while_nodes_come_under_new_names_and_at_each_others_addresses() {
    run_all(0..4, tidewell_lab::sim::run_churn);
}

#[test]
fn a_store_is_removed_although_others_do_not_want_to_lead() {
    run_all(0..16, tidewell_lab::sim::run_removal_beside_starved_stores);
}

#[test]
fn a_cluster_comes_to_rest_although_a_starved_store_leads_less_than_it_had_kept() {
    run_all(0..8, tidewell_lab::sim::run_pause_of_a_starved_store);
}

#[test]
fn seeds_with_imports_keep_every_promise() {
    let seeds = (120..).filter(|seed| seed % 12 == 1 && seed % 11 != 0);
    assert!(run_all(seeds.take(20), run_seed).counts.contains_key("commits that skipped triggers"));
}

#[test]
fn a_store_that_has_only_just_caught_up_gets_its_part_of_the_next_ones_shards() {
    let summary = run_all(0..4, tidewell_lab::sim::run_hasty_restarts);
    assert!(summary.counts["posts"] > 1_000, "{summary}");
}

#[test]
fn no_order_lacks_a_cause_and_the_cluster_is_calm_again_within_a_minute() {
    let summary = run_all(8..24, tidewell_lab::sim::run_calm);
    for order in
        ["Handover for Waiting after Starvation", "Move for Loss after Loss", "Move for Join after Join"]
    {
        assert!(summary.counts.contains_key(order), "{summary}");
    }
}

/// How many of steady clients' posts fail, and their longest wait.
fn served(machines: usize, rate: u32, trouble: tidewell_lab::sim::Trouble) -> (u64, u64) {
    let counts = tidewell_lab::sim::run_served(0, machines, rate, trouble).unwrap().counts;
    assert!(counts["posts"] >= 10 * u64::from(rate));
    (counts["failed"], counts["longest wait"])
}

#[test]
fn a_rolling_restart_of_a_fleet_with_room_refuses_no_post() {
    let (failed, longest_wait) = served(3, 500, tidewell_lab::sim::Trouble::RollingRestart);
    assert!(failed == 0 && longest_wait < 1_000, "{failed}, {longest_wait} ms");
}

#[test]
fn a_fleet_of_six_replaces_a_lost_machine_under_load_and_comes_to_rest() {
    let (failed, longest_wait) = served(6, 500, tidewell_lab::sim::Trouble::LostMachine);
    assert!(failed == 0 && longest_wait < 3_000, "{failed}, {longest_wait} ms");
}

/// About one seed in four passes 1.5 s, which is a known issue. Which ones do changes with any message.
#[test]
fn posts_wait_under_two_seconds_for_a_silent_machine() {
    let silence = tidewell_lab::sim::Trouble::SilentMachine;
    let run = move |seed| std::thread::spawn(move || tidewell_lab::sim::run_served(seed, 4, 500, silence));
    let counts = [0, 2, 4, 10].map(run).map(|run| run.join().unwrap().unwrap().counts);
    assert!(counts.iter().all(|it| it["failed"] == 0 && it["longest wait"] < 1_900), "{counts:?}");
}

#[test]
fn a_store_whose_link_is_choked_soon_leads_nothing_and_gets_nothing_back_meanwhile() {
    let run = |seed| std::thread::spawn(move || tidewell_lab::sim::run_choked_link(seed));
    for (seed, run) in [0, 1, 2].map(run).into_iter().enumerate() {
        println!("seed {seed}: {:?}", run.join().unwrap().unwrap().counts);
    }
}

#[test]
fn an_import_waits_for_a_copy_that_falls_behind_and_events_do_not() {
    tidewell_lab::sim::run_import_beside_a_full_engine(0).unwrap();
}

#[test]
fn an_emptied_store_fetches_its_rows_once_however_often_it_waits_for_its_compactions() {
    run_all(0..4, tidewell_lab::sim::run_install_between_compactions);
}

#[test]
fn no_leadership_moves_while_all_stores_are_overloaded() {
    for seed in 0..2 {
        tidewell_lab::sim::run_overload_everywhere(seed).unwrap();
    }
}

#[test]
fn a_saturated_fleet_serves_again_once_its_load_has_fallen() {
    let (failed, longest_wait) =
        served(6, 40, tidewell_lab::sim::Trouble::Overload(60, Duration::from_secs(10)));
    assert!(failed == 0 && longest_wait < 3_000, "{failed}, {longest_wait} ms");
}

#[test]
fn a_slow_fleet_of_thirty_stops_moving_shards_after_an_overload() {
    let overload = tidewell_lab::sim::Trouble::Overload(100, Duration::from_secs(60));
    let run = move |seed| tidewell_lab::sim::run_served(seed, 30, 60, overload).unwrap().counts;
    for run in [0, 1, 2, 3, 4, 5, 6, 7].map(|seed| std::thread::spawn(move || run(seed))) {
        let counts = run.join().unwrap();
        assert!(counts["posts"] >= 600, "{counts:?}");
        assert_eq!((counts["failed"], counts["settled under load"]), (0, 1), "{counts:?}");
    }
}

/// Just large enough for relays.
#[test]
fn a_slow_fleet_that_starts_at_once_forms_and_comes_back_from_its_faults() {
    run_fleet(
        0,
        20,
        FleetShape {
            separate: true,
            start_over: Duration::ZERO,
            slowdown: 4,
            full_load: false,
            only_copies: false,
        },
    )
    .unwrap();
}

#[test]
fn a_slow_fleet_under_five_times_that_load_settles_after_each_fault() {
    let shape = FleetShape {
        separate: true,
        start_over: Duration::ZERO,
        slowdown: 4,
        full_load: true,
        only_copies: false,
    };
    let runs = [0, 1, 2, 3].map(|seed| std::thread::spawn(move || drop(run_fleet(seed, 20, shape).unwrap())));
    assert_eq!(runs.map(|run| run.join().is_ok()), [true; 4]);
}

#[test]
fn a_slow_fleet_at_three_quarters_of_its_capacity_gets_all_its_copies_back_after_each_fault() {
    let shape = FleetShape {
        separate: true,
        start_over: Duration::ZERO,
        slowdown: 3,
        full_load: true,
        only_copies: true,
    };
    run_fleet(1, 20, shape).unwrap();
}

#[test]
fn the_seeds_that_once_failed_pass() {
    run_all(ONCE_FAILED.iter().copied(), run_seed);
}

#[test]
fn the_strained_seeds_that_once_kept_a_slow_client_out_pass() {
    run_all(ONCE_FAILED_STRAINED.iter().copied(), run_strained_seed);
}

#[test]
fn a_recovered_cluster_seeks_out_and_fences_the_stores_that_were_only_stalled() {
    run_all(0..40, run_lost_majority);
}

#[test]
fn a_recovery_right_after_the_deaths_finds_the_groups_whose_leaders_have_yet_to_step_down() {
    run_all(0..6, tidewell_lab::sim::run_prompt_recovery);
}

#[test]
fn no_repair_waits_for_the_return_of_stores_that_were_named_as_lost() {
    run_all(0..4, tidewell_lab::sim::run_repairs_after_a_recovery);
}

#[test]
fn a_troubled_recovery_stops_no_emptied_store_and_loses_no_later_write() {
    run_all(0..60, tidewell_lab::sim::run_troubled_recovery);
}

#[test]
fn groups_whose_copies_are_all_older_than_the_map_go_on_at_the_operators_word() {
    run_all(0..20, run_copies_behind_the_map);
}

#[test]
fn groups_whose_newest_log_has_lost_its_state_go_on_at_the_operators_word() {
    run_all(0..3, run_newest_state_lost);
}

#[test]
fn a_restored_shard_that_loses_the_source_of_its_transfers_has_all_of_the_newest_disk_that_is_there() {
    let counts = run_all(0..6, tidewell_lab::sim::run_lost_source).counts;
    assert_eq!(counts.get("Restore, and then a source's disk was put back"), None);
}

#[test]
fn no_new_leader_takes_a_write_while_a_disk_is_nearly_full() {
    run_all(0..3, tidewell_lab::sim::run_new_leaders_on_a_nearly_full_disk);
}

#[test]
fn splits_that_only_the_map_remembers_are_made_again_at_the_operators_word() {
    run_all(0..10, run_lost_splits);
}

#[test]
fn a_shard_with_no_copy_left_comes_back_from_a_running_store_that_missed_its_split() {
    run_all(0..8, tidewell_lab::sim::run_return_after_missed_splits);
}

#[test]
fn a_shard_that_is_given_up_serves_new_tenants_and_fences_its_old_copies() {
    run_all(0..4, tidewell_lab::sim::run_giving_up);
}

#[test]
fn an_old_copy_of_a_shard_that_was_given_up_never_serves_even_without_a_fence() {
    run_all(0..4, tidewell_lab::sim::run_giving_up_beside_emptied_stores);
}

#[test]
fn a_named_store_whose_copies_nobody_took_over_brings_a_shard_back_without_a_salvage() {
    run_all(0..6, tidewell_lab::sim::run_return_of_a_named_store);
}

#[test]
fn snapshots_from_both_sides_of_retirements_or_splits_lose_no_write_but_those_between() {
    run_all(0..12, run_straddled_restore);
}

#[test]
fn snapshots_from_before_splits_lose_no_shard_if_the_control_group_calls_no_roll() {
    run_all(0..24, tidewell_lab::sim::run_restore_without_a_roll_call);
}

#[test]
fn a_roll_call_does_without_a_store_only_on_the_operators_word_or_if_it_had_long_been_down() {
    run_all(0..10, run_missed_roll_call);
}

#[test]
fn a_loss_of_power_as_a_removed_store_exits_leaves_nobody_waiting_for_it() {
    run_all(0..16, tidewell_lab::sim::run_power_loss_at_a_retirement);
}

#[test]
fn a_loss_of_one_disk_as_a_removed_store_exits_leaves_nobody_waiting_for_it() {
    run_all(0..16, tidewell_lab::sim::run_disk_loss_at_a_retirement);
}

#[test]
fn a_restored_store_that_alone_knows_of_its_retirement_is_heard_before_it_exits() {
    run_all(0..6, tidewell_lab::sim::run_restore_of_a_retired_store);
}

#[test]
#[should_panic(expected = "known issue: two clusters")]
fn known_issue_snapshots_that_have_no_store_in_common_come_back_as_two_clusters() {
    let sides = run_restore_of_strangers(0).unwrap().counts["sides"];
    assert!(sides < 2, "known issue: two clusters take writes");
}

#[test]
fn work_after_restores_among_moves_keeps_every_promise() {
    run_all(0..20, run_restoring_seed);
}

#[test]
fn stores_restart_beside_one_that_stays_away_unaided_and_after_a_loss_of_power_on_the_operators_word() {
    run_all(0..40, run_store_stays_away);
}

#[test]
fn seeds_with_clocks_that_keep_jumping_keep_every_promise() {
    run_all((0..10).chain([144, 279]), tidewell_lab::sim::run_seed_with_wrong_clocks);
}

#[test]
fn clocks_that_missed_a_suspend_fire_no_timer_early_and_misjudge_no_cancel() {
    run_all(0..72, tidewell_lab::sim::run_missed_suspend);
}

#[test]
fn a_late_cancel_does_not_count_although_all_its_clocks_missed_a_suspend_and_its_leader_is_lost() {
    run_all(0..24, tidewell_lab::sim::run_suspend_that_all_copies_missed);
}

#[test]
fn a_late_cancel_does_not_count_because_a_clock_that_is_ahead_missed_a_suspend() {
    run_all(0..16, tidewell_lab::sim::run_suspend_in_a_dispute);
}

/// Each of these seeds has a late cancel and a crash. Relayed readings take seconds, which a needless election would cut short.
#[test]
fn no_cancel_is_left_to_an_operator_among_14_machines() {
    run_all(0..16, |seed| tidewell_lab::sim::run_missed_suspend(53 + 72 * (11 + seed)));
}

#[test]
fn a_cancel_waits_for_half_of_the_machines_and_timers_stay_on_time() {
    run_all(0..6, tidewell_lab::sim::run_restart_among_few);
}

#[test]
fn a_seed_repeats_itself_message_for_message() {
    run_all(0..10, |seed| {
        let (first, second) = (run_seed(seed)?, run_seed(seed)?);
        let (was, is) = (first.apart_from(&second), second.apart_from(&first));
        anyhow::ensure!(second == first, "the second run differs: {was:?} became {is:?}");
        Ok(first)
    });
}

#[test]
fn two_of_three_clocks_that_go_wrong_differently_fire_no_timer_before_its_cancel() {
    run_all(0..6, |seed| tidewell_lab::sim::run_two_wrong_clocks(seed, 30_000));
}

#[test]
fn two_of_three_clocks_that_go_back_alike_and_return_fire_no_timer_early() {
    run_all(0..12, |seed| tidewell_lab::sim::run_two_wrong_clocks(seed, 0));
}
