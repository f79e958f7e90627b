use tidewell_model::load::{Load, Loaded};
use tidewell_model::request::{CodeRef, Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::wave::Verdict;
use tidewell_model::{CodeHash, ErrorCode, EventErrorCode};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

fn change(program: &str, source: Option<&str>, config: Option<&str>) -> Request {
    let code = source.map(|source| CodeRef::Stored(CodeHash::of(source)));
    Request::Deploy {
        program: name(program),
        code,
        config: config.map(json),
        accept_from: None,
        annotation: None,
        bounds: Default::default(),
    }
}

#[test]
fn a_deploy_keeps_the_fields_that_it_leaves_out() {
    in_every_mode(|world| {
        assert_eq!(code_of(world.call("a", change("p", None, Some("1")))), ErrorCode::BadRequest);
        assert_eq!(code_of(world.call("a", change("p", Some("plain"), None))), ErrorCode::NotFound);
        world.install("a");
        let changed = world.ok("a", change("p", None, Some("1")));
        assert_eq!(world.ok("a", change("p", Some("plain"), None)), changed);
        let Response::Program { program, source, .. } = world.ok("a", Request::Program(name("p"))) else {
            panic!()
        };
        assert_eq!((source.as_str(), program.config, program.accept_from.len()), ("plain", json("1"), 2));
    });
}

#[test]
fn code_is_stored_once_and_only_while_it_is_used() {
    in_every_mode(|world| {
        let sources = |world: &World| world.keys(Table::Data, "a", 'c').len();
        world.install("a");
        world.ok("a", change("q", Some("plain"), None));
        world.ok("a", deploy("r", code("other", &[], &[])));
        let to = code("new", &[], &[]);
        world.ok("a", Request::Upgrade { from: CodeHash::of("plain"), to: to.clone() });
        let page = expect!(
            Response::Programs,
            world.ok("a", Request::Programs { after: Some(name("p")), limit: 1 })
        );
        assert_eq!((&page.items[0].0, page.items[0].1.code, page.more), (&name("q"), to.hash, true));
        assert_eq!(
            code_of(world.call("a", Request::Upgrade { from: CodeHash::of("plain"), to })),
            ErrorCode::NotFound
        );
        for (program, left) in [("p", 3), ("q", 1), ("r", 0)] {
            world.ok("a", Request::RemoveProgram(name(program)));
            assert_eq!(sources(world), left);
        }
        assert_eq!(code_of(world.call("a", Request::RemoveProgram(name("p")))), ErrorCode::NotFound);
        assert_eq!(world.keys(Table::Data, "a", 'u'), []);
    });
}

/// An earlier release may have found other names in the same source.
#[test]
fn a_deploy_by_hash_gets_the_names_that_its_source_gave_last() {
    in_every_mode(|world| {
        let new = code("same", &["right"], &[]);
        for program in ["p", "old"] {
            world.ok("a", deploy(program, code("same", &["wrong"], &[])));
        }
        world.ok("a", deploy("p", new.clone()));
        world.ok("a", change("old", None, Some("1")));
        world.ok("a", change("q", Some("same"), None));
        let Response::Program { program, .. } = world.ok("a", Request::Program(name("q"))) else { panic!() };
        assert_eq!(program.manifest, new.manifest);
    });
}

/// An event that was queued for code which is gone must not block its stream for ever.
#[test]
fn an_event_queued_before_an_upgrade_still_gets_an_outcome() {
    in_every_mode(|world| {
        world.install("a");
        let [first, second] = [(); 2].map(|()| world.post("a"));
        let mut on_old_code = world.wave("a");
        on_old_code.reads.programs.push(name("p"));
        on_old_code.handled.push(handled(first.seq, vec![]));
        world.ok("a", Request::Upgrade { from: CodeHash::of("plain"), to: code("new", &[], &[]) });
        assert_eq!(world.judge("a", on_old_code), Verdict::Conflict);
        world.ok("a", Request::Upgrade { from: CodeHash::of("new"), to: code("newer", &[], &[]) });
        assert_eq!(world.load_one("a", Load::Code(CodeHash::of("plain"))), Loaded::Code(None));
        assert_eq!(world.handle_next("a", Ok(json("1")), vec![]).id, first.id);

        world.ok("a", Request::RemoveProgram(name("p")));
        world.handle_next("a", failed(EventErrorCode::NoHandler), vec![]);
        assert_eq!((world.failures("a").remove(0).id, world.pending("a")), (second.id, vec![]));
    });
}

fn upgrade_programs_with_config(count: usize, config_bytes: usize) -> Answer {
    upgrade_programs(count, config_bytes, 0, 0)
}

/// Each of the `senders`, and of the new code's derived `values`, has a name of 60 bytes.
fn upgrade_programs(count: usize, config_bytes: usize, senders: usize, values: usize) -> Answer {
    let world = &mut World::new(Mode::Warm);
    let (old, config) = (code("old", &[], &[]), json(&format!("\"{}\"", "x".repeat(config_bytes))));
    let [senders, values] =
        [senders, values].map(|count| Vec::from_iter((0..count).map(|n| format!("n{n:059}"))));
    for number in 0..count {
        let (program, code) = (name(&format!("p{number}")), Some(CodeRef::New(old.clone())));
        let (config, accept_from) =
            (Some(config.clone()), Some(senders.iter().map(|it| it.as_str().into()).collect()));
        world.ok(
            "a",
            Request::Deploy {
                program,
                code,
                config,
                accept_from,
                annotation: None,
                bounds: Default::default(),
            },
        );
    }
    // With a holder, a change row names each program again.
    world.ok("a", deploy("p", old.clone()));
    world.post("a");
    let to = code("new", &Vec::from_iter(values.iter().map(String::as_str)), &[]);
    world.call("a", Request::Upgrade { from: old.hash, to })
}

#[test]
fn an_upgrade_moves_four_thousand_programs_with_some_kilobytes_of_config_each() {
    upgrade_programs_with_config(4_000, 9_000).unwrap();
}

#[test]
fn an_upgrade_moves_programs_with_more_config_than_a_commit_can_hold() {
    upgrade_programs_with_config(400, 250_000).unwrap();
}

#[test]
fn an_upgrade_moves_programs_with_more_senders_than_a_commit_can_hold() {
    upgrade_programs(160, 0, 9_000, 0).unwrap();
}

#[test]
fn an_upgrade_moves_thousands_of_programs_that_declare_hundreds_of_names() {
    upgrade_programs(8_000, 0, 0, 200).unwrap();
}

#[test]
fn lists_of_senders_count_towards_the_changes_that_an_executor_may_be_behind() {
    let world = &mut World::new(Mode::Warm);
    let senders = Vec::from_iter((0..9_000).map(|n| format!("n{n:059}").as_str().into()));
    let code = Some(CodeRef::New(code("deriving", &["value"], &[])));
    let refusal = (0..130).find_map(|number| {
        let (program, accept_from) = (name(&format!("p{number}")), Some(senders.clone()));
        let code = code.clone();
        world
            .call(
                "a",
                Request::Deploy {
                    program,
                    code,
                    config: None,
                    accept_from,
                    annotation: None,
                    bounds: Default::default(),
                },
            )
            .err()
    });
    assert_eq!(refusal.map(|refusal| code_of(Err(refusal))), Some(ErrorCode::Overloaded));
}

#[test]
fn an_upgrade_keeps_the_config_and_lasts_until_the_next_deploy() {
    in_every_mode(|world| {
        let shown = |world: &mut World| match world.ok("a", Request::Program(name("p"))) {
            Response::Program { program, source, version, .. } => {
                assert_eq!(program.accept_from, ["a", "b"]);
                (source, program.config, version)
            }
            other => panic!("{other:?}"),
        };
        world.install("a");
        world.ok("a", change("p", None, Some("1")));
        for (from, to) in [("plain", "second"), ("second", "third")] {
            let before = shown(world).2;
            world.ok("a", Request::Upgrade { from: CodeHash::of(from), to: code(to, &[], &[]) });
            let (source, config, version) = shown(world);
            assert_eq!((source.as_str(), config, version > before), (to, json("1"), true));
        }
        world.ok("a", change("p", None, Some("2")));
        assert!(matches!(shown(world), (source, config, _) if source == "third" && config == json("2")));
        world.ok("a", Request::Upgrade { from: CodeHash::of("third"), to: code("fourth", &[], &[]) });
        world.ok("a", deploy("p", code("fifth", &[], &[])));
        assert_eq!(shown(world).0, "fifth");
        world.ok("a", Request::Upgrade { from: CodeHash::of("fifth"), to: code("sixth", &[], &[]) });
        world.ok("a", Request::RemoveProgram(name("p")));
        assert!(['c', 'p', 'q', 'P', 'u'].iter().all(|&tag| world.keys(Table::Data, "a", tag).is_empty()));
    });
}

#[test]
fn a_page_of_programs_counts_the_manifests_that_an_upgrade_gave_them() {
    let world = &mut World::new(Mode::Warm);
    (0..100).for_each(|n| _ = world.ok("a", deploy(&format!("p{n}"), code("plain", &[], &[]))));
    let prefixes = Vec::from_iter((0..500).map(|n| format!("{n:0100}")));
    let to = code("wide", &[], &Vec::from_iter(prefixes.iter().map(String::as_str)));
    world.ok("a", Request::Upgrade { from: CodeHash::of("plain"), to });
    let page = expect!(Response::Programs, world.ok("a", Request::Programs { after: None, limit: 1_000 }));
    assert!(page.more && page.items.len() <= 42, "{} programs of 50 kB", page.items.len());
}

#[test]
fn a_confined_programs_removal_leaves_a_row() {
    let world = &mut World::new(Mode::Warm);
    let mut confined = deploy("p", code("plain", &[], &[]));
    if let Request::Deploy { bounds, .. } = &mut confined {
        bounds.can = Some(Some(tidewell_model::bounds::Can::parse(&["read".to_owned()]).unwrap()));
    }
    world.ok("a", confined);
    world.ok("a", Request::RemoveProgram(name("p")));
    assert_eq!(world.keys(Table::Data, "a", 'X').len(), 1);
}

#[test]
fn a_space_takes_only_so_much_config() {
    let world = &mut World::new(Mode::Warm);
    let with_config = |number: usize, bytes: usize| {
        let mut request = deploy(&format!("p{number}"), code("small", &[], &[]));
        let Request::Deploy { config, .. } = &mut request else { panic!() };
        *config = Some(json(&format!("\"{}\"", "x".repeat(bytes))));
        request
    };
    (0..1_036).for_each(|number| _ = world.ok("a", with_config(number, 260_000)));
    for _ in 0..2 {
        assert_eq!(code_of(world.call("a", with_config(1_036, 260_000))), ErrorCode::LimitExceeded);
        world.ok("a", with_config(1_036, 900));
        world.change_leader();
    }
    world.ok("a", Request::RemoveProgram(name("p0")));
    world.ok("a", with_config(1_036, 260_000));
}

#[test]
fn a_space_takes_only_so_many_declarations() {
    for mode in [Mode::Warm, Mode::Uncached] {
        let world = &mut World::new(mode);
        let names = Vec::from_iter((0..150_000).map(|n| format!("v{n}")));
        let large = code("large", &Vec::from_iter(names.iter().map(String::as_str)), &[]);
        (0..11).for_each(|n| _ = world.ok("a", deploy(&format!("p{n}"), code("small", &[], &[]))));
        let upgrade = || Request::Upgrade { from: CodeHash::of("small"), to: large.clone() };
        assert_eq!(code_of(world.call("a", upgrade())), ErrorCode::LimitExceeded);
        world.ok("a", Request::RemoveProgram(name("p0")));
        world.ok("a", upgrade());
        assert_eq!(code_of(world.call("a", deploy("p0", large.clone()))), ErrorCode::LimitExceeded);
        world.ok("a", deploy("p1", code("small", &[], &[])));
        world.ok("a", deploy("p0", large.clone()));
    }
}

#[test]
fn long_names_count_towards_the_leaders_cache() {
    let world = &mut World::new(Mode::Warm);
    let names = Vec::from_iter((0..1_000).map(|number| format!("{number:x>128}")));
    world.ok("a", deploy("p", code("long", &Vec::from_iter(names.iter().map(String::as_str)), &[])));
    world.post("a");
    assert!(world.shard.stats().cache_bytes > 128_000);
}
