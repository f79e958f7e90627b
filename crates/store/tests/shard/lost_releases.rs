//! Settings that are later than the library, as snapshots or a recovery can leave them.

use std::sync::Arc;

use tidewell_model::program::{Code, Program};
use tidewell_model::release::{Release, ReleaseAnswer, ReleaseRequest, ReleasedProgram, Rollout};
use tidewell_model::request::{Request, Response};
use tidewell_model::settings::Settings;
use tidewell_model::version::SEVENTH;
use tidewell_model::{ErrorCode, Message, Name, lineage};

use crate::layers::publish;
use crate::shorthand::*;
use crate::world::*;

fn ask(world: &mut World, request: ReleaseRequest) -> Answer {
    ask_in(world, Name::library(), request)
}

fn ask_in(world: &mut World, space: Name, request: ReleaseRequest) -> Answer {
    let (id, request) = (world.call_id(), Request::Releases(request.into()));
    let message = Message::Call { id, space, request, issued: None };
    world.drive(|shard, context| shard.handle(context, CLIENT, message));
    world.replies.remove(&id.number).unwrap()
}

fn put_in_force(world: &mut World, settings: &mut Settings, number: u64, code: &Code) {
    let program = Program::without_settings(code.hash, code.manifest.clone());
    let programs = [(name("p"), ReleasedProgram { program, may_set_keyed_timers: false })].into();
    lineage::roll_back(settings, SEVENTH, Arc::new(Release::new("t-".into(), number, programs)));
    publish(world, settings);
}

#[test]
fn a_lost_release_is_listed_again_if_its_code_is_there_and_otherwise_gives_way_to_the_one_before() {
    in_every_mode(|world| {
        let (mut settings, kept, lost) = (Settings::default(), code("one", &[], &[]), code("two", &[], &[]));
        world.drive(|shard, context| shard.raise_version(context, SEVENTH));
        ask(world, ReleaseRequest::Shelve(kept.clone())).unwrap();
        put_in_force(world, &mut settings, 1, &kept);
        let Ok(Response::Releases(answer)) = ask(world, ReleaseRequest::History("t-".into())) else {
            panic!()
        };
        assert!(
            matches!(*answer, ReleaseAnswer::History(all) if all.len() == 1) && world.proposals.is_empty()
        );

        let before = settings.get::<Rollout>("t-").unwrap().base;
        put_in_force(world, &mut settings, 2, &lost);
        // The proposal is lost with its leader.
        world.proposals.clear();
        world.change_leader();
        world.pass(2_000);
        assert_eq!(code_of(ask(world, ReleaseRequest::Code(lost.hash))), ErrorCode::Unavailable);
        let mut proposal = world.proposals.pop().unwrap();
        assert_eq!(
            (proposal.revision, proposal.get::<Rollout>("t-").unwrap().base),
            (settings.revision, before)
        );

        publish(world, &mut proposal);
        world.proposals.clear();
        world.pass(2_000);
        assert!(world.proposals.is_empty());
    });
}

#[test]
fn the_spare_library_keeps_only_the_code_in_force() {
    in_every_mode(|world| {
        let (mut settings, codes) = (Settings::default(), ["one", "two"].map(|it| code(it, &[], &[])));
        world.drive(|shard, context| shard.raise_version(context, SEVENTH));
        for (number, code) in (1..).zip(&codes) {
            ask(world, ReleaseRequest::Shelve(code.clone())).unwrap();
            put_in_force(world, &mut settings, number, code);
            ask_in(world, Name::spare_library(), ReleaseRequest::Shelve(code.clone())).unwrap();
        }
        let kept =
            codes.map(|it| ask_in(world, Name::spare_library(), ReleaseRequest::Code(it.hash)).is_ok());
        assert_eq!(kept, [false, true]);
    });
}
