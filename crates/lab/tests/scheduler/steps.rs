//! A step on a shared thread costs the sum of what it is given and of its readers, and never their product, or all that is stored.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::request::Request;
use tidewell_model::{Json, limits};

use crate::language::{Op, id, list, name};
use crate::user::{SPACE, code};
use crate::world::{Setup, World};

/// Indexes note 16 MiB of ids, 40,000 of these, and are then scanned. A step may also pass as many that were noted before.
const NOTED_ROWS: usize = 80_000;
const STORED: usize = 20_000;

#[test]
fn no_step_visits_more_rows_and_readers_than_its_own_size_explains() {
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let [programs, written] = [[3, 300], [3, 2_000]].map(|sizes| *sizes.choose(&mut rng).unwrap());
        let mut world = World::new(Setup { seed, ..Setup::default() });
        world.put_all((0..STORED).map(|n| (format!("other/{n}"), Json::of(&1))));
        let docs = || (0..written).map(|n| id(&format!("docs/{n:0400}")));
        let indexes = [("by", "docs/")];
        for program in 0..programs {
            world.deploy_indexed(&format!("p{program}"), &indexes, vec![("v", vec![list("docs/")])]);
        }
        world.settle();
        (world.most_read, world.most_visited) = (0, 0);
        for round in 0..6 {
            match rng.random_range(0..5).min(2 * round) {
                0 => {
                    _ = world.commit(SPACE, docs().map(|doc| (doc, Some(Json::of(&(100 + round))))).collect())
                }
                1 => _ = world.try_post("p0", docs().map(Op::Set).collect()),
                2 => {
                    let [from, to] =
                        [&["run"][..], &["run", "more"]].map(|it| code(it, &indexes, &[], &["v"]));
                    world.request(SPACE, Request::Upgrade { from: from.hash, to });
                }
                3 => _ = world.request(SPACE, Request::RemoveProgram(name("p1"))),
                _ => world.evict(),
            }
            world.run_for(rng.random_range(5..40));
        }
        let (size, place) =
            (programs + written, format!("seed {seed}, {programs} programs, {written} documents"));
        assert!(world.most_visited >= programs, "{place}: no reader was told");
        assert!(world.most_visited <= NOTED_ROWS + 4 * size, "{place}: {} visits", world.most_visited);
        assert!(
            world.most_read <= (NOTED_ROWS / 2).min(programs * written) + 100 + 10 * size,
            "{place}: {} rows",
            world.most_read
        );
    }
}

#[test]
fn no_order_of_deploys_upgrades_and_removals_gives_a_document_more_indexes_than_the_limit() {
    let names = Vec::from_iter((0..limits::SPACE_INDEXES / 3).map(|n| format!("by{n:05}")));
    let indexes = Vec::from_iter(names.iter().map(|it| (it.as_str(), "docs/")));
    let sizes = [0, 1, indexes.len() / 4, indexes.len()];
    let (codes, mut refusals) = (sizes.map(|size| code(&["run"], &indexes[..size], &[], &[])), 0);
    for seed in 0..8 {
        let (mut rng, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::default());
        world.nodes.iter_mut().for_each(|node| node.paused_until = u64::MAX);
        let mut installed = [None; 8];
        for _ in 0..60 {
            let ([from, to], program) =
                ([(); 2].map(|()| rng.random_range(0..sizes.len())), rng.random_range(0..8));
            let mut wanted = installed;
            let call = match rng.random_range(0..8) {
                0 => {
                    wanted[program] = None;
                    world.request(SPACE, Request::RemoveProgram(name(&format!("p{program}"))))
                }
                1 => {
                    world.change_leader();
                    continue;
                }
                2..4 => {
                    wanted = wanted.map(|it| it.map(|it| if it == from { to } else { it }));
                    world.request(SPACE, Request::Upgrade { from: codes[from].hash, to: codes[to].clone() })
                }
                _ => {
                    wanted[program] = Some(to);
                    world.deploy_all(&format!("p{program}"), &["run"], &indexes[..sizes[to]], &[], Vec::new())
                }
            };
            let fits =
                wanted.iter().flatten().map(|&it| sizes[it] as u64).sum::<u64>() <= limits::SPACE_INDEXES;
            let answer = world.answer(call);
            assert!(wanted == installed || answer.is_ok() == fits, "seed {seed}: {wanted:?} got {answer:?}");
            if fits { installed = wanted } else { refusals += 1 }
        }
    }
    assert!(refusals > 10, "{refusals}");
}
