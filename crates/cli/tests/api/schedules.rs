//! Programs' schedules.

use serde_json::{Value, json};

use crate::backups::{back_up, new_space, run};
use crate::support::{Space, assert_contains, each, eventually, source, stderr, stdout};

const CLOCK: &str = "schedule: { _tick: { cron: '* * * * * *' } }, on: {
    _tick: (ctx, { dueAt }) => ctx.set('ticks', [...(ctx.get('ticks') ?? []), [dueAt, Date.now()]]),
}";
const NEW_YEAR: &str = "schedule: { _go: { cron: '0 0 1 1 *', timeZone: 'Asia/Tokyo' } }, on: { _go() {} }";

fn listed(space: &Space) -> Value {
    space.get("schedules").is(200)["schedules"].take()
}

/// Waits for two more, and sees that each has stood for no tick that was due after it ran.
fn goes_on_ticking(space: &Space) {
    let so_far = space.wait_for_items("ticks", 1).as_array().unwrap().len();
    let ticks: Vec<(u64, u64)> = serde_json::from_value(space.wait_for_items("ticks", so_far + 2)).unwrap();
    for &[(due, ran), (next, _)] in ticks.array_windows() {
        assert!(due.is_multiple_of(1_000) && due <= ran && due < next && next <= ran + 1_000, "{ticks:?}");
    }
}

#[test]
fn no_tick_is_lost_or_doubled_when_its_leader_is_killed() {
    let mut space = Space::running_alone(CLOCK);
    goes_on_ticking(&space);
    for _ in 0..2 {
        let leader = space.get("").is(200)["leader"].take();
        let mut cluster = space.into_cluster();
        cluster.kill(leader.as_str().unwrap()).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(2));
        cluster.restart_killed().unwrap();
        space = Space::once_ready(cluster, "alone");
        goes_on_ticking(&space);
    }
}

#[test]
fn schedules_end_with_their_space_and_come_back_with_a_restore() {
    let (old, new) = (new_space(), new_space());
    old.deploy("p", CLOCK);
    old.wait_for_items("ticks", 1);
    let backup = back_up(&old);
    stdout(&run(&new, "restore --from", backup.path()));
    goes_on_ticking(&new);

    old.delete("programs/p").is(200);
    old.deploy("later", NEW_YEAR);
    stdout(&run(&old, "restore --space team --from", backup.path()));
    assert_eq!(each(&listed(&old), "program"), json!(["p"]));
    old.put("ticks", "[]");
    goes_on_ticking(&old);

    eventually("the deletion", || (old.delete("").status == 200).then_some(()));
    assert_eq!(listed(&old.present_tenant()), json!([]));
}

#[test]
fn a_bad_schedule_is_refused_with_its_reason_and_the_old_one_stays() {
    let space = Space::running(NEW_YEAR);
    let before = listed(&space);
    for (schedule, reason) in [
        ("{ _go: { cron: '0 25 * * *' } }", r#"in the schedule "_go": the cron "0 25 * * *""#),
        ("{ _go: { cron: '0 0 31 2 *' } }", "never comes"),
        ("{ _go: { cron: '1,'.repeat(200) + '1 * * * *' } }", "at most 256 bytes"),
        ("{ _go: { cron: '@daily', timeZone: 'Berlin' } }", r#""Berlin" is not a time zone"#),
        ("{ _go: { cron: '@daily', timezone: 'UTC' } }", r#"no option "timezone""#),
        ("{ _go: { cron: '@daily', timeZone: 1 } }", "an object of strings"),
        ("{ _go: '@daily' }", "such as { cron:"),
        ("{ _gone: { cron: '@daily' } }", "has no handler"),
        ("'@daily'", "must be an object"),
        ("[{ cron: '@daily' }]", "must be an object"),
        ("{ ...Array(33).fill({ cron: '@daily' }) }", "at most 32"),
    ] {
        let source = source(&format!("schedule: {schedule}, on: {{ _go() {{}} }}"));
        let refusal = space.send("PUT programs/p", json!({ "source": source })).is(400);
        assert_contains(refusal["error"]["message"].as_str().unwrap(), reason);
    }
    assert_eq!(listed(&space), before);
}

#[test]
fn a_confined_program_needs_the_right_also_for_another_programs_code() {
    let space = Space::new();
    let code = space.deploy("p", NEW_YEAR);
    let copy = |can| space.send("PUT programs/q", json!({ "code": code, "can": can }));
    assert_contains(copy(["read"]).fails(403, "forbidden"), "the right `schedule`");
    copy(["schedule"]).is(200);
    copy(["read"]).fails(403, "forbidden");
    assert_eq!(each(&listed(&space), "program"), json!(["p", "q"]));
}

#[test]
fn the_next_tick_is_shown_to_operators() {
    let space = Space::running(NEW_YEAR);
    let declared = json!([{ "stream": "_go", "cron": "0 0 1 1 *", "timeZone": "Asia/Tokyo" }]);
    assert_eq!(space.get("programs/p").is(200)["schedules"], declared);
    let table = stdout(&space.command(&["queue", "schedules"]).output().unwrap());
    ["-12-31", "15:00:00", "_go", "0 0 1 1 *", "Asia/Tokyo"]
        .iter()
        .for_each(|part| assert_contains(&table, part));
    assert_contains(
        stderr(&space.command(&["queue", "schedules", "--cancel", "1"]).output().unwrap()),
        "pause",
    );
    space.as_user("ada", "read").get("schedules").fails(403, "forbidden");
}
