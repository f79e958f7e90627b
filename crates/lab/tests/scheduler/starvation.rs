//! Each kind of backlog against each kind of modest work, which must end within so many steps of the thread, however long the backlog.

use crate::language::{Op, get, increment, list, set};
use crate::world::{Setup, World};

/// A step has at most three runs, so each backlog outlasts the patience.
const BACKLOG: usize = 15_000;
/// The longest modest work has 13 slices if it must start again, and the rota lets about 260 steps of quick spaces go before each.
const PATIENCE: u64 = 4_500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Work {
    Short,
    Long,
    Loading,
    LongAndLoading,
    Listing,
    /// For one document, which all such work in the space writes.
    Competing,
    LongAndCompeting,
    Sending,
    /// Changes a derived value, which takes long, and reads it.
    Deriving,
}

const KINDS: [Work; 9] = [
    Work::Short,
    Work::Long,
    Work::Loading,
    Work::LongAndLoading,
    Work::Listing,
    Work::Competing,
    Work::LongAndCompeting,
    Work::Sending,
    Work::Deriving,
];

fn own_name(program: &str) -> &str {
    program.rsplit(':').next().unwrap()
}

impl Work {
    fn ops(self, world: &World, program: &str, round: usize) -> Vec<Op> {
        let own = own_name(program);
        let cold = format!("cold/{own}/{round}");
        match self {
            Self::Short => vec![set(own)],
            Self::Long => vec![Op::Spin(8)],
            Self::Loading => vec![get(&cold)],
            Self::LongAndLoading => vec![Op::Spin(4), get(&cold), Op::Spin(4)],
            Self::Listing => vec![list(&format!("{cold}/"))],
            Self::Competing => increment("shared"),
            Self::LongAndCompeting => vec![get("shared"), Op::Spin(8), Op::Add(1), set("shared")],
            Self::Sending => vec![world.send_op(program, vec![])],
            Self::Deriving => [increment(&format!("input/{own}")), vec![get(&format!("@{own}/it"))]].concat(),
        }
    }
}

/// `None` if the modest work has not ended in time.
fn steps_for(modest: Work, kind: Work, busy: &[String], room: usize) -> Option<u64> {
    let mut world = World::new(Setup { room, ..Setup::default() });
    world.nodes[1].draining = true;
    world.run_for(1_000);
    for program in busy.iter().map(String::as_str).chain(["quiet"]) {
        world.deploy(program, vec![("it", vec![get(&format!("input/{}", own_name(program))), Op::Spin(3)])]);
        world.run(program, vec![]);
    }
    world.setup.steps_per_ms = 0;
    let posts = busy.iter().cycle().take(BACKLOG).enumerate();
    let backlog = Vec::from_iter(posts.map(|(round, it)| world.post(it, kind.ops(&world, it, round))));
    world.setup.steps_per_ms = 1;
    world.run_for(50);
    let event = world.post("quiet", modest.ops(&world, "quiet", 0));
    let steps = (0..PATIENCE).find(|_| {
        world.run_for(1);
        world.is_done(&event)
    });
    assert!(backlog.iter().filter(|event| world.is_done(event)).count() < BACKLOG - 100);
    steps.inspect(|_| _ = world.result(&event))
}

fn demand_turns(spaces: &[&str], programs: usize) {
    let busy = Vec::from_iter(spaces.iter().flat_map(|it| (0..programs).map(move |n| format!("{it}:p{n}"))));
    let mut starved = Vec::new();
    for (kind, room) in KINDS.into_iter().flat_map(|kind| [(kind, 1), (kind, 256)]) {
        for modest in KINDS {
            let steps = steps_for(modest, kind, &busy, room);
            println!("{modest:?} beside {kind:?} with room for {room} runs: {steps:?}");
            starved.extend(steps.is_none().then_some((modest, kind, room)));
        }
    }
    assert_eq!(starved, []);
}

#[test]
fn no_work_starves_beside_a_few_programs_of_its_space() {
    demand_turns(&["home"], 2);
}

#[test]
fn no_work_starves_beside_many_programs_of_its_space() {
    demand_turns(&["home"], 20);
}

#[test]
fn no_work_starves_beside_other_spaces() {
    demand_turns(&["a", "b"], 2);
}
