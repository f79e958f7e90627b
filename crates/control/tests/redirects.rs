use tidewell_control::{Activity, Atlas, Member, MemberAction, redirect};
use tidewell_model::cluster::{ClusterMessage, NodeInfo, Role};
use tidewell_model::{Message, NodeId};

fn store(number: usize) -> NodeInfo {
    let (name, machine) = (format!("store-{number}").parse().unwrap(), format!("m{number}").into());
    NodeInfo { name, role: Role::Store, machine, zone: None, address: "".into(), url: "".into() }
}

/// The first of three founders, once it has heard that the others know no cluster.
fn founder() -> Member {
    let mut member = Member::new(store(0), 3, Atlas::default(), 1);
    (0..3).for_each(|seed| member.seed_found(seed, store(seed).id()));
    for action in member.take_actions() {
        let MemberAction::Send(to, Message::Cluster(ClusterMessage::ToMember(hello))) = action else {
            continue;
        };
        let mut seed =
            Member::new((0..3).map(store).find(|it| it.id() == to).unwrap(), 3, Atlas::default(), 2);
        seed.receive(0, store(0).id(), &hello);
        for answer in seed.take_actions() {
            if let MemberAction::Send(_, Message::Cluster(ClusterMessage::ToMember(bytes))) = answer {
                member.receive(0, to, &bytes);
            }
        }
    }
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
