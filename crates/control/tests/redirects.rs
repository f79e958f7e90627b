use tidewell_control::{Activity, Atlas, Member, MemberAction, redirect};
use tidewell_model::cluster::{ClusterMessage, NodeInfo, Question, Role};
use tidewell_model::{Message, NodeId};

fn store(number: usize) -> NodeInfo {
    let (name, machine) = (format!("store-{number}").parse().unwrap(), format!("m{number}").into());
    NodeInfo { name, role: Role::Store, machine, zone: None, address: "".into(), url: "".into() }
}

/// The first of three founders, once all have said that they are empty.
fn founder() -> Member {
    let empty = |number| {
        let mut member = Member::new(store(number), 3, Atlas::default(), false, 1);
        (0..3).for_each(|seed| member.seed_found(seed, store(seed).id(), 0));
        member
    };
    let sent_by = |member: &mut Member| {
        member.take_actions().into_iter().filter_map(|action| match action {
            MemberAction::Send(_, Message::Cluster(ClusterMessage::ToMember(bytes))) => Some(bytes),
            _ => None,
        })
    };
    let mut member = empty(0);
    member.ask(0, 0, Question::Found);
    let hello = sent_by(&mut member).next().unwrap();
    for number in 0..3 {
        let mut seed = empty(number);
        seed.receive(0, store(0).id(), &hello);
        member.receive(0, store(number).id(), &sent_by(&mut seed).next_back().unwrap());
    }
    member.tick(0, Activity::default);
    member
}

/// Were a node to move on at every second report, redirected or not, two redirects in a row would
/// bring it back to the start for ever, just before it asked the right node.
#[test]
fn a_node_follows_redirects_to_a_controller_that_its_map_does_not_name() {
    let (mut member, controller) = (founder(), NodeId(9));
    let removed = member.atlas().control()[0];
    for now in (0..30_000).step_by(10) {
        member.tick(now, Activity::default);
        for action in member.take_actions() {
            let MemberAction::Send(to, Message::Cluster(ClusterMessage::ToController(_))) = action else {
                continue;
            };
            if to == controller {
                return;
            }
            if let Message::Cluster(ClusterMessage::ToMember(bytes)) =
                redirect((to != removed).then_some(controller))
            {
                member.receive(now, to, &bytes);
            }
        }
    }
    panic!("no report reached the controller");
}
